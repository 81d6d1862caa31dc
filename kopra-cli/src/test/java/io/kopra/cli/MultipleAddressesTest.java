package io.kopra.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.client.ClientConfig;
import io.kopra.junit.TestPorts;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("multi-process")
class MultipleAddressesTest {
    @Test
    void commandReachesANodeWhoseFirstIpAddressIsSilent(@TempDir Path directory) throws Exception {
        int port = TestPorts.reservePort();
        String address = "127.0.0.1:" + port;
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 a1.test\n127.0.0.1 a1.test\n");
        Path directFile = directory.resolve("direct.yaml");
        Path namedFile = directory.resolve("named.yaml");
        Map<String, List<String>> seeds = Map.of("a", List.of(address));
        new ClientConfig("a", seeds, null, Map.of()).writeFile(directFile);
        new ClientConfig("a", seeds, null, Map.of("a", Map.of(address, "a1.test:" + port))).writeFile(namedFile);
        NodeConfig config = NodeConfig.newBuilder("a1", address, directory.resolve("data"))
                .setStorageMemoryBytes(16 << 20)
                .setDiskReserveBytes(0)
                .build();
        try (var _ = NodeServer.start(config);
                var _ = new ServerSocket(port, 50, InetAddress.getByName("127.0.0.2"))) {
            Cli.createWithArguments("--config", directFile)
                    .runJson("init", "--shards", 8)
                    .requireSuccess();

            Process process = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djdk.net.hosts.file=" + hostsFile,
                            "-XX:TieredStopAtLevel=1",
                            "-cp",
                            System.getProperty("java.class.path"),
                            Main.class.getName(),
                            "cert",
                            "list-revoked",
                            "--timeout=30",
                            "--config=" + namedFile)
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);

            assertThat(process.waitFor()).as(output).isZero();
        }
    }
}
