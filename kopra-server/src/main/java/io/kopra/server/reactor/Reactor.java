package io.kopra.server.reactor;

import io.kopra.api.proto.StageDelays;
import io.kopra.client.transport.FlushPacer;
import io.kopra.core.environment.Workers;
import io.kopra.core.runtime.StageHistogram;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The event loop: one thread that reads the sockets of peers and clients, runs the protocol, and writes its output. An
 * iteration polls the sockets, runs the events by {@link Priority}, and flushes once. While {@link FlushPacer} delays the
 * next iteration, only an urgent WAL sync wakes the thread (journal/reactor.md, journal/iteration-timing.md).
 */
public final class Reactor {
    /** After this time, an iteration takes only one event from each remaining queue, so that control events get a turn. */
    static final long MAX_EVENT_NANOS = Duration.ofMillis(5).toNanos();

    /** After so many iterations in a row that served only peers, clients get {@link #MAX_EVENT_NANOS} of their own. */
    static final int MAX_PEER_ONLY_ITERATIONS = 7;

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
    private static final long MAX_POLL_NANOS = Duration.ofHours(1).toNanos();

    /** The loop counts as loaded for this long after the pacer has delayed it. */
    private static final long LOADED_NANOS = Duration.ofMillis(100).toNanos();

    /** The interval is this multiple of the mean iteration, within its limits. So cheap iterations are not delayed much. */
    private static final int INTERVAL_WORK_FACTOR = 3;
    /** The longest interval, divided by the shortest. */
    private static final int INTERVAL_RANGE_FACTOR = 2;
    /** Netty lets the owner be set only once. It uses the field only in {@code inEventLoop}. */
    private static final Field OWNING_THREAD = findOwningThreadField();

    private final FairQueue clientEvents = new FairQueue();
    private final List<Queue<Runnable>> queues = Arrays.stream(Priority.values())
            .<Queue<Runnable>>map(
                    priority -> priority == Priority.CLIENT ? clientEvents : new ConcurrentLinkedQueue<>())
            .toList();
    private final long[] inputBytes = new long[queues.size()];
    private final Queue<Runnable> flushTasks = new ArrayDeque<>();
    private final Queue<Runnable> peerFlushTasks = new ArrayDeque<>();
    private final long maxIntervalNanos;
    private final FlushPacer pacer;
    private final Consumer<Throwable> failureHandler;
    private final WorkerPool workers;
    private final StageHistogram iterationDelays = new StageHistogram("loop_iteration");
    private final StageHistogram wakeupDelays = new StageHistogram("loop_wakeup");
    private final LoopWatchdog watchdog;
    private final InlinePolicy inlinePolicy;
    private final CountDownLatch terminated = new CountDownLatch(1);
    private final ManualIoEventLoop eventLoop;

    private LongSupplier finishIteration = () -> Long.MAX_VALUE;
    private BooleanSupplier hasUrgentSync = () -> false;
    /** The time of the protocol's next due work. */
    private long dueNanos;

    /** The previous iteration emptied its queues. */
    private boolean isKeepingUp;

    private int peerOnlyIterationCount;
    private long inlineJobCount;
    private long jobWaitNanos;

    /** A channel handler has called the protocol since the last flush. */
    private boolean hasUnflushedEvent;

    private volatile boolean isAwaitingJobs;
    private volatile boolean isAwaitingSync;
    private volatile boolean isStopped;
    private volatile long iterationCount;
    private volatile long delayCount;
    private long lastDelayNanos;
    private volatile long busyNanos;

    /**
     * @param iterationInterval the longest time between iterations under load; zero turns pacing off
     * @param failureHandler receives whatever an event or a job throws. The loop runs nothing after that.
     */
    public Reactor(Duration iterationInterval, Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        maxIntervalNanos = iterationInterval.toNanos();
        pacer = new FlushPacer(maxIntervalNanos, getNanos());
        Thread.UncaughtExceptionHandler exceptionHandler = (_, failure) -> reportFailure(failure);
        watchdog = new LoopWatchdog(this::runThread, exceptionHandler);
        inlinePolicy = new InlinePolicy(maxIntervalNanos);
        workers = new WorkerPool(this::signalJobsFinished, watchdog::getCpuOffsetNanos, exceptionHandler);
        eventLoop = new ManualIoEventLoop(watchdog.getLoopThread(), EpollIoHandler.newFactory()) {
            // Netty calls this again after it has enabled wake-ups, so no event is missed.
            @Override
            protected boolean canBlock() {
                return !hasWork();
            }
        };
    }

    /** Starts the thread. {@code finishIteration} ends each iteration, and returns the time of the next due work. */
    public void start(LongSupplier finishIteration) {
        this.finishIteration = finishIteration;
        watchdog.getLoopThread().start();
    }

