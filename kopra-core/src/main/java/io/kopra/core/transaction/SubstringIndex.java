package io.kopra.core.transaction;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongPredicate;

/** The hashes of all substrings of {@link #SUBSTRING_BYTES} of one text. Stored checksums depend on the hash function. */
final class SubstringIndex {
    /** One more than a counter, a position or a timestamp has. */
    static final int SUBSTRING_BYTES = Long.BYTES + 1;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int FILTER_WORD_SHIFT = 40;

    private final long[] sortedHashes;

    /** A Bloom filter with one word for each substring, which spares nearly every binary search. */
    private final long[] filter;

    private final BitSet markedIndexes = new BitSet();
    private long markedChecksum;

    SubstringIndex(ByteString text) {
        sortedHashes = new long[Math.max(0, text.size() - SUBSTRING_BYTES + 1)];
        filter = new long[IntMath.ceilingPowerOfTwo(sortedHashes.length + 1)];
        ByteBuffer bytes = text.asReadOnlyByteBuffer().slice();
        for (int offset = 0; offset < sortedHashes.length; offset++) {
            long hash = hashSubstring(bytes, offset);
            sortedHashes[offset] = hash;
            filter[computeFilterIndex(hash)] |= computeFilterBit(hash);
        }
        Arrays.sort(sortedHashes);
    }

    /** Marks the substrings that {@code value} contains, and returns whether one of them was unmarked. */
    boolean markSubstrings(ByteString value) {
        if (sortedHashes.length == 0) {
            return false;
        }
        boolean hasMarked = false;
        ByteBuffer bytes = value.asReadOnlyByteBuffer().slice();
        for (int offset = 0, lastOffset = value.size() - SUBSTRING_BYTES; offset <= lastOffset; offset++) {
            long hash = hashSubstring(bytes, offset);
            hasMarked |= markHash(hash);
        }
        return hasMarked;
    }

    /** Marks the substrings whose hashes pass {@code containsHash}. */
    void markSubstrings(LongPredicate containsHash) {
        Arrays.stream(sortedHashes).filter(containsHash).forEach(this::markHash);
    }

    /** Returns a test of whether {@code value} has a substring of the text with a given hash. It resets the marks. */
    LongPredicate findSubstrings(ByteString value) {
        markedIndexes.clear();
        markedChecksum = 0;
        markSubstrings(value);
        BitSet foundIndexes = (BitSet) markedIndexes.clone();
        return hash -> {
            int index = findIndex(hash);
            return index >= 0 && foundIndexes.get(index);
        };
    }

    private boolean markHash(long hash) {
        int index = findIndex(hash);
        if (index < 0 || markedIndexes.get(index)) {
            return false;
        }
        markedIndexes.set(index);
        markedChecksum += hash;
        return true;
    }

    /** Returns a negative number if no substring has {@code hash}. */
    private int findIndex(long hash) {
        return (filter[computeFilterIndex(hash)] & computeFilterBit(hash)) == 0
                ? -1
                : Arrays.binarySearch(sortedHashes, hash);
    }

    /** Returns a hash of the set of marked substrings. */
    long getMarkedChecksum() {
        return markedChecksum;
    }

    private static long hashSubstring(ByteBuffer bytes, int offset) {
        long hash = bytes.getLong(offset) * HASH_MULTIPLIER;
        return (Long.rotateLeft(hash, Integer.SIZE) ^ bytes.get(offset + Long.BYTES)) * HASH_MULTIPLIER;
    }

    private int computeFilterIndex(long hash) {
        return (int) (hash >>> FILTER_WORD_SHIFT) & (filter.length - 1);
    }

    private static long computeFilterBit(long hash) {
        return 1L << (hash >>> (Long.SIZE - 6));
    }
}
