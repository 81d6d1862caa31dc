package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static io.kopra.testkit.simulation.ScriptedCluster.ROUND_TRIP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Shards;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.Succession;
import io.kopra.core.proto.CatchUpMessage;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.wire.Accepted;
import io.kopra.testkit.simulation.workload.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a returning site streams the entries that it has missed, and takes its shards back one by one. */
class ReturnScenarioTest {
    private static final int SHARD_COUNT = 4;
    private static final int LAST_SHARD = SHARD_COUNT - 1;

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final List<String> groupIds = ScriptedCluster.listGroupIds(24);

    @BeforeEach
    void createGroups() {
        script.createGroups(groupIds);
    }

    @Test
    void streamRepairsAndRetiresEveryGroupWithoutAMessageAboutIt() {
        Runnable heal = writeDuringOutage(C);
        script.sentMessages.clear();
        heal.run();
        awaitStandbyShards(C, 0);
        script.runFor(ROUND_TRIP_NANOS);

        assertThat(script.getCounter(C, "streamed_groups")).isEqualTo(groupIds.size());
        assertThat(script.sentMessages)
                .noneMatch(sent -> groupIds.contains(sent.body().groupId()));
        assertThat(List.of(A, B, C, D, E)).allMatch(site -> countRetainingGroups(site) == 0);
        script.auditCluster();
    }

    @Test
    void writesDuringTheOutageCarryNoRetainedEntriesToASiteWithAnUnreadList() {
        writeDuringOutage(C);
        script.addRule(transmission -> transmission.dropNodeMessages(NodeMessage.KindCase.BACKLOG_PAGE));
        script.dropMessages(
                sent -> sent.receiverSite() == B && sent.body().groupId().equals(GROUP_ID));
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        script.sentMessages.clear();

        script.commitWrites(A, groupIds, 1);
        assertThat(script.sentMessages)
                .isNotEmpty()
                .noneMatch(sent -> sent.message().hasLearn());
    }

    @Test
    void longLogSpansPagesAndAnOversizedEntryIsFetched() {
        Runnable heal = script.isolateSites(C);
        for (int payloadBytes : List.of(5_000, 5_000, 5_000, 5_000, 5_000, 70_000, 5_000)) {
            Action action = script.testbed.registry().createAction(null, List.of(), List.of(), payloadBytes, 0);
            script.awaitSuccesses(List.of(script.execute(A, script.createWrite(GROUP_ID, action))));
        }
        script.runFor(2 * LEASE_NANOS);
        Runnable releaseFetches = script.dropMessages(sent -> sent.message().hasFetch());
        heal.run();
        awaitStandbyShards(C, 0);

        assertThat(script.getCounter(C, "learned_entries")).isEqualTo(5);
        releaseFetches.run();
        script.auditCluster();
    }

    @Test
    void siteVotesOnlyInTheShardsThatHaveCaughtUp() {
        returnWithoutLastShard(B);
        script.sentMessages.clear();

        assertThat(script.commitWrites(A, groupIds, 1)).isLessThan(2 * ROUND_TRIP_NANOS);
        assertThat(script.sentMessages.stream()
                        .filter(sent -> sent.receiverSite() == B && sent.isAccept())
                        .map(sent -> sent.body().groupId()))
                .hasSameElementsAs(listGroups(false));
        assertThat(script.getCounter(B, "fetches")).isZero();
        script.auditCluster();
    }

    @Test
    void homeLeadsOnlyInTheShardsThatHaveCaughtUp() {
        returnWithoutLastShard(A);
        script.runFor(LEASE_NANOS * 3 / 2);
        long electionCount = script.getCounter(A, "elections");
        script.commitWrites(A, groupIds, 1);

        assertThat(groupIds)
                .filteredOn(groupId -> script.describeReplica(groupId, A).getIsLeader())
                .isEqualTo(listGroups(false));
        assertThat(script.getCounter(A, "elections")).isEqualTo(electionCount);
        assertThat(script.getCounter(A, "fetches")).isZero();
        List<Redirect> redirects = new ArrayList<>();
        script.getMachine(A).runOnNode(node -> redirects.add(node.getRedirect()));
        script.runUntil(() -> !redirects.isEmpty());
        assertThat(redirects)
                .containsExactly(Redirect.newBuilder()
                        .addSuccessions(Succession.newBuilder()
                                .setHomeSite("a")
                                .setServingSite("c")
                                .setFirstShard(3)
                                .setEndShard(4))
                        .build());
        assertThat(script.readCount(listGroups(true).getFirst(), A)).isEqualTo(3);
        script.auditCluster();
    }

