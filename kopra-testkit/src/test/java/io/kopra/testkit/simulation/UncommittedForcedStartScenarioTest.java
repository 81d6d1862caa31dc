package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ReplicaLimit;
import io.kopra.api.proto.RequestError;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SupportedVersions;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.wire.RecordCodec;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start gives up no rows, no disk and no shard map before a map has committed it. */
class UncommittedForcedStartScenarioTest {
    private static final long OLD_POSITION = 3;

    private ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1, 1, 1));
    private MoveScript moves = new MoveScript(script);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedStartDuringABackfillKeepsTheRowsOfTheSkippedPeer(boolean isWithdrawn) {
        Runnable restartSkipped = rebootDuringBackfill();
        forceStart(A);
        script.runFor(10 * LEASE_NANOS);
        if (isWithdrawn) {
            script.getMachine(A).killProcess().run();
        }
        restartSkipped.run();

        moves.auditCluster();
        assertThat(script.readCount(GROUP_ID, C)).isEqualTo(2);
        assertThat(getStatus(B).getMemberId()).isEqualTo(2);
    }

    @Test
    void recoveryCommitsAfterARebootDuringABackfill() {
        Runnable restartLost = rebootDuringBackfill();
        script.getMachine(B).getData().wipeDisks().run();
        restartLost.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(script.changeMembership(
                        C,
                        MembershipChange.newBuilder()
                                .setDeclareLost(LostMembers.newBuilder().addMemberIds(2))))
                .isNull();
        moves.auditCluster();
    }

    @Test
    void withdrawnForcedStartOfAnOldDiskLeavesItsRowsAndItsLog() {
        startCluster(3);
        Runnable restartSkipped = restoreOldDiskWithoutCurrentRows();
        Runnable allowMapChanges = script.dropMessages(
                sent -> ShardRecords.isSystemGroup(sent.body().groupId()));
        forceStart(A);
        script.runUntil(() -> getStatus(A).getState() == NodeState.RUNNING);

        assertThat(script.describeReplica(GROUP_ID, C).getStablePosition()).isGreaterThan(OLD_POSITION);
        assertThat(script.describeReplica(GROUP_ID, A).getCommitPosition()).isEqualTo(OLD_POSITION);
        script.getMachine(A).killProcess().run();
        restartSkipped.run();
        allowMapChanges.run();
        moves.auditCluster();
        assertThat(script.readCount(GROUP_ID, C)).isEqualTo(2);
    }

    @Test
    void forcedNodeOfADemotedSiteKeepsTheLastRows() {
        startCluster(5);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable heal = dropFrames(List.of(C, D), E);
        MachineData.Backup fullBackup = script.getMachine(C).getData().createBackup();
        MachineData.Backup witnessBackup = script.getMachine(D).getData().createBackup();
        moves.setFullSites("a", "b", "d");
        script.runFor(4 * LEASE_NANOS);
        moves.setFullSites("b", "a", "d");
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, E).getStablePosition()).isGreaterThan(2);
        List<Runnable> restarts = List.of(stopSkippedPeer(A), stopSkippedPeer(B));
        restoreBackup(C, fullBackup);
        restoreBackup(D, witnessBackup);
        heal.run();
        Runnable deliverRequests = script.dropCopyMessages(
                sent -> sent.sender().getSite() == D && sent.request().hasListHeaders());
        forceStart(C, D);
        script.runFor(2 * LEASE_NANOS);
        deliverRequests.run();

        assertThat(script.readCount(GROUP_ID, C)).isOne();
        restarts.forEach(Runnable::run);
        moves.auditCluster();
    }

    @Test
    void restoredNodeAppliesTheTailThatAWitnessHasTrimmed() {
        startCluster(3);
        moves.setFullSites("b", "a");
        script.commitWrite(B);
        script.runFor(LEASE_NANOS);
        Runnable heal = dropFrames(List.of(A), C);
        List<MachineData.Backup> backups = new ArrayList<>();
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onBatchDurable(Machine machine, long sequence, WalBatch batch) {
                if (machine.getSite() == A
                        && RecordCodec.readRecords(batch).stream()
                                .anyMatch(record -> record.getAccepted().getEntriesCount() > 0)) {
                    backups.add(machine.getData().createBackup());
                }
            }
        });
        moves.setFullSites("a", "b");
        script.runFor(2 * LEASE_NANOS);
        script.getMachine(B).getData().wipeDisks().run();
        restoreBackup(A, backups.getLast());
        heal.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(getStatus(A).getWaitingReason()).isEmpty();
        assertThat(script.readCount(GROUP_ID, A)).isOne();
        moves.auditCluster();
    }

    @Test
    void olderRowsAreNotReadBeforeTheResetTokenChanges() {
        startCluster(3);
        restoreOldDiskWithoutCurrentRows();
        script.dropMessages(sent -> ShardRecords.isSystemGroup(sent.body().groupId())
                && ShardRecords.isEvicted(
                        Objects.requireNonNull(script.getMachine(C).getShardMap()), 2));
        forceStart(A);
        script.runFor(8 * LEASE_NANOS);
        assertThat(getStatus(A).getState()).isEqualTo(NodeState.RUNNING);
        assertThat(ShardRecords.isEvicted(moves.getLatestMap(), 2)).isTrue();

        assertThat(script.submit(
                                A,
                                script.createRequest(GROUP_ID)
                                        .setRead(Ledger.createRead(Consistency.SNAPSHOT))
                                        .build())
                        .awaitResponse()
                        .hasError())
                .isTrue();
    }

    @Test
    void diskIsAcceptedAfterARunThatHasNotFinishedItsResync() {
        startCluster(3);
        script.commitWrite(A);
        Machine machine = script.getMachine(B);
        Runnable restart = machine.cutPower();
        MachineData.Backup latestDisk = machine.getData().createBackup();
        Runnable allowResync = script.addRule(
                transmission -> transmission.dropMembershipMessages(MembershipMessage::hasResyncSummary));
        restart.run();
        script.runFor(3 * LEASE_NANOS);
        machine.killProcess().run();
        script.runFor(3 * LEASE_NANOS);
        assertThat(getStatus(B).getWaitingReason()).contains("fetches its peers' votes");
        restoreBackup(B, latestDisk);
        allowResync.run();

        moves.auditCluster();
        assertThat(getStatus(B).getMemberId()).isEqualTo(2);
    }

    @Test
    void operatorChangeWaitsUntilAMapHasGivenUpTheSkippedPeer() {
        startCluster(3);
        Runnable restartSkipped = stopSkippedPeer(A);
        script.getMachine(B).cutPower().run();
        Runnable deliverRequests =
                script.addRule(transmission -> transmission.dropMembershipMessages(MembershipMessage::hasMemberReport));
        forceStart(B);
        script.runFor(3 * LEASE_NANOS);
        MembershipChange.Builder change = MembershipChange.newBuilder()
                .setLimitReplicas(ReplicaLimit.newBuilder().setSite(C).setShardPercent(50));

        assertThat(script.changeMembership(C, change))
                .extracting(RequestError::getCode)
                .isEqualTo(ErrorCode.UNAVAILABLE);
        deliverRequests.run();
        script.runFor(10 * LEASE_NANOS);
        assertThat(script.changeMembership(C, change)).isNull();
        restartSkipped.run();
        moves.auditCluster();
    }

    /** The forced node leads the system group, and the controller sends its maps as release 0.6.0 does. */
    @Test
    void forcedStartOfTheSystemGroupsLeaderEndsBeforeClusterVersion3() {
        script = ScriptedCluster.startWithBuild(new SupportedVersions(ClusterVersions.RELEASE_0_7 - 1));
        moves = new MoveScript(script);
        assertThat(script.changeMembership(C, MembershipChange.newBuilder().setDeclareRollback(true)))
                .isNull();
        script.runFor(2 * LEASE_NANOS);
        script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(message -> message.getForwardedCall().hasCall())
                    .forEach(message ->
                            message.getForwardedCallBuilder().getCallBuilder().clearStartsMapBranch());
            transmission.replaceFrame(frame.build());
        });
        List<Runnable> restarts = List.of(stopSkippedPeer(A), stopSkippedPeer(D));
        script.getMachine(C).cutPower().run();

        forceStart(C);
        script.runFor(20 * LEASE_NANOS);

        assertThat(getStatus(C).getWaitingReason()).isEmpty();
        script.commitWrite(C);
        restarts.forEach(Runnable::run);
        moves.auditCluster();
    }

    /** A is rebuilt, and reboots before it has the rows. B has them, and is stopped until the returned action runs. */
    private Runnable rebootDuringBackfill() {
        startCluster(3);
        moves.setFullSites("b", "a");
        script.commitWrite(B);
        script.runFor(LEASE_NANOS);
        Runnable deliverRows = moves.dropRowRequests();
        moves.rebuildVotes(A);
        Runnable restartForced = script.getMachine(A).cutPower();
        script.commitWrite(B);
        Runnable restartSkipped = script.getMachine(B).killProcess();
        script.getMachine(A).getData().allowEviction();
        deliverRows.run();
        restartForced.run();
        return restartSkipped;
    }

    /** A returns to {@link #OLD_POSITION}. Only B has later rows, and is stopped until the returned action runs. */
    private Runnable restoreOldDiskWithoutCurrentRows() {
        moves.setFullSites("b", "a");
        script.commitWrite(B);
        script.runFor(LEASE_NANOS);
        Runnable heal = dropFrames(List.of(A), C);
        MachineData.Backup backup = script.getMachine(A).getData().createBackup();
        moves.setFullSites("a", "b");
        moves.setFullSites("b", "a");
        script.commitWrite(B);
        script.runFor(2 * LEASE_NANOS);
        Runnable restartSkipped = stopSkippedPeer(B);
        restoreBackup(A, backup);
        heal.run();
        return restartSkipped;
    }

    private void startCluster(int siteCount) {
        script = new ScriptedCluster(Timing.DEFAULT, Collections.nCopies(siteCount, 1));
        moves = new MoveScript(script);
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of(GROUP_ID));
    }

    /** The receiver then cannot detect a rollback of the senders. */
    private Runnable dropFrames(List<Integer> senderSites, int receiverSite) {
        return script.addRule(transmission -> {
            if (senderSites.contains(transmission.getFrame().getSenderMemberId() - 1)
                    && transmission.getReceiver().getSite() == receiverSite) {
                transmission.dropFrame();
            }
        });
    }

    private Runnable stopSkippedPeer(int site) {
        script.getMachine(site).getData().allowEviction();
        return script.getMachine(site).killProcess();
    }

    private void restoreBackup(int site, MachineData.Backup backup) {
        script.getMachine(site).getData().restoreBackup(backup, false).run();
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
    }

    private void forceStart(int... sites) {
        script.runFor(2 * LEASE_NANOS);
        for (int site : sites) {
            assertThat(getStatus(site).getState()).isEqualTo(NodeState.STARTING);
            assertThat(script.changeMembership(
                            site, MembershipChange.newBuilder().setForceStart(true)))
                    .isNull();
        }
    }

    private NodeStatus getStatus(int site) {
        return Objects.requireNonNull(script.getMachine(site).getStatus());
    }
}
