package io.kopra.core.membership.copy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.CopyChunk;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.HeaderPage;
import io.kopra.core.proto.ListHeaders;
import io.kopra.core.proto.PulledGroup;
import io.kopra.core.proto.ResyncScope;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transfer.InboundStreams;
import io.kopra.core.transfer.RowReplay;
import io.kopra.core.wire.TransferChunk;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The copy of one shard to this node, a page at a time. The receiver sets the pace. */
final class ShardCopy {
    /** A page that needs more pulls was listed too long ago, or a source cannot give what its header showed. */
    private static final int MAX_PULLS_PER_PAGE = 12;

    /** A retained former voter may be down for good. It may also be starting, or storing its headers. */
    private static final int RETAINED_TIMEOUT_LEASES = 5;

    /** A full site whose history is not verified may have finished its resync, and need this node for its generation. */
    private static final int ROW_SITE_TIMEOUT_LEASES = 10;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final CopyContext context;
    private final InboundStreams streams;
    private final ShardCopier copier;
    private final int shard;
    /** 0 in a resync, and in the pass of a learner. */
    private final long joinEpoch;

    private final @Nullable Resync resync;

    private final Map<Integer, CopyPage.Listing> listingsByMemberId = new TreeMap<>();

    /** The sites whose listing has all of their votes. Decided on arrival, because a site's member may change later. */
    private int completeSites;

    /** The shard's epoch when the page was started, if the shard was in a recovery; otherwise 0. */
    private long recoveryEpoch;
    /** In a recovery or a resync, the stable positions in an earlier listing of this page that did not yield all rows. */
    private Map<String, Long> earlierStablePositions = Map.of();

    /** An earlier listing of this page did not yield all rows. */
    private boolean isRelisting;

    private ByteString startKey;
    private long requestId;
    private long firstListingNanos;
    private long pageStartNanos;
    private long sentNanos;
    private long maxLeaseNanos;

    /** Null while the next page is being listed. */
    private @Nullable CopyPage page;

    /** Present while chunks are expected. */
    private InboundStreams.@Nullable Stream stream;

    private int pullCount;

    /** The step that waits for the disk, or for the next tick. */
    private @Nullable Runnable deferredStep;

    ShardCopy(CopyContext context, ShardCopier copier, int shard, long joinEpoch, @Nullable Resync resync) {
        this.context = context;
        runtime = context.runtime();
        topology = context.topology();
        streams = context.rowFetcher().getStreams();
        this.copier = copier;
        this.shard = shard;
        this.joinEpoch = joinEpoch;
        this.resync = resync;
        startKey = StoreKeys.createShardKey(shard);
        maxLeaseNanos = runtime.intervals().leaseNanos();
    }

    int getShard() {
        return shard;
    }

    long getJoinEpoch() {
        return joinEpoch;
    }

    /** Drops the current page, so that no reply to an earlier request has any effect. */
    void releasePage() {
        if (page != null) {
            page.releaseReplicas();
        }
        closeStream();
        page = null;
        requestId = 0;
    }

    private void closeStream() {
        if (stream != null) {
            stream.closeStream();
            stream = null;
        }
    }

    boolean isPulling() {
        return stream != null;
    }

    boolean isPass() {
        return joinEpoch == 0 && resync == null;
    }

    void startPage() {
        deferredStep = null;
        if (deferIfBacklogged(this::startPage)) {
            return;
        }
        requestId = runtime.requestIds().allocateId();
        recoveryEpoch = getRecoveryEpoch();
        listingsByMemberId.clear();
        completeSites = 0;
        pullCount = 0;
        pageStartNanos = runtime.getNowNanos();
        firstListingNanos = isRelisting ? firstListingNanos : pageStartNanos;
        requestListings();
        comparePageIfListed(false);
    }

    private void restartPage() {
        releasePage();
        deferredStep = this::startPage;
    }

    /** A join logs ballots and positions from its listings, and the restarted {@code memberId} may have lost those in a rollback. */
    void discardListing(int memberId) {
        if (joinEpoch != 0 && listingsByMemberId.containsKey(memberId)) {
            restartPage();
        }
    }

