package io.kopra.core.membership.copy;

import io.kopra.api.Limits;
import io.kopra.core.cluster.ReplyQueue;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.proto.CopyChunk;
import io.kopra.core.proto.CopyProgress;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.PullGroups;
import io.kopra.core.proto.PulledGroup;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaImage;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.runtime.RequestIds;
import io.kopra.core.transfer.InboundStreams;
import io.kopra.core.wire.TransferChunk;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The sending ends of this node's streams. Each reads a {@link CopyStream} within its receiver's window, and resends lost chunks. */
final class OutboundStreams {
    private static final int MAX_STREAMS = 2048;
    private static final int STREAM_TIMEOUT_LEASES = 10;

    /** After a chunk's acknowledgement, its receiver has this long to fetch the entries that it has missed meanwhile. */
    private static final int TRIM_HOLD_LEASES = 2;

    /** A large read may find only small entries, and no other read runs beside it. */
    private static final int LARGE_READ_BYTES = 1 << 20;

    /** A member has one stream of logs for each shard, whose {@code rowsRequestId} is 0. */
    private record StreamKey(int memberId, int shard, long rowsRequestId) {}

    private record ChunkKey(long streamId, int chunkIndex) {}

    /** {@code permit} holds the chunk's size before compression, which is what the receiver needs for it. */
    private record SentChunk(
            CopyChunk chunk, ReplyQueue.Permit permit, ByteBudget.Reservation window, TrimHolds trimHolds) {}

    private static final class OpenStream {
        final long requestId;
        final long streamId;
        final CopyStream records;

        /** Sent again if the receiver repeats its request. */
        final ArrayDeque<SentChunk> unacknowledgedChunks = new ArrayDeque<>();

        @Nullable
        String unfinishedGroupId;

        int nextIndex;
        int windowEndIndex;
        /** A read waits for its permit, or runs. */
        boolean isReading;

        boolean isOnWorker;
        boolean hasSentLastChunk;
        boolean isClosed;

        long lastRequestNanos;

        OpenStream(long requestId, long streamId, CopyStream records) {
            this.requestId = requestId;
            this.streamId = streamId;
            this.records = records;
        }
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final ReplicaCache replicas;
    private final MembershipSender sender;
    private final ReplyQueue replies;
    private final Map<StreamKey, OpenStream> streams = new LinkedHashMap<>();
    private final Map<Integer, ByteBudget> rowWindowsByMemberId = new HashMap<>();

    OutboundStreams(CopyContext context, ReplyQueue replies) {
        runtime = context.runtime();
        topology = context.topology();
        replicas = context.replicas();
        sender = context.sender();
        this.replies = replies;
    }

    void pullGroups(int memberId, CopyRequest request) {
        StreamKey key =
                new StreamKey(memberId, request.getShard(), request.hasRowsGeneration() ? request.getRequestId() : 0);
        PullGroups pull = request.getPullGroups();
        OpenStream stream = streams.get(key);
        if (pull.getIsCancelled()) {
            if (stream != null && stream.requestId == request.getRequestId()) {
                closeStream(key, stream);
            }
            return;
        }
        if (stream != null && RequestIds.supersedesId(request.getRequestId(), stream.requestId)) {
            closeStream(key, stream);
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
            if (pull.getRequestsProgress()) {
                sendReply(
                        key.memberId(), CopySource.createReply(request).setProgress(CopyProgress.getDefaultInstance()));
            }
            return;
        }
        stream.lastRequestNanos = runtime.getNowNanos();
        releaseChunks(stream, pull.getChunkIndex());
        if (stream.hasSentLastChunk && stream.unacknowledgedChunks.isEmpty()) {
            closeStream(key, stream);
            return;
        }
        if (pull.getIsRetry()) {
            stream.unacknowledgedChunks.forEach(sent ->
                    sendReply(key.memberId(), CopySource.createReply(request).setChunk(sent.chunk())));
        }
        if (pull.getRequestsProgress()) {
            sendProgress(key.memberId(), stream, request);
        }
        stream.windowEndIndex = Math.max(stream.windowEndIndex, pull.getChunkIndex() + pull.getWindow());
        readChunk(key, stream, request);
    }

    /** The live lane shows at once that the stream is open. The bulk lane shows, after its queue, which chunks are lost. */
    private void sendProgress(int memberId, OpenStream stream, CopyRequest request) {
        CopyProgress progress =
                CopyProgress.newBuilder().setStreamId(stream.streamId).build();
        sender.sendMessage(
                memberId,
                Lane.LIVE,
                MembershipMessage.newBuilder()
                        .setCopyReply(CopySource.createReply(request).setProgress(progress)));
        if (!stream.unacknowledgedChunks.isEmpty()) {
            sendReply(
                    memberId,
                    CopySource.createReply(request)
                            .setProgress(progress.toBuilder().setSentChunkCount(stream.nextIndex)));
        }
    }

    private void releaseChunks(OpenStream stream, int endIndex) {
        while (!stream.unacknowledgedChunks.isEmpty()
                && stream.unacknowledgedChunks.element().chunk().getChunkIndex() < endIndex) {
            SentChunk sent = stream.unacknowledgedChunks.remove();
            sent.permit().retainBytes(0);
            sent.window().releaseBytes();
            runtime.timers()
                    .scheduleAfter(TRIM_HOLD_LEASES * runtime.intervals().leaseNanos(), sent.trimHolds()::releaseHolds);
        }
    }

