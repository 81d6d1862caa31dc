package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.Shards;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.PrepareErasureRequest;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.erasure.ErasureSweeper;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.TransactionRecord;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.transaction.RowSpace;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The barrier before an erasure succeeds only when no voter has a row or an entry from before a deletion. */
class ErasureScenarioTest {
    private static final String SUCCESS = "success";

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final List<String> results = new ArrayList<>();

    @Test
    void waitsForALaggingFullReplicaAndForTheEntriesThatWitnessesRetain() {
        script.commitWrite(A);
        Runnable endLag = script.dropMessages(
                sent -> sent.receiverSite() == C && !sent.message().hasErasureQuery());
        script.commitWrite(A);
        long position = deleteGroup(GROUP_ID);

        assertThat(runBarriers()).allMatch(result -> result.contains("keeps log entries of group g"));

        startBarriers();
        script.runFor(5 * LEASE_NANOS);
        endLag.run();
        assertThat(awaitBarriers()).containsOnly(SUCCESS);
        assertTrimmed(GROUP_ID, position);
        script.auditCluster();
    }

    /** The deletion is stable without D, so no other voter has unfinished work. */
    @Test
    void waitsForAWitnessThatMissesTheStablePosition() {
        Runnable endLag = script.dropMessages(sent -> sent.receiverSite() == C);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable reconnectWitness = script.dropMessages(
                sent -> sent.receiverSite() == D && !sent.message().hasErasureQuery());
        endLag.run();
        long position = deleteGroup(GROUP_ID);

        assertThat(runBarriers()).contains("Sites [d] are still catching up in group g");

        reconnectWitness.run();
        assertThat(runBarriers()).containsOnly(SUCCESS);
        assertTrimmed(GROUP_ID, position);
    }

    @Test
    void witnessesDurablySkipTheEntriesThatTheyWereNotSent() {
        List<String> groupIds = ScriptedCluster.listGroupIds(300);
        script.createGroups(groupIds);
        Runnable reconnectWitness = script.dropMessages(sent -> sent.receiverSite() == E);
        script.commitWrites(A, groupIds, 1);
        reconnectWitness.run();

        assertThat(runBarriers()).containsOnly(SUCCESS);

        script.getMachine(E).killProcess().run();
        script.dropMessages(sent -> sent.receiverSite() == E);
        script.runFor(2 * LEASE_NANOS);
        groupIds.forEach(groupId ->
                assertTrimmed(groupId, script.describeReplica(groupId, A).getCommitPosition()));
    }

    @Test
    void succeedsWhileTheGroupAlwaysHasATail() {
        long position = deleteGroup(GROUP_ID);
        startBarriers();
        while (results.size() < script.cluster.getMachines().size()) {
            script.execute(A, script.createWrite(GROUP_ID));
            script.runFor(ScriptedCluster.ROUND_TRIP_NANOS / 5);
        }

        assertThat(results).containsOnly(SUCCESS);
        assertTrimmed(GROUP_ID, position);
        script.auditCluster();
    }

    /** The stable position stops waiting for a full site that lacks over 1,024 entries. */
    @Test
    void waitsForAnUnfinishedSnapshot() {
        Runnable deliverChunks = script.dropCopyMessages(sent -> sent.isRowChunk());
        CommitRequest.Builder commit =
                script.testbed.client().createCommit(script.testbed.registry().allocateId());
        commit.getSetPlacementBuilder().setHomeSite("a").addAllFullSites(List.of("a", "b", "c", "d"));
        script.awaitSuccesses(List.of(script.execute(
                A, script.createRequest(GROUP_ID).setCommit(commit).build())));

        startBarriers();
        for (int round = 0; round < 12; round++) {
            script.runFor(LEASE_NANOS / 2);
            script.commitWrites(A, List.of(GROUP_ID), 100);
        }

        assertThat(awaitBarriers()).containsOnly("Sites [d] are still catching up in group g");

        deliverChunks.run();
        assertThat(runBarriers()).containsOnly(SUCCESS);
    }

    @Test
    void failsWhileAWitnessIsDown() {
        Runnable _ = script.isolateSites(E);
        deleteGroup(GROUP_ID);

        assertThat(runBarriers())
                .doesNotContain(SUCCESS)
                .anyMatch(result -> result.startsWith("Sites [e] have no reachable voter"));
    }

