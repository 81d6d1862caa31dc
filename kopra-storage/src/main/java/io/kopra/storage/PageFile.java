package io.kopra.storage;

import io.kopra.storage.wal.WalFile;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file that is written once. Its first read replaces the channel with a descriptor, which io_uring needs and no interrupt closes. */
final class PageFile implements WalFile {
    static final int NO_DESCRIPTOR = -1;

    private final Path path;
    private final int openFlags;
    private final WalFile channel;
    private int descriptor = NO_DESCRIPTOR;
    private int readerCount;
    private boolean isClosed;

    PageFile(Path path, int openFlags, WalFile channel) {
        this.path = path;
        this.openFlags = openFlags;
        this.channel = channel;
    }

    /** Returns {@link #NO_DESCRIPTOR} if the file is closed or cannot be opened. {@link #releaseDescriptor} follows in any case. */
    synchronized int acquireDescriptor() {
        readerCount++;
        if (descriptor == NO_DESCRIPTOR && !isClosed) {
            try {
                descriptor = SystemCalls.openFile(path, openFlags);
                channel.close();
            } catch (IOException e) {
                // The channel serves single reads while the process has no spare descriptor.
            }
        }
        return isClosed ? NO_DESCRIPTOR : descriptor;
    }

    synchronized void releaseDescriptor() {
        readerCount--;
        closeDescriptorIfUnused();
    }

    @Override
    public void readBlocks(long offset, ByteBuffer target) throws IOException {
        int usedDescriptor = acquireDescriptor();
        try {
            if (usedDescriptor == NO_DESCRIPTOR) {
                channel.readBlocks(offset, target);
                return;
            }
            long endOffset = offset + target.remaining();
            while (target.hasRemaining()) {
                int byteCount = (int) SystemCalls.readAt(
                        usedDescriptor, endOffset - target.remaining(), MemorySegment.ofBuffer(target));
                if (byteCount == 0) {
                    throw new EOFException("%s ends before offset %d".formatted(path, endOffset));
                } else if (byteCount > 0) {
                    target.position(target.position() + byteCount);
                } else if (byteCount != -SystemCalls.EINTR) {
                    throw new UnreadableFileException(path, new IOException("pread failed: errno=" + -byteCount));
                }
            }
        } finally {
            releaseDescriptor();
        }
    }

    @Override
    public long getSizeBytes() throws IOException {
        return Files.size(path);
    }

    @Override
    public void writeBlocks(long offset, ByteBuffer source) throws IOException {
        channel.writeBlocks(offset, source);
    }

    @Override
    public void syncData() throws IOException {
        channel.syncData();
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        closeDescriptorIfUnused();
        channel.close();
    }

    private void closeDescriptorIfUnused() {
        if (isClosed && readerCount == 0 && descriptor != NO_DESCRIPTOR) {
            int closedDescriptor = descriptor;
            descriptor = NO_DESCRIPTOR;
            SystemCalls.closeFile(closedDescriptor);
        }
    }
}
