package io.kopra.core.membership.copy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.core.cluster.ReplyQueue;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.ChosenState;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.FallbackState;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.HeaderPage;
import io.kopra.core.proto.HistoryPoint;
import io.kopra.core.proto.ListHeaders;
import io.kopra.core.proto.ListedHeader;
import io.kopra.core.proto.ListingCursor;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.PulledGroup;
import io.kopra.core.proto.ResyncScope;
import io.kopra.core.proto.ResyncSummary;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaCodec;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Serves a shard to the members that join or resync it. It answers only once its adoption of the shard's epoch is durable,
 * so every vote that it will ever cast in an older epoch is in the answer.
 */
public final class CopySource {
    private final NodeRuntime runtime;
    private final Topology topology;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final ShardTerms terms;
    private final MembershipSender sender;

    private final LongSupplier maxLeaseNanos;
    private final Supplier<FallbackState> fallbackState;
    private final OutboundStreams streams;
    private final HeaderCheckpoints checkpoints;
    private final ResyncSummaries summaries;
    private final CommitFeeds feeds;
    private final ShardCleaner cleaner;
    private final long runId;

    public CopySource(
            CopyContext context,
            ShardCleaner cleaner,
            HeaderCheckpoints checkpoints,
            ReplyQueue replies,
            LongSupplier maxLeaseNanos,
            Supplier<FallbackState> fallbackState) {
        runtime = context.runtime();
        topology = context.topology();
        batches = context.batches();
        replicas = context.replicas();
        replicaLog = context.replicaLog();
        terms = context.localVoter().terms();
        sender = context.sender();
        runId = context.localVoter().runId();
        feeds = new CommitFeeds(runtime, topology, replicaLog, sender, replies);
        this.cleaner = cleaner;
        streams = new OutboundStreams(context, replies);
        this.maxLeaseNanos = maxLeaseNanos;
        this.fallbackState = fallbackState;
        this.checkpoints = checkpoints;
        summaries = new ResyncSummaries(
                runtime,
                topology,
                terms,
                sender,
                checkpoints,
                () -> ResyncSummary.newBuilder().setFallbackState(fallbackState.get()));
    }

    public void handleSummaryRequest(int memberId, ResyncScope scope) {
        summaries.handleRequest(memberId, scope);
    }

    public void handleRequest(Member member, CopyRequest request) {
        if (request.hasRowsGeneration()) {
            streams.pullGroups(member.getMemberId(), removeUnservedGroups(request));
        } else if (request.hasGetHeaders()) {
            readHeaders(request, reply -> sendReply(member.getMemberId(), reply));
        } else if (!request.hasPullCommits()) {
            handleLogRequest(member, request);
        } else if (topology.isDiskVerified()
                && ShardRecords.getSourceId(getShard(request), member.getSite()) == topology.getMemberId()) {
            feeds.handleRequest(member.getMemberId(), request);
        }
    }

    /** Answers a request with {@code get_headers}, unless this node is no source of its shard, or is busy. */
    public void readHeaders(CopyRequest request, Consumer<CopyReply.Builder> onReply) {
        List<String> groupIds = request.getGetHeaders().getGroupIdsList();
        if (!isCopySource(request) || replicas.isBacklogged()) {
            return;
        }
        replicas.withReplicas(groupIds, loaded -> {
            CopyReply.Builder reply = createReply(request);
            List<HistoryPoint> points = request.getGetHeaders().getPointsList();
            for (int index = 0; index < loaded.size(); index++) {
                Replica replica = loaded.get(index);
                GroupHeader.Builder header = ReplicaCodec.createHeader(replica, 0).toBuilder();
                if (index < points.size() && hasOtherTailEntry(replica, points.get(index))) {
                    header.setLastPosition(replica.getCommitPosition());
                }
                reply.getHeaderPageBuilder().addHeadersBuilder().setHeader(header);
            }
            if (isCopySource(request)) {
                onReply.accept(reply);
            }
        });
    }

    private static boolean hasOtherTailEntry(Replica replica, HistoryPoint point) {
        long position = point.getPosition();
        return position > replica.getCommitPosition()
                && position <= replica.getLastPosition()
                && HistoryChain.getHistoryId(position, replica.getStateAt(position)) != point.getHistoryId();
    }

    /** A source that waits for a generation answers too, since the map with that may need the requester's vote. */
    private boolean isCopySource(CopyRequest request) {
        return topology.isDiskVerified()
                && ShardRecords.streamCopySourceIds(getShard(request)).anyMatch(id -> id == topology.getMemberId());
    }

