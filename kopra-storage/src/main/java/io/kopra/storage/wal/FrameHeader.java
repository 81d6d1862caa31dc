package io.kopra.storage.wal;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The start of a frame: the batches of one sync, padded to whole blocks. A frame is written only after the previous one
 * is durable, so a valid header attests every frame with a lower number.
 *
 * @param frameNumber one more than that of the previous frame; the first is 1
 * @param firstSequence the sequence of the first batch, or of the next batch if the frame is empty
 */
record FrameHeader(long frameNumber, long firstSequence, int batchCount, int payloadBytes, int payloadChecksum) {
    static final int BYTES = 40;
    static final int MAX_PAYLOAD_BYTES = 1 << 30;

    private static final int CHECKSUM_OFFSET = BYTES - Integer.BYTES;

    /** Returns the header at the start of {@code block}, or null if this log did not write one there. */
    static @Nullable FrameHeader decodeHeader(ByteBuffer block, long logId) {
        if (block.getLong(0) != logId || block.getInt(CHECKSUM_OFFSET) != computeChecksum(block, 0, CHECKSUM_OFFSET)) {
            return null;
        }
        return new FrameHeader(
                block.getLong(8), block.getLong(16), block.getInt(24), block.getInt(28), block.getInt(32));
    }

    void encodeHeader(ByteBuffer block, long logId) {
        block.putLong(0, logId).putLong(8, frameNumber).putLong(16, firstSequence);
        block.putInt(24, batchCount).putInt(28, payloadBytes).putInt(32, payloadChecksum);
        block.putInt(CHECKSUM_OFFSET, computeChecksum(block, 0, CHECKSUM_OFFSET));
    }

    static int computeFrameBytes(int payloadBytes) {
        return Math.ceilDiv(BYTES + payloadBytes, WalFile.BLOCK_BYTES) * WalFile.BLOCK_BYTES;
    }

    static int computeChecksum(ByteBuffer buffer, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(offset, length));
        return (int) checksum.getValue();
    }
}
