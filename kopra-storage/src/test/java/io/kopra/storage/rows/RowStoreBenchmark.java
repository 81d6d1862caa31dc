package io.kopra.storage.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.Effects;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;

/**
 * Measures the CPU time of applying mail transactions, compaction included, and of checked reads between them.
 * Arguments: an empty directory, the transaction count, the memory budget in MiB, and a seed.
 */
public final class RowStoreBenchmark {
    private static final int GROUP_COUNT = 1_000_000;
    private static final int HOT_GROUP_COUNT = GROUP_COUNT / 100;

    /** The "cached" reads of a round repeat on this many hot groups; the "any" reads seldom repeat. */
    private static final int CACHED_GROUP_COUNT = 100;

    private static final int TRANSACTIONS_PER_WRITE = 256;
    private static final int READ_ROUND_COUNT = 20;
    private static final int READS_PER_ROUND = 5_000;
    private static final int SCAN_ROW_COUNT = 50;

    private final RocksStore store;
    private final SplittableRandom random;
    private final int[] messageCounts = new int[GROUP_COUNT];
    private final Map<String, Long> readNanos = new LinkedHashMap<>();
    private long generationNanos;
    private long applyThreadNanos;

    private RowStoreBenchmark(RocksStore store, long seed) {
        this.store = store;
        this.random = new SplittableRandom(seed);
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Files.createDirectories(Path.of(arguments[0]));
        RocksLibrary.loadLibrary(directory);
        try (RocksStore store = RocksStore.open(directory.resolve("store"), Long.parseLong(arguments[2]) << 20)) {
            new RowStoreBenchmark(store, Long.parseLong(arguments[3])).runBenchmark(Integer.parseInt(arguments[1]));
        }
    }

    private void runBenchmark(int transactionCount) throws IOException, InterruptedException {
        long startNanos = measureProcessNanos();
        int writesPerRound = transactionCount / TRANSACTIONS_PER_WRITE / READ_ROUND_COUNT;
        long sequence = 0;
        for (int round = 0; round < READ_ROUND_COUNT; round++) {
            for (int index = 0; index < writesPerRound; index++) {
                applyTransactions(++sequence);
            }
            measureReads();
        }
        store.requestFlush();
        waitUntilIdle();
        double totalCount = (double) sequence * TRANSACTIONS_PER_WRITE;
        long otherNanos = generationNanos
                + readNanos.values().stream().mapToLong(Long::longValue).sum();
        StringBuilder report =
                new StringBuilder("apply_us=%.1f apply_thread_us=%.1f written_kb=%.1f disk_mb=%d memory_mb=%d"
                        .formatted(
                                (measureProcessNanos() - startNanos - otherNanos) / totalCount / 1e3,
                                applyThreadNanos / totalCount / 1e3,
                                measureWrittenBytes() / totalCount / 1e3,
                                store.readStatistics().tableFileBytes() >> 20,
                                store.readStatistics().memoryBytes() >> 20));
        double readCount = READ_ROUND_COUNT * READS_PER_ROUND;
        readNanos.forEach((name, nanos) -> report.append(" %s_us=%.1f".formatted(name, nanos / readCount / 1e3)));
        System.out.println(report);
    }

    private void applyTransactions(long sequence) throws IOException {
        long startNanos = measureThreadNanos();
        List<StoreWrite> writes = new ArrayList<>();
        for (int index = 0; index < TRANSACTIONS_PER_WRITE; index++) {
            int group = random.nextInt(10) < 3 ? chooseHotGroup() : random.nextInt(GROUP_COUNT);
            int messageNumber = ++messageCounts[group];
            Effects effects = Effects.newBuilder()
                    .addMutations(createPut('r', 0, createValue(messageNumber, 48)))
                    .addMutations(createPut('m', messageNumber, createValue(messageNumber, 1024)))
                    .addMutations(createPut('i', messageNumber, createValue(messageNumber, 64)))
                    .addMutations(createPut('c', 0, createValue(messageNumber, 32)))
                    .build();
            ByteString prefix = createPrefix(group);
            writes.add(new StoreWrite.ApplyEffects(prefix, effects.toByteString()));
            writes.add(new StoreWrite.Put(Table.HEADERS, prefix, createValue(messageNumber, 48)));
        }
        long generatedNanos = measureThreadNanos();
        store.applyWrites(writes, new StoreProgress(sequence, sequence));
        generationNanos += generatedNanos - startNanos;
        applyThreadNanos += measureThreadNanos() - generatedNanos;
    }

