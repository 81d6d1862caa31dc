package io.kopra.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import io.kopra.core.environment.SyncWatermark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SyncWatermark} in a mapped file on a memory file system, so that recording a sync needs no system call. The
 * file's name is a hash of the boot id and the member, and a symbolic link beside it points to the data directory.
 */
public final class MappedSyncWatermark implements SyncWatermark {
    private static final Logger LOGGER = Logger.getLogger(MappedSyncWatermark.class.getName());
    private static final Path MEMORY_FILE_SYSTEM = Path.of("/dev/shm");
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");
    private static final Path MOUNT_NAMESPACE_LINK = Path.of("/proc/self/ns/mnt");
    private static final String WATERMARK_SUFFIX = ".proof";
    private static final int RUN_ID_INDEX = 0;
    private static final int SEQUENCE_INDEX = 1;
    private static final int CONTAINER_ID_INDEX = 2;
    private static final int FIELD_COUNT = 3;

    /** A directory that is absent may only have moved, so its watermark is kept until it is one of too many. Each takes a page. */
    static final int MAX_ORPHAN_COUNT = 1_024;

    private interface LinkFilter {
        boolean matchesLink(Path link) throws IOException;
    }

    private final Path dataDirectory;
    private final String containerName;
    private final int maxOrphanCount;

    /** A copy of the file until this process records a sync, and from then on its own mapped file. */
    private MemorySegment memory = MemorySegment.ofArray(new long[FIELD_COUNT]);

    /** The link of the file that the first sync replaces, or null if there is none to replace. */
    private @Nullable Path pendingLink;

    /** The link of the file that this process has created, or has tried to. */
    private @Nullable Path ownLink;

    private @Nullable String problem;

    /** {@code containerName} tells apart the processes of a host to which one path names different directories. */
    MappedSyncWatermark(Path dataDirectory, String containerName, int maxOrphanCount) {
        this.maxOrphanCount = maxOrphanCount;
        this.dataDirectory = dataDirectory;
        this.containerName = containerName;
    }

    /** Opens the watermark of a locked data directory. If the host offers no such memory, it ends with this process. */
    static MappedSyncWatermark openWatermark(Path dataDirectory) {
        try {
            return new MappedSyncWatermark(
                    dataDirectory,
                    Files.readString(HOST_NAME_FILE) + Files.readSymbolicLink(MOUNT_NAMESPACE_LINK),
                    MAX_ORPHAN_COUNT);
        } catch (IOException e) {
            // The name only selects the orphans to delete.
            return new MappedSyncWatermark(dataDirectory, "", MAX_ORPHAN_COUNT);
        }
    }

    /** Deletes the watermark of a stopped node, as a reboot of its host does. */
    public static void deleteWatermark(Path dataDirectory) throws IOException {
        Path target = dataDirectory.toRealPath();
        deleteWatermarks(link -> Files.readSymbolicLink(link).equals(target), 0);
    }

    @Override
    public void selectMember(String clusterId, int memberId, String address) {
        try {
            Path link = resolveLink(clusterId, memberId, address);
            checkFileSystem(createDirectory());
            pendingLink = link;
            memory = readFile(link);
        } catch (IOException e) {
            problem = describeFailure(e);
        }
    }

    @Override
    public long getRunId() {
        return memory.getAtIndex(ValueLayout.JAVA_LONG, RUN_ID_INDEX);
    }

    @Override
    public long getSyncedSequence() {
        return memory.getAtIndex(ValueLayout.JAVA_LONG, SEQUENCE_INDEX);
    }

    @Override
    public void recordSync(long runId, long syncedSequence) {
        // A kill between the two stores must not leave a new run id with the previous run's sequence.
        memory.setAtIndex(ValueLayout.JAVA_LONG, SEQUENCE_INDEX, syncedSequence);
        VarHandle.storeStoreFence();
        memory.setAtIndex(ValueLayout.JAVA_LONG, RUN_ID_INDEX, runId);
        if (pendingLink != null) {
            replaceFile(pendingLink);
            pendingLink = null;
        }
    }

    /** Creates the file again if it was deleted, as systemd's {@code RemoveIPC} does. Called on the event loop. */
    void restoreFile(NodeStatus status) {
        // A grant shows that no later process of this member has run, whose watermark the deleted file could have been.
        boolean isLatestProcess =
                status.getPeersCount() == 0 || status.getPeersList().stream().anyMatch(PeerStatus::getHasGrant);
        if (isLatestProcess && ownLink != null && Files.notExists(resolveFile(ownLink))) {
            replaceFile(ownLink);
            if (problem == null) {
                LOGGER.warning("Restored the missing sync watermark " + resolveFile(ownLink));
            }
        }
    }

    Optional<String> findProblem() {
        return Optional.ofNullable(problem);
    }

