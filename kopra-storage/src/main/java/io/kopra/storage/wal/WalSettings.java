package io.kopra.storage.wal;

/**
 * The sizes of the WAL.
 *
 * @param minSegmentBytes the size of the first segments; later ones grow with the log
 * @param maxSegmentBytes the size at which segments stop growing; a larger frame gets a segment of its own
 * @param maxWalBytes the size of the log above which the store is flushed so that segments can be reused
 */
public record WalSettings(int minSegmentBytes, int maxSegmentBytes, long maxWalBytes) {
    public static final WalSettings DEFAULT = new WalSettings(1 << 20, 32 << 20, 512L << 20);

    public WalSettings {
        if (minSegmentBytes <= 0
                || maxSegmentBytes < minSegmentBytes
                || maxWalBytes < maxSegmentBytes
                || minSegmentBytes % WalFile.BLOCK_BYTES != 0
                || maxSegmentBytes % WalFile.BLOCK_BYTES != 0) {
            throw new IllegalArgumentException(
                    "WAL sizes must ascend, and segment sizes must be positive multiples of %d: minSegmentBytes=%d, maxSegmentBytes=%d, maxWalBytes=%d"
                            .formatted(WalFile.BLOCK_BYTES, minSegmentBytes, maxSegmentBytes, maxWalBytes));
        }
    }
}
