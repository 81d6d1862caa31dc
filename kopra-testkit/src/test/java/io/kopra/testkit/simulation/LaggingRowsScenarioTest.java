package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Shards;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Replacement;
import io.kopra.api.proto.SetPlacement;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.workload.Action;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * C loses its disk while the system shard moves within site A. The joining member has committed entries that no remaining
 * rows include, and no source can catch up before that member votes.
 */
class LaggingRowsScenarioTest {
    /** The rows and the entries each take several chunks. */
    private static final int WRITE_COUNT = 12;

    private static final int PADDING_BYTES = 50_000;

    private final ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, List.of(1, 1, 1));
    private String groupId = "";

    @BeforeEach
    void startCluster() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        groupId = ScriptedCluster.listGroupIds(100).stream()
                .filter(id -> Shards.computeShard(id, getLatestMap().getShardsCount())
                        == ShardRecords.computeSystemShard(getLatestMap()))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void joinFinishesIfTheFormerVoterIsAPromotedWitnessWithoutRows() {
        Runnable deliverMessages =
                script.dropMessages(sent -> sent.body().groupId().equals(groupId) && sent.receiverSite() == B);
        Runnable deliverChunks = script.dropCopyMessages(sent -> sent.isRowChunk());
        commitPlacement("b", "c");
        commitWrites();
        commitPlacement("a", "b", "c");
        script.runFor(LEASE_NANOS);
        Runnable deliverCopies = dropCopyReplies(C);
        startMoveOfSystemShard();

        script.getMachine(C).getData().wipeDisks().run();
        script.runFor(LEASE_NANOS);
        deliverMessages.run();
        deliverChunks.run();
        deliverCopies.run();

        assertRecovery(WRITE_COUNT);
    }

    /** Unless {@code stepCount} is 0, the joining member is killed that many steps after it has the former voter's rows. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 20})
    void joinFinishesIfTheLatestRowsAreLostDuringTheirCopy(int stepCount) {
        commitPlacement("a", "c");
        commitWrites();
        script.runFor(LEASE_NANOS);
        Runnable deliverCopiesOfA = dropCopyReplies(A);
        Runnable deliverCopiesOfC = dropCopyReplies(C);
        Machine spare = startMoveOfSystemShard();
        script.runFor(LEASE_NANOS);
        commitWrites();
        script.runFor(LEASE_NANOS);
        deliverCopiesOfC.run();
        script.runUntil(() -> getCopiedBytes(spare) > (WRITE_COUNT + 1) * PADDING_BYTES);

        script.getMachine(C).getData().wipeDisks().run();
        script.runFor(LEASE_NANOS);
        deliverCopiesOfA.run();
        if (stepCount > 0) {
            long copiedBytes = getCopiedBytes(spare);
            script.runUntil(() -> getCopiedBytes(spare) > copiedBytes + WRITE_COUNT * PADDING_BYTES);
            spare.interruptAfterSteps(
                    stepCount,
                    () -> script.cluster.getScheduler().scheduleAfter(LEASE_NANOS / 10, spare.killProcess()));
        }

        assertRecovery(2 * WRITE_COUNT);
    }

    /** Unless {@code stepCount} is 0, the joining member is killed that many steps after it has the former voter's rows. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 4, 8, 16})
    void majorityRecoveryReplaysEntriesOnTheRowsOfTheFormerVoter(int stepCount) {
        commitPlacement("a", "c");
        commitWrites();
        script.runFor(LEASE_NANOS);
        Runnable deliverCopiesOfA = dropCopyReplies(A);
        Runnable deliverCopiesOfC = dropCopyReplies(C);
        Machine formerVoter = script.getMachine(A);
        Machine spare = startMoveOfSystemShard();
        script.runFor(LEASE_NANOS);
        commitWrites();
        script.runFor(LEASE_NANOS);
        deliverCopiesOfC.run();
        script.runUntil(() -> getCopiedBytes(spare) > (WRITE_COUNT + 1) * PADDING_BYTES);

        loseAndRecoverMajority();
        deliverCopiesOfA.run();
        if (stepCount > 0) {
            long copiedBytes = getCopiedBytes(spare);
            script.runUntil(() -> getCopiedBytes(spare) > copiedBytes + WRITE_COUNT * PADDING_BYTES);
            spare.interruptAfterSteps(
                    stepCount,
                    () -> script.cluster.getScheduler().scheduleAfter(LEASE_NANOS / 10, spare.killProcess()));
        }

        assertCountAtFullSites(2 * WRITE_COUNT);
        assertThat(formerVoter.sumCounters().getOrDefault("dropped_shards", 0L))
                .as("dropped_shards of the former voter")
                .isLessThan(getLatestMap().getShardsCount());
    }

    @Test
    void majorityRecoveryDiscardsATailThatOnlyTheJoiningMemberKnowsToBeSuperseded() {
        commitPlacement("a", "c");
        commitWrites();
        commitPlacementWithHome("a", "a", "c");
        script.runFor(LEASE_NANOS);
        script.commitWrites(A, List.of(groupId), 1);
        script.runFor(LEASE_NANOS);
        Runnable deliverMessages = script.dropMessages(
                sent -> sent.body().groupId().equals(groupId) && (sent.senderSite() == A || sent.receiverSite() == A));
        for (int index = 0; index < 5; index++) {
            script.submit(A, script.createWrite(groupId));
            script.runFor(LEASE_NANOS / 1000);
        }
        script.runFor(LEASE_NANOS / 10);
        Runnable restartFormerVoter = script.getMachine(A).killProcess();
        script.commitWrites(C, List.of(groupId), 1);
        restartFormerVoter.run();
        script.runFor(3 * LEASE_NANOS);
        Runnable deliverCopiesOfA = dropCopyReplies(A);
        Runnable deliverCopiesOfC = dropCopyReplies(C);
        Machine spare = startMoveOfSystemShard();
        script.runFor(LEASE_NANOS);
        deliverCopiesOfC.run();
        script.runUntil(() -> getCopiedBytes(spare) > PADDING_BYTES);

        loseAndRecoverMajority();
        deliverCopiesOfA.run();
        deliverMessages.run();

        assertCountAtFullSites(WRITE_COUNT + 2);
    }

    @Test
    void majorityRecoveryUsesTheRowsOfAFormerVoterThatMissedItsDemotion() {
        assertRecoveryFromDemotedVoter(() -> {});
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void majorityRecoveryWaitsForAFormerVoterThatStopsAfterItsSiteHasJoined(boolean cutsPower) {
        assertRecoveryFromDemotedVoter(() -> {
            script.runUntil(() -> ShardRecords.findJoin(ShardRecords.getSystemShard(getLatestMap()), A) == null);
            Machine formerVoter = script.getMachine(A);
            Runnable restart = cutsPower ? formerVoter.cutPower() : formerVoter.killProcess();
            script.runFor(20 * LEASE_NANOS);
            restart.run();
        });
    }

    private void assertRecoveryFromDemotedVoter(Runnable injectFault) {
        commitPlacement("a", "c");
        commitWrites();
        script.runFor(LEASE_NANOS);
        String demotedGroupId = groupId;
        Runnable deliverMessages = script.dropMessages(
                sent -> !ShardRecords.isSystemGroup(sent.body().groupId())
                        && (sent.senderSite() == A || sent.receiverSite() == A));
        Runnable deliverCatchUp = script.addRule(transmission -> {
            if (transmission.getReceiver().equals(script.getMachine(A))
                    && transmission.getFrame().getNodeMessagesList().stream().anyMatch(NodeMessage::hasCatchUp)) {
                transmission.dropFrame();
            }
        });
        commitPlacement("b", "c");
        script.runFor(5 * LEASE_NANOS);
        Runnable deliverCopiesOfA = dropCopyReplies(A);
        Runnable deliverCopiesOfC = dropCopyReplies(C);
        Runnable deliverCopiesOfB = dropCopyReplies(B);
        groupId = ScriptedCluster.listGroupIds(200).stream()
                .filter(id -> !id.equals(demotedGroupId)
                        && Shards.computeShard(id, getLatestMap().getShardsCount())
                                == ShardRecords.computeSystemShard(getLatestMap()))
                .findFirst()
                .orElseThrow();
        // The copy of this second group keeps the join open.
        commitPlacement("a", "c");
        commitWrites();
        Machine spare = startMoveOfSystemShard();
        deliverCopiesOfB.run();
        deliverCopiesOfC.run();
        script.runUntil(() -> getCopiedBytes(spare) > (WRITE_COUNT - 1) * PADDING_BYTES);
        assertThat(script.describeReplica(demotedGroupId, A).getFullSitesList()).containsExactly("a", "c");

        loseAndRecoverMajority();
        deliverCopiesOfA.run();
        deliverMessages.run();
        deliverCatchUp.run();
        injectFault.run();

        script.awaitSettledMembers();
        assertThat(script.readCount(demotedGroupId, C))
                .as("the count after the recovery")
                .isEqualTo(WRITE_COUNT);
    }

    private void loseAndRecoverMajority() {
        script.getMachine(B).getData().wipeDisks().run();
        script.getMachine(C).getData().wipeDisks().run();
        script.runFor(5 * LEASE_NANOS);
        LostMembers.Builder lostMembers = LostMembers.newBuilder().addAllMemberIds(List.of(2, 3));
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDeclareLost(lostMembers)))
                .isNull();
    }

    private void assertCountAtFullSites(int expectedCount) {
        script.awaitSettledMembers();
        assertThat(script.readCount(groupId, A)).isEqualTo(expectedCount);
        assertThat(script.readCount(groupId, C)).isEqualTo(expectedCount);
    }

    private void assertRecovery(int expectedCount) {
        script.awaitSettledMembers();
        assertThat(script.readCount(groupId, A)).isEqualTo(expectedCount);
        script.auditCluster();
    }

    private static long getCopiedBytes(Machine machine) {
        return machine.sumCounters().getOrDefault("copied_bytes", 0L);
    }

    private void commitPlacement(String... fullSites) {
        commitPlacementWithHome("c", fullSites);
    }

    private void commitPlacementWithHome(String homeSite, String... fullSites) {
        SetPlacement.Builder placement =
                SetPlacement.newBuilder().setHomeSite(homeSite).addAllFullSites(List.of(fullSites));
        script.awaitSuccesses(List.of(script.execute(
                C,
                script.createRequest(groupId)
                        .setCommit(script.testbed
                                .client()
                                .createCommit(script.testbed.registry().allocateId())
                                .setSetPlacement(placement))
                        .build())));
    }

    private void commitWrites() {
        for (int index = 0; index < WRITE_COUNT; index++) {
            Action action = script.testbed.registry().createAction(null, List.of(), List.of(), PADDING_BYTES, 0);
            script.awaitSuccesses(List.of(script.execute(C, script.createWrite(groupId, action))));
        }
    }

    private Runnable dropCopyReplies(int senderSite) {
        return script.addRule(transmission -> {
            if (transmission.getSender().getSite() == senderSite
                    && transmission.getFrame().getNodeMessagesList().stream()
                            .anyMatch(message -> message.getMembership().hasCopyReply())) {
                transmission.dropFrame();
            }
        });
    }

    /** Returns the machine that replaces A. */
    private Machine startMoveOfSystemShard() {
        new MoveScript(script).skipLearner(ShardRecords.computeSystemShard(getLatestMap()));
        script.cluster.markRetiring(script.getMachine(A));
        Machine spare = script.cluster.addMachine(A);
        Replacement.Builder replacement = Replacement.newBuilder()
                .setNodeName("a1")
                .setNewNodeName(spare.getName())
                .setNewAddress(spare.createMember().getAddress());
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setReplace(replacement)))
                .isNull();
        script.runUntil(() -> ShardRecords.getSystemShard(getLatestMap()).getJoinsCount() > 0);
        script.runFor(LEASE_NANOS / 10);
        return spare;
    }

    private ShardMap getLatestMap() {
        return script.cluster.getMembership().getLatestMap();
    }
}
