package io.kopra.core.runtime;

import io.kopra.core.environment.MemoryAccount;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The queue of an account whose work reserves memory before it allocates. Reservations are granted in order. One
 * that is larger than the limit is granted when no other is held. Confined to the event loop.
 */
public final class ByteBudget {
    private record Waiter(long byteCount, Consumer<Reservation> onGranted) {}

    private final MemoryAccount account;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private boolean isGranting;

    /** Nothing else may add to {@code account}, since only the release of a reservation resumes the waiters. */
    public ByteBudget(MemoryAccount account) {
        this.account = account;
    }

    /** Creates a limit on memory that another account counts. */
    public ByteBudget(long maxBytes) {
        this(MemoryAccount.createDetached(maxBytes));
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
        return account.isExhausted();
    }

    private void grantReservations() {
        // A waiter may release its reservation at once, which must not recurse through the whole queue.
        if (isGranting) {
            return;
        }
        isGranting = true;
        while (!waiters.isEmpty()
                && (account.getUsedBytes() == 0
                        || account.getUsedBytes() + waiters.element().byteCount() <= account.getLimitBytes())) {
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
            account.addBytes(byteCount);
        }

        /** A second call has no effect. */
        public void releaseBytes() {
            account.addBytes(-byteCount);
            byteCount = 0;
            grantReservations();
        }
    }
}
