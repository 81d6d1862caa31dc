package io.kopra.core.cluster;

import io.kopra.core.environment.Lane;
import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.LoadReport;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.Route;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.runtime.StageHistogram;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Measures whether this node is slow and how busy it is, and exchanges that with its peers (journal/slow-machines.md).
 *
 * <p>A tick is <i>late</i> if client requests waited for the event loop, if the WAL's sync or the store is slow, or if frames were
 * delayed on the links to most peers, in either direction. One slow peer delays only one link. The ticks that the node
 * skips in a pause are late too. A node is <i>slow</i> if most recent ticks were late, which no single pause causes.
 */
public final class LoadMonitor {
    /** What a request's latency budget allows beside its round trips. */
    static final long MAX_DELAY_NANOS = Duration.ofMillis(25).toNanos();

    /** A leader syncs while its entry travels, and reads need no sync, so a successor is faster only above this wait. */
    private static final long MAX_SYNC_WAIT_NANOS = Duration.ofMillis(100).toNanos();

    /** Requests that wait for this long are queued behind more work than the event loop completes. */
    private static final long BACKLOG_DELAY_NANOS = 4 * MAX_DELAY_NANOS;

    private static final int WINDOW_TICKS = 25;
    static final int MIN_SLOW_TICKS = 15;
    private static final int MAX_FAST_TICKS = 7;

    /** Under half of the 5 s of overload after which the Java client fails requests by default. */
    private static final int MIN_OVERLOADED_TICKS = 11;

    /** The most skipped ticks that count for one pause, so that three pauses are needed to make a node slow. */
    private static final int MAX_SKIPPED_TICKS = 4;

    /** The request rate and the CPU use are averages over this many ticks. */
    public static final int RATE_WINDOW_TICKS = 5;

    private static final int MAX_SPARE_CPU_PERCENT = 75;
    private static final int SATURATED_CPU_PERCENT = 85;

    private record Totals(long timeNanos, long cpuNanos, long requestCount) {}

    private static final class PeerLoad {
        final int incarnation;
        final FrameDelays frameDelays;
        LoadReport report = LoadReport.getDefaultInstance();
        final BitSet shedShards = new BitSet();
        boolean hasReported;
        boolean hasLateFrames;

        PeerLoad(int incarnation, FrameDelays frameDelays) {
            this.incarnation = incarnation;
            this.frameDelays = frameDelays;
        }
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final Messenger messenger;
    private final LongSupplier syncWaitNanos;
    private final Map<Peer, PeerLoad> peerLoads = new HashMap<>();
    private final DelayCounter requestDelays = new DelayCounter(MAX_DELAY_NANOS);
    private final DelayCounter backlogDelays = new DelayCounter(BACKLOG_DELAY_NANOS - 1);
    private final ArrayDeque<Totals> recentTotals = new ArrayDeque<>();
    private final long startNanos;
    private final StageHistogram frameHistogram;
    private final StageHistogram requestHistogram;

    /** One bit for each tick of the window. The lowest is the latest. */
    private int lateTicks;

    /** Likewise, for the ticks in which requests were backlogged or were refused for overload. */
    private int overloadedTicks;

    /** Those of them that this node has caused itself. A leader also refuses writes because of its voters. */
    private int saturatedTicks;

    /** As {@link #lateTicks}, with the current tick in the lowest bit: a client has sent a request. */
    private int clientTicks;

    private long refusalCount;

    private long nextTickNanos = Long.MAX_VALUE;
    private int skippedTickCount;

    private LoadReport ownReport = LoadReport.getDefaultInstance();
    private BitSet ownShedShards = new BitSet();

    /** {@code syncWaitNanos} returns how long the oldest unsynced WAL batch has waited. */
    public LoadMonitor(NodeRuntime runtime, Topology topology, Messenger messenger, LongSupplier syncWaitNanos) {
        this.runtime = runtime;
        this.topology = topology;
        this.messenger = messenger;
        this.syncWaitNanos = syncWaitNanos;
        frameHistogram = runtime.stages().getHistogram("peer_frame");
        requestHistogram = runtime.stages().getHistogram("client_queue");
        startNanos = runtime.getNowNanos();
    }

    public static boolean isSlow(LoadReport report) {
        return report.getLateTickCount() >= MIN_SLOW_TICKS;
    }

    /** A node can be neither slow nor fast. */
    public static boolean isFast(LoadReport report) {
        return report.getLateTickCount() <= MAX_FAST_TICKS;
    }

    /** Returns whether the node can take more load without delaying the requests that it has. */
    public static boolean hasSpareCapacity(LoadReport report) {
        return isFast(report)
                && !report.getIsOverloaded()
                && !report.getIsBacklogged()
                && report.getLoopCpuPercent() < MAX_SPARE_CPU_PERCENT;
    }

