package io.kopra.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.SupportedVersions;
import io.kopra.core.model.UnsupportedVersionException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The directory of one node, locked against other processes. docs/storage.md has its layout. All files are reached through
 * {@link OpenDirectory}s, so that nothing is written to a directory that is later mounted or moved in the place of one.
 */
public final class DataDirectory implements Closeable {
    static final String FORMAT_FILE = "FORMAT";
    private static final String FORMAT = "kopra-data 7";

    /** The current format only adds fields and rows to these, which their releases would ignore. */
    private static final List<String> COMPATIBLE_FORMATS =
            List.of("kopra-data 3", "kopra-data 4", "kopra-data 5", "kopra-data 6");

    private static final String MIGRATED_FORMAT = "kopra-data 1";

    private static final int MAX_FORMAT_BYTES = 100;
    private static final String LOCK_FILE = "LOCK";
    private static final String DATA_DIRECTORY = "data";
    private static final String SET_ASIDE_DIRECTORY = "set-aside";
    private static final String DELETED_DIRECTORY = "deleted";
    private static final String REASON_FILE = "REASON";

    static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    /** What a crash during the first start, or a new file system, leaves in an otherwise empty directory. */
    static final Set<String> INITIAL_NAMES =
            Set.of(LOCK_FILE, FORMAT_FILE + DurableFiles.TEMPORARY_SUFFIX, "lost+found");

    /** Closing any channel of a file drops the process's POSIX lock on it, so a second open must not get that far. */
    private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

    /** The garbage collector closes an unreachable channel, which would drop its lock while storage is in use. */
    private static final Set<FileChannel> LOCKED_CHANNELS = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final OpenDirectory root;
    private final FileChannel lockChannel;
    private final Map<String, OpenDirectory> dataSubdirectories = new HashMap<>();

    private volatile int sharingMemberCount = 1;

    private DataDirectory(Path path, OpenDirectory root, FileChannel lockChannel) {
        this.path = path;
        this.root = root;
        this.lockChannel = lockChannel;
    }

    /**
     * Opens and locks the directory, and initializes it if it is missing or empty.
     *
     * @throws IOException if it is in use, holds foreign files, or has a format or cluster version that this build lacks
     */
    public static DataDirectory open(Path path) throws IOException {
        if (Files.exists(path) && !Files.isDirectory(path)) {
            throw new IOException("The data directory " + path + " is not a directory");
        }
        Path realPath = DurableFiles.createDirectories(path.toAbsolutePath(), OWNER_ONLY)
                .toRealPath();
        DataDirectory directory = lockDirectory(realPath);
        try {
            if (!hasFile(directory.getOpenPath().resolve(FORMAT_FILE))) {
                directory.writeCurrentFormat();
            }
            directory.finishSettingAside();
            DurableFiles.deleteTree(directory.getOpenPath().resolve(DELETED_DIRECTORY));
            return directory;
        } catch (IOException e) {
            try (directory) {
                throw OpenDirectory.describeFailure(e);
            }
        }
    }

    /** Makes the storage count only its share of the free space, because {@code memberCount} members use the file system. */
    public void setSharingMemberCount(int memberCount) {
        sharingMemberCount = memberCount;
    }

    int getSharingMemberCount() {
        return sharingMemberCount;
    }

    boolean hasCurrentFormat() throws IOException {
        return checkFormat(getOpenPath(), path).equals(FORMAT);
    }

    boolean needsMigration() throws IOException {
        return checkFormat(getOpenPath(), path).equals(MIGRATED_FORMAT);
    }

    /** Older builds refuse the directory from then on. */
    void writeCurrentFormat() throws IOException {
        DurableFiles.replaceFile(getOpenPath(), FORMAT_FILE, (FORMAT + "\n").getBytes(UTF_8));
    }

    /** Returns the directory's format, which this build reads, or an empty string if the directory is new. */
    private static String checkFormat(Path openPath, Path path) throws IOException {
        List<String> names = DurableFiles.listNames(openPath);
        if (!names.contains(FORMAT_FILE)) {
            for (String name : names) {
                if (!INITIAL_NAMES.contains(name)) {
                    throw new IOException(
                            "%s is neither empty nor a Kopra data directory: it contains '%s' and no %s file"
                                    .formatted(path, name, FORMAT_FILE));
                }
            }
            return "";
        }
        try (var input = Files.newInputStream(openPath.resolve(FORMAT_FILE))) {
            String format = new String(input.readNBytes(MAX_FORMAT_BYTES), UTF_8).strip();
            List<String> knownFormats = ImmutableList.<String>builder()
                    .add(MIGRATED_FORMAT)
                    .addAll(COMPATIBLE_FORMATS)
                    .add(FORMAT)
                    .build();
            if (!knownFormats.contains(format)) {
                throw new IOException("The data directory %s has format '%s', but this build reads only %s"
                        .formatted(path, format, knownFormats));
            }
            checkClusterVersion(
                    format.equals(FORMAT)
                            ? ClusterVersionFile.readVersion(openPath.resolve(DATA_DIRECTORY))
                            : ClusterVersions.FIRST,
                    path);
            return format;
        }
    }

