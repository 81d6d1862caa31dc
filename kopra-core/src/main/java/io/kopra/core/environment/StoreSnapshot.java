package io.kopra.core.environment;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An unchanging view of the store. Its reads may block, so they run on workers; any thread may call any method. */
public interface StoreSnapshot extends AutoCloseable {
    /** Receives the rows of a scan, and returns whether the scan continues. */
    interface RowVisitor {
        boolean visitRow(ByteString key, ByteString value);
    }

    @Nullable
    ByteString getValue(Table table, ByteString key);

    /** Visits the keys from {@code start} up to, and excluding, {@code end}, in unsigned byte order or its reverse. */
    void scanRange(Table table, ByteString start, ByteString end, boolean isReverse, RowVisitor visitor);

    /** Finds the group with {@code groupKey} once, for any number of reads. The caller closes the result. */
    GroupRows openGroup(byte[] groupKey, ReadMode mode);

    /** Overlaps the processor's cache misses of the reads of {@code groupKeys} that this thread is about to make. */
    default void prefetchGroups(List<byte[]> groupKeys) {}

    /**
     * Gets {@code key} among the rows of the group with {@code groupKey}.
     *
     * @throws CacheMissException if {@code mode} forbids a read that the answer needs
     */
    default @Nullable ByteString getRow(ByteString groupKey, ByteString key, ReadMode mode) {
        try (GroupRows rows = openGroup(groupKey.toByteArray(), mode)) {
            ValueCopier copier = new ValueCopier();
            rows.readValue(key.toByteArray(), copier);
            return copier.getValue();
        }
    }

    /**
     * Scans the rows of the group with {@code groupKey}, as {@link #scanRange} does. The bounds and the visited keys
     * exclude {@code groupKey}.
     *
     * @throws CacheMissException if {@code mode} forbids a read that the scan needs, possibly after some rows were visited
     */
    default void scanRows(
            ByteString groupKey,
            ByteString start,
            ByteString end,
            boolean isReverse,
            ReadMode mode,
            RowVisitor visitor) {
        try (GroupRows rows = openGroup(groupKey.toByteArray(), mode)) {
            rows.scanRows(
                    start.toByteArray(),
                    end.toByteArray(),
                    isReverse,
                    (buffer, keyOffset, keyBytes, valueOffset, valueBytes) -> visitor.visitRow(
                            ValueCopier.copyBytes(buffer, keyOffset, keyBytes),
                            ValueCopier.copyBytes(buffer, valueOffset, valueBytes)));
        }
    }

    /** Called exactly once for each {@link Storage#acquireSnapshot}, after the last read. */
    @Override
    void close();
}
