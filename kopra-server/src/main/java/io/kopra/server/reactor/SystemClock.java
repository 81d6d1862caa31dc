package io.kopra.server.reactor;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.kopra.core.environment.Clock;
import io.kopra.core.environment.ThreadClock;
import io.kopra.core.model.InvariantViolationError;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The operating system's clocks. {@link System#nanoTime} is {@code CLOCK_MONOTONIC}, which chrony may slew by 8% and which
 * stops while the host is suspended. Lease time is {@code CLOCK_MONOTONIC_RAW} plus the time spent suspended.
 */
public final class SystemClock implements Clock {
    public static final SystemClock INSTANCE = new SystemClock();

    /** {@link System#nanoTime} may be negative. The offset also lets callers treat time 0 as long ago. */
    private static final long ORIGIN_NANOS = System.nanoTime() - (1L << 50);

    private static final int CLOCK_MONOTONIC_RAW = 4;
    private static final int CLOCK_BOOTTIME = 7;
    private static final MethodHandle CLOCK_GETTIME = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
                    Linker.Option.critical(true));

    /** The highest lower bound so far of {@code CLOCK_BOOTTIME - CLOCK_MONOTONIC}, which only a suspension changes. */
    private final AtomicLong suspendedNanos = new AtomicLong(Long.MIN_VALUE);

    private SystemClock() {}

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime() - ORIGIN_NANOS;
    }

    @Override
    public long getLeaseNanos() {
        long observedNanos = readClockNanos(CLOCK_BOOTTIME) - System.nanoTime();
        if (observedNanos > suspendedNanos.get()) {
            suspendedNanos.accumulateAndGet(observedNanos, Math::max);
        }
        return readClockNanos(CLOCK_MONOTONIC_RAW) + suspendedNanos.get();
    }

    private static long readClockNanos(int clockId) {
        long[] timespec = new long[2];
        int status;
        try {
            status = (int) CLOCK_GETTIME.invokeExact(clockId, MemorySegment.ofArray(timespec));
        } catch (Throwable e) {
            throw new InvariantViolationError("Cannot call clock_gettime", e);
        }
        if (status != 0) {
            throw new InvariantViolationError("clock_gettime(%d) returned %d".formatted(clockId, status));
        }
        return timespec[0] * 1_000_000_000L + timespec[1];
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public ThreadClock getThreadClock() {
        return SystemThreadClock.getCurrentClock();
    }
}
