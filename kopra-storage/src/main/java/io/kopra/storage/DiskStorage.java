package io.kopra.storage;

import com.google.common.annotations.VisibleForTesting;
import io.kopra.core.environment.Storage;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.storage.groupstore.GroupStore;
import io.kopra.storage.groupstore.IndexStore;
import io.kopra.storage.groupstore.StoreStatistics;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The production storage: a WAL and a {@link GroupStore} in a {@link DataDirectory}. */
public final class DiskStorage implements Storage, Closeable {
    private static final Duration CHECKPOINT_POLL_INTERVAL = Duration.ofMillis(250);

    /** A loaded node submits these in 64 to 128 ms. */
    private static final int MAX_TIMELY_BATCH_COUNT = 64;

    /** About twice the time of one step of a checkpoint. */
    private static final Duration CHECKPOINT_PAUSE = Duration.ofMillis(10);

    /** These threads mostly wait for the disk, so their number does not follow the processor count. */
    private static final int REPLAY_THREAD_COUNT = 16;

    private final DataDirectory directory;
    private final LocalStore store;
    private final StorageEngine engine;
    private final DiskSpaceMonitor diskSpace;
    private final StoragePipeline pipeline;
    private final BallastFile ballast;
    private final Thread checkpointThread;
    private final Eraser eraser;
    private final StallDetector stallDetector = new StallDetector();
    private final IndexWriteProbe indexWrites;
    private final AtomicLong pollCount = new AtomicLong();
    private @Nullable Thread erasureThread;

    /** The page files and the free space together, which a checkpoint between two measurements does not change. */
    private volatile long pageCapacityBytes;

    private DiskStorage(
            DataDirectory directory,
            LocalStore store,
            StorageEngine engine,
            DiskSpaceMonitor diskSpace,
            StoragePipeline pipeline,
            BallastFile ballast)
            throws IOException {
        this.directory = directory;
        this.store = store;
        this.engine = engine;
        this.diskSpace = diskSpace;
        this.pipeline = pipeline;
        this.ballast = ballast;
        this.checkpointThread = pipeline.createThread("kopra-checkpoint", this::runCheckpoints);
        this.eraser = new Eraser(directory, engine, store, pipeline::isRunning);
        this.indexWrites = new IndexWriteProbe(directory.createStoreDirectory());
    }

    /**
     * Opens or creates the storage.
     *
     * @param loopExecutor runs the callbacks of batches, in order
     * @param fatalErrorHandler called at most once, on any thread, when a write, sync or read fails; no callback runs
     *     afterwards. It must not call {@link #close} itself. A {@link DataDamageException} means that the data must be
     *     set aside; any other failure must stop the process.
     * @throws DataDamageException if the data must be set aside; {@link #replayWal} may throw it too
     */
    public static DiskStorage open(
            DataDirectory directory,
            StorageSettings settings,
            Executor loopExecutor,
            Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        return open(directory, settings, StorageEnvironment.SYSTEM, loopExecutor, fatalErrorHandler);
    }

    /** Opens or creates the storage with the files, the clock and the sizes of {@code environment}. */
    public static DiskStorage open(
            DataDirectory directory,
            StorageSettings settings,
            StorageEnvironment environment,
            Executor loopExecutor,
            Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        ReadFailureRecord readFailures = new ReadFailureRecord(directory);
        readFailures.checkRecordedFile();
        try {
            return openFiles(directory, settings, environment, loopExecutor, failure -> {
                readFailures.recordFailure(failure);
                fatalErrorHandler.accept(failure);
            });
        } catch (IOException | UncheckedIOException e) {
            readFailures.recordFailure(e);
            throw e;
        }
    }

    private static DiskStorage openFiles(
            DataDirectory directory,
            StorageSettings settings,
            StorageEnvironment environment,
            Executor loopExecutor,
            Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        BallastFile ballast = new BallastFile(directory);
        ballast.releaseIfNeeded(directory.getOpenPath().toFile().getUsableSpace());
        AtomicReference<Consumer<Throwable>> readFailureListener = new AtomicReference<>(_ -> {});
        LocalStore store = LocalStore.open(
                directory,
                settings.memoryBytes(),
                LocalStore.createFreeBytesSupplier(directory),
                environment,
                failure -> readFailureListener.get().accept(failure));
        try {
            DiskSpaceMonitor diskSpace = new DiskSpaceMonitor(
                    new FreeSpaceEstimator(
                            store.index(),
                            directory.createStoreDirectory(),
                            settings.diskReserveBytes(),
                            directory.getSharingMemberCount()),
                    settings.diskReserveBytes());
            diskSpace.refreshState();
            StorageEngine engine = StorageEngine.open(
                    environment.openWalDirectory(directory.createWalDirectory(), settings.usesDirectIo()),
                    store.groups(),
                    settings.wal(),
                    new SecureRandom().nextLong());
            StoragePipeline pipeline = new StoragePipeline(engine, diskSpace, loopExecutor, fatalErrorHandler);
            readFailureListener.set(pipeline::reportFailure);
            return new DiskStorage(directory, store, engine, diskSpace, pipeline, ballast);
        } catch (IOException | RuntimeException e) {
            store.groups().abandonWrites();
            store.close();
            throw e;
        }
    }

