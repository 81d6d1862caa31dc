package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.core.proto.Frame;
import io.kopra.core.wire.Accept;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member that has dropped a shard has forgotten its ballots there, although its incarnation is the same. */
class ReturningShardScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void memberProposesOnlyInANewTermOnceItsShardHasReturned() {
        List<String> groupIds = ScriptedCluster.listGroupIds(12);
        script.createGroups(groupIds);
        // The terms of a takeover during the move would hide a return to term 0.
        Runnable healLeases = script.dropTakeovers();
        Runnable healCopies = script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(message -> message.getMembership().getCopyReply().hasHeaderPage())
                    .forEach(message -> message.getMembershipBuilder()
                            .getCopyReplyBuilder()
                            .getHeaderPageBuilder()
                            .clearTerms());
            transmission.replaceFrame(frame.build());
        });
        Machine other = script.cluster.addMachine(A);
        script.changeMembership(A, MembershipChange.newBuilder().setAdd(other.createMember()));
        script.awaitSettledMembers();
        List<String> movedGroupIds = groupIds.stream()
                .filter(groupId -> script.cluster.findVoter(groupId, A).equals(other))
                .toList();
        script.changeMembership(A, MembershipChange.newBuilder().setDrain(other.getName()));
        script.awaitSettledMembers();
        script.runFor(2 * LEASE_NANOS);
        script.sentMessages.clear();

        script.commitWrites(A, movedGroupIds, 1);

        assertThat(script.sentMessages.stream()
                        .filter(sent -> sent.isAccept()
                                && movedGroupIds.contains(sent.body().groupId()))
                        .map(sent -> ((Accept) sent.body()).ballot())
                        .filter(ballot -> ballot.getMemberId() == 1))
                .isNotEmpty()
                .allMatch(ballot -> ballot.getTerm() > 0);
        List.of(healLeases, healCopies).forEach(Runnable::run);
        script.auditCluster();
    }
}
