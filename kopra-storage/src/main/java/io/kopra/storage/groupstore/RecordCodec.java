package io.kopra.storage.groupstore;

import io.airlift.compress.MalformedInputException;
import io.airlift.compress.lz4.Lz4Compressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.kopra.storage.DataDamageException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Encodes the records of segments. One thread at a time uses an instance, which holds one record.
 *
 * <pre>
 * record: checksum (4 bytes), content length (4), the content; as an LZ4 block unless that saves too little
 * </pre>
 *
 * The checksum is the CRC32C of the other bytes, combined with the record's address so that a misplaced record fails it.
 */
final class RecordCodec {
    private static final int LENGTH_FIELD = 4;
    static final int HEADER_BYTES = 8;
    private static final int MIN_COMPRESSED_BYTES = 384;
    private static final int MAX_COMPRESSION_RATIO = 255;
    private static final Lz4Decompressor DECOMPRESSOR = new Lz4Decompressor();

    private final Lz4Compressor compressor = new Lz4Compressor();
    private byte[] recordBytes = Keys.EMPTY;

    /** Returns the record without its address. It is valid until the next call. */
    ByteBuffer encodeRecord(byte[] content, int contentBytes) {
        int maxPayloadBytes = compressor.maxCompressedLength(contentBytes);
        if (recordBytes.length < HEADER_BYTES + maxPayloadBytes) {
            recordBytes = new byte[HEADER_BYTES + maxPayloadBytes];
        }
        int payloadBytes = contentBytes < MIN_COMPRESSED_BYTES
                ? contentBytes
                : compressor.compress(content, 0, contentBytes, recordBytes, HEADER_BYTES, maxPayloadBytes);
        if (payloadBytes >= contentBytes - contentBytes / 16) {
            System.arraycopy(content, 0, recordBytes, HEADER_BYTES, contentBytes);
            payloadBytes = contentBytes;
        }
        ByteBuffer record =
                ByteBuffer.wrap(recordBytes, 0, HEADER_BYTES + payloadBytes).putInt(LENGTH_FIELD, contentBytes);
        return record.putInt(0, computeChecksum(record));
    }

    /** Combines the checksum with {@code address}. A second call undoes that. */
    static void toggleAddress(ByteBuffer record, long address) {
        record.putInt(0, record.getInt(0) ^ (int) ((address * 0x9E3779B97F4A7C15L) >>> Integer.SIZE));
    }

    /** Checks a record that was read at {@code address}, and removes the address from it. */
    static void verifyRecord(ByteBuffer record, long address) {
        if (record.limit() <= HEADER_BYTES) {
            throw createDamageFailure(address, "is too short");
        }
        toggleAddress(record, address);
        if (record.getInt(0) != computeChecksum(record)) {
            throw createDamageFailure(address, "fails its checksum");
        }
    }

    static int getContentBytes(ByteBuffer record) {
        return record.getInt(LENGTH_FIELD);
    }

    /** Returns the content of a verified record. */
    static byte[] decodeRecord(ByteBuffer record, long address) {
        byte[] content = new byte[checkContentBytes(record, address)];
        decodeRecord(record, address, ByteBuffer.wrap(content));
        return content;
    }

    /** Returns the size of a verified record's content. */
    static int checkContentBytes(ByteBuffer record, long address) {
        int contentBytes = getContentBytes(record);
        int payloadBytes = record.limit() - HEADER_BYTES;
        if (contentBytes < payloadBytes || contentBytes / MAX_COMPRESSION_RATIO > payloadBytes) {
            throw createDamageFailure(address, "has an impossible length");
        }
        return contentBytes;
    }

    /** Fills {@code target}, which has {@link #checkContentBytes} remaining, with the content. */
    static void decodeRecord(ByteBuffer record, long address, ByteBuffer target) {
        int payloadBytes = record.limit() - HEADER_BYTES;
        if (target.remaining() == payloadBytes) {
            target.put(record.slice(HEADER_BYTES, payloadBytes));
            return;
        }
        try {
            DECOMPRESSOR.decompress(record.slice(HEADER_BYTES, payloadBytes), target);
        } catch (MalformedInputException e) {
            throw createDamageFailure(address, "cannot be decompressed: " + e.getMessage());
        }
        if (target.hasRemaining()) {
            throw createDamageFailure(address, "has less content than it declares");
        }
    }

    private static int computeChecksum(ByteBuffer record) {
        CRC32C checksum = new CRC32C();
        checksum.update(record.slice(LENGTH_FIELD, record.limit() - LENGTH_FIELD));
        return (int) checksum.getValue();
    }

    static DataDamageException createDamageFailure(long address, String reason) {
        return new DataDamageException("The store is damaged: the record at offset %d of %s %s"
                .formatted((int) address, Segment.formatName((int) (address >>> Integer.SIZE)), reason));
    }
}
