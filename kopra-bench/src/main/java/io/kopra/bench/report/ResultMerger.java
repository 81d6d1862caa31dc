package io.kopra.bench.report;

import io.kopra.bench.report.BenchResult.RunDescription;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges the results of the generators of one run. Figures of the servers come from generator 0 alone. */
public final class ResultMerger {
    private ResultMerger() {}

    /** Throws an IllegalArgumentException unless {@code results} has one result of each generator of one run. */
    public static BenchResult mergeResults(List<BenchResult> results) {
        List<BenchResult> parts = results.stream()
                .sorted(Comparator.comparingInt(result -> result.run().generatorIndex()))
                .toList();
        checkSameRun(mapItems(parts, BenchResult::run));
        BenchResult first = parts.getFirst();
        if (parts.size() == 1) {
            return first;
        }
        Map<String, Long> errors = new TreeMap<>();
        parts.forEach(part -> part.errors().forEach((code, count) -> errors.merge(code, count, Long::sum)));
        CpuUsage cpu = first.cpu();
        return new BenchResult(
                first.run(),
                sumDoubles(parts, BenchResult::transactionsPerSecond),
                sumDoubles(parts, BenchResult::commitsPerSecond),
                mergeSummaries(parts, BenchResult::total),
                mergeTables(parts, BenchResult::classes),
                mergeTables(parts, BenchResult::sites),
                mergeTables(parts, BenchResult::operations),
                mergeTables(parts, BenchResult::homeOverheads),
                errors,
                new CpuUsage(
                        cpu.serverCoreSeconds(),
                        cpu.serverCores(),
                        cpu.nodeCores(),
                        cpu.incompleteNodes(),
                        sumDoubles(parts, part -> part.cpu().generatorCores())),
                first.stages(),
                mergeVerifications(mapItems(parts, BenchResult::verification)),
                null,
                null,
                mergeOutages(parts.stream()
                        .map(BenchResult::outage)
                        .filter(Objects::nonNull)
                        .toList()),
                first.interference(),
                IntStream.range(0, first.timeline().size())
                        .mapToObj(index -> mergeSeconds(
                                mapItems(parts, part -> part.timeline().get(index))))
                        .toList());
    }

    private static void checkSameRun(List<RunDescription> runs) {
        List<String> descriptions = runs.stream()
                .map(run -> "%s from %s for %d s".formatted(run.workload(), run.startTime(), run.durationSeconds()))
                .distinct()
                .toList();
        if (descriptions.size() != 1) {
            throw new IllegalArgumentException("Expected the results of one run, but got " + descriptions);
        }
        int generatorCount = runs.getFirst().generatorCount();
        List<Integer> indexes = mapItems(runs, RunDescription::generatorIndex);
        if (!indexes.equals(IntStream.range(0, generatorCount).boxed().toList())) {
            throw new IllegalArgumentException("Expected one result of each of %d generators, but got indexes %s"
                    .formatted(generatorCount, indexes));
        }
    }

    private static TimelineSecond mergeSeconds(List<TimelineSecond> parts) {
        TimelineSecond first = parts.getFirst();
        return new TimelineSecond(
                first.second(),
                mergeSummaries(parts, TimelineSecond::total),
                mergeSummaries(parts, TimelineSecond::writes),
                mergeTables(parts, TimelineSecond::sites),
                first.darkSites(),
                first.laggingGroupCount(),
                first.serverCores(),
                first.inSurge(),
                sumLongs(parts, TimelineSecond::slowFailureCount),
                first.oldestMessageAgeSeconds());
    }

    private static Verification mergeVerifications(List<Verification> parts) {
        return new Verification(
                sumLongs(parts, Verification::verifiedGroupCount),
                sumLongs(parts, Verification::unreadableGroupCount),
                sumLongs(parts, Verification::checkedReadCount),
                sumLongs(parts, Verification::unknownOutcomeCount),
                sumLongs(parts, Verification::violationCount),
                parts.stream().flatMap(part -> part.problems().stream()).toList());
    }

    private static @Nullable OutageReport mergeOutages(List<OutageReport> parts) {
        if (parts.isEmpty()) {
            return null;
        }
        OutageReport first = parts.getFirst();
        return new OutageReport(
                first.site(),
                first.node(),
                first.cutSecond(),
                first.healSecond(),
                parts.stream().mapToDouble(OutageReport::stallSeconds).max().orElseThrow(),
                parts.stream()
                        .mapToDouble(OutageReport::otherGroupsStallSeconds)
                        .max()
                        .orElseThrow(),
                parts.stream()
                        .mapToDouble(OutageReport::awayFromHomeFraction)
                        .average()
                        .orElseThrow(),
                first.nodeCpuRatios(),
                first.peakLaggingGroupCount(),
                first.repairedGroupCount(),
                first.catchUpSeconds(),
                mergeSummaries(parts, OutageReport::duringCatchUp),
                mergeSummaries(parts, OutageReport::isolatedSite),
                averagePeriods(mapItems(parts, OutageReport::returnPeriods)),
                averagePeriods(mapItems(parts, OutageReport::writeReturnPeriods)));
    }

    private static List<Double> averagePeriods(List<List<Double>> parts) {
        return IntStream.range(0, parts.stream().mapToInt(List::size).min().orElseThrow())
                .mapToObj(index -> parts.stream()
                        .mapToDouble(part -> part.get(index))
                        .average()
                        .orElseThrow())
                .toList();
    }

    private static <T> LatencySummary mergeSummaries(List<T> parts, Function<T, LatencySummary> getSummary) {
        LatencyCounter counter = new LatencyCounter();
        parts.forEach(part -> counter.addSummary(getSummary.apply(part)));
        return counter.createSummary(false);
    }

    private static <T> Map<String, LatencySummary> mergeTables(
            List<T> parts, Function<T, Map<String, LatencySummary>> getTable) {
        Map<String, LatencyCounter> counters = new LinkedHashMap<>();
        for (T part : parts) {
            getTable.apply(part)
                    .forEach((name, summary) -> counters.computeIfAbsent(name, _ -> new LatencyCounter())
                            .addSummary(summary));
        }
        Map<String, LatencySummary> table = new LinkedHashMap<>();
        counters.forEach((name, counter) -> table.put(name, counter.createSummary(false)));
        return table;
    }

    private static <T, R> List<R> mapItems(List<T> items, Function<T, R> function) {
        return items.stream().map(function).toList();
    }

    private static <T> long sumLongs(List<T> items, ToLongFunction<T> getValue) {
        return items.stream().mapToLong(getValue).sum();
    }

    private static <T> double sumDoubles(List<T> items, ToDoubleFunction<T> getValue) {
        return items.stream().mapToDouble(getValue).sum();
    }
}
