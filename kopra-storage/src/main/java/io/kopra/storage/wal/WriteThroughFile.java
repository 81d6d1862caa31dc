package io.kopra.storage.wal;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A file with a second descriptor that has {@code O_DSYNC}, so that a frame takes one system call (journal/run-to-completion.md). */
final class WriteThroughFile implements WalFile {
    private final WalFile plainFile;
    private final WalFile synchronousFile;

    /** An earlier process may have left some. */
    private volatile boolean hasUnsyncedWrites = true;

    WriteThroughFile(WalFile plainFile, WalFile synchronousFile) {
        this.plainFile = plainFile;
        this.synchronousFile = synchronousFile;
    }

    @Override
    public long getSizeBytes() throws IOException {
        return plainFile.getSizeBytes();
    }

    @Override
    public void readBlocks(long offset, ByteBuffer target) throws IOException {
        plainFile.readBlocks(offset, target);
    }

    @Override
    public void writeBlocks(long offset, ByteBuffer source) throws IOException {
        hasUnsyncedWrites = true;
        plainFile.writeBlocks(offset, source);
    }

    @Override
    public void writeBlocksForSync(long offset, ByteBuffer source) throws IOException {
        synchronousFile.writeBlocks(offset, source);
    }

    @Override
    public void syncData() throws IOException {
        if (hasUnsyncedWrites) {
            plainFile.syncData();
            hasUnsyncedWrites = false;
        }
    }

    @Override
    public void close() throws IOException {
        try (plainFile) {
            synchronousFile.close();
        }
    }
}
