package io.kopra.core.execution;

import io.kopra.api.proto.CommitRequest;
import io.kopra.core.environment.Clock;
import io.kopra.core.proto.Call;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.EventCounts.Event;
import io.kopra.core.runtime.Timers;
import java.time.Duration;

/**
 * Issues the permits of a leader's large writes. Other groups' entries wait in the WAL behind one of many megabytes or rows, so
 * such <i>bulk</i> writes run one at a time, and the next waits until few of the entries since the last one were late
 * (journal/workload-isolation.md).
 */
public final class LargeWrites {
    private static final int MIN_BULK_BYTES = 6 << 20;

    /** A chunk of encoded writes has 1,000 mutations. */
    private static final int MIN_BULK_CHUNKS = 50;

    /** Leaves other causes some of the 1% of writes that may miss their latency budget. */
    private static final double MAX_LATE_FRACTION = 0.005;

    /** Below this rate of small writes, bulk writes do not wait. */
    private static final int MIN_WRITES_PER_TICK = 3;

    /** Long enough for the entries that a bulk write delays to reach their majority. */
    private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    /** Bulk writes get 5 MB/s however late the others are. */
    private static final long MAX_PAUSE_NANOS_PER_BYTE = 200;

    private final Timers timers;
    private final EventCounts events;
    private final Clock clock;
    private final JobQueue largeWrites;

    /** A procedure keeps its permit while it blocks, and a backlog of messages would keep taking it. */
    private final JobQueue largeProcedures;

    private final JobQueue bulkWrites = new JobQueue("bulk writes", 1);
    private int smallWriteCount;
    private boolean hasOtherWrites;

    public LargeWrites(JobQueue largeWrites, Timers timers, EventCounts events, Clock clock) {
        this.largeWrites = largeWrites;
        largeProcedures = largeWrites.createDivisibleSibling("large procedure calls and deliveries");
        this.timers = timers;
        this.events = events;
        this.clock = clock;
    }

    public static boolean isBulkWrite(Call call) {
        return call.getSerializedSize() >= MIN_BULK_BYTES || call.getEncodedWritesCount() >= MIN_BULK_CHUNKS;
    }

    /** Returns a permit, not yet held, for a job that starts with {@code call}. */
    public JobQueue.Permit createPermit(Call call) {
        if (isBulkWrite(call)) {
            return bulkWrites.createPermit();
        }
        smallWriteCount += call.getSerializedSize() <= MeteredReader.SMALL_JOB_BYTES ? 1 : 0;
        return usesProcedurePermit(call) ? largeProcedures.createPermit() : largeWrites.createPermit();
    }

    /** Returns the permit for the procedures of a job that starts with {@code firstCall}, for which it has {@code permit}. */
    public JobQueue.Permit getProcedurePermit(Call firstCall, JobQueue.Permit permit) {
        return usesProcedurePermit(firstCall) ? permit : largeProcedures.createPermit();
    }

    public static boolean usesProcedurePermit(Call call) {
        CommitRequest commit = call.getRequest().getCommit();
        return (commit.hasProcedureCall() || commit.hasResolveDeadLetter() || call.hasDelivery()) && !isBulkWrite(call);
    }

    /** Called once per tick. */
    public void updateWriteRate() {
        hasOtherWrites = smallWriteCount >= MIN_WRITES_PER_TICK;
        smallWriteCount = 0;
    }

    /** Drops the waiters whose calls have timed out. Called once per tick. */
    public void removeExpiredWaiters() {
        largeWrites.removeExpiredWaiters();
        largeProcedures.removeExpiredWaiters();
        bulkWrites.removeExpiredWaiters();
    }

    /** Runs {@code releasePermit} when the next job may follow the finished one that started with {@code call}. */
    public void finishJob(Call call, Runnable releasePermit) {
        if (hasOtherWrites && isBulkWrite(call)) {
            awaitPromptWrites(
                    events.getCount(Event.TIMED_WRITES),
                    events.getCount(Event.LATE_WRITES),
                    clock.getMonotonicNanos() + MAX_PAUSE_NANOS_PER_BYTE * call.getSerializedSize(),
                    releasePermit);
        } else {
            releasePermit.run();
        }
    }

    private void awaitPromptWrites(long initialTimedCount, long initialLateCount, long deadlineNanos, Runnable action) {
        timers.scheduleAfter(CHECK_INTERVAL_NANOS, () -> {
            long timedCount = events.getCount(Event.TIMED_WRITES) - initialTimedCount;
            // The bulk write itself is late.
            long lateCount = events.getCount(Event.LATE_WRITES) - initialLateCount - 1;
            if (lateCount <= timedCount * MAX_LATE_FRACTION || clock.getMonotonicNanos() >= deadlineNanos) {
                action.run();
            } else {
                awaitPromptWrites(initialTimedCount, initialLateCount, deadlineNanos, action);
            }
        });
    }
}
