package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Shards;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Replacement;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.SavedCopy;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** After a recovery or a forced start, a fork is reported only if the remaining members hold two histories. */
class RecoveryForkScenarioTest {
    /** C keeps old rows, and the witness E retains an entry that records the outages since. */
    @Test
    void olderRowsOfARecoveryDoNotConflictWithAWitnessOfTheLostState() {
        ForkedCluster forked = new ForkedCluster(ScriptedCluster.startWithGroup());
        ScriptedCluster script = forked.script;
        commitWrite(script, A);
        Runnable healSite = script.isolateSites(C);
        forked.commitPlacement(GROUP_ID, A, List.of(A, B, D));
        commitWrite(script, A);
        Runnable restart = script.getMachine(D).killProcess();
        commitWrite(script, A);
        Runnable healGroup = script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID));
        List.of(A, B, D)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        restart.run();
        healSite.run();

        recoverCluster(script, C, List.of(1, 2, 4));
        healGroup.run();

        assertGroupContinuesWithoutAFork(forked, SavedCopy.Cause.LOST_ROWS);
    }

    /** A returns to old rows, C is skipped, and the witness B retains an entry that records A's outage. */
    @Test
    void olderRowsOfAForcedStartDoNotConflictWithAWitnessOfTheLostState() {
        ForkedCluster forked = new ForkedCluster(3);
        ScriptedCluster script = forked.script;
        forked.commitPlacement(GROUP_ID, C, List.of(C, A));
        commitWrite(script, C);
        Runnable heal = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() == 1
                    && transmission.getReceiver().getSite() == B) {
                transmission.dropFrame();
            }
        });
        MachineData.Backup backup = script.getMachine(A).getData().createBackup();
        commitWrite(script, C);
        Runnable restartForced = script.getMachine(A).killProcess();
        script.runFor(LEASE_NANOS);
        commitWrite(script, C);
        Runnable restartSkipped = script.getMachine(C).killProcess();
        script.getMachine(C).getData().allowEviction();
        script.getMachine(A).getData().restoreBackup(backup, false).run();
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());
        restartForced.run();
        heal.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setForceStart(true)))
                .isNull();
        assertThat(script.readCount(GROUP_ID, A)).isOne();
        restartSkipped.run();
        script.awaitSettledMembers();

        // The skipped peer saves its rows before it sets them aside.
        assertGroupContinuesWithoutAFork(forked, SavedCopy.Cause.LOST_ROWS, SavedCopy.Cause.FORK);
    }

    /** The voters of the system shard return to disks from before the join, and commit while they are cut off. The joiner has not heard from B. */
    @Test
    void recoverySavesTheHistoryThatOnlyAJoinerHasFromBeforeARollback() {
        ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(2, 2, 2));
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        ForkedCluster forked = new ForkedCluster(script);
        ShardMap shardMap = script.cluster.getMembership().getLatestMap();
        List<Integer> mapMemberIds = ShardRecords.getSystemShard(shardMap).getMemberIdsList();
        String groupId = ScriptedCluster.listGroupIds(20).stream()
                .filter(id ->
                        mapMemberIds.contains(shardMap.getShards(Shards.computeShard(id, shardMap.getShardsCount()))
                                .getMemberIds(A)))
                .findFirst()
                .orElseThrow();
        List<Machine> voters = script.cluster.getMachines().stream()
                .filter(machine -> mapMemberIds.contains(machine.getData().getMemberId()))
                .toList();
        List<Integer> lostMemberIds = List.of(mapMemberIds.get(A), mapMemberIds.get(C));
        forked.commitPlacement(groupId, A, List.of(A, B, C));
        script.runFor(LEASE_NANOS);
        List<MachineData.Backup> backups =
                voters.stream().map(voter -> voter.getData().createBackup()).toList();
        forked.commitWrite(groupId, A);
        script.runFor(LEASE_NANOS);
        Machine joiner = script.cluster.addMachine(C);
        Runnable deliverFrames = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() == mapMemberIds.get(B)
                    && transmission.getReceiver().equals(joiner)) {
                transmission.dropFrame();
            }
        });
        script.cluster.markRetiring(voters.get(C));
        Replacement.Builder replacement = Replacement.newBuilder()
                .setNodeName(voters.get(C).getName())
                .setNewNodeName(joiner.getName())
                .setNewAddress(joiner.createMember().getAddress());
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setReplace(replacement)))
                .isNull();
        int shard = Shards.computeShard(groupId, shardMap.getShardsCount());
        script.runUntil(() -> joiner.getShardMap() != null
                && Objects.requireNonNull(joiner.getShardMap()).getShards(shard).getJoinsCount() > 0);
        long learnedCount = joiner.sumCounters().getOrDefault("copied_groups", 0L);
        script.runUntil(() -> joiner.sumCounters().getOrDefault("copied_groups", 0L) > learnedCount);
        Runnable heal = script.addRule(LinkRule.isolateMachines(voters));
        voters.forEach(voter -> voter.getData()
                .restoreBackup(backups.get(voter.getSite()), false)
                .run());
        script.cluster.getNetwork().resetConnections(script.cluster.getMachines());

        forked.commitWrite(groupId, A);
        script.runFor(LEASE_NANOS);
        deliverFrames.run();
        heal.run();
        new MoveScript(script).selectMap(joiner);

        recoverCluster(script, mapMemberIds.contains(1) ? 1 : 0, lostMemberIds);
        script.runFor(10 * LEASE_NANOS);

        forked.assertLostCommitsAreSaved(groupId);
    }

    /** The learner of site C has missed the demotion of its site. It is the first joiner, and so decides that rows are lost. */
    @Test
    void joinerOfADemotedSiteKeepsTheLastRows() {
        ScriptedCluster script = ScriptedCluster.startWithShards(1);
        MoveScript moves = new MoveScript(script);
        commitWrite(script, A);
        Runnable deliverListings =
                script.dropCopyMessages(sent -> sent.request().getJoinEpoch() != 0);
        moves.replaceNode(C);
        script.runUntil(() -> moves.getShard().getJoinsCount() > 0);
        Runnable deliverEntries = script.dropCopyMessages(sent -> sent.request().hasPullCommits());
        moves.setFullSites("a", "b", "d");
        commitWrite(script, A);
        List.of(C, A, B, D)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        declareLost(script, E, List.of(1, 2, 3, 4));

        deliverListings.run();
        deliverEntries.run();

        script.awaitSettledMembers();
        assertGroupContinuesWithoutAFork(new ForkedCluster(script));
    }

    /** The empty c1 copies the last rows from A, which is then lost too. c2 takes over the join. */
    @Test
    void recoveryKeepsTheRowsOfAJoinerThatItReplaces() {
        ScriptedCluster script = ScriptedCluster.startWithShards(1);
        MoveScript moves = new MoveScript(script);
        commitWrite(script, A);
        Machine successor = script.cluster.addMachine(C);
        moves.commitChange(MembershipChange.newBuilder().setAdd(successor.createMember()));
        script.awaitSettledMembers();
        Runnable finishJoins = moves.holdJoins();
        List<Runnable> restarts = Stream.of(C, B, D)
                .map(site -> script.getMachine(site).getData().wipeDisks())
                .toList();
        declareLost(script, E, List.of(2, 3, 4));
        restarts.getFirst().run();
        script.runUntil(() -> script.getMachine(C).sumCounters().getOrDefault("copied_shards", 0L) > 0);
        Runnable restart = script.getMachine(A).getData().wipeDisks();

        moves.commitChange(MembershipChange.newBuilder().setDrain("c1"));
        script.runUntil(
                () -> moves.getShard().getMemberIds(C) == successor.getData().getMemberId());
        declareLost(script, E, List.of(1));
        restart.run();
        restarts.subList(1, restarts.size()).forEach(Runnable::run);
        finishJoins.run();

        script.awaitSettledMembers();
        assertThat(script.readCount(GROUP_ID, A)).isOne();
    }

    /** The system shard has a majority again, but D decides maps alone until C's join has ended. */
    @Test
    void onlyTheExecutorOfARecoveryChangesTheMap() {
        ScriptedCluster script = ScriptedCluster.startWithGroup();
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

        RequestError error =
                script.changeMembership(B, MembershipChange.newBuilder().setDeclareRollback(true));

        assertThat(error).isNotNull().extracting(RequestError::getCode).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(error.getMessage()).contains("during its recovery");
        deliverCopies.run();
        moves.auditCluster();
    }

    private static void commitWrite(ScriptedCluster script, int site) {
        script.commitWrite(site);
        script.runFor(3 * LEASE_NANOS);
    }

    private static void recoverCluster(ScriptedCluster script, int machineIndex, List<Integer> lostMemberIds) {
        declareLost(script, machineIndex, lostMemberIds);
        script.awaitSettledMembers();
    }

    private static void declareLost(ScriptedCluster script, int machineIndex, List<Integer> lostMemberIds) {
        script.runFor(5 * LEASE_NANOS);
        LostMembers.Builder lostMembers = LostMembers.newBuilder().addAllMemberIds(lostMemberIds);
        assertThat(script.changeMembership(
                        machineIndex, MembershipChange.newBuilder().setDeclareLost(lostMembers)))
                .isNull();
    }

    private static void assertGroupContinuesWithoutAFork(ForkedCluster forked, SavedCopy.Cause... expectedCauses) {
        commitWrite(forked.script, A);
        forked.script.auditCluster();
        assertThat(forked.script.readCount(GROUP_ID, A)).isEqualTo(2);
        assertThat(forked.script.getCounter(B, "history_conflicts") + forked.script.getCounter(A, "history_conflicts"))
                .isZero();
        assertThat(forked.listReportedCopies())
                .extracting(SavedCopy::getCause)
                .hasSameElementsAs(List.of(expectedCauses));
    }
}
