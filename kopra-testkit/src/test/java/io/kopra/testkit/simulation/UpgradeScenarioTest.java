package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.UpgradeFinalization;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.core.model.SupportedVersions;
import io.kopra.core.proto.Frame;
import io.kopra.testkit.simulation.check.VersionChecker;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each cluster starts with this build, and is upgraded to one with the next cluster version. */
class UpgradeScenarioTest {
    private static final SupportedVersions OLD_BUILD = SupportedVersions.BUILD;
    private static final SupportedVersions NEW_BUILD = new SupportedVersions(OLD_BUILD.highest() + 1);
    private static final SupportedVersions TOO_NEW_BUILD = new SupportedVersions(OLD_BUILD.highest() + 2);

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void everyNodeCanBeRolledBackUntilTheFinalization() {
        long initialCount = script.readCount(GROUP_ID, B);
        installBuild(NEW_BUILD, A, B, C, D, E);
        script.commitWrite(A);
        installBuild(OLD_BUILD, A, B, C, D, E);

        assertThat(script.readCount(GROUP_ID, B)).isEqualTo(initialCount + 1);
        script.auditCluster();
    }

    @Test
    void finalizationIsRefusedWithAnOldBuildOrWithoutAnUpgradedMajority() {
        installBuild(NEW_BUILD, A, B, C, D);

        assertThat(finalizeUpgrade(A, A, B, C, D, E))
                .extracting(RequestError::getMessage)
                .asString()
                .contains("[e1] do not support");
        assertThat(finalizeUpgrade(A, A, B))
                .extracting(RequestError::getMessage)
                .asString()
                .contains("has 2 running voters");
        assertThat(finalizeUpgrade(E, A, B, C))
                .extracting(RequestError::getMessage)
                .asString()
                .contains("The build of e1");
        assertThat(getStatus(A).getClusterVersion()).isEqualTo(OLD_BUILD.highest());
    }

    @Test
    void oldBuildThatMissedTheFinalizationStopsWithoutAWriteAndReturnsUpgraded() {
        installBuild(NEW_BUILD, A, B, C, D);
        Machine missed = script.getMachine(E);
        Runnable restart = missed.killProcess();
        assertThat(finalizeUpgrade(A, A, B, C, D)).isNull();
        script.commitWrite(A);
        long sequence = missed.getData().getObservedSequence();

        restart.run();
        script.runUntil(missed::isBuildRefused);
        assertThat(missed.getData().getObservedSequence()).isEqualTo(sequence);
        assertThat(missed.getHardware().clusterVersion).isEqualTo(OLD_BUILD.highest());

        installBuild(NEW_BUILD, E);
        assertThat(getStatus(E).getClusterVersion()).isEqualTo(NEW_BUILD.highest());
        script.auditCluster();
    }

    @Test
    void finalizedDiskRefusesTheOldBuildWithoutAnyPeer() {
        installBuild(NEW_BUILD, A, B, C, D, E);
        assertThat(finalizeUpgrade(A, A, B, C, D, E)).isNull();
        VersionChecker.awaitOneVersion(script.cluster);
        var _ = script.isolateSites(C);

        script.getMachine(C).installBuild(OLD_BUILD);
        script.runUntil(script.getMachine(C)::isBuildRefused);
    }

    /** A frame that stayed open could get messages of the new version under the previous version's header. */
    @Test
    void openFramesAreSentWhenAFrameRaisesTheVersion() {
        installBuild(NEW_BUILD, A, B, C, D, E);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Machine leader = script.getMachine(A);
        List<Frame> receivedFrames = new ArrayList<>();
        List<Long> oldFrameSendNanos = new ArrayList<>();
        script.addRule(transmission -> {
            if (transmission.getReceiver().equals(leader)) {
                receivedFrames.add(transmission.getFrame());
            } else if (transmission.getSender().equals(leader)
                    && transmission.getFrame().getClusterVersion() == OLD_BUILD.highest()) {
                oldFrameSendNanos.add(script.getNowNanos());
            }
        });
        // The lazy messages that announce this commit are in open frames.
        script.submit(A, script.createWrite(GROUP_ID)).awaitResponse();
        oldFrameSendNanos.clear();
        long raiseNanos = script.getNowNanos();

        // A frame without a map, because the adoption of a map sends the open frames too.
        leader.deliverFrame(receivedFrames.getLast().toBuilder()
                .setClusterVersion(NEW_BUILD.highest())
                .build());
        script.runFor(ScriptedCluster.ROUND_TRIP_NANOS / 3);

        // The iteration takes well under 2 ms of simulated time, and a lazy message may wait for 20 ms.
        assertThat(oldFrameSendNanos).isNotEmpty().allMatch(sendNanos -> sendNanos - raiseNanos < 2_000_000);
    }

