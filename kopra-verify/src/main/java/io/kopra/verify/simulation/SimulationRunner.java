package io.kopra.verify.simulation;

import java.util.function.Consumer;

/** Runs seeds of the deterministic simulator. */
@SuppressWarnings("DoNotCallSuggester")
public final class SimulationRunner {
    private SimulationRunner() {}

    /**
     * Runs {@code seedCount} consecutive seeds on {@code threadCount} threads.
     *
     * @param onProgress receives, on the calling thread, one line for each failing seed and periodic progress lines
     */
    public static SimulationReport runSeeds(
            long firstSeed, int seedCount, int threadCount, Consumer<String> onProgress) {
        throw new UnsupportedOperationException();
    }

    /**
     * Runs one seed and passes its configuration, its faults, and the calls, messages and WAL records of {@code
     * groupId} to {@code onLine}.
     */
    public static SimulationReport traceSeed(long seed, String groupId, Consumer<String> onLine) {
        throw new UnsupportedOperationException();
    }
}
