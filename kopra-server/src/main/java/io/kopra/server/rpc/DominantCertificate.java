package io.kopra.server.rpc;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Finds the certificate that causes most of a busy event loop's load while others use it too (journal/admission.md). */
final class DominantCertificate {
    private static final long NO_CERTIFICATE = -1;
    private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();
    private static final int MIN_LATE_PERCENT = 3;

    private final Map<Long, Long> costsByCertificateId = new HashMap<>();
    private long periodStartNanos;
    private long totalCost;
    private long lateCost;
    private volatile long dominantId = NO_CERTIFICATE;

    /** Called on the event loop for each batch of a client's requests. */
    void recordBatch(long certificateId, long cost, boolean isLoopKeepingUp, long nowNanos) {
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            finishPeriod();
        }
        costsByCertificateId.merge(certificateId, cost, Long::sum);
        totalCost += cost;
        lateCost += isLoopKeepingUp ? 0 : cost;
    }

    /** Any thread may call this. */
    boolean isDominant(long certificateId) {
        return certificateId == dominantId;
    }

    private void finishPeriod() {
        boolean isContended = costsByCertificateId.size() > 1 && lateCost * 100 >= totalCost * MIN_LATE_PERCENT;
        dominantId = costsByCertificateId.entrySet().stream()
                .filter(cost -> isContended && 2 * cost.getValue() > totalCost)
                .mapToLong(Map.Entry::getKey)
                .findAny()
                .orElse(NO_CERTIFICATE);
        costsByCertificateId.clear();
        totalCost = 0;
        lateCost = 0;
    }
}
