package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeStatus;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.SupportedVersions;
import io.kopra.core.proto.Frame;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Starting nodes of three sites whose peers have seen states that their disks lack. */
class ContradictingDisksScenarioTest {
    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1, 1, 1));
    private final MoveScript moves = new MoveScript(script);

    @BeforeEach
    void createGroup() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        moves.setFullSites("a", "b");
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
    }

    @Test
    void majorityKeepsItsDataIfItContradictsOneDiskThatContradictsIt() {
        contradictFirstMember();
        script.getMachine(A).getData().allowLossReport();
        script.cluster.getMachines().stream().map(Machine::cutPower).toList().forEach(Runnable::run);

        moves.auditCluster();
        assertThat(List.of(A, B, C)).map(site -> getStatus(site).getMemberId()).containsExactly(4, 2, 3);
    }

    @Test
    void bothSidesKeepTheirDataWhileNeitherIsAMajority() {
        contradictFirstMember();
        Runnable restartThird = script.getMachine(C).cutPower();
        List.of(A, B).forEach(site -> script.getMachine(site).cutPower().run());
        script.runFor(10 * LEASE_NANOS);

        assertThat(List.of(A, B))
                .allMatch(site -> getStatus(site).getWaitingReason().contains("contradict each other"));
        script.getMachine(A).getData().allowLossReport();
        restartThird.run();
        moves.auditCluster();
    }

    /** C is a witness, so a recovery from it alone would empty the group. */
    @Test
    void restoredMajorityKeepsItsRowsAndContinuesWhenItIsForced() {
        List<MachineData.Backup> backups = Stream.of(A, B)
                .map(site -> script.getMachine(site).getData().createBackup())
                .toList();
        script.commitWrite(A);
        moves.setFullSites("b", "a");
        script.commitWrites(C, List.of("led-by-c"), 3);
        script.runFor(2 * LEASE_NANOS);
        List.of(A, B)
                .forEach(site -> script.getMachine(site)
                        .getData()
                        .restoreBackup(backups.get(site), false)
                        .run());
        script.runFor(10 * LEASE_NANOS);
        assertThat(List.of(A, B))
                .allMatch(site -> getStatus(site).getWaitingReason().contains("keeps its old data"));

        for (int site : List.of(A, B)) {
            assertThat(script.changeMembership(
                            site, MembershipChange.newBuilder().setForceStart(true)))
                    .isNull();
            script.runFor(3 * LEASE_NANOS);
        }

        moves.auditCluster();
        assertThat(script.readCount(GROUP_ID, C)).isOne();
        assertThat(script.readCount("led-by-c", A)).isEqualTo(3);
        assertThat(List.of(A, B, C)).map(site -> getStatus(site).getMemberId()).containsExactly(1, 2, 3);
    }

    /** Seed 82005958. */
    @Test
    void forcedStartOverrulesAContradictionBeforeClusterVersion3() {
        ScriptedCluster older = ScriptedCluster.startWithBuild(new SupportedVersions(ClusterVersions.RELEASE_0_7 - 1));
        contradictMembers(older, (senderId, memberId) -> senderId + memberId == 3);
        older.cluster.getMachines().forEach(machine -> machine.getData().allowLossReport());
        List.of(A, B).forEach(site -> older.getMachine(site).cutPower().run());
        older.runFor(5 * LEASE_NANOS);
        assertThat(Objects.requireNonNull(older.getMachine(A).getStatus()).getWaitingReason())
                .contains("contradict each other");

        assertThat(older.changeMembership(A, MembershipChange.newBuilder().setForceStart(true)))
                .isNull();

        new MoveScript(older).auditCluster();
        assertThat(older.getMachine(A).getData().getMemberId()).isOne();
    }

    /** Member 1 and each other one report a run that the other's disk lacks, as if member 1 were from before a restore of all. */
    private void contradictFirstMember() {
        contradictMembers(script, (senderId, memberId) -> senderId == 1 || memberId == 1);
    }

    /** {@code pairFilter} gets the ids of a report's sender and of the member that it describes. */
    private static void contradictMembers(ScriptedCluster script, BiPredicate<Integer, Integer> pairFilter) {
        script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(message -> message.getHandshake()
                                    .getProgressReport()
                                    .getRecord()
                                    .getIncarnation()
                            > 0)
                    .map(message -> message.getHandshakeBuilder()
                            .getProgressReportBuilder()
                            .getRecordBuilder())
                    .filter(record -> pairFilter.test(frame.getSenderMemberId(), record.getMemberId()))
                    .forEach(record -> record.setRunId(2));
            transmission.replaceFrame(frame.build());
        });
    }

    private NodeStatus getStatus(int site) {
        return Objects.requireNonNull(script.getMachine(site).getStatus());
    }
}
