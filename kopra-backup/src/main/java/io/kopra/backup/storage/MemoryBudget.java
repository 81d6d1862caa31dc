package io.kopra.backup.storage;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Bounds the heap of concurrent calls. A call that exceeds the budget runs alone. No call waits for permits while it holds
 * any, so growing reservations cannot deadlock. Thread-safe.
 */
public final class MemoryBudget {
    /** An eighth of the heap. */
    public static final long DEFAULT_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private static final int BYTES_PER_PERMIT = 1 << 10;

    private final int totalPermitCount;
    private final Semaphore permits;

    public MemoryBudget(long budgetBytes) {
        totalPermitCount = Math.clamp(budgetBytes / BYTES_PER_PERMIT, 1, Integer.MAX_VALUE);
        permits = new Semaphore(totalPermitCount, true);
    }

    /** Waits for {@code minBytes}, and releases the reservation when {@code call} ends. */
    public <T> T callWithReservation(long minBytes, Function<Reservation, T> call) {
        Reservation reservation = new Reservation(minBytes);
        try {
            reservation.acquirePermits(countPermits(minBytes));
            return call.apply(reservation);
        } finally {
            reservation.releasePermitsAbove(0);
        }
    }

    private int countPermits(long byteCount) {
        return Math.clamp(Math.ceilDiv(byteCount, BYTES_PER_PERMIT), 0, totalPermitCount);
    }

    /** The memory of one call. One thread uses it. */
    public final class Reservation {
        private final long minBytes;
        private int heldPermitCount;
        private int requiredPermitCount;

        private Reservation(long minBytes) {
            this.minBytes = minBytes;
        }

        /**
         * Runs {@code read}, which passes its total heap size in bytes to its argument before each allocation. If that size
         * is unavailable, the argument throws, and {@code read} is repeated once it is reserved. The last size stays reserved
         * until the next read, before which the caller must drop the result.
         */
        public <T> T executeRead(Function<LongConsumer, T> read) {
            while (true) {
                requiredPermitCount = countPermits(minBytes);
                try {
                    T result = read.apply(this::requireBytes);
                    releasePermitsAbove(requiredPermitCount);
                    return result;
                } catch (MemoryUnavailableException _) {
                    // Doubling bounds the attempts of a read whose size grows in small steps.
                    int permitCount = Math.clamp(2L * heldPermitCount, requiredPermitCount, totalPermitCount);
                    releasePermitsAbove(0);
                    acquirePermits(permitCount);
                }
            }
        }

        private void requireBytes(long totalBytes) {
            requiredPermitCount = countPermits(Math.max(minBytes, totalBytes));
            int missingCount = requiredPermitCount - heldPermitCount;
            if (missingCount <= 0) {
                return;
            }
            // Without a timeout argument, tryAcquire would ignore the semaphore's fairness.
            if (!ConcurrentTasks.callBlocking(() -> permits.tryAcquire(missingCount, 0, TimeUnit.SECONDS))) {
                throw new MemoryUnavailableException();
            }
            heldPermitCount = requiredPermitCount;
        }

        private void acquirePermits(int permitCount) {
            // A fair semaphore would also queue a request for 0 permits.
            if (permitCount > 0) {
                heldPermitCount = ConcurrentTasks.callBlocking(() -> {
                    permits.acquire(permitCount);
                    return permitCount;
                });
            }
        }

        private void releasePermitsAbove(int permitCount) {
            permits.release(heldPermitCount - permitCount);
            heldPermitCount = permitCount;
        }
    }

    /** Unwinds a read, so that its buffers are unreachable while it waits. */
    private static final class MemoryUnavailableException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }
}
