package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static io.kopra.testkit.simulation.ScriptedCluster.ROUND_TRIP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Schedules in which a rollback repeats an incarnation, and a response to the erased process arrives afterwards. */
class LateResponseScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final Machine victim = script.getMachine(A);
    private final List<Frame> lateFrames = new ArrayList<>();

    @Test
    void responseOfANodeInTheSameSiteAnswersNoRequestOfTheNextProcess() {
        Machine neighbor = script.cluster.addMachine(A);
        script.changeMembership(A, MembershipChange.newBuilder().setAdd(neighbor.createMember()));
        script.awaitSettledMembers();
        String groupId = ScriptedCluster.listGroupIds(20).stream()
                .filter(id -> script.cluster.findVoter(id, A).equals(neighbor))
                .findFirst()
                .orElseThrow();
        script.createGroups(List.of(groupId));
        recordFrames(NodeMessage.KindCase.FORWARDED_RESPONSE);

        repeatIncarnation(neighbor::equals, () -> script.submit(A, script.createRead(groupId)));
        neighbor.getHardware().pause.addHold();
        PendingResponse write = script.submit(A, script.createWrite(groupId));
        deliverLateFrames();

        assertThat(write.isAnswered()).isFalse();
    }

    @Test
    void grantOfAPeerIsNotUsedByTheNextProcess() {
        Machine peer = script.getMachine(B);
        recordFrames(NodeMessage.KindCase.LEASE_REPLY);
        repeatIncarnation(peer::equals, () -> {});
        // The request times of the erased process are in the future if the clock now has a lower origin.
        lateFrames.removeIf(frame -> frame.getNodeMessages(0).getLeaseReply().getGrantNanos() == 0);
        lateFrames.replaceAll(LateResponseScenarioTest::postponeGrants);

        deliverLateFrames();

        assertThat(getStatus().getPeersList())
                .filteredOn(status -> status.getNodeName().equals(peer.getName()))
                .extracting(PeerStatus::getHasGrant)
                .containsExactly(false);
    }

    /** Runs {@code action} in a process that reaches only {@code isReached}, which its successor does not hear from. */
    private void repeatIncarnation(Predicate<Machine> isReached, Runnable action) {
        Runnable restart = victim.killProcess();
        MachineData.Backup backup = victim.getData().createBackup();
        script.runFor(ROUND_TRIP_NANOS);
        lateFrames.clear();
        Runnable heal = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() == 1
                    && transmission.getFrame().getSenderRunId() != 0
                    && !isReached.test(transmission.getReceiver())) {
                transmission.dropFrame();
            }
        });
        restart.run();
        int incarnation = awaitIncarnation();
        action.run();
        script.runFor(LEASE_NANOS / 2);
        script.addRule(transmission -> {
            if (transmission.getReceiver().equals(victim)
                    && script.cluster.getMachines().stream()
                            .filter(isReached)
                            .anyMatch(machine -> machine.getData().getMemberId()
                                    == transmission.getFrame().getSenderMemberId())) {
                transmission.dropFrame();
            }
        });
        restart = victim.getData().restoreBackup(backup, false);
        script.runFor(ROUND_TRIP_NANOS);
        List<Frame> erasedRunFrames = List.copyOf(lateFrames);
        heal.run();
        restart.run();
        assertThat(awaitIncarnation()).isEqualTo(incarnation);
        lateFrames.retainAll(erasedRunFrames);
    }

    private void recordFrames(NodeMessage.KindCase kind) {
        script.addRule(transmission -> {
            if (transmission.getReceiver().equals(victim) && transmission.containsNodeMessage(kind)) {
                Frame frame = transmission.getFrame();
                lateFrames.add(frame.toBuilder()
                        .clearNodeMessages()
                        .addAllNodeMessages(frame.getNodeMessagesList().stream()
                                .filter(message -> message.getKindCase() == kind)
                                .toList())
                        .build());
            }
        });
    }

    private static Frame postponeGrants(Frame frame) {
        Frame.Builder builder = frame.toBuilder();
        builder.getNodeMessagesBuilderList()
                .forEach(message -> message.getLeaseReplyBuilder().setSentNanos(Long.MAX_VALUE / 2));
        return builder.build();
    }

    private void deliverLateFrames() {
        assertThat(lateFrames).isNotEmpty();
        lateFrames.forEach(victim::deliverFrame);
        script.runFor(ROUND_TRIP_NANOS);
    }

    private int awaitIncarnation() {
        script.runUntil(() -> getStatus().getState() == NodeState.RUNNING);
        return getStatus().getIncarnation();
    }

    private NodeStatus getStatus() {
        return Objects.requireNonNullElse(victim.getStatus(), NodeStatus.getDefaultInstance());
    }
}
