package io.kopra.bench.report;

/** The heavy requests of {@code --interference}, over the warm-up and the measured time. */
public record InterferenceReport(String kind, double completedPerSecond, long failedCount) {}
