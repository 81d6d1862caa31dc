package io.kopra.backup.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file for each object. A new root is private to its owner. Its contents are open to the group too, so that an
 * operator can share the root between the users of the command and of the nodes.
 */
final class DirectoryStore implements ObjectStore {
    /** An operation fails if the file system has made no progress on it for this long. */
    static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(90);

    private static final String TEMPORARY_SUFFIX = ".partial";
    private static final Pattern TEMPORARY_NAME = Pattern.compile(".*/\\.[^/]+" + Pattern.quote(TEMPORARY_SUFFIX));
    private static final int MAX_CONCURRENT_OPERATIONS = 64;

    private interface FileOperation<T> {
        T call(Runnable progressListener) throws IOException;
    }

    private final AtomicLong totalProgressCount = new AtomicLong();
    private final Path root;
    private final Duration timeout;

    /** No interrupt ends a system call on a stalled mount, so callers wait for these threads instead. */
    private final ExecutorService fileThreads;

    /**
     * The first directory below the root that held an object. No directory is ever deleted, so it is absent only while
     * the volume is unmounted.
     */
    private final AtomicReference<@Nullable Path> knownDirectory = new AtomicReference<>();

    DirectoryStore(Path root, Duration timeout) {
        this.root = root;
        this.timeout = timeout;
        fileThreads = ConcurrentTasks.createThreadPool("kopra-repository-", MAX_CONCURRENT_OPERATIONS);
    }

