package io.kopra.bench.costs;

import io.grpc.ManagedChannel;
import io.kopra.api.Key;
import io.kopra.api.Limits;
import io.kopra.api.proto.WatchRequest;
import io.kopra.api.proto.Writes;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.config.Channels;
import io.netty.channel.EventLoopGroup;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Times operations one at a time, from the home site of a small and a large group, and checks every result. */
public final class OperationCosts {
    private static final int SMALL_ROW_COUNT = 50;
    private static final int TENFOLD_ROW_COUNT = 10 * SMALL_ROW_COUNT;
    private static final int SAMPLES_PER_READ = 100;
    private static final int SAMPLES_PER_COMMIT = 3;
    private static final int WARMUP_READ_COUNT = 5_000;
    private static final int LARGE_TRANSACTION_ROW_COUNT = 16;
    private static final long BACKGROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /**
     * The latency of one operation.
     *
     * @param maxOtherCommitMillis the slowest of the 1 KB commits that ran meanwhile on another group, or 0
     */
    public record Cost(
            String operation,
            int groupRowCount,
            String caller,
            double medianMillis,
            double maxMillis,
            double maxOtherCommitMillis) {}

    private final ClientConfig config;
    private final SampleGroup smallGroup;
    private final SampleGroup largeGroup;
    private final String otherGroupId;
    private final int sampleFactor;
    private final Consumer<Cost> onCost;
    private final SplittableRandom random = new SplittableRandom();
    private final AtomicLong maxOtherCommitNanos = new AtomicLong();

    /** Each large commit is timed {@code sampleFactor} times, and cheaper operations a multiple of that. */
    public OperationCosts(
            ClientConfig config, String groupPrefix, int largeRowCount, int sampleFactor, Consumer<Cost> onCost) {
        if (largeRowCount < SMALL_ROW_COUNT || sampleFactor < 1) {
            throw new IllegalArgumentException(
                    "--rows must be at least %d and --samples at least 1, but they are %d and %d"
                            .formatted(SMALL_ROW_COUNT, largeRowCount, sampleFactor));
        }
        this.config = config;
        this.sampleFactor = sampleFactor;
        this.onCost = onCost;
        smallGroup = new SampleGroup(groupPrefix + "small", SMALL_ROW_COUNT);
        largeGroup = new SampleGroup(groupPrefix + "large", largeRowCount);
        otherGroupId = groupPrefix + "other";
    }

    /** Loads the groups, runs every operation, and deletes the groups unless {@code keepsGroups} is set. */
    @SuppressWarnings("FutureReturnValueIgnored") // The event loop's thread is a daemon.
    public void measureCosts(boolean keepsGroups) {
        String address =
                Objects.requireNonNull(config.seeds().get(config.site())).getFirst();
        EventLoopGroup eventLoops = Channels.createEventLoops("kopra-unary", 1);
        ManagedChannel channel = Channels.createChannelBuilder(
                        address,
                        config.getDialAddress(address),
                        config.tls() == null ? null : config.tls().createClientContext(),
                        eventLoops)
                .build();
        try (KopraClient client = new KopraClient(config);
                KopraClient otherClient = new KopraClient(config)) {
            List<Caller> callers = List.of(
                    Caller.createBlocking(client),
                    Caller.createAsynchronous(client.getAsyncClient()),
                    Caller.createUnary(channel));
            smallGroup.loadRows(callers.getFirst());
            for (int index = 0; index < WARMUP_READ_COUNT; index++) {
                smallGroup.getRows(callers.get(index % callers.size()), SampleGroup.ROWS, 0, 1);
            }
            runWithCommits(
                    otherClient, otherGroupId, maxOtherCommitNanos, () -> measureGroups(client, callers, keepsGroups));
            if (!keepsGroups) {
                client.deleteGroup(otherGroupId, Caller.TIMEOUT).requireCommitted();
            }
        } finally {
            channel.shutdownNow();
            eventLoops.shutdownGracefully();
        }
    }

