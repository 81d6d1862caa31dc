package io.kopra.storage.wal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kopra.storage.DiskFullException;
import io.kopra.storage.DurableFiles;
import io.kopra.storage.SystemCalls;
import io.kopra.storage.UnreadableFileException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;

/** A WAL directory on the local file system. Threads that use it must not be interrupted, which closes a channel. */
public final class LocalWalDirectory implements WalDirectory {
    /** A failure to allocate counts as a full disk if less than this is free; file systems keep some blocks back. */
    private static final long FULL_DISK_BYTES = 4 << 20;

    private final Path path;
    private final boolean usesDirectIo;
    private final boolean evictsOnOpen;

    public LocalWalDirectory(Path path, boolean usesDirectIo) {
        this(path, usesDirectIo, !usesDirectIo);
    }

    private LocalWalDirectory(Path path, boolean usesDirectIo, boolean evictsOnOpen) {
        this.path = path;
        this.usesDirectIo = usesDirectIo;
        this.evictsOnOpen = evictsOnOpen;
    }

    /** Returns a directory for files that are read only after a successful sync, so that the page cache is valid. */
    public static LocalWalDirectory createForSyncedFiles(Path path) {
        return new LocalWalDirectory(path, false, false);
    }

    @Override
    public List<String> listFiles() throws IOException {
        return DurableFiles.listNames(path);
    }

    @Override
    public WalFile openFile(String name) throws IOException {
        Path file = path.resolve(name);
        if (evictsOnOpen && Files.exists(file)) {
            // After a failed fsync, Linux keeps the unwritten pages readable and marks them clean.
            SystemCalls.evictFile(file);
        }
        try {
            if (!usesDirectIo) {
                return new LocalWalFile(file, FileChannel.open(file, CREATE, READ, WRITE));
            }
            WalFile plainFile = new LocalWalFile(file, FileChannel.open(file, CREATE, READ, WRITE, loadDirectOption()));
            try {
                return new WriteThroughFile(
                        plainFile, new LocalWalFile(file, FileChannel.open(file, WRITE, DSYNC, loadDirectOption())));
            } catch (IOException e) {
                plainFile.close();
                throw e;
            }
        } catch (IOException e) {
            throw classifyAllocationFailure(e);
        }
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.delete(path.resolve(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        try {
            DurableFiles.syncDirectory(path);
        } catch (IOException e) {
            throw classifyAllocationFailure(e);
        }
    }

    /** The JDK exports this option, but javac answers any direct use with a warning that cannot be suppressed. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Direct I/O needs the module jdk.unsupported", e);
        }
    }

    /** Java reports ENOSPC only as localized text. */
    private IOException classifyAllocationFailure(IOException failure) {
        if (isDescriptorShortage(failure)) {
            return new DiskFullException("No file descriptor for a file in " + path, failure);
        }
        // Unlike a FileStore, a File needs no descriptor for this.
        boolean isFull = Files.isDirectory(path) && path.toFile().getUsableSpace() < FULL_DISK_BYTES;
        // Another failed writer may have freed its space since.
        return isFull || String.valueOf(failure.getMessage()).contains("No space left on device")
                ? new DiskFullException("No disk space for a file in " + path, failure)
                : failure;
    }

    private static boolean isDescriptorShortage(IOException failure) {
        return failure instanceof FileSystemException openFailure
                && String.valueOf(openFailure.getReason()).startsWith("Too many open files");
    }

    private final class LocalWalFile implements WalFile {
        private final Path file;
        private final FileChannel channel;

        LocalWalFile(Path file, FileChannel channel) {
            this.file = file;
            this.channel = channel;
        }

        @Override
        public long getSizeBytes() throws IOException {
            return channel.size();
        }

        @Override
        public void readBlocks(long offset, ByteBuffer target) throws IOException {
            long endOffset = offset + target.remaining();
            while (target.hasRemaining()) {
                if (readPart(endOffset - target.remaining(), target) < 0) {
                    throw new EOFException("%s ends before offset %d".formatted(file, endOffset));
                }
            }
        }

        private int readPart(long offset, ByteBuffer target) throws IOException {
            try {
                return channel.read(target, offset);
            } catch (ClosedChannelException e) {
                throw e;
            } catch (IOException e) {
                throw new UnreadableFileException(file, e);
            }
        }

        @Override
        public void writeBlocks(long offset, ByteBuffer source) throws IOException {
            long endOffset = offset + source.remaining();
            try {
                while (source.hasRemaining()) {
                    channel.write(source, endOffset - source.remaining());
                }
            } catch (IOException e) {
                throw classifyAllocationFailure(e);
            }
        }

        @Override
        public void syncData() throws IOException {
            try {
                channel.force(false);
            } catch (IOException e) {
                throw classifyAllocationFailure(e);
            }
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
