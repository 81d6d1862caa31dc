package io.kopra.storage.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/**
 * Builds a RocksDB write batch in its serialized form, with one native call instead of one for each key. The form is
 * that of RocksDB's own log records (db/write_batch.cc), so it is stable across versions.
 */
final class WriteBatchEncoder {
    /** A sequence number, which RocksDB assigns, and the record count. */
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private static final byte COLUMN_FAMILY_DELETION = 0x4;
    private static final byte COLUMN_FAMILY_VALUE = 0x5;
    private static final byte COLUMN_FAMILY_RANGE_DELETION = 0xE;

    @SuppressWarnings("ArrayRecordComponent") // Holds the caller's array until it is copied; equals is never called.
    private record BatchRecord(
            byte type,
            int columnFamilyId,
            byte[] key,
            @Nullable ByteString value) {}

    private final List<BatchRecord> records = new ArrayList<>();
    private long sizeBytes = HEADER_BYTES;

    /** Adds a put, or a delete if {@code value} is null. */
    void addPointWrite(int columnFamilyId, byte[] key, @Nullable ByteString value) {
        addRecord(new BatchRecord(
                value == null ? COLUMN_FAMILY_DELETION : COLUMN_FAMILY_VALUE, columnFamilyId, key, value));
    }

    void addRangeTombstone(int columnFamilyId, KeyRange range) {
        addRecord(new BatchRecord(
                COLUMN_FAMILY_RANGE_DELETION,
                columnFamilyId,
                range.start(),
                UnsafeByteOperations.unsafeWrap(range.end())));
    }

    private void addRecord(BatchRecord record) {
        records.add(record);
        sizeBytes += 1L
                + CodedOutputStream.computeUInt32SizeNoTag(record.columnFamilyId())
                + CodedOutputStream.computeByteArraySizeNoTag(record.key())
                + (record.value() == null ? 0 : CodedOutputStream.computeBytesSizeNoTag(record.value()));
    }

    WriteBatch buildBatch() throws IOException {
        byte[] bytes = new byte[Math.toIntExact(sizeBytes)];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        output.writeFixed64NoTag(0);
        output.writeFixed32NoTag(records.size());
        for (BatchRecord record : records) {
            output.writeRawByte(record.type());
            output.writeUInt32NoTag(record.columnFamilyId());
            output.writeByteArrayNoTag(record.key());
            if (record.value() != null) {
                output.writeBytesNoTag(record.value());
            }
        }
        output.checkNoSpaceLeft();
        return new WriteBatch(bytes);
    }
}
