package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.SetPlacement;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced starts of nodes that have lost their sync watermarks, with current and with old disks. */
class ForcedStartScenarioTest {
    private record BlockedStart(Machine forced, String groupId, Runnable restartNeighbor) {}

    @ParameterizedTest
    @ValueSource(ints = {A, C})
    void forcedMajorityKeepsItsDataIfTheSkippedMemberReturns(int skippedSite) {
        ScriptedCluster script = startCluster(List.of(1, 1, 1));
        script.createGroups(List.of(GROUP_ID));
        script.commitWrite(B);
        Runnable heal = script.isolateSites(skippedSite);
        script.getMachine(skippedSite).getData().allowLossReport();
        List<Machine> forced = Stream.of(A, B, C)
                .filter(site -> site != skippedSite)
                .map(script::getMachine)
                .toList();
        List<Integer> forcedIds =
                forced.stream().map(machine -> getStatus(machine).getMemberId()).toList();
        forceStartAfterReboot(script, forced);

        heal.run();
        script.commitWrite(B);
        script.runFor(2 * LEASE_NANOS);
        script.awaitSettledMembers();

        assertThat(forced).map(machine -> getStatus(machine).getMemberId()).isEqualTo(forcedIds);
        assertThat(getStatus(script.getMachine(skippedSite)).getMemberId()).isGreaterThan(3);
        assertThat(script.readCount(GROUP_ID, skippedSite)).isEqualTo(2);
        script.auditCluster();
    }

    @Test
    void forcedNodeServesWhileAnotherShardOfTheSkippedMemberLacksAMajority() {
        ScriptedCluster script = startCluster(List.of(1, 1, 2));
        BlockedStart start = forceStartWithNeighborDown(script, true);

        PendingResponse write = script.execute(A, script.createWrite(start.groupId()));
        script.runFor(20 * LEASE_NANOS);

        assertThat(write.isAnswered() && !write.awaitResponse().hasError())
                .as("the write to the forced node's shard")
                .isTrue();
    }