    @Override
    public void putObject(String name, ByteString content) {
        callFileSystem(name, progressListener -> {
            Path file = root.resolve(name);
            Path directory = requireNonNull(file.getParent());
            checkVolumeIsMounted();
            createDirectory(directory);
            Path temporaryFile = Files.createTempFile(directory, ".", TEMPORARY_SUFFIX);
            try {
                Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-rw----"));
                try (OutputStream output = Files.newOutputStream(temporaryFile)) {
                    for (int offset = 0; offset < content.size(); offset += ProgressInputStream.MAX_READ_BYTES) {
                        int endOffset = Math.min(offset + ProgressInputStream.MAX_READ_BYTES, content.size());
                        output.write(content.substring(offset, endOffset).toByteArray());
                        progressListener.run();
                    }
                }
                syncFile(temporaryFile);
                progressListener.run();
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
            syncFile(directory);
            recordDirectory(name);
            return true;
        });
    }

    @Override
    public byte @Nullable [] readObject(String name) {
        return readRange(name, 0, Integer.MAX_VALUE);
    }

    @Override
    public byte @Nullable [] readRange(String name, int offset, int length) {
        Optional<byte[]> bytes = callFileSystem(name, progressListener -> {
            try (FileChannel channel = FileChannel.open(root.resolve(name))) {
                recordDirectory(name);
                InputStream input = Channels.newInputStream(channel.position(offset));
                return Optional.of(new ProgressInputStream(input, progressListener).readNBytes(length));
            } catch (NoSuchFileException _) {
                checkVolumeIsMounted();
                return Optional.empty();
            }
        });
        return bytes.orElse(null);
    }

    @Override
    public void visitObjects(String directoryName, ObjLongConsumer<String> visitor) {
        visitFiles(directoryName, name -> !name.endsWith(TEMPORARY_SUFFIX), visitor);
    }

    @Override
    public List<Remnant> listRemnants(String directoryName) {
        List<Remnant> remnants = new ArrayList<>();
        visitFiles(
                directoryName,
                TEMPORARY_NAME.asMatchPredicate(),
                (name, _) -> remnants.add(new Remnant(name, () -> deleteObject(name))));
        return remnants;
    }

    private void visitFiles(String directoryName, Predicate<String> isIncluded, ObjLongConsumer<String> visitor) {
        callFileSystem(
                directoryName,
                progressListener -> Files.walkFileTree(
                        root.resolve(directoryName),
                        Set.of(FileVisitOption.FOLLOW_LINKS),
                        Integer.MAX_VALUE,
                        new SimpleFileVisitor<>() {
                            @Override
                            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
                                    throws IOException {
                                if (attributes.isSymbolicLink()) {
                                    throw new IOException("The target of link " + file + " is unreadable");
                                }
                                String name = root.relativize(file).toString();
                                if (isIncluded.test(name)) {
                                    recordDirectory(name);
                                    visitor.accept(name, attributes.size());
                                }
                                progressListener.run();
                                return FileVisitResult.CONTINUE;
                            }

                            @Override
                            public FileVisitResult visitFileFailed(Path file, IOException exception)
                                    throws IOException {
                                if (!(exception instanceof NoSuchFileException)) {
                                    throw exception;
                                }
                                checkVolumeIsMounted();
                                return FileVisitResult.CONTINUE;
                            }
                        }));
    }

    @Override
    public void deleteObject(String name) {
        callFileSystem(name, _ -> {
            Path file = root.resolve(name);
            Files.deleteIfExists(file);
            try {
                // Also if the file was absent, since an earlier delete may have stopped before this.
                syncFile(requireNonNull(file.getParent()));
            } catch (NoSuchFileException _) {
                checkVolumeIsMounted();
            }
            return true;
        });
    }

    @Override
    public @Nullable ObjectLock tryLockObject(String name, boolean isShared) {
        return callFileSystem(name, _ -> tryLockFile(root.resolve(name), isShared))
                .orElse(null);
    }

    private static Optional<ObjectLock> tryLockFile(Path file, boolean isShared) {
        FileChannel channel;
        try {
            channel = FileChannel.open(file, isShared ? StandardOpenOption.READ : StandardOpenOption.WRITE);
        } catch (IOException _) {
            return Optional.of(() -> {});
        }
        boolean isGranted;
        try {
            isGranted = channel.tryLock(0, Long.MAX_VALUE, isShared) != null;
        } catch (OverlappingFileLockException _) {
            // The JVM refuses even a second shared lock of its own.
            isGranted = isShared;
        } catch (IOException _) {
            // The file system has no locks.
            isGranted = true;
        }
        if (!isGranted) {
            closeChannel(channel);
        }
        return isGranted ? Optional.of(() -> closeChannel(channel)) : Optional.empty();
    }

    private static void closeChannel(FileChannel channel) {
        try {
            channel.close();
        } catch (IOException _) {
            // Nothing was written, and the descriptor is released anyway.
        }
    }

    @Override
    public boolean mayHaveHadObjects(String directoryName) {
        return callFileSystem(directoryName, _ -> !Files.notExists(root.resolve(directoryName)));
    }

    @Override
    public long getProgressCount() {
        return totalProgressCount.get();
    }

    @Override
    public void close() {
        fileThreads.shutdown();
    }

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

    private <T> T callFileSystem(String name, FileOperation<T> operation) {
        AtomicLong progressCount = new AtomicLong();
        Runnable progressListener = () -> progressCount.set(totalProgressCount.incrementAndGet());
        Callable<T> call = () -> {
            progressListener.run();
            try {
                return operation.call(progressListener);
            } catch (IOException exception) {
                String message = root.resolve(name) + ": " + exception;
                throw new UncheckedIOException(message, new IOException(message, exception));
            }
        };
        // An operation that waits for a thread depends on the progress of the others.
        LongSupplier readProgress = () -> progressCount.get() == 0 ? totalProgressCount.get() : progressCount.get();
        return ConcurrentTasks.callWithProgressTimeout(
                fileThreads, call, readProgress, timeout, "The operation on " + root.resolve(name));
    }

    private void recordDirectory(String objectName) {
        Path path = Path.of(objectName);
        if (path.getNameCount() > 1) {
            knownDirectory.compareAndSet(null, root.resolve(path.getName(0)));
        }
    }

    private void checkVolumeIsMounted() throws IOException {
        Path directory = knownDirectory.get();
        if (directory != null && !Files.isDirectory(directory)) {
            throw new IOException("Directory " + directory + " is no longer accessible; its volume may be unmounted");
        }
    }

    private void createDirectory(Path directory) throws IOException {
        if (Files.isDirectory(directory)) {
            return;
        }
        Path parent = requireNonNull(directory.getParent());
        boolean isRoot = directory.equals(root);
        if (isRoot) {
            checkVolumeIsMounted();
        } else {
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