    /** Called for each new map. In a recovery, a page is listed and decided within one epoch. */
    void reviewEpoch() {
        if (recoveryEpoch != getRecoveryEpoch()) {
            earlierStablePositions = Map.of();
            restartPage();
        }
    }

    private long getRecoveryEpoch() {
        return resync == null && getRecord().getIsRecovering() ? getRecord().getEpoch() : 0;
    }

    private void requestListings() {
        sentNanos = runtime.getNowNanos();
        ShardLearner learner = copier.findLearner(shard);
        for (int memberId : Iterables.concat(listUnansweredSources(), listUnansweredRetainedIds())) {
            CopyRequest.Builder request = createRequest(memberId);
            ListHeaders.Builder list =
                    request.getListHeadersBuilder().setStartKey(startKey).setLimit(copier.getPageGroupCount());
            if (learner != null) {
                learner.getCursors().limitListing(memberId, list);
                request.setCheckpointId(isPass() ? learner.getCheckpointId() : 0);
            }
            context.sendRequest(memberId, request);
        }
    }

    /** A former voter that rejoins after a cancelled move holds its site's votes, so its own listing counts too. */
    private List<Integer> listUnansweredSources() {
        boolean mayListOwnData = resync == null && !getRecord().getIsRecovering();
        return (resync == null ? ShardRecords.streamCopySourceIds(getRecord()) : resync.streamSourceIds(shard))
                .filter(memberId -> !listingsByMemberId.containsKey(memberId)
                        && (mayListOwnData || memberId != topology.getMemberId()))
                .boxed()
                .toList();
    }

    /** A resync asks the retained former voters in the listing that decides whether rows are lost. They count in no majority. */
    private List<Integer> listUnansweredRetainedIds() {
        if (resync == null || earlierStablePositions.isEmpty()) {
            return List.of();
        }
        return getRecord().getRetainedMemberIdsList().stream()
                .filter(memberId -> memberId != topology.getMemberId() && !listingsByMemberId.containsKey(memberId))
                .toList();
    }

    void handleReply(Member source, CopyReply reply) {
        if (reply.getRequestId() != requestId) {
            return;
        }
        if (reply.hasHeaderPage() && page == null) {
            boolean isVoter = ShardRecords.getVoterId(getRecord(), source.getSite()) == source.getMemberId();
            boolean isSource = ShardRecords.getSourceId(getRecord(), source.getSite()) == source.getMemberId();
            boolean isRetained =
                    resync != null && !isSource && getRecord().getMemberIds(source.getSite()) != source.getMemberId();
            if (reply.getHeaderPage().getIsDiskVerified() && (isSource || (resync == null && recoveryEpoch == 0))) {
                completeSites |= SiteSets.of(source.getSite());
            }
            // Thousands of listings may wait for a silent source, and the terms may be far larger than the headers.
            HeaderPage headers = reply.getHeaderPage().toBuilder().clearTerms().build();
            listingsByMemberId.putIfAbsent(
                    source.getMemberId(), new CopyPage.Listing(source, isVoter, isRetained, headers));
            maxLeaseNanos = Math.max(maxLeaseNanos, reply.getHeaderPage().getMaxLeaseNanos());
            context.localVoter().terms().mergeTerms(reply.getHeaderPage().getTerms());
            comparePageIfListed(false);
        }
    }

