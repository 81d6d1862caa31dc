package io.kopra.core.transfer;

import io.kopra.core.proto.CopyChunk;
import io.kopra.core.proto.CopyProgress;
import io.kopra.core.proto.PullGroups;
import io.kopra.core.proto.PulledGroup;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.TransferChunk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The receiving end of one {@link CopyStream}. It decodes the chunks on workers, and acknowledges them at the bulk rate. */
final class ChunkReceiver {
    private static final int MAX_ATTEMPTS = 4;

    /**
     * Shared by the streams of a node.
     *
     * @param received covers compressed chunks until they are decoded. A chunk that arrives when it is exhausted is dropped.
     * @param decoded covers their records until the store has them
     */
    record Budgets(ByteBudget received, ByteBudget decoded) {}

    private record ReceivedChunk(CopyChunk chunk, ByteBudget.Reservation reservation) {}

    interface Listener {
        void sendRequest(PullGroups.Builder request);

        void applyChunk(CopyChunk chunk, TransferChunk records);

        /** Runs {@code action} when the stream may go on after a chunk of {@code byteCount} bytes. */
        void awaitBandwidth(int byteCount, Runnable action);

        void endStream(boolean isComplete);
    }

    private final NodeRuntime runtime;
    private final BatchWriter batches;
    private final Budgets budgets;
    private final List<PulledGroup> groups;
    private final Listener listener;
    private final Map<Integer, ReceivedChunk> chunksByIndex = new HashMap<>();

    /** A repeated request may open another stream, from another moment. All applied chunks are from one. */
    private long streamId;

    private int nextIndex;
    private int attemptCount;
    private long sentNanos;
    private boolean isApplying;
    private boolean isClosed;

    ChunkReceiver(
            NodeRuntime runtime, BatchWriter batches, Budgets budgets, List<PulledGroup> groups, Listener listener) {
        this.runtime = runtime;
        this.batches = batches;
        this.budgets = budgets;
        this.groups = groups;
        this.listener = listener;
    }

    void requestChunks() {
        sendRequest(PullGroups.newBuilder());
    }

    private void sendRequest(PullGroups.Builder request) {
        sentNanos = runtime.getNowNanos();
        listener.sendRequest(request.addAllGroups(nextIndex == 0 ? groups : List.of())
                .setStreamId(streamId)
                .setChunkIndex(nextIndex));
    }

    /** The listener gets no further call. */
    void closeReceiver() {
        isClosed = true;
        discardChunks();
    }

    private void discardChunks() {
        chunksByIndex.values().forEach(received -> received.reservation().releaseBytes());
        chunksByIndex.clear();
    }

    void handleChunk(CopyChunk chunk) {
        if ((streamId != 0 && streamId != chunk.getStreamId())
                || chunk.getChunkIndex() < nextIndex
                || chunksByIndex.containsKey(chunk.getChunkIndex())
                || !isIntact(chunk)) {
            return;
        }
        if (budgets.received().isExhausted()) {
            // Later chunks must not keep the memory that the one before them needs.
            if (chunk.getChunkIndex() == nextIndex) {
                discardChunks();
            }
            return;
        }
        streamId = chunk.getStreamId();
        chunksByIndex.put(
                chunk.getChunkIndex(),
                new ReceivedChunk(chunk, budgets.received().chargeBytes(chunk.getSerializedSize())));
        decodeNextChunk();
    }

    static boolean isIntact(CopyChunk chunk) {
        return !chunk.getRecords().isEmpty()
                && chunk.getChecksum() == TransferChunk.computeChecksum(chunk.getRecords());
    }

    /** Asks for the chunks that are lost, or returns false if the source has closed the stream. */
    boolean tryHandleProgress(CopyProgress progress) {
        if (progress.getStreamId() == 0) {
            return isApplying;
        }
        attemptCount = 0;
        if (!isApplying && nextIndex < progress.getSentChunkCount()) {
            sendRequest(PullGroups.newBuilder().setIsRetry(true));
        }
        return true;
    }

    private void decodeNextChunk() {
        ReceivedChunk received = isApplying ? null : chunksByIndex.remove(nextIndex);
        if (received == null) {
            return;
        }
        isApplying = true;
        nextIndex++;
        attemptCount = 0;
        CopyChunk chunk = received.chunk();
        budgets.decoded()
                .reserveBytes(
                        TransferChunk.measureRecords(chunk.getRecords()),
                        reservation -> runtime.environment().workers().submitJob(() -> decodeChunk(chunk), decoded -> {
                            received.reservation().releaseBytes();
                            batches.runAfterWrite(reservation::releaseBytes);
                            if (!isClosed) {
                                decoded.ifPresentOrElse(
                                        records -> applyChunk(chunk, records), () -> listener.endStream(false));
                            }
                        }));
    }

    /** Returns nothing if the chunk is invalid. Runs on a worker. */
    private Optional<TransferChunk> decodeChunk(CopyChunk chunk) {
        return Optional.of(TransferChunk.decodeFrame(chunk.getRecords()))
                .filter(decoded -> groups.getFirst().getMinRowsPosition() == 0
                        || RowChunks.matchesRanges(decoded.records(), chunk.getRowRangesList()));
    }

    private void applyChunk(CopyChunk chunk, TransferChunk records) {
        boolean isLast = chunk.getIsLast();
        listener.applyChunk(chunk, records);
        listener.awaitBandwidth(records.sizeBytes(), () -> finishChunk(isLast));
    }

    /** The request acknowledges the chunk. After the last one, that closes the stream. */
    private void finishChunk(boolean isLast) {
        if (isClosed) {
            return;
        }
        requestChunks();
        if (isLast) {
            listener.endStream(true);
        } else {
            isApplying = false;
            decodeNextChunk();
        }
    }

    /** Asks for the progress of an overdue stream, or returns false if the source has not answered that several times. */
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
            discardChunks();
        }
        sendRequest(PullGroups.newBuilder().setRequestsProgress(true));
        return true;
    }
}