    @Override
    public long replayWal(BatchReplayer replayer) {
        try (ExecutorService executor = Executors.newFixedThreadPool(REPLAY_THREAD_COUNT)) {
            long lastSequence = engine.replayWal(replayer, executor);
            pipeline.setMaintenanceAction(() -> {
                pageCapacityBytes = diskSpace.getFreeBytes() + store.groups().getFileBytes();
                store.groups().setDiskReserve(diskSpace.getDiskReserve());
                store.index().setMaxUncompactedBytes(diskSpace.computeMaxIndexGrowthBytes());
                // Not in the checkpoint thread: the index may be compacted several times during one of its calls.
                store.index().closeIdleIterators();
                if (stallDetector.isInLongStep()) {
                    indexWrites.measureTables();
                }
            });
            pipeline.startThreads();
            checkpointThread.start();
            return lastSequence;
        } catch (IOException e) {
            new ReadFailureRecord(directory).recordFailure(e);
            throw new UncheckedIOException("Cannot replay the WAL: " + e.getMessage(), e);
        }
    }

    /**
     * Starts the periodic erasure of deleted data, and lets a full disk shrink its WAL. Called once, after {@link #replayWal}.
     *
     * @param writeBack submits batches after which recovery needs no earlier one, and runs its argument once they are written
     */
    public void startErasures(Consumer<Runnable> writeBack) {
        pipeline.setWriteBack(writeBack);
        erasureThread = pipeline.createThread("kopra-erasure", () -> eraser.runPasses(writeBack));
        erasureThread.start();
    }

    /** Rewrites the whole store. */
    @Override
    public CompletableFuture<Void> eraseDeletedData() {
        return eraser.requestErasure();
    }

    private void runCheckpoints() throws IOException, InterruptedException {
        while (pipeline.isRunning()) {
            pollCount.incrementAndGet();
            directory.checkNames();
            store.groups().runMaintenance(isDiskFull(), () -> LockSupport.parkNanos(CHECKPOINT_PAUSE.toNanos()));
            ballast.restoreIfPossible(diskSpace.getFreeBytes());
            store.groups().awaitMaintenance(CHECKPOINT_POLL_INTERVAL);
        }
    }

    @Override
    public void submitBatch(StorageBatch batch, Runnable onSynced, Runnable onWritten) {
        pipeline.submitBatch(new BatchQueue.Submission(batch, onSynced, onWritten));
    }

    /** Returns whether the store's threads need their full share of the CPU. It takes no lock. */
    public boolean isBehind() {
        return pipeline.getUnwrittenBatchCount() > MAX_TIMELY_BATCH_COUNT
                || store.groups().isCheckpointBehind();
    }

    @Override
    public StoreSnapshot acquireSnapshot() {
        return store.groups().acquireSnapshot();
    }

    @Override
    public int getClusterVersion() {
        try {
            return directory.readClusterVersion();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the cluster version: " + e.getMessage(), e);
        }
    }

    @Override
    public void saveClusterVersion(int version) {
        try {
            directory.writeClusterVersion(version);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot save cluster version %d: %s".formatted(version, e.getMessage()), e);
        }
    }

    @Override
    public boolean isDiskFull() {
        return diskSpace.isDiskFull();
    }

    @Override
    public long getWalCapacityBytes() {
        return isDiskFull() ? engine.computeWalCapacityBytes(diskSpace.getFreeBytes()) : Long.MAX_VALUE;
    }

    @Override
    public long getStoredBytes() {
        StoreStatistics statistics = store.groups().readStatistics();
        return Math.max(0, statistics.tableFileBytes() - statistics.pendingCompactionBytes());
    }

    @Override
    public boolean hasSetAsideData() {
        try {
            return !directory.listSetAsideDirectories().isEmpty();
        } catch (IOException e) {
            return true;
        }
    }

    @Override
    public long getFreeBytes() {
        return diskSpace.getBytesAboveReserve();
    }

    @Override
    public long getSpareBytes() {
        return pageCapacityBytes - store.groups().estimateRequiredBytes() - diskSpace.getDeleteMarginBytes();
    }

    @Override
    public String describeStall(long nowNanos) {
        return stallDetector.describeStall(
                new StallDetector.Progress(
                        pipeline.hasUnappliedBatches(),
                        pipeline.getApplyCount(),
                        pollCount.get(),
                        store.groups().getCheckpointStepCount() + indexWrites.getChangeCount()),
                nowNanos);
    }

    @VisibleForTesting
    IndexStore getIndex() {
        return store.index();
    }

    /** Any thread may call this, also during and after {@link #close}. */
    public StorageStatistics getStatistics() {
        return new StorageStatistics(
                pipeline.getWalCounters(),
                engine.computeLiveWalBytes(),
                pipeline.getUnwrittenBatchCount(),
                diskSpace.getFreeBytes(),
                diskSpace.isDiskFull(),
                store.readStatistics());
    }

    /**
     * Syncs and applies the submitted batches without their callbacks, waits for running reads, and flushes the store.
     * Later reads of a snapshot throw {@link IllegalStateException}.
     */
    @Override
    public void close() throws IOException {
        try {
            pipeline.stopThreads();
            store.groups().requestFlush(); // Wakes the thread.
            checkpointThread.join();
            if (erasureThread != null) {
                eraser.wakeThread();
                erasureThread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("Interrupted while the storage threads were stopping", e);
        }
        if (pipeline.hasFailed() || checkpointThread.getState() == Thread.State.NEW) {
            store.groups().abandonWrites();
        }
        try (engine) {
            store.close();
        }
    }
}
