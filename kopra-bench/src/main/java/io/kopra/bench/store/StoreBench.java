package io.kopra.bench.store;

import io.kopra.bench.BenchOptions;
import io.kopra.bench.ProgressListener;
import io.kopra.bench.measure.ClusterMonitor;
import io.kopra.bench.measure.Findings;
import io.kopra.bench.measure.Recorder;
import io.kopra.bench.measure.RoundTrips;
import io.kopra.bench.measure.Topology;
import io.kopra.bench.store.ModelNode.DiskDelay;
import io.kopra.bench.store.ModelNode.Mode;
import io.kopra.bench.store.StoreCosts.ColdReads;
import io.kopra.bench.store.StoreCosts.CommitRates;
import io.kopra.bench.store.StoreCosts.GroupRead;
import io.kopra.bench.workload.GroupSet;
import io.kopra.bench.workload.GroupSweeper;
import io.kopra.bench.workload.Homes;
import io.kopra.bench.workload.MailWorkload;
import io.kopra.bench.workload.RunContext;
import io.kopra.bench.workload.Sites;
import io.kopra.bench.workload.Traffic;
import io.kopra.bench.workload.Workload;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Loads a scale model, ages it until cleaning is steady, and then through an erasure period. It measures after each phase. */
public final class StoreBench {
    static final int WINDOWS_PER_ERASURE_PERIOD = 12;

    /** A timed measurement has this fraction of a window's commits. */
    private static final int MEASUREMENTS_PER_WINDOW = 4;

    /** Groups that were loaded together fold together, so two windows can agree while the cost still rises. */
    private static final int STEADY_WINDOW_COUNT = 3;

    private static final int LOAD_CONCURRENCY = 8;
    private static final int TIMEOUT_SECONDS = 60;

    private final StoreBenchOptions options;
    private final ModelNode node;
    private final MailWorkload workload;
    private final ModelTraffic traffic;
    private final ReadProbes probes;
    private final Findings findings;
    private final Consumer<String> progressPrinter;
    private final Duration windowTime;

    private StoreBench(
            StoreBenchOptions options,
            ModelNode node,
            RunContext context,
            AdminClient admin,
            Consumer<String> progressPrinter) {
        this.options = options;
        this.node = node;
        this.workload = (MailWorkload) Workload.createWorkload(options.workload, context);
        // The age is part of the seed, so that a reused directory gets new traffic.
        this.traffic = new ModelTraffic(
                options.createModel(),
                node,
                workload,
                context.traffic().getRecorder(),
                new SplittableRandom(options.seed + node.getAge().toMillis()));
        this.probes = new ReadProbes(node, traffic, context.groups(), admin);
        this.findings = context.traffic().getFindings();
        this.progressPrinter = progressPrinter;
        this.windowTime = node.getErasurePeriod().dividedBy(WINDOWS_PER_ERASURE_PERIOD);
    }

    /** Starts {@code node}, and leaves it running. */
    public static StoreBenchResult runBenchmark(
            StoreBenchOptions options, ModelNode node, ProgressListener listener, Consumer<String> progressPrinter)
            throws IOException, InterruptedException {
        ScaleModel model = options.createModel();
        BenchOptions workloadOptions = new BenchOptions();
        workloadOptions.seed = options.seed;
        workloadOptions.timeoutSeconds = TIMEOUT_SECONDS;
        workloadOptions.medianMessageCount = model.medianMessageCount();
        workloadOptions.reusesGroups = node.isLoaded();
        node.restartNode(node.isLoaded() ? Mode.WITHOUT_ERASURE : Mode.LOADING);

        List<String> siteNames = List.of(ModelNode.SITE_NAME);
        ClientConfig config = createClientConfig(node);
        Findings findings = new Findings();
        try (ClusterMonitor monitor = new ClusterMonitor(config);
                AdminClient admin = new AdminClient(config);
                Sites sites = new Sites(config, siteNames, workloadOptions.getTimeout(), 1)) {
            RunContext context = new RunContext(
                    workloadOptions,
                    new GroupSet("mailbox-", 0, model.getGroupCount(), new Homes.Even(1)),
                    new GroupSweeper(LOAD_CONCURRENCY, listener, findings, () -> false),
                    new Traffic(
                            sites,
                            new Recorder(siteNames, workloadOptions.getTimeout(), false),
                            findings,
                            new Topology(RoundTrips.fromStatuses(siteNames, List.of()), 0)),
                    monitor.connectToCluster(),
                    monitor);
            return new StoreBench(options, node, context, admin, progressPrinter).runPhases();
        }
    }

    public static ClientConfig createClientConfig(ModelNode node) {
        return new ClientConfig(
                ModelNode.SITE_NAME, Map.of(ModelNode.SITE_NAME, List.of(node.getAddress())), null, Map.of());
    }

    private StoreBenchResult runPhases() throws IOException, InterruptedException {
        workload.loadGroups();
        if (!node.isLoaded()) {
            node.restartNode(Mode.WITHOUT_ERASURE);
        }
        List<TrafficWindow> windows = new ArrayList<>();
        boolean isSteady = false;
        while (windows.size() < (isSteady ? options.minAgingWindowCount : options.maxAgingWindowCount)) {
            TrafficWindow window = reportWindow(traffic.runWrites("Aging", windowTime));
            windows.add(window);
            isSteady = windows.size() >= STEADY_WINDOW_COUNT
                    && windows.reversed().stream()
                            .limit(STEADY_WINDOW_COUNT)
                            .allMatch(other -> other.isSteadyWith(window));
        }
        StoreCosts withoutErasure =
                measureCosts(Mode.WITHOUT_ERASURE, windows, Math.max(0, windows.size() - STEADY_WINDOW_COUNT), 0);
        StoreCosts withErasure = options.erasureWindowCount == 0 ? null : runErasurePhase();
        return new StoreBenchResult(
                options.createModel(),
                new DiskDelay(options.readDelayMicros, options.syncDelayMicros),
                isSteady,
                withoutErasure,
                withErasure,
                findings.createVerification());
    }