    private void measureGroups(KopraClient client, List<Caller> callers, boolean keepsGroups) {
        Caller blocking = callers.getFirst();
        timeOperation("load all rows", largeGroup, blocking, 1, () -> {}, () -> largeGroup.loadRows(blocking));
        for (SampleGroup group : List.of(smallGroup, largeGroup)) {
            callers.forEach(caller -> measureReads(group, caller));
            timeOperation("page through all rows", group, blocking, 1, () -> {}, () -> pageThroughRows(client, group));
            callers.forEach(caller -> measureWrites(group, caller));
            callers.forEach(caller -> measureNotifications(group, caller));
            if (!keepsGroups) {
                Writes delete = SampleGroup.createRangeDelete(SampleGroup.ROWS);
                timeCommit("delete all rows by range", group, blocking, 1, delete);
                client.deleteGroup(group.groupId(), Caller.TIMEOUT).requireCommitted();
            }
        }
    }

    private void measureReads(SampleGroup group, Caller caller) {
        timeRead("get 1 KB", group, caller, 1, index -> group.getRows(caller, SampleGroup.ROWS, index, 1));
        timeRead(
                "get 50 rows",
                group,
                caller,
                SMALL_ROW_COUNT,
                index -> group.getRows(caller, SampleGroup.ROWS, index, SMALL_ROW_COUNT));
        timeRead(
                "scan 50 rows",
                group,
                caller,
                SMALL_ROW_COUNT,
                index -> group.scanRows(caller, index, SMALL_ROW_COUNT, false));
        timeRead(
                "scan 50 rows in reverse",
                group,
                caller,
                SMALL_ROW_COUNT,
                index -> group.scanRows(caller, index, SMALL_ROW_COUNT, true));
        if (group.rowCount() >= TENFOLD_ROW_COUNT) {
            timeRead(
                    "get 500 rows",
                    group,
                    caller,
                    TENFOLD_ROW_COUNT,
                    index -> group.getRows(caller, SampleGroup.ROWS, index, TENFOLD_ROW_COUNT));
            timeRead(
                    "scan 500 rows",
                    group,
                    caller,
                    TENFOLD_ROW_COUNT,
                    index -> group.scanRows(caller, index, TENFOLD_ROW_COUNT, false));
        }
    }

    private void measureNotifications(SampleGroup group, Caller caller) {
        int commitCount = SAMPLES_PER_COMMIT * sampleFactor;
        Writes put = SampleGroup.createPuts(SampleGroup.TEMPORARY_ROWS, 0, 1, SampleGroup.ROW_BYTES);
        AtomicReference<WatchRequest> watch = new AtomicReference<>(caller.commitWrites(group.groupId(), put));
        Runnable awaitChange = () -> watch.updateAndGet(request -> caller.awaitChange(group.groupId(), request));
        timeOperation(
                "poll one change",
                group,
                caller,
                commitCount,
                () -> caller.commitWrites(group.groupId(), put),
                awaitChange);
        Writes message = group.createMessage();
        timeOperation("send a message and watch", group, caller, commitCount, () -> {}, () -> {
            caller.commitWrites(otherGroupId, message);
            awaitChange.run();
        });
    }