    /** A watermark on a disk could be rolled back together with the data directory. */
    static void checkFileSystem(Path directory) throws IOException {
        String type = Files.getFileStore(directory).type();
        if (!type.equals("tmpfs") && !type.equals("ramfs")) {
            throw new IOException("%s is on a file system of type %s, expected tmpfs".formatted(directory, type));
        }
    }

    /** Two processes of one member thus never write one file, and one that never runs leaves the other's watermark alone. */
    private void replaceFile(Path link) {
        ownLink = link;
        problem = null;
        Path newFile = null;
        try {
            long containerId = computeHash(containerName).asLong();
            memory.setAtIndex(ValueLayout.JAVA_LONG, CONTAINER_ID_INDEX, containerId);
            newFile = Files.createTempFile(createDirectory(), null, null);
            // Allocates the page now. On a full file system, a store to a hole would raise SIGBUS.
            Files.write(newFile, memory.toArray(ValueLayout.JAVA_BYTE));
            try (FileChannel file = FileChannel.open(newFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                memory = file.map(FileChannel.MapMode.READ_WRITE, 0, memory.byteSize(), Arena.ofAuto());
            }
            Files.deleteIfExists(link);
            Files.move(newFile, resolveFile(link), StandardCopyOption.ATOMIC_MOVE);
            Files.createSymbolicLink(link, dataDirectory.toRealPath());
            deleteWatermarks(
                    other -> Files.notExists(Files.readSymbolicLink(other))
                            && readFile(other).getAtIndex(ValueLayout.JAVA_LONG, CONTAINER_ID_INDEX) == containerId,
                    maxOrphanCount);
        } catch (IOException e) {
            problem = describeFailure(e);
            try {
                deleteFiles(link);
                if (newFile != null) {
                    Files.deleteIfExists(newFile);
                }
            } catch (IOException deletionFailure) {
                throw new UncheckedIOException("Cannot delete the outdated sync watermark " + link, deletionFailure);
            }
        }
    }

    /** Returns zeros if the file of {@code link} does not exist. */
    private static MemorySegment readFile(Path link) throws IOException {
        MemorySegment fields = MemorySegment.ofArray(new long[FIELD_COUNT]);
        try {
            byte[] bytes = Files.readAllBytes(resolveFile(link));
            return bytes.length == fields.byteSize() ? fields.copyFrom(MemorySegment.ofArray(bytes)) : fields;
        } catch (NoSuchFileException _) {
            return fields;
        }
    }

    /** Returns a directory that no other user can write. */
    private static Path createDirectory() throws IOException {
        UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
        Path directory = Files.createDirectories(
                MEMORY_FILE_SYSTEM.toRealPath().resolve("kopra-" + user.getName()),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        if (!Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS).equals(user)) {
            throw new IOException("%s does not belong to user %s".formatted(directory, user.getName()));
        }
        return directory;
    }

    static Path resolveLink(String clusterId, int memberId, String address) throws IOException {
        String identity = String.join("\n", Files.readString(BOOT_ID_FILE), clusterId, "" + memberId, address);
        return createDirectory().resolve(computeHash(identity).toString());
    }

    private static Path resolveFile(Path link) {
        return link.resolveSibling(link.getFileName() + WATERMARK_SUFFIX);
    }

    /** Deletes the watermarks that match {@code filter}, except the {@code keptCount} whose nodes have started last. */
    private static void deleteWatermarks(LinkFilter filter, int keptCount) throws IOException {
        Map<Path, FileTime> startTimesByLink = new HashMap<>();
        try (DirectoryStream<Path> links = Files.newDirectoryStream(createDirectory(), Files::isSymbolicLink)) {
            for (Path link : links) {
                try {
                    if (filter.matchesLink(link)) {
                        startTimesByLink.put(link, Files.getLastModifiedTime(link, LinkOption.NOFOLLOW_LINKS));
                    }
                } catch (NoSuchFileException _) {
                    // Another node of this host has deleted the link.
                }
            }
        }
        List<Path> deletedLinks = startTimesByLink.entrySet().stream()
                .sorted(Map.Entry.<Path, FileTime>comparingByValue().reversed())
                .skip(keptCount)
                .map(Map.Entry::getKey)
                .toList();
        for (Path link : deletedLinks) {
            deleteFiles(link);
        }
    }

    private static void deleteFiles(Path link) throws IOException {
        Files.deleteIfExists(resolveFile(link));
        Files.deleteIfExists(link);
    }

    private static HashCode computeHash(String text) {
        return Hashing.sha256().hashString(text, UTF_8);
    }

    private static String describeFailure(IOException failure) {
        return "cannot keep the sync watermark in %s, so each restart waits for peers as a reboot does: %s"
                .formatted(
                        MEMORY_FILE_SYSTEM,
                        failure instanceof FileSystemException fileFailure
                                ? Objects.requireNonNullElse(
                                        fileFailure.getReason(),
                                        failure.getClass().getSimpleName())
                                : failure.getMessage());
    }
}