    @Test
    void buildThatSkipsAVersionIsRefusedWithDataAndWithout() {
        Machine machine = script.getMachine(C);
        int memberId = machine.getData().getMemberId();
        machine.installBuild(TOO_NEW_BUILD);
        script.runUntil(machine::isBuildRefused);

        installBuild(OLD_BUILD, C);
        machine.getData().wipeDisks().run();
        machine.installBuild(TOO_NEW_BUILD);
        script.runUntil(machine::isBuildRefused);
        assertThat(script.cluster.getMembership().getLatestMap().getShards(0).getMemberIds(C))
                .isEqualTo(memberId);
    }

    @Test
    void versionOutlivesTheMapThatHasRaisedIt() {
        installBuild(NEW_BUILD, A, B, C, D, E);
        List<Machine> machines = script.cluster.getMachines();
        List<MachineData.Backup> backups = machines.stream()
                .map(machine -> machine.getData().createBackup())
                .toList();
        assertThat(finalizeUpgrade(A, A, B, C, D, E)).isNull();
        VersionChecker.awaitOneVersion(script.cluster);

        for (Machine machine : machines) {
            machine.getData().allowEviction();
            machine.getData()
                    .restoreBackup(backups.get(machine.getSite()), false)
                    .run();
        }
        // As on a member whose data has the new formats, and that has adopted a map of another branch since.
        script.getHardware(E).clusterVersion = NEW_BUILD.highest();
        script.runFor(10 * LEASE_NANOS);

        VersionChecker.awaitOneVersion(script.cluster);
        assertThat(Objects.requireNonNull(script.getMachine(A).getShardMap()).getClusterVersion())
                .isEqualTo(NEW_BUILD.highest());
    }

    /** D saves each map before it adopts it, until C's join has ended. */
    @Test
    void finalizationDuringARecoveryLabelsTheDiskBeforeItSavesTheMap() {
        installBuild(NEW_BUILD, A, B, C, D, E);
        MoveScript moves = new MoveScript(script);
        Runnable deliverCopies = script.dropCopyMessages(
                sent -> sent.sender().getSite() == C && sent.request().hasListHeaders());
        List.of(A, B)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        Runnable restart = script.getMachine(C).getData().wipeDisks();
        script.runFor(5 * LEASE_NANOS);
        LostMembers.Builder lostMembers = LostMembers.newBuilder().addAllMemberIds(List.of(1, 2, 3));
        assertThat(script.changeMembership(D, MembershipChange.newBuilder().setDeclareLost(lostMembers)))
                .isNull();
        script.runUntil(
                () -> moves.getShard().getMemberIds(A) > 8 && moves.getShard().getMemberIds(B) > 8);
        restart.run();
        script.runUntil(() -> ShardRecords.getSystemShard(moves.getLatestMap()).getJoiningSites() == SiteSets.of(C));
        script.runFor(2 * LEASE_NANOS);
        assertThat(moves.getLatestMap().getRecoveryMemberId()).isEqualTo(D + 1);

        Machine executor = script.getMachine(D);
        List<Long> oldFrameSendNanos = new ArrayList<>();
        script.addRule(transmission -> {
            if (transmission.getSender().equals(executor)
                    && transmission.getFrame().getClusterVersion() == OLD_BUILD.highest()) {
                oldFrameSendNanos.add(script.getNowNanos());
            }
        });
        // The lazy messages that announce this commit are in open frames.
        script.submit(D, script.createWrite("led-by-executor")).awaitResponse();
        oldFrameSendNanos.clear();
        long raiseNanos = script.getNowNanos();
        // The adoption of the map sends the open frames too, after its sync.
        script.cluster
                .getScheduler()
                .scheduleAfter(LEASE_NANOS / 10, executor.getHardware().hungSync.addHold());

        assertThat(finalizeUpgrade(D, A, B, C, D, E)).isNull();

        assertThat(oldFrameSendNanos).isNotEmpty().allMatch(sendNanos -> sendNanos - raiseNanos < 2_000_000);
        deliverCopies.run();
        VersionChecker.awaitOneVersion(script.cluster);
        assertThat(getStatus(A).getClusterVersion()).isEqualTo(NEW_BUILD.highest());
    }

    private void installBuild(SupportedVersions build, int... sites) {
        for (int site : sites) {
            script.getMachine(site).installBuild(build);
            script.runFor(2 * LEASE_NANOS);
            assertThat(getStatus(site).getState()).isEqualTo(NodeState.RUNNING);
        }
    }

    private @Nullable RequestError finalizeUpgrade(int executorSite, int... answeringSites) {
        UpgradeFinalization.Builder finalization =
                UpgradeFinalization.newBuilder().setClusterVersion(NEW_BUILD.highest());
        for (int site : answeringSites) {
            finalization.putHighestVersions(
                    getStatus(site).getMemberId(), getStatus(site).getHighestClusterVersion());
        }
        return script.changeMembership(
                executorSite, MembershipChange.newBuilder().setFinalizeUpgrade(finalization));
    }

    private NodeStatus getStatus(int site) {
        return Objects.requireNonNull(script.getMachine(site).getStatus());
    }
}
