package io.kopra.core.catchup;

import com.google.protobuf.ByteString;
import io.kopra.core.cluster.LoadMonitor;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Standby;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.SiteSets;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.CatchUpMessage;
import io.kopra.core.proto.GroupLog;
import io.kopra.core.proto.LogCursor;
import io.kopra.core.proto.LogPage;
import io.kopra.core.proto.LogPageQuery;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.Compression;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries that the peers retain for this node, in shard order, and ends the {@link Standby} of each shard that
 * has caught up. No guarantee depends on it: the change lists name whatever it omits (journal/log-stream.md).
 */
public final class LogStream {
    private static final int MIN_WINDOW = 4;
    private static final int MAX_WINDOW = 64;
    private static final int MAX_PAGE_BYTES = 256 << 10;

    /** After so many consecutive timeouts, each twice as long as the last, a slice is left to the repair of single groups. */
    private static final int MAX_TIMEOUT_COUNT = 3;

    /** Under light load, the standby ends in so many ticks. The steps stop if the repairs on demand end the light load. */
    private static final int LIGHT_RETURN_TICKS = 4;

    /**
     * The stream is due after the length of the outage, but within these bounds: 10 and 200 s by default. Each second of a standby adds a
     * second of writes to the stream, and costs the peers as much as the outage did (journal/outage-cost.md).
     */
    private static final int MIN_SCHEDULE_LEASES = 5;

    private static final int MAX_SCHEDULE_LEASES = 100;

    private static final int MIN_LONG_OUTAGE_LEASES = 5;

    /** The cost of comparing a group's positions, in the unit of {@link RepairPacer}. */
    private static final double KNOWN_GROUP_COST = 0.5;

    /** A pass omits each shard's last seconds. After so many groups, a second pass is cheaper than single repairs of those. */
    private static final int MIN_GROUPS_FOR_SECOND_PASS = 4_096;

    /** The repair of one group costs about as much as the comparison of so many. */
    private static final int COMPARISONS_PER_REPAIR = 16;

    /** The group in which the last page ended, and how many entries it had left after its first page. */
    static final class GroupLag {
        private String groupId = "";
        private long initialLagCount;

        /** Leaves a group whose log grows faster than it is read. Its fetches are larger than pages. */
        LogCursor chooseNextCursor(LogPage page) {
            LogCursor cursor = page.getNextCursor();
            if (cursor.getPosition() == 0) {
                return cursor;
            }
            GroupLog log = page.getLogsList().getLast();
            long lagCount = log.getCommitPosition() - cursor.getPosition();
            if (!log.getGroupId().equals(groupId)) {
                groupId = log.getGroupId();
                initialLagCount = lagCount;
            }
            return lagCount <= initialLagCount
                    ? cursor
                    : LogCursor.newBuilder()
                            .setGroupKey(StoreKeys.createSuccessorKey(cursor.getGroupKey()))
                            .build();
        }
    }

    /** The progress through one slice, which has one page in flight at a time. */
    private static final class Transfer {
        ShardSlice slice;

        /** Null once the slice has caught up. */
        @Nullable
        LogCursor cursor;

        int sourceIndex;
        int timeoutCount;
        int pageCount;

        /** The page at {@link #cursor} has arrived, so the other queries for it no longer matter. */
        boolean hasPage;

        final GroupLag lag = new GroupLag();

        Transfer(ShardSlice slice, int sourceIndex) {
            this.slice = slice;
            this.sourceIndex = sourceIndex;
            cursor = LogCursor.newBuilder()
                    .setGroupKey(StoreKeys.createShardKey(slice.firstShard()))
                    .build();
        }
    }

    private static final Comparator<Transfer> SHARD_ORDER =
            Comparator.comparingInt(transfer -> transfer.slice.firstShard());

    private final NodeRuntime runtime;
    private final Topology topology;
    private final ShardTerms terms;
    private final Standby standby;
    private final CatchUpLoad load;
    private final RepairPacer pacer;
    private final CatchUpQueries queries;
    private final LogPageApplier applier;
    private final int maxPageBytes;

    /** In shard order, from the first unfinished one. */
    private final Queue<Transfer> transfers = new PriorityQueue<>(SHARD_ORDER);

    /** The transfers that wait for the pacer. */
    private final Queue<Transfer> waitingTransfers = new PriorityQueue<>(SHARD_ORDER);

