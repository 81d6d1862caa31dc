package io.kopra.bench.store;

import static com.google.common.base.Preconditions.checkArgument;
import static io.kopra.bench.BenchOptions.checkRange;
import static java.util.Objects.requireNonNullElse;

import io.kopra.bench.WorkloadKind;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of {@code kopra bench-store}, as a picocli mixin. */
public final class StoreBenchOptions {
    /** The stored size of a message of {@code mail-bodies}, relative to one of {@code mail}. */
    private static final int BODIES_SIZE_FACTOR = 32;

    @Parameters(paramLabel = "WORKLOAD", arity = "0..1", description = "mail or mail-bodies. Default: mail.")
    public WorkloadKind workload = WorkloadKind.MAIL;

    @Option(
            names = "--scale",
            paramLabel = "FACTOR",
            description =
                    "Divides the groups, cache, memtable and file size of a node with 1.7 TB and 16 GiB. Default: ${DEFAULT-VALUE}.")
    public int scaleFactor = 4_096;

    @Option(
            names = "--checkpoint-scale",
            paramLabel = "FACTOR",
            description =
                    "The highest divisor of the memtable and the file size. A higher one makes the fixed costs of checkpoints dominate the times. Default: ${DEFAULT-VALUE}.")
    public int maxCheckpointScaleFactor = 256;

    @Option(
            names = "--median-messages",
            paramLabel = "N",
            description = "Median of the loaded mailbox sizes. Default: 1100; mail-bodies: 34.")
    public @Nullable Integer medianMessageCount;

    @Option(
            names = "--real-commit-rate",
            paramLabel = "PER_SECOND",
            description =
                    "Commits of the real node, which set the commits in an erasure period. Default: 2250; mail-bodies: 70.")
    public @Nullable Integer realCommitsPerSecond;

    @Option(
            names = "--min-aging-windows",
            paramLabel = "N",
            description =
                    "Windows of aging without erasure, even if cleaning is steady sooner. A window is 1/12 of the erasure period. Default: ${DEFAULT-VALUE}.")
    public int minAgingWindowCount = 36;

    @Option(
            names = "--max-aging-windows",
            paramLabel = "N",
            description = "Windows after which aging ends, even if cleaning is not steady. Default: ${DEFAULT-VALUE}.")
    public int maxAgingWindowCount = 54;

    @Option(
            names = "--erasure-windows",
            paramLabel = "N",
            description = "Windows with erasure. 0 omits that phase. Default: ${DEFAULT-VALUE}, one period.")
    public int erasureWindowCount = StoreBench.WINDOWS_PER_ERASURE_PERIOD;

    @Option(
            names = "--warmup-windows",
            paramLabel = "N",
            description =
                    "Windows of reads and writes before the CPU time is measured, for the JIT compiler. Default: ${DEFAULT-VALUE}.")
    public int warmupWindowCount = 4;

    @Option(
            names = "--read-delay",
            paramLabel = "MICROSECONDS",
            description =
                    "Added to each page read while commit rates and group reads are timed. Default: ${DEFAULT-VALUE}.")
    public int readDelayMicros = 1_000;

    @Option(
            names = "--sync-delay",
            paramLabel = "MICROSECONDS",
            description = "Duration of each sync while the sustained commit rate is timed. Default: ${DEFAULT-VALUE}.")
    public int syncDelayMicros = 3_000;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of data and traffic. Default: ${DEFAULT-VALUE}.")
    public long seed = 1;

    /** Returns the model, or throws an IllegalArgumentException that names the first invalid option. */
    public ScaleModel createModel() {
        checkArgument(
                workload == WorkloadKind.MAIL || workload == WorkloadKind.MAIL_BODIES,
                "The workload must be mail or mail-bodies, but is %s",
                workload);
        int sizeFactor = workload == WorkloadKind.MAIL ? 1 : BODIES_SIZE_FACTOR;
        ScaleModel model = new ScaleModel(
                workload,
                scaleFactor,
                Math.min(scaleFactor, maxCheckpointScaleFactor),
                requireNonNullElse(medianMessageCount, 1_100 / sizeFactor),
                requireNonNullElse(realCommitsPerSecond, 2_250 / sizeFactor));
        checkRange("--scale", scaleFactor, 1, 4_096);
        checkRange("--checkpoint-scale", maxCheckpointScaleFactor, 1, 4_096);
        checkRange("--median-messages", model.medianMessageCount(), 1, 100_000);
        checkRange("--real-commit-rate", model.realCommitsPerSecond(), 1, 1e6);
        checkRange("--min-aging-windows", minAgingWindowCount, 1, 10_000);
        checkRange("--max-aging-windows", maxAgingWindowCount, minAgingWindowCount, 10_000);
        checkRange("--erasure-windows", erasureWindowCount, 0, 10_000);
        checkRange("--warmup-windows", warmupWindowCount, 0, 10_000);
        checkRange("--read-delay", readDelayMicros, 0, 100_000);
        checkRange("--sync-delay", syncDelayMicros, 0, 100_000);
        return model;
    }
}
