package io.kopra.server.reactor;

import io.kopra.core.environment.Workers;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Owns the event loop's thread, and a spare one. If an inline job takes long, the spare thread continues the loop, and the
 * job keeps the former thread, which ends with it (journal/run-to-completion.md).
 */
final class LoopWatchdog {
    /** With twice {@link WorkerPool#BLOCKED_NANOS}, the longest time for which a job stops the loop. */
    private static final long POLL_NANOS = Duration.ofMillis(8).toNanos();

    /** After this time without an inline job, the spare thread stops polling. */
    private static final long IDLE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Runnable loop;
    private final Thread.UncaughtExceptionHandler exceptionHandler;
    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    /** The start time of the latest inline job. The thread that negates it owns the loop. */
    private final AtomicLong jobStartNanos = new AtomicLong();

    private volatile Thread loopThread;
    private volatile Thread spareThread;
    private volatile boolean isSpareParked;
    private volatile boolean isClosed;

    // These belong to the owner of the loop.
    private long cpuOffsetNanos;
    private long replacementCount;

    /** Each thread that becomes the owner calls {@code loop}. */
    LoopWatchdog(Runnable loop, Thread.UncaughtExceptionHandler exceptionHandler) {
        this.loop = loop;
        this.exceptionHandler = exceptionHandler;
        loopThread = createThread(this::runLoop, "kopra-loop");
        spareThread = loopThread;
    }

    Thread getLoopThread() {
        return loopThread;
    }

    /** See {@link Workers#getLoopCpuOffsetNanos}. */
    long getCpuOffsetNanos() {
        return cpuOffsetNanos;
    }

    long getReplacementCount() {
        return replacementCount;
    }

    /** The caller must not use the loop's state again, unless {@link #tryFinishJob} returns true. */
    void startJob(long startNanos) {
        jobStartNanos.set(startNanos);
        if (isSpareParked) {
            LockSupport.unpark(spareThread);
        }
    }

    /** Returns false if another thread has replaced the caller. */
    boolean tryFinishJob(long startNanos, long endNanos) {
        if (!jobStartNanos.compareAndSet(startNanos, -startNanos)) {
            return false;
        }
        cpuOffsetNanos -= Math.min(endNanos - startNanos, WorkerPool.BLOCKED_NANOS);
        return true;
    }

    /** Called by the owner, after its last job. */
    void stopSpareThread() {
        isClosed = true;
        LockSupport.unpark(spareThread);
    }

    /** Returns false if a thread still runs after {@code timeout}. */
    boolean joinThreads(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (Thread thread : threads) {
            if (!thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
                return false;
            }
        }
        return true;
    }

    private void runLoop() {
        loopThread = Thread.currentThread();
        loopThread.setName("kopra-loop");
        threads.removeIf(thread -> !thread.isAlive());
        threads.add(loopThread);
        spareThread = createThread(this::watchJobs, "kopra-watchdog");
        spareThread.start();
        loop.run();
    }

    private void watchJobs() {
        while (!isClosed) {
            long startNanos = jobStartNanos.get();
            long ageNanos = SystemClock.INSTANCE.getMonotonicNanos() - Math.abs(startNanos);
            if (startNanos <= 0 && ageNanos > IDLE_NANOS) {
                isSpareParked = true;
                if (jobStartNanos.get() == startNanos) {
                    LockSupport.park(this);
                }
                isSpareParked = false;
            } else if (startNanos <= 0 || ageNanos < WorkerPool.BLOCKED_NANOS) {
                LockSupport.parkNanos(this, POLL_NANOS);
            } else if (tryReplaceOwner(startNanos)) {
                runLoop();
                return;
            }
        }
    }

    private boolean tryReplaceOwner(long startNanos) {
        // A garbage collection may have paused both threads.
        LockSupport.parkNanos(this, WorkerPool.BLOCKED_NANOS);
        long ownerCpuNanos = THREADS.getThreadCpuTime(loopThread.threadId());
        if (!jobStartNanos.compareAndSet(startNanos, -startNanos)) {
            return false;
        }
        cpuOffsetNanos += ownerCpuNanos - THREADS.getCurrentThreadCpuTime();
        replacementCount++;
        return true;
    }

    /** A daemon thread, since a job may keep it for good. */
    private Thread createThread(Runnable task, String name) {
        Thread thread = new FastThreadLocalThread(task, name);
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler(exceptionHandler);
        return thread;
    }
}
