package io.kopra.core.runtime;

import io.kopra.core.environment.Clock;
import java.util.PriorityQueue;

/** Deadlines of the event loop. A timer cannot be cancelled; its action checks whether it still applies. */
public final class Timers {
    private record Timer(long deadlineNanos, long order, Runnable action) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return deadlineNanos == other.deadlineNanos
                    ? Long.compare(order, other.order)
                    : Long.compare(deadlineNanos, other.deadlineNanos);
        }
    }

    private final Clock clock;
    private final PriorityQueue<Timer> timers = new PriorityQueue<>();
    private long nextOrder;

    public Timers(Clock clock) {
        this.clock = clock;
    }

    public void scheduleAt(long deadlineNanos, Runnable action) {
        timers.add(new Timer(deadlineNanos, nextOrder++, action));
    }

    public void scheduleAfter(long delayNanos, Runnable action) {
        scheduleAt(clock.getMonotonicNanos() + delayNanos, action);
    }

    /** Runs {@code action} in the next iteration, and again {@code intervalNanos} after each run. */
    public void scheduleRepeating(long intervalNanos, Runnable action) {
        scheduleAfter(0, new Runnable() {
            @Override
            public void run() {
                action.run();
                scheduleAfter(intervalNanos, this);
            }
        });
    }

    public void fireDueTimers() {
        long nowNanos = clock.getMonotonicNanos();
        while (getNextDeadlineNanos() <= nowNanos) {
            timers.remove().action().run();
        }
    }

    /** Returns the earliest deadline, or {@link Long#MAX_VALUE} if there is none. */
    public long getNextDeadlineNanos() {
        Timer first = timers.peek();
        return first == null ? Long.MAX_VALUE : first.deadlineNanos();
    }
}
