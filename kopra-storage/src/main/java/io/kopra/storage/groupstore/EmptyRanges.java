package io.kopra.storage.groupstore;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Arrays;
import java.util.List;

/** The parts of a {@link SkipList} that were deleted and have had no write since, so that another delete can omit them. */
final class EmptyRanges {
    @SuppressWarnings("ArrayRecordComponent") // The range set only compares keys by their order.
    private record Key(byte[] bytes) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            return Arrays.compareUnsigned(bytes, other.bytes);
        }
    }

    private final RangeSet<Key> ranges = TreeRangeSet.create();

    EmptyRanges(KeyRange first) {
        ranges.add(convertRange(first));
    }

    /** Adds {@code range}, and returns the parts of it that were not empty. */
    List<KeyRange> addRange(KeyRange range) {
        Range<Key> added = convertRange(range);
        List<KeyRange> parts = ranges.complement().subRangeSet(added).asRanges().stream()
                .map(part -> new KeyRange(
                        part.lowerEndpoint().bytes(), part.upperEndpoint().bytes()))
                .toList();
        ranges.add(added);
        return parts;
    }

    private static Range<Key> convertRange(KeyRange range) {
        return Range.closedOpen(new Key(range.start()), new Key(range.end()));
    }

    void removeKey(byte[] key) {
        if (ranges.contains(new Key(key))) {
            ranges.remove(Range.closedOpen(new Key(key), new Key(Arrays.copyOf(key, key.length + 1))));
        }
    }
}
