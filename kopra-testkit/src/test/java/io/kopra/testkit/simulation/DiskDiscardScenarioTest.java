package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.fault.Operator;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node gives up its disk only if other voters can rebuild it, and after it has saved the commits that they lack. */
class DiskDiscardScenarioTest {
    private ForkedCluster forked = new ForkedCluster(3);
    private ScriptedCluster script = forked.script;

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 40, 60, 80, 120})
    void nodeThatWasRemovedWhileDownSavesItsSideOfAFork(int stepCountBeforePowerLoss) {
        forked.commitPlacement(GROUP_ID, C, List.of(A, C));
        script.runFor(LEASE_NANOS);
        Runnable heal = forked.forkCluster(() -> forked.commitWrite(GROUP_ID, A), () -> {});
        Machine removed = script.getMachine(A);
        Runnable restart = removed.killProcess();
        heal.run();
        replaceStoppedNode();

        restart.run();
        if (stepCountBeforePowerLoss > 0) {
            script.cutPowerAfterSteps(A, stepCountBeforePowerLoss);
        }
        script.runUntil(() -> removed.getData().getMemberId() == 0);

        assertThat(forked.readSavedActionIds(GROUP_ID))
                .contains(forked.commits.getFirst().actionId());
    }

    @Test
    void removedNodeDeletesItsDataAfterAPowerLossOfTheCluster() {
        forked.commitWrite(GROUP_ID, A);
        script.runFor(LEASE_NANOS);
        Machine removed = script.getMachine(A);
        Runnable restart = removed.killProcess();
        replaceStoppedNode();
        new LossScript(script).rebootMachines(script.cluster.getMachines().subList(1, 4));
        forked.commitWrite(GROUP_ID, B);
        assertThat(script.countGenerations()).isPositive();

        restart.run();
        script.runUntil(() -> removed.getData().getMemberId() == 0);

        assertThat(removed.getData().isDeleted()).isTrue();
        assertThat(forked.listReportedCopies()).isEmpty();
    }

    /** The forced node writes past the skipped one's log before that returns. */
    @Test
    void skippedPeerSavesTheCommitsThatAForcedStartHasLost() {
        LossScript losses = new LossScript(script);
        forked.commitPlacement(GROUP_ID, A, List.of(A, B, C));
        script.runFor(LEASE_NANOS);
        Runnable restoreDisks = losses.backUpDisks(script.cluster.getMachines(List.of(A, B)));
        forked.commitWrite(GROUP_ID, A);
        script.runFor(LEASE_NANOS);
        Runnable restartSkipped = script.getMachine(C).killProcess();
        script.getMachine(C).getData().allowEviction();
        restoreDisks.run();
        script.runFor(3 * LEASE_NANOS);
        script.cluster.getMachines(List.of(A, B)).forEach(losses::forceStart);
        script.commitWrites(A, List.of(GROUP_ID), 3);

        restartSkipped.run();

        forked.assertLostCommitsAreSaved(GROUP_ID);
    }

    /** The other voters have another entry at that position, and have not synced its commit. */
    @Test
    void diskFromBeforeARestoreSavesTheCommitThatTheRestoreHasLost() {
        LossScript losses = new LossScript(script);
        List<Machine> machines = script.cluster.getMachines();
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        script.runFor(LEASE_NANOS);
        Runnable restoreCopies = losses.backUpDisks(machines);
        losses.rebootMachines(machines);
        forked.commitWrite(GROUP_ID, A);
        script.runFor(LEASE_NANOS);
        Runnable restoreNewerDisk = losses.backUpDisks(List.of(script.getMachine(A)));
        restoreCopies.run();
        script.runFor(5 * LEASE_NANOS);
        script.commitWrite(A);

        machines.forEach(machine -> machine.cutPower().run());
        restoreNewerDisk.run();
        script.runFor(LEASE_NANOS / 2);
        assertThat(List.of(A, B, C))
                .noneMatch(site -> getStatus(site).getWaitingReason().contains("force-start"));
        script.runFor(5 * LEASE_NANOS);

        forked.assertLostCommitsAreSaved(GROUP_ID);
    }

    /** Only the answers to its own queries tell the witness C of the recovered position. */
    @Test
    void witnessSavesItsEntryBeforeItTrimsThatAfterAForcedStart() {
        LossScript losses = new LossScript(script);
        List<Machine> restored = script.cluster.getMachines(List.of(A, B));
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        script.runFor(LEASE_NANOS);
        Runnable restoreDisks = losses.backUpDisks(restored);
        script.commitWrite(A);
        script.runFor(3 * LEASE_NANOS);
        Runnable restartLagging = script.getMachine(B).killProcess();
        forked.commitWrite(GROUP_ID, A);
        script.runFor(5 * LEASE_NANOS);
        restoreDisks.run();
        restartLagging.run();
        script.runFor(3 * LEASE_NANOS);
        Runnable deliverEntries =
                script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID)
                        && sent.receiverSite() == C
                        && (sent.isAccept() || sent.message().hasLearn()));
        Runnable deliverChangeLists = script.addRule(transmission -> {
            if (transmission.getReceiver().getSite() == C) {
                transmission.dropNodeMessages(NodeMessage.KindCase.LEASE_REPLY);
            }
        });
        restored.forEach(losses::forceStart);
        script.runFor(40 * LEASE_NANOS);

        deliverChangeLists.run();
        deliverEntries.run();
        script.runFor(40 * LEASE_NANOS);

        assertThat(forked.readSavedActionIds(GROUP_ID))
                .contains(forked.commits.getFirst().actionId());
    }

    /** The map that gives up E starts no generation. The witness D gets the recovered position before the map that does. */
    @Test
    void witnessSavesItsEntryAfterAForcedStartThatSkipsAPeer() {
        forked = new ForkedCluster(5);
        script = forked.script;
        LossScript losses = new LossScript(script);
        MoveScript moves = new MoveScript(script);
        List<Machine> restored = script.cluster.getMachines(List.of(A, B, C));
        forked.commitPlacement(GROUP_ID, A, List.of(A, B, C));
        script.runFor(LEASE_NANOS);
        Runnable restoreDisks = losses.backUpDisks(restored);
        script.commitWrite(A);
        script.runFor(3 * LEASE_NANOS);
        List<Runnable> restarts = script.cluster.getMachines(List.of(B, C)).stream()
                .map(Machine::killProcess)
                .toList();
        forked.commitWrite(GROUP_ID, A);
        script.runFor(3 * LEASE_NANOS);
        script.getMachine(E).killProcess();
        script.getMachine(E).getData().allowEviction();
        restoreDisks.run();
        restarts.forEach(Runnable::run);
        script.runFor(3 * LEASE_NANOS);

        restored.forEach(losses::forceStart);
        script.runUntil(() -> moves.getShard().getJoinsCount() > 0);
        Runnable deliverMaps = script.dropMessages(
                sent -> ShardRecords.isSystemGroup(sent.body().groupId()));
        script.runFor(3 * LEASE_NANOS);
        assertThat(script.countGenerations()).isZero();
        deliverMaps.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(forked.readSavedActionIds(GROUP_ID))
                .contains(forked.commits.getFirst().actionId());
    }

    @Test
    void stoppedVoterDelaysOnlyTheFirstSavedCopies() {
        forked = new ForkedCluster(5);
        script = forked.script;
        LossScript losses = new LossScript(script);
        List<Machine> restored = script.cluster.getMachines(List.of(A, B, C, D));
        List<String> groupIds = ScriptedCluster.listGroupIds(64);
        Runnable restoreDisks = losses.backUpDisks(restored);
        script.commitWrites(E, groupIds, 1);
        script.runFor(LEASE_NANOS);
        Machine skipped = script.getMachine(E);
        Runnable restartSkipped = skipped.killProcess();
        skipped.getData().allowEviction();
        restoreDisks.run();
        script.runFor(3 * LEASE_NANOS);
        restored.forEach(losses::forceStart);
        script.runFor(15 * LEASE_NANOS);
        script.getMachine(A).killProcess();

        restartSkipped.run();
        script.runFor(12 * LEASE_NANOS);

        assertThat(skipped.getData().getMemberId()).isNotEqualTo(5);
        assertThat(getStatus(B).getSavedCopyCount()).isEqualTo(groupIds.size());
    }

    @Test
    void runningMajorityKeepsItsDataWhenAPeerProvesItsRollback() {
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        forked.commitWrite(GROUP_ID, A);
        script.runFor(LEASE_NANOS);
        List<Machine> restored = script.cluster.getMachines(List.of(A, B));
        List<MachineData.Snapshot> snapshots = restored.stream()
                .map(machine -> machine.getData().createSnapshot())
                .toList();
        script.commitWrites(A, List.of("other"), 2);
        script.runFor(LEASE_NANOS);
        Runnable heal = script.isolateSites(C);
        restored.forEach(machine -> machine.getData()
                .restoreSnapshot(snapshots.get(machine.getSite()))
                .run());
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        forked.commitWrite(GROUP_ID, A);

        heal.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(List.of(A, B))
                .allMatch(site -> getStatus(site).getWaitingReason().contains("keeps its old data"));
        new LossScript(script).repairAndAuditCluster();
        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(2);
    }

    @Test
    void recoveryUsesTheRowsOfAnOldDisk() {
        forked = new ForkedCluster(5);
        script = forked.script;
        forked.commitPlacement(GROUP_ID, A, List.of(A, B, C));
        forked.commitWrite(GROUP_ID, A);
        script.runFor(LEASE_NANOS);
        Runnable restoreDisk = new LossScript(script).backUpDisks(List.of(script.getMachine(A)));
        script.commitWrites(A, List.of("other"), 2);
        script.runFor(LEASE_NANOS);
        List<Runnable> restarts = script.cluster.getMachines(List.of(B, C, D)).stream()
                .map(machine -> machine.getData().wipeDisks())
                .toList();
        restoreDisk.run();
        script.runFor(5 * LEASE_NANOS);
        LostMembers.Builder lost = LostMembers.newBuilder().addAllMemberIds(List.of(2, 3, 4));

        script.changeMembership(
                A, MembershipChange.newBuilder().setDeclareLost(lost.clone().setIsNotification(true)));
        script.runUntil(() -> getStatus(A).getState() == NodeState.RUNNING);
        for (int attempt = 0;
                script.changeMembership(A, MembershipChange.newBuilder().setDeclareLost(lost)) != null;
                attempt++) {
            assertThat(attempt).isLessThan(20);
            script.runFor(LEASE_NANOS / 2);
        }
        restarts.forEach(Runnable::run);

        script.awaitSettledMembers();
        script.auditCluster();
        assertThat(script.readCount(GROUP_ID, E)).isOne();
    }

    /** C sees only the resync on the other host, and B the commit there. */
    @Test
    void diskThatReturnsFromAnotherHostWaitsForAllVoters() {
        forked.commitWrite(GROUP_ID, A);
        script.runFor(LEASE_NANOS);
        Machine moved = script.getMachine(A);
        MachineData.Snapshot firstHost = moved.getData().createSnapshot();
        Runnable startOnOtherHost = moved.cutPower();
        Runnable heal = script.addRule(transmission -> {
            Frame frame = transmission.getFrame();
            if (frame.getSenderMemberId() == 1
                    && frame.getSenderRunId() != 0
                    && !frame.getIsSenderResyncing()
                    && transmission.getReceiver().getSite() == C) {
                transmission.dropFrame();
            }
        });
        startOnOtherHost.run();
        script.runUntil(() -> moved.getStatus() != null && getStatus(A).getState() == NodeState.RUNNING);
        Runnable restartUninformed = script.getMachine(C).killProcess();
        forked.commitWrite(GROUP_ID, A);
        Runnable restartInformed = script.getMachine(B).killProcess();
        moved.getData().restoreSnapshot(firstHost).run();
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        heal.run();

        restartUninformed.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(getStatus(A).getState()).isEqualTo(NodeState.STARTING);
        restartInformed.run();
        script.awaitSettledMembers();
        assertThat(script.readCount(GROUP_ID, C)).isEqualTo(2);
    }

    @Test
    void savedCopySurvivesTheLossOfItsDisk() {
        saveCopyAndEraseItsDisk();
    }

    private void saveCopyAndEraseItsDisk() {
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        script.runFor(LEASE_NANOS);
        forked.forkCluster(() -> script.commitWrites(A, List.of(GROUP_ID), 3), () -> forked.commitWrite(GROUP_ID, B))
                .run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();
        script.runFor(10 * LEASE_NANOS);

        script.getMachine(B).getData().wipeDisks().run();
        script.runFor(5 * LEASE_NANOS);

        forked.assertLostCommitsAreSaved(GROUP_ID);
    }

    @Test
    void savedCopyIsSentAgainAfterTheLossOfAHolder() {
        saveCopyAndEraseItsDisk();

        script.getMachine(A).getData().wipeDisks().run();
        script.runFor(5 * LEASE_NANOS);

        forked.assertLostCommitsAreSaved(GROUP_ID);
    }

    /** A has the entry that C has acknowledged only in its tail, and is replaced before it learns of any other history. */
    @Test
    void removedNodeSendsItsTailToAMember() {
        forked.commitPlacement(GROUP_ID, C, List.of(C, A, B));
        script.runFor(LEASE_NANOS);
        Runnable heal = forked.forkCluster(
                () -> {
                    forked.submitWrite(GROUP_ID, C);
                    script.runUntil(() -> !forked.commits.isEmpty());
                },
                () -> {});
        Machine removed = script.getMachine(A);
        Runnable restart = removed.killProcess();
        heal.run();
        replaceStoppedNode();

        restart.run();
        script.runUntil(() -> removed.getData().getMemberId() == 0);

        forked.includesUnreported = true;
        assertThat(forked.readSavedActionIds(GROUP_ID))
                .contains(forked.commits.getFirst().actionId());
    }

    @Test
    void listingNamesTheGroupsThatARecoveryHasEmptied() {
        forked.commitPlacement("emptied", A, List.of(A, B));
        forked.commitPlacement("intact", A, List.of(A, B, C));
        script.commitWrites(A, List.of("emptied", "intact"), 2);
        script.runFor(LEASE_NANOS);
        List.of(A, B)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        new LossScript(script).repairAndAuditCluster();
        script.commitWrites(A, List.of("emptied", "intact"), 2);

        ListGroupsResponse page = forked.callNode(
                script.getMachine(A),
                (node, onPage) -> node.listGroups(
                        ListGroupsRequest.newBuilder().setOnlyWithLostRows(true).build(), onPage));

        assertThat(page.getGroupIdsList()).contains("emptied").doesNotContain("intact");

        // A witness may keep the earlier state, so a listing of shards must name the group, to overrule that.
        script.awaitSuccesses(List.of(script.execute(
                A,
                script.createRequest("emptied")
                        .setCommit(forked.createCommit().setDeleteGroup(DeleteGroup.getDefaultInstance()))
                        .build())));
        ListGroupsRequest.Builder request =
                ListGroupsRequest.newBuilder().setOnlyWithLostRows(true).setIncludesDeleted(true);
        request.getShardsBuilder()
                .setEndShard(script.getMachine(A).getShardMap().getShardsCount());
        page = forked.callNode(script.getMachine(A), (node, onPage) -> node.listGroups(request.build(), onPage));
        assertThat(page.getGroupsList())
                .anyMatch(group -> group.getGroupId().equals("emptied") && !group.getHasLostRows());
    }

    private void replaceStoppedNode() {
        MoveScript moves = new MoveScript(script);
        script.runFor(2 * LEASE_NANOS);
        moves.replaceNode(A);
        script.runUntil(() -> ShardRecords.findMemberById(moves.getLatestMap(), 1) == null);
        script.runFor(5 * LEASE_NANOS);
    }

    private NodeStatus getStatus(int site) {
        return Objects.requireNonNull(script.getMachine(site).getStatus());
    }

    /** Seed 52181. Every joiner of a recovery is a source, and these two answer as empty nodes. */
    @Test
    void twoJoinersOfARecoveryDiscardTheirOldDisks() {
        LossScript losses = LossScript.startCluster(1, 1, 1, 1, 1);
        script = losses.script();
        new ForkedCluster(script).commitPlacement(GROUP_ID, A, List.of(A, D, E));
        script.runFor(LEASE_NANOS);
        MoveScript moves = new MoveScript(script);
        List<Machine> joiners = script.cluster.getMachines(List.of(D, E));
        Runnable deliverReports = script.addRule(transmission -> {
            if (joiners.contains(transmission.getSender())) {
                transmission.dropMembershipMessages(
                        message -> message.getMemberReport().getCopiedJoinEpochsCount() > 0);
            }
        });
        List.of(C, D, E)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        new Operator(script.cluster).pollCluster();
        script.runUntil(() -> moves.getShard().getIsRecovering() && ShardRecords.getVoterId(moves.getShard(), C) > 5);
        script.runFor(2 * LEASE_NANOS);
        Runnable restoreJoiners = losses.backUpDisks(joiners);
        losses.rebootMachines(joiners);

        restoreJoiners.run();
        deliverReports.run();

        moves.auditCluster();
    }
}