    private void measureWrites(SampleGroup group, Caller caller) {
        Key prefix = SampleGroup.TEMPORARY_ROWS;
        int commitCount = SAMPLES_PER_COMMIT * sampleFactor;
        Writes rangeDelete = SampleGroup.createRangeDelete(prefix);
        timeCommit("put 1 KB", group, caller, commitCount, SampleGroup.createPuts(prefix, 0, 1, SampleGroup.ROW_BYTES));
        timeCommit(
                "put 10 KB",
                group,
                caller,
                commitCount,
                SampleGroup.createPuts(prefix, 0, 1, 10 * SampleGroup.ROW_BYTES));
        timeCommit(
                "put 1 MiB", group, caller, commitCount, SampleGroup.createPuts(prefix, 0, 1, Limits.MAX_VALUE_BYTES));
        timeOperation("get 1 MiB", group, caller, commitCount, () -> {}, () -> group.getRows(caller, prefix, 0, 1));
        // The keys count towards the limit too.
        int valueBytes = Limits.MAX_TRANSACTION_BYTES / LARGE_TRANSACTION_ROW_COUNT - 64;
        Writes largeWrites = SampleGroup.createPuts(prefix, 0, LARGE_TRANSACTION_ROW_COUNT, valueBytes);
        timeCommit("commit 16 MiB", group, caller, sampleFactor, largeWrites);
        Writes manyWrites = SampleGroup.createPuts(prefix, 0, Limits.MAX_MUTATIONS, Long.BYTES);
        timeCommit("commit 100,000 rows", group, caller, sampleFactor, manyWrites);
        Writes smallWrites = SampleGroup.createPuts(prefix, 0, SMALL_ROW_COUNT, SampleGroup.ROW_BYTES);
        caller.commitWrites(group.groupId(), rangeDelete);
        timeOperation(
                "delete 50 rows by range",
                group,
                caller,
                commitCount,
                () -> caller.commitWrites(group.groupId(), smallWrites),
                () -> caller.commitWrites(group.groupId(), rangeDelete));
    }

    /** Rows are added after the loaded ones meanwhile, and the transaction must not see them. */
    private static void pageThroughRows(KopraClient client, SampleGroup group) {
        client.runReadOnlyTransaction(group.groupId(), ReadMode.CURRENT, Caller.TIMEOUT, transaction -> {
            long position = transaction.getPosition();
            runWithCommits(client, group.groupId(), new AtomicLong(), () -> group.checkAllRows(transaction));
            return position;
        });
    }

    /** Runs {@code action} while another thread commits 1 KB rows to {@code groupId}, one at a time. */
    private static void runWithCommits(KopraClient client, String groupId, AtomicLong maxNanos, Runnable action) {
        AtomicBoolean isFinished = new AtomicBoolean();
        Writes writes = SampleGroup.createPuts(SampleGroup.TEMPORARY_ROWS, 0, 1, SampleGroup.ROW_BYTES);
        CompletableFuture<Void> commits = CompletableFuture.runAsync(
                () -> {
                    while (!isFinished.get()) {
                        long startNanos = System.nanoTime();
                        client.commitWrites(groupId, writes, Caller.TIMEOUT).requireCommitted();
                        maxNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
                        LockSupport.parkNanos(BACKGROUND_INTERVAL_NANOS);
                    }
                },
                Thread.ofVirtual()::start);
        try {
            action.run();
        } finally {
            isFinished.set(true);
        }
        commits.join();
    }

    private void timeRead(String operation, SampleGroup group, Caller caller, int rowCount, IntConsumer readFromIndex) {
        Runnable read = () -> readFromIndex.accept(random.nextInt(group.rowCount() - rowCount + 1));
        timeOperation(operation, group, caller, SAMPLES_PER_READ * sampleFactor, () -> {}, read);
    }

    private void timeCommit(String operation, SampleGroup group, Caller caller, int sampleCount, Writes writes) {
        timeOperation(
                operation, group, caller, sampleCount, () -> {}, () -> caller.commitWrites(group.groupId(), writes));
    }

    private void timeOperation(
            String operation, SampleGroup group, Caller caller, int sampleCount, Runnable prepare, Runnable action) {
        maxOtherCommitNanos.set(0);
        long[] sampleNanos = new long[sampleCount];
        for (int index = 0; index < sampleCount; index++) {
            prepare.run();
            long startNanos = System.nanoTime();
            action.run();
            sampleNanos[index] = System.nanoTime() - startNanos;
        }
        Arrays.sort(sampleNanos);
        onCost.accept(new Cost(
                operation,
                group.rowCount(),
                caller.name(),
                sampleNanos[sampleCount / 2] / 1e6,
                sampleNanos[sampleCount - 1] / 1e6,
                maxOtherCommitNanos.get() / 1e6));
    }
}