    @Test
    void watchAtAStandbySiteSeesACommitAtOnce() {
        returnWithoutLastShard(B);
        String groupId = listGroups(true).getFirst();
        ScriptedCluster.PendingResponse watch = script.submit(
                B,
                script.createRequest(groupId)
                        .setWatch(script.createWatchAfter(groupId, 3))
                        .build());
        script.runFor(3 * ROUND_TRIP_NANOS);
        assertThat(watch.isAnswered()).isFalse();

        script.commitWrites(A, List.of(groupId), 1);
        script.runFor(2 * ROUND_TRIP_NANOS);
        assertThat(watch.isAnswered()).isTrue();
        script.awaitSuccesses(List.of(watch));
    }

    @ParameterizedTest
    @CsvSource({"30, 0", "70, 4"})
    void siteReturnsAheadOfTheStreamOnlyIfItsPeersHaveSpareCapacity(int loopCpuPercent, int expectedStandbyShards) {
        script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(NodeMessage.Builder::hasLoadReport)
                    .forEach(message -> message.getLoadReportBuilder().setLoopCpuPercent(loopCpuPercent));
            transmission.replaceFrame(frame.build());
        });
        Runnable deliverPages = dropStreamMessages(CatchUpMessage::hasPage);
        writeDuringOutage(C).run();
        script.runFor(LEASE_NANOS);
        assertThat(script.getMachine(C).getStatus().getStandbyShardCount()).isEqualTo(expectedStandbyShards);

        deliverPages.run();
        script.auditCluster();
        assertThat(script.getCounter(C, "streamed_groups")).isEqualTo(groupIds.size());
    }

    @Test
    void busyClusterWaitsForTheStreamAlthoughItsEventLoopsHaveSpareTime() {
        script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(NodeMessage.Builder::hasLoadReport)
                    .forEach(message ->
                            message.getLoadReportBuilder().setLoopCpuPercent(30).setRequestsPerSecond(10_000));
            transmission.replaceFrame(frame.build());
        });
        dropStreamMessages(CatchUpMessage::hasPage);
        writeDuringOutage(C).run();
        script.runFor(LEASE_NANOS);

        assertThat(script.getMachine(C).getStatus().getStandbyShardCount()).isEqualTo(SHARD_COUNT);
    }

    @Test
    void overloadedNodePassesNoShardToASiteThatIsStillOnStandbyInAnother() {
        returnWithoutLastShard(C);
        for (int step = 0; step < 40; step++) {
            script.getMachine(A)
                    .runOnNode(node ->
                            node.recordRequestDelay(Duration.ofMillis(100).toNanos()));
            script.runFor(LEASE_NANOS / 20);
        }

        assertThat(script.getMachine(C).getStatus().getStandbyShardCount()).isOne();
        assertThat(script.listServingSites(script.getMachine(A), A)).containsOnly(D);
    }

    @Test
    void receiptsOfAStandbyHomeKeepProposalsInTheirBatches() {
        returnWithoutLastShard(A);
        script.runFor(LEASE_NANOS);
        long batchedCount = script.getCounter(C, "batched_commits");
        script.sentMessages.clear();

        assertThat(script.commitWrites(C, listGroups(true), 1)).isLessThan(2 * ROUND_TRIP_NANOS);

        assertThat(script.sentMessages)
                .anyMatch(sent ->
                        sent.senderSite() == A && sent.body() instanceof Accepted accepted && accepted.isMark());
        assertThat(script.getCounter(C, "batched_commits") - batchedCount)
                .isEqualTo(listGroups(true).size());
        script.auditCluster();
    }

    @Test
    void receiptForOneProposalConfirmsNoOtherInItsBatch() {
        returnWithoutLastShard(A);
        script.runFor(LEASE_NANOS);
        String lostGroupId = listGroups(true).getLast();
        script.dropMessages(
                sent -> sent.receiverSite() == A && sent.body().groupId().equals(lostGroupId));

        List<ScriptedCluster.PendingResponse> responses = listGroups(true).stream()
                .map(groupId -> script.submit(C, script.createWrite(groupId)))
                .toList();
        script.runFor(3 * ROUND_TRIP_NANOS);

        assertThat(responses.subList(0, responses.size() - 1))
                .isNotEmpty()
                .allMatch(ScriptedCluster.PendingResponse::isAnswered);
        assertThat(responses.getLast().isAnswered()).isFalse();
    }

    @Test
    void receiptForAnEarlierPositionConfirmsNoProposal() {
        returnWithoutLastShard(A);
        script.runFor(LEASE_NANOS);
        String groupId = listGroups(true).getLast();
        List<Frame> receipts = new ArrayList<>();
        Runnable stopCapture = script.addRule(transmission -> {
            if (transmission.getSender().getSite() == A
                    && transmission.getReceiver().getSite() == C
                    && !transmission.getFrame().getReplicaMessages().isEmpty()) {
                receipts.add(transmission.getFrame());
            }
        });
        script.awaitSuccesses(List.of(script.submit(C, script.createWrite(groupId))));
        stopCapture.run();
        script.dropMessages(sent -> sent.receiverSite() == A);

        ScriptedCluster.PendingResponse response = script.submit(C, script.createWrite(groupId));
        script.runFor(ROUND_TRIP_NANOS / 2);
        assertThat(receipts).isNotEmpty();
        receipts.forEach(script.getMachine(C)::deliverFrame);
        script.runFor(2 * ROUND_TRIP_NANOS);

        assertThat(response.isAnswered()).isFalse();
    }

    @Test
    void receiptDoesNotCountForTheMajority() {
        returnWithoutLastShard(A);
        script.runFor(LEASE_NANOS);
        String groupId = listGroups(true).getLast();
        // D and E accept nothing, so B and C are the only votes.
        script.dropMessages(sent -> sent.receiverSite() == D || sent.receiverSite() == E);
        long commitPosition = script.describeReplica(groupId, C).getCommitPosition();
        script.sentMessages.clear();

        script.submit(C, script.createWrite(groupId));
        script.runFor(3 * ROUND_TRIP_NANOS / 2);

        assertThat(script.sentMessages)
                .anyMatch(sent ->
                        sent.senderSite() == A && sent.body() instanceof Accepted accepted && accepted.isMark());
        assertThat(script.describeReplica(groupId, C).getCommitPosition()).isEqualTo(commitPosition);
    }

    @Test
    void siteOnStandbyIsTheHomeOfTheGroupsThatItsClientsCreate() {
        returnWithoutLastShard(C);
        long forwardedCount = script.getCounter(C, "forwarded_requests");

        String groupId = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "new" + index)
                .filter(id -> Shards.computeShard(id, SHARD_COUNT) == LAST_SHARD)
                .findFirst()
                .orElseThrow();

        script.awaitSuccesses(List.of(script.execute(C, script.createWrite(groupId))));
        script.runFor(3 * ROUND_TRIP_NANOS);

        assertThat(script.describeReplica(groupId, A).getHomeSite()).isEqualTo("c");
        assertThat(script.getCounter(C, "forwarded_requests")).isGreaterThan(forwardedCount);
    }

    @Test
    void standbySiteVotesAtOnceIfTheMajorityNeedsIt() {
        returnWithoutLastShard(C);
        Runnable heal = script.isolateSites(D, E);
        script.runFor(LEASE_NANOS);

        assertThat(script.getMachine(C).getStatus().getStandbyShardCount()).isOne();
        assertThat(script.commitWrites(A, listGroups(true), 1)).isLessThan(LEASE_NANOS / 5);
        heal.run();
        script.auditCluster();
    }

    @Test
    void entriesStayRetainedUntilTheLastFullSiteHasStreamedThem() {
        Runnable healB = script.isolateSites(B);
        writeDuringOutage(C).run();
        awaitStandbyShards(C, 0);
        assertThat(countRetainingGroups(D)).isEqualTo(groupIds.size());

        healB.run();
        awaitStandbyShards(B, 0);
        script.runFor(5 * LEASE_NANOS);
        assertThat(countRetainingGroups(D)).isZero();
        script.auditCluster();
    }

    @Test
    void reportOfAFullSiteThatIsStillBehindRetiresNothing() {
        Runnable healB = script.isolateSites(B);
        Runnable healC = writeDuringOutage(C);
        Runnable freeSpace = script.getHardware(B).fullDisk.addHold();
        healB.run();
        script.runFor(LEASE_NANOS);
        healC.run();
        awaitStandbyShards(C, 0);
        script.runFor(LEASE_NANOS);

        assertThat(script.getCounter(B, "streamed_groups")).isZero();
        assertThat(countRetainingGroups(D)).isEqualTo(groupIds.size());
        freeSpace.run();
        script.auditCluster();
        assertThat(script.getCounter(B, "streamed_groups")).isEqualTo(groupIds.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {B, D})
    void fullSiteThatWaitsForItsRowsRetiresNothing(int restartedSite) {
        Runnable deliverSnapshots = script.dropCopyMessages(sent -> sent.isRowRequest());
        CommitRequest.Builder move =
                script.testbed.client().createCommit(script.testbed.registry().allocateId());
        move.getSetPlacementBuilder().setHomeSite("a").addAllFullSites(List.of("a", "b", "d"));
        script.awaitSuccesses(List.of(script.execute(
                A, script.createRequest(groupIds.getFirst()).setCommit(move).build())));
        script.runFor(LEASE_NANOS);
        script.getMachine(restartedSite).killProcess().run();
        script.runFor(3 * LEASE_NANOS);

        assertThat(script.getMachine(restartedSite).getStatus().getStandbyShardCount())
                .isZero();
        assertThat(countRetainingGroups(A)).isOne();
        deliverSnapshots.run();
        script.auditCluster();
    }

    @Test
    void streamedEntriesDeposeALeaderThatMissedThem() {
        script.dropTakeovers();
        Runnable heal = writeDuringOutage(A);
        Runnable deliverLists = script.addRule(transmission -> {
            if (transmission.getReceiver().getSite() == A) {
                transmission.dropNodeMessages(NodeMessage.KindCase.LEASE_REPLY);
            }
        });
        heal.run();
        awaitStandbyShards(A, 0);

        assertThat(groupIds)
                .noneMatch(groupId -> script.describeReplica(groupId, A).getIsLeader());
        deliverLists.run();
        script.auditCluster();
    }

    @Test
    void entriesThatAreNotDurableAtTheReturningSiteAreNotRetired() {
        writeDuringOutage(C).run();
        script.runUntil(() -> script.getCounter(C, "streamed_groups") > 0);
        Runnable resumeSync = script.getHardware(C).hungSync.addHold();
        script.runFor(2 * ROUND_TRIP_NANOS);

        assertThat(countRetainingGroups(D)).isEqualTo(groupIds.size());
        script.getMachine(C).cutPower().run();
        resumeSync.run();
        script.auditCluster();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, C, D})
    void powerLossDuringTheStreamCostsNoSnapshot(int site) {
        writeDuringOutage(C).run();
        script.runUntil(() -> script.getCounter(C, "streamed_groups") > groupIds.size() / 3);
        script.getMachine(site).cutPower().run();
        script.commitWrites(B, groupIds, 1);

        script.auditCluster();
        assertThat(script.getCounter(C, "installed_snapshots")).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"PAGE", "APPLIED_REPLY", "STABLE_NOTICE"})
    void siteReturnsAlthoughEveryMessageOfOneKindIsLost(CatchUpMessage.KindCase kind) {
        Runnable heal = writeDuringOutage(C);
        dropStreamMessages(message -> message.getKindCase() == kind);
        heal.run();

        awaitStandbyShards(C, 0);
        script.auditCluster();
    }

    /** Commits two writes to each group while {@code site} is cut off, and returns the action that heals it. */
    private Runnable writeDuringOutage(int site) {
        Runnable heal = script.isolateSites(site);
        script.runFor(2 * LEASE_NANOS);
        script.commitWrites(D, groupIds, 2);
        script.runFor(2 * LEASE_NANOS);
        return heal;
    }

    /** The last shard stays on standby for three lease durations, until its queries have timed out. */
    private void returnWithoutLastShard(int site) {
        Runnable heal = writeDuringOutage(site);
        dropStreamMessages(message -> message.hasPageQuery() && message.getFirstShard() == LAST_SHARD);
        heal.run();
        awaitStandbyShards(site, 1);
        script.runFor(LEASE_NANOS / 4);
    }

    private Runnable dropStreamMessages(Predicate<CatchUpMessage> isDropped) {
        return script.addRule(transmission -> {
            List<NodeMessage> keptMessages = transmission.getFrame().getNodeMessagesList().stream()
                    .filter(message -> !isDropped.test(message.getCatchUp()))
                    .toList();
            transmission.replaceFrame(transmission.getFrame().toBuilder()
                    .clearNodeMessages()
                    .addAllNodeMessages(keptMessages)
                    .build());
        });
    }

    private void awaitStandbyShards(int site, int shardCount) {
        script.runUntil(() -> script.getMachine(site).getStatus().getStandbyShardCount() == shardCount);
    }

    private List<String> listGroups(boolean isInLastShard) {
        return groupIds.stream()
                .filter(groupId -> (Shards.computeShard(groupId, SHARD_COUNT) == LAST_SHARD) == isInLastShard)
                .toList();
    }

    private long countRetainingGroups(int site) {
        return groupIds.stream()
                .map(groupId -> script.describeReplica(groupId, site))
                .filter(replica -> replica.getStablePosition() < replica.getCommitPosition())
                .count();
    }
}
