package io.kopra.server.reactor;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One thread's loading and initialization of the classes of procedure jars. A class loader does that once, so it counts
 * toward no call's timeout or memory limit. Other threads may call only {@link #isLoading} and {@link #getClassCount}.
 */
public final class ClassLoadingActivity {
    private static final ThreadLocal<ClassLoadingActivity> CURRENT_ACTIVITY =
            ThreadLocal.withInitial(ClassLoadingActivity::new);
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    /** After this long, loading and initializing classes counts toward timeouts again, so that the calls behind it do not accumulate. */
    public static final Duration MAX_LOADING_TIME = Duration.ofMinutes(2);

    /** Covers the code that a thread runs between two classes. */
    private static final Duration MAX_LOADING_GAP = Duration.ofMillis(200);

    private static final AtomicInteger LOADING_THREAD_COUNT = new AtomicInteger();
    private static volatile long lastClassNanos = System.nanoTime() - MAX_LOADING_TIME.toNanos();

    private final AtomicInteger depth = new AtomicInteger();
    private final AtomicLong classCount = new AtomicLong();
    private long startAllocatedBytes;
    private long loadingBytes;

    private ClassLoadingActivity() {}

    public static ClassLoadingActivity getCurrentActivity() {
        return CURRENT_ACTIVITY.get();
    }

    /** Returns whether any thread is loading classes, perhaps under a lock for which other calls wait. */
    static boolean isAnyThreadLoading() {
        return System.nanoTime() - lastClassNanos
                < (LOADING_THREAD_COUNT.get() > 0 ? MAX_LOADING_TIME : MAX_LOADING_GAP).toNanos();
    }

    /** Calls may nest. Each needs a {@link #finishLoading}. */
    public void startLoading() {
        if (depth.get() == 0) {
            startAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
            LOADING_THREAD_COUNT.incrementAndGet();
        }
        depth.incrementAndGet();
    }

    public void finishLoading() {
        if (depth.decrementAndGet() == 0) {
            LOADING_THREAD_COUNT.decrementAndGet();
            loadingBytes += THREADS.getCurrentThreadAllocatedBytes() - startAllocatedBytes;
        }
    }

    /** A stack overflow in an earlier call can have skipped a {@link #finishLoading}. */
    public void resetDepth() {
        if (depth.get() != 0 && depth.getAndSet(0) > 0) {
            LOADING_THREAD_COUNT.decrementAndGet();
        }
    }

    /** Records that a class has been defined, or that its initializer has started or ended. */
    public void countClass() {
        classCount.incrementAndGet();
        lastClassNanos = System.nanoTime();
    }

    public boolean isLoading() {
        return depth.get() > 0;
    }

    public long getClassCount() {
        return classCount.get();
    }

    /** Counts as class loading what the thread has allocated since {@link #getOtherAllocatedBytes} returned {@code initialBytes}. */
    public void excludeAllocationsSince(long initialBytes) {
        loadingBytes += getOtherAllocatedBytes() - initialBytes;
    }

    /** Returns the bytes that the thread has allocated outside class loading. */
    public long getOtherAllocatedBytes() {
        return (isLoading() ? startAllocatedBytes : THREADS.getCurrentThreadAllocatedBytes()) - loadingBytes;
    }
}
