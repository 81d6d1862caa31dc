package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.kopra.api.Shards;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.Shard;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.fault.Operator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All voters of a shard are rolled back while it moves in site C. The new member has copied three commits that they lose. */
class CutoverRollbackScenarioTest {
    private static final int SHARD_COUNT = 2;

    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(2, 2, 2), 1 << 20, SHARD_COUNT);
    private final MoveScript moves = new MoveScript(script);
    private int shard;
    private String groupId = "";
    private List<Machine> voters = List.of();
    private Map<Machine, MachineData.Backup> backups = Map.of();

    /** The cutover starts after the rollback, and before the new generation. With {@code listsLate}, its listing follows that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutoverAfterARollbackDiscardsTheLearnersCopy(boolean listsLate) {
        Runnable startCutover = copyCommitsToLearner(false);
        Runnable deliverRequests = script.addRule(transmission -> {
            if (transmission.getFrame().getNodeMessagesList().stream().anyMatch(NodeMessage::hasGenerationRequest)) {
                transmission.replaceFrame(
                        transmission.getFrame().toBuilder().clearNodeMessages().build());
            }
        });
        Runnable deliverListings =
                script.dropCopyMessages(sent -> listsLate && sent.request().getJoinEpoch() != 0);
        rollBackVoters();
        startCutover.run();
        script.runUntil(() -> getShard().getJoinsCount() > 0);
        script.runFor(LEASE_NANOS / 2);
        assertThat(getShard().getGeneration()).isZero();

        deliverRequests.run();
        script.commitWrites(A, List.of(groupId), 1);
        deliverListings.run();

        moves.auditCluster();
        assertThat(script.readCount(groupId, C)).isOne();
        assertThat(new ForkedCluster(script)
                        .readSavedActionIds(groupId).stream().distinct())
                .hasSize(3);
    }

    /**
     * The joiner has copied from A and from the former voter, and has never heard from B. With {@code losesMap}, the voters
     * store the map, and commit again before they learn of the cutover.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerVoterThatAJoinerHasCountedStopsVotingWithItsOldData(boolean losesMap) {
        Runnable startCutover = copyCommitsToLearner(losesMap);
        Machine joiner = script.cluster.getMachines(List.of(C)).stream()
                .filter(machine -> !voters.contains(machine))
                .findFirst()
                .orElseThrow();
        List<Integer> memberIds = getShard().getMemberIdsList();
        Runnable deliverFrames = script.addRule(transmission -> {
            if (transmission.getFrame().getSenderMemberId() == memberIds.get(B)
                    && transmission.getReceiver().equals(joiner)) {
                transmission.dropFrame();
            }
        });
        Runnable finishJoin = moves.holdJoins();
        startCutover.run();
        script.runUntil(() -> joiner.sumCounters().getOrDefault("copied_shards", 0L) > 0);

        Runnable heal = losesMap ? script.addRule(LinkRule.isolateMachines(voters)) : () -> {};
        rollBackVoters();
        deliverFrames.run();
        if (losesMap) {
            script.commitWrites(A, List.of(groupId), 1);
        }
        heal.run();
        if (losesMap) {
            moves.selectMap(joiner);
        }
        script.runFor(25 * LEASE_NANOS);

        assertThat(Objects.requireNonNull(voters.get(C).getStatus()).getState()).isNotEqualTo(NodeState.RUNNING);
        finishJoin.run();
        new Operator(script.cluster).pollCluster();
        script.awaitSettledMembers();
        assertThat(script.readCount(groupId, C)).isEqualTo(3);
        script.commitWrites(A, List.of(groupId), 1);
        moves.auditCluster();
    }

    @Test
    void restoredVotersCommitNothingWhileTheVoterOfALostMapHasALease() {
        copyCommitsToLearner(true).run();
        script.awaitSettledMembers();
        script.addRule(LinkRule.isolateMachines(voters));
        rollBackVoters();

        assertThat(script.commitWrites(A, List.of(groupId), 1)).isGreaterThan(LEASE_NANOS * 9 / 10);
    }

    @Test
    void restoredVotersKeepTheirLaterCommitWhenALostMapReturns() {
        copyCommitsToLearner(true).run();
        script.awaitSettledMembers();
        List<Integer> memberIds =
                voters.stream().map(voter -> voter.getData().getMemberId()).toList();
        Runnable heal = script.addRule(LinkRule.isolateMachines(voters));
        rollBackVoters();
        script.commitWrites(A, List.of(groupId), 1);

        heal.run();
        script.runFor(25 * LEASE_NANOS);

        assertThat(voters)
                .filteredOn(voter -> memberIds.contains(voter.getData().getMemberId()))
                .as("the restored voters that keep their data")
                .isEqualTo(voters);
        moves.selectMap(voters.get(A));
        moves.auditCluster();
        assertThat(script.readCount(groupId, C)).isOne();
    }

    @Test
    void restoredVotersSaveTheirLaterCommitIfTheLostMapIsSelected() {
        copyCommitsToLearner(true).run();
        script.awaitSettledMembers();
        Machine holder = script.cluster.findVoter(groupId, C);
        Runnable heal = script.addRule(LinkRule.isolateMachines(voters));
        rollBackVoters();
        ForkedCluster forked = new ForkedCluster(script);
        forked.commitWrite(groupId, A);
        heal.run();

        moves.selectMap(holder);
        new LossScript(script).repairAndAuditCluster();

        assertThat(Iterables.concat(forked.readSavedActionIds(groupId), forked.readActionIds(groupId, A)))
                .contains(forked.commits.getFirst().actionId());
    }

    /** Returns the action that lets the cutover start. */
    private Runnable copyCommitsToLearner(boolean isSystemShard) {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        int systemShard = ShardRecords.computeSystemShard(moves.getLatestMap());
        shard = isSystemShard ? systemShard : 1 - systemShard;
        groupId = ScriptedCluster.listGroupIds(20).stream()
                .filter(id -> Shards.computeShard(id, SHARD_COUNT) == shard)
                .findFirst()
                .orElseThrow();
        voters = script.cluster.getMachines().stream()
                .filter(machine ->
                        getShard().getMemberIdsList().contains(machine.getData().getMemberId()))
                .toList();
        new ForkedCluster(script).commitPlacement(groupId, A, List.of(A, C));
        Runnable startCutover = moves.holdCutovers();
        assertThat(script.changeMembership(
                        A, MembershipChange.newBuilder().setDrain(voters.get(C).getName())))
                .isNull();
        script.runFor(10 * LEASE_NANOS);
        backups = Maps.toMap(voters, voter -> voter.getData().createBackup());
        script.commitWrites(A, List.of(groupId), 3);
        script.runFor(LEASE_NANOS);
        return startCutover;
    }

    private void rollBackVoters() {
        backups.forEach(
                (voter, backup) -> voter.getData().restoreBackup(backup, false).run());
        script.cluster.getNetwork().resetConnections(voters);
    }

    private Shard getShard() {
        return moves.getLatestMap().getShards(shard);
    }
}
