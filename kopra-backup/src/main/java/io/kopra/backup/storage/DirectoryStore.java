package io.kopra.backup.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One file for each object. A new root is private to its owner. Its contents are open to the group too, so that an
 * operator can share the root between the users of the command and of the nodes.
 */
record DirectoryStore(Path root) implements ObjectStore {
    private static final String TEMPORARY_SUFFIX = ".partial";

    @Override
    public void putObject(String name, ByteString content) {
        Path file = root.resolve(name);
        Path directory = requireNonNull(file.getParent());
        try {
            createDirectory(directory);
            Path temporaryFile = Files.createTempFile(directory, ".", TEMPORARY_SUFFIX);
            try {
                Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-rw----"));
                try (OutputStream output = Files.newOutputStream(temporaryFile)) {
                    content.writeTo(output);
                }
                syncFile(temporaryFile);
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
            syncFile(directory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public byte @Nullable [] readObject(String name) {
        return readRange(name, 0, Integer.MAX_VALUE);
    }

    @Override
    public byte @Nullable [] readRange(String name, int offset, int length) {
        try (FileChannel channel = FileChannel.open(root.resolve(name))) {
            return Channels.newInputStream(channel.position(offset)).readNBytes(length);
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public List<String> listNames(String directoryName) {
        if (Files.notExists(root.resolve(directoryName))) {
            return List.of();
        }
        try (Stream<Path> files = Files.walk(root.resolve(directoryName))) {
            return files.filter(Files::isRegularFile)
                    .map(file -> root.relativize(file).toString())
                    .filter(name -> !name.endsWith(TEMPORARY_SUFFIX))
                    .sorted()
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void deleteObject(String name) {
        try {
            Files.deleteIfExists(root.resolve(name));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return root.toString();
    }

    /** Syncs a file or a directory. */
    static void syncFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            channel.force(true);
        }
    }

    private void createDirectory(Path directory) throws IOException {
        if (Files.isDirectory(directory)) {
            return;
        }
        Path parent = requireNonNull(directory.getParent());
        boolean isRoot = directory.equals(root);
        if (!isRoot) {
            createDirectory(parent);
        }
        Set<PosixFilePermission> permissions = PosixFilePermissions.fromString(isRoot ? "rwx------" : "rwxrwx---");
        try {
            Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(permissions));
        } catch (FileAlreadyExistsException exception) {
            if (!Files.isDirectory(directory)) {
                throw exception;
            }
        }
        syncFile(parent);
    }
}
