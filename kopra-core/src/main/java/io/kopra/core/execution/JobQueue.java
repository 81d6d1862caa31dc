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
 */
public final class JobQueue {
    static final int MAX_WAITING_CALLS_PER_GROUP = 4_096;
    private static final int MAX_WAITING_CALLS = 4 * MAX_WAITING_CALLS_PER_GROUP;

    private record Waiter(PendingCall call, Permit permit, Runnable onGranted) {}

    private final String jobClassName;
    private final int permitCount;
    private final Semaphore freePermits;
    private final LinkedHashMap<String, ArrayDeque<Waiter>> waitersByGroup = new LinkedHashMap<>();
    private final AtomicInteger waiterCount = new AtomicInteger();
    private boolean isGranting;

    public JobQueue(String jobClassName, int permitCount) {
        this.jobClassName = jobClassName;
        this.permitCount = permitCount;
        freePermits = new Semaphore(permitCount);
    }

    /** Returns a queue for another class of jobs, with as many permits of its own. */
    JobQueue createSibling(String siblingClassName) {
        return new JobQueue(siblingClassName, permitCount);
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
    }

    private void grantPermits() {
        // A waiter may release its permit at once, which must not recurse through the whole queue.
        if (isGranting) {
            return;
        }
        isGranting = true;
        while (!waitersByGroup.isEmpty() && freePermits.tryAcquire()) {
            Map.Entry<String, ArrayDeque<Waiter>> group = waitersByGroup.pollFirstEntry();
            Waiter waiter = group.getValue().remove();
            waiterCount.decrementAndGet();
            if (!group.getValue().isEmpty()) {
                waitersByGroup.put(group.getKey(), group.getValue());
            }
            if (waiter.call().isDone()) {
                freePermits.release();
            } else {
                waiter.permit().setHeld(true);
                waiter.onGranted().run();
            }
        }
        isGranting = false;
    }

    /** The permit of one job. Only the event loop waits for it and releases it. */
    public final class Permit {
        private boolean isHeld;
        private boolean isClosed;

        public synchronized boolean isHeld() {
            return isHeld;
        }

        /** Returns whether the permit is held now. It never overtakes a waiter. A worker may call this. */
        public synchronized boolean tryAcquire() {
            isHeld = isHeld || (!isClosed && waiterCount.get() == 0 && freePermits.tryAcquire());
            return isHeld;
        }

        /**
         * Runs {@code onGranted} once the permit is held, unless {@code call} has been answered by then. Refuses {@code
         * call} if the queue is full. Called after {@link #tryAcquire} has failed on the event loop.
         */
        public void awaitGrant(PendingCall call, Runnable onGranted) {
            String groupId = call.getRequest().getGroupId();
            ArrayDeque<Waiter> waiters = waitersByGroup.get(groupId);
            if (waiterCount.get() >= MAX_WAITING_CALLS
                    || (waiters != null && waiters.size() >= MAX_WAITING_CALLS_PER_GROUP)) {
                call.sendError(
                        ErrorCode.OVERLOADED,
                        "%d %s already wait for a worker".formatted(waiterCount.get(), jobClassName));
                return;
            }
            waitersByGroup.computeIfAbsent(groupId, _ -> new ArrayDeque<>(2)).add(new Waiter(call, this, onGranted));
            waiterCount.incrementAndGet();
            call.enterStage(CallStage.AWAITING_WORKER);
        }

        /** Does nothing unless the permit is held. */
        public void release() {
            if (setHeld(false)) {
                freePermits.release();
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
        private synchronized boolean setHeld(boolean isHeld) {
            boolean wasHeld = this.isHeld;
            this.isHeld = isHeld;
            return wasHeld;
        }
    }
}
