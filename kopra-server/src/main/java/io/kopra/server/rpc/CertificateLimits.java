package io.kopra.server.rpc;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Limits the rate of each certificate that overloads the node while others use it. Fair shares of a saturated event loop prevent
 * the others' failures, but not their delay (journal/admission.md). Rates are in the costs of {@link AdmissionQueue} a second.
 * Used only on the event loop, unless a method says otherwise.
 */
final class CertificateLimits {
    static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();

    /** A limit ends after this time, in case the node could serve all of the demand. Each repetition doubles the time. */
    private static final long MIN_DURATION_NANOS = Duration.ofMinutes(2).toNanos();

    private static final long MAX_DURATION_NANOS = Duration.ofMinutes(8).toNanos();

    /** No new limit follows an expired one for this long, in which the certificate's backlog can drain. */
    private static final long TRIAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** The event loop is congested in a period if it is busier than this, and is behind for over {@link #MAX_LATE_FRACTION} of the requests. */
    private static final double MAX_BUSY_FRACTION = 0.6;

    private static final double MAX_LATE_FRACTION = 0.03;

    /** A certificate's usual rate is a moving average over about this many periods without congestion. */
    private static final int HISTORY_PERIODS = 600;

    /** A node that has just started limits nobody, because it does not know the usual rates. */
    private static final int MIN_HISTORY_PERIODS = 50;

    /** No limit is below this multiple of the usual rate, so an application keeps its own load and that of a failed site. */
    private static final double USUAL_RATE_FACTOR = 2.5;

    // These two are fractions of the certificate's rate before its limit.
    private static final double INITIAL_FRACTION = 0.25;
    private static final double MIN_FRACTION = 0.1;

    private static final double DECREASE_FACTOR = 0.85;
    private static final double INCREASE_FACTOR = 1.02;

    /** Applies while the event loop is idle for over half of the time. */
    private static final double FAST_INCREASE_FACTOR = 1.06;

    /** How long a request, an overload or a wait for the limit counts as recent. */
    private static final long RECENT_NANOS = Duration.ofSeconds(5).toNanos();

    private static final long EXPIRY_NANOS = Duration.ofMinutes(10).toNanos();

    private static final class Usage {
        long periodCost;
        double recentRate;
        double usualRateSum;
        long lastRequestNanos;

        /** The node has not served all of its demand in this period. */
        boolean hasExcess;

        long lastExcessNanos;
        double minRate;
        long limitEndNanos;
        long trialEndNanos;
        long limitDurationNanos = MIN_DURATION_NANOS;

        Usage(long nowNanos) {
            trialEndNanos = nowNanos;
        }
    }

    private final LongSupplier busyNanos;
    private final Map<Long, Usage> usagesById = new HashMap<>();
    private final Set<Long> limitedIds = ConcurrentHashMap.newKeySet();

    /** Each limited certificate gets this rate, or its own minimum. */
    private double sharedRate;

    private double historyWeight;
    private long periodStartNanos;
    private long periodStartBusyNanos;
    private long periodCost;
    private long lateCost;

    /** {@code busyNanos} returns the total time for which the event loop has worked. */
    CertificateLimits(LongSupplier busyNanos, long nowNanos) {
        this.busyNanos = busyNanos;
        periodStartNanos = nowNanos;
    }

    /** Any thread may call this. */
    boolean isLimited(long certificateId) {
        return !limitedIds.isEmpty() && limitedIds.contains(certificateId);
    }

    /** Returns infinity if the certificate has no limit. */
    double getRate(long certificateId) {
        Usage usage = usagesById.get(certificateId);
        return usage != null && isLimited(certificateId)
                ? Math.max(sharedRate, usage.minRate)
                : Double.POSITIVE_INFINITY;
    }

    /** {@code cost} is 0 for refused requests. */
    void recordRequests(long certificateId, int cost, boolean isLoopKeepingUp, long nowNanos) {
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            finishPeriod(nowNanos);
        }
        Usage usage = usagesById.computeIfAbsent(certificateId, _ -> new Usage(nowNanos));
        usage.periodCost += cost;
        usage.lastRequestNanos = nowNanos;
        periodCost += cost;
        lateCost += isLoopKeepingUp ? 0 : cost;
    }

    /** Notes that the node has refused requests of the certificate, or that they wait in a backlog or for their limit. */
    void recordExcess(long certificateId) {
        Usage usage = usagesById.get(certificateId);
        if (usage != null) {
            usage.hasExcess = true;
        }
    }

