package io.kopra.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.util.List;
import java.util.stream.Stream;

/** File operations that survive a power loss. */
public final class DurableFiles {
    static final String TEMPORARY_SUFFIX = ".tmp";

    private DurableFiles() {}

    public static List<String> listNames(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        }
    }

    public static void syncDirectory(Path directory) throws IOException {
        syncPath(directory);
    }

    /** Creates an absolute {@code directory} with {@code attributes}, and its missing ancestors, and returns it. */
    static Path createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory, attributes);
            syncPath(parent);
        }
        return directory;
    }

    /** Atomically creates or replaces the file {@code name}. */
    public static void replaceFile(Path directory, String name, byte[] content) throws IOException {
        Path temporaryFile = Files.write(directory.resolve(name + TEMPORARY_SUFFIX), content);
        syncPath(temporaryFile);
        Files.move(temporaryFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        syncPath(directory);
    }

    /** Deletes {@code path} and everything under it, if it exists. Symbolic links are not followed. */
    static void deleteTree(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (String name : listNames(path)) {
                deleteTree(path.resolve(name));
            }
        }
        Files.deleteIfExists(path);
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
