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
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ReplicaLimit;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.MapBranches;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.PermittedLoss;
import io.kopra.testkit.simulation.fault.Operator;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The schedules of seeds that fail in release 0.6.0. Any change of the protocol gives those seeds other runs. */
class FailingSeedScenarioTest {
    /** Seeds 82015510 and 82017240, which failed in the checker. The command makes the empty node sync a batch. */
    @Test
    void emptyNodeJoinsAfterTheSelectionOfAMap() {
        ScriptedCluster script = LossScript.startCluster(1, 1, 1).script();
        script.commitWrite(A);
        Runnable heal = script.isolateSites(C);
        script.getMachine(C).getData().wipeDisks().run();
        script.runFor(LEASE_NANOS / 2);
        assertThat(script.changeMembership(
                        C,
                        MembershipChange.newBuilder()
                                .setSelectMap(script.getMachine(A).getShardMap())))
                .isNull();

        heal.run();

        new MoveScript(script).auditCluster();
    }

    /** Seed 91001722. The learner may have commits that its site's voter has lost. */
    @Test
    void learnerSavesItsSideOfAForkBeforeItFollowsItsVoter() {
        ForkedCluster forked = new ForkedCluster(3);
        ScriptedCluster script = forked.script;
        MoveScript moves = new MoveScript(script);
        forked.commitPlacement(GROUP_ID, A, List.of(A, B));
        moves.holdCutovers();
        Machine learner = moves.replaceNode(A);
        moves.awaitPasses();
        Runnable heal = forked.forkCluster(
                () -> {
                    forked.commitWrite(GROUP_ID, A);
                    script.runFor(LEASE_NANOS / 2);
                },
                () -> script.commitWrites(B, List.of(GROUP_ID), 3));
        script.getMachine(C).getData().allowLossReport();

        heal.run();
        script.runFor(30 * LEASE_NANOS);

        assertThat(forked.listCopies(learner)).isNotEmpty();
    }

