package io.kopra.storage.rows;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot.RowVisitor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Passes the rows of one scan to its visitor, and keeps them while they may fit in a {@link CachedRange}. */
final class ScanRecorder implements RowVisitor {
    /** Keys count in full here, and only by their suffixes in a cached range. */
    private static final int MAX_RECORDED_BYTES = 2 * CachedRange.MAX_BYTES;

    private final KeyRange range;
    private final boolean isReverse;
    private final RowVisitor visitor;
    private final List<Map.Entry<ByteString, ByteString>> rows = new ArrayList<>();
    private long visitedBytes;
    private boolean hasStopped;

    ScanRecorder(KeyRange range, boolean isReverse, RowVisitor visitor) {
        this.range = range;
        this.isReverse = isReverse;
        this.visitor = visitor;
    }

    @Override
    public boolean visitRow(ByteString key, ByteString value) {
        visitedBytes += key.size() + value.size();
        if (visitedBytes <= MAX_RECORDED_BYTES) {
            rows.add(Map.entry(key, value));
        }
        hasStopped = !visitor.visitRow(key, value);
        return !hasStopped;
    }

    /** Returns the part of the range that the completed scan has covered, or null if that is too large to cache. */
    @Nullable
    CachedRange buildRange(long version) {
        return visitedBytes > MAX_RECORDED_BYTES
                ? null
                : CachedRange.fromRows(version, computeCoveredRange(), isReverse ? rows.reversed() : rows);
    }

    private KeyRange computeCoveredRange() {
        if (!hasStopped) {
            return range;
        }
        byte[] lastKey = rows.getLast().getKey().toByteArray();
        return isReverse
                ? new KeyRange(lastKey, range.end())
                : new KeyRange(range.start(), Arrays.copyOf(lastKey, lastKey.length + 1));
    }
}
