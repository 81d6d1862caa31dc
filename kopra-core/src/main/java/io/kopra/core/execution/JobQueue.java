package io.kopra.core.execution;

import io.kopra.api.Limits;
import io.kopra.api.proto.ErrorCode;
import io.kopra.core.routing.CallStage;
import io.kopra.core.routing.PendingCall;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Admits one class of worker jobs. A job needs a permit, which reserves a worker and the most memory that a job of the
 * class may use. Groups with waiting calls are served round-robin, and a call that has timed out loses its position.
 * In a <i>divisible</i> queue, a job takes only the units of a permit that its bytes need.
 */
public final class JobQueue {
    static final int MAX_WAITING_CALLS_PER_GROUP = 4_096;
    private static final int MAX_WAITING_CALLS = 4 * MAX_WAITING_CALLS_PER_GROUP;

    /** A job of 16 MiB or more takes a whole permit of a divisible queue. */
    private static final int UNITS_PER_DIVISIBLE_PERMIT = 64;

    private static final int UNIT_BYTES = 256 << 10;

    private record Waiter(PendingCall call, Permit permit, int unitCount, Runnable onGranted) {}

    private final String jobClassName;
    private final int permitCount;
    private final int unitsPerPermit;
    private final Semaphore freeUnits;
    private final LinkedHashMap<String, ArrayDeque<Waiter>> waitersByGroup = new LinkedHashMap<>();
    private final AtomicInteger waiterCount = new AtomicInteger();
    private boolean isGranting;

    public JobQueue(String jobClassName, int permitCount) {
        this(jobClassName, permitCount, 1);
    }

    private JobQueue(String jobClassName, int permitCount, int unitsPerPermit) {
        this.jobClassName = jobClassName;
        this.permitCount = permitCount;
        this.unitsPerPermit = unitsPerPermit;
        freeUnits = new Semaphore(permitCount * unitsPerPermit);
    }

    /** Returns a divisible queue for another class of jobs, with as many permits of its own. */
    JobQueue createDivisibleSibling(String siblingClassName) {
        return new JobQueue(siblingClassName, permitCount, UNITS_PER_DIVISIBLE_PERMIT);
    }

    /** Returns a queue for jobs that may each use {@link Limits#MAX_READ_MEMORY_BYTES} and a whole processor. */
    public static JobQueue createForLargeJobs(String jobClassName, NodeRuntime runtime) {
        long permitCount = Math.min(
                runtime.settings().capacity().maxBufferedBytes() / Limits.MAX_READ_MEMORY_BYTES,
                runtime.environment().workers().getProcessorCount() / 2);
        return new JobQueue(jobClassName, (int) Math.max(1, permitCount));
    }

    /** Returns a permit that is not held yet. */
    public Permit createPermit() {
        return new Permit();
    }

    /** Drops the waiters whose calls have been answered, as at their timeout. Called once per tick. */
    public void removeExpiredWaiters() {
        waitersByGroup.values().removeIf(waiters -> {
            int previousSize = waiters.size();
            waiters.removeIf(waiter -> waiter.call().isDone());
            waiterCount.addAndGet(waiters.size() - previousSize);
            return waiters.isEmpty();
        });
        // The next waiter may need fewer units than the one that was removed.
        grantPermits();
    }

    private int countUnits(long byteCount) {
        return Math.clamp(Math.ceilDiv(byteCount, UNIT_BYTES), 1, unitsPerPermit);
    }

    private void grantPermits() {
        // A waiter may release its permit at once, which must not recurse through the whole queue.
        if (isGranting) {
            return;
        }
        isGranting = true;
        while (!waitersByGroup.isEmpty()
                && freeUnits.tryAcquire(
                        waitersByGroup.firstEntry().getValue().element().unitCount())) {
            Map.Entry<String, ArrayDeque<Waiter>> group = waitersByGroup.pollFirstEntry();
            Waiter waiter = group.getValue().remove();
            waiterCount.decrementAndGet();
            if (!group.getValue().isEmpty()) {
                waitersByGroup.put(group.getKey(), group.getValue());
            }
            if (waiter.call().isDone()) {
                freeUnits.release(waiter.unitCount());
            } else {
                waiter.permit().setUnitCount(waiter.unitCount());
                waiter.onGranted().run();
            }
        }
        isGranting = false;
    }

    /** The permit of one job. Only the event loop waits for it and releases it. */
    public final class Permit {
        private int heldUnitCount;
        private boolean isClosed;

        public synchronized boolean isHeld() {
            return heldUnitCount > 0;
        }

        public synchronized boolean isWhole() {
            return heldUnitCount == unitsPerPermit;
        }

        /** Returns the largest {@code byteCount} for which {@link #tryAcquire(long)} needs no further unit. */
        public synchronized long getCoveredBytes() {
            return isWhole() ? Long.MAX_VALUE : (long) heldUnitCount * UNIT_BYTES;
        }

        public boolean tryAcquire() {
            return tryAcquire(Long.MAX_VALUE);
        }

        /**
         * Returns whether the permit covers {@code byteCount} now. Only one that is already held in part overtakes a waiter. A worker
         * may call this.
         */
        public synchronized boolean tryAcquire(long byteCount) {
            int missingUnitCount = countUnits(byteCount) - heldUnitCount;
            if (missingUnitCount <= 0) {
                return true;
            }
            if (isClosed || (!isHeld() && waiterCount.get() > 0) || !freeUnits.tryAcquire(missingUnitCount)) {
                return false;
            }
            heldUnitCount += missingUnitCount;
            return true;
        }

        public void awaitGrant(PendingCall call, Runnable onGranted) {
            awaitGrant(call, Long.MAX_VALUE, onGranted);
        }

        /**
         * Runs {@code onGranted} once the permit covers {@code byteCount}, unless {@code call} has been answered by then. Refuses
         * {@code call} if the queue is full. Called on the event loop after {@link #tryAcquire} has failed, with no unit held.
         */
        public void awaitGrant(PendingCall call, long byteCount, Runnable onGranted) {
            String groupId = call.getRequest().getGroupId();
            ArrayDeque<Waiter> waiters = waitersByGroup.get(groupId);
            if (waiterCount.get() >= MAX_WAITING_CALLS
                    || (waiters != null && waiters.size() >= MAX_WAITING_CALLS_PER_GROUP)) {
                call.sendError(
                        ErrorCode.OVERLOADED,
                        "%d %s already wait for a worker".formatted(waiterCount.get(), jobClassName));
                return;
            }
            waitersByGroup
                    .computeIfAbsent(groupId, _ -> new ArrayDeque<>(2))
                    .add(new Waiter(call, this, countUnits(byteCount), onGranted));
            waiterCount.incrementAndGet();
            call.enterStage(CallStage.AWAITING_WORKER);
        }

        /** Does nothing unless the permit is held. */
        public void release() {
            int unitCount = setUnitCount(0);
            if (unitCount > 0) {
                freeUnits.release(unitCount);
                grantPermits();
            }
        }

        /** Releases the permit for good, even if its job is still running. */
        public void close() {
            synchronized (this) {
                isClosed = true;
            }
            release();
        }

        /** Returns the previous value. */
        private synchronized int setUnitCount(int unitCount) {
            int previousUnitCount = heldUnitCount;
            heldUnitCount = unitCount;
            return previousUnitCount;
        }
    }
}
