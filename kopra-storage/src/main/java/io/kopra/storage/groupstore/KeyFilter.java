package io.kopra.storage.groupstore;

import com.google.common.hash.Hashing;
import java.util.OptionalInt;

/** A Bloom filter of the keys of a delta. It is part of the group's root, which stays in memory. An empty filter contains every key. */
final class KeyFilter {
    /** One byte for each key gives 3% false positives. Each checkpoint writes the whole root, so larger deltas get less. */
    static final int MAX_BYTES = 255;

    /** Makes false positives rare in the smallest deltas. */
    private static final int SPARE_BYTES = 4;

    private static final int MAX_KEYS_PER_BYTE = 4;
    private static final int PROBE_COUNT = 3;
    private static final int PROBE_BITS = 21;

    private KeyFilter() {}

    static byte[] allocateFilter(int keyCount) {
        return keyCount > MAX_KEYS_PER_BYTE * MAX_BYTES
                ? Keys.EMPTY
                : new byte[Math.min(keyCount + SPARE_BYTES, MAX_BYTES)];
    }

    /** Returns the argument of {@link #allocateFilter}, unless that was too large for the size of {@code filter} to show it. */
    static OptionalInt findKeyCount(byte[] filter) {
        return filter.length == 0 || filter.length == MAX_BYTES
                ? OptionalInt.empty()
                : OptionalInt.of(filter.length - SPARE_BYTES);
    }

    static long hashKey(byte[] bytes, int offset, int keyBytes) {
        return Hashing.farmHashFingerprint64()
                .hashBytes(bytes, offset, keyBytes)
                .asLong();
    }

    static void addKey(byte[] filter, long keyHash) {
        for (int probe = 0; probe < PROBE_COUNT; probe++) {
            int bit = selectBit(filter, keyHash, probe);
            filter[bit >>> 3] |= (byte) (1 << (bit & 7));
        }
    }

    static boolean mayContainKey(byte[] filter, long keyHash) {
        for (int probe = 0; probe < PROBE_COUNT && filter.length > 0; probe++) {
            int bit = selectBit(filter, keyHash, probe);
            if ((filter[bit >>> 3] & (1 << (bit & 7))) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int selectBit(byte[] filter, long keyHash, int probe) {
        long fraction = (keyHash >>> (probe * PROBE_BITS)) & ((1 << PROBE_BITS) - 1);
        return (int) ((fraction * filter.length * Byte.SIZE) >>> PROBE_BITS);
    }
}