    /** The stream then ends at once, and its receiver asks another source. */
    private CopyRequest removeUnservedGroups(CopyRequest request) {
        Shard shard = getShard(request);
        boolean hasRows = topology.isDiskVerified()
                && ShardRecords.getGeneration(shard) == request.getRowsGeneration()
                && ShardRecords.streamRowSourceIds(shard).anyMatch(memberId -> memberId == topology.getMemberId());
        CopyRequest.Builder served = request.toBuilder();
        served.getPullGroupsBuilder()
                .clearGroups()
                .addAllGroups(Iterables.filter(
                        request.getPullGroups().getGroupsList(),
                        group -> hasRows && !topology.getGenerationGate().blocksGroup(group.getGroupId())));
        return served.build();
    }

    private void handleLogRequest(Member joiner, CopyRequest request) {
        ResyncScope scope = request.hasResyncScope()
                ? request.getResyncScope()
                : ResyncScope.newBuilder().setRunId(request.getCheckpointId()).build();
        if (request.hasResyncScope() && request.hasListHeaders() && !cleaner.isUsable(request.getShard())) {
            // The deletion of this learner's copy waits for a comparison with the requester.
            sendReply(joiner.getMemberId(), createReply(request).setHeaderPage(HeaderPage.getDefaultInstance()));
            return;
        }
        if (!isSourceFor(joiner, request)
                || checkpoints.deferUnlessStored(
                        scope, getShard(request).getEpoch(), () -> handleRequest(joiner, request))) {
            return;
        }
        if (request.hasListHeaders()) {
            listHeaders(joiner, request);
        } else if (request.getPullGroups().getGroupsList().stream().anyMatch(PulledGroup::hasChosenState)) {
            checkTails(joiner, request.toBuilder());
        } else {
            streams.pullGroups(joiner.getMemberId(), request);
        }
    }

    /** Compares each group's tail with its {@code chosen_state}, and then handles the request without those fields. */
    private void checkTails(Member joiner, CopyRequest.Builder request) {
        List<PulledGroup.Builder> groups = request.getPullGroupsBuilder().getGroupsBuilderList().stream()
                .filter(PulledGroup.Builder::hasChosenState)
                .toList();
        Set<String> uncheckedIds =
                groups.stream().map(PulledGroup.Builder::getGroupId).collect(Collectors.toCollection(HashSet::new));
        for (PulledGroup.Builder group : groups) {
            replicas.withReplica(group.getGroupId(), replica -> {
                discardTailIfSuperseded(replica, group.getChosenState());
                group.clearChosenState();
                if (uncheckedIds.remove(group.getGroupId()) && uncheckedIds.isEmpty()) {
                    handleRequest(joiner, request.build());
                }
            });
        }
    }

    /** A higher ballot has chosen a different entry. Every majority outranks this tail, but the survivors of one may not. */
    private void discardTailIfSuperseded(Replica replica, ChosenState chosen) {
        long position = chosen.getPosition();
        if (position > replica.getCommitPosition()
                && position <= replica.getLastPosition()
                && Ballots.isHigher(chosen.getPromisedBallot(), replica.getAcceptedBallot())
                && !replica.getStateAt(position).equals(chosen.getState())) {
            GroupRecord.Builder record = GroupRecord.newBuilder().setPromisedBallot(chosen.getPromisedBallot());
            record.getCopiedTailBuilder().setBallot(replica.getAcceptedBallot()).setFirstPosition(position);
            replicaLog.logRecord(replica, record);
        }
    }

    private boolean isSourceFor(Member joiner, CopyRequest request) {
        Shard shard = getShard(request);
        boolean isJoinCurrent =
                ShardRecords.getJoinEpoch(shard, joiner.getSite(), joiner.getMemberId()) == request.getJoinEpoch()
                        && (request.getJoinEpoch() != 0 || ShardRecords.isLearner(shard, joiner.getMemberId()));
        return (request.hasResyncScope() || (isJoinCurrent && topology.isDiskVerified()))
                && shard.getEpoch() >= request.getMinEpoch()
                && cleaner.isUsable(request.getShard())
                && (ShardRecords.streamCopySourceIds(shard).anyMatch(memberId -> memberId == topology.getMemberId())
                        || (request.hasResyncScope()
                                && ShardRecords.isKeptBy(shard, topology.getSite(), topology.getMemberId())));
    }

    private Shard getShard(CopyRequest request) {
        return topology.getShardMap().getShards(request.getShard());
    }

