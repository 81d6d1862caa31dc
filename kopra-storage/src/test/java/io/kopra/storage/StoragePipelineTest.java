package io.kopra.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreWrite;
import io.kopra.storage.groupstore.StoreProgress;
import io.kopra.storage.wal.WalSettings;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StoragePipelineTest {
    private final FaultyDirectory directory = new FaultyDirectory();
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private StoragePipeline pipeline;

    @Test
    void acknowledgesNothingAfterOneFailedSync() throws Exception {
        StorageEngine engine = createPipeline(new RecordingStore());
        // With the spare segment in place, the only sync left to fail is that of the batch.
        engine.runMaintenance();
        pipeline.startThreads();
        submitBatch(1);
        expectEvents("synced 1", "written 1");

        directory.failNextSync();
        submitBatch(2);
        expectEvents("Injected sync failure");
        submitBatch(3);
        pipeline.stopThreads();
        assertThat(events).isEmpty();
    }

    @Test
    void syncsWhileTheStoreIsStalled() throws Exception {
        Semaphore writePermits = new Semaphore(0);
        createPipeline(new RecordingStore() {
            @Override
            public synchronized void applyWrites(List<StoreWrite> writes, StoreProgress progress) {
                writePermits.acquireUninterruptibly();
            }
        });
        pipeline.startThreads();
        for (int sequence = 1; sequence <= 3; sequence++) {
            submitBatch(sequence);
            expectEvents("synced " + sequence);
        }
        writePermits.release(3);
        expectEvents("written 1", "written 2", "written 3");
        pipeline.stopThreads();
    }

    @Test
    void repeatsStoreWriteUntilThereIsSpace() throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        createPipeline(new RecordingStore() {
            @Override
            public synchronized void applyWrites(List<StoreWrite> writes, StoreProgress progress) throws IOException {
                if (attemptCount.incrementAndGet() < 3) {
                    throw new DiskFullException("Injected full disk");
                }
            }
        });
        pipeline.startThreads();
        submitBatch(1);
        expectEvents("synced 1", "written 1");
        assertThat(attemptCount).hasValue(3);
        pipeline.stopThreads();
    }

    /** An idle node keeps its redo window, so the segments become obsolete only after a write-back and a flush. */
    @Test
    void fullDiskShrinksTheWalOfAnIdleNode() throws Exception {
        int segmentBytes = 64 << 10;
        RecordingStore store = new RecordingStore();
        StorageEngine engine = StorageEngine.open(
                directory, store, new WalSettings(segmentBytes, segmentBytes, 64L * segmentBytes), 1);
        engine.replayWal(TestBatches::replayBatch, Runnable::run);
        for (int sequence = 1; sequence <= 20; sequence++) {
            writeBatch(engine, TestBatches.createBatch(sequence, segmentBytes / 2, 1));
        }
        long reserveBytes = 16L * segmentBytes;
        directory.setCapacityBytes(Long.MAX_VALUE - directory.measureFreeBytes() + reserveBytes - 2L * segmentBytes);
        DiskSpaceMonitor diskSpace = new DiskSpaceMonitor(directory::measureFreeBytes, reserveBytes);
        pipeline = new StoragePipeline(engine, diskSpace, Runnable::run, failure -> events.add(failure.getMessage()));
        AtomicInteger lastSequence = new AtomicInteger(20);
        pipeline.setWriteBack(onStored -> {
            int sequence = lastSequence.incrementAndGet();
            pipeline.submitBatch(
                    new BatchQueue.Submission(TestBatches.createBatch(sequence, 100, sequence), () -> {}, onStored));
        });
        pipeline.setMaintenanceAction(() -> {
            store.completeRequestedFlush();
            events.add(diskSpace.isDiskFull() ? "full" : "not full");
        });

        pipeline.startThreads();

        expectEvents("full");
        assertThat(Stream.generate(() -> Uninterruptibles.takeUninterruptibly(events))
                        .limit(100)
                        .filter(event -> !event.equals("full"))
                        .findFirst())
                .contains("not full");
        pipeline.stopThreads();
    }

    private static void writeBatch(StorageEngine engine, StorageBatch batch) throws IOException {
        engine.appendBatches(List.of(batch));
        engine.syncWal();
        engine.applyBatches(List.of(batch));
    }

    private StorageEngine createPipeline(RecordingStore store) throws IOException {
        StorageEngine engine = StorageEngine.open(directory, store, WalSettings.DEFAULT, 1);
        engine.replayWal(TestBatches::replayBatch, Runnable::run);
        pipeline = new StoragePipeline(
                engine, new DiskSpaceMonitor(() -> 0, 0), Runnable::run, failure -> events.add(failure.getMessage()));
        return engine;
    }

    private void submitBatch(long sequence) {
        pipeline.submitBatch(new BatchQueue.Submission(
                TestBatches.createBatch(sequence, 100, 1),
                () -> events.add("synced " + sequence),
                () -> events.add("written " + sequence)));
    }

    private void expectEvents(String... expectedEvents) throws InterruptedException {
        for (String expectedEvent : expectedEvents) {
            assertThat(events.take()).isEqualTo(expectedEvent);
        }
    }
}
