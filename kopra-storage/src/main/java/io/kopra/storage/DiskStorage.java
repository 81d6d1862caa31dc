package io.kopra.storage;

import io.kopra.core.environment.Storage;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.storage.rows.RocksLibrary;
import io.kopra.storage.rows.RocksStore;
import io.kopra.storage.wal.LocalWalDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The production storage: a WAL and a RocksDB store in a {@link DataDirectory}. */
public final class DiskStorage implements Storage, Closeable {
    private static final Duration RECLAMATION_INTERVAL = Duration.ofSeconds(5);

    /** The pause after a reclamation pass is at least this many times as long as the pass, unless the disk is full. */
    private static final int RECLAMATION_PAUSE_FACTOR = 4;

    /** These threads mostly wait for the disk, so their number does not follow the processor count. */
    private static final int REPLAY_THREAD_COUNT = 16;

    private final RocksStore store;
    private final StorageEngine engine;
    private final DiskSpaceMonitor diskSpace;
    private final StoragePipeline pipeline;
    private final BallastFile ballast;
    private final Thread reclamationThread;
    private final CountDownLatch closeSignal = new CountDownLatch(1);

    private DiskStorage(
            RocksStore store,
            StorageEngine engine,
            DiskSpaceMonitor diskSpace,
            StoragePipeline pipeline,
            BallastFile ballast) {
        this.store = store;
        this.engine = engine;
        this.diskSpace = diskSpace;
        this.pipeline = pipeline;
        this.ballast = ballast;
        this.reclamationThread = pipeline.createThread("kopra-space-reclamation", this::reclaimSpace);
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
        BallastFile ballast = new BallastFile(directory);
        ballast.releaseIfNeeded(Files.getFileStore(directory.getPath()).getUsableSpace());
        RocksLibrary.loadLibrary(directory.getPath());
        Path storeDirectory = directory.createStoreDirectory();
        RocksStore store = RocksStore.open(storeDirectory, settings.memoryBytes());
        try {
            DiskSpaceMonitor diskSpace = new DiskSpaceMonitor(
                    new FreeSpaceEstimator(store, storeDirectory, settings.diskReserveBytes()),
                    settings.diskReserveBytes());
            diskSpace.refreshState();
            StorageEngine engine = StorageEngine.open(
                    new LocalWalDirectory(directory.createWalDirectory(), settings.usesDirectIo()),
                    store,
                    settings.wal(),
                    new SecureRandom().nextLong());
            StoragePipeline pipeline = new StoragePipeline(engine, diskSpace, loopExecutor, fatalErrorHandler);
            store.setReadFailureListener(pipeline::reportFailure);
            return new DiskStorage(store, engine, diskSpace, pipeline, ballast);
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    @Override
    public long replayWal(BatchReplayer replayer) {
        try (ExecutorService executor = Executors.newFixedThreadPool(REPLAY_THREAD_COUNT)) {
            long lastSequence = engine.replayWal(replayer, executor);
            pipeline.startThreads();
            reclamationThread.start();
            return lastSequence;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot replay the WAL: " + e.getMessage(), e);
        }
    }

    private void reclaimSpace() throws IOException, InterruptedException {
        long passNanos = 0;
        while (!closeSignal.await(
                RECLAMATION_INTERVAL.toNanos() + passNanos * (isDiskFull() ? 1 : RECLAMATION_PAUSE_FACTOR),
                TimeUnit.NANOSECONDS)) {
            ballast.restoreIfPossible(diskSpace.getFreeBytes());
            long startNanos = System.nanoTime();
            store.reclaimSpace(isDiskFull());
            passNanos = System.nanoTime() - startNanos;
        }
    }

    @Override
    public void submitBatch(StorageBatch batch, Runnable onSynced, Runnable onWritten) {
        pipeline.submitBatch(new BatchQueue.Submission(batch, onSynced, onWritten));
    }

    @Override
    public StoreSnapshot acquireSnapshot() {
        return store.acquireSnapshot();
    }

    @Override
    public boolean isDiskFull() {
        return diskSpace.isDiskFull();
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
        closeSignal.countDown();
        store.cancelReclamation();
        try {
            pipeline.stopThreads();
            reclamationThread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("Interrupted while the storage threads were stopping", e);
        }
        store.close();
        engine.close();
    }
}
