package io.kopra.storage.groupstore;

import com.google.common.primitives.Ints;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Appends the records of one checkpoint to new segments. Its threads share the writer. */
final class SegmentWriter {
    /** A whole file written back at once would queue ahead of the WAL's next sync. */
    private static final int SYNC_INTERVAL_BYTES = 4 << 20;

    /** A paced checkpoint syncs after this many buffers. */
    private static final int BUFFERS_PER_STEP = 2;

    private final SegmentSet segments;
    private final ByteBuffer buffer;
    private final int segmentBytes;
    private final int checkpointNumber;
    private final long creationMillis;

    private @Nullable Segment segment;
    private SegmentSummary summary = new SegmentSummary();
    private int writtenBytes;
    private int syncedBytes;
    private long pointerPageBytes;

    /** {@code buffer} consists of aligned blocks. */
    SegmentWriter(SegmentSet segments, ByteBuffer buffer, int segmentBytes, int checkpointNumber, long creationMillis) {
        this.segments = segments;
        this.buffer = buffer.clear();
        this.segmentBytes = segmentBytes;
        this.checkpointNumber = checkpointNumber;
        this.creationMillis = creationMillis;
    }

    /** Returns the address of the record. {@code firstKey} is null for a delta. */
    synchronized long appendPage(ByteBuffer record, GroupKey group, byte @Nullable [] firstKey) throws IOException {
        summary.addPage(group, firstKey);
        return appendListedRecord(record);
    }

    /** Returns the address of the record. See {@link SegmentUsage} for {@code addedPointerPageBytes}. */
    synchronized long appendValue(ByteBuffer record, GroupKey group, byte[] key, int addedPointerPageBytes)
            throws IOException {
        summary.addValue(group, key);
        pointerPageBytes += addedPointerPageBytes;
        return appendListedRecord(record);
    }

    private long appendListedRecord(ByteBuffer record) throws IOException {
        if (segment == null) {
            segment = segments.createSegment(checkpointNumber);
        }
        long address = appendRecord(segment, record);
        if (writtenBytes + buffer.position() >= segmentBytes
                || summary.getSizeBytes() >= SegmentSummary.computeMaxBytes(segmentBytes)) {
            finishSegment();
        }
        return address;
    }

    /** Syncs, and returns true, if one step of a paced checkpoint has been written since the last sync. */
    synchronized boolean syncStep() throws IOException {
        return segment != null && syncAfterBytes(segment, BUFFERS_PER_STEP * buffer.capacity());
    }

    synchronized boolean hasOpenSegment() {
        return segment != null;
    }

    /** Completes and syncs the current segment, if there is one. */
    synchronized void finishSegment() throws IOException {
        Segment finished = segment;
        if (finished == null) {
            return;
        }
        int pageBytes = writtenBytes + buffer.position();
        byte[] content = summary.encodeSummary();
        ByteBuffer record = new RecordCodec().encodeRecord(content, content.length);
        finished.usage = new SegmentUsage(
                pageBytes, record.limit(), pageBytes, creationMillis, Ints.saturatedCast(pointerPageBytes));
        appendRecord(finished, record);
        buffer.put(new byte[-buffer.position() & (WalFile.BLOCK_BYTES - 1)]);
        writeBuffer(finished);
        finished.getFile().syncData();
        segments.countStep();
        segments.releaseFile(finished);
        segment = null;
        summary = new SegmentSummary();
        writtenBytes = 0;
        syncedBytes = 0;
        pointerPageBytes = 0;
    }

    private long appendRecord(Segment target, ByteBuffer record) throws IOException {
        long address = PageRef.createAddress(target.number, writtenBytes + buffer.position());
        RecordCodec.toggleAddress(record, address);
        for (int offset = 0, partBytes; offset < record.limit(); offset += partBytes) {
            if (!buffer.hasRemaining()) {
                writeBuffer(target);
            }
            partBytes = Math.min(buffer.remaining(), record.limit() - offset);
            buffer.put(buffer.position(), record, offset, partBytes).position(buffer.position() + partBytes);
        }
        return address;
    }

    /** A failure leaves the writer usable, because other threads of the failed checkpoint may still call it. */
    private void writeBuffer(Segment target) throws IOException {
        segments.reserveNewBytes(buffer.position());
        target.getFile().writeBlocks(writtenBytes, buffer.slice(0, buffer.position()));
        writtenBytes += buffer.position();
        buffer.clear();
        syncAfterBytes(target, SYNC_INTERVAL_BYTES);
    }

    private boolean syncAfterBytes(Segment target, int intervalBytes) throws IOException {
        boolean isDue = writtenBytes - syncedBytes >= intervalBytes;
        if (isDue) {
            target.getFile().syncData();
            segments.countStep();
            syncedBytes = writtenBytes;
        }
        return isDue;
    }
}
