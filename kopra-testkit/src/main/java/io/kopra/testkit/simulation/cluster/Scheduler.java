package io.kopra.testkit.simulation.cluster;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The true time of a run, and its pending events. Events with equal times run in the order of their scheduling. */
public final class Scheduler {
    /** Far above what a run needs; a run that reaches it is in a livelock. */
    private static final long MAX_EVENT_COUNT = 10_000_000;

    private record Event(long dueNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int order = Long.compare(dueNanos, other.dueNanos);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long eventCount;

    public long getNowNanos() {
        return nowNanos;
    }

    public void scheduleAfter(long delayNanos, Runnable action) {
        if (++eventCount > MAX_EVENT_COUNT) {
            throw new Violation("livelock", "The run exceeded %d events".formatted(MAX_EVENT_COUNT));
        }
        events.add(new Event(nowNanos + Math.max(0, delayNanos), eventCount, action));
    }

    public void runFor(long durationNanos) {
        runUntil(() -> false, durationNanos);
    }

    /** Runs events until {@code condition} holds or the timeout passes, and returns whether it holds. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long deadlineNanos = nowNanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.dueNanos > deadlineNanos) {
                nowNanos = deadlineNanos;
                return false;
            }
            events.remove();
            nowNanos = event.dueNanos;
            event.action.run();
        }
        return true;
    }
}
