package io.kopra.bench;

import com.sun.management.OperatingSystemMXBean;
import io.kopra.bench.measure.ClusterSnapshot;
import io.kopra.bench.measure.OutageTarget;
import io.kopra.bench.measure.Recorder;
import io.kopra.bench.measure.ReturnPeriods;
import io.kopra.bench.measure.RoundTrips;
import io.kopra.bench.measure.ServingSites;
import io.kopra.bench.measure.Topology;
import io.kopra.bench.report.CpuUsage;
import io.kopra.bench.report.OutageReport;
import io.kopra.bench.report.StageSummary;
import io.kopra.bench.report.TimelineSecond;
import io.kopra.bench.workload.RunContext;
import io.kopra.bench.workload.Traffic;
import io.kopra.bench.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The warm-up and the measured time of a run, second by second. */
final class TrafficPhase {
    private static final long SECOND_NANOS = 1_000_000_000;

    /** How long after its timeout the client may still answer. */
    private static final Duration ANSWER_MARGIN = Duration.ofSeconds(5);

    private final RunContext context;
    private final BenchOptions options;
    private final Recorder recorder;
    private final RoundTrips roundTrips;
    private final @Nullable OutageDriver outage;
    private final ProgressListener listener;
    private final BooleanSupplier isStopRequested;
    private final List<TimelineSecond> timeline = new ArrayList<>();
    private long measuredStartNanos;
    private int measuredSeconds;
    private long transactionCount;
    private long commitCount;
    private long generatorCpuNanos;
    private Map<String, StageSummary> stages = Map.of();

    TrafficPhase(
            RunContext context,
            RoundTrips roundTrips,
            @Nullable OutageDriver outage,
            ProgressListener listener,
            BooleanSupplier isStopRequested) {
        this.context = context;
        this.options = context.options();
        this.recorder = context.traffic().getRecorder();
        this.roundTrips = roundTrips;
        this.outage = outage;
        this.listener = listener;
        this.isStopRequested = isStopRequested;
    }

    /** Returns when every transaction has completed. */
    void runTraffic(Workload workload, Instant startTime, int threadCount, double ratePerSecond)
            throws IOException, InterruptedException {
        if (options.durationSeconds == 0 || isStopRequested.getAsBoolean()) {
            return;
        }
        context.monitor().pollNow();
        context.monitor().startPolling();
        long nowNanos = System.nanoTime();
        long startNanos = nowNanos
                + (options.startTime == null
                        ? 0
                        : Duration.between(Instant.now(), startTime).toNanos());
        measuredStartNanos = startNanos + options.warmupSeconds * SECOND_NANOS;
        recorder.setMeasuredStart(measuredStartNanos);
        if (outage != null) {
            OutageTarget target = outage.getTarget();
            if (target instanceof OutageTarget.WholeSite) {
                context.traffic().evacuateWhenDark(target.site());
            }
            outage.getObserver().setReturnPeriods(new ReturnPeriods(target.site(), context.shardMap(), roundTrips));
        }

        // A generator that is late for the common start skips part of the warm-up.
        ArrivalThreads arrivals = new ArrivalThreads(
                workload,
                Math.max(nowNanos, startNanos),
                computeNanos(options.durationSeconds),
                arrivalNanos -> options.getRateFactor(arrivalNanos - measuredStartNanos));
        long seed = new SplittableRandom(options.seed).nextLong() + options.generatorIndex;
        arrivals.startThreads(threadCount, ratePerSecond, new SplittableRandom(seed));
        int second = -options.warmupSeconds;
        ClusterSnapshot firstSnapshot = context.monitor().getSnapshot();
        try {
            while (second < options.durationSeconds && !isStopRequested.getAsBoolean()) {
                firstSnapshot = second == 0 ? context.monitor().getSnapshot() : firstSnapshot;
                runSecond(second++);
            }
        } finally {
            arrivals.stopAt(computeNanos(second));
        }
        // The CPU time at the end is interpolated from a later status.
        context.monitor().pollNow();
        stages = StageSummary.summarizeStages(
                firstSnapshot.statuses(), context.monitor().getSnapshot().statuses());
        if (outage != null) {
            outage.close();
        }
        awaitTransactions();
    }

    int getMeasuredSeconds() {
        return measuredSeconds;
    }

    double getTransactionsPerSecond() {
        return (double) transactionCount / Math.max(1, measuredSeconds);
    }

