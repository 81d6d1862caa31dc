package io.kopra.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UpgradeStatusTest {
    @Test
    void previousReleaseIsOutdatedInAClusterOfVersion1() {
        ShardMap.Builder shardMap = ShardMap.newBuilder().setClusterVersion(1);
        shardMap.addSitesBuilder().setName("a");
        shardMap.addMembersBuilder().setMemberId(1).setNodeName("a1");
        shardMap.addMembersBuilder().setMemberId(2).setNodeName("a2");

        UpgradeStatus status = UpgradeStatus.summarizeView(new MembershipAdmin.View(
                shardMap.build(),
                Map.of(
                        1, NodeStatus.newBuilder().setHighestClusterVersion(3).build(),
                        2, NodeStatus.newBuilder().setHighestClusterVersion(2).build())));

        assertThat(status.targetVersion()).isEqualTo(3);
        assertThat(status.outdatedNodes()).containsExactly("a2");
    }
}