    /** A majority is enough. Waiting for the other live sources saves listing every group to them. */
    private void comparePageIfListed(boolean isOverdue) {
        Shard record = getRecord();
        List<Integer> unansweredIds = listUnansweredSources();
        boolean canDeclareRowsLost = canDeclareRowsLost(unansweredIds);
        if (isOverdue && resync != null) {
            unansweredIds.forEach(copier::recordSilentSource);
        }
        boolean needsMajority = !canDeclareRowsLost && (resync == null || !unansweredIds.isEmpty());
        if (needsMajority && SiteSets.countSites(completeSites) < ShardRecords.getMajority(record)) {
            return;
        }
        if (resync != null) {
            // A source may have restarted since its summary.
            resync.recordVerifiedSources(record, SiteSets.countSites(completeSites));
        }
        if (isOverdue) {
            unansweredIds.forEach(copier::recordSilentSource);
        } else if (!unansweredIds.stream().allMatch(copier::isSilentSource)) {
            return;
        }
        if (!listUnansweredRetainedIds().isEmpty()
                && runtime.getNowNanos() - pageStartNanos
                        < RETAINED_TIMEOUT_LEASES * runtime.intervals().leaseNanos()) {
            return;
        }
        List<CopyPage.Listing> listings = listingsByMemberId.values().stream()
                .sorted(Comparator.comparing(
                        CopyPage.Listing::source,
                        Comparator.comparingLong(this::rankSource).thenComparingInt(this::getRoundTripMicros)))
                .toList();
        CopyPage listedPage =
                new CopyPage(context, shard, listings, canDeclareRowsLost ? earlierStablePositions : Map.of());
        if (resync != null) {
            listedPage.startResync(resync.getLostRowsPolicy(), unansweredIds.isEmpty(), isRelisting);
            if (canDeclareRowsLost) {
                listedPage.keepLastRows(runtime.getNowNanos() - firstListingNanos
                        < ROW_SITE_TIMEOUT_LEASES * runtime.intervals().leaseNanos());
            }
        } else if (recoveryEpoch == 0) {
            listedPage.deferRows();
        }
        page = listedPage;
        Runnable loadPage = resync == null
                ? () -> listedPage.loadReplicas(() -> continuePage(listedPage))
                : () -> listedPage.loadLeadingReplicas(copier.getPageTailBytes(), () -> continuePage(listedPage));
        ShardLearner learner = copier.findLearner(shard);
        if (isPass()) {
            listedPage.startPass(Objects.requireNonNull(learner).getCursors());
        }
        // Entries that the listings show as trimmed may still be in the feed.
        if (learner != null && SiteSets.contains(completeSites, topology.getSite())) {
            learner.getFollower().runAfterDrain(loadPage);
        } else {
            loadPage.run();
        }
    }

    /** A join prefers its own site, and then the source with the fewest streams, since each has a link of its own. */
    private long rankSource(Member source) {
        if (resync != null || source.getSite() == topology.getSite()) {
            return -1;
        }
        return streams.countStreams(source.getMemberId());
    }

    /** A former voter that resyncs has no peers in the shard, and so no measurements. */
    private int getRoundTripMicros(Member source) {
        VoterSet voters = topology.findVoters(shard);
        return voters == null ? 0 : voters.getRoundTripMicros(topology.getSite(), source.getSite());
    }

    /**
     * Returns whether this node may decide that a group's rows are lost. Replicas would differ if two joining members
     * decided differently, so one at a time does, and only on listings from every member that may hold data. A
     * resync decides only if its sources are a majority, so that no recovery will. Each such node takes the latest rows.
     */
    private boolean canDeclareRowsLost(List<Integer> unansweredIds) {
        if (resync != null) {
            return unansweredIds.isEmpty()
                    && !getRecord().getIsRecovering()
                    && ShardRecords.countSources(getRecord(), listingsByMemberId::containsKey) + 1
                            >= ShardRecords.getMajority(getRecord());
        }
        int ownId = topology.getMemberId();
        return recoveryEpoch != 0
                && unansweredIds.isEmpty()
                && ShardRecords.streamJoinerIds(getRecord()).allMatch(memberId -> memberId >= ownId);
    }

    private void continuePage(CopyPage current) {
        CopyPage.Pull next = current.choosePull();
        if (resync != null) {
            resync.recordLostRows(shard, current.awaitsLostRows());
        }
        if (next != null && ++pullCount <= MAX_PULLS_PER_PAGE) {
            int sourceId = next.source().getMemberId();
            stream = streams.openStream(
                    sourceId, createRequest(sourceId), next.groups(), new PullListener(current, next.groups()));
        } else if (next != null || !current.canFinish()) {
            isRelisting = true;
            earlierStablePositions =
                    canDeclareRowsLost(listUnansweredSources()) ? current.collectStablePositions() : Map.of();
            ShardLearner learner = copier.findLearner(shard);
            if (learner != null) {
                learner.getCursors().clearCursors();
            }
            restartPage();
        } else {
            current.finishGroups(context.changeLog());
            isRelisting = false;
            if (resync != null && current.needsRepeatedResync()) {
                resync.requireRepeat();
            }
            if (!isPass()) {
                copier.recordForks(current.listForkedGroupIds());
            }
            releasePage();
            earlierStablePositions = Map.of();
            startKey = current.getNextKey();
            if (!startKey.isEmpty()) {
                startPage();
            } else if (isPass()) {
                copier.finishPass(shard);
            } else if (resync == null) {
                copier.finishCopy(shard, joinEpoch, maxLeaseNanos);
            } else {
                copier.removeCopy(shard);
                resync.finishShard(shard);
            }
        }
    }

