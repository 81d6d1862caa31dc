package io.kopra.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.cli.Main;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.NodeSettings;
import io.kopra.junit.TestPorts;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.security.CertificateAuthority;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A cluster of one node in this JVM, with TLS. */
final class TestCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration VALIDITY = Duration.ofDays(1);

    private final NodeServer server;
    private final Path configFile;
    private final Path unprivilegedConfigFile;
    private final ClientConfig config;
    private final KopraClient client;

    TestCluster(Path directory, String clusterId) throws IOException {
        String address = TestPorts.reserveAddress();
        CertificateAuthority authority =
                CertificateAuthority.createAuthority(directory.resolve(clusterId + "-certificates"), VALIDITY);
        NodeSettings.Timing defaults = NodeSettings.Timing.DEFAULT;
        NodeConfig.Builder nodeConfig = NodeConfig.newBuilder("a1", address, directory.resolve(clusterId))
                .setTls(authority.issueNodeCertificate("a1", List.of("127.0.0.1"), VALIDITY))
                .setStorageMemoryBytes(16 << 20)
                .setDiskReserveBytes(0)
                .setUsesDirectIo(false)
                .setTiming(new NodeSettings.Timing(
                        defaults.leaseDuration(),
                        defaults.maxClockDrift(),
                        TIMEOUT,
                        defaults.promotionDelay(),
                        defaults.replacementDelay(),
                        defaults.deduplicationWindow(),
                        defaults.scrubInterval()));
        server = NodeServer.start(nodeConfig.build());
        config = new ClientConfig(
                "a", Map.of("a", List.of(address)), authority.issueAdminCertificate("admin", VALIDITY), Map.of());
        unprivilegedConfigFile = directory.resolve(clusterId + "-client.yaml");
        new ClientConfig("a", config.seeds(), authority.issueClientCertificate("client", "", VALIDITY), Map.of())
                .writeFile(unprivilegedConfigFile);
        configFile = directory.resolve(clusterId + ".yaml");
        config.writeFile(configFile);
        Member member =
                Member.newBuilder().setNodeName("a1").setAddress(address).build();
        ShardMap shardMap = ShardMaps.createShardMap(
                clusterId, List.of(Site.newBuilder().setName("a").build()), List.of(member), 8);
        try (AdminClient admin = new AdminClient(config)) {
            admin.initializeNode(address, shardMap, TIMEOUT).join();
        }
        client = new KopraClient(config);
    }

    AdminClient openAdminClient() {
        return new AdminClient(config);
    }

    KopraClient getClient() {
        return client;
    }

    /** Runs {@code kopra backup ARGUMENTS}, and returns its JSON output. */
    JsonObject runBackupCommand(int expectedExitStatus, String... arguments) {
        return runBackupCommand(configFile, expectedExitStatus, arguments);
    }

    JsonObject runWithClientCertificate(int expectedExitStatus, String... arguments) {
        return runBackupCommand(unprivilegedConfigFile, expectedExitStatus, arguments);
    }

    private JsonObject runBackupCommand(Path configFile, int expectedExitStatus, String... arguments) {
        List<String> allArguments = new ArrayList<>(List.of(arguments));
        allArguments.addAll(List.of("--config", configFile.toString(), "--timeout", "30"));
        return runOffline(expectedExitStatus, allArguments.toArray(String[]::new));
    }

    JsonObject runOffline(int expectedExitStatus, String... arguments) {
        List<String> commandLine = new ArrayList<>(List.of("backup"));
        commandLine.addAll(List.of(arguments));
        return runCommand(expectedExitStatus, commandLine);
    }

    JsonObject fetchStatus() {
        return runCommand(0, List.of("status", "--config", configFile.toString(), "--timeout", "30"));
    }

    List<String> listGroupIds() {
        return runCommand(0, List.of("group", "list", "--config", configFile.toString(), "--timeout", "30"))
                .getAsJsonArray("groups")
                .asList()
                .stream()
                .map(JsonElement::getAsString)
                .toList();
    }

    JsonObject eraseDeletedData(int expectedExitStatus) {
        return runCommand(
                expectedExitStatus,
                List.of("node", "erase-deleted", "--config", configFile.toString(), "--timeout", "30"));
    }

    private static JsonObject runCommand(int expectedExitStatus, List<String> arguments) {
        List<String> commandLine = new ArrayList<>(arguments);
        commandLine.add("--json");
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        int exitStatus = Main.runCommandLine(
                commandLine,
                new PrintStream(output, true, StandardCharsets.UTF_8),
                new PrintStream(OutputStream.nullOutputStream()));
        String json = output.toString(StandardCharsets.UTF_8);
        assertThat(exitStatus).as(json).isEqualTo(expectedExitStatus);
        return JsonParser.parseString(json).getAsJsonObject();
    }

    @Override
    public void close() throws IOException {
        client.close();
        server.close();
    }
}
