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
import io.kopra.api.Mutations;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Request;
import io.kopra.core.proto.Frame;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.TransferChunk;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.workload.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Transfers of more bytes than any budget. What is in transit to a node was on its sender's heap, and will be on its own. */
class TransferMemoryScenarioTest {
    private static final int MIB = 1 << 20;

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final Random random = new Random(1);

    private final class TransitMeter implements ClusterObserver {
        private final int receiverSite;
        private final ToLongFunction<Frame> frameMeasure;
        private long transitBytes;
        long peakBytes;
        long totalBytes;

        TransitMeter(int receiverSite, ToLongFunction<Frame> frameMeasure) {
            this.receiverSite = receiverSite;
            this.frameMeasure = frameMeasure;
            script.cluster.addObserver(this);
        }

        @Override
        public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
            long byteCount = receiver.getSite() == receiverSite ? frameMeasure.applyAsLong(frame) : 0;
            transitBytes += byteCount;
            totalBytes += byteCount;
            peakBytes = Math.max(peakBytes, transitBytes);
        }

        @Override
        public void onFrameDelivered(Machine receiver, Frame frame) {
            transitBytes -= receiver.getSite() == receiverSite ? frameMeasure.applyAsLong(frame) : 0;
        }
    }

    @Test
    void sourceLoadsMissedEntriesOnlyAsFastAsTheLinkTakesThem() {
        List<String> groupIds = createGroups(20);
        Runnable heal = script.isolateSites(B);
        commitRows(groupIds, 2, 600_000);
        script.cluster.getNetwork().limitBandwidth(2 * MIB);
        TransitMeter meter = new TransitMeter(B, Frame::getSerializedSize);

        heal.run();
        script.runUntil(() -> script.getCounter(B, "learned_entries") >= groupIds.size());

        assertThat(meter.peakBytes).isLessThan(8 * MIB);
        assertThat(meter.totalBytes).isLessThan(2 * 20 * 1_200_000);
        script.auditCluster();
    }

    @Test
    void rebuildOverASlowLinkSendsEachEntryOnceAndFewAtATime() {
        List<String> groupIds = createGroups(10);
        Runnable restart = script.getMachine(B).getData().wipeDisks();
        commitRows(groupIds, 2, 600_000);
        script.cluster.getNetwork().limitBandwidth(MIB / 4);
        TransitMeter meter = new TransitMeter(B, Frame::getSerializedSize);

        restart.run();
        script.runUntil(() -> script.getCounter(B, "copied_shards") == 4);

        // The source sends a group's entry, and then its rows.
        assertThat(meter.totalBytes).isLessThan(10 * 2 * 1_300_000);
        assertThat(meter.peakBytes).isLessThan(8 * MIB);
        script.awaitSettledMembers();
        script.auditCluster();
    }

    @Test
    void newFullSiteRequestsNoMoreRowsThanItsBudget() {
        List<String> groupIds = createGroups(40);
        groupIds.forEach(groupId -> commitWrite(
                groupId, List.of(Mutations.createPut(createKey(0), ByteString.copyFrom(new byte[600_000])))));
        TransitMeter meter = new TransitMeter(D, this::measureSnapshotRows);

        script.awaitSuccesses(groupIds.stream()
                .map(groupId -> {
                    CommitRequest.Builder move = script.testbed
                            .client()
                            .createCommit(script.testbed.registry().allocateId());
                    move.getSetPlacementBuilder().setHomeSite("a").addAllFullSites(List.of("a", "b", "c", "d"));
                    return script.execute(
                            A, script.createRequest(groupId).setCommit(move).build());
                })
                .toList());
        script.runUntil(() -> script.getCounter(D, "installed_snapshots") == groupIds.size());

        assertThat(meter.peakBytes).isBetween(600_000L, 8L * MIB);
        script.auditCluster();
    }

    @Test
    void leaderRefusesLargeWritesWhileItsTailsFillTheBudgetAndStillCommitsSmallOnes() {
        List<String> groupIds = createGroups(30);
        Runnable deliverAccepts = script.dropMessages(
                sent -> sent.isAccept() && !sent.body().groupId().equals(GROUP_ID));

        for (String groupId : groupIds) {
            // Each call times out before the next, and so stops counting against the admitted requests.
            script.testbed
                    .client()
                    .submitCopy(
                            script.getMachine(A),
                            createWrite(groupId, createPuts(1, 200_000)),
                            LEASE_NANOS / 20,
                            _ -> {});
            script.runFor(LEASE_NANOS / 4);
        }

        // The budget is 1 MiB.
        assertThat(script.sentMessages.stream()
                        .filter(sent -> sent.body() instanceof Accept accept && accept.getPayloadBytes() > 200_000)
                        .map(sent -> sent.body().groupId())
                        .distinct())
                .hasSize(6);
        script.awaitSuccesses(List.of(script.submit(A, script.createWrite(GROUP_ID))));
        deliverAccepts.run();
        commitRows(groupIds, 1, 200_000);
        script.auditCluster();
    }

    @Test
    void tailsOfOtherLeadersDoNotGrowWithTheirNumber() {
        script.dropMessages(ScriptedCluster.SentMessage::isAccepted);
        script.sentMessages.clear();

        for (int site : List.of(B, C, D, E)) {
            ScriptedCluster.listGroupIds(4)
                    .forEach(groupId -> script.submit(site, createWrite(groupId + "/" + site, createPuts(1, 200_000))));
        }
        // No tail is evicted before its check, after half a lease.
        script.runFor(LEASE_NANOS / 2);

        long tailCount = script.sentMessages.stream()
                .filter(sent -> sent.senderSite() == A
                        && sent.body() instanceof Accepted accepted
                        && !accepted.isMark()
                        && accepted.position() > 0)
                .map(sent -> sent.body().groupId())
                .distinct()
                .count();
        // The budget is 1 MiB.
        assertThat(tailCount * 200_000)
                .as("bytes of other leaders' tails")
                .isPositive()
                .isLessThan(2 * MIB);
    }

    @Test
    void leaderProposesFewerLargeWritesWhileItHoldsTailsOfOtherLeaders() {
        List<String> groupIds = createGroups(4);
        script.dropMessages(ScriptedCluster.SentMessage::isAccepted);
        ScriptedCluster.listGroupIds(4)
                .forEach(groupId -> script.submit(B, createWrite(groupId + "/b", createPuts(1, 200_000))));
        script.runFor(LEASE_NANOS / 4);
        script.sentMessages.clear();

        groupIds.forEach(groupId -> script.submit(A, createWrite(groupId, createPuts(1, 200_000))));
        script.runFor(LEASE_NANOS / 8);

        // A quarter of the budget of 1 MiB remains.
        assertThat(script.sentMessages.stream()
                        .filter(sent -> sent.senderSite() == A && sent.isAccept())
                        .map(sent -> sent.body().groupId())
                        .distinct())
                .hasSize(2);
    }

    @Test
    void everySiteCommitsMoreLargeWritesAtOnceThanAFollowerAccepts() {
        List<ScriptedCluster.PendingResponse> writes = new ArrayList<>();
        for (int site : List.of(A, B, C, D, E)) {
            ScriptedCluster.listGroupIds(4)
                    .forEach(groupId -> writes.add(
                            script.execute(site, createWrite(groupId + "/" + site, createPuts(1, 240_000)))));
        }
        long startNanos = script.getNowNanos();

        script.awaitSuccesses(writes);

        assertThat(script.getNowNanos() - startNanos).isLessThan(3 * LEASE_NANOS);
        script.auditCluster();
    }

    @Test
    void restartedNodeResolvesMoreStoredTailsThanItsBudgetHolds() {
        List<String> groupIds = createGroups(5);
        Runnable deliverAccepts = script.dropMessages(sent -> sent.isAccept());
        for (int site : List.of(A, B, C)) {
            // Each node's own tails fill its budget, and wait for votes from nodes whose budgets are full too.
            groupIds.forEach(groupId -> script.submit(site, createWrite(groupId + "/" + site, createPuts(1, 400_000))));
        }
        script.runFor(2 * LEASE_NANOS);
        List.of(A, B, C).stream()
                .map(site -> script.getMachine(site).killProcess())
                .toList()
                .forEach(Runnable::run);

        deliverAccepts.run();
        script.runFor(10 * LEASE_NANOS);

        script.auditCluster();
    }

    @Test
    void repliesToAVoterThatABusyGroupNeedsGrowBeyondOneRoundTripOfWrites() {
        Runnable deliverMessages = script.dropMessages(sent -> sent.receiverSite() == B);
        script.dropMessages(sent -> sent.message().getFetch().getIsBackground());
        IntStream.range(0, 100).forEach(_ -> commitWrite(GROUP_ID, createPuts(1, 250_000)));

        deliverMessages.run();
        script.isolateSites(C, D);
        script.commitWrite(A);

        assertThat(script.sentMessages)
                .extracting(sent -> sent.message().getLearn().getSerializedSize())
                .anyMatch(replyBytes -> replyBytes > 8 * MIB);
    }

    private long measureSnapshotRows(Frame frame) {
        return frame.getNodeMessagesList().stream()
                .map(message ->
                        message.getMembership().getCopyReply().getChunk().getRecords())
                .filter(records -> !records.isEmpty())
                .mapToLong(records -> TransferChunk.decodeFrame(records).sizeBytes())
                .sum();
    }

    private List<String> createGroups(int groupCount) {
        List<String> groupIds = ScriptedCluster.listGroupIds(groupCount);
        script.createGroups(groupIds);
        return groupIds;
    }

    /** Commits one entry to each group, and gives the voters time to store it. */
    private void commitRows(List<String> groupIds, int rowCount, int valueBytes) {
        groupIds.forEach(groupId -> commitWrite(groupId, createPuts(rowCount, valueBytes)));
        script.runFor(2 * LEASE_NANOS);
    }

    private void commitWrite(String groupId, List<Mutation> mutations) {
        script.awaitSuccesses(List.of(script.execute(A, createWrite(groupId, mutations))));
    }

    private Request createWrite(String groupId, List<Mutation> mutations) {
        Action action = script.testbed.registry().createAction(null, mutations, List.of(), 0, 0);
        return script.createRequest(groupId)
                .setCommit(script.testbed
                        .client()
                        .createCommit(action.id())
                        .setConditionalWrite(action.encodeConditionalWrite()))
                .build();
    }

    private List<Mutation> createPuts(int rowCount, int valueBytes) {
        return IntStream.range(0, rowCount)
                .mapToObj(index -> {
                    byte[] value = new byte[valueBytes];
                    random.nextBytes(value);
                    return Mutations.createPut(createKey(index), ByteString.copyFrom(value));
                })
                .toList();
    }

    private static ByteString createKey(int index) {
        return ByteString.copyFromUtf8("row" + index);
    }
}
