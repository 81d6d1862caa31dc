package io.kopra.bench;

import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.bench.interference.Interference;
import io.kopra.bench.measure.ClusterMonitor;
import io.kopra.bench.measure.Findings;
import io.kopra.bench.measure.Recorder;
import io.kopra.bench.measure.RoundTrips;
import io.kopra.bench.measure.Topology;
import io.kopra.bench.report.BenchResult;
import io.kopra.bench.report.BenchResult.RunDescription;
import io.kopra.bench.report.InterferenceReport;
import io.kopra.bench.workload.GroupSet;
import io.kopra.bench.workload.GroupSweeper;
import io.kopra.bench.workload.Homes;
import io.kopra.bench.workload.RunContext;
import io.kopra.bench.workload.Sites;
import io.kopra.bench.workload.Traffic;
import io.kopra.bench.workload.Workload;
import io.kopra.client.ClientConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Runs one benchmark: loading, warm-up, measured traffic and verification. */
public final class BenchRunner {
    private final WorkloadKind kind;
    private final BenchOptions options;
    private final ProgressListener listener;
    private final Findings findings = new Findings();
    private volatile boolean isStopRequested;

    /** Creates a runner, or throws an IllegalArgumentException that names an invalid option. */
    public BenchRunner(WorkloadKind kind, BenchOptions options, ProgressListener listener) {
        options.validateOptions(kind);
        this.kind = kind;
        this.options = options;
        this.listener = listener;
    }

    /**
     * Runs the benchmark against the cluster of {@code configFile}.
     *
     * @param outageControl needed only by {@code outage} without {@code --external-cut}
     * @throws IllegalArgumentException if an option does not fit the cluster
     * @throws io.kopra.api.KopraException if a group cannot be loaded
     */
    public BenchResult runBenchmark(Path configFile, @Nullable OutageControl outageControl)
            throws IOException, InterruptedException {
        ClientConfig config = ClientConfig.loadFile(configFile);
        try (ClusterMonitor monitor = new ClusterMonitor(config)) {
            ShardMap shardMap = monitor.connectToCluster();
            List<String> siteNames =
                    shardMap.getSitesList().stream().map(Site::getName).toList();
            RoundTrips roundTrips = options.roundTrips.equals("measured")
                    ? RoundTrips.fromStatuses(siteNames, monitor.getSnapshot().statuses())
                    : RoundTrips.parseList(siteNames, options.roundTrips);
            Recorder recorder = new Recorder(siteNames, options.getTimeout(), options.generatorCount > 1);
            String groupPrefix = chooseGroupPrefix();
            try (Sites sites = new Sites(config, siteNames, options.getTimeout(), options.getConnectionCount(kind));
                    Interference interference = options.interference != null && options.generatorIndex == 0
                            ? new Interference(
                                    options.interference,
                                    options.interferenceConfigFile == null
                                            ? config
                                            : ClientConfig.loadFile(options.interferenceConfigFile),
                                    groupPrefix,
                                    findings)
                            : null;
                    OutageDriver outage = kind == WorkloadKind.OUTAGE
                            ? new OutageDriver(options, outageControl, shardMap, recorder, findings)
                            : null) {
                RunContext context = new RunContext(
                        options,
                        GroupSet.createShare(
                                groupPrefix,
                                options.getGroupCount(kind),
                                options.generatorIndex,
                                options.generatorCount,
                                Homes.createDistribution(siteNames, options.largeSite, options.largeSiteShare)),
                        new GroupSweeper(options.getLoadConcurrency(kind), listener, findings, () -> isStopRequested),
                        new Traffic(sites, recorder, findings, new Topology(roundTrips, 0)),
                        shardMap,
                        monitor);
                return runWorkload(
                        context,
                        new TrafficPhase(context, roundTrips, outage, listener, () -> isStopRequested),
                        interference);
            }
        }
    }

    /** Ends the load or the traffic within about a second; the run then verifies and returns. Thread-safe. */
    public void requestStop() {
        isStopRequested = true;
    }

    private BenchResult runWorkload(RunContext context, TrafficPhase phase, @Nullable Interference interference)
            throws IOException, InterruptedException {
        Workload workload = Workload.createWorkload(kind, context);
        Instant loadStartTime = Instant.now();
        workload.loadGroups();
        if (interference != null) {
            interference.loadGroups();
            interference.startRequests(options.interferenceRate);
        }
        Instant loadEndTime = Instant.now();
        Instant startTime = options.startTime == null ? loadEndTime : options.startTime;
        if (loadEndTime.isAfter(startTime.plusSeconds(options.warmupSeconds))) {
            throw new IllegalArgumentException(
                    "Loading ended at %s, after the warm-up from --start-time %s".formatted(loadEndTime, startTime));
        }

        double ratePerSecond = options.getRatePerSecond(kind) + workload.getExtraRatePerSecond();
        double ownRatePerSecond = ratePerSecond / options.generatorCount;
        try (var _ = new CarrierLimit(ownRatePerSecond)) {
            phase.runTraffic(workload, startTime, options.getThreadCount(kind), ownRatePerSecond);
        }
        InterferenceReport interferenceReport = interference == null ? null : interference.stopRequests();
        workload.verifyGroups();

        RunDescription run = new RunDescription(
                kind.toString(),
                context.groups().prefix(),
                options.getGroupCount(kind),
                ratePerSecond,
                options.seed,
                startTime.toString(),
                Duration.between(loadStartTime, loadEndTime).toMillis() / 1e3,
                phase.getMeasuredSeconds(),
                options.generatorIndex,
                options.generatorCount);
        Recorder.Totals totals = context.traffic().getRecorder().drainTotals();
        return new BenchResult(
                run,
                phase.getTransactionsPerSecond(),
                phase.getCommitsPerSecond(),
                totals.total(),
                totals.classes(),
                totals.sites(),
                totals.operations(),
                totals.homeOverheads(),
                totals.errors(),
                phase.computeCpuUsage(),
                phase.getStages(),
                findings.createVerification(),
                workload.getDeliveredCount(),
                workload.getBytesPerWatch(),
                phase.createOutageReport(),
                interferenceReport,
                phase.getTimeline());
    }

    private String chooseGroupPrefix() {
        return options.groupPrefix != null
                ? options.groupPrefix
                : Integer.toUnsignedString(ThreadLocalRandom.current().nextInt(), Character.MAX_RADIX) + "-";
    }
}
