package io.kopra.bench.report;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text forms of a result and of a second's progress. */
public final class ResultText {
    private final StringBuilder text = new StringBuilder();

    private ResultText() {}

    /** Returns one line, with p50/p99 in ms for each site. */
    public static String formatSecond(TimelineSecond second) {
        ResultText line = new ResultText();
        LatencySummary total = second.total();
        line.appendText(
                "%4d s %7d/s %6.2f%% in budget",
                second.second(), total.count() - total.failedCount(), 100 * total.computeWithinBudgetFraction());
        if (second.writes().count() > 0) {
            line.appendText(" (writes %6.2f%%)", 100 * second.writes().computeWithinBudgetFraction());
        }
        line.appendText("  p50/p99 ms:");
        second.sites().forEach((site, summary) -> {
            if (summary.count() == 0) {
                line.appendText("  %s %6s%5s", site, "-", "");
            } else {
                line.appendText("  %s %5.1f/%-5.0f", site, summary.p50Ms(), summary.p99Ms());
            }
        });
        if (total.failedCount() > 0) {
            line.appendText("  %d failed", total.failedCount());
        }
        if (!second.darkSites().isEmpty()) {
            line.appendText("  dark: %s", String.join(",", second.darkSites()));
        }
        if (second.laggingGroupCount() > 0) {
            line.appendText("  %d lagging", second.laggingGroupCount());
        }
        if (second.oldestMessageAgeSeconds() >= 2) {
            line.appendText("  oldest message %.0f s", second.oldestMessageAgeSeconds());
        }
        return line.text.toString().stripTrailing();
    }

    public static String formatResult(BenchResult result) {
        ResultText report = new ResultText();
        report.appendHeadline(result);
        if (result.run().durationSeconds() > 0) {
            report.appendRates(result);
            report.appendTable("Class", result.classes());
            report.appendTable("Operation", result.operations());
            report.appendTable("Client site", result.sites());
            report.appendTable("Home overhead", result.homeOverheads());
            report.appendStages(result.stages());
            report.appendText("%n");
            report.appendWorkloadFigures(result);
        }
        report.appendVerification(result);
        return report.text.toString().stripTrailing();
    }

    private void appendHeadline(BenchResult result) {
        BenchResult.RunDescription run = result.run();
        appendText(
                "%s: %,d groups with prefix %s, loaded in %.1f s, measured for %d s%n",
                run.workload(), run.groupCount(), run.groupPrefix(), run.loadSeconds(), run.durationSeconds());
    }

    private void appendRates(BenchResult result) {
        Double writeFraction = result.getWriteWithinBudgetFraction();
        appendText(
                "%,.0f transactions/s, %,.0f commits/s, %.2f%% within budget%s, %,d failed%s%n",
                result.transactionsPerSecond(),
                result.commitsPerSecond(),
                100 * result.getWithinBudgetFraction(),
                writeFraction == null ? "" : String.format(Locale.ROOT, " (writes %.2f%%)", 100 * writeFraction),
                result.getFailedCount(),
                result.errors().isEmpty() ? "" : " " + result.errors());
        appendText(
                "%,.0f transactions per server core-second (servers %.2f cores, generator %.2f cores)%n",
                result.getTransactionsPerCoreSecond(),
                result.cpu().serverCores(),
                result.cpu().generatorCores());
        if (!result.cpu().incompleteNodes().isEmpty()) {
            appendText(
                    "CPU time is incomplete for %s%n",
                    String.join(", ", result.cpu().incompleteNodes()));
        }
    }

    private void appendStages(Map<String, StageSummary> stages) {
        appendText(
                "%n%-19s %10s %9s %9s %9s %9s %9s  %s%n",
                "Stage in the nodes", "Count", "Mean ms", "> 4 ms", "> 8 ms", "> 16 ms", "> 64 ms", "Slowest");
        stages.forEach((name, stage) -> appendText(
                "%-19s %,10d %9.2f %8.2f%% %8.2f%% %8.2f%% %8.2f%%  %s%n",
                name,
                stage.count(),
                stage.meanMs(),
                100.0 * stage.over4MsCount() / stage.count(),
                100.0 * stage.over8MsCount() / stage.count(),
                100.0 * stage.over16MsCount() / stage.count(),
                100.0 * stage.over64MsCount() / stage.count(),
                stage.slowestNode()));
    }

    private void appendTable(String heading, Map<String, LatencySummary> summaries) {
        appendText(
                "%n%-18s %11s %11s %9s %9s %9s %9s %9s%n",
                heading, "Count", "Commits", "In budget", "p50 ms", "p99 ms", "p99.9 ms", "Max ms");
        Maps.filterValues(summaries, summary -> summary != null && summary.count() > 0)
                .forEach((name, summary) -> appendText(
                        "%-18s %,11d %,11d %8.2f%% %9.1f %9.1f %9.1f %9.1f%n",
                        name,
                        summary.count(),
                        summary.commitCount(),
                        100 * summary.computeWithinBudgetFraction(),
                        summary.p50Ms(),
                        summary.p99Ms(),
                        summary.p999Ms(),
                        summary.maxMs()));
    }

