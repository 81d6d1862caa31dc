package io.kopra.core.membership.copy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.CopyChunk;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.HeaderPage;
import io.kopra.core.proto.ListHeaders;
import io.kopra.core.proto.ListedHeader;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.PullGroups;
import io.kopra.core.proto.PulledGroup;
import io.kopra.core.proto.ResyncScope;
import io.kopra.core.proto.ResyncSummary;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaCodec;
import io.kopra.core.replica.ReplicaImage;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.runtime.RequestIds;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves a shard to the members that join or resync it. It answers only once its adoption of the shard's epoch is durable,
 * so every vote that it will ever cast in an older epoch is in the answer.
 */
public final class CopySource {
    private static final int MAX_STREAMS = 2048;
    private static final int STREAM_TIMEOUT_LEASES = 10;

    private record StreamKey(int memberId, int shard) {}

    private static final class OpenStream {
        final long requestId;
        final long streamId;
        final CopyStream records;

        /** Sent again if the receiver repeats its request. */
        final ArrayDeque<CopyChunk> unacknowledgedChunks = new ArrayDeque<>();

        int nextIndex;
        int windowEndIndex;
        boolean isReading;

        long lastRequestNanos;

        OpenStream(long requestId, long streamId, CopyStream records) {
            this.requestId = requestId;
            this.streamId = streamId;
            this.records = records;
        }
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final ShardTerms terms;
    private final MembershipSender sender;
    private final long maxLeaseNanos;
    private final Map<StreamKey, OpenStream> streams = new LinkedHashMap<>();
    private final HeaderCheckpoints checkpoints;
    private final ResyncSummaries summaries;

    public CopySource(
            NodeRuntime runtime,
            Topology topology,
            BatchWriter batches,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            ShardTerms terms,
            MembershipSender sender,
            long maxLeaseNanos,
            Supplier<ResyncSummary.Builder> summaryFactory) {
        this.runtime = runtime;
        this.topology = topology;
        this.batches = batches;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.terms = terms;
        this.sender = sender;
        this.maxLeaseNanos = maxLeaseNanos;
        checkpoints = new HeaderCheckpoints(topology, replicas);
        summaries = new ResyncSummaries(runtime, topology, terms, sender, checkpoints, summaryFactory);
    }

    public void handleSummaryRequest(int memberId, ResyncScope scope) {
        summaries.handleRequest(memberId, scope);
    }

    public void handleRequest(Member joiner, CopyRequest request) {
        if (!isSourceFor(joiner, request)
                || checkpoints.deferUnlessStored(
                        request.getResyncScope(), getShard(request).getEpoch(), () -> handleRequest(joiner, request))) {
            return;
        }
        if (request.hasListHeaders()) {
            listHeaders(joiner, request);
        } else {
            pullGroups(new StreamKey(joiner.getMemberId(), request.getShard()), request);
        }
    }

    private boolean isSourceFor(Member joiner, CopyRequest request) {
        Shard shard = getShard(request);
        boolean isJoinCurrent =
                ShardRecords.getJoinEpoch(shard, joiner.getSite(), joiner.getMemberId()) == request.getJoinEpoch();
        return (request.hasResyncScope() || (isJoinCurrent && topology.isDiskVerified()))
                && shard.getEpoch() >= request.getMinEpoch()
                && ShardRecords.streamCopySourceIds(shard).anyMatch(memberId -> memberId == topology.getMemberId());
    }

    private Shard getShard(CopyRequest request) {
        return topology.getShardMap().getShards(request.getShard());
    }

    private void listHeaders(Member joiner, CopyRequest request) {
        boolean isDiskVerified = topology.isDiskVerified();
        ScopeIndex index = request.hasResyncScope()
                ? checkpoints.findScopeIndex(request.getResyncScope(), request.getShard(), request.getShard() + 1)
                : null;
        runtime.queryStore(snapshot -> readHeaders(snapshot, request, index), page -> {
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
            CopyReply.Builder reply = createReply(request)
                    .setHeaderPage(page.setMaxLeaseNanos(maxLeaseNanos)
                            .setIsDiskVerified(isDiskVerified)
                            .setTerms(terms.getTable()));
            if (isDurable) {
                sendReply(joiner.getMemberId(), reply);
            } else {
                batches.runAfterLazySync(() -> sendReply(joiner.getMemberId(), reply));
            }
        });
    }

