package io.kopra.storage.wal;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.core.proto.WalBatch;
import io.kopra.storage.DataDamageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes frames, and reads ahead because direct I/O does not. It allocates no more than a segment holds. */
final class SegmentReader implements AutoCloseable {
    private static final int READ_AHEAD_BYTES = 1 << 20;

    private final long logId;
    private final BlockBuffer buffer = new BlockBuffer();
    private ByteBuffer window = ByteBuffer.allocate(0);
    private String windowSegmentName = "";
    private long windowOffset;

    SegmentReader(long logId) {
        this.logId = logId;
    }

    @Nullable
    FrameHeader readHeader(Segment segment, long offset) throws IOException {
        return offset >= segment.sizeBytes()
                ? null
                : FrameHeader.decodeHeader(readBytes(segment, offset, WalFile.BLOCK_BYTES), logId);
    }

    /** Returns the batches of the frame at {@code offset}, or null if its payload is not the one that was written. */
    @Nullable
    List<WalBatch> readBatches(Segment segment, long offset, FrameHeader header) throws IOException {
        int payloadBytes = header.payloadBytes();
        if (payloadBytes < 0
                || payloadBytes > FrameHeader.MAX_PAYLOAD_BYTES
                || offset + FrameHeader.computeFrameBytes(payloadBytes) > segment.sizeBytes()) {
            return null;
        }
        ByteBuffer payload = readBytes(segment, offset, FrameHeader.computeFrameBytes(payloadBytes))
                .slice(FrameHeader.BYTES, payloadBytes);
        if (FrameHeader.computeChecksum(payload, 0, payloadBytes) != header.payloadChecksum()) {
            return null;
        }
        try {
            return decodeBatches(payload, header.batchCount());
        } catch (InvalidProtocolBufferException e) {
            throw new DataDamageException(
                    "WAL frame %d at offset %d of %s is malformed"
                            .formatted(header.frameNumber(), offset, segment.name()),
                    e);
        }
    }

    private static List<WalBatch> decodeBatches(ByteBuffer payload, int batchCount)
            throws InvalidProtocolBufferException {
        List<WalBatch> batches = new ArrayList<>();
        while (payload.hasRemaining() && batches.size() < batchCount) {
            int batchBytes = payload.remaining() < Integer.BYTES ? -1 : payload.getInt();
            if (batchBytes < 0 || batchBytes > payload.remaining()) {
                throw new InvalidProtocolBufferException("A batch length exceeds the payload");
            }
            batches.add(WalBatch.parseFrom(payload.slice(payload.position(), batchBytes)));
            payload.position(payload.position() + batchBytes);
        }
        if (payload.hasRemaining() || batches.size() != batchCount) {
            throw new InvalidProtocolBufferException("The payload does not hold batchCount=" + batchCount + " batches");
        }
        return batches;
    }

    private ByteBuffer readBytes(Segment segment, long offset, int length) throws IOException {
        if (!segment.name().equals(windowSegmentName)
                || offset < windowOffset
                || offset + length > windowOffset + window.limit()) {
            // Most reads at offset 0 only find out which segments are live.
            long readAheadBytes = offset == 0 ? 0 : Math.min(READ_AHEAD_BYTES, segment.sizeBytes() - offset);
            window = buffer.acquireBytes((int) Math.max(length, readAheadBytes));
            segment.file().readBlocks(offset, window.duplicate());
            windowSegmentName = segment.name();
            windowOffset = offset;
        }
        return window.slice((int) (offset - windowOffset), length);
    }

    @Override
    public void close() {
        buffer.close();
    }
}