    @Test
    void forcedNodeReportsItsPendingGenerationUntilItServes() {
        ScriptedCluster script = startCluster(List.of(1, 1, 2));
        BlockedStart start = forceStartWithNeighborDown(script, false);
        script.runFor(5 * LEASE_NANOS);
        assertThat(getStatus(start.forced()).getWaitingReason()).contains("a majority of the system shard");

        start.restartNeighbor().run();
        script.commitWrites(A, List.of(start.groupId()), 1);

        assertThat(getStatus(start.forced()).getWaitingReason()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skippedMemberKeepsItsOtherShardsUntilTheyCanRebuildIt(boolean restartsNodes) {
        ScriptedCluster script = startCluster(List.of(1, 1, 2));
        Machine forced = findMachineInC(script, true);
        Machine neighbor = findMachineInC(script, false);
        Machine skipped = script.getMachine(B);
        String forcedGroupId = findGroupId(script, forced);
        String otherGroupId = findGroupId(script, neighbor);
        script.createGroups(List.of(forcedGroupId, otherGroupId));
        int forcedId = getStatus(forced).getMemberId();
        Runnable reconnectA = script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);
        MachineData.Backup backup = forced.getData().createBackup();
        script.commitWrites(B, List.of(forcedGroupId, otherGroupId), 3);
        script.runFor(LEASE_NANOS);
        Runnable heal = script.isolateSites(B);
        Runnable restartNeighbor = neighbor.killProcess();
        forced.getData().restoreBackup(backup, false).run();
        reconnectA.run();
        forceStartAfterReboot(script, List.of(forced));
        script.commitWrites(A, List.of(forcedGroupId), 1);
        script.runFor(2 * LEASE_NANOS);
        if (restartsNodes) {
            List.of(forced, skipped).forEach(machine -> machine.killProcess().run());
        }

        heal.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(getStatus(skipped).getMemberId()).isEqualTo(2);
        script.commitWrites(B, List.of(forcedGroupId, otherGroupId), 1);
        assertThat(script.readCount(forcedGroupId, B)).isEqualTo(2);
        assertThat(script.readCount(otherGroupId, B)).isEqualTo(4);

        skipped.getData().allowLossReport();
        restartNeighbor.run();
        script.runFor(5 * LEASE_NANOS);
        script.awaitSettledMembers();

        assertThat(getStatus(skipped).getMemberId()).isGreaterThan(4);
        assertThat(getStatus(forced).getMemberId()).isEqualTo(forcedId);
        script.getMachine(A).killProcess();
        assertThat(script.readCount(forcedGroupId, B)).isEqualTo(2);
        assertThat(script.readCount(otherGroupId, B)).isEqualTo(4);
    }

    @Test
    void restoredNodeIsRebuiltIfOnlyAnAbandonedMemberReportsItsLoss() {
        ScriptedCluster script = startCluster(List.of(1, 1, 2));
        Machine neighbor = findMachineInC(script, false);
        int neighborId = getStatus(neighbor).getMemberId();
        BlockedStart start = forceStartWithRestoredNeighborDown(script, 0, false);

        start.restartNeighbor().run();
        script.runFor(20 * LEASE_NANOS);

        assertThat(getStatus(neighbor).getWaitingReason()).isEmpty();
        assertThat(getStatus(neighbor).getMemberId()).isGreaterThan(neighborId);
        assertThat(script.readCount(start.groupId(), C)).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "3, false", "3, true"})
    void forcedNodeCopiesShardsFromTheMemberThatItHasAbandoned(int lostRestartCount, boolean restartsSkipped) {
        ScriptedCluster script = startCluster(List.of(1, 1, 2));
        String neighborName = getStatus(findMachineInC(script, false)).getNodeName();
        BlockedStart start = forceStartWithRestoredNeighborDown(script, lostRestartCount, restartsSkipped);
        int forcedId = getStatus(start.forced()).getMemberId();

        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDecommission(neighborName)))
                .isNull();
        script.runFor(20 * LEASE_NANOS);

        assertThat(getStatus(start.forced()).getJoiningShardCount()).isZero();
        assertThat(getStatus(start.forced()).getMemberId()).isEqualTo(forcedId);
        assertThat(getStatus(script.getMachine(B)).getMemberId()).isGreaterThan(4);
        script.getMachine(A).killProcess();
        assertThat(script.readCount(start.groupId(), C)).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondForcedStartLeavesNoAbandonedMembersThatWaitForEachOther(boolean isSkippedDiskLost) {
        ScriptedCluster script = startCluster(List.of(3, 1, 1));
        Machine systemVoter = script.cluster.findVoter(ShardRecords.SYSTEM_GROUP_ID, A);
        List<Machine> forced = script.cluster.getMachines(List.of(A)).stream()
                .filter(machine -> !machine.equals(systemVoter))
                .toList();
        Machine firstSkipped = script.cluster.getMachines(List.of(B)).getFirst();
        Machine secondSkipped = script.cluster.getMachines(List.of(C)).getFirst();
        int secondSkippedId = getStatus(secondSkipped).getMemberId();
        List<String> groupIds = ScriptedCluster.listGroupIds(16);
        script.createGroups(groupIds);
        script.commitWrites(A, groupIds, 1);
        script.runFor(LEASE_NANOS);
        Stream.of(forced.getLast(), firstSkipped, secondSkipped)
                .forEach(machine -> machine.getData().allowLossReport());
        Runnable restartSecondForced = forced.getLast().cutPower();
        Runnable restartFirstSkipped = firstSkipped.killProcess();
        forceStartAfterReboot(script, List.of(forced.getFirst()));
        script.runFor(5 * LEASE_NANOS);
        restartFirstSkipped.run();
        script.runFor(5 * LEASE_NANOS);
        assertThat(getStatus(firstSkipped).getJoiningShardCount()).isZero();
        Runnable restartSecondSkipped = secondSkipped.killProcess();
        restartSecondForced.run();
        forceStartAfterReboot(script, List.of(forced.getLast()));
        script.runFor(5 * LEASE_NANOS);

        if (isSkippedDiskLost) {
            LostMembers.Builder lost = LostMembers.newBuilder().addMemberIds(secondSkippedId);
            assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDeclareLost(lost)))
                    .isNull();
            script.runFor(5 * LEASE_NANOS);
            assertThat(getStatus(forced.getLast()).getWaitingReason()).isEmpty();
        }
        restartSecondSkipped.run();
        script.runFor(30 * LEASE_NANOS);

        assertThat(getStatus(firstSkipped).getMemberId())
                .as("the member id of the first skipped node")
                .isGreaterThan(5);
        script.awaitSettledMembers();
        assertThat(groupIds).map(groupId -> script.readCount(groupId, B)).containsOnly(1L);
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 2", "3, 1, 0", "5, 2, 2"})
    void groupContinuesFromTheForcedRowsIfOnlyTheSkippedMemberHasLaterOnes(
            int siteCount, int forcedCount, int survivingCount) {
        ScriptedCluster script = startCluster(Collections.nCopies(siteCount, 1));
        Runnable restartSkipped = rollBackFullSites(script, forcedCount, survivingCount);

        forceStartAfterReboot(script, script.cluster.getMachines().subList(0, forcedCount));

        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(survivingCount);
        script.commitWrite(A);
        restartSkipped.run();
        script.awaitSettledMembers();
        script.auditCluster();
    }

    @Test
    void groupServesIfTheSkippedMemberReachesAWitnessAfterTheResync() {
        ScriptedCluster script = startCluster(List.of(1, 1, 1));
        Machine forced = script.getMachine(A);
        script.awaitSuccesses(List.of(script.execute(
                C,
                script.createRequest(GROUP_ID)
                        .setCommit(script.testbed
                                .client()
                                .createCommit(script.testbed.registry().allocateId())
                                .setSetPlacement(SetPlacement.newBuilder()
                                        .setHomeSite("c")
                                        .addAllFullSites(List.of("a", "c"))))
                        .build())));
        script.commitWrites(C, List.of(GROUP_ID), 2);
        script.runFor(LEASE_NANOS);
        // The witness cannot detect the rollback, and learns of no stable position.
        Runnable heal = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() == 1
                    && transmission.getReceiver().getSite() == B) {
                transmission.dropFrame();
            }
        });
        MachineData.Backup backup = forced.getData().createBackup();
        script.commitWrites(C, List.of(GROUP_ID), 3);
        script.runFor(LEASE_NANOS);
        Runnable reconnectSkipped = script.isolateSites(C);
        script.getMachine(C).getData().allowEviction();
        forced.getData().restoreBackup(backup, false).run();
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        heal.run();
        Runnable allowMapChanges = blockMapChanges(script);
        forceStartAfterReboot(script, List.of(forced));
        Runnable resumeForced = forced.getHardware().pause.addHold();
        reconnectSkipped.run();
        script.commitWrite(C);
        Runnable restartSkipped = script.getMachine(C).killProcess();
        script.runFor(5 * LEASE_NANOS);

        resumeForced.run();
        allowMapChanges.run();

        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(2);
        restartSkipped.run();
        script.awaitSettledMembers();
        script.auditCluster();
    }

    @Test
    void forcedStartIsWithdrawnIfItsMajorityBecomesEmpty() {
        ScriptedCluster script = startCluster(List.of(1, 1, 1));
        script.createGroups(List.of(GROUP_ID));
        script.commitWrite(A);
        Runnable restartSkipped = script.getMachine(C).killProcess();
        Runnable allowMapChanges = blockMapChanges(script);
        forceStartAfterReboot(script, List.of(script.getMachine(A)));

        script.getMachine(B).getData().wipeDisks().run();
        restartSkipped.run();
        allowMapChanges.run();

        script.awaitSettledMembers();
        assertThat(script.readCount(GROUP_ID, A)).isOne();
        script.auditCluster();
    }

    /** Only A has seen the forced node's lost votes. No map can be committed without A, whose resync waits for that node. */
    @Test
    void forcedNodeSetsItsDataAsideIfItBlocksTheResyncOfTheSkippedMember() {
        ScriptedCluster script = startCluster(List.of(1, 1, 2));
        Machine forced = findMachineInC(script, false);
        String groupId = findGroupId(script, forced);
        script.createGroups(List.of(groupId));
        int forcedId = forced.getData().getMemberId();
        Runnable heal = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() == forcedId
                    && transmission.getReceiver().getSite() == B) {
                transmission.dropFrame();
            }
        });
        MachineData.Backup backup = forced.getData().createBackup();
        script.commitWrites(A, List.of(groupId), 3);
        script.runFor(2 * LEASE_NANOS);
        Runnable restartSkipped = script.getMachine(A).cutPower();
        findMachineInC(script, true).getData().wipeDisks().run();
        forced.getData().restoreBackup(backup, false).run();
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        heal.run();
        forceStartAfterReboot(script, List.of(forced));

        restartSkipped.run();

        script.awaitSettledMembers();
        assertThat(script.readCount(groupId, B)).isEqualTo(3);
        script.auditCluster();
    }

    /** The controller's proposal to give up A commits only after the forced node has given way to A. */
    @Test
    void onlyOneSideIsRebuiltIfTheEvictionCommitsLate() {
        ScriptedCluster script = startCluster(List.of(1, 1, 2));
        Machine forced = findMachineInC(script, false);
        String groupId = findGroupId(script, forced);
        script.createGroups(List.of(groupId));
        List<Machine> sides = List.of(forced, script.getMachine(A));
        List<Integer> memberIds =
                sides.stream().map(machine -> machine.getData().getMemberId()).toList();
        sides.forEach(machine -> machine.getData().allowEviction());
        Runnable heal = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() == memberIds.getFirst()
                    && transmission.getReceiver().getSite() != A) {
                transmission.dropFrame();
            }
        });
        MachineData.Backup backup = forced.getData().createBackup();
        script.commitWrites(A, List.of(groupId), 3);
        script.runFor(2 * LEASE_NANOS);
        Runnable restartSkipped = script.getMachine(A).cutPower();
        forced.getData().restoreBackup(backup, false).run();
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        heal.run();
        script.runFor(3 * LEASE_NANOS);
        Runnable allowMapChanges = script.dropMessages(sent ->
                sent.isAccepted() && ShardRecords.isSystemGroup(sent.body().groupId()));
        forceStartAfterReboot(script, List.of(forced));
        script.runFor(3 * LEASE_NANOS);
        restartSkipped.run();
        script.runFor(20 * LEASE_NANOS);

        allowMapChanges.run();
        script.runFor(20 * LEASE_NANOS);

        assertThat(sides.stream().map(machine -> getStatus(machine).getMemberId()))
                .as("the members that keep their data")
                .containsAnyElementsOf(memberIds);
        script.awaitSettledMembers();
        assertThat(script.readCount(groupId, B)).isEqualTo(3);
    }

    @Test
    void forcedNodeWhoseMajorityIsDownServesWithASkippedMemberThatAcceptsItsDisk() {
        ScriptedCluster script = startCluster(List.of(1, 1, 1));

        Runnable restartMajority = stopMajorityOfForcedNode(script, false);

        assertThat(script.readCount(GROUP_ID, C)).isOne();
        script.commitWrite(C);
        restartMajority.run();
        script.awaitSettledMembers();
        script.auditCluster();
    }

    @Test
    @KnownBug(name = "forced_node_without_majority_blocks_peers", failure = "the error of the write")
    void forcedNodeWhoseMajorityIsDownServesWithASkippedMemberThatHasSeenALostVote() {
        ScriptedCluster script = startCluster(List.of(1, 1, 1));

        Runnable _ = stopMajorityOfForcedNode(script, true);

        assertThat(script.submit(C, script.createWrite(GROUP_ID))
                        .awaitResponse()
                        .hasError())
                .as("the error of the write")
                .isFalse();
    }

    /** A stops with the request for a repeat on its disk, and starts again during an unrelated outage of B. */
    @Test
    void repeatedForcedStartKeepsTheCommitsOfTheOtherTwoVoters() {
        ScriptedCluster script = startCluster(List.of(1, 1, 1));
        Runnable restartMajority = stopMajorityOfForcedNode(script, true, false);
        script.runUntil(() -> script.getMachine(A).getStatus() != null && script.getMachine(A).getStatus().getState() == NodeState.STARTING);
        Runnable heal = script.getMachine(A).killProcess();
        restartMajority.run();
        script.runFor(10 * LEASE_NANOS);
        script.commitWrite(C);
        int memberId = getStatus(script.getMachine(B)).getMemberId();
        long count = script.readCount(GROUP_ID, C);
        Runnable restartAgain = script.getMachine(B).killProcess();
        heal.run();
        script.runFor(20 * LEASE_NANOS);
        System.out.println("MEASURE " + getStatus(script.getMachine(A)).getState() + " " + script.submit(C, script.createWrite(GROUP_ID)).awaitResponse().getError().getCode() + " count=" + count);
        restartAgain.run();
        script.awaitSettledMembers();
        System.out.println("MEASURE count=" + script.readCount(GROUP_ID, C) + " memberOfB=" + memberId + "->" + getStatus(script.getMachine(B)).getMemberId());
        assertThat(getStatus(script.getMachine(B)).getMemberId()).isEqualTo(memberId);
        assertThat((long) script.readCount(GROUP_ID, C)).isGreaterThanOrEqualTo(count);
        script.auditCluster();
    }

    private static Runnable stopMajorityOfForcedNode(ScriptedCluster script, boolean losesVotes) {
        return stopMajorityOfForcedNode(script, losesVotes, true);
    }

    /** A is forced to start without C. B then stops, and C returns. Returns the action that restarts B. */
    private static Runnable stopMajorityOfForcedNode(ScriptedCluster script, boolean losesVotes, boolean waits) {
        script.createGroups(List.of(GROUP_ID));
        script.cluster.getMachines().forEach(machine -> machine.getData().allowEviction());
        Runnable heal = script.isolateSites(B);
        script.runFor(2 * LEASE_NANOS);
        MachineData.Backup backup = script.getMachine(A).getData().createBackup();
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable restartSkipped = script.getMachine(C).killProcess();
        if (losesVotes) {
            script.getMachine(A).getData().restoreBackup(backup, false).run();
        }
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        heal.run();
        Runnable allowMapChanges = blockMapChanges(script);
        forceStartAfterReboot(script, List.of(script.getMachine(A)));
        Runnable restartMajority = script.getMachine(B).killProcess();
        restartSkipped.run();
        allowMapChanges.run();
        script.runFor(waits ? 10 * LEASE_NANOS : 0);
        return restartMajority;
    }

    /** A has no proof of its disk, so with B down it may vote only on the operator's word, which named C and not B. */
    @Test
    void forcedNodeWhoseMajorityIsDownServesWithTheSkippedMemberAfterASecondForcedStart() {
        ScriptedCluster script = startCluster(List.of(1, 1, 1));
        Runnable restartMajority = stopMajorityOfForcedNode(script, true);
        assertThat(script.submit(C, script.createWrite(GROUP_ID))
                        .awaitResponse()
                        .hasError())
                .isTrue();

        forceStartAfterReboot(script, List.of(script.getMachine(A)));

        assertThat(script.readCount(GROUP_ID, C)).isPositive();
        restartMajority.run();
        script.awaitSettledMembers();
        script.auditCluster();
    }

    @Test
    void rolledBackNodeKeepsTheLastRowsUntilItIsForced() {
        ScriptedCluster script = startCluster(List.of(1, 1, 1));
        Runnable restartLastSite = rollBackFullSites(script, 1, 2);
        script.getMachine(C).getData().wipeDisks().run();
        restartLastSite.run();
        script.runFor(10 * LEASE_NANOS);
        assertThat(getStatus(script.getMachine(A)).getWaitingReason())
                .contains("no peer has the current rows", "force-start");

        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setForceStart(true)))
                .isNull();

        Response read = script.awaitSuccesses(List.of(script.execute(A, script.createRead(GROUP_ID))))
                .getFirst();
        assertThat(Ledger.decodeCount(read)).isEqualTo(2);
        assertThat(read.getResetToken()).isNotZero();
        script.awaitSettledMembers();
        script.auditCluster();
    }

    /**
     * The first {@code forcedCount} sites and the last one are full. Those first sites return to {@code survivingCount}
     * writes, the witnesses know a later stable position, and the last site is stopped until the returned action runs.
     */
    private static Runnable rollBackFullSites(ScriptedCluster script, int forcedCount, int survivingCount) {
        List<Machine> forced = script.cluster.getMachines().subList(0, forcedCount);
        Machine skipped = script.cluster.getMachines().getLast();
        List<String> fullSites = Stream.concat(forced.stream(), Stream.of(skipped))
                .map(machine -> ClusterSettings.Topology.formatSiteName(machine.getSite()))
                .toList();
        Runnable commitPlacement = () -> script.awaitSuccesses(List.of(script.execute(
                skipped.getSite(),
                script.createRequest(GROUP_ID)
                        .setCommit(script.testbed
                                .client()
                                .createCommit(script.testbed.registry().allocateId())
                                .setSetPlacement(SetPlacement.newBuilder()
                                        .setHomeSite(fullSites.getLast())
                                        .addAllFullSites(fullSites)))
                        .build())));
        if (survivingCount > 0) {
            commitPlacement.run();
            script.commitWrites(skipped.getSite(), List.of(GROUP_ID), survivingCount);
            script.runFor(LEASE_NANOS);
        }
        // The witnesses get no frame of the forced nodes, not even through a relay, so they cannot detect the rollback.
        Runnable heal = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() <= forcedCount
                    && !transmission.getReceiver().equals(skipped)) {
                transmission.dropFrame();
            }
        });
        List<MachineData.Backup> backups =
                forced.stream().map(machine -> machine.getData().createBackup()).toList();
        commitPlacement.run();
        script.commitWrites(skipped.getSite(), List.of(GROUP_ID), 3);
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, forcedCount).getStablePosition())
                .isGreaterThan(survivingCount + 1);
        Runnable restartSkipped = skipped.killProcess();
        skipped.getData().allowEviction();
        forced.forEach(machine -> machine.getData()
                .restoreBackup(backups.get(machine.getSite()), false)
                .run());
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        heal.run();
        return restartSkipped;
    }

    /** Restores both nodes of site C, whose later votes only B has seen, and forces one. The result's group is the other's. */
    private static BlockedStart forceStartWithRestoredNeighborDown(
            ScriptedCluster script, int lostRestartCount, boolean restartsSkipped) {
        Machine forced = findMachineInC(script, true);
        Machine neighbor = findMachineInC(script, false);
        String forcedGroupId = findGroupId(script, forced);
        String otherGroupId = findGroupId(script, neighbor);
        script.createGroups(List.of(forcedGroupId, otherGroupId));
        Runnable reconnectA = script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);
        MachineData.Backup forcedBackup = forced.getData().createBackup();
        MachineData.Backup neighborBackup = neighbor.getData().createBackup();
        for (int index = 0; index < lostRestartCount; index++) {
            forced.killProcess().run();
            script.runFor(3 * LEASE_NANOS);
        }
        script.commitWrites(B, List.of(forcedGroupId, otherGroupId), 3);
        script.runFor(LEASE_NANOS);
        Runnable restartNeighbor = neighbor.getData().restoreBackup(neighborBackup, false);
        Runnable restartForced = forced.getData().restoreBackup(forcedBackup, false);
        reconnectA.run();
        script.runFor(5 * LEASE_NANOS);
        Runnable reconnectB = script.isolateSites(B);
        restartForced.run();
        forceStartAfterReboot(script, List.of(forced));
        script.commitWrites(A, List.of(forcedGroupId), 1);
        if (restartsSkipped) {
            script.getMachine(B).killProcess().run();
        }
        reconnectB.run();
        script.runFor(5 * LEASE_NANOS);
        script.getMachine(B).getData().allowLossReport();
        return new BlockedStart(forced, otherGroupId, restartNeighbor);
    }

    private static Runnable blockMapChanges(ScriptedCluster script) {
        return script.dropMessages(
                message -> ShardRecords.isSystemGroup(message.body().groupId()));
    }

    private static Machine findMachineInC(ScriptedCluster script, boolean storesSystemShard) {
        Machine systemMachine = script.cluster.findVoter(ShardRecords.SYSTEM_GROUP_ID, C);
        return script.cluster.getMachines(List.of(C)).stream()
                .filter(machine -> machine.equals(systemMachine) == storesSystemShard)
                .findFirst()
                .orElseThrow();
    }

    private static String findGroupId(ScriptedCluster script, Machine voter) {
        return ScriptedCluster.listGroupIds(16).stream()
                .filter(id -> script.cluster.findVoter(id, C).equals(voter))
                .findFirst()
                .orElseThrow();
    }

    /** Stops site B and one node of site C, and forces the other one to start. */
    private static BlockedStart forceStartWithNeighborDown(ScriptedCluster script, boolean forcesSystemVoter) {
        Machine forced = findMachineInC(script, forcesSystemVoter);
        Machine neighbor = findMachineInC(script, !forcesSystemVoter);
        String groupId = findGroupId(script, forced);
        script.createGroups(List.of(groupId));
        script.getMachine(B).killProcess();
        Runnable restartNeighbor = neighbor.killProcess();
        script.commitWrites(A, List.of(groupId), 1);
        forceStartAfterReboot(script, List.of(forced));
        return new BlockedStart(forced, groupId, restartNeighbor);
    }

    private static ScriptedCluster startCluster(List<Integer> nodeCounts) {
        ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, nodeCounts);
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        return script;
    }

    private static void forceStartAfterReboot(ScriptedCluster script, List<Machine> machines) {
        machines.forEach(machine -> machine.cutPower().run());
        script.runFor(2 * LEASE_NANOS);
        for (Machine machine : machines) {
            assertThat(getStatus(machine).getState()).isEqualTo(NodeState.STARTING);
            machine.changeMembership(
                    MembershipChange.newBuilder().setForceStart(true).build(),
                    error -> assertThat(error).isNull());
        }
        script.runUntil(
                () -> machines.stream().allMatch(machine -> getStatus(machine).getState() == NodeState.RUNNING));
    }

    private static NodeStatus getStatus(Machine machine) {
        return Objects.requireNonNull(machine.getStatus());
    }
}
