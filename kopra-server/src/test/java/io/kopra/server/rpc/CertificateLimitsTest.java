package io.kopra.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Runs the limits on a model of an event loop that is behind above 70% of its capacity, and is shared equally beyond 100%. */
class CertificateLimitsTest {
    private static final long APPLICATION = 1;
    private static final long JOB = 2;
    private static final long SECOND_JOB = 3;
    private static final int CAPACITY = 10_000;

    private long nowNanos;
    private long busyNanos;
    private final CertificateLimits limits = new CertificateLimits(() -> busyNanos, 0);
    private final Map<Long, Integer> servedCosts = new TreeMap<>();

    @Test
    void jobsShareWhatLeavesTheLoopPrompt() {
        runSeconds(10, Map.of(APPLICATION, 1_000));
        runSeconds(5, Map.of(APPLICATION, 1_000, JOB, 5 * CAPACITY));
        assertThat(servedCosts.get(APPLICATION)).isEqualTo(1_000);
        assertThat(servedCosts.get(JOB)).isBetween(4_000, 6_200);

        runSeconds(5, Map.of(APPLICATION, 1_000, JOB, 5 * CAPACITY, SECOND_JOB, 2 * CAPACITY));
        assertThat(servedCosts.get(JOB)).isEqualTo(servedCosts.get(SECOND_JOB)).isBetween(2_000, 3_100);
        assertThat(limits.isLimited(APPLICATION)).isFalse();
    }

    @Test
    void limitEndsWithTheExcessOrWithTheOtherCertificates() {
        runSeconds(10, Map.of(APPLICATION, 1_000));
        runSeconds(1, Map.of(APPLICATION, 1_000, JOB, 5 * CAPACITY));
        runSeconds(6, Map.of(APPLICATION, 1_000, JOB, 100));
        assertThat(limits.isLimited(JOB)).isFalse();

        runSeconds(1, Map.of(APPLICATION, 1_000, JOB, 5 * CAPACITY));
        assertThat(limits.isLimited(JOB)).isTrue();
        runSeconds(6, Map.of(JOB, 5 * CAPACITY));
        assertThat(servedCosts.get(JOB)).isEqualTo(CAPACITY);
    }

    @Test
    void applicationKeepsTwiceItsUsualRateBesideASmallCertificate() {
        runSeconds(60, Map.of(APPLICATION, 4_500, JOB, 10));
        runSeconds(10, Map.of(APPLICATION, 3 * CAPACITY, JOB, 10));
        runSeconds(1, Map.of(APPLICATION, 9_000, JOB, 10));

        assertThat(servedCosts.get(APPLICATION)).isEqualTo(9_000);
    }

    @Test
    void newApplicationThatFitsTheNodeLosesItsLimit() {
        runSeconds(10, Map.of(JOB, 10));
        runSeconds(5, Map.of(APPLICATION, 3 * CAPACITY, JOB, 10));
        runSeconds(5, Map.of(APPLICATION, 9_000, JOB, 10));
        assertThat(servedCosts.get(APPLICATION)).isLessThan(9_000);

        runSeconds(120, Map.of(APPLICATION, 9_000, JOB, 10));
        assertThat(servedCosts.get(APPLICATION)).isEqualTo(9_000);
    }

    @Test
    void nodeWithoutAHistoryLimitsNobody() {
        runSeconds(30, Map.of(APPLICATION, 3 * CAPACITY, JOB, 10));

        assertThat(limits.isLimited(APPLICATION)).isFalse();
    }

    /** Demands are costs for each period. */
    private void runSeconds(int secondCount, Map<Long, Integer> demands) {
        for (int period = 0; period < 10 * secondCount; period++) {
            nowNanos += CertificateLimits.PERIOD_NANOS;
            servedCosts.clear();
            int freeCost = CAPACITY;
            Map<Long, Integer> allowedCosts = new TreeMap<>(demands);
            allowedCosts.replaceAll((id, demand) -> (int) Math.min(demand, limits.getRate(id) / 10));
            for (Map.Entry<Long, Integer> allowed : allowedCosts.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .toList()) {
                int cost = Math.min(allowed.getValue(), freeCost / (demands.size() - servedCosts.size()));
                servedCosts.put(allowed.getKey(), cost);
                freeCost -= cost;
            }
            boolean isKeepingUp = freeCost >= 0.3 * CAPACITY;
            servedCosts.forEach((id, cost) -> limits.recordRequests(id, cost, isKeepingUp, nowNanos));
            demands.forEach((id, demand) -> {
                if (servedCosts.getOrDefault(id, 0) < demand) {
                    limits.recordExcess(id);
                }
            });
            busyNanos += CertificateLimits.PERIOD_NANOS * (CAPACITY - freeCost) / CAPACITY;
        }
    }
}