    private void finishPeriod(long nowNanos) {
        long elapsedNanos = nowNanos - periodStartNanos;
        double busyFraction = (double) (busyNanos.getAsLong() - periodStartBusyNanos) / elapsedNanos;
        boolean isCongested = lateCost > MAX_LATE_FRACTION * periodCost && busyFraction > MAX_BUSY_FRACTION;
        usagesById.values().removeIf(usage -> nowNanos - usage.lastRequestNanos > EXPIRY_NANOS);
        limitedIds.retainAll(usagesById.keySet());
        updateRates(elapsedNanos, isCongested);
        adjustSharedRate(isCongested, busyFraction < 0.5 ? FAST_INCREASE_FACTOR : INCREASE_FACTOR);
        updateLimitedIds(nowNanos);
        periodStartNanos = nowNanos;
        periodStartBusyNanos = busyNanos.getAsLong();
        periodCost = 0;
        lateCost = 0;
    }

    private void updateRates(long elapsedNanos, boolean isCongested) {
        historyWeight += isCongested ? 0 : 1 - historyWeight / HISTORY_PERIODS;
        usagesById.forEach((certificateId, usage) -> {
            double rate = usage.periodCost * 1e9 / elapsedNanos;
            usage.periodCost = 0;
            usage.recentRate += (rate - usage.recentRate) / 2;
            if (!isCongested && !usage.hasExcess && !isLimited(certificateId)) {
                usage.usualRateSum += rate - usage.usualRateSum / HISTORY_PERIODS;
            }
        });
    }

    private void adjustSharedRate(boolean isCongested, double increaseFactor) {
        double minRate = Double.POSITIVE_INFINITY;
        boolean isReached = false;
        for (Map.Entry<Long, Usage> entry : usagesById.entrySet()) {
            if (isLimited(entry.getKey())) {
                minRate = Math.min(minRate, entry.getValue().minRate);
                isReached |= entry.getValue().hasExcess;
            }
        }
        sharedRate = Math.max(minRate, sharedRate * (isCongested ? DECREASE_FACTOR : isReached ? increaseFactor : 1));
    }

    private void updateLimitedIds(long nowNanos) {
        double maxUnlimitedRate = 0;
        int unlimitedCount = 0;
        for (Map.Entry<Long, Usage> entry : usagesById.entrySet()) {
            if (!isLimited(entry.getKey()) && nowNanos - entry.getValue().lastRequestNanos < RECENT_NANOS) {
                maxUnlimitedRate = Math.max(maxUnlimitedRate, entry.getValue().recentRate);
                unlimitedCount++;
            }
        }
        for (Map.Entry<Long, Usage> entry : usagesById.entrySet()) {
            Usage usage = entry.getValue();
            usage.lastExcessNanos = usage.hasExcess ? nowNanos : usage.lastExcessNanos;
            if (isLimited(entry.getKey())) {
                endLimitIfDue(entry.getKey(), usage, unlimitedCount > 0, nowNanos);
            } else if (usage.hasExcess && unlimitedCount > 1 && usage.recentRate == maxUnlimitedRate) {
                startLimitIfUnusual(entry.getKey(), usage, nowNanos);
            }
            usage.hasExcess = false;
        }
    }

    private void startLimitIfUnusual(long certificateId, Usage usage, long nowNanos) {
        double reservedRate = USUAL_RATE_FACTOR * usage.usualRateSum / historyWeight;
        if (historyWeight >= MIN_HISTORY_PERIODS
                && usage.recentRate > reservedRate
                && nowNanos - usage.trialEndNanos >= 0) {
            usage.minRate = Math.max(reservedRate, MIN_FRACTION * usage.recentRate);
            usage.limitEndNanos = nowNanos + usage.limitDurationNanos;
            sharedRate = limitedIds.isEmpty() ? INITIAL_FRACTION * usage.recentRate : sharedRate;
            limitedIds.add(certificateId);
        }
    }

    private void endLimitIfDue(long certificateId, Usage usage, boolean hasOtherCertificates, long nowNanos) {
        boolean isExpired = nowNanos - usage.limitEndNanos >= 0;
        if (isExpired || !hasOtherCertificates || nowNanos - usage.lastExcessNanos > RECENT_NANOS) {
            limitedIds.remove(certificateId);
            usage.trialEndNanos = nowNanos + (isExpired ? TRIAL_NANOS : 0);
            usage.limitDurationNanos =
                    isExpired ? Math.min(2 * usage.limitDurationNanos, MAX_DURATION_NANOS) : MIN_DURATION_NANOS;
        }
    }
}
