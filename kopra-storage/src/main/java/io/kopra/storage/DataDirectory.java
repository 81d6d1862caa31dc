package io.kopra.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The directory of one node, locked against other processes. docs/storage.md has its layout. */
public final class DataDirectory implements Closeable {
    private static final String FORMAT_FILE = "FORMAT";
    private static final String FORMAT = "kopra-data 3";

    private static final String PREVIOUS_FORMAT = "kopra-data 1";

    private static final int MAX_FORMAT_BYTES = 100;
    private static final String LOCK_FILE = "LOCK";
    private static final String DATA_DIRECTORY = "data";
    private static final String SET_ASIDE_DIRECTORY = "set-aside";
    private static final String REASON_FILE = "REASON";

    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    /** What a crash during the first start, or a new file system, leaves in an otherwise empty directory. */
    private static final Set<String> INITIAL_NAMES =
            Set.of(LOCK_FILE, FORMAT_FILE + DurableFiles.TEMPORARY_SUFFIX, "lost+found");

    /** Closing any channel of a file drops the process's POSIX lock on it, so a second open must not get that far. */
    private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

    /** The garbage collector closes an unreachable channel, which would drop its lock while storage is in use. */
    private static final Set<FileChannel> LOCKED_CHANNELS = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel lockChannel;

    private DataDirectory(Path path, FileChannel lockChannel) {
        this.path = path;
        this.lockChannel = lockChannel;
    }

    /**
     * Opens and locks the directory, and initializes it if it is missing or empty.
     *
     * @throws IOException if it is in use, holds foreign files or has an unknown format version
     */
    public static DataDirectory open(Path path) throws IOException {
        if (Files.exists(path) && !Files.isDirectory(path)) {
            throw new IOException("The data directory " + path + " is not a directory");
        }
        Path realPath = DurableFiles.createDirectories(path.toAbsolutePath(), OWNER_ONLY)
                .toRealPath();
        checkFormat(realPath);
        DataDirectory directory = lockDirectory(realPath);
        try {
            if (!Files.exists(realPath.resolve(FORMAT_FILE))) {
                directory.writeCurrentFormat();
            }
            directory.finishSettingAside();
            return directory;
        } catch (IOException e) {
            directory.close();
            throw e;
        }
    }

    boolean hasCurrentFormat() throws IOException {
        return checkFormat(path);
    }

    /** Older builds refuse the directory from then on. */
    void writeCurrentFormat() throws IOException {
        DurableFiles.replaceFile(path, FORMAT_FILE, (FORMAT + "\n").getBytes(UTF_8));
    }

    /** Returns whether the directory has the current format, rather than none or the previous one. */
    private static boolean checkFormat(Path path) throws IOException {
        List<String> names = DurableFiles.listNames(path);
        if (!names.contains(FORMAT_FILE)) {
            for (String name : names) {
                if (!INITIAL_NAMES.contains(name)) {
                    throw new IOException(
                            "%s is neither empty nor a Kopra data directory: it contains '%s' and no %s file"
                                    .formatted(path, name, FORMAT_FILE));
                }
            }
            return false;
        }
        try (var input = Files.newInputStream(path.resolve(FORMAT_FILE))) {
            String format = new String(input.readNBytes(MAX_FORMAT_BYTES), UTF_8).strip();
            if (!format.equals(FORMAT) && !format.equals(PREVIOUS_FORMAT)) {
                throw new IOException("The data directory %s has format '%s', but this build reads only '%s' and '%s'"
                        .formatted(path, format, PREVIOUS_FORMAT, FORMAT));
            }
            return format.equals(FORMAT);
        }
    }

    private static DataDirectory lockDirectory(Path path) throws IOException {
        if (!OPEN_PATHS.add(path)) {
            throw new IOException("The data directory " + path + " is in use by this process");
        }
        FileChannel channel = null;
        try {
            channel = FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (channel.tryLock() == null) {
                throw new IOException("The data directory " + path + " is in use by another process");
            }
            LOCKED_CHANNELS.add(channel);
            return new DataDirectory(path, channel);
        } catch (IOException e) {
            if (channel != null) {
                channel.close();
            }
            OPEN_PATHS.remove(path);
            throw e;
        }
    }

    public Path getPath() {
        return path;
    }

    /**
     * Durably moves the WAL and the store to the subdirectory {@code set-aside}, in place of any data that was set aside
     * earlier. No {@link DiskStorage} may be open; the next one starts empty.
     */
    public void setDataAside(String reason) throws IOException {
        Path dataPath = DurableFiles.createDirectories(path.resolve(DATA_DIRECTORY));
        // The existence of this file is the verdict. It is created empty first, which works on a full disk.
        Path reasonFile = Files.write(dataPath.resolve(REASON_FILE), new byte[0]);
        DurableFiles.syncDirectory(dataPath);
        Files.writeString(reasonFile, reason + "\n");
        finishSettingAside();
    }

    private void finishSettingAside() throws IOException {
        Path dataPath = path.resolve(DATA_DIRECTORY);
        if (Files.exists(dataPath.resolve(REASON_FILE))) {
            DurableFiles.deleteTree(path.resolve(SET_ASIDE_DIRECTORY));
            Files.move(dataPath, path.resolve(SET_ASIDE_DIRECTORY), StandardCopyOption.ATOMIC_MOVE);
        }
        DurableFiles.syncDirectory(path);
    }

    Path createWalDirectory() throws IOException {
        return createDataSubdirectory("wal");
    }

    Path createStoreDirectory() throws IOException {
        return createDataSubdirectory("store");
    }

    Path createPagesDirectory() throws IOException {
        return createDataSubdirectory("pages");
    }

    private Path createDataSubdirectory(String name) throws IOException {
        Path dataPath = path.resolve(DATA_DIRECTORY);
        Path subdirectory = DurableFiles.createDirectories(dataPath.resolve(name));
        // A killed process may have created the subdirectory without syncing it.
        DurableFiles.syncDirectory(dataPath);
        return subdirectory;
    }

    @Override
    public void close() throws IOException {
        if (lockChannel.isOpen()) {
            lockChannel.close();
            LOCKED_CHANNELS.remove(lockChannel);
            OPEN_PATHS.remove(path);
        }
    }
}
