package io.kopra.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.kopra.cli.Main;
import io.kopra.cli.cluster.ClusterOptions;
import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.cluster.OwnedCluster;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands against node processes. */
@Tag("multi-process")
class NodeCommandTest {
    @TempDir
    Path directory;

    @Test
    @Timeout(180)
    void rowSurvivesAReplacementAndThenTheLossOfEveryOriginalDisk() throws Exception {
        ClusterOptions options = new ClusterOptions();
        options.siteCount = 3;
        options.shardCount = 2;
        options.uniformRoundTripMillis = 2.0;
        options.nodeMemoryMib = 512;
        try (OwnedCluster owned = OwnedCluster.startCluster(directory, options)) {
            LocalCluster cluster = owned.getCluster();
            runCommand(cluster, 0, "put", "g", "k", "first-value", "--site", "a");
            assertThat(runCommand(cluster, 1, "node", "drain", "a1")).contains("Site a has no other active node");

            String address = cluster.getAddress(cluster.addNode("a"));
            assertThat(runCommand(cluster, 0, "node", "replace", "a1", address, "--wait"))
                    .contains("a2", "every shard is in place");
            cluster.killNodes(List.of("a1", "b1", "c1"));
            for (String name : List.of("b1", "c1")) {
                MoreFiles.deleteRecursively(cluster.getDataDirectory(name), RecursiveDeleteOption.ALLOW_INSECURE);
            }
            cluster.restartNodes(List.of("b1", "c1"));

            assertThat(runCommand(cluster, 1, "node", "recover", "b1", "c1"))
                    .contains("2 of 2 shards have lost a majority");
            runCommand(cluster, 0, "node", "recover", "b1", "c1", "--accept-data-loss", "--wait");
            assertThat(runCommand(cluster, 0, "get", "g", "k", "--site", "c")).contains("first-value");
        }
    }

    /** Returns standard output and standard error together. */
    private static String runCommand(LocalCluster cluster, int expectedStatus, String... arguments) {
        List<String> commandLine = new ArrayList<>(List.of(arguments));
        commandLine.addAll(List.of("--config", cluster.getClientConfigFile().toString(), "--timeout", "60"));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrintStream stream = new PrintStream(output, true, StandardCharsets.UTF_8);
        int status = Main.runCommandLine(commandLine, stream, stream);
        String text = output.toString(StandardCharsets.UTF_8);
        assertThat(status).as(text).isEqualTo(expectedStatus);
        return text;
    }
}
