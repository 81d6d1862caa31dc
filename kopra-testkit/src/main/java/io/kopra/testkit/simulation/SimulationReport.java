package io.kopra.testkit.simulation;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The totals of a range of seeds.
 *
 * @param failures ordered by seed; a seed stops at its first violation
 * @param coverage how often the runs reached each named path of the protocol
 */
public record SimulationReport(
        int seedCount, long operationCount, long faultCount, List<Failure> failures, SortedMap<String, Long> coverage) {
    /** A seed that violated {@code check}. */
    public record Failure(long seed, String check, String message) {
        @Override
        public String toString() {
            return "Seed %d violates \"%s\" %s".formatted(seed, check, message);
        }
    }

    static final SimulationReport EMPTY = new SimulationReport(0, 0, 0, List.of(), Collections.emptySortedMap());

    SimulationReport addReport(SimulationReport other) {
        SortedMap<String, Long> totalCoverage = new TreeMap<>(coverage);
        other.coverage.forEach((name, count) -> totalCoverage.merge(name, count, Long::sum));
        return new SimulationReport(
                seedCount + other.seedCount,
                operationCount + other.operationCount,
                faultCount + other.faultCount,
                Stream.concat(failures.stream(), other.failures.stream()).toList(),
                totalCoverage);
    }

    public int getViolationCount() {
        return failures.size();
    }
}