    /** The last tick in which each peer was neither suspected nor on standby. */
    private final Map<Peer, Long> caughtUpNanosByPeer = new HashMap<>();

    /** False while this node's work index has never had a group with retained entries. */
    private boolean mayRetainEntries;

    private long standbyStartCount;
    private long startNanos;
    private long lastStepNanos;
    private long caughtUpNanos;

    /** The length of the longest outage whose entries the current pass has to read. */
    private long outageNanos;

    private long nextActivationNanos;
    private double loadPressure;
    private boolean isBehindSchedule;
    private boolean isSecondPass;
    private long streamedGroupCount;
    private long shardMapVersion;
    private int nextShard;
    private int transferCount;

    /** Doubles while slices fit in one page, so that a short outage takes few queries. */
    private int sliceShardCount = 1;

    private int window = MIN_WINDOW;
    private int inFlightCount;
    private double lastPageCost;

    public LogStream(
            NodeRuntime runtime,
            LocalVoter localVoter,
            Standby standby,
            LoadMonitor loadMonitor,
            RepairPacer pacer,
            CatchUpQueries queries,
            LogPageApplier applier) {
        this.runtime = runtime;
        this.topology = localVoter.topology();
        this.terms = localVoter.terms();
        this.standby = standby;
        mayRetainEntries = localVoter.incarnation() > 1;
        load = new CatchUpLoad(runtime, topology, loadMonitor);
        // A node that has just started does not know the length of its outage.
        caughtUpNanos = runtime.getNowNanos()
                - MAX_SCHEDULE_LEASES * runtime.intervals().leaseNanos();
        this.pacer = pacer;
        this.queries = queries;
        this.applier = applier;
        nextShard = topology.getShardMap().getShardsCount();
        // A page ends after the entry that fills it, so it can have twice this size.
        maxPageBytes =
                (int) Math.min(MAX_PAGE_BYTES, runtime.settings().capacity().maxBufferedBytes() / (2 * MAX_WINDOW));
    }

    void recordRetainingGroup() {
        mayRetainEntries = true;
    }

    boolean isRunning() {
        return standbyStartCount != standby.getStartCount() || standby.getShardCount() > 0 || isInPass();
    }

    private boolean isInPass() {
        return getFirstLaggingShard() < topology.getShardMap().getShardsCount();
    }

    private int getFirstLaggingShard() {
        return transfers.isEmpty() ? nextShard : transfers.element().slice.firstShard();
    }

    /** Called once per tick. */
    void runTick() {
        queries.expireQueries();
        if (standby.getShardCount() == 0) {
            caughtUpNanos = runtime.getNowNanos();
        }
        trackPeerOutages();
        load.sampleInboundLag();
        loadPressure = load.computePressure();
        if (load.needsStandby()) {
            standby.startStandby();
        }
        isBehindSchedule = standby.getShardCount() > 0 && computeFinishedFraction() < computeDueFraction();
    }

    private void trackPeerOutages() {
        caughtUpNanosByPeer.keySet().retainAll(topology.getPeers());
        for (Peer peer : topology.getPeers()) {
            if (!caughtUpNanosByPeer.containsKey(peer)
                    || (!peer.isSuspected() && peer.getLastHeartbeat().getStandbyShardCount() == 0)) {
                caughtUpNanosByPeer.put(peer, runtime.getNowNanos());
            }
        }
    }

    private double computeFinishedFraction() {
        return (double) countVotingShards(getFirstLaggingShard())
                / Math.max(1, countVotingShards(topology.getShardMap().getShardsCount()));
    }

    private long countVotingShards(int endShard) {
        return IntStream.range(0, endShard)
                .filter(shard -> topology.findVotersIfVoting(shard) != null)
                .count();
    }

    /** The schedule starts slowly, because the peers have the least spare capacity while all shards are on standby. */
    private double computeDueFraction() {
        long leaseNanos = runtime.intervals().leaseNanos();
        double elapsedFraction = (double) (runtime.getNowNanos() - startNanos)
                / Math.clamp(
                        startNanos - caughtUpNanos, MIN_SCHEDULE_LEASES * leaseNanos, MAX_SCHEDULE_LEASES * leaseNanos);
        return elapsedFraction * elapsedFraction;
    }

