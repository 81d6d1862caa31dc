package io.kopra.storage;

import io.kopra.storage.rocks.RocksIndex;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/** Measures the disk space that would still be free at the peak of the index's largest compaction. */
final class FreeSpaceEstimator implements DiskSpaceMonitor.FreeSpaceSource {
    private final RocksIndex index;
    private final Path storeDirectory;
    private final long reserveBytes;
    private final int sharingMemberCount;
    private volatile long compactionBytes;

    FreeSpaceEstimator(RocksIndex index, Path storeDirectory, long reserveBytes, int sharingMemberCount) {
        this.index = index;
        this.storeDirectory = storeDirectory;
        this.reserveBytes = reserveBytes;
        this.sharingMemberCount = sharingMemberCount;
    }

    @Override
    public long measureFreeBytes() throws IOException {
        long liveBytes = index.measureLiveBytes();
        long usableBytes = storeDirectory.toFile().getUsableSpace() / sharingMemberCount;
        long freeBytes = usableBytes - liveBytes;
        // A running compaction has taken part of its space already. Listing the files matters only near the limit.
        if (freeBytes / 2 < reserveBytes) {
            freeBytes += Math.clamp(measureDirectoryBytes(storeDirectory) - liveBytes, 0, liveBytes);
        }
        compactionBytes = usableBytes - freeBytes;
        return Math.max(0, freeBytes);
    }

    @Override
    public long getCompactionBytes() {
        return compactionBytes;
    }

    /** A file that is deleted after the listing has length 0. So has the directory while no file descriptor is free. */
    private static long measureDirectoryBytes(Path storeDirectory) {
        File[] files = storeDirectory.toFile().listFiles();
        return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
    }
}
