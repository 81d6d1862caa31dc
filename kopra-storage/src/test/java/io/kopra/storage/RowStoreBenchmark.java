package io.kopra.storage;

import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.storage.groupstore.StoreProgress;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the store's CPU time for each transaction that a replica applies, compaction and checked reads included.
 * Arguments: an empty directory, {@code mail} or {@code mail-write}, the group count, the transaction count, the
 * transactions in one write, the memory budget in MiB, and a seed.
 */
public final class RowStoreBenchmark {
    private final LocalStore store;
    private final NodeTraffic traffic;
    private final Map<String, Long> nanosByActivity = new TreeMap<>();
    private long sequence;

    private RowStoreBenchmark(LocalStore store, NodeTraffic traffic) {
        this.store = store;
        this.traffic = traffic;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        int groupCount = Integer.parseInt(arguments[2]);
        NodeTraffic traffic = new NodeTraffic(arguments[1].equals("mail"), groupCount, Long.parseLong(arguments[6]));
        try (DataDirectory directory = DataDirectory.open(Path.of(arguments[0]));
                LocalStore store = LocalStore.open(directory, Long.parseLong(arguments[5]) << 20, _ -> {})) {
            RowStoreBenchmark benchmark = new RowStoreBenchmark(store, traffic);
            benchmark.loadGroups(groupCount);
            benchmark.runTransactions(Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]));
        }
    }

    private void loadGroups(int groupCount) throws IOException, InterruptedException {
        List<StoreWrite> writes = new ArrayList<>();
        for (int group = 0; group < groupCount; group++) {
            writes.addAll(traffic.createLoadWrites(group));
            if (writes.size() >= 1_000 || group == groupCount - 1) {
                applyWrites(writes);
                writes = new ArrayList<>();
            }
        }
        waitUntilIdle();
        nanosByActivity.clear();
    }

    private void runTransactions(int transactionCount, int transactionsPerWrite)
            throws IOException, InterruptedException {
        long flushNanos = measureBackgroundNanos("rocksdb:high");
        long compactionNanos = measureBackgroundNanos("rocksdb:low");
        long writtenBytes = measureWrittenBytes();
        List<Integer> previousGroups = List.of();
        for (int count = 0; count < transactionCount; count += transactionsPerWrite) {
            List<Integer> groups = IntStream.generate(traffic::chooseGroup)
                    .limit(transactionsPerWrite)
                    .boxed()
                    .toList();
            List<StoreWrite> writes = new ArrayList<>();
            groups.forEach(group -> writes.add(traffic.createTransactionWrite(group)));
            previousGroups.forEach(group -> writes.add(traffic.createHeaderWrite(group)));
            previousGroups = groups;
            applyWrites(writes);
            measureReads("gets", transactionsPerWrite / 3, traffic::checkGets);
            measureReads("scans", transactionsPerWrite / 3, traffic::checkScans);
        }
        waitUntilIdle();
        nanosByActivity.put("flush", measureBackgroundNanos("rocksdb:high") - flushNanos);
        nanosByActivity.put("compaction", measureBackgroundNanos("rocksdb:low") - compactionNanos);
        nanosByActivity.put(
                "total",
                nanosByActivity.values().stream().mapToLong(Long::longValue).sum());
        nanosByActivity.forEach(
                (name, nanos) -> System.out.printf("%s_us=%.1f ", name, nanos / 1e3 / transactionCount));
        System.out.printf(
                "written_kb=%.1f disk_mb=%d%n",
                (measureWrittenBytes() - writtenBytes) / 1e3 / transactionCount,
                store.readStatistics().tableFileBytes() >> 20);
    }

    private void applyWrites(List<StoreWrite> writes) throws IOException {
        long startNanos = measureThreadNanos();
        sequence++;
        store.groups().applyWrites(writes, new StoreProgress(sequence, sequence));
        nanosByActivity.merge("apply", measureThreadNanos() - startNanos, Long::sum);
        startNanos = measureThreadNanos();
        store.groups().runMaintenance(false);
        nanosByActivity.merge("checkpoint", measureThreadNanos() - startNanos, Long::sum);
    }

    private void measureReads(String activity, int repeatCount, Consumer<StoreSnapshot> reads) {
        long startNanos = measureThreadNanos();
        try (StoreSnapshot snapshot = store.groups().acquireSnapshot()) {
            for (int index = 0; index < repeatCount; index++) {
                reads.accept(snapshot);
            }
        }
        nanosByActivity.merge(activity, measureThreadNanos() - startNanos, Long::sum);
    }

    /** Waits until flushes and compactions have used no CPU for a second. */
    private static void waitUntilIdle() throws IOException, InterruptedException {
        long previousNanos;
        do {
            previousNanos = measureBackgroundNanos("rocksdb:");
            Thread.sleep(1_000);
        } while (measureBackgroundNanos("rocksdb:") > previousNanos);
    }

    private static long measureBackgroundNanos(String threadNamePrefix) throws IOException {
        long nanos = 0;
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                if (Files.readString(thread.resolve("comm")).startsWith(threadNamePrefix)) {
                    String statistics = Files.readString(thread.resolve("schedstat"));
                    nanos += Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
                }
            }
        }
        return nanos;
    }

    private static long measureThreadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long measureWrittenBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith("wchar: "))
                .mapToLong(line -> Long.parseLong(line.substring("wchar: ".length())))
                .sum();
    }
}
