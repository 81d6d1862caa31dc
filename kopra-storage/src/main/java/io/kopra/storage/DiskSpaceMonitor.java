package io.kopra.storage;

import io.kopra.storage.groupstore.DiskReserve;
import java.io.IOException;

/** Caches whether the disk is full. One thread refreshes it, and any thread reads it. */
final class DiskSpaceMonitor {
    interface FreeSpaceSource {
        long measureFreeBytes() throws IOException;

        /** Returns what the last measurement has deducted for the index's compaction. */
        default long getCompactionBytes() {
            return 0;
        }
    }

    private static final long MAX_DELETE_MARGIN_BYTES = 128 << 20;

    private final FreeSpaceSource source;
    private final long reserveBytes;
    private volatile long freeBytes;
    private volatile boolean isDiskFull;

    DiskSpaceMonitor(FreeSpaceSource source, long reserveBytes) {
        this.source = source;
        this.reserveBytes = reserveBytes;
    }

    /** A full disk stays full until a quarter more than the reserve is free, so that the state does not oscillate. */
    void refreshState() throws IOException {
        freeBytes = source.measureFreeBytes();
        isDiskFull = freeBytes < getThresholdBytes();
    }

    private long getThresholdBytes() {
        return isDiskFull ? reserveBytes + reserveBytes / 4 : reserveBytes;
    }

    /** Checkpoints leave half of the reserve to the WAL, the index's flushes, and the errors of their own estimates. */
    DiskReserve getDiskReserve() {
        long compactionBytes = source.getCompactionBytes();
        return new DiskReserve(compactionBytes + reserveBytes / 2, compactionBytes + getThresholdBytes());
    }

    /**
     * Returns how much the index may grow by flushes before it is compacted. By itself it grows to three times its compacted size,
     * and each byte also takes one for the compaction. There is no limit while three quarters of the reserve are free, since a forced
     * compaction delays checkpoints, or if that compaction could take the space of deletes.
     */
    long computeMaxIndexGrowthBytes() {
        long currentFreeBytes = freeBytes;
        return currentFreeBytes < reserveBytes / 4 * 3 && currentFreeBytes > getDeleteMarginBytes()
                ? reserveBytes / 8
                : Long.MAX_VALUE;
    }

    boolean isDiskFull() {
        return isDiskFull;
    }

    /** Returns the part of the reserve that missed puts leave to the WAL and to deletes, besides what cleaning needs. */
    long getDeleteMarginBytes() {
        return Math.min(reserveBytes / 8, MAX_DELETE_MARGIN_BYTES);
    }

    /** Returns the additional free space at which a full disk no longer counts as full. */
    long computeMissingBytes() {
        return getThresholdBytes() - freeBytes;
    }

    long getBytesAboveReserve() {
        return Math.max(0, freeBytes - reserveBytes);
    }

    long getFreeBytes() {
        return freeBytes;
    }
}
