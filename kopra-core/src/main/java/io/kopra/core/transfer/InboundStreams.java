package io.kopra.core.transfer;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.proto.CopyChunk;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.PullGroups;
import io.kopra.core.proto.PulledGroup;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.TransferChunk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The streams that this node receives. They share its memory, its bulk rate and the window of each source. */
public final class InboundStreams {
    public static final int MAX_CHUNK_BYTES = 256 << 10;

    private static final int MIN_CHUNK_BYTES = 128;
    /** A link drops frames when 16 MiB are queued, and large live entries share the bulk lane. */
    public static final long MAX_BYTES_PER_SOURCE = 12 << 20;

    /** The owner of a stream. It gets no call after {@link Stream#closeStream}. */
    public interface Listener {
        void applyChunk(CopyChunk chunk, TransferChunk records);

        /** The stream is closed. It is incomplete if the source has refused it or stopped answering. */
        void finishStream(boolean isComplete);
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final Messenger messenger;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final BiConsumer<Long, Runnable> pacer;
    private final ChunkReceiver.Budgets budgets;
    private final Map<Long, Stream> streamsByRequestId = new LinkedHashMap<>();
    private final Multiset<Integer> sourceIds = HashMultiset.create();

    /** {@code pacer} runs its action when a stream may go on after so many bytes. */
    public InboundStreams(
            NodeRuntime runtime,
            Topology topology,
            Messenger messenger,
            BatchWriter batches,
            ReplicaCache replicas,
            BiConsumer<Long, Runnable> pacer) {
        this.runtime = runtime;
        this.topology = topology;
        this.messenger = messenger;
        this.batches = batches;
        this.replicas = replicas;
        this.pacer = pacer;
        budgets = new ChunkReceiver.Budgets(
                new ByteBudget(runtime.getAccount(MemoryUse.RECEIVED_CHUNKS)),
                new ByteBudget(runtime.getAccount(MemoryUse.DECODED_CHUNKS)));
    }

    /** {@code request} has no id and no kind. */
    public Stream openStream(int sourceId, CopyRequest.Builder request, List<PulledGroup> groups, Listener listener) {
        Stream stream = new Stream(
                sourceId,
                request.setRequestId(runtime.requestIds().allocateId()).build(),
                groups,
                listener);
        streamsByRequestId.put(request.getRequestId(), stream);
        sourceIds.add(sourceId);
        stream.receiver.requestChunks();
        return stream;
    }

    public void handleReply(CopyReply reply) {
        Stream stream = streamsByRequestId.get(reply.getRequestId());
        if (stream != null && reply.hasChunk()) {
            stream.receiver.handleChunk(reply.getChunk());
        } else if (stream != null && reply.hasProgress() && !stream.receiver.tryHandleProgress(reply.getProgress())) {
            stream.endStream(false);
        }
    }

    /** Resumes the paused streams, and repeats overdue requests. Called once per tick. */
    public void retryStreams() {
        for (Stream stream : List.copyOf(streamsByRequestId.values())) {
            if (stream.isOpen()) {
                stream.retryStream();
            }
        }
    }

    public int countStreams(int sourceId) {
        return sourceIds.count(sourceId);
    }

    public boolean isUnreachable(int memberId) {
        Peer peer = topology.findPeer(memberId);
        return topology.findMember(memberId) == null || (peer != null && peer.isSilent());
    }

    /** A resync uses the disk reserve, because the node takes no deletes before it has ended. */
    public boolean isBacklogged() {
        return batches.isBacklogged() || replicas.isBacklogged() || (topology.isDiskVerified() && runtime.isDiskFull());
    }

    /** Covers decoded records until the store has them. */
    ByteBudget getDecodedBudget() {
        return budgets.decoded();
    }

    /** One stream from one source. */
    public final class Stream implements ChunkReceiver.Listener {
        private final int sourceId;
        private final CopyRequest request;
        private final Listener listener;
        private final ChunkReceiver receiver;
        private @Nullable Runnable pausedAction;

        private Stream(int sourceId, CopyRequest request, List<PulledGroup> groups, Listener listener) {
            this.sourceId = sourceId;
            this.request = request;
            this.listener = listener;
            receiver = new ChunkReceiver(runtime, batches, budgets, groups, this);
        }

        /** Also frees the source's memory. A second call has no effect. */
        public void closeStream() {
            if (isOpen()) {
                sendRequest(PullGroups.newBuilder().setIsCancelled(true));
                removeStream();
            }
        }

        private boolean isOpen() {
            return streamsByRequestId.containsKey(request.getRequestId());
        }

        private void removeStream() {
            streamsByRequestId.remove(request.getRequestId());
            sourceIds.remove(sourceId);
            receiver.closeReceiver();
        }

        @Override
        public void endStream(boolean isComplete) {
            if (isComplete) {
                removeStream();
            } else {
                closeStream();
            }
            listener.finishStream(isComplete);
        }

        private void retryStream() {
            Runnable action = pausedAction;
            pausedAction = null;
            if (action != null) {
                runUnlessBacklogged(action);
            } else if (!receiver.tryRepeatRequest(!isUnreachable(sourceId))) {
                endStream(false);
            }
        }

        /** Gives {@code pull} this stream's share of the bytes in flight, in at least two chunks. */
        @Override
        public void sendRequest(PullGroups.Builder pull) {
            long totalBytes = Math.min(
                    MAX_BYTES_PER_SOURCE * sourceIds.elementSet().size(),
                    runtime.settings().capacity().maxBufferedBytes() / 8);
            long windowBytes =
                    Math.min(totalBytes / sourceIds.size(), MAX_BYTES_PER_SOURCE / sourceIds.count(sourceId));
            int chunkBytes = Math.clamp(windowBytes / 2, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
            // Streams open in bursts, whose first would otherwise take the whole window.
            pull.setMaxBytes(chunkBytes)
                    .setWindow(pull.getChunkIndex() == 0 ? 2 : (int) Math.max(2, windowBytes / chunkBytes));
            NodeMessage.Builder message = NodeMessage.newBuilder();
            message.getMembershipBuilder().setCopyRequest(request.toBuilder().setPullGroups(pull));
            messenger.sendToMember(sourceId, Lane.BULK, message.build());
        }

        @Override
        public void applyChunk(CopyChunk chunk, TransferChunk records) {
            runtime.events().countEvents(EventCounts.Event.COPIED_BYTES, records.sizeBytes());
            listener.applyChunk(chunk, records);
        }

        /** A node that resyncs does not vote meanwhile, so it takes no tokens. */
        @Override
        public void awaitBandwidth(int byteCount, Runnable action) {
            pacer.accept(topology.isDiskVerified() ? byteCount : 0L, () -> runUnlessBacklogged(action));
        }

        private void runUnlessBacklogged(Runnable action) {
            if (isBacklogged()) {
                pausedAction = action;
            } else {
                action.run();
            }
        }
    }
}
