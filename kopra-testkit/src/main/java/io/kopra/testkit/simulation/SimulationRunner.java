package io.kopra.testkit.simulation;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs seeds of the deterministic simulator. */
public final class SimulationRunner {
    private static final int SEEDS_PER_PROGRESS_LINE = 1_000;

    /** Seeds are reported in order, so this many per thread may run ahead of a slow one. */
    private static final int MAX_PENDING_SEEDS_PER_THREAD = 64;

    private SimulationRunner() {}

    /**
     * Runs {@code seedCount} consecutive seeds on {@code threadCount} threads.
     *
     * @param onProgress receives, on the calling thread, one line for each failing seed and periodic progress lines
     */
    public static SimulationReport runSeeds(
            long firstSeed, int seedCount, int threadCount, Consumer<String> onProgress) {
        SimulationReport total = SimulationReport.EMPTY;
        Queue<CompletableFuture<SimulationReport>> pendingReports = new ArrayDeque<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            while (total.seedCount() < seedCount) {
                int startedCount = total.seedCount() + pendingReports.size();
                if (startedCount < seedCount && pendingReports.size() / threadCount < MAX_PENDING_SEEDS_PER_THREAD) {
                    long seed = firstSeed + startedCount;
                    pendingReports.add(
                            CompletableFuture.supplyAsync(() -> new Simulation(seed).runSimulation(), executor));
                    continue;
                }
                SimulationReport report = pendingReports.remove().join();
                report.failures().forEach(failure -> onProgress.accept(failure.toString()));
                total = total.addReport(report);
                if (total.seedCount() % SEEDS_PER_PROGRESS_LINE == 0) {
                    onProgress.accept("%d of %d seeds, %d violations"
                            .formatted(total.seedCount(), seedCount, total.getViolationCount()));
                }
            }
        }
        return total;
    }

    /**
     * Runs one seed and passes its configuration, its faults, and the calls, messages and WAL records of {@code
     * groupId} to {@code onLine}. The group id {@code *} selects all traffic.
     */
    public static SimulationReport traceSeed(long seed, String groupId, Consumer<String> onLine) {
        Simulation simulation = new Simulation(seed);
        simulation.getCluster().addObserver(new Trace(simulation.getCluster(), groupId, onLine));
        SimulationReport report = simulation.runSimulation();
        report.failures().forEach(failure -> onLine.accept(failure.toString()));
        return report;
    }
}
