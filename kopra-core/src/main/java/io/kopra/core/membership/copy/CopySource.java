package io.kopra.core.membership.copy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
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
import io.kopra.core.replica.NodeContext;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCodec;
import io.kopra.core.replica.ReplicaImage;
import io.kopra.core.replica.StoreKeys;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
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

        /** Sent again if the receiver repeats its request. Null while the next one is being read. */
        @Nullable
        CopyChunk lastChunk;

        long lastRequestNanos;

        OpenStream(long requestId, long streamId, CopyStream records) {
            this.requestId = requestId;
            this.streamId = streamId;
            this.records = records;
        }
    }

    private final NodeContext context;
    private final MembershipSender sender;
    private final long maxLeaseNanos;
    private final Map<StreamKey, OpenStream> streams = new LinkedHashMap<>();
    private final HeaderCheckpoints checkpoints;
    private final ResyncSummaries summaries;

    private long lastStreamId;

    public CopySource(
            NodeContext context,
            MembershipSender sender,
            long maxLeaseNanos,
            Supplier<ResyncSummary.Builder> summaryFactory) {
        this.context = context;
        this.sender = sender;
        this.maxLeaseNanos = maxLeaseNanos;
        checkpoints = new HeaderCheckpoints(context);
        summaries = new ResyncSummaries(context, sender, checkpoints, summaryFactory);
        lastStreamId = (long) context.incarnation() << 40;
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
        return (request.hasResyncScope() || (isJoinCurrent && context.topology().isDiskVerified()))
                && shard.getEpoch() >= request.getMinEpoch()
                && ShardRecords.streamCopySourceIds(shard)
                        .anyMatch(memberId -> memberId == context.topology().getMemberId());
    }

    private Shard getShard(CopyRequest request) {
        return context.topology().getShardMap().getShards(request.getShard());
    }

    private void listHeaders(Member joiner, CopyRequest request) {
        boolean isDiskVerified = context.topology().isDiskVerified();
        context.runtime().queryStore(snapshot -> readHeaders(snapshot, request), page -> {
            if (!isSourceFor(joiner, request)) {
                return;
            }
            boolean isDurable = true;
            for (ListedHeader.Builder listed : page.getHeadersBuilderList()) {
                Replica cached = context.replicas().findReplica(listed.getGroupId());
                if (cached != null) {
                    listed.setHeader(ReplicaCodec.createHeader(cached, 0));
                    isDurable &= context.replicaLog().isDurable(cached);
                }
            }
            CopyReply.Builder reply = createReply(request)
                    .setHeaderPage(page.setMaxLeaseNanos(maxLeaseNanos)
                            .setIsDiskVerified(isDiskVerified)
                            .setTerms(context.terms().getTable()));
            if (isDurable) {
                sendReply(joiner.getMemberId(), reply);
            } else {
                context.batches().runAfterLazySync(() -> sendReply(joiner.getMemberId(), reply));
            }
        });
    }

    private static HeaderPage.Builder readHeaders(StoreSnapshot snapshot, CopyRequest request) {
        ListHeaders list = request.getListHeaders();
        HeaderPage.Builder page = HeaderPage.newBuilder();
        ByteString endKey = StoreKeys.createShardKey(request.getShard() + 1);
        snapshot.scanRange(Table.HEADERS, list.getStartKey(), endKey, false, (key, value) -> {
            if (page.getHeadersCount() == list.getLimit()) {
                page.setNextKey(key);
                return false;
            }
            GroupHeader header = StoredMessages.parseMessage(GroupHeader.parser(), value);
            if (!request.hasResyncScope() || ResyncSummaries.isInScope(header, request.getResyncScope())) {
                page.addHeadersBuilder().setGroupId(StoreKeys.parseGroupId(key)).setHeader(header);
            }
            return true;
        });
        return page;
    }

    private void pullGroups(StreamKey key, CopyRequest request) {
        PullGroups pull = request.getPullGroups();
        OpenStream stream = streams.get(key);
        if (stream != null && stream.requestId < request.getRequestId() && stream.lastChunk != null) {
            streams.remove(key);
            stream.records.close();
            stream = null;
        }
        if (stream == null) {
            if (pull.getChunkIndex() == 0 && streams.size() < MAX_STREAMS) {
                stream = new OpenStream(request.getRequestId(), ++lastStreamId, openStream(key.shard(), pull));
                streams.put(key, stream);
                readChunk(key, stream, request);
            }
        } else if (stream.requestId == request.getRequestId() && stream.lastChunk != null) {
            if (pull.getChunkIndex() == stream.lastChunk.getChunkIndex()) {
                sendReply(key.memberId(), createReply(request).setChunk(stream.lastChunk));
            } else if (pull.getChunkIndex() == stream.lastChunk.getChunkIndex() + 1
                    && pull.getStreamId() == stream.streamId) {
                readChunk(key, stream, request);
            }
        }
    }

    /** A group that is not cached has its latest state in the store, so the stream reads it without caching it. */
    private CopyStream openStream(int shard, PullGroups pull) {
        Map<String, ReplicaImage> cachedImages = new HashMap<>();
        for (PulledGroup group : pull.getGroupsList()) {
            Replica cached = context.replicas().findReplica(group.getGroupId());
            if (cached != null) {
                cachedImages.put(group.getGroupId(), new ReplicaImage(cached));
            }
        }
        StoreSnapshot snapshot = context.runtime().environment().storage().acquireSnapshot();
        int site = context.getSite();
        return new CopyStream(
                snapshot,
                pull.getGroupsList(),
                groupId -> Objects.requireNonNullElseGet(
                        cachedImages.remove(groupId),
                        () -> new ReplicaImage(ReplicaCodec.loadReplica(snapshot, groupId, shard, site))));
    }

    private void readChunk(StreamKey key, OpenStream stream, CopyRequest request) {
        PullGroups pull = request.getPullGroups();
        stream.lastChunk = null;
        context.runtime()
                .environment()
                .workers()
                .submitJob(() -> stream.records.readChunk(pull.getMaxBytes()), chunk -> {
                    stream.lastChunk = chunk.setStreamId(stream.streamId)
                            .setChunkIndex(pull.getChunkIndex())
                            .build();
                    stream.lastRequestNanos = context.getNowNanos();
                    sendReply(key.memberId(), createReply(request).setChunk(stream.lastChunk));
                    if (chunk.getIsLast()) {
                        streams.remove(key);
                        stream.records.close();
                    }
                });
    }

    /** Closes the streams whose receiver has stopped asking. Called once per tick. */
    public void expireStreams() {
        long cutoffNanos = context.getNowNanos()
                - STREAM_TIMEOUT_LEASES * context.getIntervals().leaseNanos();
        streams.values().removeIf(stream -> {
            boolean isExpired = stream.lastChunk != null && stream.lastRequestNanos < cutoffNanos;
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
