package io.kopra.storage;

import io.kopra.core.environment.StorageBatch;
import io.kopra.core.proto.WalBatch;
import io.kopra.storage.wal.WalSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Measures the process's CPU time and the latency from submission to {@code onSynced}, with one batch in flight and no
 * store writes. Arguments: an empty directory, and whether to use direct I/O.
 */
public final class WalBenchmark {
    private static final int RECORD_BYTES = 1_200;
    private static final int BATCH_COUNT = 6_000;

    private final DiskStorage storage;
    private long sequence;

    private WalBenchmark(DiskStorage storage) {
        this.storage = storage;
        this.sequence = storage.replayWal((_, _) -> List.of());
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        StorageSettings settings = new StorageSettings(
                StorageSettings.DEFAULT.memoryBytes(), 0, Boolean.parseBoolean(arguments[1]), WalSettings.DEFAULT);
        try (DataDirectory directory = DataDirectory.open(Path.of(arguments[0]));
                DiskStorage storage =
                        DiskStorage.open(directory, settings, Runnable::run, Throwable::printStackTrace)) {
            WalBenchmark benchmark = new WalBenchmark(storage);
            // The first line includes the JIT and the creation of all segments; the others reuse segments.
            for (int recordCount : new int[] {128, 1, 16, 128}) {
                benchmark.measureBatches(recordCount);
            }
        }
    }

    private void measureBatches(int recordCount) throws InterruptedException {
        WalBatch.Builder builder = WalBatch.newBuilder();
        for (int index = 0; index < recordCount; index++) {
            builder.mergeFrom(TestBatches.createBatch(index, RECORD_BYTES, 1).records());
        }
        WalBatch records = builder.build();
        Semaphore syncedBatches = new Semaphore(0);
        long[] latencyNanos = new long[BATCH_COUNT];
        Duration startCpu = measureProcessCpu();
        for (int index = 0; index < BATCH_COUNT; index++) {
            long startNanos = System.nanoTime();
            sequence++;
            storage.submitBatch(
                    new StorageBatch(sequence, records, List.of(), sequence), syncedBatches::release, () -> {});
            syncedBatches.acquire();
            latencyNanos[index] = System.nanoTime() - startNanos;
        }
        Arrays.sort(latencyNanos);
        System.out.printf(
                "records=%d cpu_us_per_batch=%d p50_us=%d p99_us=%d%n",
                recordCount,
                measureProcessCpu().minus(startCpu).toNanos() / BATCH_COUNT / 1_000,
                latencyNanos[BATCH_COUNT / 2] / 1_000,
                latencyNanos[BATCH_COUNT * 99 / 100] / 1_000);
    }

    private static Duration measureProcessCpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
