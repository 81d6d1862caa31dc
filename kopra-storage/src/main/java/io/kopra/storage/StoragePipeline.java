package io.kopra.storage;

import com.google.common.collect.Lists;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreWrite;
import io.kopra.storage.BatchQueue.Submission;
import io.kopra.storage.StorageStatistics.WalCounters;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Drives a {@link StorageEngine} with three threads, so that a sync never waits for a stalled store or a new segment.
 * The first failure stops all of them, and no callback runs after it.
 */
final class StoragePipeline {
    /** Larger runs cost fewer wake-ups and snapshots, and nothing on the commit path waits for them. */
    private static final Duration APPLY_LINGER = Duration.ofMillis(15);

    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);
    private static final Duration FULL_DISK_RETRY_INTERVAL = Duration.ofMillis(100);

    /** Maintenance also runs whenever this much has been appended. */
    private static final long MAINTENANCE_INTERVAL_BYTES = 4 << 20;

    /** On a full disk, maintenance must notice early that the WAL has entered its last segment. */
    private static final long FULL_DISK_MAINTENANCE_INTERVAL_BYTES = 64 << 10;

    interface Task {
        void runTask() throws IOException, InterruptedException;
    }

    private final StorageEngine engine;
    private final DiskSpaceMonitor diskSpace;
    private final Executor loopExecutor;
    private final Consumer<Throwable> fatalErrorHandler;
    private final BatchQueue syncQueue = new BatchQueue(batch -> batch.records().getSerializedSize(), 0);
    private final BatchQueue applyQueue =
            new BatchQueue(batch -> StoreWrite.measureBytes(batch.writes()), APPLY_LINGER.toNanos());
    private final Thread syncThread = createThread("kopra-wal-sync", this::syncBatches);
    private final Thread applyThread = createThread("kopra-store-apply", this::applyBatches);
    private final Thread maintenanceThread = createThread("kopra-storage-maintenance", this::runMaintenance);
    private final AtomicBoolean hasFailed = new AtomicBoolean();
    private final AtomicLong unwrittenBatchCount = new AtomicLong();
    private final AtomicLong unappliedBatchCount = new AtomicLong();
    private final AtomicLong applyCount = new AtomicLong();
    private volatile Runnable maintenanceAction = () -> {};
    private volatile Consumer<Runnable> writeBack = Runnable::run;
    private volatile WalCounters walCounters = new WalCounters(0, 0, 0, 0);
    private volatile boolean isStopping;

    StoragePipeline(
            StorageEngine engine,
            DiskSpaceMonitor diskSpace,
            Executor loopExecutor,
            Consumer<Throwable> fatalErrorHandler) {
        this.engine = engine;
        this.diskSpace = diskSpace;
        this.loopExecutor = loopExecutor;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /** Called once, after the WAL has been replayed. */
    void startThreads() {
        syncThread.start();
        applyThread.start();
        maintenanceThread.start();
    }

    /** Makes the maintenance thread also run {@code action}, several times a second. */
    void setMaintenanceAction(Runnable action) {
        maintenanceAction = action;
    }

    /** See {@link DiskStorage#startErasures}. */
    void setWriteBack(Consumer<Runnable> action) {
        writeBack = action;
    }

    void submitBatch(Submission submission) {
        if (isRunning()) {
            unwrittenBatchCount.incrementAndGet();
            syncQueue.addSubmission(submission);
        }
    }

    /** Stops the pipeline, and passes the first failure to the fatal error handler. */
    void reportFailure(Throwable failure) {
        if (hasFailed.compareAndSet(false, true)) {
            syncQueue.closeQueue();
            applyQueue.closeQueue();
            fatalErrorHandler.accept(failure);
        }
    }

    /** Completes the submitted batches without their callbacks, unless the disk is full, and waits for the threads. */
    void stopThreads() throws InterruptedException {
        isStopping = true;
        syncQueue.closeQueue();
        syncThread.join();
        applyQueue.closeQueue();
        applyThread.join();
        LockSupport.unpark(maintenanceThread);
        maintenanceThread.join();
    }

    WalCounters getWalCounters() {
        return walCounters;
    }

    long getUnwrittenBatchCount() {
        return unwrittenBatchCount.get();
    }

    /** Returns whether a synced batch waits for the store. */
    boolean hasUnappliedBatches() {
        return unappliedBatchCount.get() > 0;
    }

    /** See {@link StallDetector.Progress#applyCount}. */
    long getApplyCount() {
        return applyCount.get();
    }

    boolean hasFailed() {
        return hasFailed.get();
    }

    boolean isRunning() {
        return !isStopping && !hasFailed.get();
    }

    /** Returns an unstarted thread whose failure stops the pipeline. */
    Thread createThread(String name, Task task) {
        return Thread.ofPlatform().name(name).daemon().unstarted(() -> {
            try {
                task.runTask();
            } catch (Throwable failure) {
                reportFailure(failure);
            }
        });
    }

    private void syncBatches() throws IOException, InterruptedException {
        for (List<Submission> run = syncQueue.takeRun(); !hasFailed.get(); run = syncQueue.takeRun()) {
            if (run.isEmpty()) {
                engine.sealWal();
                return;
            }
            long startNanos = System.nanoTime();
            List<StorageBatch> batches = extractBatches(run);
            if (!retryWhileDiskFull(() -> {
                engine.appendBatches(batches);
                engine.syncWal();
            })) {
                return;
            }
            long syncNanos = System.nanoTime() - startNanos;
            countSync(run.size(), syncNanos);
            scheduleCallbacks(run, Submission::onSynced);
            unappliedBatchCount.addAndGet(run.size());
            run.forEach(applyQueue::addSubmission);
        }
    }

    private void countSync(int batchCount, long syncNanos) {
        WalCounters previous = walCounters;
        long writtenBytes = engine.getWrittenWalBytes();
        walCounters = new WalCounters(
                previous.syncCount() + 1,
                previous.syncNanos() + syncNanos,
                previous.batchCount() + batchCount,
                writtenBytes);
        long intervalBytes = diskSpace.isDiskFull() ? FULL_DISK_MAINTENANCE_INTERVAL_BYTES : MAINTENANCE_INTERVAL_BYTES;
        if (writtenBytes / intervalBytes != previous.writtenBytes() / intervalBytes) {
            LockSupport.unpark(maintenanceThread);
        }
    }

    private void applyBatches() throws IOException, InterruptedException {
        for (List<Submission> run = applyQueue.takeRun();
                !run.isEmpty() && !hasFailed.get();
                run = applyQueue.takeRun()) {
            for (List<Submission> part : Lists.partition(run, engine.needsSmallWrites() ? 1 : run.size())) {
                List<StorageBatch> batches = extractBatches(part);
                if (!retryWhileDiskFull(() -> {
                    applyCount.incrementAndGet();
                    engine.applyBatches(batches);
                })) {
                    return;
                }
            }
            unappliedBatchCount.addAndGet(-run.size());
            unwrittenBatchCount.addAndGet(-run.size());
            scheduleCallbacks(run, Submission::onWritten);
        }
    }

    private void runMaintenance() throws IOException {
        while (isRunning()) {
            diskSpace.refreshState();
            maintenanceAction.run();
            engine.runMaintenance();
            if (diskSpace.isDiskFull()) {
                // A disk that would stay full keeps the segments, because another program could take their space from
                // the deletes.
                engine.shrinkWal(diskSpace.computeMissingBytes(), writeBack);
            }
            LockSupport.parkNanos(MAINTENANCE_INTERVAL.toNanos());
        }
    }

    /** Returns false if the pipeline stopped before there was space. */
    private boolean retryWhileDiskFull(Task task) throws IOException, InterruptedException {
        while (true) {
            try {
                task.runTask();
                return true;
            } catch (DiskFullException e) {
                if (!isRunning()) {
                    return false;
                }
                Thread.sleep(FULL_DISK_RETRY_INTERVAL);
            }
        }
    }

    private void scheduleCallbacks(List<Submission> run, Function<Submission, Runnable> callbackSelector) {
        if (isRunning()) {
            loopExecutor.execute(() -> {
                for (Submission submission : run) {
                    if (isRunning()) {
                        callbackSelector.apply(submission).run();
                    }
                }
            });
        }
    }

    private static List<StorageBatch> extractBatches(List<Submission> run) {
        return Lists.transform(run, Submission::batch);
    }
}
