package io.kopra.bench;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.Site;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.core.membership.ShardMaps;
import io.kopra.junit.TestPorts;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A real node in the test's JVM, as a cluster of one site. */
final class SingleNodeCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    final Path configFile;
    final KopraClient client;
    private final NodeServer server;

    SingleNodeCluster(Path directory) throws IOException {
        String address = TestPorts.reserveAddress();
        server = NodeServer.start(
                NodeConfig.newBuilder("a1", address, directory.resolve("a1"))
                        .setStorageMemoryBytes(64 << 20)
                        .build(),
                failure -> {
                    throw new AssertionError("The node failed", failure);
                });
        ClientConfig config = new ClientConfig("a", Map.of("a", List.of(address)), null, Map.of());
        configFile = directory.resolve("client.yaml");
        config.writeFile(configFile);
        try (AdminClient admin = new AdminClient(config)) {
            List<Site> sites = List.of(Site.newBuilder().setName("a").build());
            List<Member> nodes = List.of(
                    Member.newBuilder().setNodeName("a1").setAddress(address).build());
            admin.initializeNode(address, ShardMaps.createShardMap("test", sites, nodes, 16), TIMEOUT)
                    .join();
        }
        client = new KopraClient(config);
        client.deleteGroup("readiness-probe", TIMEOUT).requireCommitted();
    }

    @Override
    public void close() throws IOException {
        client.close();
        server.close();
    }
}