    /** While {@code hasUrgentSync} is true, {@link Priority#STORAGE} events and their output do not wait for the next paced iteration. */
    public void setUrgentSyncCheck(BooleanSupplier hasUrgentSync) {
        this.hasUrgentSync = hasUrgentSync;
    }

    /** Releases the file descriptors of a reactor that will not be started. Only its own thread can close them. */
    public void cancelStart() {
        isStopped = true;
        watchdog.getLoopThread().start();
    }

    public Workers getWorkers() {
        return workers;
    }

    /** Returns this thread as the event loop of Netty channels, which need an {@link InputQueue}. */
    public EventLoop getEventLoop() {
        return eventLoop;
    }

    public boolean isCurrentThread() {
        return eventLoop.inEventLoop();
    }

    /** Queues {@code event}, from any thread. The caller enforces the bound that {@code priority} names. */
    public void submitEvent(Priority priority, Runnable event) {
        getQueue(priority).add(event);
        if (isAwaitingSync && priority == Priority.STORAGE) {
            LockSupport.unpark(watchdog.getLoopThread());
        }
        eventLoop.wakeup();
    }

    /**
     * Runs {@code event} at once if the caller is on the loop, and otherwise queues it. A channel handler calls the
     * protocol only through this, because Netty would treat a violated invariant as the failure of one connection.
     */
    public void dispatchEvent(Priority priority, Runnable event) {
        if (!isCurrentThread()) {
            submitEvent(priority, event);
        } else if (!isStopped) {
            hasUnflushedEvent = true;
            try {
                event.run();
            } catch (RuntimeException | Error failure) {
                reportFailure(failure);
            }
        }
    }

    /** Like {@link #submitEvent}, for {@link Priority#CLIENT}. The flows take turns by their events' {@code cost}, read when each runs. */
    public void submitClientEvent(Flow flow, IntSupplier cost, Runnable event) {
        clientEvents.addEvent(flow, cost, event);
        eventLoop.wakeup();
    }

    /** Returns whether the previous iteration emptied its queues. Called on the loop. */
    public boolean isKeepingUp() {
        return isKeepingUp;
    }

    /** Runs {@code task} in the flush that ends this iteration. Called on the loop. */
    public void runAfterIteration(Runnable task) {
        flushTasks.add(task);
    }

    /** Like {@link #runAfterIteration}, for output to peers. That precedes the deferrable jobs, since a write passes several loops. */
    public void runAtPeerFlush(Runnable task) {
        peerFlushTasks.add(task);
    }

    public long getIterationCount() {
        return iterationCount;
    }

    /** Returns how many iterations were delayed to build a larger batch. */
    public long getDelayCount() {
        return delayCount;
    }

    /** Called on the loop. */
    public List<StageDelays> listStageDelays() {
        return List.of(iterationDelays.createSnapshot(), wakeupDelays.createSnapshot());
    }

    /** Called on the loop. */
    public long getInlineJobCount() {
        return inlineJobCount;
    }

    /** Returns how many inline jobs have kept the loop's thread. Called on the loop. */
    public long getThreadReplacementCount() {
        return watchdog.getReplacementCount();
    }

    /** Returns the total time of all iterations, without their waits for workers. */
    public long getBusyNanos() {
        return busyNanos;
    }

    public int getWorkerCount() {
        return workers.getThreadCount();
    }

    public boolean isStopped() {
        return isStopped;
    }

    /** Makes the current event the last, after which the loop closes its sockets. Any thread may call this. */
    public void requestStop() {
        isStopped = true;
        LockSupport.unpark(watchdog.getLoopThread());
        eventLoop.wakeup();
    }

