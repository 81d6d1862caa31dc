package io.kopra.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.MembershipAdmin.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ForceStartTest {
    private static final List<Member> MEMBERS = List.of(createMember(1), createMember(2), createMember(3));

    @Test
    void returnsOnlyWhenEveryNodeServes() throws InterruptedException {
        View servingView = createView(NodeState.RUNNING, "");
        Iterator<View> views = List.of(
                        createView(NodeState.STARTING, "a peer"),
                        createView(NodeState.RUNNING, "a new shard generation"),
                        servingView)
                .iterator();
        List<Member> forcedMembers = new ArrayList<>();

        View result = MembershipAdmin.forceStart(MEMBERS, forcedMembers::add, views::next, Duration.ofDays(1));

        assertThat(result).isSameAs(servingView);
        assertThat(forcedMembers).isEqualTo(MEMBERS);
    }

    @Test
    void timeoutGivesTheReasonAndSaysThatTheStartStaysInEffect() {
        assertThatThrownBy(() -> MembershipAdmin.forceStart(
                        MEMBERS,
                        _ -> {},
                        () -> createView(NodeState.RUNNING, "It waits for a new shard generation"),
                        Duration.ZERO))
                .hasMessageContainingAll(
                        "Node c3 does not serve yet. It waits for a new shard generation",
                        "not undone",
                        "[c1, c2, c3]");
    }

    @Test
    void failedCallNamesTheNodesThatMayBeForced() {
        MembershipAdmin.ForceStartSender sender = member -> {
            if (member.getMemberId() == 2) {
                throw new KopraException(ErrorCode.UNAVAILABLE, "The connection is closed");
            }
        };

        assertThatThrownBy(() -> MembershipAdmin.forceStart(
                        MEMBERS, sender, () -> createView(NodeState.RUNNING, ""), Duration.ZERO))
                .hasMessageContainingAll("The connection is closed", "not undone", "[c1, c2]");
    }

    @Test
    void returnsWhenAForcedNodeServesUnderANewMemberId() throws InterruptedException {
        View rebuiltView = new View(
                ShardMap.newBuilder()
                        .addMembers(createMember(1).toBuilder().setMemberId(4))
                        .build(),
                Map.of(4, createStatus(4, NodeState.RUNNING, "")));

        assertThat(MembershipAdmin.forceStart(List.of(createMember(1)), _ -> {}, () -> rebuiltView, Duration.ZERO))
                .isSameAs(rebuiltView);
    }

    private static Member createMember(int memberId) {
        return Member.newBuilder()
                .setMemberId(memberId)
                .setNodeName("c" + memberId)
                .build();
    }

    /** Returns a view in which c1 and c2 serve, and c3 has {@code state} and {@code waitingReason}. */
    private static View createView(NodeState state, String waitingReason) {
        return new View(
                ShardMap.newBuilder().addAllMembers(MEMBERS).build(),
                Map.of(
                        1, createStatus(1, NodeState.RUNNING, ""),
                        2, createStatus(2, NodeState.RUNNING, ""),
                        3, createStatus(3, state, waitingReason)));
    }

    private static NodeStatus createStatus(int memberId, NodeState state, String waitingReason) {
        return NodeStatus.newBuilder()
                .setMemberId(memberId)
                .setState(state)
                .setWaitingReason(waitingReason)
                .build();
    }
}
