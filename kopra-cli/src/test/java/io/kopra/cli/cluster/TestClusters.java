package io.kopra.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.cli.Cli;
import io.kopra.cli.Main;
import io.kopra.server.launch.JvmOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Options and processes for the multi-process tests. */
public final class TestClusters {
    private TestClusters() {}

    /** Small JVMs that start quickly. The protocol's settings are the defaults. */
    public static ClusterOptions createOptions(int siteCount) {
        ClusterOptions options = new ClusterOptions();
        options.trustsLocalClocks = true;
        options.siteCount = siteCount;
        options.nodeMemoryMib = 1024;
        options.javaOptions = List.of("-XX:TieredStopAtLevel=1");
        return options;
    }

    static Process startJava(Class<?> mainClass, String... arguments) throws IOException {
        List<String> options = new ArrayList<>(JvmOptions.LIBRARY);
        options.add("-XX:TieredStopAtLevel=1");
        return new ProcessBuilder(ManagedProcess.createJavaCommand(options, mainClass.getName(), arguments))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** Runs {@code kopra start} until it exits. */
    static Cli.Output runNode(Path configFile) throws IOException, InterruptedException {
        Process process = startJava(Main.class, "start", "--config", configFile.toString(), "--json");
        try {
            assertThat(process.waitFor(60, TimeUnit.SECONDS))
                    .as("the node exits")
                    .isTrue();
            return new Cli.Output(
                    process.exitValue(),
                    new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8),
                    "");
        } finally {
            process.destroyForcibly();
        }
    }
}
