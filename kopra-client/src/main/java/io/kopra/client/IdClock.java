package io.kopra.client;

import io.kopra.api.TransactionId;
import io.kopra.api.proto.Request;
import java.time.Duration;

/**
 * Dates the transaction ids of a client whose wall clock is behind. A group cannot decide an id that is too old, so the
 * loss of that id's response would leave its outcome unknown for good. Thread-safe.
 */
final class IdClock {
    /** A group whose own time is wrong must not date this client's ids forever. */
    private static final long VALIDITY_NANOS = Duration.ofDays(1).toNanos();

    private record Sample(long timeMillis, long receivedNanos) {}

    private volatile Sample sample = new Sample(0, System.nanoTime());

    /** Returns a new id with {@code timeMillis}, which a group has suggested, and dates later ids from there. */
    synchronized TransactionId generateReplacementId(long timeMillis) {
        if (timeMillis > estimateMinTimeMillis()) {
            sample = new Sample(timeMillis, System.nanoTime());
        }
        return TransactionId.generateId(timeMillis);
    }

    /** Replaces an id that the client has just generated, if it is behind the groups' time. */
    Request correctId(Request request) {
        if (!request.hasCommit() || request.getCommit().getIsResend() || sample.timeMillis() == 0) {
            return request;
        }
        long minTimeMillis = estimateMinTimeMillis();
        if (new TransactionId(request.getCommit().getTransactionId()).getCreationTimeMillis() >= minTimeMillis) {
            return request;
        }
        Request.Builder builder = request.toBuilder();
        builder.getCommitBuilder()
                .setTransactionId(TransactionId.generateId(minTimeMillis).bytes());
        return builder.build();
    }

    private long estimateMinTimeMillis() {
        Sample lastSample = sample;
        long ageNanos = System.nanoTime() - lastSample.receivedNanos();
        return ageNanos > VALIDITY_NANOS ? 0 : lastSample.timeMillis() + ageNanos / 1_000_000;
    }
}
