package io.kopra.mailserver.account;

import com.google.common.primitives.Bytes;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOSupplier;
import org.apache.james.mailbox.model.Content;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that are appended, and read any number of times. Beyond 1 MiB they go to a temporary file, which on Unix
 * has no name, so that a crash leaves no mail on the server's disk.
 */
public final class Spool extends OutputStream implements Content {
    private static final int MAX_MEMORY_BYTES = 1 << 20;

    /** Starts with the bytes after those in {@link #file}. */
    private byte[] memory = new byte[0];

    private final IOSupplier<FileChannel> fileOpener;
    private @Nullable FileChannel file;
    private @Nullable FileException readFailure;
    private long fileBytes;
    private int memoryBytes;

    /** A failure of the temporary file, such as a full disk. It does not depend on the message. */
    public static final class FileException extends IOException {
        FileException(IOException cause) {
            super("Cannot use a temporary file: " + cause, cause);
        }
    }

    public Spool() {
        this(Spool::openTemporaryFile);
    }

    Spool(IOSupplier<FileChannel> fileOpener) {
        this.fileOpener = fileOpener;
    }

    @Override
    public long size() {
        return fileBytes + memoryBytes;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    /** If the file cannot be written, this throws, but the bytes are appended in memory. */
    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        memory = Bytes.ensureCapacity(memory, memoryBytes + length, Math.min(memoryBytes, MAX_MEMORY_BYTES / 4));
        System.arraycopy(bytes, offset, memory, memoryBytes, length);
        memoryBytes += length;
        if (memoryBytes > MAX_MEMORY_BYTES) {
            try {
                if (file == null) {
                    file = fileOpener.get();
                }
                // A failed write may have left bytes after fileBytes, which this one replaces.
                Channels.newOutputStream(file.position(fileBytes)).write(memory, 0, memoryBytes);
            } catch (IOException exception) {
                throw new FileException(exception);
            }
            fileBytes += memoryBytes;
            memoryBytes = 0;
        }
    }

    /** Returns a stream that needs no closing, and is valid until this spool is closed. */
    @Override
    public InputStream getInputStream() {
        // James reads a message with LF line ends one byte at a time.
        return new BufferedInputStream(openStream(() -> {}));
    }

    /** At the end of the bytes, the stream runs {@code extender}, which may write more. */
    InputStream openStream(Runnable extender) {
        return new InputStream() {
            private long position;

            @Override
            public long skip(long byteCount) {
                if (position == size() && byteCount > 0) {
                    extender.run();
                }
                long skippedBytes = Math.clamp(byteCount, 0, size() - position);
                position += skippedBytes;
                return skippedBytes;
            }

            @Override
            public int read() throws IOException {
                byte[] bytes = readNBytes(1);
                return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                if (position == size()) {
                    extender.run();
                }
                if (position == size()) {
                    return -1;
                }
                int byteCount = readBytes(ByteBuffer.wrap(bytes, offset, length), position);
                position += byteCount;
                return byteCount;
            }
        };
    }

    /** Throws the last failure of a read, which the reader may have caught. */
    public void rethrowReadFailure() throws FileException {
        if (readFailure != null) {
            throw readFailure;
        }
    }

    @Override
    public void close() {
        IOUtils.closeQuietly(file);
    }

    static FileChannel openTemporaryFile() throws IOException {
        return FileChannel.open(
                Files.createTempFile("kopra-mail-", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    private int readBytes(ByteBuffer target, long position) throws IOException {
        if (file != null && position < fileBytes) {
            try {
                return file.read(
                        target.limit((int) Math.min(target.limit(), target.position() + fileBytes - position)),
                        position);
            } catch (IOException exception) {
                readFailure = new FileException(exception);
                throw readFailure;
            }
        }
        int byteCount = (int) Math.min(target.remaining(), size() - position);
        target.put(memory, (int) (position - fileBytes), byteCount);
        return byteCount;
    }
}
