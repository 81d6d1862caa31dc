package io.kopra.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.gson.JsonObject;
import io.kopra.client.ClientConfig;
import io.kopra.junit.TestPorts;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The steps of a real deployment, with three nodes in this JVM. */
@Timeout(120)
@Tag("multi-process")
class DeploymentTest {
    private static final List<String> NODE_NAMES = List.of("a1", "b1", "c1");

    private final Map<String, NodeServer> servers = new HashMap<>();
    private Cli client;

    @TempDir
    Path directory;

    @BeforeEach
    void renderDeployment() throws IOException {
        StringBuilder hosts = new StringBuilder("data_directory: data\nsites:\n");
        for (String name : NODE_NAMES) {
            hosts.append("  %s: {%s: '127.0.0.1:%d'}\n".formatted(name.charAt(0), name, TestPorts.reservePort()));
        }
        Path hostsFile = Files.writeString(directory.resolve("hosts.yaml"), hosts);
        Cli.createWithArguments()
                .runJson("deploy", "render", "--hosts", hostsFile, "--output", directory)
                .requireSuccess();
        client = Cli.createWithArguments("--config", directory.resolve("client.yaml"));
    }

    @AfterEach
    void stopNodes() throws IOException {
        for (NodeServer server : servers.values()) {
            server.close();
        }
    }