    private static HeaderPage.Builder readHeaders(
            StoreSnapshot snapshot, CopyRequest request, @Nullable ScopeIndex index) {
        ListHeaders list = request.getListHeaders();
        HeaderPage.Builder page = HeaderPage.newBuilder();
        BiPredicate<ByteString, ByteString> visitor = (key, value) -> {
            if (page.getHeadersCount() == list.getLimit()) {
                page.setNextKey(key);
                return false;
            }
            GroupHeader header = StoredMessages.parseMessage(GroupHeader.parser(), value);
            if (!request.hasResyncScope() || ResyncSummaries.isInScope(header, request.getResyncScope())) {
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

    private void pullGroups(StreamKey key, CopyRequest request) {
        PullGroups pull = request.getPullGroups();
        OpenStream stream = streams.get(key);
        if (stream != null && RequestIds.supersedesId(request.getRequestId(), stream.requestId) && !stream.isReading) {
            streams.remove(key);
            stream.records.close();
            stream = null;
        }
        if (stream == null && pull.getChunkIndex() == 0 && streams.size() < MAX_STREAMS) {
            stream = new OpenStream(
                    request.getRequestId(), runtime.requestIds().allocateId(), openStream(key.shard(), pull));
            streams.put(key, stream);
        }
        if (stream == null
                || stream.requestId != request.getRequestId()
                || (pull.getChunkIndex() > 0 && pull.getStreamId() != stream.streamId)) {
            return;
        }
        stream.lastRequestNanos = runtime.getNowNanos();
        stream.unacknowledgedChunks.removeIf(chunk -> chunk.getChunkIndex() < pull.getChunkIndex());
        if (pull.getIsRetry()) {
            stream.unacknowledgedChunks.forEach(
                    chunk -> sendReply(key.memberId(), createReply(request).setChunk(chunk)));
        }
        stream.windowEndIndex = Math.max(stream.windowEndIndex, pull.getChunkIndex() + pull.getWindow());
        readChunk(key, stream, request);
    }

    /** A group that is not cached has its latest state in the store, so the stream reads it without caching it. */
    private CopyStream openStream(int shard, PullGroups pull) {
        Map<String, ReplicaImage> cachedImages = new HashMap<>();
        for (PulledGroup group : pull.getGroupsList()) {
            Replica cached = replicas.findReplica(group.getGroupId());
            if (cached != null) {
                cachedImages.put(group.getGroupId(), new ReplicaImage(cached));
            }
        }
        StoreSnapshot snapshot = runtime.environment().storage().acquireSnapshot();
        int site = topology.getSite();
        return new CopyStream(
                snapshot,
                pull.getGroupsList(),
                groupId -> Objects.requireNonNullElseGet(
                        cachedImages.remove(groupId),
                        () -> new ReplicaImage(ReplicaCodec.loadReplica(snapshot, groupId, shard, site))));
    }

    private void readChunk(StreamKey key, OpenStream stream, CopyRequest request) {
        if (stream.isReading || stream.nextIndex >= stream.windowEndIndex) {
            return;
        }
        stream.isReading = true;
        runtime.environment()
                .workers()
                .submitJob(
                        () -> stream.records.readChunk(request.getPullGroups().getMaxBytes()), records -> {
                            CopyChunk chunk = records.setStreamId(stream.streamId)
                                    .setChunkIndex(stream.nextIndex++)
                                    .build();
                            stream.isReading = false;
                            stream.unacknowledgedChunks.add(chunk);
                            sendReply(key.memberId(), createReply(request).setChunk(chunk));
                            if (chunk.getIsLast()) {
                                streams.remove(key);
                                stream.records.close();
                            } else {
                                readChunk(key, stream, request);
                            }
                        });
    }

    /** Closes the streams whose receiver has stopped asking. Called once per tick. */
    public void expireStreams() {
        long cutoffNanos = runtime.getNowNanos()
                - STREAM_TIMEOUT_LEASES * runtime.intervals().leaseNanos();
        streams.values().removeIf(stream -> {
            boolean isExpired = !stream.isReading && stream.lastRequestNanos < cutoffNanos;
            if (isExpired) {
                stream.records.close();
            }
            return isExpired;
        });
    }

    private static CopyReply.Builder createReply(CopyRequest request) {
        return CopyReply.newBuilder().setShard(request.getShard()).setRequestId(request.getRequestId());
    }

    private void sendReply(int memberId, CopyReply.Builder reply) {
        sender.sendMessage(memberId, Lane.BULK, MembershipMessage.newBuilder().setCopyReply(reply));
    }
}
