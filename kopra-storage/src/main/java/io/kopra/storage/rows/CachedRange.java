package io.kopra.storage.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.environment.StoreSnapshot.RowVisitor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All rows within some bounds, in every snapshot from {@link #getVersion} on. Immutable.
 *
 * <p>The rows are encoded in key order: the lengths of the key's suffix and of the value, the suffix, and the value. A
 * suffix omits the bytes that both bounds start with.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer is allocated here, and filled.
final class CachedRange {
    /** The limit of the encoded rows: a page of about a hundred index rows. */
    static final int MAX_BYTES = 8 << 10;

    private static final int ROW_HEADER_BYTES = 2 * Short.BYTES;

    private final long version;
    private final KeyRange bounds;
    private final int prefixBytes;
    private final byte[] rows;

    CachedRange(long version, KeyRange bounds, byte[] encodedRows) {
        this.version = version;
        this.bounds = bounds;
        this.prefixBytes = bounds.countSharedBytes();
        this.rows = encodedRows;
    }

    /** Returns the range that has {@code sortedRows}, which are within {@code bounds}, or null if it is too large. */
    static @Nullable CachedRange fromRows(
            long version, KeyRange bounds, List<Map.Entry<ByteString, ByteString>> sortedRows) {
        int prefixBytes = bounds.countSharedBytes();
        int sizeBytes = 0;
        for (Map.Entry<ByteString, ByteString> row : sortedRows) {
            sizeBytes += ROW_HEADER_BYTES
                    + row.getKey().size()
                    - prefixBytes
                    + row.getValue().size();
        }
        if (sizeBytes > MAX_BYTES) {
            return null;
        }
        ByteBuffer output = ByteBuffer.allocate(sizeBytes);
        sortedRows.forEach(row -> encodeRow(row.getKey().substring(prefixBytes), row.getValue(), output));
        return new CachedRange(version, bounds, output.array());
    }

    long getVersion() {
        return version;
    }

    KeyRange getBounds() {
        return bounds;
    }

    byte[] getEncodedRows() {
        return rows;
    }

    /** Returns the value of a key within the bounds, or null if the row is absent. */
    @Nullable
    ByteString getValue(byte[] key) {
        int offset = findOffset(key);
        return hasKeyAt(offset, key) ? getValueAt(offset) : null;
    }

    /** Visits the rows that are also in {@code range}, which overlaps the bounds. Returns false if the visitor did. */
    boolean visitRows(KeyRange range, boolean isReverse, RowVisitor visitor) {
        int startOffset = bounds.containsKey(range.start()) ? findOffset(range.start()) : 0;
        int endOffset = bounds.containsKey(range.end()) ? findOffset(range.end()) : rows.length;
        int[] offsets = new int[(endOffset - startOffset) / ROW_HEADER_BYTES];
        int rowCount = 0;
        for (int offset = startOffset; offset < endOffset; offset = skipRow(offset)) {
            offsets[rowCount++] = offset;
        }
        for (int index = 0; index < rowCount; index++) {
            int offset = offsets[isReverse ? rowCount - 1 - index : index];
            if (!visitor.visitRow(copyKeyAt(offset), getValueAt(offset))) {
                return false;
            }
        }
        return true;
    }

    /** Returns this range after a write to a key within its bounds, or null if that makes it too large. */
    @Nullable
    CachedRange applyWrite(long writeVersion, WriteSet.PointWrite write) {
        byte[] key = write.key();
        ByteString value = write.value();
        int offset = findOffset(key);
        int nextOffset = hasKeyAt(offset, key) ? skipRow(offset) : offset;
        int suffixBytes = key.length - prefixBytes;
        int rowBytes = value == null ? 0 : ROW_HEADER_BYTES + suffixBytes + value.size();
        int sizeBytes = offset + rowBytes + rows.length - nextOffset;
        if (sizeBytes > MAX_BYTES) {
            return null;
        }
        ByteBuffer output = ByteBuffer.allocate(sizeBytes).put(rows, 0, offset);
        if (value != null) {
            encodeRow(UnsafeByteOperations.unsafeWrap(key, prefixBytes, suffixBytes), value, output);
        }
        output.put(rows, nextOffset, rows.length - nextOffset);
        return new CachedRange(writeVersion, bounds, output.array());
    }

    private static void encodeRow(ByteString suffix, ByteString value, ByteBuffer output) {
        output.putShort((short) suffix.size()).putShort((short) value.size());
        suffix.copyTo(output);
        value.copyTo(output);
    }

    /** Returns the offset of the first row at or above {@code key}, which is within the bounds. */
    private int findOffset(byte[] key) {
        int offset = 0;
        while (offset < rows.length && compareKeyAt(offset, key) < 0) {
            offset = skipRow(offset);
        }
        return offset;
    }

    private boolean hasKeyAt(int offset, byte[] key) {
        return offset < rows.length && compareKeyAt(offset, key) == 0;
    }

    private int compareKeyAt(int offset, byte[] key) {
        return Arrays.compareUnsigned(
                rows, offset + ROW_HEADER_BYTES, computeValueOffset(offset), key, prefixBytes, key.length);
    }

    private ByteString copyKeyAt(int offset) {
        int suffixBytes = getSuffixBytes(offset);
        byte[] key = Arrays.copyOf(bounds.start(), prefixBytes + suffixBytes);
        System.arraycopy(rows, offset + ROW_HEADER_BYTES, key, prefixBytes, suffixBytes);
        return UnsafeByteOperations.unsafeWrap(key);
    }

    private ByteString getValueAt(int offset) {
        return UnsafeByteOperations.unsafeWrap(rows, computeValueOffset(offset), getValueBytes(offset));
    }

    private int skipRow(int offset) {
        return computeValueOffset(offset) + getValueBytes(offset);
    }

    private int computeValueOffset(int offset) {
        return offset + ROW_HEADER_BYTES + getSuffixBytes(offset);
    }

    private int getSuffixBytes(int offset) {
        return ByteBuffer.wrap(rows).getShort(offset);
    }

    private int getValueBytes(int offset) {
        return ByteBuffer.wrap(rows).getShort(offset + Short.BYTES);
    }
}
