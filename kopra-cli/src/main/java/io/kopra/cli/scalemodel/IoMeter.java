package io.kopra.cli.scalemodel;

import com.google.common.util.concurrent.Uninterruptibles;
import io.kopra.bench.store.ModelNode.DiskDelay;
import io.kopra.bench.store.NodeSample.PageIo;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Counts and delays the I/O of one directory. Thread-safe. */
final class IoMeter {
    /** The apply thread writes a checkpoint itself when both memtables are full. */
    private static final Set<String> CHECKPOINT_THREAD_NAMES =
            Set.of("kopra-checkpoint", "kopra-checkpoint-helper", "kopra-store-apply", "kopra-erasure");

    /** {@code step} is 0 for a read of a checkpoint. */
    record PendingRead(long step, long delayNanos) {}

    private final Supplier<DiskDelay> delay;
    private final LongAdder writtenBytes = new LongAdder();
    private final LongAdder syncCount = new LongAdder();
    private final LongAdder checkpointReadCount = new LongAdder();
    private final LongAdder requestReadCount = new LongAdder();
    private final AtomicLong lastFinishedStep = new AtomicLong();

    IoMeter(Supplier<DiskDelay> delay) {
        this.delay = delay;
    }

    /** Called by the thread that needs {@code readCount} reads, before it issues them together. */
    PendingRead startReads(int readCount) {
        boolean isCheckpoint =
                CHECKPOINT_THREAD_NAMES.contains(Thread.currentThread().getName());
        (isCheckpoint ? checkpointReadCount : requestReadCount).add(readCount);
        return new PendingRead(
                isCheckpoint ? 0 : lastFinishedStep.get() + 1,
                TimeUnit.MICROSECONDS.toNanos(
                        isCheckpoint
                                ? delay.get().checkpointReadMicros()
                                : delay.get().requestReadMicros()));
    }

    /** Called by any thread once the device has answered. Blocks for the read delay. */
    void finishReads(PendingRead read) {
        Uninterruptibles.sleepUninterruptibly(read.delayNanos(), TimeUnit.NANOSECONDS);
        lastFinishedStep.accumulateAndGet(read.step(), Math::max);
    }

    void countWrite(int byteCount) {
        writtenBytes.add(byteCount);
    }

    void simulateSync() {
        syncCount.increment();
        Uninterruptibles.sleepUninterruptibly(delay.get().syncMicros(), TimeUnit.MICROSECONDS);
    }

    PageIo readTotals() {
        return new PageIo(
                writtenBytes.sum(),
                syncCount.sum(),
                checkpointReadCount.sum(),
                requestReadCount.sum(),
                lastFinishedStep.get());
    }
}
