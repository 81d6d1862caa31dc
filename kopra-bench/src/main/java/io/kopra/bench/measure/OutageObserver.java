package io.kopra.bench.measure;

import io.kopra.api.proto.NodeStatus;
import io.kopra.bench.report.LatencyCounter;
import io.kopra.bench.report.LatencyCounter.Outcome;
import io.kopra.bench.report.OutageReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Measures the stall and the catch-up of the outage of a site or a node. The filter is thread-safe; one thread calls the rest. */
public final class OutageObserver implements Recorder.Filter {
    private final OutageTarget target;
    private final int siteNodeCount;
    private final Recorder recorder;
    private final Findings findings;
    private final LongAccumulator siteStallMicros = new LongAccumulator(Math::max, 0);
    private final LongAccumulator otherStallMicros = new LongAccumulator(Math::max, 0);
    private final LatencyCounter isolatedTraffic = new LatencyCounter();
    private final LatencyCounter catchUpTraffic = new LatencyCounter();
    private final LongAdder faultTransactionCount = new LongAdder();
    private final LongAdder awayTransactionCount = new LongAdder();
    private volatile @Nullable ServingSites servingSites;
    private volatile @Nullable Long cutNanos;
    private volatile @Nullable Long isolatedNanos;
    private volatile @Nullable Long healNanos;
    private @Nullable Long caughtUpNanos;
    private volatile boolean isDetectionLate;
    private volatile @Nullable ReturnPeriods returnPeriods;
    private long peakLaggingGroupCount;
    /** By node of the site, its count of marked groups before the cut, and the latest during the catch-up. */
    private final Map<String, Long> markedCountsAtCut = new HashMap<>();

    private final Map<String, Long> markedCounts = new HashMap<>();

    public OutageObserver(OutageTarget target, int siteNodeCount, Recorder recorder, Findings findings) {
        this.findings = findings;
        this.target = target;
        this.siteNodeCount = siteNodeCount;
        this.recorder = recorder;
    }

    /** Counts stalls from the start of the measured time, because an external cut is detected after its stall ends. */
    public void expectLateDetection() {
        isDetectionLate = true;
    }

    public void setReturnPeriods(ReturnPeriods returnPeriods) {
        this.returnPeriods = returnPeriods;
    }

    public void setServingSites(ServingSites servingSites) {
        this.servingSites = servingSites;
    }

    /** Records the first cut and the first heal after it. */
    public void observeSite(boolean isCut, long nowNanos) {
        if (isCut && cutNanos == null) {
            cutNanos = nowNanos;
        } else if (!isCut && cutNanos != null && healNanos == null) {
            healNanos = nowNanos;
        }
    }

    /** States that the cut is certainly in effect, so that from now until the heal the site must acknowledge no new write. */
    public void confirmIsolation(long nowNanos) {
        isolatedNanos = nowNanos;
    }

    /** Drains the traffic of the past second if the site is catching up, and checks whether it has finished. */
    public void observeSecond(LatencyCounter traffic, ClusterSnapshot snapshot) {
        Long healTime = healNanos;
        if (caughtUpNanos != null) {
            return;
        }
        List<NodeStatus> statuses = snapshot.getSiteStatuses(target.siteName());
        statuses.forEach(
                status -> markedCounts.put(status.getNodeName(), status.getCountersOrDefault("marked_groups", 0)));
        if (healTime == null) {
            markedCounts.forEach(cutNanos == null ? markedCountsAtCut::put : markedCountsAtCut::putIfAbsent);
            return;
        }
        traffic.drainTo(catchUpTraffic);
        ReturnPeriods periods = returnPeriods;
        if (periods != null && snapshot.pollNanos() - healTime > 0) {
            statuses.forEach(periods::recordStatus);
        }
        long laggingGroupCount =
                statuses.stream().mapToLong(NodeStatus::getLaggingGroupCount).sum();
        peakLaggingGroupCount = Math.max(peakLaggingGroupCount, laggingGroupCount);
        if (snapshot.pollNanos() - healTime > 0
                && statuses.size() >= siteNodeCount
                && statuses.stream().allMatch(ClusterSnapshot::knowsLaggingGroups)
                && laggingGroupCount == 0) {
            caughtUpNanos = snapshot.pollNanos();
        }
    }

