package io.kopra.storage.rows;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the ordered writes to one table to their net effect: ranges to clear first, then one write for each key. The
 * ranges then concern only keys that are already stored, and the sorted writes are cheaper to insert into a memtable.
 */
final class WriteSet {
    /**
     * A put, or a delete if {@code value} is null.
     *
     * @param order the position among all writes to the table
     */
    @SuppressWarnings("ArrayRecordComponent") // Sorting compares the arrays directly; equals is never called.
    record PointWrite(byte[] key, @Nullable ByteString value, int order) {}

    /** The ranges to clear, disjoint and in key order, and then the point writes in key order. */
    record NetEffect(List<KeyRange> clearedRanges, List<PointWrite> pointWrites) {
        static final NetEffect NONE = new NetEffect(List.of(), List.of());
    }

    private record RangeDelete(KeyRange range, int order) {}

    private final List<PointWrite> pointWrites = new ArrayList<>();
    private final List<RangeDelete> rangeDeletes = new ArrayList<>();

    void addPointWrite(byte[] key, @Nullable ByteString value) {
        pointWrites.add(new PointWrite(key, value, countWrites()));
    }

    void addRangeDelete(KeyRange range) {
        if (!range.isEmpty()) {
            rangeDeletes.add(new RangeDelete(range, countWrites()));
        }
    }

    private int countWrites() {
        return pointWrites.size() + rangeDeletes.size();
    }

    NetEffect computeNetEffect() {
        return new NetEffect(computeClearedRanges(), computeSurvivingWrites());
    }

    /** Returns the union of the deleted ranges, as disjoint ranges in key order. */
    private List<KeyRange> computeClearedRanges() {
        List<KeyRange> ranges = new ArrayList<>();
        for (RangeDelete delete : sortRangeDeletes()) {
            KeyRange range = delete.range();
            if (ranges.isEmpty()
                    || Arrays.compareUnsigned(range.start(), ranges.getLast().end()) > 0) {
                ranges.add(range);
            } else if (Arrays.compareUnsigned(range.end(), ranges.getLast().end()) > 0) {
                ranges.add(new KeyRange(ranges.removeLast().start(), range.end()));
            }
        }
        return ranges;
    }

    /** Returns, in key order, the last write to each key unless a later range delete covers it. */
    private List<PointWrite> computeSurvivingWrites() {
        PointWrite[] writes = sortPointWrites();
        List<RangeDelete> deletes = sortRangeDeletes();
        PriorityQueue<RangeDelete> startedDeletes =
                new PriorityQueue<>(Comparator.comparingInt(RangeDelete::order).reversed());
        List<PointWrite> survivors = new ArrayList<>(writes.length);
        int deleteIndex = 0;
        for (int index = 0; index < writes.length; index++) {
            PointWrite write = writes[index];
            if (index + 1 < writes.length && Arrays.equals(write.key(), writes[index + 1].key())) {
                continue;
            }
            while (deleteIndex < deletes.size()
                    && Arrays.compareUnsigned(deletes.get(deleteIndex).range().start(), write.key()) <= 0) {
                startedDeletes.add(deletes.get(deleteIndex++));
            }
            RangeDelete latestDelete = startedDeletes.peek();
            while (latestDelete != null
                    && Arrays.compareUnsigned(latestDelete.range().end(), write.key()) <= 0) {
                startedDeletes.remove();
                latestDelete = startedDeletes.peek();
            }
            if (latestDelete == null || latestDelete.order() < write.order()) {
                survivors.add(write);
            }
        }
        return survivors;
    }

    /**
     * Sorts by key, and keeps the writes to one key in order. The first pass sorts numbers that hold four key bytes and
     * an index, which separates nearly all groups. Only the writes of one group are then compared as arrays.
     */
    private PointWrite[] sortPointWrites() {
        long[] sortKeys = new long[pointWrites.size()];
        Arrays.setAll(
                sortKeys,
                index -> (long) readSignedPrefix(pointWrites.get(index).key()) << Integer.SIZE | index);
        Arrays.sort(sortKeys);
        PointWrite[] writes = new PointWrite[sortKeys.length];
        int runStart = 0;
        for (int index = 0; index < writes.length; index++) {
            writes[index] = pointWrites.get((int) sortKeys[index]);
            if (index + 1 == writes.length || sortKeys[index] >> Integer.SIZE != sortKeys[index + 1] >> Integer.SIZE) {
                Arrays.sort(
                        writes, runStart, index + 1, (left, right) -> Arrays.compareUnsigned(left.key(), right.key()));
                runStart = index + 1;
            }
        }
        return writes;
    }

    /** Returns the first four bytes, padded with zeros, as a number whose signed order is their unsigned order. */
    private static int readSignedPrefix(byte[] key) {
        int prefix = 0;
        for (int index = 0; index < Integer.BYTES; index++) {
            prefix = prefix << Byte.SIZE | (index < key.length ? Byte.toUnsignedInt(key[index]) : 0);
        }
        return prefix ^ Integer.MIN_VALUE;
    }

    private List<RangeDelete> sortRangeDeletes() {
        rangeDeletes.sort((left, right) ->
                Arrays.compareUnsigned(left.range().start(), right.range().start()));
        return rangeDeletes;
    }
}
