package io.kopra.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells a lasting read error from an outage of the device, which may hit a majority at once and must cost no data. The first
 * error stops the node. The file is damaged only if the device has then taken a synced write, and the next start fails on it too.
 */
final class ReadFailureRecord {
    private static final String FILE_NAME = "UNREADABLE";
    private static final int READ_BUFFER_BYTES = 1 << 20;

    private final DataDirectory directory;

    ReadFailureRecord(DataDirectory directory) {
        this.directory = directory;
    }

    /** Records the file if the cause of {@code failure} is an {@link UnreadableFileException}. */
    void recordFailure(Throwable failure) {
        for (Throwable cause : Throwables.getCausalChain(failure)) {
            if (cause instanceof UnreadableFileException unreadable) {
                Path file = Path.of(OpenDirectory.replaceOpenPaths(unreadable.getFileName()));
                try {
                    DurableFiles.replaceFile(
                            directory.getOpenPath(),
                            FILE_NAME,
                            directory.getPath().relativize(file).toString().getBytes(UTF_8));
                } catch (IOException e) {
                    failure.addSuppressed(e);
                }
                return;
            }
        }
    }

    /**
     * Reads the whole recorded file, if there is one, and deletes the record.
     *
     * @throws DataDamageException if a read fails again
     */
    void checkRecordedFile() throws IOException {
        Path recordFile = directory.getOpenPath().resolve(FILE_NAME);
        if (!Files.exists(recordFile)) {
            return;
        }
        String fileName = Files.readString(recordFile);
        Path file = directory.getOpenPath().resolve(fileName);
        Files.delete(recordFile);
        if (Files.exists(file)) {
            try (FileChannel channel = FileChannel.open(file)) {
                readToEnd(channel, fileName);
            }
        }
    }

    private static void readToEnd(FileChannel channel, String fileName) {
        ByteBuffer buffer = ByteBuffer.allocate(READ_BUFFER_BYTES);
        try {
            long offset = 0;
            while (channel.read(buffer.clear(), offset) >= 0) {
                offset += buffer.position();
            }
        } catch (IOException e) {
            throw new DataDamageException(
                    "The file %s is still unreadable after a restart: %s".formatted(fileName, e.getMessage()), e);
        }
    }
}
