package io.kopra.core.membership.copy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.core.catchup.SnapshotSender;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.CopiedRecords;
import io.kopra.core.proto.CopyChunk;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.ListHeaders;
import io.kopra.core.proto.PullGroups;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The copy of one shard to this node, a page at a time. One request is in flight, so the receiver sets the pace. */
final class ShardCopy {
    /** A page that needs more pulls was listed too long ago, or a source cannot give what its header showed. */
    private static final int MAX_PULLS_PER_PAGE = 12;

    private static final int MAX_CHUNK_ATTEMPTS = 4;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final ShardTerms terms;
    private final ShardCopier copier;
    private final int shard;
    private final long joinEpoch;

    /** Null in a join. */
    private final @Nullable Resync resync;

    private final Map<Integer, CopyPage.Listing> listingsByMemberId = new TreeMap<>();

    /** The sites whose listing has all of their votes. Decided on arrival, because a site's member may change later. */
    private int completeSites;

    /** The shard's epoch when the page was started, if the shard was in a recovery; otherwise 0. */
    private long recoveryEpoch;
    /** In a recovery, the stable positions in an earlier listing of this page that did not yield all rows. */
    private Map<String, Long> earlierStablePositions = Map.of();

    private ByteString startKey;
    private long requestId;
    private long sentNanos;
    private long maxLeaseNanos;

    /** Null while the next page is being listed. */
    private @Nullable CopyPage page;

    /** The request for the next chunk, if one is expected. */
    private PullGroups.@Nullable Builder pull;

    private int sourceId;
    private int pullCount;
    private int attemptCount;

    /** The step that waits for the disk, or for the next tick. */
    private @Nullable Runnable deferredStep;