    /** Called before the messages of each frame are handled. */
    public void recordFrame(Peer peer, Frame frame) {
        PeerLoad load = peerLoads.get(peer);
        if (load == null || load.incarnation != frame.getSenderIncarnation()) {
            load = new PeerLoad(frame.getSenderIncarnation(), new FrameDelays(runtime.intervals()));
            peerLoads.put(peer, load);
        }
        if (frame.getSentNanos() != 0 && !frame.getIsBulk() && frame.getRoute() == Route.DIRECT) {
            frameHistogram.recordDelay(load.frameDelays.recordFrame(frame.getSentNanos(), runtime.getNowNanos()));
        }
    }

    /** Records how long a batch of client requests has waited for the event loop. */
    public void recordRequestDelay(long delayNanos) {
        clientTicks |= 1;
        requestDelays.recordDelay(delayNanos);
        requestHistogram.recordDelay(delayNanos);
        backlogDelays.recordDelay(delayNanos);
    }

    public void handleReport(Peer peer, LoadReport report) {
        PeerLoad load = peerLoads.get(peer);
        if (load != null) {
            load.report = report;
            load.hasReported = true;
            load.shedShards.clear();
            for (int index = 0; index < report.getShedShardBoundsCount(); index += 2) {
                load.shedShards.set(report.getShedShardBounds(index), report.getShedShardBounds(index + 1));
            }
        }
    }

    /** Returns whether this node or a peer lacks the idle time for a handover. */
    public boolean isClusterBusy() {
        return java.util.stream.Stream.concat(java.util.stream.Stream.of(ownReport), topology.getPeers().stream().map(this::getReport))
                .anyMatch(report -> report.getIsSaturated() || report.getIsBacklogged() || report.getLoopCpuPercent() >= 60);
    }

    public LoadReport getOwnReport() {
        return ownReport;
    }

    /** See {@link LoadReport#getIsReadingBacklog}. */
    public void setReadingBacklog(boolean isReadingBacklog) {
        ownReport = ownReport.toBuilder().setIsReadingBacklog(isReadingBacklog).build();
    }

    /** Sets the shards that this node reports as shed. */
    public void setShedShards(BitSet shards) {
        ownShedShards = (BitSet) shards.clone();
        LoadReport.Builder report = ownReport.toBuilder().clearShedShardBounds();
        for (int first = shards.nextSetBit(0); first >= 0; first = shards.nextSetBit(shards.nextClearBit(first))) {
            report.addShedShardBounds(first).addShedShardBounds(shards.nextClearBit(first));
        }
        ownReport = report.build();
    }

    /** Returns the shards that the voter of {@code site}, which may be this node, sheds. The caller must not change them. */
    public BitSet getShedShards(VoterSet voters, int site) {
        Peer peer = voters.findPeer(site);
        if (peer == null) {
            return ownShedShards;
        }
        PeerLoad load = peerLoads.get(peer);
        return load == null ? new BitSet(0) : load.shedShards;
    }

    /** Returns the latest report of the voter of {@code site}, which may be this node. */
    public LoadReport getReport(VoterSet voters, int site) {
        Peer peer = voters.findPeer(site);
        return peer == null ? ownReport : getReport(peer);
    }

    /** Returns whether the peer's present incarnation has sent a report. */
    public boolean hasReport(Peer peer) {
        PeerLoad load = peerLoads.get(peer);
        return load != null && load.hasReported;
    }

    /** Returns the peer's latest report, or the default instance if there is none. */
    public LoadReport getReport(Peer peer) {
        PeerLoad load = peerLoads.get(peer);
        return load == null ? LoadReport.getDefaultInstance() : load.report;
    }

    /** Returns how many of the latest {@code tickCount} ticks were late. */
    public int countLateTicks(int tickCount) {
        return countTicks(lateTicks, tickCount);
    }

    /** Returns in how many of the latest {@code tickCount} ticks this node could not keep up with its requests. */
    public int countSaturatedTicks(int tickCount) {
        return countTicks(saturatedTicks, tickCount);
    }

    private static int countTicks(int tickBits, int tickCount) {
        return Integer.bitCount(tickBits & ((1 << tickCount) - 1));
    }

    /** Returns how many ticks a pause of the event loop has skipped before the latest one. */
    public int getSkippedTickCount() {
        return skippedTickCount;
    }

    /** Returns whether this node or a responsive peer serves clients, whom background work could delay. */
    public boolean hasClientTraffic() {
        return ownReport.getHasClientTraffic()
                || topology.getPeers().stream()
                        .anyMatch(peer -> peer.isResponsive() && getReport(peer).getHasClientTraffic());
    }

