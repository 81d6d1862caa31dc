package io.kopra.bench;

import io.kopra.api.proto.ShardMap;
import io.kopra.bench.measure.ClusterSnapshot;
import io.kopra.bench.measure.Findings;
import io.kopra.bench.measure.OutageObserver;
import io.kopra.bench.measure.OutageTarget;
import io.kopra.bench.measure.OutageTarget.SingleNode;
import io.kopra.bench.measure.OutageTarget.WholeSite;
import io.kopra.bench.measure.Recorder;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts and ends the fault of a site or a node on the schedule of the options, or follows an external fault. */
final class OutageDriver implements AutoCloseable {
    private final BenchOptions options;
    private final @Nullable OutageControl control;
    private final OutageTarget target;
    private final OutageObserver observer;
    private boolean isFaultActive;

    OutageDriver(
            BenchOptions options,
            @Nullable OutageControl control,
            ShardMap shardMap,
            Recorder recorder,
            Findings findings) {
        this.options = options;
        this.control = options.isCutExternal ? null : control;
        this.target = options.outageNode != null
                ? OutageTarget.findNode(shardMap, options.outageNode)
                : OutageTarget.findSite(
                        shardMap,
                        Objects.requireNonNullElse(
                                options.outageSite,
                                shardMap.getSitesList().getLast().getName()));
        if (control == null && !options.isCutExternal) {
            throw new IllegalArgumentException("outage can inject a fault only in a local cluster: use --external-cut");
        }
        long nodeCount = shardMap.getMembersList().stream()
                .filter(member -> member.getSite() == target.site())
                .count();
        this.observer = new OutageObserver(target, (int) nodeCount, recorder, findings);
        if (!options.isCutScheduled()) {
            observer.expectLateDetection();
        }
        recorder.setFilter(observer);
    }

    OutageTarget getTarget() {
        return target;
    }

    OutageObserver getObserver() {
        return observer;
    }

    /**
     * Applies the state for the second that begins now. Returns the target while it serves no request, and otherwise null. A
     * throttled node still serves requests.
     */
    @Nullable
    OutageTarget beginSecond(int second, ClusterSnapshot snapshot) throws IOException, InterruptedException {
        int cutSecond = options.getCutAfterSeconds();
        boolean isFaultDue = options.isCutScheduled()
                ? second >= cutSecond && second < cutSecond + options.getCutDurationSeconds()
                : snapshot.isDark(target.siteName());
        if (isFaultDue && !isFaultActive) {
            startFault();
        } else if (!isFaultDue && isFaultActive) {
            endFault();
        }
        return isFaultActive && !throttlesNode() ? target : null;
    }

    boolean throttlesNode() {
        return target instanceof SingleNode && options.nodeFault == NodeFault.THROTTLE;
    }

    /** Ends a fault that this driver has injected. */
    @Override
    public void close() throws IOException {
        if (control != null && isFaultActive) {
            endFault();
        }
    }

    private void startFault() throws IOException, InterruptedException {
        isFaultActive = true;
        observer.observeSite(true, System.nanoTime());
        if (control == null) {
            return;
        }
        switch (target) {
            case WholeSite site -> {
                control.cutSite(site.siteName());
                observer.confirmIsolation(System.nanoTime());
            }
            case SingleNode node -> control.failNode(node.member().getNodeName(), options.nodeFault);
        }
    }

    private void endFault() throws IOException {
        isFaultActive = false;
        observer.observeSite(false, System.nanoTime());
        if (control != null) {
            control.endFault();
        }
    }
}
