package io.kopra.cli.backup;

import io.kopra.api.Limits;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A file of format 1 is {@link #MAGIC}, a 4-byte format version, and records. A record is its 4-byte length, a 4-byte
 * checksum and an encoded {@code BackupRecord}. Each checksum covers the previous one, so a missing, repeated or foreign
 * record is detected. Integers are big-endian.
 */
final class BackupFormat {
    /** "KOPRABAK" in ASCII. */
    static final long MAGIC = 0x4B4F50524142414BL;

    static final int VERSION = 1;
    static final int MAX_RECORD_BYTES = Limits.MAX_WIRE_MESSAGE_BYTES;

    private BackupFormat() {}

    static int computeChecksum(int previousChecksum, byte[] record) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(previousChecksum)
                .putInt(record.length)
                .array());
        checksum.update(record);
        return (int) checksum.getValue();
    }
}