    double getCommitsPerSecond() {
        return (double) commitCount / Math.max(1, measuredSeconds);
    }

    List<TimelineSecond> getTimeline() {
        return timeline;
    }

    Map<String, StageSummary> getStages() {
        return stages;
    }

    CpuUsage computeCpuUsage() {
        double generatorCores = (double) generatorCpuNanos / SECOND_NANOS / Math.max(1, measuredSeconds);
        return context.monitor()
                .getCpuMeter()
                .computeUsage(measuredStartNanos, computeNanos(measuredSeconds), generatorCores);
    }

    @Nullable
    OutageReport createOutageReport() {
        return outage == null
                ? null
                : outage.getObserver()
                        .createReport(measuredStartNanos, context.monitor().getCpuMeter());
    }

    private void runSecond(int second) throws IOException, InterruptedException {
        List<String> darkSiteNames = updateDarkSites(second);
        long startCpuNanos = readProcessCpuNanos();
        while (computeNanos(second + 1) - System.nanoTime() > 0) {
            if (isStopRequested.getAsBoolean() && computeNanos(second) - System.nanoTime() > 0) {
                return;
            }
            TimeUnit.NANOSECONDS.sleep(Math.min(SECOND_NANOS, computeNanos(second + 1) - System.nanoTime()));
        }

        Recorder.Interval interval = recorder.drainInterval();
        ClusterSnapshot snapshot = context.monitor().getSnapshot();
        TimelineSecond entry = new TimelineSecond(
                second,
                recorder.createSummary(interval.total()),
                interval.writes(),
                interval.sites(),
                darkSiteNames,
                snapshot.countLaggingGroups(),
                snapshot.serverCores(),
                options.getRateFactor(second * SECOND_NANOS) > 1,
                interval.slowFailureCount(),
                snapshot.findOldestMessageAgeSeconds());
        timeline.add(entry);
        if (outage != null) {
            outage.getObserver().observeSecond(interval.total(), snapshot);
        }
        if (second >= 0) {
            measuredSeconds++;
            transactionCount += interval.transactionCount();
            commitCount += interval.commitCount();
            generatorCpuNanos += readProcessCpuNanos() - startCpuNanos;
        }
        listener.onSecond(entry);
    }

    private List<String> updateDarkSites(int second) throws IOException, InterruptedException {
        ClusterSnapshot snapshot = context.monitor().getSnapshot();
        List<String> darkSiteNames = new ArrayList<>();
        OutageTarget failedTarget = outage == null ? null : outage.beginSecond(second, snapshot);
        int darkSites = 0;
        for (int site = 0; site < context.shardMap().getSitesCount(); site++) {
            String siteName = context.shardMap().getSites(site).getName();
            boolean isCut = failedTarget instanceof OutageTarget.WholeSite cutSite && site == cutSite.site();
            if (isCut || snapshot.isDark(siteName)) {
                darkSiteNames.add(siteName);
                darkSites |= 1 << site;
            }
        }
        context.traffic().setTopology(new Topology(roundTrips, darkSites));
        context.traffic()
                .setFailedNode(
                        failedTarget instanceof OutageTarget.SingleNode node
                                ? new Traffic.FailedNode(node, new Topology(roundTrips, darkSites | 1 << node.site()))
                                : null);
        if (outage != null) {
            ServingSites servingSites = new ServingSites(context.shardMap(), snapshot);
            outage.getObserver().setServingSites(servingSites);
            context.traffic().setBudgetSites(outage.throttlesNode() ? servingSites : null);
        }
        return darkSiteNames;
    }

    private void awaitTransactions() throws InterruptedException {
        long deadlineNanos =
                System.nanoTime() + options.getTimeout().plus(ANSWER_MARGIN).toNanos();
        while (recorder.countPendingTransactions() > 0) {
            if (System.nanoTime() - deadlineNanos > 0) {
                context.traffic()
                        .getFindings()
                        .reportViolation(
                                context.groups().prefix() + "*",
                                "%d transactions had no outcome at their timeout",
                                recorder.countPendingTransactions());
                return;
            }
            TimeUnit.MILLISECONDS.sleep(10);
        }
    }

    private long computeNanos(int second) {
        return measuredStartNanos + second * SECOND_NANOS;
    }

    private static long readProcessCpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }
}