    /** Sets apart the transactions that were sent to the site and overlapped its cut. */
    @Override
    public boolean acceptTransaction(Arrival arrival, Outcome outcome, long latencyMicros) {
        Long healTime = healNanos;
        if (healTime != null && arrival.arrivalNanos() - healTime > 0) {
            ReturnPeriods periods = returnPeriods;
            if (periods != null) {
                periods.recordTransaction(
                        arrival, arrival.arrivalNanos() - healTime, outcome != Outcome.FAILED, latencyMicros);
            }
            return true;
        }
        boolean isCut = cutNanos != null;
        if (isCut && target instanceof OutageTarget.WholeSite && arrival.clientSite() == target.site()) {
            Long isolatedTime = isolatedNanos;
            if (outcome == Outcome.COMMITTED
                    && healTime == null
                    && isolatedTime != null
                    && arrival.arrivalNanos() - isolatedTime > 0) {
                findings.reportViolation("site " + target.siteName(), "a write was acknowledged without a majority");
            }
            synchronized (isolatedTraffic) {
                isolatedTraffic.recordTransaction(outcome, latencyMicros, false);
            }
            return false;
        }
        if (isCut || (isDetectionLate && recorder.isMeasured(arrival.arrivalNanos()))) {
            boolean hasFailedHome = arrival.homeSite() == target.site() && target.storesGroup(arrival.groupId());
            (hasFailedHome ? siteStallMicros : otherStallMicros).accumulate(latencyMicros);
        }
        ServingSites sites = servingSites;
        if (isCut && sites != null) {
            faultTransactionCount.increment();
            awayTransactionCount.add(
                    sites.getServingSite(arrival.groupId(), arrival.homeSite()) == arrival.homeSite() ? 0 : 1);
        }
        return true;
    }

    public OutageReport createReport(long measuredStartNanos, CpuMeter cpuMeter) {
        ReturnPeriods periods = returnPeriods;
        synchronized (isolatedTraffic) {
            return new OutageReport(
                    target.siteName(),
                    target instanceof OutageTarget.SingleNode node
                            ? node.member().getNodeName()
                            : null,
                    computeSeconds(measuredStartNanos, cutNanos),
                    computeSeconds(measuredStartNanos, healNanos),
                    siteStallMicros.get() / 1e6,
                    otherStallMicros.get() / 1e6,
                    (double) awayTransactionCount.sum() / Math.max(1, faultTransactionCount.sum()),
                    computeCpuRatios(measuredStartNanos, cpuMeter),
                    peakLaggingGroupCount,
                    countRepairedGroups(),
                    computeSeconds(healNanos, caughtUpNanos),
                    recorder.createSummary(catchUpTraffic),
                    recorder.createSummary(isolatedTraffic),
                    periods == null ? List.of() : periods.listWithinBudgetFractions(),
                    periods == null ? List.of() : periods.listWriteWithinBudgetFractions());
        }
    }

    private Map<String, Double> computeCpuRatios(long measuredStartNanos, CpuMeter cpuMeter) {
        Long cutTime = cutNanos;
        Long healTime = healNanos;
        Map<String, Double> ratios = new TreeMap<>();
        if (cutTime != null && healTime != null) {
            Map<String, Double> coresDuringFault =
                    cpuMeter.computeUsage(cutTime, healTime, 0).nodeCores();
            cpuMeter.computeUsage(measuredStartNanos, cutTime, 0).nodeCores().forEach((nodeName, coresBeforeFault) -> {
                if (coresBeforeFault > 0) {
                    ratios.put(nodeName, coresDuringFault.getOrDefault(nodeName, 0.0) / coresBeforeFault);
                }
            });
        }
        if (target instanceof OutageTarget.SingleNode node) {
            ratios.remove(node.member().getNodeName());
        }
        return ratios;
    }

    /** A node that has restarted counts from 0 again, so its share is a lower bound. */
    private long countRepairedGroups() {
        return markedCounts.entrySet().stream()
                .mapToLong(node -> Math.max(0, node.getValue() - markedCountsAtCut.getOrDefault(node.getKey(), 0L)))
                .sum();
    }

    private static @Nullable Double computeSeconds(@Nullable Long startNanos, @Nullable Long endNanos) {
        return startNanos == null || endNanos == null ? null : Math.round((endNanos - startNanos) / 1e6) / 1e3;
    }
}
