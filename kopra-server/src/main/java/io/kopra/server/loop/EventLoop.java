package io.kopra.server.loop;

import io.kopra.core.environment.Workers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The one thread that runs a node's protocol. An iteration runs queued events, by {@link Priority} if the loop is
 * behind, waits briefly for the jobs that they submitted, and then flushes. {@link Pacer} decides whether the next one
 * starts with the next event or after a delay, during which producers do not wake the thread.
 */
public final class EventLoop {
    /** After this time, an iteration takes only one event from each remaining queue, so that control events get a turn. */
    static final long MAX_EVENT_NANOS = Duration.ofMillis(5).toNanos();

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    /** Which producers wake the thread. */
    private enum Wakers {
        NONE,
        WORKERS,
        ALL
    }

    private final List<Queue<Runnable>> queues = Arrays.stream(Priority.values())
            .<Queue<Runnable>>map(_ -> new ConcurrentLinkedQueue<>())
            .toList();
    private final Queue<Runnable> flushTasks = new ArrayDeque<>();
    private final List<Runnable> nextFlushTasks = new ArrayList<>();
    private final AtomicReference<Wakers> wakers = new AtomicReference<>(Wakers.NONE);
    private final long intervalNanos;
    private final Pacer pacer;
    private final WorkerPool workers;
    private final Thread thread;

    private LongSupplier finishIteration = () -> Long.MAX_VALUE;

    /** The previous iteration emptied its queues. */
    private boolean isKeepingUp;

    private volatile boolean isStopped;
    private volatile long iterationCount;
    private volatile long delayCount;

    /**
     * @param iterationInterval the time between iterations under load; zero turns pacing off
     * @param failureHandler receives whatever an event or a job throws. The loop runs nothing after that.
     */
    public EventLoop(Duration iterationInterval, Consumer<Throwable> failureHandler) {
        Thread.UncaughtExceptionHandler exceptionHandler = (_, failure) -> {
            requestStop();
            failureHandler.accept(failure);
        };
        intervalNanos = iterationInterval.toNanos();
        pacer = new Pacer(intervalNanos);
        workers = new WorkerPool(this::signalJobsFinished, exceptionHandler);
        thread = Thread.ofPlatform()
                .name("kopra-loop")
                .uncaughtExceptionHandler(exceptionHandler)
                .unstarted(this::runIterations);
    }

    /** Starts the thread. {@code finishIteration} ends each iteration, and returns the time of the next due work. */
    public void start(LongSupplier finishIteration) {
        this.finishIteration = finishIteration;
        thread.start();
    }

    public Workers getWorkers() {
        return workers;
    }

    /** Queues {@code event}, from any thread. The caller enforces the bound that {@code priority} names. */
    public void submitEvent(Priority priority, Runnable event) {
        getQueue(priority).add(event);
        wakeThreadIf(Wakers.ALL);
    }

    /** Runs {@code task} at the end of this iteration, so that other threads are woken once. Called on the loop. */
    public void runAfterIteration(Runnable task) {
        flushTasks.add(task);
    }

    /**
     * Runs {@code task} at the end of the next iteration, which starts within about one interval. Called from a task of
     * {@link #runAfterIteration}.
     */
    public void runAfterNextIteration(Runnable task) {
        nextFlushTasks.add(task);
    }

    public long getIterationCount() {
        return iterationCount;
    }

    /** Returns how many iterations were delayed to build a larger batch. */
    public long getDelayCount() {
        return delayCount;
    }

    public int getWorkerCount() {
        return workers.getThreadCount();
    }

    /** Makes the current event the last. Any thread may call this. */
    public void requestStop() {
        isStopped = true;
        LockSupport.unpark(thread);
    }

    /** Stops the loop and the workers. Returns false if one of their threads is still running after a timeout. */
    public boolean stop() throws InterruptedException {
        requestStop();
        boolean hasLoopEnded = thread.getState() == Thread.State.NEW || thread.join(STOP_TIMEOUT);
        return hasLoopEnded && workers.stop();
    }

    private void runIterations() {
        boolean wasDelayed = false;
        while (true) {
            long startNanos = getNanos();
            workers.startRound();
            int eventCount = runEvents(startNanos);
            if (isStopped) {
                return;
            }
            long dueNanos = finishIteration.getAsLong();
            if (isStopped) {
                return;
            }
            for (Runnable task; (task = flushTasks.poll()) != null; ) {
                task.run();
            }
            flushTasks.addAll(nextFlushTasks);
            nextFlushTasks.clear();
            iterationCount = Math.incrementExact(iterationCount);
            if (wasDelayed) {
                pacer.recordDelay(eventCount);
            }
            workers.dispatchJobs(getNanos());
            wasDelayed = delayUntil(pacer.recordIteration(startNanos));
            awaitWork(flushTasks.isEmpty() ? dueNanos : Math.min(dueNanos, startNanos + intervalNanos));
        }
    }

