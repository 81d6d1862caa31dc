package io.kopra.verify.simulation;

import java.util.List;
import java.util.SortedMap;

/**
 * The totals of a range of seeds.
 *
 * @param failures ordered by seed; a seed stops at its first violation
 * @param coverage how often the runs reached each named path of the protocol
 */
public record SimulationReport(
        int seedCount, long operationCount, long faultCount, List<Failure> failures, SortedMap<String, Long> coverage) {
    /** A seed that violated {@code check}. */
    public record Failure(long seed, String check, String message) {}

    public int getViolationCount() {
        return failures.size();
    }
}
