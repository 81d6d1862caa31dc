package io.kopra.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.junit.TestPorts;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeAddressTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Test
    void commandsRefuseAnAliasOfANewNodeAndNameItsAddress(@TempDir Path directory) throws Exception {
        int port = TestPorts.reservePort();
        String address = "127.0.0.1:" + port;
        String alias = "alias.invalid:" + port;
        NodeConfig nodeConfig = NodeConfig.newBuilder("a1", address, directory.resolve("a1"))
                .setStorageMemoryBytes(16 << 20)
                .setDiskReserveBytes(0)
                .build();
        ClientConfig config =
                new ClientConfig("a", Map.of("a", List.of(alias)), null, Map.of("a", Map.of(alias, address)));
        try (NodeServer _ = NodeServer.start(nodeConfig);
                AdminClient admin = new AdminClient(config)) {
            MembershipAdmin membership = new MembershipAdmin(admin, TIMEOUT);
            var view = new MembershipAdmin.View(ShardMap.getDefaultInstance(), Map.of());
            var layout = new ClusterInitializer.Layout(config.seeds(), Set.of(), 8);
            var initializer = new ClusterInitializer(admin, layout, directory.resolve("init.json"), TIMEOUT);

            assertThatThrownBy(() -> membership.fetchNewMembers(view, alias)).hasMessageContaining(address);
            assertThatThrownBy(initializer::initializeCluster).hasMessageContaining(address);

            assertThat(membership.fetchNewMembers(view, address).getFirst().getNodeName())
                    .isEqualTo("a1");
            assertThat(admin.getStatus(address, TIMEOUT).join().getState()).isEqualTo(NodeState.EMPTY);
        }
    }
}
