package io.kopra.storage.groupstore;

import com.sun.management.UnixOperatingSystemMXBean;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Bounds the open files of finished segments, by closing the one that was opened first. Its next read opens it again. */
final class OpenSegments {
    /** Client connections may take half of the process's file descriptors. */
    static final long DEFAULT_MAX_COUNT =
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class).getMaxFileDescriptorCount() / 4;

    private final SequencedSet<WalFile> files = new LinkedHashSet<>();
    private final long maxCount;

    OpenSegments(long maxCount) {
        this.maxCount = maxCount;
    }

    void addFile(WalFile file) throws IOException {
        WalFile oldest;
        synchronized (this) {
            files.add(file);
            oldest = files.size() > maxCount ? files.removeFirst() : null;
        }
        if (oldest != null) {
            oldest.close(); // This waits for the file's running reads.
        }
    }

    /** Frees a file descriptor, and returns false if no file is open. */
    boolean tryCloseOldestFile() throws IOException {
        WalFile oldest;
        synchronized (this) {
            if (files.isEmpty()) {
                return false;
            }
            oldest = files.removeFirst();
        }
        oldest.close();
        return true;
    }

    synchronized void removeFile(WalFile file) {
        files.remove(file);
    }
}
