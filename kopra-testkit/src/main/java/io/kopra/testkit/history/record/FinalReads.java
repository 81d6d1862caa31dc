package io.kopra.testkit.history.record;

import io.kopra.testkit.history.Event.Failure;
import io.kopra.testkit.history.Event.ReadKind;
import io.kopra.testkit.history.Event.WriteForm;
import io.kopra.testkit.history.GroupState;
import io.kopra.testkit.history.Guarantee;
import io.kopra.testkit.history.ListEntry;
import io.kopra.testkit.history.Token;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The end of a recording: every group must take a write, and then show its whole list at every site. */
final class FinalReads {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final Clients clients;
    private final ReadCalls reads;
    private final WriteCalls writes;
    private final long deadlineNanos;
    private final int groupCount;

    FinalReads(Clients clients, ReadCalls reads, WriteCalls writes, Duration timeout, int groupCount) {
        this.clients = clients;
        this.reads = reads;
        this.writes = writes;
        this.groupCount = groupCount;
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Records a failure for each step that does not succeed in time. The checker reports undelivered messages. */
    void readEverything(List<GroupWatcher> watchers) throws InterruptedException {
        runForEachGroup(group -> requireInTime(Guarantee.RECOVERY, "Group %d took no write".formatted(group), () -> {
            RandomGenerator random = ThreadLocalRandom.current();
            return writes.appendToken(
                            group, clients.drawSite(random), WriteForm.APPEND, GroupState.EMPTY, random, _ -> {})
                    .isCommitted();
        }));
        Map<Integer, GroupState> states = new ConcurrentHashMap<>();
        do {
            Thread.sleep(POLL_INTERVAL.multipliedBy(4));
            readLists(clients.drawSite(ThreadLocalRandom.current()), states);
        } while (countUndeliveredMessages(states.values()) != 0 && !isExpired());
        for (String site : clients.getSites()) {
            readLists(site, states);
        }
        for (GroupWatcher watcher : watchers) {
            long length =
                    states.getOrDefault(watcher.getGroup(), GroupState.EMPTY).length();
            requireInTime(
                    Guarantee.WATCH,
                    watcher + " did not reach index " + length,
                    () -> watcher.getLastIndex() >= length);
        }
    }

    private void readLists(String site, Map<Integer, GroupState> states) throws InterruptedException {
        runForEachGroup(group -> requireInTime(
                Guarantee.RECOVERY, "Group %d could not be read at site %s".formatted(group, site), () -> {
                    GroupState state = reads.readGroup(group, site, ReadKind.FINAL, 0, ThreadLocalRandom.current());
                    if (state != null) {
                        states.put(group, state);
                    }
                    return state != null;
                }));
    }

    /** Counts only this recorder's messages, since another recorder may still be writing. */
    private long countUndeliveredMessages(Collection<GroupState> states) {
        String recorderId = clients.getHistory().getStart().recorderId();
        long count = 0;
        for (GroupState state : states) {
            for (ListEntry entry : state.listSuffix()) {
                Token token = Token.parseToken(entry.token());
                Token sender = Token.parseDelivery(entry.token());
                if (token != null && token.recorderId().equals(recorderId)) {
                    count += token.receivers().size();
                } else if (sender != null && sender.recorderId().equals(recorderId)) {
                    count--;
                }
            }
        }
        return count;
    }

    private void requireInTime(Guarantee guarantee, String failure, BooleanSupplier step) {
        while (!step.getAsBoolean()) {
            if (isExpired() || Thread.currentThread().isInterrupted()) {
                clients.getHistory().appendEvent(new Failure(guarantee, failure + " before the recovery timeout"));
                return;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private boolean isExpired() {
        return System.nanoTime() - deadlineNanos > 0;
    }

    private void runForEachGroup(IntConsumer action) throws InterruptedException {
        try (Tasks tasks = new Tasks()) {
            IntStream.range(0, groupCount).forEach(group -> tasks.startTask(() -> action.accept(group)));
            tasks.awaitTasks();
        }
    }
}
