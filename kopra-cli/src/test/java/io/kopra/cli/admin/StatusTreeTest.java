package io.kopra.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.client.AdminClient;
import io.kopra.client.AdminClient.NodeResult;
import io.kopra.client.ClientConfig;
import io.kopra.core.membership.ShardMaps;
import io.kopra.junit.TestPorts;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes a1 and a2 are members, and a3 runs outside their shard map. */
class StatusTreeTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration VALIDITY = Duration.ofDays(1);
    private static final String FAILURE = "failure";
    private static final List<NodeServer> SERVERS = new ArrayList<>();
    private static final List<Member> NODES = new ArrayList<>();

    private static ClientConfig config;

    @BeforeAll
    static void startNodes(@TempDir Path directory) throws IOException {
        CertificateAuthority authority = CertificateAuthority.createAuthority(directory.resolve("ca"), VALIDITY);
        for (String name : List.of("a1", "a2", "a3")) {
            String address = TestPorts.reserveAddress();
            SERVERS.add(NodeServer.start(NodeConfig.newBuilder(name, address, directory.resolve(name))
                    .setTls(authority.issueNodeCertificate(name, List.of("127.0.0.1"), VALIDITY))
                    .setStorageMemoryBytes(16 << 20)
                    .setDiskReserveBytes(0)
                    .setUsesDirectIo(false)
                    .build()));
            NODES.add(Member.newBuilder().setNodeName(name).setAddress(address).build());
        }
        config = new ClientConfig(
                "a", Map.of("a", List.of(getAddress(0))), authority.issueAdminCertificate("admin", VALIDITY), Map.of());
        try (AdminClient admin = new AdminClient(config)) {
            for (int index = 0; index < 2; index++) {
                admin.initializeNode(getAddress(index), createShardMap(2), TIMEOUT)
                        .join();
            }
        }
    }

    @AfterAll
    static void stopNodes() throws IOException {
        for (NodeServer server : SERVERS) {
            server.close();
        }
    }

    @Test
    void needsNoConnectionToTheOtherNodesOfABatch() throws IOException {
        assertThat(fetchNodeNames(createShardMap(2), 1, 2)).containsExactly("a1", "a2");
    }

    @Test
    void asksTheNodesOfASmallBatchDirectly() throws IOException {
        assertThat(fetchNodeNames(createShardMap(2), 1, 3)).containsExactly("a1", FAILURE);
    }

    @Test
    void asksDirectlyWhenTheFirstNodeOfABatchIsUnreachable() throws IOException {
        assertThat(fetchNodeNames(createShardMap(2), 0, 2)).containsExactly(FAILURE, "a2");
    }

    @Test
    void nodeCallsOnlyTheMembersOfItsShardMap() throws IOException {
        assertThat(fetchNodeNames(createShardMap(3), 2, 2)).containsExactly("a1", "a2", FAILURE);
        assertThat(fetchNodeNames(createShardMap(3), 1, 2)).containsExactly("a1", "a2", "a3");
    }

    /** Returns the name that each member reports to a client that cannot reach the node at {@code unreachableIndex}. */
    private static List<String> fetchNodeNames(ShardMap shardMap, int unreachableIndex, int minBatchSize)
            throws IOException {
        Map<String, String> dialAddresses = Map.of(getAddress(unreachableIndex), TestPorts.reserveAddress());
        try (AdminClient admin =
                new AdminClient(new ClientConfig("a", config.seeds(), config.tls(), Map.of("a", dialAddresses)))) {
            List<NodeResult<NodeStatus>> results = new StatusTree(admin, TIMEOUT, minBatchSize).fetchStatuses(shardMap);
            return results.stream()
                    .map(result ->
                            result.value() == null ? FAILURE : result.value().getNodeName())
                    .toList();
        }
    }

    private static ShardMap createShardMap(int memberCount) {
        return ShardMaps.createShardMap(
                "test", List.of(Site.newBuilder().setName("a").build()), NODES.subList(0, memberCount), 8);
    }

    private static String getAddress(int index) {
        return NODES.get(index).getAddress();
    }
}
