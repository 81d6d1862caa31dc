package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static io.kopra.testkit.simulation.ScriptedCluster.ROUND_TRIP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.core.wire.Accept;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Proposals of several groups share their votes and notices, and each leaves its batch when it needs more. */
class ProposalBatchScenarioTest {
    /** More than one batch holds. */
    private static final int GROUP_COUNT = 80;

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final List<String> groupIds = ScriptedCluster.listGroupIds(GROUP_COUNT);

    @Test
    void concurrentWritesCommitAndBecomeStableInFewBatches() {
        script.createGroups(groupIds);

        script.awaitSuccesses(submitWritesTogether());
        script.runFor(3 * ROUND_TRIP_NANOS);

        assertThat(script.getCounter(A, "batched_commits")).isEqualTo(GROUP_COUNT);
        assertThat(script.getCounter(A, "proposal_batches")).isBetween(2L, 8L);
        for (int site : List.of(A, B, C)) {
            assertThat(groupIds)
                    .allMatch(groupId -> script.describeReplica(groupId, site).getStablePosition() == 2);
        }
        script.auditCluster();
    }

    @Test
    void leaderSharesSyncsAmongWritesThatItsFarthestVoterSyncsSeparately() {
        script.createGroups(groupIds);
        script.runFor(LEASE_NANOS);
        long leaderSyncCount = script.getCounter(A, "wal_batches");
        long followerSyncCount = countFollowerSyncs();

        List<PendingResponse> writes = new ArrayList<>();
        for (String groupId : groupIds) {
            writes.add(script.submit(A, script.createWrite(groupId)));
            script.runFor(2_000_000);
        }
        script.awaitSuccesses(writes);

        assertThat(script.getCounter(A, "wal_batches") - leaderSyncCount)
                .isLessThan((countFollowerSyncs() - followerSyncCount) / 3);
        script.auditCluster();
    }

    @Test
    void lostAcceptDelaysOnlyItsOwnGroup() {
        script.createGroups(groupIds);
        Runnable heal = script.dropMessages(
                sent -> sent.isAccept() && sent.body().groupId().equals("g7"));

        List<PendingResponse> writes = submitWritesTogether();
        script.runUntil(
                () -> writes.stream().filter(PendingResponse::isAnswered).count() == GROUP_COUNT - 1);

        assertThat(writes.get(7).isAnswered()).isFalse();
        heal.run();
        script.awaitSuccesses(writes);
        assertThat(script.getCounter(A, "batched_commits")).isEqualTo(GROUP_COUNT - 1);
        script.auditCluster();
    }

    @Test
    void entryIsRetainedWhileAFullReplicaHasNotAppliedIt() {
        script.createGroups(groupIds);
        Runnable heal =
                script.dropMessages(sent -> !(sent.body() instanceof Accept accept && accept.commitPosition() == 1)
                        && sent.receiverSite() == C
                        && sent.body().groupId().equals("g7"));

        script.awaitSuccesses(submitWritesTogether());
        script.runFor(LEASE_NANOS);

        assertThat(script.describeReplica("g7", A).getStablePosition()).isEqualTo(1);
        assertThat(script.describeReplica("g8", A).getStablePosition()).isEqualTo(2);
        heal.run();
        script.auditCluster();
    }

    @Test
    void writesStayInBatchesWhileAFullSiteIsDown() {
        script.createGroups(groupIds);
        Runnable heal = script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);

        script.awaitSuccesses(submitWritesTogether());
        script.runFor(LEASE_NANOS);

        assertThat(script.getCounter(A, "batched_commits")).isEqualTo(GROUP_COUNT);
        assertThat(script.describeReplica("g7", B).getStablePosition()).isEqualTo(1);
        heal.run();
        script.auditCluster();
    }

    @Test
    void majorityDoesNotCommitPastAReaderThatHoldsLeases() {
        // A witness that is nearer than the reader gets every entry.
        script.cluster.getNetwork().setRoundTrip(A, D, ROUND_TRIP_NANOS / 3);
        script.runFor(LEASE_NANOS);
        script.makeReader(GROUP_ID, B);
        long batchCount = script.getCounter(A, "proposal_batches");
        script.dropMessages(sent -> sent.receiverSite() == B);

        long durationNanos = script.commitWrites(A, List.of(GROUP_ID), 1);

        assertThat(script.getCounter(A, "proposal_batches")).isEqualTo(batchCount + 1);
        assertThat(script.getCounter(A, "hedges"))
                .as("the witnesses were in the batch")
                .isZero();
        assertThat(durationNanos).isGreaterThan(LEASE_NANOS / 2);
    }

    @Test
    void manyReplicasWithUnwrittenEffectsFillTheBacklog() {
        List<String> manyGroupIds = ScriptedCluster.listGroupIds(260);
        script.createGroups(manyGroupIds);
        Runnable resume = script.getHardware(A).hungStore.addHold();
        manyGroupIds.forEach(groupId -> script.submit(A, script.createWrite(groupId)));
        script.runFor(3 * ROUND_TRIP_NANOS);

        Response response = script.submit(A, script.createWrite(GROUP_ID)).awaitResponse();

        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.OVERLOADED);
        resume.run();
        script.commitWrite(A);
    }

    @Test
    void votesOfAnEndedEpochCommitNothing() {
        script.createGroups(groupIds);
        script.sentMessages.clear();
        Runnable allowResends = script.dropMessages(sent -> sent.body() instanceof Accept accept
                && groupIds.contains(accept.groupId())
                && accept.batchId() == Accept.NO_BATCH);
        script.getMachine(ScriptedCluster.E).getData().wipeDisks().run();
        // The map that admits the new member is being proposed.
        script.runUntil(() -> script.sentMessages.stream().anyMatch(ScriptedCluster.SentMessage::isAccept));
        Map<String, PendingResponse> writes = new HashMap<>();
        do {
            String groupId = groupIds.get(writes.size());
            writes.put(groupId, script.submit(A, script.createWrite(groupId)));
        } while (!script.cluster
                .getScheduler()
                .runUntil(
                        () -> Objects.requireNonNull(script.getMachine(A).getStatus())
                                        .getShardMapVersion()
                                > 1,
                        ROUND_TRIP_NANOS / 10));
        List<PendingResponse> votedWrites = script.sentMessages.stream()
                .filter(sent -> sent.senderSite() == B && sent.isAcceptedAt(2))
                .flatMap(sent -> Stream.ofNullable(writes.get(sent.body().groupId())))
                .filter(write -> !write.isAnswered())
                .toList();

        script.runFor(LEASE_NANOS);

        assertThat(votedWrites).isNotEmpty().noneMatch(PendingResponse::isAnswered);
        allowResends.run();
        script.awaitSuccesses(votedWrites);
    }

    /** The leader is paused while its workers finish, so it proposes their results in one iteration. */
    private long countFollowerSyncs() {
        return script.getCounter(B, "wal_batches") + script.getCounter(C, "wal_batches");
    }

    private List<PendingResponse> submitWritesTogether() {
        Runnable resume = script.getHardware(A).pause.addHold();
        List<PendingResponse> writes = groupIds.stream()
                .map(groupId -> script.submit(A, script.createWrite(groupId)))
                .toList();
        script.runFor(ROUND_TRIP_NANOS / 10);
        resume.run();
        return writes;
    }
}
