package io.kopra.storage;

import io.kopra.core.model.InvariantViolationError;
import io.kopra.storage.wal.LocalWalDirectory;
import io.kopra.storage.wal.WalDirectory;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** A directory of files that are written once, and read only after their sync. A batch of reads uses io_uring, or threads where the kernel forbids that. */
public final class PageDirectory implements WalDirectory {
    private static final int MAX_THREAD_COUNT = 64;

    /** Shared by all directories. There is at most one ring for each thread that reads at the same time. */
    private static final Deque<IoUring> IDLE_RINGS = new ConcurrentLinkedDeque<>();

    private static final boolean HAS_IO_URING = tryAddRing();
    private static final Executor READ_THREADS = new ThreadPoolExecutor(
            0,
            MAX_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("kopra-page-read").daemon().factory(),
            new ThreadPoolExecutor.CallerRunsPolicy());

    private final Path path;
    private final boolean usesDirectIo;
    private final boolean usesIoUring;
    private final WalDirectory channels;

    public PageDirectory(Path path, boolean usesDirectIo) {
        this(path, usesDirectIo, HAS_IO_URING);
    }

    PageDirectory(Path path, boolean usesDirectIo, boolean usesIoUring) {
        this.path = path;
        this.usesDirectIo = usesDirectIo;
        this.usesIoUring = usesIoUring;
        this.channels = usesDirectIo ? new LocalWalDirectory(path, true) : LocalWalDirectory.createForSyncedFiles(path);
    }

    @Override
    public List<String> listFiles() throws IOException {
        return channels.listFiles();
    }

    @Override
    public WalFile openFile(String name) throws IOException {
        return new PageFile(path.resolve(name), usesDirectIo ? SystemCalls.O_DIRECT : 0, channels.openFile(name));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        channels.deleteFile(name);
    }

    @Override
    public void syncDirectory() throws IOException {
        channels.syncDirectory();
    }

    @Override
    public void readRanges(List<FileRange> ranges, ObjIntConsumer<byte[]> sink) {
        if (ranges.size() > FileRange.MAX_BATCH_SIZE) {
            throw new InvariantViolationError("Too many reads in one batch: rangeCount=" + ranges.size());
        }
        IoUring ring = usesIoUring && (!IDLE_RINGS.isEmpty() || tryAddRing()) ? IDLE_RINGS.pollFirst() : null;
        if (ring == null) {
            readWithThreads(ranges, sink);
        } else {
            readWithRing(ring, ranges, sink);
        }
    }

    /** An error before all reads have ended, such as a stack overflow, leaks the ring and the buffers, which the kernel may still fill. */
    @SuppressWarnings("MustBeClosedChecker")
    private void readWithRing(IoUring ring, List<FileRange> ranges, ObjIntConsumer<byte[]> sink) {
        Arena arena = Arena.ofConfined();
        MemorySegment[] targets = new MemorySegment[ranges.size()];
        int[] results = new int[targets.length];
        int acquiredCount = 0;
        try {
            for (FileRange range : ranges) {
                FileRange read = usesDirectIo ? range.alignToBlocks() : range;
                targets[acquiredCount] = arena.allocate(read.sizeBytes(), usesDirectIo ? WalFile.BLOCK_BYTES : 1);
                int descriptor = ((PageFile) range.file()).acquireDescriptor();
                ring.addRead(descriptor, read.offset(), targets[acquiredCount++]);
            }
            ring.runReads(results);
        } finally {
            ranges.subList(0, acquiredCount).forEach(range -> ((PageFile) range.file()).releaseDescriptor());
        }
        try (arena) {
            IDLE_RINGS.addFirst(ring);
            for (int index = 0; index < targets.length; index++) {
                if (results[index] == targets[index].byteSize()) {
                    FileRange range = ranges.get(index);
                    sink.accept(
                            targets[index]
                                    .asSlice(usesDirectIo ? range.offset() % WalFile.BLOCK_BYTES : 0, range.sizeBytes())
                                    .toArray(ValueLayout.JAVA_BYTE),
                            index);
                }
            }
        }
    }

    private static void readWithThreads(List<FileRange> ranges, ObjIntConsumer<byte[]> sink) {
        List<CompletableFuture<Optional<byte[]>>> reads = new ArrayList<>();
        for (FileRange range : ranges) {
            reads.add(CompletableFuture.supplyAsync(
                    () -> Optional.ofNullable(range.tryReadBytes()),
                    reads.size() == ranges.size() - 1 ? Runnable::run : READ_THREADS));
        }
        IntStream.range(0, reads.size())
                .forEach(index -> reads.get(index).join().ifPresent(bytes -> sink.accept(bytes, index)));
    }

    private static boolean tryAddRing() {
        try {
            return IDLE_RINGS.add(IoUring.createRing());
        } catch (IOException e) {
            return false;
        }
    }
}