    @Test
    void initNeedsEveryNodeAndIsRepeatable() throws Exception {
        startNodes("a1", "b1");
        client.runJson("init").requireError(1, "UNAVAILABLE", "No node was initialized");
        startNodes("c1");

        JsonObject first = client.runJson("init", "--shards", 16).requireSuccess();
        client.runJson("put", "group", "key", "value", "--timeout", 60).requireSuccess();
        JsonObject second = client.runJson("init").requireSuccess();

        assertThat(first.get("initialized_node_count").getAsInt()).isEqualTo(3);
        assertThat(second.get("initialized_node_count").getAsInt()).isZero();
        assertThat(second.get("cluster_id")).isEqualTo(first.get("cluster_id"));
        assertThat(Files.getPosixFilePermissions(directory.resolve("nodes/a1/node.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void initDoesNotGiveAWipedNodeItsOldMemberId() throws Exception {
        startNodes("a1", "b1", "c1");
        client.runJson("init", "--shards", 16).requireSuccess();
        servers.remove("c1").close();
        MoreFiles.deleteRecursively(directory.resolve("data/c1"));
        startNodes("c1");

        JsonObject result = client.runJson("init", "--shards", 16).requireSuccess();

        assertThat(result.get("initialized_node_count").getAsInt()).isZero();
    }

    @Test
    void clientCertificateIsLimitedToItsPrefix() throws Exception {
        startNodes("a1", "b1", "c1");
        client.runJson("init", "--shards", 16).requireSuccess();
        Cli cert = Cli.createWithArguments("--directory", directory.resolve("certificates"));
        assertThat(cert.runJson("cert", "create-client", "app", "--group-prefix", "")
                        .toString())
                .contains("--group-prefix is empty");
        cert.runJson("cert", "create-client", "app", "--group-prefix", "app/").requireSuccess();
        cert.runJson("cert", "renew", "app", "--days", 2).requireSuccess();
        cert.runJson("cert", "create-ca").requireError(1, "IO_ERROR", "ca.key");
        Path configFile = Files.writeString(
                directory.resolve("app.yaml"),
                Files.readString(directory.resolve("client.yaml")).replace("admin.", "app."));
        Cli application = Cli.createWithArguments("--config", configFile, "--timeout", 60);

        application.runJson("put", "app/1", "key", "value").requireSuccess();
        application.runJson("put", "other", "key", "value").requireError(1, "PERMISSION_DENIED");
        application.runJson("status").requireError(1, "PERMISSION_DENIED");
    }

    @Test
    void laterRenderKeepsTheAuthorityAndTheClientSettings() throws IOException {
        Path hostsFile = directory.resolve("hosts.yaml");
        Path clientFile = directory.resolve("client.yaml");
        Cli render = Cli.createWithArguments("--hosts", hostsFile, "--output", directory);
        ClientConfig.loadFile(clientFile).withSite("c").writeFile(clientFile);
        Files.writeString(hostsFile, Files.readString(hostsFile).replace("{a1:", "{a2: '127.0.0.1:1', a1:"));
        String authority = Files.readString(directory.resolve("certificates/ca.crt"));

        Files.move(directory.resolve("certificates"), directory.resolve("offline"));
        render.runJson("deploy", "render").requireError(1, "IO_ERROR", "already has a CA");
        Files.move(directory.resolve("offline"), directory.resolve("certificates"));
        Files.move(directory.resolve("certificates/ca.key"), directory.resolve("offline.key"));
        render.runJson("deploy", "render").requireError(1, "IO_ERROR", "ca.key");
        Files.move(directory.resolve("offline.key"), directory.resolve("certificates/ca.key"));
        render.runJson("deploy", "render").requireSuccess();

        assertThat(directory.resolve("nodes/c1/ca.crt")).hasContent(authority);
        assertThat(ClientConfig.loadFile(clientFile).site()).isEqualTo("c");
        assertThat(ClientConfig.loadFile(clientFile).seeds().get("a")).hasSize(2);
    }

    @Test
    void renderGivesAMovedNodeOnlyACertificateForItsNewHost() throws Exception {
        Path hostsFile = directory.resolve("hosts.yaml");
        Path configFile = directory.resolve("nodes/c1/node.yaml");
        Cli render = Cli.createWithArguments("--hosts", hostsFile, "--output", directory);
        String address = NodeConfig.loadFile(configFile).network().address();
        String newAddress = address.replace("127.0.0.1", "127.0.0.2");
        for (Path file : List.of(hostsFile, configFile)) {
            Files.writeString(file, Files.readString(file).replace(address, newAddress));
        }

        render.runJson("deploy", "render").requireError(1, "INVALID_REQUEST", "cert create-node c1 127.0.0.2");
        Cli.createWithArguments("--directory", directory.resolve("certificates"))
                .runJson("cert", "create-node", "c1", "127.0.0.2")
                .requireSuccess();
        render.runJson("deploy", "render").requireSuccess();

        startNodes("c1");
    }

    @Test
    void revokeCoversEachCertificateOfAFileAndNeedsEveryNode() throws Exception {
        startNodes("a1", "b1", "c1");
        client.runJson("init", "--shards", 16).requireSuccess();
        client.waitUntilFullyReplicated();
        Path certificates = directory.resolve("certificates");
        StringBuilder bundle = new StringBuilder(Files.readString(certificates.resolve("ca.crt")));
        for (String name : List.of("first", "second", "third")) {
            Cli.createWithArguments("--directory", certificates)
                    .runJson("cert", "create-client", name)
                    .requireSuccess();
            bundle.append(name.equals("third") ? "" : Files.readString(certificates.resolve(name + ".crt")));
        }

        assertThat(client.runJson("cert", "revoke", Files.writeString(directory.resolve("bundle.crt"), bundle))
                        .requireSuccess()
                        .getAsJsonArray("revoked_keys"))
                .hasSize(2);

        servers.remove("c1").close();
        client.runJson("cert", "revoke", certificates.resolve("third.crt"))
                .requireError(1, "UNAVAILABLE", "c1] have not confirmed");
    }

    private void startNodes(String... names) throws Exception {
        for (String name : names) {
            NodeConfig config = NodeConfig.loadFile(directory.resolve("nodes", name, "node.yaml"));
            servers.put(
                    name,
                    NodeServer.start(
                            config.toBuilder().setStorageMemoryBytes(32 << 20).build()));
        }
    }
}
