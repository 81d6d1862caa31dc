package io.kopra.backup.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/** The objects of one backup as the uncompressed entries of a file, which is either being written or being read. */
public final class ZipStore implements ObjectStore {
    private final Path file;
    private @Nullable ZipFile input;
    private @Nullable ZipOutputStream output;
    private @Nullable Path temporaryFile;

    private ZipStore(Path file) {
        this.file = file;
    }

    public static ZipStore openFile(Path file) throws IOException {
        ZipStore store = new ZipStore(file);
        try {
            store.input = new ZipFile(file.toFile());
        } catch (ZipException | EOFException exception) {
            throw new BackupException(
                    "INVALID_BACKUP",
                    "%s is not a Kopra backup, or is truncated: %s".formatted(file, exception.getMessage()));
        }
        return store;
    }

    /** Writes a private temporary file, which {@link #finishFile} gives its name. */
    public static ZipStore createFile(Path file) throws IOException {
        if (Files.exists(file)) {
            throw new BackupException("FILE_EXISTS", file + " already exists; a backup never replaces a file");
        }
        Path directory = requireNonNull(file.toAbsolutePath().getParent());
        if (!Files.isDirectory(directory)) {
            throw new IOException("The directory " + directory + " does not exist");
        }
        ZipStore store = new ZipStore(file);
        Path temporaryFile = Files.createTempFile(directory, file.getFileName() + ".", ".partial");
        store.temporaryFile = temporaryFile;
        store.output = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(temporaryFile)));
        return store;
    }

    /** Syncs and renames a new file, which can then be read. */
    public synchronized void finishFile() throws IOException {
        requireNonNull(output).close();
        DirectoryStore.syncFile(requireNonNull(temporaryFile));
        Files.move(temporaryFile, file);
        DirectoryStore.syncFile(requireNonNull(temporaryFile.getParent()));
        input = new ZipFile(file.toFile());
    }

    /** The object is durable only after {@link #finishFile}, and cannot be replaced. */
    @Override
    public synchronized void putObject(String name, ByteString content) {
        CRC32 checksum = new CRC32();
        content.asReadOnlyByteBufferList().forEach(checksum::update);
        ZipEntry entry = new ZipEntry(name);
        entry.setMethod(ZipEntry.STORED);
        entry.setSize(content.size());
        entry.setCrc(checksum.getValue());
        try {
            requireNonNull(output).putNextEntry(entry);
            content.writeTo(output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public byte @Nullable [] readObject(String name) {
        return readRange(name, 0, Integer.MAX_VALUE);
    }

    /** A file that is being written has no objects. */
    @Override
    public byte @Nullable [] readRange(String name, int offset, int length) {
        ZipEntry entry = input == null ? null : input.getEntry(name);
        if (entry == null) {
            return null;
        }
        try (InputStream stream = requireNonNull(input).getInputStream(entry)) {
            stream.skipNBytes(offset);
            return stream.readNBytes(length);
        } catch (ZipException | EOFException exception) {
            throw BackupException.createDamageException(file, "entry " + name + " is unreadable: " + exception);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void visitObjects(String directoryName, ObjLongConsumer<String> visitor) {
        if (input != null) {
            input.stream()
                    .filter(entry -> entry.getName().startsWith(directoryName + "/"))
                    .forEach(entry -> visitor.accept(entry.getName(), entry.getSize()));
        }
    }

    @Override
    public void deleteObject(String name) {
        throw new UnsupportedOperationException("A backup file is deleted as a whole");
    }

    @Override
    public synchronized void close() {
        try (ZipFile _ = input;
                ZipOutputStream _ = output) {
            if (temporaryFile != null) {
                Files.deleteIfExists(temporaryFile);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public String toString() {
        return file.toString();
    }
}
