package io.kopra.cli.campaign;

import io.kopra.testkit.history.Event.Failure;
import io.kopra.testkit.history.Event.Fault;
import io.kopra.testkit.history.Guarantee;
import io.kopra.testkit.history.HistoryFile;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Records faults, reports them as progress, and knows when they must end. Thread-safe. */
final class FaultLog {
    private final HistoryFile history;
    private final Consumer<String> progress;
    private final CountDownLatch ended = new CountDownLatch(1);
    private volatile long lastFaultNanos;

    FaultLog(HistoryFile history, Consumer<String> progress) {
        this.history = history;
        this.progress = progress;
    }

    void recordFault(FaultKind kind, Object targets) {
        long nowNanos = history.getNowNanos();
        lastFaultNanos = nowNanos;
        String name = kind.name().toLowerCase(Locale.ROOT);
        history.appendEvent(new Fault(nowNanos, name, targets.toString()));
        reportProgress(name + " " + targets);
    }

    void recordFailure(Guarantee guarantee, String message) {
        history.appendEvent(new Failure(guarantee, message));
        reportProgress(message);
    }

    void reportProgress(String line) {
        progress.accept("%7.1f s  %s".formatted(history.getNowNanos() / 1e9, line));
    }

    Duration getTimeSinceLastFault() {
        return Duration.ofNanos(history.getNowNanos() - lastFaultNanos);
    }

    void endFaults() {
        ended.countDown();
    }

    boolean hasEnded() {
        return ended.getCount() == 0;
    }

    /** Returns false, at once, if the faults have ended. */
    boolean sleepUnlessEnded(Duration duration) throws InterruptedException {
        return !ended.await(duration.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Sleeps for the duration of one fault: from a fraction of a lease to several leases. */
    void holdFault(RandomGenerator random) throws InterruptedException {
        var _ = sleepUnlessEnded(
                Duration.ofMillis(random.nextInt(4) == 0 ? random.nextInt(50, 1_500) : random.nextInt(1_500, 8_000)));
    }
}
