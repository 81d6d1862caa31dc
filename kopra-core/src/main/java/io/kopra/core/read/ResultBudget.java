package io.kopra.core.read;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes that workers have read and the event loop has not yet passed on. A request of a few bytes can read
 * 16 MiB, so the limits on requests do not bound this. Each worker can exceed the limit by one query's result.
 */
final class ResultBudget {
    /** A result up to this size is not counted: the limits on requests bound those. */
    private static final int SMALL_RESULT_BYTES = 8 << 10;

    private final long maxBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    ResultBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** The share of one read. The worker uses it first, and then the event loop. */
    final class Reservation {
        private long reservedBytes;

        /** Throws {@code OVERLOADED} if other reads hold the whole budget. */
        void checkRoom() {
            if (heldBytes.get() - reservedBytes >= maxBytes) {
                releaseBytes();
                throw new KopraException(
                        ErrorCode.OVERLOADED,
                        "The node's unsent read results are at their limit of " + maxBytes + " bytes");
            }
        }

        /** As {@link #checkRoom}, after counting the size of the results so far. */
        void reserveBytes(long resultBytes) {
            if (resultBytes > SMALL_RESULT_BYTES) {
                heldBytes.addAndGet(resultBytes - reservedBytes);
                reservedBytes = resultBytes;
                checkRoom();
            }
        }

        void releaseBytes() {
            if (reservedBytes != 0) {
                heldBytes.addAndGet(-reservedBytes);
                reservedBytes = 0;
            }
        }
    }

    Reservation createReservation() {
        return new Reservation();
    }
}