    /** Ends the measurements of one tick, and returns the result. */
    public LoadReport finishTick() {
        peerLoads.keySet().retainAll(topology.getPeers());
        int lateLinkCount = 0;
        for (Peer peer : topology.getPeers()) {
            PeerLoad load = peerLoads.get(peer);
            if (load != null) {
                load.hasLateFrames = load.frameDelays.finishTick() || hasSlowerLinkThanItsSite(peer);
                lateLinkCount += peer.isResponsive() && (load.hasLateFrames || load.report.getHasLateFrames()) ? 1 : 0;
            }
        }
        long nowNanos = runtime.getNowNanos();
        long tickNanos = runtime.intervals().getTickNanos();
        skippedTickCount = nowNanos <= nextTickNanos
                ? 0
                : Math.clamp((nowNanos - nextTickNanos) / tickNanos, 0, MAX_SKIPPED_TICKS);
        nextTickNanos = nowNanos + tickNanos;
        boolean isSyncSlow = syncWaitNanos.getAsLong() > MAX_SYNC_WAIT_NANOS;
        boolean isStoreBehind = isStoreBehind();
        boolean isLate = requestDelays.finishTick()
                || isStoreBehind
                || skippedTickCount > 0
                || isSyncSlow
                || 2 * lateLinkCount > topology.getPeers().size();
        long previousRefusalCount = refusalCount;
        refusalCount = runtime.events().getCount(EventCounts.Event.OVERLOAD_REFUSALS);
        boolean hasRefused = refusalCount > previousRefusalCount;
        boolean isSaturated = backlogDelays.finishTick()
                || isStoreBehind
                || skippedTickCount > 0
                || (hasRefused && (isSyncSlow || ownReport.getLoopCpuPercent() >= SATURATED_CPU_PERCENT));
        for (int index = 0; index <= skippedTickCount; index++) {
            lateTicks = (lateTicks << 1) | (isLate ? 1 : 0);
            overloadedTicks = (overloadedTicks << 1) | (isSaturated || hasRefused ? 1 : 0);
            saturatedTicks = (saturatedTicks << 1) | (isSaturated ? 1 : 0);
        }
        boolean hasClientTraffic = 2 * countTicks(clientTicks, RATE_WINDOW_TICKS) > RATE_WINDOW_TICKS;
        clientTicks <<= 1;
        ownReport = sampleRates()
                .setHasClientTraffic(hasClientTraffic)
                .setIsSaturated(countSaturatedTicks(WINDOW_TICKS) >= MIN_OVERLOADED_TICKS)
                .setIsBacklogged(countSaturatedTicks(2) > 0)
                .setLateTickCount(countLateTicks(WINDOW_TICKS))
                .setIsOverloaded(countTicks(overloadedTicks, WINDOW_TICKS) >= MIN_OVERLOADED_TICKS)
                .setIsStarting(runtime.getNowNanos() - startNanos
                        < 2 * WINDOW_TICKS * runtime.intervals().getTickNanos())
                .build();
        return ownReport;
    }

    /** Returns whether the batches that wait for the store are near the limit at which this node refuses writes. */
    private boolean isStoreBehind() {
        MemoryAccount account = runtime.getAccount(MemoryUse.UNWRITTEN_BATCHES);
        return account.getUsedBytes() > account.getMaxBytes() / 4 * 3;
    }

    /** A constant delay is the peer's own only if other nodes of its site lack it. Its clients could not avoid the site's. */
    private boolean hasSlowerLinkThanItsSite(Peer peer) {
        long maxOtherMicros = peer.getRoundTripMicros() - 2 * MAX_DELAY_NANOS / 1000;
        return topology.getPeers().stream()
                .anyMatch(other -> other.getSite() == peer.getSite()
                        && other.isResponsive()
                        && other.getRoundTripMicros() > 0
                        && other.getRoundTripMicros() < maxOtherMicros);
    }

    /** Returns the report with the latest rates. Those stay 0 until the first window has passed. */
    private LoadReport.Builder sampleRates() {
        Totals end = new Totals(
                runtime.getNowNanos(),
                runtime.environment().clock().getThreadClock().getCpuNanos()
                        + runtime.environment().workers().getLoopCpuOffsetNanos(),
                runtime.events().getCount(EventCounts.Event.REQUESTS));
        recentTotals.add(end);
        if (recentTotals.size() <= RATE_WINDOW_TICKS) {
            return ownReport.toBuilder();
        }
        Totals start = recentTotals.remove();
        long elapsedNanos = Math.max(1, end.timeNanos() - start.timeNanos());
        return ownReport.toBuilder()
                .setLoopCpuPercent((int) (Math.max(0, end.cpuNanos() - start.cpuNanos()) * 100 / elapsedNanos))
                .setRequestsPerSecond((int) ((end.requestCount() - start.requestCount()) * 1e9 / elapsedNanos));
    }

    /** Called with each heartbeat, whose frames the reports share. */
    public void sendReports() {
        for (Peer peer : topology.getPeers()) {
            PeerLoad load = peerLoads.get(peer);
            LoadReport.Builder report = ownReport.toBuilder().setHasLateFrames(load != null && load.hasLateFrames);
            messenger.sendToMember(
                    peer.getMemberId(),
                    Lane.CONTROL,
                    NodeMessage.newBuilder().setLoadReport(report).build());
        }
    }
}
