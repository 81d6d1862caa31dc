package io.kopra.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecoveryExecutorTest {
    @Test
    void skipsASurvivorThatHasNotReceivedTheNewestMap() {
        ShardMap.Builder shardMap = ShardMap.newBuilder().setVersion(9);
        List.of(1, 2, 3).forEach(memberId -> shardMap.addMembersBuilder().setMemberId(memberId));
        var view = new MembershipAdmin.View(shardMap.build(), Map.of(1, createStatus(1, 8), 2, createStatus(2, 9)));
        MembershipChange.Builder change = MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addMemberIds(3));

        assertThat(MembershipAdmin.chooseExecutor(view, change).getMemberId()).isEqualTo(2);
    }

    @Test
    void waitEndsOnlyWhileNoInvitedNodeAnswersOrJoins() {
        ShardMap.Builder shardMap = ShardMap.newBuilder();
        shardMap.addMembersBuilder().setMemberId(4).setState(MemberState.INVITED);
        shardMap.addShardsBuilder().addMemberIds(4).addJoinsBuilder().setIsVacant(true);

        assertThat(MembershipAdmin.awaitsOnlyStoppedNodes(new MembershipAdmin.View(shardMap.build(), Map.of())))
                .isTrue();
        assertThat(MembershipAdmin.awaitsOnlyStoppedNodes(
                        new MembershipAdmin.View(shardMap.build(), Map.of(4, NodeStatus.getDefaultInstance()))))
                .isFalse();
        shardMap.getShardsBuilder(0).getJoinsBuilder(0).clearIsVacant();
        assertThat(MembershipAdmin.awaitsOnlyStoppedNodes(new MembershipAdmin.View(shardMap.build(), Map.of())))
                .isFalse();
    }

    private static NodeStatus createStatus(int memberId, long shardMapVersion) {
        return NodeStatus.newBuilder()
                .setMemberId(memberId)
                .setState(NodeState.RUNNING)
                .setShardMapVersion(shardMapVersion)
                .build();
    }
}