    /** Seed 96000592, which failed in the checker. No peer tells a single site that it repeats an incarnation. */
    @ParameterizedTest
    @CsvSource({"true, 1", "false, 2"})
    void returnedDiskReplaysAnUnsyncedEntry(boolean repeatsIncarnation, int expectedKeptIncarnation) {
        LossScript losses = LossScript.startCluster(1);
        ScriptedCluster script = losses.script();
        List<Machine> machines = script.cluster.getMachines();
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable restoreFirstRun = losses.backUpDisks(machines);
        losses.rebootMachines(machines);
        script.commitWrite(A);
        Runnable restoreSecondRun = losses.backUpDisks(machines);
        script.runFor(LEASE_NANOS);
        Runnable resumeSyncs = script.getHardware(A).hungSync.addHold();
        script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(LEASE_NANOS / 10);
        Runnable restoreUnsyncedEntry = losses.backUpDisks(machines);
        (repeatsIncarnation ? restoreFirstRun : restoreSecondRun).run();
        resumeSyncs.run();
        script.runFor(5 * LEASE_NANOS);
        script.commitWrites(A, List.of(GROUP_ID), 3);
        List<PermittedLoss> permittedLosses = new ArrayList<>();
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onLossPermitted(PermittedLoss loss) {
                permittedLosses.add(loss);
            }
        });

        restoreUnsyncedEntry.run();

        losses.repairAndAuditCluster();
        assertThat(permittedLosses.getFirst().rolledBackIncarnations()).containsEntry(1, expectedKeptIncarnation);
    }

    /** Seed 95013232. The witness's join gives the system shard a majority of voters, and none of them has its group's rows. */
    @Test
    void recoveryKeepsItsExecutorUntilTheSystemGroupHasRows() {
        LossScript losses = loseSystemGroupRowsDuringJoin();
        ScriptedCluster script = losses.script();
        Runnable deliverProbes = script.addRule(
                transmission -> transmission.dropMembershipMessages(message -> !message.hasSummaryRequest()
                        && !message.hasResyncSummary()
                        && !message.hasCopyRequest()
                        && !message.hasCopyReply()));
        new Operator(script.cluster).pollCluster();
        script.runUntil(() -> new MoveScript(script).getShard().getIsRecovering());

        deliverProbes.run();

        new MoveScript(script).auditCluster();
    }

    /** A fallback makes the witness a voter before the command arrives. */
    @Test
    @KnownBug(name = "recover_needs_lost_system_group", failure = "the awaited condition")
    void recoveryStartsIfTheSurvivingMajorityLacksTheRowsOfTheSystemGroup() {
        ScriptedCluster script = loseSystemGroupRowsDuringJoin().script();

        new Operator(script.cluster).pollCluster();

        script.runUntil(() -> new MoveScript(script).getShard().getIsRecovering());
    }

    /** Two voters are restored and two are wiped, while the witness of site d joins with the later log of the system group. */
    private static LossScript loseSystemGroupRowsDuringJoin() {
        LossScript losses = new LossScript(new ScriptedCluster(
                Timing.DEFAULT, new ClusterSettings.Topology(List.of(1, 1, 1, 1, 1), 1 << B | 1 << D, 1), 1 << 20));
        ScriptedCluster script = losses.script();
        MoveScript moves = new MoveScript(script);
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.commitWrite(A);
        moves.commitChange(MembershipChange.newBuilder().setDeclareRollback(true));
        script.runFor(LEASE_NANOS);
        Runnable restoreSurvivors = losses.backUpDisks(script.cluster.getMachines(List.of(A, B)));
        moves.commitChange(MembershipChange.newBuilder().setDeclareRollback(true));
        Runnable finishJoins = moves.holdJoins();
        script.getMachine(D).getData().wipeDisks().run();
        script.runUntil(() -> moves.getShard().getJoinsCount() > 0);
        script.runFor(3 * LEASE_NANOS);
        script.cluster
                .getMachines(List.of(C, E))
                .forEach(machine -> machine.getData().wipeDisks().run());
        restoreSurvivors.run();
        finishJoins.run();
        return losses;
    }

    /** The rebooted voter waits for the old disk, so no map can end the backfill. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oldDiskIsRebuiltOnlyIfTheBackfillOfAPeerIsComplete(boolean isBackfillComplete) {
        LossScript losses = LossScript.startCluster(1, List.of(1, 1, 1));
        ScriptedCluster script = losses.script();
        MoveScript moves = new MoveScript(script);
        script.commitWrite(A);
        moves.setFullSites("a", "c");
        script.runFor(LEASE_NANOS);
        Runnable finishBackfills = isBackfillComplete ? moves.holdBackfills() : moves.dropRowRequests();
        moves.rebuildVotes(C);
        Runnable restoreDisk = losses.backUpDisks(List.of(script.getMachine(A)));
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        assertThat(moves.getShard().getBackfillsList()).hasSize(1);

        restoreDisk.run();
        script.getMachine(B).cutPower().run();

        if (isBackfillComplete) {
            finishBackfills.run();
            moves.auditCluster();
        } else {
            script.runFor(10 * LEASE_NANOS);
            assertThat(script.getMachine(A).getStatus().getWaitingReason()).contains("keeps its old data");
        }
    }

    /** Seed 95006451. The rebooted voters serve no rows, so the backfill of a move waits for the old disk too. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oldDiskIsRebuiltOnlyIfTheFormerVoterOfABackfillAnswers(boolean isFormerVoterRunning) {
        LossScript losses = LossScript.startCluster(2, List.of(1, 1, 1));
        ScriptedCluster script = losses.script();
        MoveScript moves = new MoveScript(script);
        for (String groupId : ScriptedCluster.listGroupIds(8)) {
            new ForkedCluster(script).commitPlacement(groupId, A, List.of(A, C));
        }
        script.runFor(LEASE_NANOS);
        Runnable deliverRows = moves.dropRowRequests();
        List.of(0, 1).forEach(moves::skipLearner);
        Machine added = script.cluster.addMachine(C);
        moves.commitChange(MembershipChange.newBuilder().setAdd(added.createMember()));
        script.runUntil(
                () -> moves.getLatestMap().getShardsList().stream().anyMatch(shard -> shard.getBackfillsCount() > 0));
        script.runFor(LEASE_NANOS);
        Runnable restoreDisk = losses.backUpDisks(List.of(script.getMachine(A)));
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);

        restoreDisk.run();
        script.getMachine(B).cutPower().run();
        Runnable startFormerVoter = script.getMachine(C).cutPower();
        deliverRows.run();

        if (isFormerVoterRunning) {
            startFormerVoter.run();
            moves.auditCluster();
        } else {
            script.runFor(10 * LEASE_NANOS);
            assertThat(script.getMachine(A).getStatus().getWaitingReason()).contains("keeps its old data");
        }
    }

    /** Seed 101001836. The replaced voter votes in no shard, so it is no peer of the old disk. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oldDiskIsRebuiltOnlyIfTheReplacedVoterOfABackfillAnswers(boolean isReplacedVoterRunning) {
        LossScript losses = LossScript.startCluster(1, List.of(1, 1, 1));
        ScriptedCluster script = losses.script();
        MoveScript moves = new MoveScript(script);
        for (String groupId : ScriptedCluster.listGroupIds(8)) {
            new ForkedCluster(script).commitPlacement(groupId, A, List.of(A, C));
        }
        script.runFor(LEASE_NANOS);
        Machine replaced = script.getMachine(C);
        Runnable deliverRows = moves.dropRowRequests();
        moves.skipLearner(0);
        Machine successor = moves.replaceNode(C);
        script.runUntil(() -> moves.getShard().getBackfillsCount() > 0);
        script.runFor(LEASE_NANOS);
        Runnable restoreDisk = losses.backUpDisks(List.of(script.getMachine(A)));
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);

        restoreDisk.run();
        script.getMachine(B).cutPower().run();
        successor.cutPower().run();
        Runnable startReplacedVoter = replaced.cutPower();
        deliverRows.run();

        if (isReplacedVoterRunning) {
            startReplacedVoter.run();
            moves.auditCluster();
        } else {
            script.runFor(10 * LEASE_NANOS);
            assertThat(script.getMachine(A).getStatus().getWaitingReason()).contains("keeps its old data");
        }
    }

    /** Seed 52012986. */
    @Test
    void mapChangeThatAForcedNodeHasVotedForSurvivesTheReturnOfTheSkippedNode() {
        LossScript losses = LossScript.startCluster(1, 1, 1);
        ScriptedCluster script = losses.script();
        Runnable restartLagging = script.getMachine(C).killProcess();
        Runnable restoreForced = losses.backUpDisks(List.of(script.getMachine(B)));
        assertThat(script.changeMembership(A, createLimit(A, 60))).isNull();
        Runnable restartSkipped = script.getMachine(A).killProcess();
        restoreForced.run();
        restartLagging.run();
        script.runFor(2 * LEASE_NANOS);
        losses.forceStart(script.getMachine(B));
        for (int attempt = 0; script.changeMembership(C, createLimit(C, 50)) != null; attempt++) {
            assertThat(attempt).isLessThan(1_000);
            script.runFor(LEASE_NANOS / 50);
        }

        Runnable restartForced = script.getMachine(B).killProcess();
        restartSkipped.run();
        script.runFor(5 * LEASE_NANOS);
        restartForced.run();

        losses.repairAndAuditCluster();
        assertThat(script.cluster.getMachines())
                .allSatisfy(
                        machine -> assertThat(machine.getData().getShardMap().getReplicaLimitsList())
                                .contains(createLimit(C, 50).getLimitReplicas()));
    }

    /** Like seed 52012986, with a change that is already in the tail of C when the forced node returns. */
    @Test
    void mapThatAForcedNodeCommitsFromATailStartsABranch() {
        LossScript losses = LossScript.startCluster(1, 1, 1);
        ScriptedCluster script = losses.script();
        assertThat(script.changeMembership(C, createLimit(B, 70))).isNull();
        script.runFor(LEASE_NANOS);
        Runnable deliverAccepts = script.dropMessages(ScriptedCluster.SentMessage::isAccept);
        script.getMachine(C).changeMembership(createLimit(C, 50).build(), _ -> {});
        script.runFor(LEASE_NANOS / 2);
        Runnable restartLagging = script.getMachine(C).killProcess();
        deliverAccepts.run();
        script.runFor(2 * LEASE_NANOS);
        Runnable restoreForced = losses.backUpDisks(List.of(script.getMachine(B)));
        assertThat(script.changeMembership(A, createLimit(A, 60))).isNull();
        ShardMap skippedMap = script.getMachine(A).getShardMap();
        script.getMachine(A).killProcess();
        restoreForced.run();
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        restartLagging.run();
        script.runFor(2 * LEASE_NANOS);
        script.addRule(transmission -> transmission.dropMembershipMessages(MembershipMessage::hasMemberReport));

        losses.forceStart(script.getMachine(B));
        script.runUntil(() -> script.getMachine(C).getShardMap().getVersion() >= skippedMap.getVersion());

        ShardMap committed = script.getMachine(C).getShardMap();
        assertThat(committed.getReplicaLimitsList()).contains(createLimit(C, 50).getLimitReplicas());
        assertThat(MapBranches.descendsFrom(committed, skippedMap)).isFalse();
    }

    /** Seed 53058513. The witness B knows a stable position that only the skipped C has as rows. */
    @Test
    void snapshotReadOfAForcedNodesOlderRowsHasANewResetToken() {
        LossScript losses = LossScript.startCluster(1, 1, 1);
        ScriptedCluster script = losses.script();
        Machine forced = script.getMachine(A);
        ForkedCluster placements = new ForkedCluster(script);
        placements.commitPlacement(GROUP_ID, C, List.of(C, A));
        script.commitWrite(C);
        script.runFor(LEASE_NANOS);
        Runnable heal = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() == forced.getData().getMemberId()
                    && transmission.getReceiver().getSite() == B) {
                transmission.dropFrame();
            }
        });
        Runnable restoreForced = losses.backUpDisks(List.of(forced));
        placements.commitPlacement(GROUP_ID, C, List.of(C, A));
        script.commitWrites(C, List.of(GROUP_ID), 3);
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.readCount(GROUP_ID, C)).isEqualTo(4);
        script.getMachine(C).killProcess();
        restoreForced.run();
        heal.run();
        script.runFor(2 * LEASE_NANOS);

        losses.forceStart(forced);
        List<Response> responses = new ArrayList<>();
        for (int readCount = 0; readCount < 1_000; readCount++) {
            var _ = script.testbed
                    .client()
                    .submitCopy(forced, createSnapshotRead(script, GROUP_ID), LEASE_NANOS, responses::add);
            script.runFor(LEASE_NANOS / 100);
        }

        assertThat(responses)
                .filteredOn(response -> !response.hasError() && response.getPosition() > 2)
                .isNotEmpty()
                .allMatch(response -> response.getResetToken() != 0 && Ledger.decodeCount(response) == 1);
    }

    /** Seed 53038197. Two of five disks are lost during a cutover of the system shard, whose joiner then decides the next map. */
    @Test
    void recoveryDuringTheFallbackOfTheSystemShardLeavesOneMap() {
        LossScript losses = LossScript.startCluster(1, 1, 1, 1, 1);
        ScriptedCluster script = losses.script();
        MoveScript moves = new MoveScript(script);
        script.createGroups(List.of(GROUP_ID));
        script.commitWrite(A);
        Runnable finishJoins = moves.holdJoins();
        Machine joiner = moves.replaceNode(C);
        script.runUntil(() -> ShardRecords.getSystemShard(moves.getLatestMap()).getJoinsCount() > 0);
        script.runFor(3 * LEASE_NANOS);
        long parentVersion = moves.getLatestMap().getVersion();
        Runnable deliverNextMap = script.addRule(transmission -> {
            if (transmission.getSender().equals(joiner)
                    && transmission.getFrame().getShardMapVersion() > parentVersion) {
                transmission.dropFrame();
            }
        });
        LostMembers.Builder lost = LostMembers.newBuilder();
        for (int site : List.of(D, E)) {
            lost.addMemberIds(script.getMachine(site).getData().getMemberId());
            script.getMachine(site).getData().wipeDisks().run();
        }
        script.runUntil(() -> joiner.sumCounters().get("map_fallbacks") > 0);

        script.getMachine(B)
                .changeMembership(
                        MembershipChange.newBuilder().setDeclareLost(lost).build(), _ -> {});
        script.runFor(ScriptedCluster.ROUND_TRIP_NANOS);
        deliverNextMap.run();
        finishJoins.run();

        losses.repairAndAuditCluster();
        assertThat(script.readCount(GROUP_ID, C)).isOne();
    }

    /** Seed 53023754. The joiner has seen the voters' lost incarnations in an earlier cutover, which the operator cancelled. */
    @Test
    void joinEndsAlthoughItsJoinerHasSeenALostIncarnationOfTheFormerVoter() {
        LossScript losses = LossScript.startCluster(2, 2, 2);
        ScriptedCluster script = losses.script();
        MoveScript moves = new MoveScript(script);
        String groupId = losses.findGroupId(true);
        List<Machine> voters = losses.listVoters(groupId);
        MembershipChange.Builder drain =
                MembershipChange.newBuilder().setDrain(voters.get(C).getName());
        script.createGroups(List.of(groupId));
        Runnable restoreVoters = losses.backUpDisks(voters);
        losses.rebootMachines(voters);
        Runnable finishJoins = moves.holdJoins();
        moves.commitChange(drain);
        script.runUntil(() -> ShardRecords.getSystemShard(moves.getLatestMap()).getJoinsCount() > 0);
        script.runFor(2 * LEASE_NANOS);
        moves.commitChange(MembershipChange.newBuilder().setAdd(voters.get(C).createMember()));
        script.runFor(2 * LEASE_NANOS);
        finishJoins.run();
        script.awaitSettledMembers();
        restoreVoters.run();
        script.runFor(10 * LEASE_NANOS);

        script.changeMembership(B, drain);

        losses.repairAndAuditCluster();
    }

    /** Seed 53064279. Only a starting node has the confirmed map, and the two other voters of its shard are empty. */
    @Test
    void restoredVotersFetchTheConfirmedMapOfAStartingNode() {
        LossScript losses = LossScript.startCluster(2, 2, 2);
        ScriptedCluster script = losses.script();
        List<Machine> systemVoters = losses.listVoters(ShardRecords.SYSTEM_GROUP_ID);
        List<Machine> otherVoters = losses.listVoters(losses.findGroupId(false));
        Runnable restoreSystemVoters = losses.backUpDisks(systemVoters);
        losses.rebootMachines(systemVoters);
        Runnable restartSurvivor = otherVoters.get(C).cutPower();
        List.of(A, B)
                .forEach(site -> otherVoters.get(site).getData().wipeDisks().run());
        restoreSystemVoters.run();
        script.runFor(5 * LEASE_NANOS);

        restartSurvivor.run();
        script.runFor(5 * LEASE_NANOS);

        losses.repairAndAuditCluster();
    }

    /** Seed 53024821, an error of the checks. A new branch of the map gives out a member id whose first holder still runs. */
    @Test
    void checksFollowTwoRunningNodesWithOneMemberId() {
        LossScript losses = LossScript.startCluster(1, 1, 1);
        ScriptedCluster script = losses.script();
        MoveScript moves = new MoveScript(script);
        List<Machine> voters = script.cluster.getMachines();
        List<String> groupIds = ScriptedCluster.listGroupIds(8);
        script.createGroups(groupIds);
        Runnable restoreVoters = losses.backUpDisks(voters);
        Machine firstHolder = script.cluster.addMachine(B);
        firstHolder.getData().allowEviction();
        moves.commitChange(MembershipChange.newBuilder().setAdd(firstHolder.createMember()));
        script.awaitSettledMembers();
        script.commitWrites(A, groupIds, 1);
        script.runFor(LEASE_NANOS);
        script.addRule(LinkRule.isolateMachines(List.of(firstHolder)));
        restoreVoters.run();
        script.runFor(10 * LEASE_NANOS);
        script.commitWrites(A, groupIds, 1);
        Machine secondHolder = script.cluster.addMachine(A);
        moves.commitChange(MembershipChange.newBuilder().setAdd(secondHolder.createMember()));
        script.runUntil(() -> secondHolder.getData().getMemberId() != 0);
        assertThat(secondHolder.getData().getMemberId())
                .isEqualTo(firstHolder.getData().getMemberId());

        List<Response> responses = groupIds.stream()
                .map(groupId -> script.submit(
                                script.cluster.getMachines().indexOf(firstHolder), createSnapshotRead(script, groupId))
                        .awaitResponse())
                .toList();

        assertThat(responses)
                .filteredOn(response -> !response.hasError())
                .isNotEmpty()
                .allMatch(response -> Ledger.decodeCount(response) == 1);
    }

    private static Request createSnapshotRead(ScriptedCluster script, String groupId) {
        return script.createRequest(groupId)
                .setRead(Ledger.createRead(Consistency.SNAPSHOT))
                .build();
    }

    private static MembershipChange.Builder createLimit(int site, int shardPercent) {
        return MembershipChange.newBuilder()
                .setLimitReplicas(ReplicaLimit.newBuilder().setSite(site).setShardPercent(shardPercent));
    }
}
