package io.kopra.server.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.kopra.core.InvariantViolationError;
import io.kopra.core.environment.Clock;
import io.kopra.core.environment.ThreadClock;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The operating system's clocks. {@link System#nanoTime} is {@code CLOCK_MONOTONIC}, which stops while the host is
 * suspended, so lease time is Linux's {@code CLOCK_BOOTTIME}, which costs a little more to read (journal/audit.md).
 */
public final class SystemClock implements Clock {
    public static final SystemClock INSTANCE = new SystemClock();

    /** {@link System#nanoTime} may be negative. The offset also lets callers treat time 0 as long ago. */
    private static final long ORIGIN_NANOS = System.nanoTime() - (1L << 50);

    private static final int CLOCK_BOOTTIME = 7;
    private static final MethodHandle CLOCK_GETTIME = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
                    Linker.Option.critical(true));

    private SystemClock() {}

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime() - ORIGIN_NANOS;
    }

    @Override
    public long getLeaseNanos() {
        long[] timespec = new long[2];
        int status;
        try {
            status = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(timespec));
        } catch (Throwable e) {
            throw new InvariantViolationError("Cannot call clock_gettime", e);
        }
        if (status != 0) {
            throw new InvariantViolationError("clock_gettime(CLOCK_BOOTTIME) returned " + status);
        }
        return timespec[0] * 1_000_000_000L + timespec[1];
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public ThreadClock getThreadClock() {
        return new SystemThreadClock(Thread.currentThread());
    }
}
