package io.kopra.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.server.config.NodeConfig;
import io.kopra.server.config.NodeMembers;
import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartOptionsTest {
    private static final int PROCESSOR_COUNT = 32;

    @Test
    void firstStartSizesEachMemberForItsShareOfTheMachine(@TempDir Path directory) throws Exception {
        Path configFile = Files.writeString(
                directory.resolve("node.yaml"),
                "node_name: a1\naddress: a1.invalid:7400\ndata_directory: data\ninsecure: true\n");
        int memberCount = NodeMembers.chooseMemberCount(
                NodeConfig.loadFile(configFile), PROCESSOR_COUNT, NodeJvm.getMachineMemoryBytes());

        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:ActiveProcessorCount=" + PROCESSOR_COUNT,
                        "--class-path=" + System.getProperty("java.class.path"),
                        StartOptions.class.getName(),
                        configFile.toString())
                .redirectErrorStream(true)
                .start();

        try (BufferedReader output = process.inputReader()) {
            assertThat(output.lines())
                    .contains("-XX:ActiveProcessorCount=" + Math.ceilDiv(PROCESSOR_COUNT, memberCount));
        }
    }
}
