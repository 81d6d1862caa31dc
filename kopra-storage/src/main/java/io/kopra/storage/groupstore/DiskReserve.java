package io.kopra.storage.groupstore;

/**
 * The parts of the free disk space that a {@link GroupStore} must leave to others.
 *
 * @param protectedBytes what the index's compaction and the WAL need; a checkpoint first cleans rather than take it
 * @param thresholdBytes the free space below which the disk counts as full; it includes {@code protectedBytes}
 */
public record DiskReserve(long protectedBytes, long thresholdBytes) {
    static final DiskReserve NONE = new DiskReserve(0, 0);
}