    /** Stops the loop and the workers. Returns false if one of their threads is still running after a timeout. */
    public boolean stop() throws InterruptedException {
        requestStop();
        if (watchdog.getLoopThread().getState() == Thread.State.NEW) {
            cancelStart();
        }
        return terminated.await(STOP_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                && workers.stop()
                && watchdog.joinThreads(WorkerPool.STOP_TIMEOUT);
    }

    /** Counts bytes that wait in the {@link InputQueue}s of {@code priority}, and returns their new total. */
    @SuppressWarnings("EnumOrdinal")
    long addInputBytes(Priority priority, long byteCount) {
        inputBytes[priority.ordinal()] += byteCount;
        return inputBytes[priority.ordinal()];
    }

    private void reportFailure(Throwable failure) {
        requestStop();
        failureHandler.accept(failure);
    }

    private void runThread() {
        try {
            if (!isCurrentThread()) {
                adoptEventLoop();
                inlinePolicy.recordReplacement(getNanos());
            }
            runIterations();
        } catch (ThreadReplacedException _) {
            signalJobsFinished();
            return;
        } catch (RuntimeException | Error failure) {
            reportFailure(failure);
        }
        watchdog.stopSpareThread();
        var _ = eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        while (!eventLoop.isTerminated()) {
            eventLoop.runNow();
        }
        terminated.countDown();
    }

    @SuppressWarnings("unchecked")
    private void adoptEventLoop() {
        try {
            ((AtomicReference<Thread>) OWNING_THREAD.get(eventLoop)).set(Thread.currentThread());
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot read " + OWNING_THREAD, e);
        }
    }

    private static Field findOwningThreadField() {
        try {
            Field field = ManualIoEventLoop.class.getDeclaredField("owningThread");
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw new LinkageError("ManualIoEventLoop has no field owningThread", e);
        }
    }

    private void runIterations() {
        boolean wasDelayed = false;
        while (true) {
            long startNanos = getNanos();
            long intervalNanos = Math.clamp(
                    INTERVAL_WORK_FACTOR * inlinePolicy.getMeanWorkNanos(),
                    Math.ceilDiv(maxIntervalNanos, INTERVAL_RANGE_FACTOR),
                    maxIntervalNanos);
            pacer.setInterval(intervalNanos, startNanos);
            workers.startRound();
            if (canRunAllJobsInline(startNanos)) {
                workers.holdDeferrableJobs();
            }
            jobWaitNanos = 0;
            int eventCount = runEvents(startNanos, intervalNanos);
            flushToPeers();
            if (workers.releaseDeferrableJobs()) {
                eventCount += finishJobs(startNanos, intervalNanos);
                flushToPeers();
            }
            runTasks(flushTasks);
            if (isStopped) {
                return;
            }
            iterationCount = Math.incrementExact(iterationCount);
            runInlineJobs(startNanos + intervalNanos);
            recordIteration(getNanos() - startNanos);
            if (wasDelayed) {
                pacer.recordDelay(eventCount);
            }
            wasDelayed = delayUntil(pacer.recordFlush(startNanos));
            pollUntilWork();
        }
    }

    private void flushToPeers() {
        if (!isStopped) {
            hasUnflushedEvent = false;
            dueNanos = finishIteration.getAsLong();
            dispatchUnlessInline();
            runTasks(peerFlushTasks);
        }
    }

    private void runTasks(Queue<Runnable> tasks) {
        for (Runnable task; !isStopped && (task = tasks.poll()) != null; ) {
            task.run();
        }
    }

    private void recordIteration(long durationNanos) {
        iterationDelays.recordDelay(durationNanos);
        inlinePolicy.recordIteration(durationNanos - jobWaitNanos);
        busyNanos = getBusyNanos() + durationNanos - jobWaitNanos;
    }

    /** At light load, the watchdog would cost more wake-ups than a worker. */
    private boolean canRunJobsInline(int jobCount, long nowNanos) {
        return nowNanos - lastDelayNanos < LOADED_NANOS && inlinePolicy.canRunJobs(jobCount, nowNanos) && !isStopped;
    }

    private boolean canRunAllJobsInline(long nowNanos) {
        return canRunJobsInline(Integer.MAX_VALUE, nowNanos);
    }

    private void dispatchUnlessInline() {
        long nowNanos = getNanos();
        if (!canRunAllJobsInline(nowNanos)) {
            workers.dispatchJobs(nowNanos);
        }
    }

    /** Runs inlineable jobs until {@code deadlineNanos} if the loop has time for them, and passes all other jobs to workers. */
    private void runInlineJobs(long deadlineNanos) {
        long nowNanos = getNanos();
        while (workers.countInlineableJobs() > 0
                && nowNanos < deadlineNanos
                && canRunJobsInline(workers.countInlineableJobs(), nowNanos)) {
            Runnable job = workers.takeInlineableJob();
            long startNanos = nowNanos;
            inlineJobCount++;
            watchdog.startJob(startNanos);
            job.run();
            nowNanos = getNanos();
            inlinePolicy.recordInlineJob(startNanos, nowNanos);
            if (!watchdog.tryFinishJob(startNanos, nowNanos)) {
                throw new ThreadReplacedException();
            }
        }
        workers.dispatchJobs(nowNanos);
    }

    /** Runs events and the callbacks of jobs, so that as many as possible take part in this iteration's flush. */
    private int runEvents(long startNanos, long intervalNanos) {
        long deadlineNanos = startNanos + MAX_EVENT_NANOS;

        int eventCount = runQueue(getQueue(Priority.CONTROL), deadlineNanos);
        runJobCallbacks();
        if (isKeepingUp) {
            // Every queue will be served, so the workers can run the jobs of these requests beside the other events.
            eventCount += runQueue(getQueue(Priority.CLIENT), startNanos + intervalNanos / 2);
            dispatchUnlessInline();
        }
        eventCount += runQueue(getQueue(Priority.STORAGE), deadlineNanos);
        eventCount += runQueue(getQueue(Priority.LIVE), deadlineNanos);
        eventCount += runClientEvents(deadlineNanos);
        // A saturated loop keeps a third of its time for catch-ups, since the outage that they end may be what
        // saturates it.
        long nowNanos = getNanos();
        eventCount +=
                runQueue(getQueue(Priority.BULK), Math.max(deadlineNanos, nowNanos + (nowNanos - startNanos) / 2));
        isKeepingUp = getNanos() < deadlineNanos;
        return eventCount + finishJobs(startNanos, intervalNanos);
    }

    /** Runs or awaits the jobs of the iteration that began at {@code startNanos}. Returns the number of storage events that followed. */
    private int finishJobs(long startNanos, long intervalNanos) {
        long inlineDeadlineNanos = startNanos + 2 * intervalNanos;
        do {
            runInlineJobs(inlineDeadlineNanos);
            runJobCallbacks();
        } while (workers.countInlineableJobs() > 0 && getNanos() < inlineDeadlineNanos);
        // A short wait is better than a whole interval for the results, unless the loop is behind.
        awaitJobs(
                Math.clamp(getNanos() + intervalNanos / 8, startNanos + intervalNanos / 2, startNanos + intervalNanos));
        // Under load, the sync that the previous flush started ends at about this time.
        return runQueue(getQueue(Priority.STORAGE), startNanos + MAX_EVENT_NANOS);
    }

    /**
     * Starts no request while the peers' frames fill the iteration. They finish requests that some node has admitted, and
     * their delay would cause resends and repairs, whereas a client's request can still be refused (journal/overload.md).
     */
    private int runClientEvents(long deadlineNanos) {
        long nowNanos = getNanos();
        boolean isBehindPeers =
                nowNanos >= deadlineNanos && !getQueue(Priority.LIVE).isEmpty();
        if (isBehindPeers && ++peerOnlyIterationCount <= MAX_PEER_ONLY_ITERATIONS) {
            return 0;
        }
        peerOnlyIterationCount = 0;
        return runQueue(getQueue(Priority.CLIENT), isBehindPeers ? nowNanos + MAX_EVENT_NANOS : deadlineNanos);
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
            isAwaitingJobs = true;
            workers.dispatchJobs(nowNanos);
            if (!workers.hasCallbacks()) {
                LockSupport.parkNanos(this, deadlineNanos - nowNanos);
                jobWaitNanos += getNanos() - nowNanos;
            }
            isAwaitingJobs = false;
            runJobCallbacks();
        }
    }