    private static void checkClusterVersion(int version, Path path) throws IOException {
        try {
            if (version != 0) {
                SupportedVersions.BUILD.requireVersion(version, "The data directory " + path);
            }
        } catch (UnsupportedVersionException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Returns 0 if the data has no label. */
    int readClusterVersion() throws IOException {
        return ClusterVersionFile.readVersion(getOpenPath().resolve(DATA_DIRECTORY));
    }

    synchronized void writeClusterVersion(int version) throws IOException {
        checkNames();
        ClusterVersionFile.writeVersion(getOpenPath().resolve(DATA_DIRECTORY), version);
    }

    private static DataDirectory lockDirectory(Path path) throws IOException {
        if (!OPEN_PATHS.add(path)) {
            throw new IOException("The data directory " + path + " is in use by this process");
        }
        OpenDirectory root = null;
        FileChannel channel = null;
        try {
            root = new OpenDirectory(path, path);
            checkFormat(root.getOpenPath(), path);
            channel = FileChannel.open(
                    root.getOpenPath().resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (channel.tryLock() == null) {
                throw new IOException("The data directory " + path + " is in use by another process");
            }
            LOCKED_CHANNELS.add(channel);
            return new DataDirectory(path, root, channel);
        } catch (IOException e) {
            try (OpenDirectory _ = root;
                    FileChannel _ = channel) {
                throw OpenDirectory.describeFailure(e);
            } finally {
                OPEN_PATHS.remove(path);
            }
        }
    }

    /** Returns the name of the directory. Another directory may get it, so files must be reached by {@link #getOpenPath}. */
    public Path getPath() {
        return path;
    }

    /** Returns a path that leads to this directory until {@link #close}, whatever happens to its name. */
    public Path getOpenPath() {
        return root.getOpenPath();
    }

    /** Throws if the directory, or one of its subdirectories that is in use, has been replaced, moved or deleted. */
    synchronized void checkNames() throws IOException {
        root.checkName();
        for (OpenDirectory subdirectory : dataSubdirectories.values()) {
            subdirectory.checkName();
        }
    }

    /**
     * Durably moves the WAL and the store to the first unused subdirectory of {@code set-aside}, {@code set-aside-2} and so
     * on. No {@link DiskStorage} may be open; the next one starts empty.
     *
     * @throws IOException without any change, if the data in the directory is no longer the data that was in use
     */
    public synchronized void quarantineData(String reason) throws IOException {
        checkNames();
        closeSubdirectories();
        Path dataPath = DurableFiles.createDirectories(getOpenPath().resolve(DATA_DIRECTORY));
        // The existence of this file is the verdict. It is created empty first, which works on a full disk.
        Path reasonFile = Files.write(dataPath.resolve(REASON_FILE), new byte[0]);
        DurableFiles.syncDirectory(dataPath);
        Files.writeString(reasonFile, OpenDirectory.replaceOpenPaths(reason) + "\n");
        finishSettingAside();
    }

    /**
     * Like {@link #quarantineData}, but deletes the data. The next start finishes a partial deletion. Data that was set aside
     * earlier stays, because it may be the only copy of a commit.
     */
    public synchronized void deleteData() throws IOException {
        checkNames();
        closeSubdirectories();
        Path deletedPath = getOpenPath().resolve(DELETED_DIRECTORY);
        Files.move(getOpenPath().resolve(DATA_DIRECTORY), deletedPath, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncDirectory(getOpenPath());
        DurableFiles.deleteTree(deletedPath);
        DurableFiles.syncDirectory(getOpenPath());
    }

    /** Unlike {@link Files#exists}, it does not report an I/O error as an absent file. */
    private static boolean hasFile(Path file) throws IOException {
        try {
            Files.readAttributes(file, BasicFileAttributes.class);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    private void finishSettingAside() throws IOException {
        Path dataPath = getOpenPath().resolve(DATA_DIRECTORY);
        if (hasFile(dataPath.resolve(REASON_FILE))) {
            Path setAsidePath = getOpenPath().resolve(chooseSetAsideName());
            Files.move(dataPath, setAsidePath, StandardCopyOption.ATOMIC_MOVE);
        }
        DurableFiles.syncDirectory(getOpenPath());
    }

    /** Returns the directories that {@link #quarantineData} has created and no operator has deleted, sorted. */
    public List<Path> listSetAsideDirectories() throws IOException {
        return DurableFiles.listNames(getOpenPath()).stream()
                .filter(name -> name.startsWith(SET_ASIDE_DIRECTORY))
                .sorted()
                .map(path::resolve)
                .toList();
    }

    /** Only an operator deletes data that was set aside, because it may be the only copy of a commit. */
    private String chooseSetAsideName() throws IOException {
        List<String> usedNames = DurableFiles.listNames(getOpenPath());
        String name = SET_ASIDE_DIRECTORY;
        for (int number = 2; usedNames.contains(name); number++) {
            name = SET_ASIDE_DIRECTORY + "-" + number;
        }
        return name;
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

    /** Returns an open path, which is valid until the data is set aside. */
    private synchronized Path createDataSubdirectory(String name) throws IOException {
        OpenDirectory subdirectory = dataSubdirectories.get(name);
        if (subdirectory == null) {
            Path dataPath = getOpenPath().resolve(DATA_DIRECTORY);
            subdirectory = new OpenDirectory(
                    DurableFiles.createDirectories(dataPath.resolve(name)),
                    path.resolve(DATA_DIRECTORY).resolve(name));
            dataSubdirectories.put(name, subdirectory);
            // A killed process may have created the subdirectory without syncing it.
            DurableFiles.syncDirectory(dataPath);
        }
        return subdirectory.getOpenPath();
    }

    private void closeSubdirectories() {
        dataSubdirectories.values().forEach(OpenDirectory::close);
        dataSubdirectories.clear();
    }

    @Override
    public synchronized void close() throws IOException {
        if (lockChannel.isOpen()) {
            closeSubdirectories();
            root.close();
            lockChannel.close();
            LOCKED_CHANNELS.remove(lockChannel);
            OPEN_PATHS.remove(path);
        }
    }
}