    @Test
    void failsWhileAFormerVoterKeepsItsShard() {
        script.commitWrite(A);
        int shard = Shards.computeShard(
                GROUP_ID, script.cluster.getMembership().getLatestMap().getShardsCount());
        script.addRule(transmission -> {
            if (isMoving(shard)
                    && transmission.getFrame().getNodeMessagesList().stream()
                            .anyMatch(message -> message.getMembership().hasCopyReply())) {
                transmission.dropNodeMessages(NodeMessage.KindCase.MEMBERSHIP);
            }
        });
        Member newNode = script.cluster.addMachine(C).createMember();
        MembershipChange.Builder change = MembershipChange.newBuilder();
        change.getReplaceBuilder()
                .setNodeName(script.getMachine(C).getName())
                .setNewNodeName(newNode.getNodeName())
                .setNewAddress(newNode.getAddress());
        assertThat(script.changeMembership(B, change)).isNull();
        script.runUntil(() -> isMoving(shard));
        script.runFor(LEASE_NANOS);
        deleteGroup(GROUP_ID);

        assertThat(runBarriers()).anyMatch(result -> result.contains("in which it does not vote"));
        assertThat(script.getHardware(C).store.containsShard(shard)).isTrue();
    }

    @Test
    void trimsTheLogOfAGroupThatWasDeletedEarlyInAnOutage() {
        Runnable restart = script.getMachine(C).cutPower();
        script.commitWrite(A);
        long position = deleteGroup(GROUP_ID);

        script.runFor(script.cluster
                        .getSettings()
                        .timing()
                        .promotionDelay()
                        .plus(ErasureSweeper.SWEEP_INTERVAL)
                        .toNanos()
                + 10 * LEASE_NANOS);

        assertThat(List.of(A, B, D, E))
                .allMatch(site -> script.describeReplica(GROUP_ID, site).getStablePosition() >= position);
        restart.run();
        script.auditCluster();
    }

    @Test
    void erasesResultsAtEveryFullSiteWithoutTakingAPosition() {
        script.commitWrite(A);
        long position = script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        assertThat(List.of(A, B, C)).allMatch(this::hasStoredResult);

        startBarriers(PrepareErasureRequest.newBuilder().setErasesResults(true).build());
        assertThat(awaitBarriers()).containsOnly(SUCCESS);
        assertThat(runBarriers()).containsOnly(SUCCESS);

        assertThat(List.of(A, B, C)).noneMatch(this::hasStoredResult);
        assertThat(script.commitWrite(A)).isEqualTo(position + 1);
        script.auditCluster();
    }

    private boolean hasStoredResult(int site) {
        int shard = Shards.computeShard(
                GROUP_ID, script.cluster.getMembership().getLatestMap().getShardsCount());
        ByteString groupKey = StoreKeys.createGroupKey(shard, GROUP_ID);
        var range = RowSpace.TRANSACTION_IDS.encodeRange(KeyRanges.ALL_KEYS);
        List<TransactionRecord> records = new ArrayList<>();
        try (StoreSnapshot snapshot = script.getHardware(site).store.acquireSnapshot()) {
            snapshot.scanRange(
                    Table.ROWS,
                    groupKey.concat(range.getStart()),
                    groupKey.concat(range.getEnd()),
                    false,
                    (_, value) -> records.add(StoredMessages.parseMessage(TransactionRecord.parser(), value)));
        }
        return records.stream().anyMatch(record -> !record.getResult().isEmpty());
    }

    private boolean isMoving(int shard) {
        return script.cluster.getMembership().getLatestMap().getShards(shard).getJoinsCount() > 0;
    }

    private void assertTrimmed(String groupId, long position) {
        for (int site = A; site <= E; site++) {
            assertThat(script.describeReplica(groupId, site).getStablePosition())
                    .as("the stable position of group %s at site %d", groupId, site)
                    .isGreaterThanOrEqualTo(position);
        }
    }

    private long deleteGroup(String groupId) {
        CommitRequest.Builder commit = script.testbed
                .client()
                .createCommit(script.testbed.registry().allocateId())
                .setDeleteGroup(DeleteGroup.getDefaultInstance());
        return script.awaitSuccesses(List.of(script.execute(
                        A, script.createRequest(groupId).setCommit(commit).build())))
                .getFirst()
                .getPosition();
    }

    private List<String> runBarriers() {
        startBarriers();
        return awaitBarriers();
    }

    private void startBarriers() {
        startBarriers(PrepareErasureRequest.getDefaultInstance());
    }

    private void startBarriers(PrepareErasureRequest request) {
        results.clear();
        for (Machine machine : script.cluster.getMachines()) {
            machine.runOnNode(
                    node -> node.prepareErasure(request, failure -> results.add(failure == null ? SUCCESS : failure)));
        }
    }

    private List<String> awaitBarriers() {
        script.runUntil(() -> results.size() == script.cluster.getMachines().size());
        return results;
    }
}
