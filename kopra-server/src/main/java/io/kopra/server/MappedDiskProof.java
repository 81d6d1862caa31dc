package io.kopra.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.kopra.core.environment.DiskProof;
import io.kopra.core.environment.HeapDiskProof;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Objects;
import java.util.logging.Logger;

/**
 * The {@link DiskProof} in a mapped file on a memory file system, so that recording a sync needs no system call. The
 * file's name is a hash of the boot id and the data directory, and a symbolic link beside it points to that directory.
 */
public final class MappedDiskProof implements DiskProof {
    private static final Logger LOGGER = Logger.getLogger(MappedDiskProof.class.getName());
    private static final Path MEMORY_FILE_SYSTEM = Path.of("/dev/shm");
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final String PROOF_SUFFIX = ".proof";
    private static final int RUN_ID_OFFSET = 0;
    private static final int SEQUENCE_OFFSET = Long.BYTES;
    private static final int FILE_BYTES = 2 * Long.BYTES;

    private final MemorySegment memory;

    private MappedDiskProof(MemorySegment memory) {
        this.memory = memory;
    }

    /** Opens the proof of a locked data directory. If the host offers no such memory, it ends with this process. */
    static DiskProof openProof(Path dataDirectory) {
        try {
            return new MappedDiskProof(mapFile(dataDirectory));
        } catch (IOException e) {
            LOGGER.warning("Cannot keep the disk proof in %s, so each restart waits for peers as a reboot does: %s"
                    .formatted(MEMORY_FILE_SYSTEM, e));
            return new HeapDiskProof();
        }
    }

    /** Deletes the proof of a stopped node, as a reboot of its host does. */
    public static void deleteProof(Path dataDirectory) throws IOException {
        deleteFiles(resolveLink(dataDirectory));
    }

    private static MemorySegment mapFile(Path dataDirectory) throws IOException {
        Path link = resolveLink(dataDirectory);
        deleteOrphans(Objects.requireNonNull(link.getParent()));
        if (!Files.isSymbolicLink(link)) {
            Files.createSymbolicLink(link, dataDirectory.toRealPath());
        }
        try (FileChannel file = FileChannel.open(
                resolveFile(link), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            if (file.size() < FILE_BYTES) {
                // Allocates the page now. On a full file system, a store to a hole would raise SIGBUS.
                file.write(ByteBuffer.allocate(FILE_BYTES), 0);
            }
            return file.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES, Arena.ofAuto());
        }
    }

    /** Returns the link for {@code dataDirectory}, in a directory that no other user can write. */
    private static Path resolveLink(Path dataDirectory) throws IOException {
        UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
        Path directory = Files.createDirectories(
                MEMORY_FILE_SYSTEM.toRealPath().resolve("kopra-" + user.getName()),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        if (!Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS).equals(user)) {
            throw new IOException("%s does not belong to user %s".formatted(directory, user.getName()));
        }
        String identity = Files.readString(BOOT_ID_FILE) + dataDirectory.toRealPath();
        return directory.resolve(Hashing.sha256().hashString(identity, UTF_8).toString());
    }

    private static Path resolveFile(Path link) {
        return link.resolveSibling(link.getFileName() + PROOF_SUFFIX);
    }

    /** Frees the proofs of deleted data directories. */
    private static void deleteOrphans(Path directory) throws IOException {
        try (DirectoryStream<Path> links = Files.newDirectoryStream(directory, Files::notExists)) {
            for (Path link : links) {
                deleteFiles(link);
            }
        }
    }

    private static void deleteFiles(Path link) throws IOException {
        Files.deleteIfExists(resolveFile(link));
        Files.deleteIfExists(link);
    }

    @Override
    public long getRunId() {
        return memory.get(ValueLayout.JAVA_LONG, RUN_ID_OFFSET);
    }

    @Override
    public long getSyncedSequence() {
        return memory.get(ValueLayout.JAVA_LONG, SEQUENCE_OFFSET);
    }

    @Override
    public void recordSync(long runId, long syncedSequence) {
        // A kill between the two stores must not leave a new run id with the previous run's sequence.
        memory.set(ValueLayout.JAVA_LONG, SEQUENCE_OFFSET, syncedSequence);
        VarHandle.storeStoreFence();
        memory.set(ValueLayout.JAVA_LONG, RUN_ID_OFFSET, runId);
    }
}
