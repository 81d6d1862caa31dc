package io.kopra.cli.cluster;

import com.google.common.base.Splitter;
import io.kopra.cli.Main;
import io.kopra.server.launch.JvmOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The training run of {@link AotCache#COMMANDS}: one JVM runs the common commands against a temporary node. */
public final class CommandTraining {
    private static final List<String> COMMAND_LINES = List.of(
            "put group key value",
            "get group key",
            "scan group --json",
            "watch group --after-position 0 --count 1",
            "delete group key --json",
            "dead-letter list group",
            "group describe group",
            "group list",
            "status",
            "status --json");

    private CommandTraining() {}

    /** Returns the output of the JVM that had {@code recordingOptions}. */
    static String runTraining(Path directory, List<String> recordingOptions) throws IOException, InterruptedException {
        ClusterOptions options = new ClusterOptions();
        options.siteCount = 1;
        options.nodeMemoryMib = 512;
        List<String> javaOptions = new ArrayList<>(JvmOptions.LIBRARY);
        javaOptions.addAll(JvmOptions.SHORT_RUN);
        javaOptions.addAll(recordingOptions);
        Path logFile = directory.resolve("commands.log");
        try (OwnedCluster owner = OwnedCluster.startCluster(directory.resolve("cluster"), options)) {
            String configFile = owner.getCluster().getClientConfigFile().toString();
            Process process = new ProcessBuilder(
                            ManagedProcess.createJavaCommand(javaOptions, CommandTraining.class, configFile))
                    .redirectErrorStream(true)
                    .redirectOutput(logFile.toFile())
                    .start();
            try {
                if (process.waitFor() != 0) {
                    throw new IOException("The training run failed. Its output:\n" + Files.readString(logFile));
                }
            } finally {
                process.destroyForcibly();
            }
        }
        return Files.readString(logFile);
    }

    /** The argument is the client configuration file. */
    public static void main(String[] arguments) throws IOException {
        for (String commandLine : COMMAND_LINES) {
            runCommand(commandLine, Path.of(arguments[0]));
        }
    }

    /** Runs a client command in this JVM, and shows its output only if it fails. */
    static void runCommand(String commandLine, Path configFile) throws IOException {
        List<String> arguments = new ArrayList<>(Splitter.on(' ').splitToList(commandLine));
        arguments.addAll(List.of("--config", configFile.toString(), "--timeout", "60"));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        PrintStream output = new PrintStream(bytes, true, StandardCharsets.UTF_8);
        if (Main.runCommandLine(arguments, output, output) != 0) {
            throw new IOException("`kopra %s` failed. Its output:%n%s"
                    .formatted(commandLine, bytes.toString(StandardCharsets.UTF_8)));
        }
    }
}