    private void appendWorkloadFigures(BenchResult result) {
        if (result.deliveredCount() != null) {
            appendText("Delivered invitations: %,d%n", result.deliveredCount());
        }
        if (result.bytesPerWatch() != null) {
            appendText("Heap per watch: %,d bytes%n", result.bytesPerWatch());
        }
        InterferenceReport interference = result.interference();
        if (interference != null) {
            appendText(
                    "Interference by %s: %,.1f a second, %,d failed%n",
                    interference.kind(), interference.completedPerSecond(), interference.failedCount());
        }
        SurgeSummary surge = result.getSurge();
        if (surge != null) {
            appendText(
                    "Surge: %,.0f transactions/s, %,.0f commits/s, %,d failed, %.1f%% of them within 1 s%n",
                    surge.goodputPerSecond(),
                    surge.commitsPerSecond(),
                    surge.failedCount(),
                    100 * surge.promptFailureFraction());
            Integer recoverySeconds = surge.recoverySeconds();
            appendText(
                    "Recovery: %s. Oldest queued message: %.1f s%n",
                    formatSeconds(recoverySeconds == null ? null : recoverySeconds.doubleValue()),
                    surge.maxMessageAgeSeconds());
        }
        OutageReport outage = result.outage();
        if (outage != null) {
            appendText(
                    "%s at %s, healed at %s%n",
                    outage.node() == null ? "Site " + outage.site() + ": cut" : "Node " + outage.node() + ": failed",
                    formatSeconds(outage.cutSecond()),
                    formatSeconds(outage.healSecond()));
            appendText(
                    "Longest stall: %.2f s for its groups, %.2f s for the others%n",
                    outage.stallSeconds(), outage.otherGroupsStallSeconds());
            appendText("Served away from home during the fault: %.1f%%%n", 100 * outage.awayFromHomeFraction());
            outage.nodeCpuRatios().entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .ifPresent(node ->
                            appendText("Largest rise in CPU use: %.2f times, at %s%n", node.getValue(), node.getKey()));
            appendText(
                    "Catch-up: %s, %,d lagging groups, %.2f%% of the traffic within budget%n",
                    formatSeconds(outage.catchUpSeconds()),
                    outage.repairedGroupCount(),
                    100 * outage.duringCatchUp().computeWithinBudgetFraction());
            appendText("Each 10 s after the heal, with the budgets of the outage in standby shards:");
            outage.returnPeriods().forEach(fraction -> appendText(" %.1f%%", 100 * fraction));
            appendText("%nThe same for writes:");
            outage.writeReturnPeriods().forEach(fraction -> appendText(" %.1f%%", 100 * fraction));
            appendText("%n");
            if (outage.node() == null) {
                appendText(
                        "Transactions sent to the isolated site: %,d, of which %,d failed%n",
                        outage.isolatedSite().count(), outage.isolatedSite().failedCount());
            }
            appendPeriods(result.getOutagePeriods());
        }
    }

    private void appendPeriods(Map<String, PeriodSummary> periods) {
        appendText("%n%-18s %11s %11s %9s %9s%n", "Period", "Seconds", "Failed", "In budget", "Writes");
        periods.forEach((name, period) -> appendText(
                "%-18s %,11d %,11d %8.2f%% %8.2f%%%n",
                name,
                period.secondCount(),
                period.failedCount(),
                100 * period.withinBudgetFraction(),
                100 * period.writeWithinBudgetFraction()));
        appendText("%n");
    }

    private void appendVerification(BenchResult result) {
        Verification verification = result.verification();
        appendText(
                "%s: %,d groups, %,d reads, %,d unknown outcomes, %,d unreadable groups, %,d violations%n%s",
                result.isVerified() ? "Verified" : "NOT VERIFIED",
                verification.verifiedGroupCount(),
                verification.checkedReadCount(),
                verification.unknownOutcomeCount(),
                verification.unreadableGroupCount(),
                verification.violationCount(),
                verification.problems().stream()
                        .map(problem -> "  " + problem + "\n")
                        .collect(Collectors.joining()));
    }

    private static String formatSeconds(@Nullable Double seconds) {
        return seconds == null ? "(not observed)" : String.format(Locale.ROOT, "%.1f s", seconds);
    }

    @FormatMethod
    private void appendText(String format, Object... arguments) {
        text.append(String.format(Locale.ROOT, format, arguments));
    }
}
