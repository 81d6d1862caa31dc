package io.kopra.bench.workload;

import io.kopra.bench.measure.Arrival;
import io.kopra.bench.measure.BudgetClass;
import io.kopra.bench.measure.Operation;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Times the effects of commits on groups, as watches observe them. An effect can be observed before its commit is
 * acknowledged, and then has latency 0. Thread-safe.
 */
final class PendingEffects {
    private final Traffic traffic;
    private final Operation operation;
    private final BudgetClass budgetClass;
    private final Map<Effect, Arrival> expectedEffects = new HashMap<>();
    private final Map<Effect, Long> earlyEffects = new HashMap<>();
    private long measuredCount;

    /** The effect of the commit {@code commitId} on one group. */
    record Effect(String groupId, long commitId) {}

    PendingEffects(Traffic traffic, Operation operation, BudgetClass budgetClass) {
        this.traffic = traffic;
        this.operation = operation;
        this.budgetClass = budgetClass;
    }

    /** Starts the clock of an effect whose watcher is at {@code site}. */
    synchronized void expectEffect(Effect effect, int site, long commitNanos) {
        Arrival arrival = traffic.beginArrival(operation, commitNanos, site, site, budgetClass);
        Long observedNanos = earlyEffects.remove(effect);
        if (observedNanos == null) {
            expectedEffects.put(effect, arrival);
        } else {
            recordEffect(arrival, observedNanos);
        }
    }

    void observeEffect(Effect effect) {
        long observedNanos = System.nanoTime();
        synchronized (this) {
            Arrival arrival = expectedEffects.remove(effect);
            if (arrival == null) {
                earlyEffects.put(effect, observedNanos);
            } else {
                recordEffect(arrival, observedNanos);
            }
        }
    }

    /** Waits for the expected effects. Each that is still missing at the timeout is a failure and a violation. */
    void awaitEffects(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (hasExpectedEffects() && System.nanoTime() - deadlineNanos < 0) {
            TimeUnit.MILLISECONDS.sleep(10);
        }
        synchronized (this) {
            expectedEffects.forEach((effect, arrival) -> {
                traffic.getFindings()
                        .reportViolation(effect.groupId(), "no watch observed commit %d", effect.commitId());
                traffic.getRecorder().recordFailure(arrival, "NOT_OBSERVED");
            });
            expectedEffects.clear();
        }
    }

    /** Returns the number of observed effects of the commits that were acknowledged after the warm-up. */
    synchronized long getMeasuredCount() {
        return measuredCount;
    }

    private synchronized boolean hasExpectedEffects() {
        return !expectedEffects.isEmpty();
    }

    private void recordEffect(Arrival arrival, long observedNanos) {
        measuredCount += traffic.getRecorder().isMeasured(arrival.arrivalNanos()) ? 1 : 0;
        traffic.getRecorder().recordSuccess(arrival, operation == Operation.RECEIVE_INVITATION, observedNanos);
    }
}