    private void closeStream(StreamKey key, OpenStream stream) {
        streams.remove(key);
        stream.isClosed = true;
        if (!stream.isOnWorker && !stream.hasSentLastChunk) {
            stream.records.close();
        }
        releaseChunks(stream, Integer.MAX_VALUE);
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
                        cachedImages.remove(groupId), () -> ReplicaImage.loadImage(snapshot, groupId, shard, site)));
    }

    private void readChunk(StreamKey key, OpenStream stream, CopyRequest request) {
        if (stream.isReading
                || stream.isClosed
                || stream.hasSentLastChunk
                || stream.nextIndex >= stream.windowEndIndex) {
            return;
        }
        stream.isReading = true;
        getWindow(key)
                .reserveBytes(
                        key.rowsRequestId() == 0 ? 0 : Limits.MAX_VALUE_BYTES,
                        window -> submitRead(key, stream, request, window));
    }

    /**
     * Returns the budget of the unacknowledged rows for one member. A chunk ends only after a whole row, so the windows of its many
     * streams give no bound. Streams of logs reserve nothing, in a budget of their own, and so never wait for rows.
     */
    private ByteBudget getWindow(StreamKey key) {
        return key.rowsRequestId() == 0
                ? new ByteBudget(0)
                : rowWindowsByMemberId.computeIfAbsent(
                        key.memberId(),
                        _ -> new ByteBudget(Math.clamp(
                                runtime.settings().capacity().maxBufferedBytes() / 16,
                                2L * Limits.MAX_VALUE_BYTES,
                                InboundStreams.MAX_BYTES_PER_SOURCE)));
    }

    private void submitRead(StreamKey key, OpenStream stream, CopyRequest request, ByteBudget.Reservation window) {
        boolean isLargeRead = stream.records.needsLargeRead();
        int maxBytes = isLargeRead
                ? LARGE_READ_BYTES
                : Math.min(request.getPullGroups().getMaxBytes(), InboundStreams.MAX_CHUNK_BYTES);
        replies.submitRequest(
                key.memberId(),
                new ReplyQueue.Request(
                        new ChunkKey(stream.streamId, stream.nextIndex),
                        maxBytes + (isLargeRead ? ReplyQueue.LARGE_ITEM_BYTES : Limits.MAX_VALUE_BYTES),
                        ReplyQueue.COMPRESSION_COPY_COUNT,
                        permit -> {
                            if (stream.isClosed) {
                                permit.retainBytes(0);
                                window.releaseBytes();
                                return;
                            }
                            stream.isOnWorker = true;
                            runtime.environment()
                                    .workers()
                                    .submitJob(() -> stream.records.readChunk(maxBytes, isLargeRead), records -> {
                                        finishRead(key, stream, request, permit, records.orElse(null));
                                        window.releaseBytes();
                                    });
                        },
                        () -> runtime.timers().scheduleAfter(runtime.intervals().getLingerNanos(), () -> {
                            window.releaseBytes();
                            stream.isReading = false;
                            readChunk(key, stream, request);
                        })));
    }

    private void finishRead(
            StreamKey key,
            OpenStream stream,
            CopyRequest request,
            ReplyQueue.Permit permit,
            CopyChunk.@Nullable Builder records) {
        stream.isOnWorker = false;
        stream.isReading = false;
        if (records == null || stream.isClosed) {
            permit.retainBytes(0);
        } else {
            CopyChunk chunk = records.setStreamId(stream.streamId)
                    .setChunkIndex(stream.nextIndex++)
                    .build();
            stream.hasSentLastChunk = chunk.getIsLast();
            long recordBytes = TransferChunk.measureRecords(chunk.getRecords());
            TrimHolds trimHolds = new TrimHolds(replicas);
            trimHolds.addGroup(stream.unfinishedGroupId);
            stream.unfinishedGroupId = stream.records.findUnfinishedGroupId();
            trimHolds.addGroup(stream.unfinishedGroupId);
            stream.unacknowledgedChunks.add(
                    new SentChunk(chunk, permit, getWindow(key).chargeBytes(recordBytes), trimHolds));
            sendReply(key.memberId(), CopySource.createReply(request).setChunk(chunk));
            permit.retainBytes(recordBytes);
        }
        if (stream.isClosed || stream.hasSentLastChunk) {
            stream.records.close();
        }
        readChunk(key, stream, request);
    }

    /** Frees the link of a member that has restarted from the chunks of its earlier process. */
    void closeStreams(int memberId) {
        for (StreamKey key : List.copyOf(streams.keySet())) {
            if (key.memberId() == memberId) {
                closeStream(key, Objects.requireNonNull(streams.get(key)));
            }
        }
    }

    /** Closes the streams whose receiver has stopped asking. Called once per tick. */
    void expireStreams() {

        long cutoffNanos = runtime.getNowNanos()
                - STREAM_TIMEOUT_LEASES * runtime.intervals().leaseNanos();
        for (StreamKey key : List.copyOf(streams.keySet())) {
            OpenStream stream = Objects.requireNonNull(streams.get(key));
            if (stream.lastRequestNanos < cutoffNanos) {
                closeStream(key, stream);
            }
        }
    }

    private void sendReply(int memberId, CopyReply.Builder reply) {
        sender.sendMessage(memberId, Lane.BULK, MembershipMessage.newBuilder().setCopyReply(reply));
    }
}