    private StoreCosts runErasurePhase() throws IOException, InterruptedException {
        node.restartNode(Mode.WITH_ERASURE);
        Duration timeToFirstExpiry = node.getErasurePeriod().minus(node.getAge());
        if (timeToFirstExpiry.isPositive()) {
            node.advanceClock(timeToFirstExpiry);
        }
        List<TrafficWindow> windows = new ArrayList<>();
        // Aging has left all files overdue, so the store first rewrites them at full speed.
        int catchUpWindowCount = Math.min(options.erasureWindowCount, WINDOWS_PER_ERASURE_PERIOD) * 3 / 4;
        while (windows.size() < catchUpWindowCount) {
            windows.add(reportWindow(traffic.runWrites("Catching up", windowTime)));
        }
        Map<String, Long> initialSizesByName = node.listFileSizes();
        while (windows.size() < catchUpWindowCount + options.erasureWindowCount) {
            windows.add(reportWindow(traffic.runWrites("Erasing", windowTime)));
        }
        return measureCosts(
                Mode.WITH_ERASURE,
                windows,
                catchUpWindowCount,
                computeOverdueBytes(initialSizesByName, node.listFileSizes().keySet(), options.erasureWindowCount));
    }

    /** One period must delete every initial file. Returns how far the deleted bytes are below the share of {@code windowCount}. */
    static double computeOverdueBytes(Map<String, Long> initialSizesByName, Set<String> finalNames, int windowCount) {
        double dueFraction = Math.min(1, (double) windowCount / WINDOWS_PER_ERASURE_PERIOD);
        return Math.max(
                0,
                initialSizesByName.entrySet().stream()
                        .mapToDouble(
                                file -> file.getValue() * (dueFraction - (finalNames.contains(file.getKey()) ? 0 : 1)))
                        .sum());
    }

    /** Takes the costs of a commit from the {@code windows} from {@code firstMeasuredIndex} on, and measures the others. */
    private StoreCosts measureCosts(Mode mode, List<TrafficWindow> windows, int firstMeasuredIndex, double overdueBytes)
            throws IOException, InterruptedException {
        List<TrafficWindow> measured = windows.subList(firstMeasuredIndex, windows.size());
        Duration measurementTime = windowTime.dividedBy(MEASUREMENTS_PER_WINDOW);
        // The times precede the restart, after which the JIT compiler takes a third of the CPU time for a minute.
        for (int index = 0; index < options.warmupWindowCount; index++) {
            reportWindow(traffic.runReadsAndWrites("Warm-up", windowTime));
        }
        TrafficWindow mixed = reportWindow(traffic.runReadsAndWrites("Reads and writes", windowTime));
        TrafficWindow withoutDelay = reportWindow(traffic.runWrites("No delay", measurementTime));
        node.setDiskDelay(new DiskDelay(options.readDelayMicros, 0));
        TrafficWindow withReadDelay = reportWindow(traffic.runWrites("Read delay", measurementTime));
        node.setDiskDelay(new DiskDelay(options.readDelayMicros, options.syncDelayMicros));
        TrafficWindow withBothDelays = reportWindow(traffic.runWrites("Read and sync delay", measurementTime));
        // The few busy mailboxes of a model evaluate their commits serially, so their own reads limit the rates above.
        node.setDiskDelay(new DiskDelay(0, options.readDelayMicros, options.syncDelayMicros));
        TrafficWindow withCheckpointDelays =
                reportWindow(traffic.runWrites("Checkpoint read and sync delay", windowTime));
        node.setDiskDelay(DiskDelay.NONE);

        node.restartNode(mode);
        long fileBytes = withCheckpointDelays.fileBytes();
        ColdReads coldReads = probes.measureColdReads();
        long[] rowBytesByGroup = probes.measureRowBytes();
        GroupRead groupRead = probes.measureGroupRead(rowBytesByGroup, options.readDelayMicros);
        workload.verifyGroups();

        double overdueBytesPerCommit = overdueBytes
                / measured.stream().mapToLong(TrafficWindow::commitCount).sum();
        return new StoreCosts(
                computeMean(measured, TrafficWindow::pageBytesPerCommit) + overdueBytesPerCommit,
                overdueBytesPerCommit,
                computeMean(measured, TrafficWindow::indexBytesPerCommit),
                computeMean(measured, TrafficWindow::checkpointReadsPerCommit),
                coldReads,
                mixed.cpuMicrosPerTransaction(),
                mixed.requestReadsPerTransaction(),
                new CommitRates(
                        withBothDelays.getCommitsPerSecond(),
                        withReadDelay.getCommitsPerSecond(),
                        withCheckpointDelays.getCommitsPerSecond(),
                        withoutDelay.getCommitsPerSecond()),
                groupRead,
                (double) fileBytes / Arrays.stream(rowBytesByGroup).sum(),
                Stream.concat(
                                windows.stream(),
                                Stream.of(mixed, withoutDelay, withReadDelay, withBothDelays, withCheckpointDelays))
                        .toList());
    }

    private TrafficWindow reportWindow(TrafficWindow window) {
        progressPrinter.accept(StoreBenchText.formatWindow(window));
        return window;
    }

    private static double computeMean(List<TrafficWindow> windows, ToDoubleFunction<TrafficWindow> getValue) {
        return windows.stream().mapToDouble(getValue).average().orElseThrow();
    }
}