    private void measureReads() {
        int firstGroup = random.nextInt(HOT_GROUP_COUNT - CACHED_GROUP_COUNT);
        IntSupplier cachedGroupChooser = () -> firstGroup + random.nextInt(CACHED_GROUP_COUNT);
        measureRead("cached_get", cachedGroupChooser, group -> checkRow(group, 'c', 0, messageCounts[group]));
        measureRead("cached_reverse_scan", cachedGroupChooser, group -> checkScan(group, true));
        measureRead("cached_forward_scan", cachedGroupChooser, group -> checkScan(group, false));
        measureRead("any_scan", this::chooseAnyGroup, group -> checkScan(group, true));
        measureRead("absent_get", this::chooseAnyGroup, group -> checkRow(group, 'x', 0, 0));
        measureRead("any_get", this::chooseAnyGroup, group -> checkRow(group, 'r', 0, messageCounts[group]));
        measureRead(
                "message_get",
                this::chooseAnyGroup,
                group -> checkRow(group, 'm', messageCounts[group], messageCounts[group]));
    }

    private int chooseHotGroup() {
        return random.nextInt(HOT_GROUP_COUNT);
    }

    private int chooseAnyGroup() {
        return random.nextInt(GROUP_COUNT);
    }

    private void measureRead(String name, IntSupplier groupChooser, IntConsumer read) {
        long startNanos = measureThreadNanos();
        for (int index = 0; index < READS_PER_ROUND; index++) {
            read.accept(groupChooser.getAsInt());
        }
        readNanos.merge(name, measureThreadNanos() - startNanos, Long::sum);
    }

    /** An expected number of 0 stands for an absent row. */
    private void checkRow(int group, char kind, int keyNumber, int expectedNumber) {
        try (StoreSnapshot snapshot = store.acquireSnapshot()) {
            ByteString value = snapshot.getValue(Table.ROWS, createPrefix(group).concat(createKey(kind, keyNumber)));
            checkNumber(value == null ? 0 : value.asReadOnlyByteBuffer().getInt(), expectedNumber);
        }
    }

    private void checkScan(int group, boolean isReverse) {
        ByteString prefix = createPrefix(group);
        int messageCount = messageCounts[group];
        int[] rowCount = {0};
        try (StoreSnapshot snapshot = store.acquireSnapshot()) {
            snapshot.scanRange(
                    Table.ROWS,
                    prefix.concat(createKey('i', 0)),
                    prefix.concat(createKey('j', 0)),
                    isReverse,
                    (_, value) -> {
                        checkNumber(
                                value.asReadOnlyByteBuffer().getInt(),
                                isReverse ? messageCount - rowCount[0] : rowCount[0] + 1);
                        return ++rowCount[0] < SCAN_ROW_COUNT;
                    });
        }
        checkNumber(rowCount[0], Math.min(SCAN_ROW_COUNT, messageCount));
    }

    private static void checkNumber(int actual, int expected) {
        if (actual != expected) {
            throw new AssertionError("Wrong read: actual=%d, expected=%d".formatted(actual, expected));
        }
    }

    private static ByteString createPrefix(int group) {
        byte[] groupId = ("user-" + group).getBytes(StandardCharsets.UTF_8);
        long hash = new SplittableRandom(group).nextLong();
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(7 + groupId.length)
                .putShort((short) (hash >>> 52))
                .putInt((int) hash)
                .put((byte) groupId.length)
                .put(groupId)
                .array());
    }

    private static ByteString createKey(char kind, int number) {
        return UnsafeByteOperations.unsafeWrap(
                ByteBuffer.allocate(9).put((byte) kind).putLong(number).array());
    }

    private ByteString createValue(int number, int valueBytes) {
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        return UnsafeByteOperations.unsafeWrap(
                ByteBuffer.wrap(value).putInt(number).array());
    }

    private static Mutation createPut(char kind, int number, ByteString value) {
        return Mutation.newBuilder()
                .setPut(Row.newBuilder().setKey(createKey(kind, number)).setValue(value))
                .build();
    }

    /** Waits until compaction has used almost no CPU for a second. */
    private static void waitUntilIdle() throws InterruptedException {
        long previousNanos;
        do {
            previousNanos = measureProcessNanos();
            Thread.sleep(1_000);
        } while (measureProcessNanos() - previousNanos > 20_000_000);
    }

    private static long measureProcessNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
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
