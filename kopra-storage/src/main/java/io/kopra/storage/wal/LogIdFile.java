package io.kopra.storage.wal;

import io.kopra.storage.DataDamageException;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The file that holds the format version and the log id. The id is random and starts every frame, so row data inside a
 * payload cannot pass for a frame header.
 */
final class LogIdFile {
    static final String NAME = "log-id";
    static final int FORMAT_VERSION = 1;
    static final int VERSION_OFFSET = 8;
    static final int CHECKSUM_OFFSET = 20;

    private static final long MAGIC = 0x4b4f50524157414cL; // "KOPRAWAL"
    private static final int ID_OFFSET = 12;

    private LogIdFile() {}

    /** Returns the stored id, after storing {@code newLogId} if the log is new. The file is durable on return. */
    static long loadLogId(WalDirectory directory, long newLogId) throws IOException {
        boolean hasSegments = directory.listFiles().stream().anyMatch(Segment::isSegmentName);
        ByteBuffer block = BlockBuffer.allocateBlocks(WalFile.BLOCK_BYTES);
        try (WalFile file = directory.openFile(NAME)) {
            if (file.getSizeBytes() >= WalFile.BLOCK_BYTES) {
                file.readBlocks(0, block.duplicate());
            }
            if (block.getLong(0) != MAGIC || block.getInt(CHECKSUM_OFFSET) != computeChecksum(block)) {
                if (hasSegments) {
                    throw new DataDamageException(
                            "The WAL has segments, but its file " + NAME + " is missing or corrupt");
                }
                block.putLong(0, MAGIC).putInt(VERSION_OFFSET, FORMAT_VERSION).putLong(ID_OFFSET, newLogId);
                file.writeBlocks(
                        0, block.putInt(CHECKSUM_OFFSET, computeChecksum(block)).duplicate());
            }
            if (block.getInt(VERSION_OFFSET) != FORMAT_VERSION) {
                throw new IOException("The WAL has format version %d, but this build reads only version %d"
                        .formatted(block.getInt(VERSION_OFFSET), FORMAT_VERSION));
            }
            file.syncData();
        }
        directory.syncDirectory();
        return block.getLong(ID_OFFSET);
    }

    private static int computeChecksum(ByteBuffer block) {
        return FrameHeader.computeChecksum(block, 0, CHECKSUM_OFFSET);
    }
}
