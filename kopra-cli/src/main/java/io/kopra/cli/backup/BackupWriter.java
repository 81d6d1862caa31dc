package io.kopra.cli.backup;

import io.kopra.cli.framework.CommandException;
import io.kopra.core.proto.BackupChunk;
import io.kopra.core.proto.BackupFooter;
import io.kopra.core.proto.BackupHeader;
import io.kopra.core.proto.BackupRecord;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Writes a backup to a private temporary file, which gets its final name only when it is complete and synced. */
final class BackupWriter implements AutoCloseable {
    private final Path file;
    private final Path temporaryFile;
    private final FileChannel channel;
    private final DataOutputStream output;
    private int checksum;

    BackupWriter(Path file, BackupHeader header) throws IOException {
        this.file = file.toAbsolutePath();
        if (Files.exists(file)) {
            throw new CommandException("FILE_EXISTS", file + " already exists; a backup never replaces a file");
        }
        Path directory = Objects.requireNonNull(this.file.getParent());
        if (!Files.isDirectory(directory)) {
            throw new CommandException("IO_ERROR", "The directory " + directory + " does not exist");
        }
        temporaryFile = Files.createTempFile(directory, file.getFileName() + ".", ".partial");
        channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE);
        output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 20));
        output.writeLong(BackupFormat.MAGIC);
        output.writeInt(BackupFormat.VERSION);
        writeRecord(BackupRecord.newBuilder().setHeader(header).build());
    }

    /** Thread-safe. */
    void writeChunk(BackupChunk chunk) {
        try {
            writeRecord(BackupRecord.newBuilder().setChunk(chunk).build());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void finishFile() throws IOException {
        writeRecord(BackupRecord.newBuilder()
                .setFooter(BackupFooter.getDefaultInstance())
                .build());
        output.flush();
        channel.force(true);
        Files.move(temporaryFile, file);
        try (FileChannel directory = FileChannel.open(Objects.requireNonNull(file.getParent()))) {
            directory.force(true);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
        Files.deleteIfExists(temporaryFile);
    }

    private synchronized void writeRecord(BackupRecord record) throws IOException {
        byte[] bytes = record.toByteArray();
        checksum = BackupFormat.computeChecksum(checksum, bytes);
        output.writeInt(bytes.length);
        output.writeInt(checksum);
        output.write(bytes);
    }
}
