package io.kopra.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/** Holds disk space for the few small files that opening the store writes, in case another program takes the rest. */
final class BallastFile {
    private static final int SIZE_BYTES = 4 << 20;

    private final Path file;

    BallastFile(DataDirectory directory) {
        this.file = directory.getOpenPath().resolve("ballast");
    }

    /** Deletes the file if the store could not open otherwise. */
    void releaseIfNeeded(long freeBytes) throws IOException {
        if (freeBytes < SIZE_BYTES) {
            Files.deleteIfExists(file);
        }
    }

    /** Creates the file if it is missing and space is ample. */
    void restoreIfPossible(long freeBytes) throws IOException {
        if (freeBytes < 8L * SIZE_BYTES || (Files.exists(file) && Files.size(file) == SIZE_BYTES)) {
            return;
        }
        try {
            // Zeros would take no space on a compressing file system.
            byte[] content = new byte[SIZE_BYTES];
            ThreadLocalRandom.current().nextBytes(content);
            Files.write(file, content);
        } catch (IOException e) {
            // The disk may have filled meanwhile. The node works without the file, and the next call tries again.
            Files.deleteIfExists(file);
        }
    }
}
