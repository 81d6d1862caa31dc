package io.kopra.bench;

import io.kopra.bench.report.BenchResult;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Runs one benchmark: loading, warm-up, measured traffic and verification. */
public final class BenchRunner {
    /** Creates a runner, or throws an IllegalArgumentException that names an invalid option. */
    public BenchRunner(WorkloadKind workloadKind, BenchOptions options, ProgressListener listener) {
        options.validateOptions(workloadKind);
    }

    /**
     * Runs the benchmark against the cluster of {@code configFile}.
     *
     * @param siteCutter needed only by {@code outage} without {@code --external-cut}
     */
    @SuppressWarnings("DoNotCallSuggester") // An outline until the workloads land.
    public BenchResult runBenchmark(Path configFile, @Nullable SiteCutter siteCutter)
            throws IOException, InterruptedException {
        throw new IOException("The workloads are not implemented yet");
    }

    /** Ends the traffic within a second; the run then verifies and returns. Thread-safe. */
    public void requestStop() {}
}
