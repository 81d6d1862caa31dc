package io.kopra.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.client.config.ConfigException;
import io.kopra.client.config.TlsFiles;
import io.kopra.core.model.NodeSettings.ReadPolicy;
import io.kopra.core.model.NodeSettings.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
    private static final String REQUIRED_KEYS = "node_name: a1\naddress: db.example:7400\ndata_directory: data\n";

    @TempDir
    private Path directory;

    @Test
    void listensOnLoopbackByDefault() throws IOException {
        NodeConfig config = loadText(REQUIRED_KEYS + "insecure: true\n");

        assertThat(config.network().listenAddress()).isEqualTo("127.0.0.1:7400");
        assertThat(config.network().metricsAddress()).isNull();
        assertThat(config.storage().dataDirectory()).isEqualTo(directory.resolve("data"));
    }

    @Test
    void ignoresByteOrderMarkAndLineEndings() throws IOException {
        String text = REQUIRED_KEYS + "insecure: true\n";

        assertThat(loadText("\uFEFF" + text.replace("\n", "\r\n\r\n"))).isEqualTo(loadText(text));
    }

    @Test
    void loadsEveryValueThatItWrites() throws IOException {
        Path pem = Files.createFile(directory.resolve("file.pem"));
        NodeConfig expected = NodeConfig.newBuilder("no", "[::1]:7400", directory.resolve("data"))
                .setListenAddress("0.0.0.0:7401")
                .setTls(new TlsFiles(pem, pem, pem))
                .setDialAddresses(Map.of("b:1", "127.0.0.1:2"))
                .setMetricsAddress("127.0.0.1:9400")
                .setIoThreadCount(3)
                .setStorageMemoryBytes(32 << 20)
                .setDiskReserveBytes(0)
                .setUsesDirectIo(false)
                .setProcedureJars(List.of(Path.of("/opt/procedures.jar")))
                .setTiming(new Timing(
                        Duration.ofMillis(300),
                        0.002,
                        Duration.ofMillis(40),
                        Duration.ofSeconds(5),
                        Duration.ofSeconds(6),
                        Duration.ofSeconds(7),
                        Duration.ofSeconds(8)))
                .setReadPolicy(ReadPolicy.QUORUM)
                .setTrustsLocalClocks(true)
                .setIterationInterval(Duration.ofNanos(500_000))
                .build();

        expected.writeFile(directory.resolve("node.yaml"));

        assertThat(NodeConfig.loadFile(directory.resolve("node.yaml"))).isEqualTo(expected);
        assertThat(expected.toBuilder().build()).isEqualTo(expected);
    }

    @Test
    void requiresTlsOrInsecure() {
        assertThatThrownBy(() -> loadText(REQUIRED_KEYS)).hasMessageContaining("'tls' and 'insecure: true'");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "adress: a:1 | adress: unknown key",
                "listen_address: host | listen_address: expected host:port",
                "storage_memory_mib: 1 | storage_memory_mib: expected an integer from 16",
                "read_policy: fast | read_policy: expected adaptive or quorum",
                "timing: {lease_duration_millis: 2s} | timing.lease_duration_millis: expected an integer",
                "timing: {lease: 1} | timing.lease: unknown key",
                "procedure_jars: one.jar | procedure_jars: expected a list"
            })
    void namesTheLineAndKeyOfAnError(String line, String expectedMessage) {
        assertThatThrownBy(() -> loadText(REQUIRED_KEYS + "insecure: true\n" + line))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("line 5: " + expectedMessage);
    }

    private NodeConfig loadText(String text) throws IOException {
        return NodeConfig.loadFile(Files.writeString(directory.resolve("node.yaml"), text));
    }
}
