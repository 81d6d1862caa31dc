package io.kopra.bench;

import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.bench.measure.ClusterSnapshot;
import io.kopra.bench.measure.Findings;
import io.kopra.bench.measure.OutageObserver;
import io.kopra.bench.measure.Recorder;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts and heals a site on the schedule of the options, or follows an external cut. */
final class OutageDriver implements AutoCloseable {
    private final BenchOptions options;
    private final @Nullable SiteCutter cutter;
    private final String siteName;
    private final int site;
    private final OutageObserver observer;
    private boolean isCut;

    OutageDriver(
            BenchOptions options,
            @Nullable SiteCutter cutter,
            ShardMap shardMap,
            Recorder recorder,
            Findings findings) {
        List<String> siteNames =
                shardMap.getSitesList().stream().map(Site::getName).toList();
        this.options = options;
        this.cutter = options.isCutExternal ? null : cutter;
        this.siteName = options.outageSite == null ? siteNames.getLast() : options.outageSite;
        this.site = siteNames.indexOf(siteName);
        if (site < 0) {
            throw new IllegalArgumentException("--outage-site must be one of " + siteNames + ", but is " + siteName);
        }
        if (cutter == null && !options.isCutExternal) {
            throw new IllegalArgumentException("outage can cut a site only in a local cluster: use --external-cut");
        }
        long nodeCount = shardMap.getMembersList().stream()
                .filter(member -> member.getSite() == site)
                .count();
        this.observer = new OutageObserver(site, siteName, (int) nodeCount, recorder, findings);
        if (!options.isCutScheduled()) {
            observer.expectLateDetection();
        }
        recorder.setFilter(observer);
    }

    int getSite() {
        return site;
    }

    OutageObserver getObserver() {
        return observer;
    }

    /** Applies the state for the second that begins now, and returns whether the site is cut off. */
    boolean beginSecond(int second, ClusterSnapshot snapshot) throws IOException {
        int cutSecond = options.getCutAfterSeconds();
        setCut(
                options.isCutScheduled()
                        ? second >= cutSecond && second < cutSecond + options.getCutDurationSeconds()
                        : snapshot.isDark(siteName));
        return isCut;
    }

    /** Heals a site that this driver has cut. */
    @Override
    public void close() throws IOException {
        if (cutter != null) {
            setCut(false);
        }
    }

    private void setCut(boolean shouldBeCut) throws IOException {
        if (shouldBeCut == isCut) {
            return;
        }
        isCut = shouldBeCut;
        observer.observeSite(isCut, System.nanoTime());
        if (cutter != null && isCut) {
            cutter.cutSite(siteName);
            observer.confirmIsolation(System.nanoTime());
        } else if (cutter != null) {
            cutter.healSite(siteName);
        }
    }
}