    private boolean delayUntil(long endNanos) {
        if (getNanos() >= endNanos) {
            return false;
        }
        delayCount = Math.incrementExact(delayCount);
        lastDelayNanos = endNanos;
        // A procedure may have interrupted this thread, which would turn parking into spinning.
        boolean _ = Thread.interrupted();
        for (long nowNanos; !isStopped && (nowNanos = getNanos()) < endNanos; ) {
            isAwaitingSync = hasUrgentSync.getAsBoolean();
            if (isAwaitingSync && runQueue(getQueue(Priority.STORAGE), endNanos) > 0) {
                flushToPeers();
                runTasks(flushTasks);
                busyNanos = getBusyNanos() + getNanos() - nowNanos;
            } else {
                LockSupport.parkNanos(this, endNanos - nowNanos);
            }
        }
        isAwaitingSync = false;
        wakeupDelays.recordDelay(getNanos() - endNanos);
        return true;
    }

    /** Reads the sockets at least once, and then until there is an event or {@code dueNanos} has come. */
    private void pollUntilWork() {
        do {
            long nowNanos = getNanos();
            boolean hasQueuedJobs = workers.dispatchJobs(nowNanos);
            if (nowNanos >= dueNanos) {
                eventLoop.runNow();
            } else {
                eventLoop.run(Math.min(dueNanos - nowNanos, hasQueuedJobs ? WorkerPool.BLOCKED_NANOS : MAX_POLL_NANOS));
            }
        } while (!hasWork() && getNanos() < dueNanos);
    }

    private boolean hasWork() {
        for (int index = 0; index < queues.size(); index++) {
            if (!queues.get(index).isEmpty()) {
                return true;
            }
        }
        return isStopped
                || hasUnflushedEvent
                || workers.hasCallbacks()
                || !flushTasks.isEmpty()
                || !peerFlushTasks.isEmpty();
    }

    private void signalJobsFinished() {
        if (isAwaitingJobs) {
            LockSupport.unpark(watchdog.getLoopThread());
        }
        eventLoop.wakeup();
    }

    private static long getNanos() {
        return SystemClock.INSTANCE.getMonotonicNanos();
    }

    /** Unwinds the stack of a thread that no longer owns the loop. */
    private static final class ThreadReplacedException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }
}
