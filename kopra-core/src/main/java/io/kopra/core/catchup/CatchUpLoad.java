package io.kopra.core.catchup;

import io.kopra.core.cluster.LoadMonitor;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.proto.LoadReport;
import io.kopra.core.runtime.NodeRuntime;
import java.util.stream.Stream;

/** What the load of this node and of its peers leaves for a catch-up (journal/catch-up-pacing.md). */
final class CatchUpLoad {
    /** While the peers' event loops are below this, they and this node have the capacity to repair groups on demand. */
    private static final int LIGHT_CPU_PERCENT = 50;

    /** Each request can start a repair, which costs several writes. Above this rate at a peer, the stream is faster. */
    private static final int LIGHT_REQUESTS_PER_SECOND = 2_000;

    /** A catch-up raises the busiest peer's event loop to this, and slows down above it. */
    private static final int TARGET_CPU_PERCENT = 85;

    private static final double CPU_PERCENT_PER_PRESSURE = 15;
    private static final double OVERLOAD_PRESSURE = 2;

    /** The lag of a pause falls in every tick. One that has not, in so many ticks, is from more frames than the node can handle. */
    private static final int MIN_RISING_LAG_TICKS = 3;

    /** A node that stays behind its peers' frames runs one background step in so many step intervals. */
    private static final int STEPS_PER_MINIMUM_STEP = 8;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LoadMonitor loadMonitor;
    private long lagNanos;
    private int risingLagTickCount;
    private long nextMinimumStepNanos;

    CatchUpLoad(NodeRuntime runtime, Topology topology, LoadMonitor loadMonitor) {
        this.runtime = runtime;
        this.topology = topology;
        this.loadMonitor = loadMonitor;
    }

    /** Called once per tick. */
    void sampleInboundLag() {
        long previousLagNanos = lagNanos;
        lagNanos = runtime.environment().network().pollInboundLagNanos();
        risingLagTickCount = isBehindLiveLanes() ? risingLagTickCount + (lagNanos >= previousLagNanos ? 1 : 0) : 0;
        if (!isBehindLiveLanes()) {
            nextMinimumStepNanos = runtime.getNowNanos() + runtime.intervals().leaseNanos();
        }
    }

    /**
     * Returns whether a background step must leave the loop to the peers' frames. The lag of a pause ends within a lease duration.
     * After that, a share of the steps runs anyway, or an overload would stop catch-ups, tails and deliveries.
     */
    boolean mustYieldStep() {
        if (!isBehindLiveLanes()) {
            return false;
        }
        if (runtime.getNowNanos() < nextMinimumStepNanos) {
            return true;
        }
        nextMinimumStepNanos = runtime.getNowNanos()
                + STEPS_PER_MINIMUM_STEP * runtime.intervals().getStepNanos();
        return false;
    }

    /** Returns whether the entries and votes that this node lacks are probably in its own queues, so that a repair only adds work. */
    boolean isBehindLiveLanes() {
        return lagNanos >= runtime.intervals().getTickNanos() / 2;
    }

    /** Returns whether the lag is about to cause resends, change lists and fetches, which would sustain it. */
    boolean needsStandby() {
        return !(Boolean.getBoolean("postponesStandby") && loadMonitor.isClusterBusy()) && risingLagTickCount >= MIN_RISING_LAG_TICKS
                && lagNanos >= runtime.intervals().getRetryNanos();
    }

    /** Returns the busiest peer's load on the scale of {@link LiveLatency#pollPressure}. */
    double computePressure() {
        if (isAnyPeerOverloaded()) {
            return OVERLOAD_PRESSURE;
        }
        int cpuPercent =
                streamReports().mapToInt(LoadReport::getLoopCpuPercent).max().orElse(0);
        return 1 + (cpuPercent - TARGET_CPU_PERCENT) / CPU_PERCENT_PER_PRESSURE;
    }

    private boolean isAnyPeerOverloaded() {
        return streamReports().anyMatch(LoadReport::getIsOverloaded);
    }

    /** A loop that waits for a processor also uses little of it, so no node may be late either. A peer reports 0 before it has measured. */
    boolean isLight() {
        return loadMonitor.countLateTicks(1) == 0
                && streamReports()
                        .allMatch(report -> report.getLoopCpuPercent() > 0
                                && report.getLoopCpuPercent() < LIGHT_CPU_PERCENT
                                && report.getRequestsPerSecond() < LIGHT_REQUESTS_PER_SECOND
                                && LoadMonitor.isFast(report));
    }

    private Stream<LoadReport> streamReports() {
        return topology.getPeers().stream().filter(Peer::isResponsive).map(loadMonitor::getReport);
    }
}
