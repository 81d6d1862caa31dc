package io.kopra.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. Rates count the transactions that succeeded during the measured time. Latencies cover those that
 * arrived during it, whenever they completed.
 *
 * @param classes by budget class
 * @param sites by the client's site
 * @param errors the number of failures by error code
 * @param deliveredCount for {@code fanout}, the invitations that receivers applied
 * @param bytesPerWatch for {@code watch}, the growth of the node's heap divided by the number of watches
 */
@JsonPropertyOrder({
    "run",
    "transactions_per_second",
    "commits_per_second",
    "transactions_per_core_second",
    "commits_per_core_second",
    "within_budget_fraction",
    "write_within_budget_fraction",
    "failed_count",
    "p50_ms",
    "p99_ms",
    "is_verified"
})
public record BenchResult(
        RunDescription run,
        double transactionsPerSecond,
        double commitsPerSecond,
        LatencySummary total,
        Map<String, LatencySummary> classes,
        Map<String, LatencySummary> sites,
        Map<String, LatencySummary> operations,
        Map<String, LatencySummary> homeOverheads,
        Map<String, Long> errors,
        CpuUsage cpu,
        Map<String, StageSummary> stages,
        Verification verification,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long deliveredCount,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long bytesPerWatch,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable OutageReport outage,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable InterferenceReport interference,
        List<TimelineSecond> timeline) {

    /**
     * The parameters of a run.
     *
     * @param groupCount of all generators together, as is {@code offeredRatePerSecond}
     * @param startTime when the warm-up started, in ISO 8601
     */
    public record RunDescription(
            String workload,
            String groupPrefix,
            int groupCount,
            double offeredRatePerSecond,
            long seed,
            String startTime,
            double loadSeconds,
            int durationSeconds,
            int generatorIndex,
            int generatorCount) {}

    @JsonProperty
    public double getTransactionsPerCoreSecond() {
        return divideByServerCores(transactionsPerSecond);
    }

    @JsonProperty
    public double getCommitsPerCoreSecond() {
        return divideByServerCores(commitsPerSecond);
    }

    @JsonProperty
    public double getWithinBudgetFraction() {
        return total.computeWithinBudgetFraction();
    }

    /** Returns the share of the budget class {@code write}, which the reads hide in the total, if the run has it. */
    @JsonProperty
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public @Nullable Double getWriteWithinBudgetFraction() {
        LatencySummary writes = classes.get("write");
        return writes == null ? null : writes.computeWithinBudgetFraction();
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public Map<String, PeriodSummary> getOutagePeriods() {
        return outage == null ? Map.of() : PeriodSummary.summarizeOutage(outage, timeline);
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public @Nullable SurgeSummary getSurge() {
        return SurgeSummary.summarizeTimeline(timeline);
    }

    @JsonProperty
    public long getFailedCount() {
        return total.failedCount();
    }

    @JsonProperty
    public double getP50Ms() {
        return total.p50Ms();
    }

    @JsonProperty
    public double getP99Ms() {
        return total.p99Ms();
    }

    @JsonProperty("is_verified")
    public boolean isVerified() {
        return verification.hasPassed();
    }

    private double divideByServerCores(double ratePerSecond) {
        return cpu.serverCores() == 0 ? 0 : ratePerSecond / cpu.serverCores();
    }
}
