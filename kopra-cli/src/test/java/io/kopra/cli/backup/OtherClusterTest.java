package io.kopra.cli.backup;

import static io.kopra.cli.backup.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.core.membership.ShardMaps;
import io.kopra.junit.TestPorts;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class OtherClusterTest {
    @TempDir
    Path directory;

    @Test
    void nodeOfAnotherClusterNeitherAnswersNorExecutesAnAdminCall() throws Exception {
        String ownAddress = TestPorts.reserveAddress();
        String otherAddress = TestPorts.reserveAddress();
        try (NodeServer _ = startCluster("own", ownAddress);
                NodeServer _ = startCluster("other", otherAddress);
                AdminClient admin = createClient(ownAddress);
                AdminClient otherAdmin = createClient(otherAddress)) {
            admin.fetchShardMap(TIMEOUT).join();
            MembershipChange change = MembershipChange.newBuilder()
                    .setBackup(BackupChange.newBuilder()
                            .setKind(BackupChange.Kind.START_RESTORE)
                            .setRunId(1))
                    .build();

            for (var call : List.of(
                    admin.callMethod(otherAddress, AdminGrpc.getChangeMembershipMethod(), change, TIMEOUT),
                    admin.getStatus(otherAddress, TIMEOUT),
                    admin.fetchShardMap(otherAddress, TIMEOUT))) {
                assertThatThrownBy(call::join)
                        .hasMessageContainingAll("UNAVAILABLE", "belongs to cluster other, not to own");
            }

            assertThat(otherAdmin.fetchShardMap(TIMEOUT).join().getBackup().getIsRestoring())
                    .isFalse();
            assertThat(admin.getStatus(ownAddress, TIMEOUT).join().getClusterId())
                    .isEqualTo("own");
        }
    }

    private NodeServer startCluster(String clusterId, String address) throws IOException {
        NodeServer server = NodeServer.start(NodeConfig.newBuilder("a1", address, directory.resolve(clusterId))
                .setStorageMemoryBytes(16 << 20)
                .setDiskReserveBytes(0)
                .build());
        Member member =
                Member.newBuilder().setNodeName("a1").setAddress(address).build();
        ShardMap shardMap = ShardMaps.createShardMap(
                clusterId, List.of(Site.newBuilder().setName("a").build()), List.of(member), 8);
        try (AdminClient admin = createClient(address)) {
            admin.initializeNode(address, shardMap, TIMEOUT).join();
        }
        return server;
    }

    private static AdminClient createClient(String seed) {
        return new AdminClient(new ClientConfig("a", Map.of("a", List.of(seed)), null, Map.of()));
    }
}