    private final class PullListener implements InboundStreams.Listener {
        private final CopyPage pulledPage;
        private final Map<String, Long> basePositionsByGroupId = new HashMap<>();
        /** The groups that have received rows at their {@code base_position}, with that position. */
        private final ArrayDeque<Map.Entry<String, Long>> pendingReplays = new ArrayDeque<>();

        PullListener(CopyPage pulledPage, List<PulledGroup> groups) {
            this.pulledPage = pulledPage;
            groups.stream()
                    .filter(PulledGroup::hasBasePosition)
                    .forEach(group -> basePositionsByGroupId.put(group.getGroupId(), group.getBasePosition()));
        }

        @Override
        public void applyChunk(CopyChunk chunk, TransferChunk records) {
            context.replicaLog().logTransfer(records, pulledPage::getReplica);
            for (GroupRecord record : records.records()) {
                String groupId = record.getGroupId();
                if (record.hasMark()) {
                    pulledPage.ignorePulledSource(groupId);
                } else if (record.getSnapshotEffectsCount() > 0 && basePositionsByGroupId.containsKey(groupId)) {
                    pendingReplays.add(Map.entry(groupId, basePositionsByGroupId.remove(groupId)));
                }
            }
        }

        private void runUnlessBacklogged(Runnable action) {
            if (pulledPage.equals(page) && !deferIfBacklogged(() -> runUnlessBacklogged(action))) {
                action.run();
            }
        }

        @Override
        public void finishStream(boolean isComplete) {
            stream = null;
            if (isComplete) {
                continueReplay();
            } else {
                restartPage();
            }
        }

        private void continueReplay() {
            Map.Entry<String, Long> rows = pendingReplays.poll();
            if (rows == null) {
                continuePage(pulledPage);
                return;
            }
            String groupId = rows.getKey();
            NavigableMap<Long, GroupState> states =
                    new TreeMap<>(Map.of(rows.getValue(), pulledPage.getPulledState(groupId)));
            Consumer<Boolean> onFinished = isForked -> {
                if (isForked) {
                    pulledPage.ignorePulledSource(groupId);
                }
                runtime.timers().scheduleAfter(0, () -> runUnlessBacklogged(this::continueReplay));
            };
            new RowReplay(
                            context.rowFetcher().getReplayResources(),
                            pulledPage.getReplica(groupId),
                            states,
                            () -> !pulledPage.isReleased(),
                            onFinished)
                    .replayEntries();
        }
    }

    /** Resumes a deferred step, or repeats an overdue request. Called once per tick. */
    void retryStep() {
        Runnable step = deferredStep;
        long elapsedNanos = runtime.getNowNanos() - sentNanos;
        Intervals intervals = runtime.intervals();
        if (step != null) {
            deferredStep = null;
            step.run();
        } else if (page == null && elapsedNanos >= intervals.getAcceptTimeoutNanos()) {
            requestListings();
            comparePageIfListed(true);
        }
    }

    private boolean deferIfBacklogged(Runnable step) {
        boolean isBacklogged = streams.isBacklogged();
        if (isBacklogged) {
            deferredStep = step;
        }
        return isBacklogged;
    }

    private CopyRequest.Builder createRequest(int receiverId) {
        CopyRequest.Builder request = CopyRequest.newBuilder().setShard(shard).setRequestId(requestId);
        if (resync == null) {
            return request.setJoinEpoch(joinEpoch).setMinEpoch(recoveryEpoch);
        }
        // A source whose replica is unchanged since the cursor omits it, so only a full listing shows that rows are
        // lost.
        ResyncScope.Builder scope = resync.createScope(shard, receiverId);
        return request.setResyncScope(isRelisting ? scope.clearCursor() : scope)
                .setMinEpoch(getRecord().getEpoch());
    }

    private Shard getRecord() {
        return topology.getShardMap().getShards(shard);
    }
}
