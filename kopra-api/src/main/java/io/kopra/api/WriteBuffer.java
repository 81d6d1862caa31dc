package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The net effect of a sequence of mutations, sorted by key. It enforces no limits. Not thread-safe. */
public final class WriteBuffer {
    /** The last put or delete of each key. Each is newer than any deleted range that contains its key. */
    private final NavigableMap<ByteString, Mutation> pointMutations = new TreeMap<>(KeyRanges.KEY_ORDER);

    /** By start key. No two ranges overlap or are adjacent. */
    private final NavigableMap<ByteString, KeyRange> deletedRanges = new TreeMap<>(KeyRanges.KEY_ORDER);

    private long byteCount;

    public void applyMutation(Mutation mutation) {
        switch (mutation.getKindCase()) {
            case PUT -> applyPointMutation(mutation.getPut().getKey(), mutation);
            case DELETE -> applyPointMutation(mutation.getDelete(), mutation);
            case DELETE_RANGE -> applyDeleteRange(mutation.getDeleteRange());
            case KIND_NOT_SET -> throw new IllegalArgumentException("Mutation has no kind");
        }
    }

    /** Returns mutations with the same effect: the range deletes, then the puts and deletes, each in key order. */
    public List<Mutation> getMutations() {
        List<Mutation> mutations = new ArrayList<>(getMutationCount());
        for (KeyRange range : deletedRanges.values()) {
            mutations.add(Mutations.createDeleteRange(range));
        }
        mutations.addAll(pointMutations.values());
        return mutations;
    }

    /** Returns a live view of {@code base} with this buffer applied. */
    public RowReader readThrough(RowReader base) {
        return new OverlayReader(this, base);
    }

    public boolean isEmpty() {
        return getMutationCount() == 0;
    }

    public int getMutationCount() {
        return pointMutations.size() + deletedRanges.size();
    }

    /** Returns the sum of the keys, values and range bounds of {@link #getMutations}. */
    public long getByteCount() {
        return byteCount;
    }

    public void clear() {
        pointMutations.clear();
        deletedRanges.clear();
        byteCount = 0;
    }

    @Nullable
    Mutation findPointMutation(ByteString key) {
        return pointMutations.get(key);
    }

    boolean isWritten(ByteString key) {
        return findPointMutation(key) != null || findDeletedRange(key) != null;
    }

    /** Returns a view of the puts and deletes in {@code range}, which must not be empty. */
    NavigableMap<ByteString, Mutation> findPointMutations(KeyRange range) {
        return KeyRanges.selectRange(pointMutations, range);
    }

    /** Returns the deleted range that contains {@code key}, or null. */
    @Nullable
    KeyRange findDeletedRange(ByteString key) {
        Map.Entry<ByteString, KeyRange> entry = deletedRanges.floorEntry(key);
        return entry != null && KeyRanges.isBeforeEnd(key, entry.getValue().getEnd()) ? entry.getValue() : null;
    }

    /** Returns the first deleted range that overlaps {@code range}, which must not be empty, or null. */
    @Nullable
    KeyRange findFirstDeletedRange(KeyRange range) {
        KeyRange containingRange = findDeletedRange(range.getStart());
        if (containingRange != null) {
            return containingRange;
        }
        Map.Entry<ByteString, KeyRange> entry =
                KeyRanges.selectRange(deletedRanges, range).firstEntry();
        return entry == null ? null : entry.getValue();
    }

    /** Returns the last deleted range that overlaps {@code range}, or null. */
    @Nullable
    KeyRange findLastDeletedRange(KeyRange range) {
        Map.Entry<ByteString, KeyRange> entry =
                range.getEnd().isEmpty() ? deletedRanges.lastEntry() : deletedRanges.lowerEntry(range.getEnd());
        return entry != null
                        && KeyRanges.isBeforeEnd(
                                range.getStart(), entry.getValue().getEnd())
                ? entry.getValue()
                : null;
    }

    /** Returns {@code scan} without the deleted range in which it begins, or null if nothing remains. */
    @Nullable
    Scan skipDeletedRange(Scan scan) {
        KeyRange range = scan.getRange();
        KeyRange deleted = scan.getIsReverse() ? findLastDeletedRange(range) : findDeletedRange(range.getStart());
        if (deleted == null) {
            return scan;
        }
        boolean coversStart = KeyRanges.compareKeys(deleted.getStart(), range.getStart()) <= 0;
        boolean coversEnd = deleted.getEnd().isEmpty() || !KeyRanges.isBeforeEnd(deleted.getEnd(), range.getEnd());
        if (coversStart && coversEnd) {
            return null;
        }
        if (!scan.getIsReverse()) {
            return scan.toBuilder()
                    .setRange(KeyRanges.createRange(deleted.getEnd(), range.getEnd()))
                    .build();
        }
        return coversEnd
                ? scan.toBuilder()
                        .setRange(KeyRanges.createRange(range.getStart(), deleted.getStart()))
                        .build()
                : scan;
    }

    private void applyPointMutation(ByteString key, Mutation mutation) {
        Mutation replaced = pointMutations.put(key, mutation);
        byteCount += Mutations.countBytes(mutation) - (replaced == null ? 0 : Mutations.countBytes(replaced));
    }

    private void applyDeleteRange(KeyRange range) {
        if (KeyRanges.isEmptyRange(range)) {
            return;
        }
        NavigableMap<ByteString, Mutation> coveredMutations = findPointMutations(range);
        for (Mutation mutation : coveredMutations.values()) {
            byteCount -= Mutations.countBytes(mutation);
        }
        coveredMutations.clear();

        ByteString start = range.getStart();
        ByteString end = range.getEnd();
        while (true) {
            Map.Entry<ByteString, KeyRange> entry =
                    end.isEmpty() ? deletedRanges.lastEntry() : deletedRanges.floorEntry(end);
            if (entry == null || !reachesKey(entry.getValue(), start)) {
                break;
            }
            KeyRange merged = entry.getValue();
            deletedRanges.remove(merged.getStart());
            byteCount -= merged.getStart().size() + merged.getEnd().size();
            if (KeyRanges.compareKeys(merged.getStart(), start) < 0) {
                start = merged.getStart();
            }
            if (!end.isEmpty() && reachesKey(merged, end)) {
                end = merged.getEnd();
            }
        }
        deletedRanges.put(start, KeyRanges.createRange(start, end));
        byteCount += start.size() + end.size();
    }

    /** Returns whether the end of {@code range} is at or above {@code key}. */
    private static boolean reachesKey(KeyRange range, ByteString key) {
        return range.getEnd().isEmpty() || KeyRanges.compareKeys(key, range.getEnd()) <= 0;
    }
}
