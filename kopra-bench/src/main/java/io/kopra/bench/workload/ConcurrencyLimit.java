package io.kopra.bench.workload;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * Limits the tasks of a closed loop that run at once, by their latency. With a fixed limit, all tasks accumulate at the
 * slowest node, whose CPU then goes to refusing their retries (journal/scale.md).
 */
final class ConcurrencyLimit {
    static final int MIN_TASKS = 256;
    private static final long SLOW_TASK_NANOS = Duration.ofSeconds(1).toNanos();
    private static final double MAX_SLOW_FRACTION = 0.01;

    private final ReducibleSemaphore permits = new ReducibleSemaphore();
    private final LongAdder finishedCount = new LongAdder();
    private final LongAdder slowCount = new LongAdder();
    private final int maxTasks;
    private int limit;
    private int growthDivisor = 1;

    ConcurrencyLimit(int maxTasks) {
        this.maxTasks = maxTasks;
        setLimit(MIN_TASKS);
    }

    /** Calls {@code task}, within the limit, until it returns false. Any thread may call this. */
    void repeatTask(BooleanSupplier task) {
        for (boolean hasMore = true; hasMore; ) {
            permits.acquireUninterruptibly();
            long startNanos = System.nanoTime();
            try {
                hasMore = task.getAsBoolean();
            } finally {
                recordLatency(System.nanoTime() - startNanos);
                permits.release();
            }
        }
    }

    void recordLatency(long latencyNanos) {
        finishedCount.increment();
        if (latencyNanos > SLOW_TASK_NANOS) {
            slowCount.increment();
        }
    }

    /** Called once a second, by one thread. The limit doubles until tasks are first slow, and then grows by 5%. */
    void adjustLimit() {
        long taskCount = finishedCount.sumThenReset();
        if (slowCount.sumThenReset() > taskCount * MAX_SLOW_FRACTION) {
            growthDivisor = 20;
            setLimit(limit - limit / 8);
        } else if (taskCount > 0) {
            setLimit(limit + limit / growthDivisor);
        }
    }

    int getLimit() {
        return limit;
    }

    private void setLimit(int requestedLimit) {
        int newLimit = Math.min(Math.max(requestedLimit, MIN_TASKS), maxTasks);
        permits.changePermits(newLimit - limit);
        limit = newLimit;
    }

    private static final class ReducibleSemaphore extends Semaphore {
        private static final long serialVersionUID = 1;

        ReducibleSemaphore() {
            super(0);
        }

        void changePermits(int difference) {
            if (difference >= 0) {
                release(difference);
            } else {
                reducePermits(-difference);
            }
        }
    }
}
