package io.kopra.storage.rows;

import static io.kopra.storage.rows.RecordRing.BUCKET_SLOTS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.storage.rows.RowCache.CachedRow;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One part of a {@link RowCache}. A row is a record whose tag is a hash of its key. A range is a record with {@link
 * #RANGE_TAG}, whose key holds its bounds. Ranges are disjoint, but a row may also be in a range. The caller holds this
 * object's lock.
 */
final class RowCacheSegment {
    /** The limit of a row's key and value together. */
    static final int MAX_ROW_BYTES = 1024;

    private static final int RANGE_TAG = 0;
    private static final long NO_SLOT = -1;

    private final RecordRing records;

    RowCacheSegment(Arena arena, long capacityBytes) {
        records = new RecordRing(arena, capacityBytes);
    }

    @Nullable
    CachedRow findRow(long hash, byte[] key) {
        long slot = findRowSlot(records.computeBucket(hash), key);
        if (slot == NO_SLOT) {
            CachedRange range = findRange(hash, bounds -> bounds.containsKey(key));
            return range == null ? null : new CachedRow(range.getVersion(), range.getValue(key));
        }
        byte[] value = records.copyValue(slot);
        CachedRow row =
                new CachedRow(records.getVersion(slot), value == null ? null : UnsafeByteOperations.unsafeWrap(value));
        records.markUsed(slot);
        return row;
    }

    @Nullable
    CachedRange findRange(long hash, Predicate<KeyRange> boundsFilter) {
        long bucket = records.computeBucket(hash);
        for (long slot = bucket; slot < bucket + BUCKET_SLOTS; slot++) {
            KeyRange bounds = readBounds(slot);
            if (bounds != null && boundsFilter.test(bounds)) {
                CachedRange range = readRange(slot, bounds);
                records.markUsed(slot);
                return range;
            }
        }
        return null;
    }

    /** Adds a row, unless it is cached already or too large. */
    void putRow(long hash, byte[] key, CachedRow row) {
        long bucket = records.computeBucket(hash);
        if (fitsRecord(key, row.value()) && findRowSlot(bucket, key) == NO_SLOT) {
            records.addRecord(bucket, computeTag(key), row.version(), key, copyValue(row.value()));
        }
    }

    /** Adds a range instead of those that it overlaps, unless its bounds are too long. */
    void putRange(long hash, CachedRange range) {
        byte[] key = encodeBounds(range.getBounds());
        if (key.length > RecordRing.MAX_CONTENT_BYTES - CachedRange.MAX_BYTES) {
            return;
        }
        long bucket = records.computeBucket(hash);
        for (long slot = bucket; slot < bucket + BUCKET_SLOTS; slot++) {
            KeyRange bounds = readBounds(slot);
            if (bounds != null && bounds.overlapsRange(range.getBounds())) {
                records.removeRecord(slot);
            }
        }
        records.addRecord(bucket, RANGE_TAG, range.getVersion(), key, range.getEncodedRows());
    }

    /** Updates the rows and ranges that {@code writes} change. All of their keys have {@code hash}. */
    void applyWrites(long hash, long version, List<WriteSet.PointWrite> writes) {
        long bucket = records.computeBucket(hash);
        boolean hasRows = false;
        for (long slot = bucket; slot < bucket + BUCKET_SLOTS; slot++) {
            KeyRange bounds = readBounds(slot);
            if (bounds != null) {
                updateRange(slot, bounds, version, writes);
            } else {
                hasRows |= records.hasRecord(slot);
            }
        }
        if (hasRows) {
            writes.forEach(write -> updateRow(bucket, version, write));
        }
    }

    void clearBucket(long hash) {
        records.clearBucket(records.computeBucket(hash));
    }

    void clearRows() {
        records.clearRecords();
    }

    private void updateRow(long bucket, long version, WriteSet.PointWrite write) {
        long slot = findRowSlot(bucket, write.key());
        if (slot == NO_SLOT) {
            return;
        }
        if (fitsRecord(write.key(), write.value())) {
            records.updateRecord(slot, version, copyValue(write.value()));
        } else {
            records.removeRecord(slot);
        }
    }

    private void updateRange(long slot, KeyRange bounds, long version, List<WriteSet.PointWrite> writes) {
        CachedRange range = null;
        for (WriteSet.PointWrite write : writes) {
            if (bounds.containsKey(write.key())) {
                range = (range == null ? readRange(slot, bounds) : range).applyWrite(version, write);
                if (range == null) {
                    records.removeRecord(slot);
                    return;
                }
            }
        }
        if (range != null) {
            records.updateRecord(slot, version, range.getEncodedRows());
        }
    }

    private long findRowSlot(long bucket, byte[] key) {
        int tag = computeTag(key);
        for (long slot = bucket; slot < bucket + BUCKET_SLOTS; slot++) {
            if (records.hasRecord(slot) && records.getTag(slot) == tag && Arrays.equals(records.copyKey(slot), key)) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    private CachedRange readRange(long slot, KeyRange bounds) {
        return new CachedRange(records.getVersion(slot), bounds, Objects.requireNonNull(records.copyValue(slot)));
    }

    /** Returns null if {@code slot} holds no range. */
    private @Nullable KeyRange readBounds(long slot) {
        if (!records.hasRecord(slot) || records.getTag(slot) != RANGE_TAG) {
            return null;
        }
        byte[] key = records.copyKey(slot);
        int endIndex = Integer.BYTES + ByteBuffer.wrap(key).getInt();
        return new KeyRange(
                Arrays.copyOfRange(key, Integer.BYTES, endIndex), Arrays.copyOfRange(key, endIndex, key.length));
    }

    private static byte[] encodeBounds(KeyRange bounds) {
        byte[] key = new byte[Integer.BYTES + bounds.start().length + bounds.end().length];
        ByteBuffer.wrap(key).putInt(bounds.start().length).put(bounds.start()).put(bounds.end());
        return key;
    }

    private static int computeTag(byte[] key) {
        return Math.max(RANGE_TAG + 1, (Arrays.hashCode(key) * 0x9E3779B9) >>> (Integer.SIZE - RecordRing.TAG_BITS));
    }

    private static boolean fitsRecord(byte[] key, @Nullable ByteString value) {
        return key.length + (value == null ? 0 : value.size()) <= MAX_ROW_BYTES;
    }

    private static byte @Nullable [] copyValue(@Nullable ByteString value) {
        return value == null ? null : value.toByteArray();
    }
}
