package io.kopra.bench.timers;

import com.google.common.util.concurrent.Uninterruptibles;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.TimerChanges;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Writes;
import io.kopra.client.ClientConfig;
import io.kopra.client.CommitOutcome.Committed;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.Watch;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/**
 * Schedules timers that each increment a counter of their own. Watches on a sample of the groups time them from the due time
 * until a client at the group's home has the change. At the end, every counter must be 1.
 */
public final class TimerBench implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int CONCURRENT_GROUPS = 256;
    private static final int TIMERS_PER_COMMIT = 100;
    private static final int MAX_WATCHED_GROUPS = 1_000;

    /**
     * The timers of one run.
     *
     * @param delay from the start of the run to the first due time
     * @param spread from the first due time to the last
     * @param awaitsTimers if false, the run ends once the timers are scheduled
     */
    public record Options(int groupCount, int timersPerGroup, Duration delay, Duration spread, boolean awaitsTimers) {}

    /** The delays are those of the watched groups. {@code wrongCount} has the timers that fired early, twice or never. */
    public record Result(
            long timerCount,
            double scheduledPerSecond,
            long watchedCount,
            long p50DelayMs,
            long p99DelayMs,
            long maxDelayMs,
            double withinSecondFraction,
            long wrongCount) {}

    private final Options options;
    private final Consumer<String> progressPrinter;
    private final List<KopraClient> clients;
    private final String groupPrefix = "timers-" + UUID.randomUUID().toString().substring(0, 8) + "-";
    private final Histogram delayMillis = new SynchronizedHistogram(3);
    private final LongAdder wrongCount = new LongAdder();
    private final long firstDueMillis;

    /** By the index of a watched group. */
    private final Map<Integer, Committed> lastCommits = new ConcurrentHashMap<>();

    public TimerBench(ClientConfig config, Options options, Consumer<String> progressPrinter) {
        this.options = options;
        this.progressPrinter = progressPrinter;
        clients = config.seeds().keySet().stream()
                .map(site -> new KopraClient(config.withSite(site)))
                .toList();
        firstDueMillis = System.currentTimeMillis() + options.delay().toMillis();
    }

    public Result measureTimers() {
        long timerCount = (long) options.groupCount() * options.timersPerGroup();
        long startNanos = System.nanoTime();
        visitGroups(this::scheduleTimers);
        double scheduledPerSecond = timerCount * 1e9 / (System.nanoTime() - startNanos);
        progressPrinter.accept("Scheduled %,d timers in the groups %s*; the first is due at %s"
                .formatted(timerCount, groupPrefix, Instant.ofEpochMilli(firstDueMillis)));
        if (options.awaitsTimers()) {
            if (System.currentTimeMillis() > firstDueMillis) {
                throw new IllegalArgumentException("Scheduling took longer than --delay");
            }
            awaitWatchedGroups();
            visitGroups(this::verifyGroup);
        }
        return new Result(
                timerCount,
                scheduledPerSecond,
                delayMillis.getTotalCount(),
                delayMillis.getValueAtPercentile(50),
                delayMillis.getValueAtPercentile(99),
                delayMillis.getMaxValue(),
                delayMillis.getTotalCount() == 0 ? 0 : delayMillis.getPercentileAtOrBelowValue(1_000) / 100,
                wrongCount.sum());
    }

    private KopraClient getClient(int groupIndex) {
        return clients.get(groupIndex % clients.size());
    }

    /** The stride is no multiple of 3 or 5, so the sample covers all homes. */
    private boolean isWatched(int groupIndex) {
        return groupIndex % Integer.highestOneBit(Math.max(1, 2 * options.groupCount() / MAX_WATCHED_GROUPS)) == 0;
    }

    private long computeDueMillis(int groupIndex, long timerIndex) {
        double fraction = (timerIndex + (double) groupIndex / options.groupCount()) / options.timersPerGroup();
        return firstDueMillis + (long) (fraction * options.spread().toMillis());
    }

    private void visitGroups(IntConsumer visitor) {
        AtomicInteger nextIndex = new AtomicInteger();
        Runnable task = () -> {
            for (int index; (index = nextIndex.getAndIncrement()) < options.groupCount(); ) {
                visitor.accept(index);
            }
        };
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, CONCURRENT_GROUPS)
                    .mapToObj(_ -> CompletableFuture.runAsync(task, threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private void scheduleTimers(int groupIndex) {
        Writes.Builder writes = Writes.newBuilder();
        for (int timerIndex = 0; timerIndex < options.timersPerGroup(); timerIndex++) {
            Key key = Key.fromElements(timerIndex);
            QueueMessage message = QueueMessage.newBuilder()
                    .setConditionalWrite(
                            new ConditionalWriteBuilder().addLong(key, 1).build())
                    .build();
            writes.addTimerChanges(TimerChanges.createSchedule(
                    key, Instant.ofEpochMilli(computeDueMillis(groupIndex, timerIndex)), message));
            if (writes.getTimerChangesCount() == TIMERS_PER_COMMIT || timerIndex == options.timersPerGroup() - 1) {
                Committed commit = getClient(groupIndex)
                        .commitWrites(groupPrefix + groupIndex, writes.build(), TIMEOUT)
                        .requireCommitted();
                if (isWatched(groupIndex)) {
                    lastCommits.put(groupIndex, commit);
                }
                writes.clear();
            }
        }
    }

    private void awaitWatchedGroups() {
        List<Watch> watches = new ArrayList<>();
        lastCommits.forEach((groupIndex, start) -> {
            watches.add(getClient(groupIndex)
                    .getAsyncClient()
                    .watchGroup(
                            groupPrefix + groupIndex,
                            start.position(),
                            start.historyId(),
                            change -> recordChange(groupIndex, change)));
        });
        long expectedCount = (long) watches.size() * options.timersPerGroup();
        long deadlineMillis = firstDueMillis + options.spread().plus(TIMEOUT).toMillis();
        for (long count = 0; count < expectedCount && System.currentTimeMillis() < deadlineMillis; ) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            if (delayMillis.getTotalCount() > count) {
                count = delayMillis.getTotalCount();
                deadlineMillis = Math.max(deadlineMillis, System.currentTimeMillis() + TIMEOUT.toMillis());
            }
        }
        watches.forEach(Watch::close);
        progressPrinter.accept("Saw %,d of %,d watched timers".formatted(delayMillis.getTotalCount(), expectedCount));
    }

    private void recordChange(int groupIndex, Change change) {
        for (Mutation mutation : change.getMutationsList()) {
            long timerIndex = Key.fromBytes(mutation.getPut().getKey()).getLong(0);
            long delay = System.currentTimeMillis() - computeDueMillis(groupIndex, timerIndex);
            wrongCount.add(delay < 0 ? 1 : 0);
            delayMillis.recordValue(Math.max(0, delay));
        }
    }

    /** A group outside the sample may be later than all in it. */
    private void verifyGroup(int groupIndex) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        long firedOnceCount = countTimersFiredOnce(groupIndex);
        while (firedOnceCount < options.timersPerGroup()
                && wrongCount.sum() == 0
                && System.nanoTime() < deadlineNanos) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
            firedOnceCount = countTimersFiredOnce(groupIndex);
        }
        wrongCount.add(options.timersPerGroup() - firedOnceCount);
    }

    private long countTimersFiredOnce(int groupIndex) {
        return getClient(groupIndex)
                .runReadOnlyTransaction(groupPrefix + groupIndex, ReadMode.CURRENT, TIMEOUT, transaction -> {
                    long count = 0;
                    for (Row row : transaction.iterateRows(KeyRanges.ALL_KEYS)) {
                        count += Counters.decodeCounter(row.getValue()) == 1 ? 1 : 0;
                    }
                    return count;
                });
    }

    @Override
    public void close() {
        clients.forEach(KopraClient::close);
    }
}
