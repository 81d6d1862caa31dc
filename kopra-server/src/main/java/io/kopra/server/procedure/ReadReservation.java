package io.kopra.server.procedure;

import io.kopra.core.execution.MeteredReader;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The memory for reads that each call of one procedure reserves before it starts. It is zero until a read is refused in one of
 * the procedure's {@link CriticalSections}, which discards a class loader or ends a child process. Thread-safe.
 */
final class ReadReservation {
    /** The reservation is reset this long after its last increase, since small calls must wait for it too. */
    static final Duration LIFETIME = Duration.ofMinutes(15);

    /** The third increase reaches a whole permit, with which no read is refused. */
    private static final int GROWTH_FACTOR = 4;

    private final LongSupplier nanoClock;
    private volatile long reservedBytes;
    private volatile long expiryNanos;

    ReadReservation(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    long getBytes() {
        long byteCount = reservedBytes;
        return byteCount > 0 && nanoClock.getAsLong() - expiryNanos < 0 ? byteCount : 0;
    }

    /** {@code insufficientBytes} is what the refused call had reserved, so that concurrent refusals count once. */
    synchronized void increaseBytes(long insufficientBytes) {
        long byteCount =
                Math.max(getBytes(), GROWTH_FACTOR * Math.max(insufficientBytes, MeteredReader.SMALL_JOB_BYTES));
        expiryNanos = nanoClock.getAsLong() + LIFETIME.toNanos();
        reservedBytes = byteCount;
    }
}
