package io.kopra.storage.wal;

import com.google.protobuf.CodedOutputStream;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.WalBatch;
import io.kopra.storage.DataDamageException;
import io.kopra.storage.DiskFullException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log of one node: a chain of frames, one for each sync. Every frame starts on a new block, so no write touches a
 * block that holds a synced batch. One thread recovers, appends and syncs; another may release and prepare segments.
 */
public final class WriteAheadLog implements Closeable {
    /** Receives recovered batches in sequence order. */
    public interface BatchConsumer {
        void acceptBatch(long sequence, WalBatch records) throws IOException;
    }

    private static final byte[] PADDING = new byte[WalFile.BLOCK_BYTES];

    private final SegmentPool pool;
    private final long logId;
    private final BlockBuffer buffer = new BlockBuffer();

    /** Null before recovery, and from the start of a write to the end of its sync: only a full disk ends either without a final failure. */
    private @Nullable LogEnd syncedEnd;

    private @Nullable UnsyncedFrame unsyncedFrame;

    /** A write at {@link #syncedEnd}, or its sync, has found no space, and may have left any part of its frame. */
    private boolean hasTornFrame;

    private volatile long writtenBytes;

    private record UnsyncedFrame(Segment segment, LogEnd start, FrameHeader header) {}

    /** Opens or creates the log. {@code newLogId} must be unpredictable to clients, and is used only by a new log. */
    public WriteAheadLog(WalDirectory directory, WalSettings settings, long newLogId) throws IOException {
        this.logId = LogIdFile.loadLogId(directory, newLogId);
        this.pool = new SegmentPool(directory, settings);
    }

    /**
     * Passes the batches from {@code redoSequence} on to {@code consumer}, drops a torn end, and returns the last
     * sequence.
     *
     * @param appliedSequence a batch that is known to have been synced
     * @throws DataDamageException if a synced batch is corrupt or missing
     */
    public long recoverBatches(long redoSequence, long appliedSequence, BatchConsumer consumer) throws IOException {
        LogEnd end;
        try (SegmentReader reader = new SegmentReader(logId)) {
            end = new WalRecovery(pool, reader, redoSequence, consumer).recoverLog();
        }
        long lastSequence = end.nextSequence() - 1;
        if (lastSequence < appliedSequence) {
            throw new DataDamageException("The WAL ends at batch %d, but the store has applied batch %d"
                    .formatted(lastSequence, appliedSequence));
        }
        syncedEnd = end;
        sealLog();
        return lastSequence;
    }

    /**
     * Appends and syncs an empty frame. It attests the frame before it, and it overwrites the header of a torn frame,
     * which later writes could otherwise complete.
     */
    public void sealLog() throws IOException {
        try {
            writeFrame(List.of());
            syncBatches();
        } catch (DiskFullException e) {
            // The last segment has no free block, and so no torn header, or else the next append seals it first.
        }
    }

    /**
     * Writes {@code batches} as one frame. {@link #syncBatches} must follow before the next call.
     *
     * @throws DiskFullException if there is no space for a new segment or, on a copy-on-write file system, for the frame
     */
    public void appendBatches(List<StorageBatch> batches) throws IOException {
        if (hasTornFrame) {
            writeFrame(List.of());
            syncBatches();
        }
        writeFrame(batches);
    }

    private void writeFrame(List<StorageBatch> batches) throws IOException {
        LogEnd start = syncedEnd;
        if (start == null) {
            throw new InvariantViolationError(
                    "WAL append before recovery, before the previous sync, or after a failure");
        }
        int payloadBytes = measurePayload(batches, start.nextSequence());
        int frameBytes = FrameHeader.computeFrameBytes(payloadBytes);
        Segment segment = start.segment();
        if (segment == null || start.offset() + frameBytes > segment.sizeBytes()) {
            segment = pool.takeSpare(frameBytes);
            start = start.moveToSegment(segment);
        } else if (!hasTornFrame) {
            Segment replacement = pool.pollReplacement(segment, frameBytes);
            if (replacement != null) {
                segment = replacement;
                start = start.moveToSegment(segment);
            }
        }
        syncedEnd = null;
        try (buffer) {
            ByteBuffer frame = buffer.acquireBytes(frameBytes);
            encodePayload(batches, frame);
            FrameHeader header = new FrameHeader(
                    start.nextFrameNumber(),
                    start.nextSequence(),
                    batches.size(),
                    payloadBytes,
                    FrameHeader.computeChecksum(frame, FrameHeader.BYTES, payloadBytes));
            header.encodeHeader(frame, logId);
            segment.file().writeBlocksForSync(start.offset(), frame.rewind());
            unsyncedFrame = new UnsyncedFrame(segment, start, header);
        } catch (DiskFullException e) {
            syncedEnd = start;
            hasTornFrame = true;
            throw e;
        }
        hasTornFrame = false;
        writtenBytes = getWrittenBytes() + frameBytes;
    }

