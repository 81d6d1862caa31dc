package io.kopra.core.runtime;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Bounds the memory of one kind of work, which reserves it before it allocates. Reservations are granted in order. One
 * that is larger than the budget is granted when no other is held. Confined to the event loop.
 */
public final class ByteBudget {
    private record Waiter(long byteCount, Consumer<Reservation> onGranted) {}

    private final long maxBytes;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long reservedBytes;
    private boolean isGranting;

    public ByteBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Calls {@code onGranted} once the bytes are reserved, possibly before returning. */
    public void reserveBytes(long byteCount, Consumer<Reservation> onGranted) {
        waiters.add(new Waiter(byteCount, onGranted));
        grantReservations();
    }

    /** Reserves memory that is already allocated, even if that exceeds the budget. */
    public Reservation chargeBytes(long byteCount) {
        return new Reservation(byteCount);
    }

    public boolean isExhausted() {
        return reservedBytes >= maxBytes;
    }

    private void grantReservations() {
        // A waiter may release its reservation at once, which must not recurse through the whole queue.
        if (isGranting) {
            return;
        }
        isGranting = true;
        while (!waiters.isEmpty()
                && (reservedBytes == 0 || reservedBytes + waiters.element().byteCount() <= maxBytes)) {
            Waiter waiter = waiters.remove();
            waiter.onGranted().accept(new Reservation(waiter.byteCount()));
        }
        isGranting = false;
    }

    /** Releasing a reservation may run the callbacks of waiters. */
    public final class Reservation {
        private long byteCount;

        private Reservation(long byteCount) {
            this.byteCount = byteCount;
            reservedBytes += byteCount;
        }

        /** A second call has no effect. */
        public void releaseBytes() {
            reservedBytes -= byteCount;
            byteCount = 0;
            grantReservations();
        }
    }
}