    /** See {@link CatchUpLoad#mustYieldStep}. */
    boolean mustYieldStep() {
        return load.mustYieldStep();
    }

    /** Returns {@link CatchUpLoad#computePressure} at the last tick. */
    double getLoadPressure() {
        return loadPressure;
    }

    /** After a short stall there is little to stream, and the standby costs the peers more than the stream does. */
    boolean mayStartSlowly() {
        return standby.getShardCount() > 0
                && startNanos - caughtUpNanos
                        >= MIN_LONG_OUTAGE_LEASES * runtime.intervals().leaseNanos();
    }

    boolean isBehindSchedule() {
        return isBehindSchedule;
    }

    /** Requests as many pages as the pacer and the window allow. */
    void requestPages() {
        restartIfOutdated();
        lastStepNanos = runtime.getNowNanos();
        // A node that has just started takes each peer to be responsive.
        if (topology.getPeers().stream()
                .anyMatch(peer -> peer.isResponsive() && peer.getLastHeartbeat().getSentNanos() == 0)) {
            return;
        }
        while (inFlightCount < window
                && pacer.hasBackgroundCredit()
                && (!waitingTransfers.isEmpty() || tryAddTransfer())) {
            requestPage(waitingTransfers.remove());
        }
        while (!transfers.isEmpty() && transfers.element().cursor == null) {
            transfers.remove();
        }
        if (load.isBehindLiveLanes()) {
            return; // More shards would add to the lag.
        }
        standby.activateShards(getFirstLaggingShard());
        activateShardsIfLoadIsLight();
        startSecondPassIfUseful();
    }

    /** A standby costs requests a longer round trip, which only a busy cluster gains from. */
    private void activateShardsIfLoadIsLight() {
        if (runtime.getNowNanos() >= nextActivationNanos && standby.getShardCount() > 0 && load.isLight()) {
            nextActivationNanos = runtime.getNowNanos() + runtime.intervals().getTickNanos();
            int shardCount = topology.getShardMap().getShardsCount();
            standby.activateShards(Math.min(
                    shardCount, shardCount - standby.getShardCount() + Math.ceilDiv(shardCount, LIGHT_RETURN_TICKS)));
        }
    }

    /** While another site is absent, the entries are retained for it, and a second pass would read them all again. */
    private void startSecondPassIfUseful() {
        if (!isRunning()
                && !isSecondPass
                && streamedGroupCount >= MIN_GROUPS_FOR_SECOND_PASS
                && topology.getPeers().stream()
                        .noneMatch(peer ->
                                peer.isSuspected() || peer.getLastHeartbeat().getStandbyShardCount() > 0)) {
            isSecondPass = true;
            nextShard = 0;
        }
    }

    /** Drops the transfers after another outage, or a change of the shard map. */
    private void restartIfOutdated() {
        // A lag starts a standby in each tick, which must not keep the pass from reaching the last shards.
        if ((standbyStartCount != standby.getStartCount() && !(load.isBehindLiveLanes() && isInPass()))
                || shardMapVersion != topology.getShardMap().getVersion()) {
            nextShard = getFirstLaggingShard();
            if (standbyStartCount != standby.getStartCount()) {
                outageNanos = Math.max(isInPass() ? outageNanos : 0, runtime.getNowNanos() - caughtUpNanos);
                // An unfinished stream keeps its schedule, or each interruption would bring another slow start.
                long elapsedNanos = caughtUpNanos < startNanos ? lastStepNanos - startNanos : 0;
                nextShard = 0;
                startNanos = runtime.getNowNanos() - elapsedNanos;
                isSecondPass = false;
                streamedGroupCount = 0;
            }
            // A load report that is older than a tick may precede the outage.
            nextActivationNanos = runtime.getNowNanos() + runtime.intervals().getTickNanos();
            standbyStartCount = standby.getStartCount();
            shardMapVersion = topology.getShardMap().getVersion();
            transfers.forEach(transfer -> transfer.cursor = null);
            transfers.clear();
            waitingTransfers.clear();

            sliceShardCount = 1;
            window = MIN_WINDOW;
        }
    }

