package io.kopra.cli.backup;

import io.kopra.core.proto.BackupChunk;
import io.kopra.core.proto.BackupHeader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Consumer;

/** A backup file that has been read completely and found intact. */
public final class BackupFile {
    public record Summary(String clusterId, String createdAt, long groupCount, long rowCount, long sizeBytes) {}

    private final Path file;
    private final long sizeBytes;
    private final Consumer<String> progressPrinter;
    private final BackupIndex index;

    /** Throws {@link CommandException} if the file is damaged. */
    public BackupFile(Path file, Consumer<String> progressPrinter) throws IOException {
        this.file = file;
        this.sizeBytes = Files.size(file);
        this.progressPrinter = progressPrinter;
        ProgressBar progress = new ProgressBar(progressPrinter, "Verifying", sizeBytes, "bytes");
        try (BackupReader reader = openReader()) {
            index = BackupIndex.verifyBackup(reader, progress::setCompleted);
        }
        progress.finishStep();
    }

    public Summary getSummary() {
        String createdAt = Instant.ofEpochMilli(getHeader().getCreatedMillis()).toString();
        return new Summary(getHeader().getClusterId(), createdAt, index.groupCount(), index.rowCount(), sizeBytes);
    }

    BackupHeader getHeader() {
        return index.header();
    }

    /** Reads the file again, and passes each chunk to {@code visitor}. */
    void visitChunks(String progressLabel, Consumer<BackupChunk> visitor) throws IOException {
        ProgressBar progress = new ProgressBar(progressPrinter, progressLabel, sizeBytes, "bytes");
        try (BackupReader reader = openReader()) {
            index.visitChunks(reader, visitor, progress::setCompleted);
        }
        progress.finishStep();
    }

    private BackupReader openReader() throws IOException {
        return new BackupReader(file.toString(), Files.newInputStream(file));
    }
}
