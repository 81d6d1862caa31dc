package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Scan;
import java.util.Comparator;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The order of encoded keys, and operations on their half-open ranges. An empty end is the end of the group. */
public final class KeyRanges {
    public static final Comparator<ByteString> KEY_ORDER = KeyRanges::compareKeys;
    public static final KeyRange ALL_KEYS = KeyRange.getDefaultInstance();

    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

    private KeyRanges() {}

    /** Compares as unsigned bytes. Unlike protobuf's comparator, it allocates no iterators. */
    public static int compareKeys(ByteString left, ByteString right) {
        int commonLength = Math.min(left.size(), right.size());
        for (int index = 0; index < commonLength; index++) {
            int difference = Byte.compareUnsigned(left.byteAt(index), right.byteAt(index));
            if (difference != 0) {
                return difference;
            }
        }
        return left.size() - right.size();
    }

    public static KeyRange createRange(ByteString start, ByteString end) {
        return KeyRange.newBuilder().setStart(start).setEnd(end).build();
    }

    /** Returns the range of all keys that start with {@code prefix}. */
    public static KeyRange createPrefixRange(ByteString prefix) {
        int endLength = prefix.size();
        while (endLength > 0 && prefix.byteAt(endLength - 1) == (byte) 0xFF) {
            endLength--;
        }
        byte[] end = prefix.substring(0, endLength).toByteArray();
        if (endLength > 0) {
            end[endLength - 1]++;
        }
        return createRange(prefix, ByteString.copyFrom(end));
    }

    /** Returns the smallest key above {@code key}. */
    public static ByteString computeSuccessor(ByteString key) {
        return key.concat(ZERO_BYTE);
    }

    /** Returns whether {@code key} is below the exclusive bound {@code end}. */
    public static boolean isBeforeEnd(ByteString key, ByteString end) {
        return end.isEmpty() || compareKeys(key, end) < 0;
    }

    public static boolean containsKey(KeyRange range, ByteString key) {
        return compareKeys(range.getStart(), key) <= 0 && isBeforeEnd(key, range.getEnd());
    }

    /** Returns the keys that are in both ranges. See {@link #isEmptyRange} for whether there are any. */
    public static KeyRange intersectRanges(KeyRange first, KeyRange second) {
        boolean startsLater = compareKeys(first.getStart(), second.getStart()) > 0;
        boolean endsEarlier = !first.getEnd().isEmpty() && isBeforeEnd(first.getEnd(), second.getEnd());
        return createRange((startsLater ? first : second).getStart(), (endsEarlier ? first : second).getEnd());
    }

    /** Returns a view of the entries of {@code map} in {@code range}, which must not be empty. */
    static <V> NavigableMap<ByteString, V> selectRange(NavigableMap<ByteString, V> map, KeyRange range) {
        return range.getEnd().isEmpty()
                ? map.tailMap(range.getStart(), true)
                : map.subMap(range.getStart(), true, range.getEnd(), false);
    }

    public static boolean isEmptyRange(KeyRange range) {
        return !isBeforeEnd(range.getStart(), range.getEnd());
    }

    /** Returns the scan of the page after {@code page}, or null if {@code page} is the last. */
    public static @Nullable Scan continueScan(Scan scan, QueryResult page) {
        if (!page.getHasMore()) {
            return null;
        }
        ByteString lastKey = page.getRows(page.getRowsCount() - 1).getKey();
        if (scan.getIsReverse() && lastKey.isEmpty()) {
            return null;
        }
        KeyRange range = scan.getIsReverse()
                ? createRange(scan.getRange().getStart(), lastKey)
                : createRange(computeSuccessor(lastKey), scan.getRange().getEnd());
        return isEmptyRange(range) ? null : scan.toBuilder().setRange(range).build();
    }
}
