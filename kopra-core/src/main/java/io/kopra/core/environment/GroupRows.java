package io.kopra.core.environment;

import com.google.common.hash.PrimitiveSink;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The rows of one group in a {@link StoreSnapshot}, which are read in place. One thread uses it, and closes it promptly,
 * because the store frees no memory meanwhile. Keys exclude the group's key.
 *
 * <p>With {@link ReadMode#CACHE_ONLY}, a read may throw {@link CacheMissException}, also after it has passed on some rows.
 */
public interface GroupRows extends AutoCloseable {
    /** Receives a value. {@code buffer} is shared, and its content is valid only during the call. */
    interface ValueSink {
        void acceptValue(ByteBuffer buffer, int offset, int byteCount);
    }

    /** Like {@link ValueSink}, for the rows of a scan. Returns whether the scan continues. */
    interface RowSink {
        boolean acceptRow(ByteBuffer buffer, int keyOffset, int keyBytes, int valueOffset, int valueBytes);
    }

    /** Passes the value of {@code key} to {@code sink}, if the row exists. */
    void readValue(byte[] key, ValueSink sink);

    /** Overlaps the disk reads that {@link #readValue} will need for {@code keys}, if the mode is {@link ReadMode#BLOCKING}. */
    default void prefetchValues(List<byte[]> keys) {}

    /** Visits the keys from {@code start} up to, and excluding, {@code end}, in unsigned byte order or its reverse. */
    void scanRows(byte[] start, byte[] end, boolean isReverse, RowSink sink);

    /**
     * Adds to {@code sink} what determines the rows from {@code start} up to, and excluding, {@code end}. A store may do that for less than
     * the cost of a scan. While the store is open, equal output means equal rows. Equal rows may give different output.
     */
    default void describeVersion(byte[] start, byte[] end, PrimitiveSink sink) {
        scanRows(start, end, false, (buffer, keyOffset, keyBytes, valueOffset, valueBytes) -> {
            sink.putInt(keyBytes).putBytes(buffer.slice(keyOffset, keyBytes));
            sink.putInt(valueBytes).putBytes(buffer.slice(valueOffset, valueBytes));
            return true;
        });
    }

    @Override
    void close();
}
