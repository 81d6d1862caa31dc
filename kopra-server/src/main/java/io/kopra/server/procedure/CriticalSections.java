package io.kopra.server.procedure;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/** Tells whether a call may be in the middle of a change to the state that the calls of its class loader share. */
final class CriticalSections {
    /** The JVM finds the owners of {@code java.util.concurrent} locks only by scanning the heap. */
    private static final ThreadLocal<AtomicInteger> HELD_LOCK_COUNT = ThreadLocal.withInitial(AtomicInteger::new);

    private CriticalSections() {}

    static void resetLockCount() {
        HELD_LOCK_COUNT.get().set(0);
    }

    static void addLockCount(int addedCount) {
        HELD_LOCK_COUNT.get().addAndGet(addedCount);
    }

    /** Returns whether the current call holds a lock, initializes a class, or computes a future or an entry of a concurrent map. */
    static boolean isInCriticalSection() {
        ThreadInfo info = ManagementFactory.getThreadMXBean()
                .getThreadInfo(
                        new long[] {Thread.currentThread().threadId()},
                        /* lockedMonitors= */ true,
                        /* lockedSynchronizers= */ false)[0];
        // A virtual thread has no ThreadInfo.
        return info == null
                || HELD_LOCK_COUNT.get().get() > 0
                || info.getLockedMonitors().length > 0
                || Arrays.stream(info.getStackTrace())
                        .takeWhile(frame -> !frame.getClassName().equals(Procedures.class.getName()))
                        .anyMatch(frame -> frame.getMethodName().equals("<clinit>")
                                || frame.getClassName().startsWith("java.util.concurrent."));
    }
}
