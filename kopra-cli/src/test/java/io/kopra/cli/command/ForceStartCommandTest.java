package io.kopra.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.MembershipAdmin.View;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** a1 and b1 are starting, and c1 does not answer. The command names a1, whose peer protocol version is 5. */
class ForceStartCommandTest {
    private static final List<Member> MEMBERS =
            List.of(createMember(1, "a1"), createMember(2, "b1"), createMember(3, "c1"));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isRefusedWhileANodeWithAnotherPeerProtocolVersionAnswers(boolean acceptsDataLoss) {
        assertThatThrownBy(() -> createCommand(acceptsDataLoss).selectForcedMembers(createView(0)))
                .hasMessageContainingAll("Node a1 cannot be forced", "peer protocol version", "[b1]");
    }

    @Test
    void isAcceptedIfAllAnsweringNodesHaveOnePeerProtocolVersion() {
        assertThat(createCommand(true).selectForcedMembers(createView(5))).containsExactly(MEMBERS.getFirst());
    }

    private static NodeCommand.ForceStart createCommand(boolean acceptsDataLoss) {
        NodeCommand.ForceStart command = new NodeCommand.ForceStart();
        command.nodeNames = Set.of("a1");
        command.acceptsDataLoss = acceptsDataLoss;
        return command;
    }

    private static View createView(int peerVersion) {
        return new View(
                ShardMap.newBuilder().addAllMembers(MEMBERS).build(),
                Map.of(1, createStatus(1, 5), 2, createStatus(2, peerVersion)));
    }

    private static Member createMember(int memberId, String nodeName) {
        return Member.newBuilder().setMemberId(memberId).setNodeName(nodeName).build();
    }

    private static NodeStatus createStatus(int memberId, int peerProtocolVersion) {
        return NodeStatus.newBuilder()
                .setMemberId(memberId)
                .setState(NodeState.STARTING)
                .setPeerProtocolVersion(peerProtocolVersion)
                .build();
    }
}
