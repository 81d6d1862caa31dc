package io.kopra.core.membership.copy;

import io.kopra.core.proto.CopyChunk;
import io.kopra.core.proto.PullGroups;
import io.kopra.core.proto.PulledGroup;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.TransferChunk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The receiving end of one {@link CopyStream}. It decodes the chunks on workers, and acknowledges them at the bulk rate. */
final class ChunkReceiver {
    private static final int MAX_ATTEMPTS = 4;

    interface Listener {
        void sendRequest(PullGroups.Builder request);

        void applyChunk(TransferChunk chunk);

        /** Runs {@code action} when the stream may go on after {@code chunk}. */
        void awaitBandwidth(TransferChunk chunk, Runnable action);

        void finishStream();
    }

    private final NodeRuntime runtime;
    private final List<PulledGroup> groups;
    private final Listener listener;
    private final Map<Integer, CopyChunk> chunksByIndex = new HashMap<>();

    /** A repeated request may open another stream, from another moment. All applied chunks are from one. */
    private long streamId;

    private int nextIndex;
    private int attemptCount;
    private long sentNanos;
    private boolean isApplying;
    private boolean isClosed;

    ChunkReceiver(NodeRuntime runtime, List<PulledGroup> groups, Listener listener) {
        this.runtime = runtime;
        this.groups = groups;
        this.listener = listener;
    }

    void requestChunks() {
        sentNanos = runtime.getNowNanos();
        listener.sendRequest(PullGroups.newBuilder()
                .addAllGroups(nextIndex == 0 ? groups : List.of())
                .setStreamId(streamId)
                .setChunkIndex(nextIndex)
                .setIsRetry(attemptCount > 0));
    }

    /** The listener gets no further call. */
    void closeReceiver() {
        isClosed = true;
    }

    void handleChunk(CopyChunk chunk) {
        if ((streamId == 0 || streamId == chunk.getStreamId())
                && chunk.getChunkIndex() >= nextIndex
                && chunk.getChecksum() == TransferChunk.computeChecksum(chunk.getRecords())) {
            streamId = chunk.getStreamId();
            chunksByIndex.put(chunk.getChunkIndex(), chunk);
            decodeNextChunk();
        }
    }

    private void decodeNextChunk() {
        CopyChunk chunk = isApplying ? null : chunksByIndex.remove(nextIndex);
        if (chunk == null) {
            return;
        }
        isApplying = true;
        nextIndex++;
        attemptCount = 0;
        runtime.environment().workers().submitJob(() -> TransferChunk.decodeFrame(chunk.getRecords()), decoded -> {
            if (!isClosed) {
                listener.applyChunk(decoded);
                listener.awaitBandwidth(decoded, () -> finishChunk(chunk.getIsLast()));
            }
        });
    }

    private void finishChunk(boolean isLast) {
        if (isClosed) {
            return;
        }
        if (isLast) {
            listener.finishStream();
        } else {
            isApplying = false;
            requestChunks();
            decodeNextChunk();
        }
    }

    /** Repeats an overdue request, or returns false if the stream should be given up instead. */
    boolean tryRepeatRequest(boolean isSourceReachable) {
        if (isApplying
                || runtime.getNowNanos() - sentNanos
                        < (1 + attemptCount) * runtime.intervals().leaseNanos()) {
            return true;
        }
        if (++attemptCount == MAX_ATTEMPTS || !isSourceReachable) {
            return false;
        }
        if (nextIndex == 0) {
            streamId = 0;
            chunksByIndex.clear();
        }
        requestChunks();
        return true;
    }
}
