package io.kopra.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes and latencies of a set of transactions. A failed transaction is over budget, and its latency counts as
 * at least the timeout.
 *
 * @param count all transactions, failed ones included
 * @param histogram a compressed HdrHistogram of microseconds in base 64, if several generators share the run
 */
public record LatencySummary(
        long count,
        long commitCount,
        long failedCount,
        long withinBudgetCount,
        double p50Ms,
        double p99Ms,
        double p999Ms,
        double maxMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String histogram) {

    public double computeWithinBudgetFraction() {
        return count == 0 ? 0 : (double) withinBudgetCount / count;
    }
}
