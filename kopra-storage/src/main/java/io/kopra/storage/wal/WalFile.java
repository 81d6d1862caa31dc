package io.kopra.storage.wal;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A file that is read and written in whole, aligned blocks. After a power loss, each block that was written and not
 * synced may hold its old content, its new content or garbage; all other blocks are unchanged.
 */
public interface WalFile extends Closeable {
    int BLOCK_BYTES = 4096;

    long getSizeBytes() throws IOException;

    /** Fills the remaining bytes of {@code target}. The range is inside the file. */
    void readBlocks(long offset, ByteBuffer target) throws IOException;

    /**
     * Writes the remaining bytes of {@code source}, and extends the file if necessary.
     *
     * @throws io.kopra.storage.DiskFullException if there is no space, which a copy-on-write file system also needs
     *     for an overwrite; the blocks are then undefined
     */
    void writeBlocks(long offset, ByteBuffer source) throws IOException;

    /** Like {@link #writeBlocks}, for the only write before a {@link #syncData}. It may do the work of both. */
    default void writeBlocksForSync(long offset, ByteBuffer source) throws IOException {
        writeBlocks(offset, source);
    }

    /**
     * Makes the content and size of the file durable, as {@code fdatasync} does.
     *
     * @throws io.kopra.storage.DiskFullException if there is no space, as on NFS or a thin volume; the unsynced blocks are then
     *     undefined, whatever a later sync returns, until they are written again
     */
    void syncData() throws IOException;
}