    private boolean tryAddTransfer() {
        int shardCount = topology.getShardMap().getShardsCount();
        while (nextShard < shardCount) {
            int firstShard = nextShard++;
            VoterSet voters = topology.findVotersIfVoting(firstShard);
            if (voters != null) {
                while (nextShard < Math.min(shardCount, firstShard + sliceShardCount)
                        && voters.equals(topology.findVotersIfVoting(nextShard))) {
                    nextShard++;
                }
                addTransfer(new ShardSlice(firstShard, nextShard, voters));
                return true;
            }
        }
        return false;
    }

    private void addTransfer(ShardSlice slice) {
        Transfer transfer = new Transfer(slice, transferCount++);
        transfers.add(transfer);
        waitingTransfers.add(transfer);
    }

    /**
     * Gives the second half of the shards from {@code cursor} on to a new transfer. A slice can have grown to thousands of shards
     * over those that had nothing to read, and would read them one page at a time.
     */
    private void splitTransfer(Transfer transfer, LogCursor cursor) {
        ShardSlice slice = transfer.slice;
        int firstShard = Math.max(slice.firstShard(), StoreKeys.parseShard(cursor.getGroupKey()));
        int endShard = firstShard + Math.ceilDiv(slice.endShard() - firstShard, 2);
        // The slice stays within its former shards, so its order in the queue does not change.
        transfer.slice = new ShardSlice(firstShard, endShard, slice.voters());
        if (endShard < slice.endShard()) {
            addTransfer(new ShardSlice(endShard, slice.endShard(), slice.voters()));
        }
    }

    private void requestPage(Transfer transfer) {
        List<Peer> sources = listSources(transfer.slice);
        LogCursor cursor = transfer.cursor;
        if (cursor == null || sources.isEmpty() || isCheaperToRepairSingly(transfer.slice)) {
            transfer.cursor = null;
            return;
        }
        Peer source = sources.get(Math.floorMod(transfer.sourceIndex, sources.size()));
        LogPageQuery.Builder query = LogPageQuery.newBuilder().setCursor(cursor).setMaxBytes(maxPageBytes);
        inFlightCount++;
        double estimatedCost = lastPageCost;
        pacer.chargeCost(estimatedCost);
        if (mayRetainKnownEntries(transfer.slice)) {
            int endShard = transfer.slice.endShard();
            runtime.queryStore(
                    snapshot -> new LogPageReader(snapshot, topology.getSite()).addKnownPositions(query, endShard),
                    knownQuery -> {
                        pacer.chargeCost(KNOWN_GROUP_COST
                                * knownQuery.getKnownPositions().getGroupIdsCount());
                        sendQuery(transfer, source, knownQuery, estimatedCost);
                    });
        } else {
            sendQuery(transfer, source, query, estimatedCost);
        }
    }

    /**
     * Returns whether this node's outage was short, and another voter has lagged in the slice for far longer. The stream would then
     * compare every group that the other voter has missed, and do so again after each stall.
     */
    private boolean isCheaperToRepairSingly(ShardSlice slice) {
        if (outageNanos >= MIN_LONG_OUTAGE_LEASES * runtime.intervals().leaseNanos()) {
            return false;
        }
        long nowNanos = runtime.getNowNanos();
        int laterShardCount = topology.getShardMap().getShardsCount() - slice.endShard();
        int laggingSites = slice.voters()
                .selectSites(
                        peer -> (peer.isSuspected() || peer.getLastHeartbeat().getStandbyShardCount() > laterShardCount)
                                && nowNanos - caughtUpNanosByPeer.getOrDefault(peer, nowNanos)
                                        > COMPARISONS_PER_REPAIR * outageNanos);
        return SiteSets.remove(laggingSites, topology.getSite()) != 0;
    }

