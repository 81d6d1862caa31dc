package io.kopra.testkit.history.record;

import io.kopra.client.ClientConfig;
import io.kopra.testkit.history.Event.End;
import io.kopra.testkit.history.Event.ReadKind;
import io.kopra.testkit.history.Event.WriteForm;
import io.kopra.testkit.history.HistoryFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;

/** Sends the workload to a cluster at a fixed rate, whatever the responses, and records every call. */
public final class Recorder implements AutoCloseable {
    /** Each operation ends within a minute, so this also bounds the operations in flight. */
    public static final int MAX_OPERATIONS_PER_SECOND = 20_000;

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    private final Clients clients;
    private final ReadCalls reads;
    private final WriteCalls writes;
    private final List<GroupWatcher> watchers = new ArrayList<>();
    private final Tasks watchTasks = new Tasks();

    /** Opens one client for each of {@code clientSites}. */
    public Recorder(ClientConfig config, List<String> clientSites, HistoryFile history) {
        clients = new Clients(config, clientSites, history);
        reads = new ReadCalls(clients);
        writes = new WriteCalls(clients, List.copyOf(config.seeds().keySet()));
        for (String site : clientSites) {
            for (int group : List.of(0, Groups.READ_HEAVY_COUNT, Groups.BUSY_COUNT)) {
                GroupWatcher watcher = new GroupWatcher(clients, reads, group, site);
                watchers.add(watcher);
                watchTasks.startTask(watcher::watchUntilInterrupted);
            }
        }
    }

    /** Returns when the last operation has ended. */
    public void runWorkload(Duration duration, int operationsPerSecond, Consumer<String> progress)
            throws InterruptedException {
        runWorkload(elapsedNanos -> elapsedNanos < duration.toNanos(), operationsPerSecond, progress);
    }

    /** Starts operations while {@code continuesAfter} accepts the elapsed nanoseconds, and waits for them. */
    public void runWorkload(LongPredicate continuesAfter, int operationsPerSecond, Consumer<String> progress)
            throws InterruptedException {
        HistoryFile history = clients.getHistory();
        SplittableRandom random = new SplittableRandom(history.getStart().hashCode());
        long startNanos = history.getNowNanos();
        long progressNanos = startNanos + PROGRESS_INTERVAL.toNanos();
        long intervalNanos = TimeUnit.SECONDS.toNanos(1) / operationsPerSecond;
        try (Tasks operations = new Tasks()) {
            for (long dueNanos = startNanos; continuesAfter.test(dueNanos - startNanos); dueNanos += intervalNanos) {
                Thread.sleep(Duration.ofNanos(Math.max(0, dueNanos - history.getNowNanos())));
                RandomGenerator operationRandom = random.split();
                operations.startTask(() -> runOperation(operationRandom));
                operations.rethrowFailure();
                if (dueNanos >= progressNanos) {
                    progressNanos += PROGRESS_INTERVAL.toNanos();
                    progress.accept("%7.1f s  %s".formatted(dueNanos / 1e9, clients.takeResultCounts()));
                }
            }
            operations.awaitTasks();
        }
    }

    /** Appends one token through the client of {@code site}, and returns when the call has ended. */
    public void appendToken(int group, String site, Duration timeout) {
        writes.appendPlainToken(group, site, timeout);
    }

    /** Writes to the first {@code groupCount} groups, reads their lists at every site, and ends the history. */
    public void finishHistory(Duration recoveryTimeout, int groupCount) throws InterruptedException {
        new FinalReads(clients, reads, writes, recoveryTimeout, groupCount).readEverything(watchers);
        watchTasks.close();
        watchTasks.rethrowFailure();
        clients.getHistory().appendEvent(new End());
    }

    private void runOperation(RandomGenerator random) {
        String site = clients.drawSite(random);
        int permille = random.nextInt(1_000);
        if (permille < 2) {
            writes.changePlacement(Groups.drawWrittenGroup(random), site, random);
        } else if (permille < 330) {
            writeAndRead(Groups.drawWrittenGroup(random), site, random);
        } else {
            int group = Groups.drawReadGroup(random);
            reads.readGroup(
                    group,
                    site,
                    drawReadKind(random),
                    reads.getNewestState(group).position(),
                    random);
        }
    }

    /** A read at another site directly after an acknowledgement is the one most likely to be stale. */
    private void writeAndRead(int group, String site, RandomGenerator random) {
        WriteForm[] forms = WriteForm.values();
        WriteForm form = random.nextBoolean() ? WriteForm.APPEND : forms[random.nextInt(forms.length)];
        writes.appendToken(
                group,
                site,
                form,
                reads.getNewestState(group),
                random,
                position -> reads.readGroup(group, clients.drawSite(random), drawReadKind(random), position, random));
    }

    private static ReadKind drawReadKind(RandomGenerator random) {
        return switch (random.nextInt(20)) {
            case 0 -> ReadKind.READ_ONLY_TRANSACTION;
            case 1, 2 -> ReadKind.SNAPSHOT;
            case 3, 4 -> ReadKind.AT_LEAST;
            default -> ReadKind.CURRENT;
        };
    }

    @Override
    public void close() {
        watchTasks.close();
        clients.close();
    }
}
