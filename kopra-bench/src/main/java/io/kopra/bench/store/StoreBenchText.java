package io.kopra.bench.store;

import java.util.Locale;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The text form of a result. */
public record StoreBenchText(StoreBenchResult result) {
    public String formatResult() {
        Stream<String> lines = Stream.of(
                "%-52s%16s%16s"
                        .formatted(
                                result.model().workload() + " at 1/"
                                        + result.model().scaleFactor(),
                                "Without erasure",
                                result.withErasure() == null ? "" : "With erasure"),
                formatRow("Page KB written for each commit", costs -> costs.pageBytesPerCommit() / 1e3),
                formatRow("  of which charged for overdue files", costs -> costs.overdueBytesPerCommit() / 1e3),
                formatRow("Index KB written for each commit", costs -> costs.indexBytesPerCommit() / 1e3),
                formatRow("Checkpoint reads for each commit", StoreCosts::checkpointReadsPerCommit),
                formatRow(
                        "Serial read steps of a cold list",
                        costs -> costs.coldReads().list().stepCount()),
                formatRow("  of a cold body", costs -> costs.coldReads().body().stepCount()),
                formatRow(
                        "  of a cold change list",
                        costs -> costs.coldReads().changes().stepCount()),
                formatRow("CPU microseconds for each transaction", StoreCosts::cpuMicrosPerTransaction),
                formatRow(
                        "Commits a second with read and sync delay",
                        costs -> costs.commitsPerSecond().withReadAndSyncDelay()),
                formatRow(
                        "  with read delay alone",
                        costs -> costs.commitsPerSecond().withReadDelay()),
                formatRow(
                        "  with both, but none for the reads of requests",
                        costs -> costs.commitsPerSecond().withCheckpointReadAndSyncDelay()),
                formatRow("  without delay", costs -> costs.commitsPerSecond().withoutDelay()),
                formatRow(
                        "Seconds to read a 2 GB group, extrapolated",
                        costs -> costs.groupRead().extrapolatedSeconds()),
                formatRow("File bytes for each byte of rows", StoreCosts::fileBytesPerRowByte),
                result.isCleaningSteady()
                        ? "Cleaning was steady."
                        : "Cleaning was not steady: raise --max-aging-windows.",
                "Checked %,d reads and made %,d checks of whole groups: %,d violations"
                        .formatted(
                                result.verification().checkedReadCount(),
                                result.verification().verifiedGroupCount(),
                                result.verification().violationCount()));
        return Stream.concat(lines, result.verification().problems().stream()).collect(Collectors.joining("\n"));
    }

    static String formatWindow(TrafficWindow window) {
        return String.format(
                Locale.ROOT,
                "%s: day %.1f, %,d MB, %.1f%% garbage, %,.0f commits/s, %.0f%% stalled; for each commit %.2f KB of pages, %.2f checkpoint reads; for each transaction %.2f reads, %.0f microseconds",
                window.label(),
                window.ageDays(),
                window.fileBytes() / 1_000_000,
                100.0 * window.garbageBytes() / window.fileBytes(),
                window.getCommitsPerSecond(),
                100 * window.stalledFraction(),
                window.pageBytesPerCommit() / 1e3,
                window.checkpointReadsPerCommit(),
                window.requestReadsPerTransaction(),
                window.cpuMicrosPerTransaction());
    }

    private String formatRow(String label, ToDoubleFunction<StoreCosts> getValue) {
        return Stream.of(result.withoutErasure(), result.withErasure())
                .filter(Objects::nonNull)
                .map(costs -> String.format(Locale.ROOT, "%,16.2f", getValue.applyAsDouble(costs)))
                .collect(Collectors.joining("", "%-52s".formatted(label), ""));
    }
}