    /** Returns whether the sources may retain entries for another site, which this node then has and retains too. */
    private boolean mayRetainKnownEntries(ShardSlice slice) {
        VoterSet voters = slice.voters();
        int laterShardCount = topology.getShardMap().getShardsCount() - slice.endShard();
        int caughtUpSites = voters.selectSites(peer -> !peer.isSuspected()
                && peer.isResponsive()
                && !peer.getLastHeartbeat().getIsDiskFull()
                && peer.getLastHeartbeat().getStandbyShardCount() <= laterShardCount);
        return mayRetainEntries
                && runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)
                && (SiteSets.countSites(caughtUpSites) < voters.getSiteCount()
                        || voters.getRecord().getBackfillsCount() > 0);
    }

    private void sendQuery(Transfer transfer, Peer source, LogPageQuery.Builder query, double estimatedCost) {
        LogCursor cursor = query.getCursor();
        BooleanSupplier isAwaited = () -> !transfer.hasPage && Objects.equals(cursor, transfer.cursor);
        Consumer<CatchUpMessage> onPage = reply -> {
            if (isAwaited.getAsBoolean()) {
                transfer.hasPage = true;
                waitingTransfers.remove(transfer);
                inFlightCount++;
                runtime.environment()
                        .workers()
                        .submitJob(
                                () -> decodePage(reply.getPage()),
                                page -> applyPage(transfer, source, page, estimatedCost));
            }
        };
        queries.sendQuery(
                source,
                transfer.slice.createQuery().setPageQuery(query),
                runtime.intervals().leaseNanos() << transfer.timeoutCount,
                reply -> {
                    inFlightCount--;
                    if (reply != null) {
                        onPage.accept(reply);
                    } else if (isAwaited.getAsBoolean()) {
                        window = Math.max(MIN_WINDOW, window / 2);
                        transfer.sourceIndex++;
                        moveCursor(transfer, ++transfer.timeoutCount < MAX_TIMEOUT_COUNT ? cursor : null);
                    }
                },
                onPage);
    }

    /** Avoids the peers that are catching up themselves, then those that leaders have skipped, and then the successor, which has the most live traffic. */
    private List<Peer> listSources(ShardSlice slice) {
        int laterShardCount = topology.getShardMap().getShardsCount() - slice.endShard();
        int successorSite = terms.getHolderSite(slice.firstShard(), topology.getSite());
        List<Peer> caughtUpPeers = preferPeers(
                slice.listAvailablePeers(), peer -> peer.getLastHeartbeat().getStandbyShardCount() <= laterShardCount);
        int completeSites = slice.voters().findSitesWithAllEntries();
        List<Peer> completePeers = preferPeers(caughtUpPeers, peer -> SiteSets.contains(completeSites, peer.getSite()));
        return preferPeers(completePeers, peer -> peer.getSite() != successorSite);
    }

    private static List<Peer> preferPeers(List<Peer> peers, Predicate<Peer> isPreferred) {
        return peers.stream().anyMatch(isPreferred)
                ? peers.stream().filter(isPreferred).toList()
                : peers;
    }

    private static LogPage decodePage(ByteString compressedPage) {
        LogPage page = StoredMessages.parseMessage(LogPage.parser(), Compression.decompressBytes(compressedPage));
        var _ = page.getSerializedSize(); // Each entry caches its size, which the event loop needs for the WAL.
        return page;
    }

    private void applyPage(Transfer transfer, Peer source, LogPage page, double estimatedCost) {
        lastPageCost = page.getLogsList().stream()
                .mapToDouble(log -> RepairPacer.computeCost(log.getEntriesCount()))
                .sum();
        pacer.chargeCost(lastPageCost - estimatedCost);
        window = Math.min(MAX_WINDOW, window + 1);
        transfer.timeoutCount = 0;
        int shardCount = transfer.slice.endShard() - transfer.slice.firstShard();
        if (page.hasNextCursor()) {
            sliceShardCount = Math.max(1, shardCount / 2);
        } else if (transfer.pageCount == 0) {
            sliceShardCount = Math.max(sliceShardCount, 2 * shardCount);
        }
        transfer.pageCount++;
        streamedGroupCount += page.getLogsCount();
        applier.applyLogs(
                transfer.slice,
                source.getSite(),
                page.getLogsList(),
                pacer.getRate()::recordPageDelay,
                () -> finishPage(transfer, page.hasNextCursor() ? transfer.lag.chooseNextCursor(page) : null));
    }

    private void finishPage(Transfer transfer, @Nullable LogCursor nextCursor) {
        inFlightCount--;
        transfer.hasPage = false;
        if (transfer.cursor != null && nextCursor != null) {
            splitTransfer(transfer, nextCursor);
        }
        moveCursor(transfer, nextCursor);
    }

    private void moveCursor(Transfer transfer, @Nullable LogCursor nextCursor) {
        if (transfer.cursor != null) {
            transfer.cursor = nextCursor;
            if (nextCursor != null) {
                waitingTransfers.add(transfer);
            }
        }
    }
}