    private void listHeaders(Member joiner, CopyRequest request) {
        boolean isDiskVerified = request.hasResyncScope() ? topology.isHistoryVerified() : topology.isDiskVerified();
        ScopeIndex index = request.hasResyncScope()
                ? checkpoints.findScopeIndex(request.getResyncScope(), request.getShard(), request.getShard() + 1)
                : null;
        // Each later change of a group is stored with a higher sequence.
        ListingCursor cursor = ListingCursor.newBuilder()
                .setRunId(runId)
                .setSequence(batches.getWrittenSequence())
                .build();
        BiPredicate<ByteString, GroupHeader> filter = createFilter(request);
        runtime.queryStore(
                snapshot -> readHeaders(snapshot, request, filter, index).setCursor(cursor), page -> {
                    if (!isSourceFor(joiner, request)) {
                        return;
                    }
                    boolean isDurable = true;
                    for (ListedHeader.Builder listed : page.getHeadersBuilderList()) {
                        Replica cached = replicas.findReplica(listed.getGroupId());
                        if (cached != null) {
                            listed.setHeader(ReplicaCodec.createHeader(cached, 0));
                            isDurable &= replicaLog.isDurable(cached);
                        }
                    }
                    if (request.getShard() == ShardRecords.computeSystemShard(topology.getShardMap())) {
                        page.setFallbackState(fallbackState.get());
                    }
                    CopyReply.Builder reply = createReply(request)
                            .setHeaderPage(page.setMaxLeaseNanos(maxLeaseNanos.getAsLong())
                                    .setIsDiskVerified(isDiskVerified)
                                    .setAwaitsGeneration(
                                            topology.getGenerationGate().isGenerationRequired())
                                    .setTerms(terms.getTable()));
                    if (isDurable) {
                        sendReply(joiner.getMemberId(), reply);
                    } else {
                        batches.runAfterLazySync(() -> sendReply(joiner.getMemberId(), reply));
                    }
                });
    }

    private BiPredicate<ByteString, GroupHeader> createFilter(CopyRequest request) {
        ListHeaders list = request.getListHeaders();
        if (request.hasResyncScope()) {
            return (_, header) -> ResyncSummaries.isInScope(header, request.getResyncScope());
        } else if (list.getCursor().getRunId() != runId) {
            return (_, _) -> true;
        }
        ResyncScope scope = ResyncScope.newBuilder()
                .setCursor(list.getCursor().getSequence())
                .build();
        Set<Integer> hashes = new HashSet<>(list.getGroupHashesList());
        // A learner leaves the system group to its cutover.
        hashes.add(StoreKeys.computeHash(ShardRecords.SYSTEM_GROUP_ID));
        return (key, header) -> ResyncSummaries.isInScope(header, scope) || hashes.contains(StoreKeys.parseHash(key));
    }

    private static HeaderPage.Builder readHeaders(
            StoreSnapshot snapshot,
            CopyRequest request,
            BiPredicate<ByteString, GroupHeader> filter,
            @Nullable ScopeIndex index) {
        ListHeaders list = request.getListHeaders();
        HeaderPage.Builder page = HeaderPage.newBuilder();
        BiPredicate<ByteString, ByteString> visitor = (key, value) -> {
            if (page.getHeadersCount() == list.getLimit()) {
                page.setNextKey(key);
                return false;
            }
            GroupHeader header = StoredMessages.parseMessage(GroupHeader.parser(), value);
            if (filter.test(key, header)) {
                page.addHeadersBuilder().setGroupId(StoreKeys.parseGroupId(key)).setHeader(header);
            }
            return true;
        };
        if (index == null) {
            snapshot.scanRange(
                    Table.HEADERS,
                    list.getStartKey(),
                    StoreKeys.createShardKey(request.getShard() + 1),
                    false,
                    visitor::test);
        } else {
            index.scanHeaders(snapshot, request.getShard(), list.getStartKey(), visitor);
        }
        return page;
    }

    /** Frees the link of a member that has restarted from the chunks of its earlier process. */
    public void closeStreams(int memberId) {
        streams.closeStreams(memberId);
    }

    /** Closes the streams and feeds whose receiver has stopped asking. Called once per tick. */
    public void expireStreams() {
        feeds.expireFeeds();
        streams.expireStreams();
    }

    static CopyReply.Builder createReply(CopyRequest request) {
        return CopyReply.newBuilder().setShard(request.getShard()).setRequestId(request.getRequestId());
    }

    private void sendReply(int memberId, CopyReply.Builder reply) {
        sender.sendMessage(memberId, Lane.BULK, MembershipMessage.newBuilder().setCopyReply(reply));
    }
}
