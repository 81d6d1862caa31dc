package io.kopra.server.rpc;

import io.kopra.server.reactor.Priority;
import io.kopra.server.reactor.Reactor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Holds the batches of the certificates that have a limit, and starts them at its rate. Used only on the event loop. */
final class LimitedBatches {
    /** The same wait as in any lasting overload, for which the clients' windows are tuned. */
    private static final long MAX_WAIT_NANOS = Duration.ofMillis(250).toNanos();

    private static final long TICK_NANOS = Duration.ofMillis(2).toNanos();

    /** A late tick earns no more credit than this. */
    private static final long MAX_CREDIT_NANOS = 2 * TICK_NANOS;

    private record HeldBatch(int cost, long arrivalNanos, AdmissionQueue.Batch batch) {}

    private static final class Bucket {
        final Queue<HeldBatch> batches = new ArrayDeque<>();
        double credit;
    }

    private final Reactor reactor;
    private final CertificateLimits limits;
    private final Map<Long, Bucket> bucketsByCertificateId = new HashMap<>();
    private boolean isTickScheduled;
    private long tickNanos;

    LimitedBatches(Reactor reactor, CertificateLimits limits) {
        this.reactor = reactor;
        this.limits = limits;
    }

    void holdBatch(long certificateId, int cost, long arrivalNanos, AdmissionQueue.Batch batch) {
        bucketsByCertificateId
                .computeIfAbsent(certificateId, _ -> new Bucket())
                .batches
                .add(new HeldBatch(cost, arrivalNanos, batch));
        scheduleTick();
    }

    private void scheduleTick() {
        if (!isTickScheduled) {
            isTickScheduled = true;
            tickNanos = System.nanoTime();
            var _ = reactor.getEventLoop()
                    .schedule(
                            () -> reactor.submitEvent(Priority.CLIENT, this::runTick),
                            TICK_NANOS,
                            TimeUnit.NANOSECONDS);
        }
    }

    private void runTick() {
        long nowNanos = System.nanoTime();
        double elapsedSeconds = Math.min(nowNanos - tickNanos, MAX_CREDIT_NANOS) / 1e9;
        Map.copyOf(bucketsByCertificateId).forEach((certificateId, bucket) -> {
            bucket.credit += limits.getRate(certificateId) * elapsedSeconds;
            releaseBatches(certificateId, bucket, nowNanos);
        });
        isTickScheduled = false;
        if (!bucketsByCertificateId.isEmpty()) {
            scheduleTick();
            tickNanos = nowNanos;
        }
    }

    private void releaseBatches(long certificateId, Bucket bucket, long nowNanos) {
        for (HeldBatch held; (held = bucket.batches.peek()) != null; ) {
            long waitNanos = nowNanos - held.arrivalNanos();
            boolean isAdmitted = waitNanos < MAX_WAIT_NANOS;
            if (isAdmitted && bucket.credit <= 0) {
                limits.recordExcess(certificateId);
                return;
            }
            bucket.batches.remove();
            bucket.credit -= isAdmitted ? held.cost() : 0;
            held.batch().finishWait(waitNanos, isAdmitted);
        }
        if (bucket.credit > 0) {
            bucketsByCertificateId.remove(certificateId);
        }
    }
}
