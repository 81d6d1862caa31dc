package io.kopra.server.reactor;

import io.kopra.core.environment.Workers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs jobs on as few threads as keep their queue short. Most jobs take less time than waking a thread, so submitting
 * one wakes nobody: the event loop calls {@link #dispatchJobs} for many at once, and one worker normally drains them.
 * The protocol bounds the number of jobs. Only the event loop calls this class's methods.
 */
final class WorkerPool implements Workers {
    /** A worker whose job has run this long no longer counts as draining the queue. */
    static final long BLOCKED_NANOS = Duration.ofMillis(1).toNanos();

    /** Bounds the threads that run jobs, not counting those whose job waits by choice or has run for {@link #STUCK_NANOS}. */
    static final int MAX_RUNNING_THREADS = 64;

    private static final long STUCK_NANOS = Duration.ofMillis(250).toNanos();
    private static final long WAIT_CHECK_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
    private static final int MAX_THREADS = 1024;
    static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    /** Enough workers are woken to empty the queue in this time. */
    private static final long TARGET_DRAIN_NANOS = Duration.ofMillis(1).toNanos();

    /** Values of {@link Worker#jobStartNanos} other than a time. */
    private static final long IDLE = 0;

    private static final long WOKEN = Long.MAX_VALUE;

    private final Queue<Job<?>> queuedJobs = new ConcurrentLinkedQueue<>();
    private final Queue<Job<?>> finishedJobs = new ConcurrentLinkedQueue<>();
    private final Queue<Job<?>> inlineableJobs = new ArrayDeque<>();
    private final Queue<Job<?>> deferrableJobs = new ArrayDeque<>();
    private final AtomicInteger queuedJobCount = new AtomicInteger();
    private final List<Worker> workers = new CopyOnWriteArrayList<>();
    private final Runnable onQueueDrained;
    private final LongSupplier loopCpuOffsetNanos;
    private final Thread.UncaughtExceptionHandler exceptionHandler;

    private volatile boolean isStopped;
    private long meanJobNanos;
    private int round;
    private int roundJobCount;
    private int roundDeferrableCount;
    private boolean isHoldingJobs;
    private boolean areDeferrableJobsDue;

    WorkerPool(
            Runnable onQueueDrained,
            LongSupplier loopCpuOffsetNanos,
            Thread.UncaughtExceptionHandler exceptionHandler) {
        this.loopCpuOffsetNanos = loopCpuOffsetNanos;
        this.onQueueDrained = onQueueDrained;
        this.exceptionHandler = exceptionHandler;
    }

    @Override
    public <T> void submitJob(Supplier<T> job, Consumer<T> onResult) {
        roundJobCount++;
        queueJob(new Job<>(job, onResult, round));
    }

    @Override
    public <T> void submitInlineableJob(Supplier<T> job, Consumer<T> onResult) {
        roundJobCount++;
        inlineableJobs.add(new Job<>(job, onResult, round));
    }

    @Override
    public <T> void submitDeferrableJob(Supplier<T> job, Consumer<T> onResult) {
        Job<T> deferrableJob = new Job<>(job, onResult, round);
        deferrableJob.isDeferrable = true;
        roundDeferrableCount++;
        deferrableJobs.add(deferrableJob);
    }

    /** Keeps the deferrable jobs from the workers until {@link #releaseDeferrableJobs}. */
    void holdDeferrableJobs() {
        isHoldingJobs = true;
    }

    /** Treats the deferrable jobs like inlineable ones for the rest of the round, and returns whether any is unfinished. */
    boolean releaseDeferrableJobs() {
        isHoldingJobs = false;
        areDeferrableJobsDue = true;
        moveDeferrableJobs();
        return roundDeferrableCount > 0;
    }

    private void moveDeferrableJobs() {
        for (Job<?> job; !isHoldingJobs && (job = deferrableJobs.poll()) != null; ) {
            inlineableJobs.add(job);
        }
    }

    @Override
    public long getLoopCpuOffsetNanos() {
        return loopCpuOffsetNanos.getAsLong();
    }

    int countInlineableJobs() {
        return inlineableJobs.size();
    }

    /** Takes a job that {@link #dispatchJobs} would pass to a worker. The result uses no state of the loop, and throws nothing. */
    Runnable takeInlineableJob() {
        Job<?> job = inlineableJobs.remove();
        return () -> {
            try {
                job.computeResult();
                finishedJobs.add(job);
            } catch (RuntimeException | Error failure) {
                reportFailure(Thread.currentThread(), failure);
            }
        };
    }

    private void queueJob(Job<?> job) {
        queuedJobCount.incrementAndGet();
        queuedJobs.add(job);
    }

    @Override
    public <T> void submitShortJob(Supplier<T> job, Consumer<T> onResult) {
        Job<T> shortJob = new Job<>(job, onResult, round);
        shortJob.computeResult();
        roundJobCount++;
        finishedJobs.add(shortJob);
    }

    @Override
    public int getProcessorCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    /** Starts a new set of jobs for {@link #hasJobsInRound}, so that a slow job delays only one iteration. */
    void startRound() {
        round++;
        roundJobCount = 0;
        roundDeferrableCount = 0;
        areDeferrableJobsDue = false;
    }

    /** Returns whether a job that was submitted since {@link #startRound} has yet to be polled. */
    boolean hasJobsInRound() {
        return roundJobCount > 0 || (areDeferrableJobsDue && roundDeferrableCount > 0);
    }

    boolean hasCallbacks() {
        return !finishedJobs.isEmpty();
    }

    /** Returns the callback of a finished job, or null. */
    @Nullable
    Runnable pollCallback() {
        Job<?> job = finishedJobs.poll();
        if (job != null && job.durationNanos > 0) {
            meanJobNanos += (Math.min(job.durationNanos, BLOCKED_NANOS) - meanJobNanos) / 64;
        }
        if (job != null && job.round == round) {
            if (job.isDeferrable) {
                roundDeferrableCount--;
            } else {
                roundJobCount--;
            }
        }
        return job;
    }

    /** Wakes the workers that the queue needs. Returns whether jobs were queued; if so, it must be called again soon. */
    boolean dispatchJobs(long nowNanos) {
        moveDeferrableJobs();
        for (Job<?> job; (job = inlineableJobs.poll()) != null; ) {

            queueJob(job);
        }
        int jobCount = queuedJobCount.get();
        if (jobCount == 0) {
            return false;
        }
        int drainingCount = 0;
        int blockedCount = 0;
        int limitedCount = 0;
        for (Worker worker : workers) {
            long jobStartNanos = worker.jobStartNanos.get();
            long elapsedNanos = nowNanos - jobStartNanos;
            if (jobStartNanos != IDLE && elapsedNanos < BLOCKED_NANOS) {
                drainingCount++;
            } else if (jobStartNanos != IDLE && elapsedNanos < STUCK_NANOS) {
                blockedCount++;
                // The check reads a stack, so it is skipped while the limit is far off.
                boolean isWaiting =
                        limitedCount >= MAX_RUNNING_THREADS / 4 && worker.isWaitingByChoice(jobStartNanos, nowNanos);
                limitedCount += isWaiting ? 0 : 1;
            }
        }
        // Matching the blocked workers doubles the pool at each call while a run of slow jobs lasts.
        long neededCount = Math.max(1 + jobCount * meanJobNanos / TARGET_DRAIN_NANOS, blockedCount);
        wakeWorkers(Math.min(Math.min(neededCount, jobCount), MAX_RUNNING_THREADS - limitedCount) - drainingCount);
        return true;
    }

    int getThreadCount() {
        return workers.size();
    }

    /** Abandons the queued jobs, and returns whether the running ones ended in time. Called after the loop has ended. */
    boolean stop() throws InterruptedException {
        isStopped = true;
        workers.forEach(worker -> LockSupport.unpark(worker.thread));
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        for (Worker worker : workers) {
            if (!worker.thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
                return false;
            }
        }
        return true;
    }

    /** A job that outlives {@link #stop} may find the store closed, which is no failure of the node. */
    private void reportFailure(Thread thread, Throwable failure) {
        if (!isStopped) {
            exceptionHandler.uncaughtException(thread, failure);
        }
    }

    /** Prefers the first workers, whose caches are warm. */
    private void wakeWorkers(long count) {
        for (int index = 0; count > 0 && index < MAX_THREADS; index++) {
            if (index == workers.size()) {
                Worker worker = new Worker(index);
                workers.add(worker);
                worker.thread.start();
                count--;
            } else if (workers.get(index).jobStartNanos.compareAndSet(IDLE, WOKEN)) {
                LockSupport.unpark(workers.get(index).thread);
                count--;
            }
        }
    }

    /** Runs on a worker by {@link #computeResult}, and then on the loop by {@link #run}. */
    private static final class Job<T> implements Runnable {
        private final Supplier<T> supplier;
        private final Consumer<T> onResult;
        private final int round;

        /** Zero for a job that ran on the event loop. */
        private long durationNanos;

        private boolean isDeferrable;

        @SuppressWarnings("NullAway.Init") // Set before the job is published to the loop.
        private T result;

        Job(Supplier<T> supplier, Consumer<T> onResult, int round) {
            this.supplier = supplier;
            this.onResult = onResult;
            this.round = round;
        }

        void computeResult() {
            result = supplier.get();
        }

        @Override
        public void run() {
            onResult.accept(result);
        }
    }

    private final class Worker {
        private final AtomicLong jobStartNanos = new AtomicLong(WOKEN);
        private final Thread thread;
        private volatile @Nullable SystemThreadClock threadClock;

        // Used by the event loop only.
        private long waitCheckNanos;
        private boolean wasWaiting;

        Worker(int index) {
            thread = Thread.ofPlatform()
                    .name("kopra-worker-" + index)
                    .daemon()
                    .uncaughtExceptionHandler(WorkerPool.this::reportFailure)
                    .unstarted(this::runJobs);
        }

        /** Returns whether the job was seen in a sleep, a lock or a socket call of its own, which needs no processor. */
        boolean isWaitingByChoice(long startNanos, long nowNanos) {
            if (waitCheckNanos < startNanos || (!wasWaiting && nowNanos - waitCheckNanos > WAIT_CHECK_INTERVAL_NANOS)) {
                waitCheckNanos = nowNanos;
                SystemThreadClock clock = threadClock;
                wasWaiting = clock != null && clock.isBlockedByJob();
            }
            return wasWaiting;
        }

        private void runJobs() {
            threadClock = SystemThreadClock.getCurrentClock();
            while (!isStopped) {
                drainQueue();
                jobStartNanos.set(IDLE);
                onQueueDrained.run();
                while (jobStartNanos.get() == IDLE && !isStopped) {
                    // A procedure may have left the interrupt flag set, which would turn parking into spinning.
                    boolean _ = Thread.interrupted();
                    LockSupport.park(this);
                }
            }
        }

        private void drainQueue() {
            long startNanos = SystemClock.INSTANCE.getMonotonicNanos();
            for (Job<?> job; !isStopped && (job = queuedJobs.poll()) != null; ) {
                queuedJobCount.decrementAndGet();
                jobStartNanos.setRelease(startNanos);
                job.computeResult();
                long endNanos = SystemClock.INSTANCE.getMonotonicNanos();
                job.durationNanos = endNanos - startNanos;
                finishedJobs.add(job);
                startNanos = endNanos;
            }
        }
    }
}
