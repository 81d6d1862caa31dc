package io.kopra.core.paxos;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.model.EffectsCursor;
import io.kopra.core.replica.StoreKeys;
import java.util.Map;
import java.util.TreeMap;

/**
 * Estimates by how many bytes a sequence of effects would change a group's rows, without applying them. It errs towards
 * growth, except that past {@link #MAX_KEY_BYTES} a row that is deleted twice may count twice.
 */
final class RowBytesEstimate {
    /** Bounds the keys on the heap: those of puts, and separately those of deletes. */
    private static final int MAX_KEY_BYTES = 512 << 10;

    private static final int KEY_OVERHEAD_BYTES = 96;

    private record Key(ByteString bytes) implements Comparable<Key> {
        /** A key of the effects would keep all of them on the heap. */
        static Key copyFrom(ByteString bytes) {
            return new Key(ByteString.copyFrom(bytes.asReadOnlyByteBuffer()));
        }

        @Override
        public int compareTo(Key other) {
            return ByteString.unsignedLexicographicalComparator().compare(bytes, other.bytes);
        }
    }

    /** {@code storedBytes} is the size of the stored row that the put overwrites, or 0. */
    private record Put(int rowBytes, int storedBytes) {}

    private final TreeMap<Key, Put> putsByKey = new TreeMap<>();

    /** Where the stored rows have been counted as deleted. */
    private final RangeSet<Key> deletedRanges = TreeRangeSet.create();

    private int putKeyBytes;
    private int deletedKeyBytes;
    private long changeBytes;
    private long peakBytes;

    /** The overwritten rows that {@link #changeBytes} excludes. They keep their disk space until they are cleaned. */
    private long overwrittenBytes;

    /** Returns whether the rows would be smaller than the stored ones. No more effects may be added then. */
    boolean freesSpace() {
        return changeBytes < 0;
    }

    /** Returns the largest growth after any mutation. */
    long getPeakBytes() {
        return peakBytes;
    }

    /** Blocks. {@code storedRows} are the rows before the first effects. */
    void addEffects(ByteString effects, GroupRows storedRows) {
        for (EffectsCursor cursor = new EffectsCursor(effects); cursor.advanceMutation(); ) {
            Key key = Key.copyFrom(cursor.getKey());
            if (cursor.getKind() == Mutation.KindCase.PUT) {
                addPut(key, key.bytes().size() + cursor.getValueBytes(), storedRows);
                continue;
            }
            boolean isRange = cursor.getKind() == Mutation.KindCase.DELETE_RANGE;
            Key end = Key.copyFrom(isRange ? cursor.getValue() : StoreKeys.createSuccessorKey(key.bytes()));
            if (key.compareTo(end) < 0) {
                Map<Key, Put> deletedPuts = putsByKey.subMap(key, end);
                deletedPuts.forEach(this::subtractPut);
                deletedPuts.clear();
                if (!isRange || deletedKeyBytes < MAX_KEY_BYTES) {
                    // Beyond this change, no later put of the same effects can turn it into growth.
                    subtractStoredRows(Range.closedOpen(key, end), storedRows, -effects.size());
                }
            }
        }
    }

    private void addPut(Key key, int rowBytes, GroupRows storedRows) {
        Put replacedPut = putsByKey.remove(key);
        if (replacedPut != null) {
            subtractPut(key, replacedPut);
        }
        int storedBytes = replacedPut == null ? measureStoredRow(key, storedRows) : replacedPut.storedBytes();
        if (replacedPut != null || putKeyBytes < MAX_KEY_BYTES) {
            putsByKey.put(key, new Put(rowBytes, storedBytes));
            putKeyBytes += measureKey(key);
        } else {
            // A later mutation of the key subtracts the stored row again, so this put must not count as a decrease.
            storedBytes = Math.min(storedBytes, rowBytes);
        }
        changeBytes += rowBytes - storedBytes;
        overwrittenBytes += storedBytes;
        peakBytes = Math.max(peakBytes, changeBytes + overwrittenBytes);
    }

    private void subtractPut(Key key, Put put) {
        changeBytes -= put.rowBytes() - put.storedBytes();
        overwrittenBytes -= put.storedBytes();
        putKeyBytes -= measureKey(key);
    }

    /** Returns 0 if the row is absent, or may have been counted as deleted. */
    private int measureStoredRow(Key key, GroupRows storedRows) {
        int[] rowBytes = {0};
        if (deletedKeyBytes < MAX_KEY_BYTES && !deletedRanges.contains(key)) {
            storedRows.readValue(
                    key.bytes().toByteArray(),
                    (_, _, valueBytes) -> rowBytes[0] = key.bytes().size() + valueBytes);
        }
        return rowBytes[0];
    }

    private void subtractStoredRows(Range<Key> range, GroupRows storedRows, long minChangeBytes) {
        long previousChangeBytes = changeBytes;
        for (Range<Key> part : deletedRanges.complement().subRangeSet(range).asRanges()) {
            if (changeBytes >= minChangeBytes) {
                storedRows.scanRows(
                        part.lowerEndpoint().bytes().toByteArray(),
                        part.upperEndpoint().bytes().toByteArray(),
                        false,
                        (_, _, keyBytes, _, valueBytes) -> {
                            changeBytes -= keyBytes + valueBytes;
                            return changeBytes >= minChangeBytes;
                        });
            }
        }
        if (changeBytes < previousChangeBytes && deletedKeyBytes < MAX_KEY_BYTES) {
            deletedRanges.add(range);
            deletedKeyBytes += measureKey(range.lowerEndpoint()) + measureKey(range.upperEndpoint());
        }
    }

    private static int measureKey(Key key) {
        return key.bytes().size() + KEY_OVERHEAD_BYTES;
    }
}