    /**
     * Makes the appended frame durable.
     *
     * @throws DiskFullException if there is no space; the frame's batches must then be appended again
     */
    public void syncBatches() throws IOException {
        UnsyncedFrame frame = unsyncedFrame;
        if (frame == null) {
            throw new InvariantViolationError("WAL sync without an append, or after a failure");
        }
        unsyncedFrame = null;
        try {
            frame.segment().file().syncData();
        } catch (DiskFullException e) {
            syncedEnd = frame.start();
            hasTornFrame = true;
            throw e;
        }
        if (frame.start().offset() == 0) {
            pool.markLive(frame.segment(), frame.header().firstSequence());
        }
        syncedEnd = frame.start().skipFrame(frame.header());
    }

    private static int measurePayload(List<StorageBatch> batches, long firstSequence) {
        long payloadBytes = 0;
        long expectedSequence = firstSequence;
        for (StorageBatch batch : batches) {
            if (batch.sequence() != expectedSequence) {
                throw new InvariantViolationError("Non-contiguous WAL batch: sequence=%d, expectedSequence=%d"
                        .formatted(batch.sequence(), expectedSequence));
            }
            expectedSequence++;
            payloadBytes += Integer.BYTES + batch.records().getSerializedSize();
        }
        if (payloadBytes > FrameHeader.MAX_PAYLOAD_BYTES) {
            throw new InvariantViolationError("WAL frame too large: payloadBytes=%d, maxPayloadBytes=%d"
                    .formatted(payloadBytes, FrameHeader.MAX_PAYLOAD_BYTES));
        }
        return (int) payloadBytes;
    }

    private static void encodePayload(List<StorageBatch> batches, ByteBuffer frame) throws IOException {
        frame.position(FrameHeader.BYTES);
        for (StorageBatch batch : batches) {
            CodedOutputStream output =
                    CodedOutputStream.newInstance(frame.putInt(batch.records().getSerializedSize()));
            batch.records().writeTo(output);
            output.flush();
        }
        frame.put(PADDING, 0, frame.remaining());
    }

    /** Returns whether {@link #releaseSegments} with this sequence would release any. */
    public boolean canReleaseSegments(long redoSequence) {
        return pool.canRelease(redoSequence);
    }

    /** Reuses the segments below {@code redoSequence}, which must be durable in the store. */
    public void releaseSegments(long redoSequence) throws IOException {
        pool.releaseSegments(redoSequence);
    }

    /** Makes the log leave all present segments as soon as it can, and delete them rather than reuse them. */
    public void expireSegments() {
        pool.expireSegments();
    }

    public boolean hasExpiredSegments() {
        return pool.hasExpiredSegments();
    }

    /** Creates the next segment ahead of time, so that an append does not have to. */
    public void prepareSegment() throws IOException {
        pool.prepareSpare();
    }

    /** Deletes the reusable segments except the next one, unless that frees less than {@code minBytes}. */
    public void deleteExcessSegments(long minBytes) throws IOException {
        pool.deleteExcessSpares(minBytes);
    }

    /** Returns the size of all segments, less that of the two that the log always needs. */
    public long computeExcessBytes() {
        return pool.computeExcessBytes();
    }

    /** Returns the size of the largest frame that needs no new segment after the current one is full. */
    public long computeLargestSpareBytes() {
        return pool.computeLargestSpareBytes();
    }

    /** Returns the size of the segments that recovery may need. */
    public long computeLiveBytes() {
        return pool.computeLiveBytes();
    }

    /** Returns the size of all frames that this instance has written, padding included. */
    public long getWrittenBytes() {
        return writtenBytes;
    }

    @Override
    public void close() throws IOException {
        pool.close();
    }
}