    ShardCopy(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            BatchWriter batches,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            ShardTerms terms,
            ShardCopier copier,
            int shard,
            long joinEpoch,
            @Nullable Resync resync) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.batches = batches;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.terms = terms;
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
        page = null;
        pull = null;
        requestId = 0;
    }

    void startPage() {
        deferredStep = null;
        if (deferIfBacklogged(this::startPage)) {
            return;
        }
        requestId = copier.createRequestId();
        recoveryEpoch = getRecoveryEpoch();
        listingsByMemberId.clear();
        completeSites = 0;
        pullCount = 0;
        requestListings();
        comparePageIfListed(false);
    }

    private void restartPage() {
        releasePage();
        deferredStep = this::startPage;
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
        ListHeaders.Builder list =
                ListHeaders.newBuilder().setStartKey(startKey).setLimit(copier.getPageGroupCount());
        listUnansweredSources()
                .forEach(memberId ->
                        copier.sendRequest(memberId, createRequest(memberId).setListHeaders(list)));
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

    void handleReply(Member source, CopyReply reply) {
        if (reply.getRequestId() != requestId) {
            return;
        }
        if (reply.hasHeaderPage() && page == null) {
            boolean isVoter = ShardRecords.getVoterId(getRecord(), source.getSite()) == source.getMemberId();
            boolean isSource = ShardRecords.getSourceId(getRecord(), source.getSite()) == source.getMemberId();
            if (reply.getHeaderPage().getIsDiskVerified() && (recoveryEpoch == 0 || isSource)) {
                completeSites |= SiteSets.of(source.getSite());
            }
            listingsByMemberId.putIfAbsent(
                    source.getMemberId(), new CopyPage.Listing(source, isVoter, reply.getHeaderPage()));
            maxLeaseNanos = Math.max(maxLeaseNanos, reply.getHeaderPage().getMaxLeaseNanos());
            terms.mergeTerms(reply.getHeaderPage().getTerms());
            comparePageIfListed(false);
        } else if (reply.hasChunk() && page != null && pull != null) {
            applyChunk(page, pull, reply.getChunk());
        }
    }

    /** A majority is enough. Waiting for the other live sources saves listing every group to them. */
    private void comparePageIfListed(boolean isOverdue) {
        Shard record = getRecord();
        List<Integer> unansweredIds = listUnansweredSources();
        boolean canGiveUpRows = canGiveUpRows(unansweredIds);
        if (isOverdue && resync != null) {
            unansweredIds.forEach(copier::recordSilentSource);
        }
        boolean needsMajority = !canGiveUpRows && (resync == null || !unansweredIds.isEmpty());
        if (needsMajority && SiteSets.countSites(completeSites) < ShardRecords.getMajority(record)) {
            return;
        }
        if (isOverdue) {
            unansweredIds.forEach(copier::recordSilentSource);
        } else if (!unansweredIds.stream().allMatch(copier::isSilentSource)) {
            return;
        }
        List<CopyPage.Listing> listings = listingsByMemberId.values().stream()
                .sorted(Comparator.comparingInt(listing -> getRoundTripMicros(listing.source())))
                .toList();
        CopyPage listedPage = new CopyPage(
                runtime,
                topology,
                localVoter,
                replicas,
                replicaLog,
                shard,
                listings,
                canGiveUpRows ? earlierStablePositions : Map.of());
        if (resync != null) {
            listedPage.allowMissingRows();
        }
        page = listedPage;
        listedPage.loadReplicas(() -> continuePage(listedPage));
    }

    /** A former voter that resyncs has no peers in the shard, and so no measurements. */
    private int getRoundTripMicros(Member source) {
        VoterSet voters = topology.findVoters(shard);
        return voters == null ? 0 : voters.getRoundTripMicros(topology.getSite(), source.getSite());
    }

    /**
     * Returns whether this node may decide that a group's rows are lost. Replicas would differ if two joining members
     * decided differently, so one at a time does, and only on listings from every member that may hold data.
     */
    private boolean canGiveUpRows(List<Integer> unansweredIds) {
        int ownId = topology.getMemberId();
        return recoveryEpoch != 0
                && unansweredIds.isEmpty()
                && ShardRecords.streamJoinerIds(getRecord()).allMatch(memberId -> memberId >= ownId);
    }

    private void continuePage(CopyPage current) {
        CopyPage.Pull next = current.choosePull();
        if (next != null && ++pullCount <= MAX_PULLS_PER_PAGE) {
            requestId = copier.createRequestId();
            sourceId = next.source().getMemberId();
            attemptCount = 0;
            requestChunk(PullGroups.newBuilder().addAllGroups(next.groups()));
        } else if (next != null || !current.canFinish()) {
            earlierStablePositions =
                    canGiveUpRows(listUnansweredSources()) ? current.collectStablePositions() : Map.of();
            restartPage();
        } else {
            current.finishGroups(copier.getChangeLog());
            releasePage();
            earlierStablePositions = Map.of();
            startKey = current.getNextKey();
            if (!startKey.isEmpty()) {
                startPage();
            } else if (resync == null) {
                copier.finishCopy(shard, joinEpoch, maxLeaseNanos);
            } else {
                copier.removeCopy(shard);
                resync.finishShard(shard);
            }
        }
    }

    private void requestChunk(PullGroups.Builder request) {
        if (!deferIfBacklogged(() -> requestChunk(request))) {
            pull = request.setMaxBytes(copier.getChunkBytes());
            sentNanos = runtime.getNowNanos();
            copier.sendRequest(sourceId, createRequest(sourceId).setPullGroups(request));
        }
    }

    private void applyChunk(CopyPage current, PullGroups.Builder request, CopyChunk chunk) {
        if (chunk.getChunkIndex() != request.getChunkIndex()
                || chunk.getChecksum() != SnapshotSender.computeChecksum(chunk.getRecords())) {
            return;
        }
        pull = null;
        deferredStep = null;
        attemptCount = 0;
        runtime.events()
                .countEvents(EventCounts.Event.COPIED_BYTES, chunk.getRecords().size());
        StoredMessages.parseMessage(CopiedRecords.parser(), chunk.getRecords())
                .getRecordsList()
                .forEach(current::applyRecord);
        if (chunk.getIsLast()) {
            continuePage(current);
        } else {
            requestChunk(
                    PullGroups.newBuilder().setStreamId(chunk.getStreamId()).setChunkIndex(chunk.getChunkIndex() + 1));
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
        } else if (page == null && elapsedNanos >= intervals.getSettleNanos()) {
            requestListings();
            comparePageIfListed(true);
        } else if (pull != null && elapsedNanos >= (1 + attemptCount) * intervals.leaseNanos()) {
            if (++attemptCount < MAX_CHUNK_ATTEMPTS && !copier.isUnreachable(sourceId)) {
                requestChunk(pull);
            } else {
                restartPage();
            }
        }
    }

    private boolean deferIfBacklogged(Runnable step) {
        boolean isBacklogged = batches.isBacklogged() || replicas.isBacklogged() || runtime.isDiskFull();
        if (isBacklogged) {
            deferredStep = step;
        }
        return isBacklogged;
    }

    private CopyRequest.Builder createRequest(int receiverId) {
        CopyRequest.Builder request = CopyRequest.newBuilder().setShard(shard).setRequestId(requestId);
        return resync == null
                ? request.setJoinEpoch(joinEpoch).setMinEpoch(recoveryEpoch)
                : request.setResyncScope(resync.createScope(shard, receiverId))
                        .setMinEpoch(getRecord().getEpoch());
    }

    private Shard getRecord() {
        return topology.getShardMap().getShards(shard);
    }
}