    /** Runs events and the callbacks of jobs, so that as many as possible take part in this iteration's flush. */
    private int runEvents(long startNanos) {
        long deadlineNanos = startNanos + MAX_EVENT_NANOS;
        long jobDeadlineNanos = startNanos + intervalNanos / 2;
        int eventCount = runQueue(getQueue(Priority.CONTROL), deadlineNanos);
        runJobCallbacks();
        if (isKeepingUp) {
            // Every queue will be served, so the workers can run the jobs of these requests beside the other events.
            eventCount += runQueue(getQueue(Priority.CLIENT), jobDeadlineNanos);
            workers.dispatchJobs(getNanos());
        }
        for (Queue<Runnable> queue : queues.subList(1, queues.size())) {
            eventCount += runQueue(queue, deadlineNanos);
        }
        isKeepingUp = getNanos() < deadlineNanos;
        workers.dispatchJobs(getNanos());
        runJobCallbacks();
        awaitJobs(jobDeadlineNanos);
        // Under load, the sync that the previous flush started ends at about this time.
        return eventCount + runQueue(getQueue(Priority.STORAGE), deadlineNanos);
    }

    @SuppressWarnings("EnumOrdinal") // The list is built from Priority.values().
    private Queue<Runnable> getQueue(Priority priority) {
        return queues.get(priority.ordinal());
    }

    private int runQueue(Queue<Runnable> queue, long deadlineNanos) {
        int eventCount = 0;
        for (Runnable event; !isStopped && (event = queue.poll()) != null; ) {
            event.run();
            eventCount++;
            if (getNanos() >= deadlineNanos) {
                break;
            }
        }
        return eventCount;
    }

    private void runJobCallbacks() {
        for (Runnable callback; !isStopped && (callback = workers.pollCallback()) != null; ) {
            callback.run();
        }
    }

    /** Lets the jobs of this iteration, and those that their results submit, finish before the flush. */
    private void awaitJobs(long deadlineNanos) {
        for (long nowNanos = getNanos();
                workers.hasJobsInRound() && nowNanos < deadlineNanos && !isStopped;
                nowNanos = getNanos()) {
            wakers.set(Wakers.WORKERS);
            workers.dispatchJobs(nowNanos);
            if (!workers.hasCallbacks()) {
                LockSupport.parkNanos(this, deadlineNanos - nowNanos);
            }
            wakers.set(Wakers.NONE);
            runJobCallbacks();
        }
    }

    private boolean delayUntil(long endNanos) {
        if (getNanos() >= endNanos) {
            return false;
        }
        delayCount = Math.incrementExact(delayCount);
        for (long remainingNanos; !isStopped && (remainingNanos = endNanos - getNanos()) > 0; ) {
            LockSupport.parkNanos(this, remainingNanos);
        }
        return true;
    }

    private void awaitWork(long dueNanos) {
        while (!isStopped) {
            wakers.set(Wakers.ALL);
            long nowNanos = getNanos();
            // Read before the callbacks: a worker adds one job's callback before it takes the next job.
            boolean hasQueuedJobs = workers.dispatchJobs(nowNanos);
            if (nowNanos >= dueNanos || workers.hasCallbacks() || hasEvents()) {
                break;
            }
            long timeoutNanos = dueNanos - nowNanos;
            LockSupport.parkNanos(
                    this, hasQueuedJobs ? Math.min(timeoutNanos, WorkerPool.BLOCKED_NANOS) : timeoutNanos);
        }
        wakers.set(Wakers.NONE);
    }

    private boolean hasEvents() {
        for (Queue<Runnable> queue : queues) {
            if (!queue.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private void signalJobsFinished() {
        wakeThreadIf(Wakers.WORKERS);
        wakeThreadIf(Wakers.ALL);
    }

    private void wakeThreadIf(Wakers expectedWakers) {
        if (wakers.get() == expectedWakers && wakers.compareAndSet(expectedWakers, Wakers.NONE)) {
            LockSupport.unpark(thread);
        }
    }

    private static long getNanos() {
        return SystemClock.INSTANCE.getMonotonicNanos();
    }
}
