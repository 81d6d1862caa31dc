package io.kopra.core.coordinator;

import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.LoadMonitor;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.LoadReport;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Decides which shards a slow or restarted node <i>sheds</i>: its successor leads their groups, serves their reads and
 * gets their clients' requests, while this node goes on voting. Any decision is safe; it affects only speed
 * (journal/slow-machines.md).
 */
public final class ShardShedding {
    /** The requests a second that one tick takes back.  */
    private static final int STEP_REQUESTS_PER_SECOND = 400;

    private static final int SATURATED_CPU_PERCENT = 80;
    private static final int RATE_SMOOTHING_TICKS = 50;

    /** A node has recovered while few of this many ticks are late. */
    private static final int RECOVERY_TICKS = 10;

    private static final int MAX_RECOVERED_LATE_TICKS = 3;

    /** A successor that is slow for longer is not just working off the requests that had waited for this node. */
    private static final int MAX_SLOW_SUCCESSOR_TICKS = 50;

    private static final int MIN_BACKOFF_LEASES = 10;
    private static final int MAX_BACKOFF_LEASES = 160;

    /**
     * For this long after its start, a slow node is taken to be compiling its code, for which it needs its load. A
     * restarted node sheds nevertheless if it is overloaded, because its requests would fail.
     */
    private static final int WARM_UP_LEASES = 30;

    private enum Phase {
        SERVING,
        /** The node sheds every shard, and holds no lease, so that no commit waits for it. */
        SHEDDING,
        RESUMING
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LoadMonitor monitor;
    private final LeaseHolder leases;
    private final ShardTerms terms;
    private final boolean isRestart;
    private final long warmUpEndNanos;

    private Phase phase;
    private double shedFraction;
    private Redirect redirect = Redirect.getDefaultInstance();
    private Redirect takeoverRedirect = Redirect.getDefaultInstance();

    /** How long the node must have recovered before it resumes. Without its load, a slow node may look fast. */
    private long backoffNanos;

    private long resumeNanos;
    private long earliestShedNanos;
    private long lastSheddingNanos;
    private int slowSuccessorTickCount;
    private double smoothedRequestRate;
    private boolean hasSheddingPeer;

    // Derived from the shard map of this version.
    private long shardMapVersion;
    private int[] votingShards = new int[0];
    private List<VoterSet> voterSets = List.of();

    /** {@code isRestart} if other sites may have taken over from an earlier incarnation. */
    public ShardShedding(
            NodeRuntime runtime,
            Topology topology,
            LoadMonitor monitor,
            LeaseHolder leases,
            ShardTerms terms,
            boolean isRestart) {
        this.runtime = runtime;
        this.topology = topology;
        this.monitor = monitor;
        this.leases = leases;
        this.terms = terms;
        this.isRestart = isRestart;
        earliestShedNanos = runtime.getNowNanos();
        warmUpEndNanos =
                runtime.getNowNanos() + WARM_UP_LEASES * runtime.intervals().leaseNanos();
        phase = isRestart ? Phase.SHEDDING : Phase.SERVING;
        if (isRestart) {
            shedFraction = 1;
            resumeNanos = runtime.getNowNanos() + runtime.intervals().leaseNanos();
            redirect = createFullRedirect(topology.getShardMap());
        }
    }

    /** Returns the redirect of a node that has restarted, and does not know its successor yet. */
    public static Redirect createFullRedirect(ShardMap shardMap) {
        return Redirect.newBuilder().setShardCount(shardMap.getShardsCount()).build();
    }

    /** Returns what this node's clients should send to another site. */
    public Redirect getRedirect() {
        return takeoverRedirect.getShardCount() > redirect.getShardCount() ? takeoverRedirect : redirect;
    }

    /** Returns how many of its own shards this node sheds. */
    public int countShedShards() {
        return (int) Math.ceil(shedFraction * votingShards.length);
    }

    /** Returns whether the voter of {@code site}, which may be this node, sheds {@code shard}. */
    public boolean isShed(VoterSet voters, int site, int shard) {
        Peer peer = voters.findPeer(site);
        if (peer != null && peer.isSuspected()) {
            return false;
        }
        int shardCount = peer == null
                ? redirect.getShardCount()
                : monitor.getReport(peer).getShedShardCount();
        return shard >= topology.getShardMap().getShardsCount() - shardCount;
    }

    /** Returns the sites that shed {@code shard}, and whose term there another site holds by now. */
    public int findOffloadedSites(VoterSet voters, int shard, ShardTerms terms) {
        int sites = 0;
        if (phase != Phase.SERVING || hasSheddingPeer) {
            for (int site = 0; site < voters.getSiteCount(); site++) {
                sites |=
                        terms.getHolderSite(shard, site) != site && isShed(voters, site, shard) ? SiteSets.of(site) : 0;
            }
        }
        return sites;
    }

    /** Called once per tick, before the takeovers and the lease requests. */
    public void runTick(boolean isReportDue) {
        LoadReport own = monitor.finishTick();
        hasSheddingPeer = topology.getPeers().stream()
                .anyMatch(peer -> monitor.getReport(peer).getShedShardCount() > 0);
        delaySheddingIfRateRose(own.getRequestsPerSecond());
        if (phase != Phase.SERVING || LoadMonitor.isSlow(own)) {
            updateShards();
            int successorSite = findSuccessorSite();
            updatePhase(own, listSuccessors(successorSite));
            updateRedirect(successorSite);
            leases.setDecliningGrants(phase == Phase.SHEDDING);
        }
        takeoverRedirect = computeTakeoverRedirect();
        if (isReportDue) {
            monitor.sendReports(redirect.getShardCount());
        }
    }

    /**
     * Returns the last shards that another site leads and this node cannot read yet, as after an outage. Forwarding their requests
     * would load this node while it catches up, and costs the successor more than serving the clients (journal/log-stream.md).
     */
    private Redirect computeTakeoverRedirect() {
        int shardCount = topology.getShardMap().getShardsCount();
        Redirect.Builder builder = Redirect.newBuilder();
        for (int shard = shardCount - 1; shard >= 0; shard--) {
            VoterSet voters = topology.findVotersIfVoting(shard);
            if (voters != null) {
                Peer holder = voters.findPeer(terms.getHolderSite(shard, topology.getSite()));
                boolean canReadLocally = !voters.isOnStandby(shard) && leases.hasMajorityGrant(voters);
                if (holder == null || holder.isSuspected() || canReadLocally) {
                    break;
                }
                builder.setShardCount(shardCount - shard).setSite(topology.getSiteName(holder.getSite()));
            }
        }
        return builder.build();
    }

    /** A node whose load has just doubled is slow because of that load, or of the code that it compiles for it. */
    private void delaySheddingIfRateRose(int requestRate) {
        // The load that a restarted node takes back is no rise.
        if (phase != Phase.SERVING || (isRestart && isWarmingUp())) {
            smoothedRequestRate = Math.max(smoothedRequestRate, requestRate);
            return;
        }
        if (requestRate > 2 * smoothedRequestRate + STEP_REQUESTS_PER_SECOND) {
            delayShedding(RATE_SMOOTHING_TICKS * runtime.intervals().getTickNanos());
        }
        smoothedRequestRate += (requestRate - smoothedRequestRate) / RATE_SMOOTHING_TICKS;
    }

    private void delayShedding(long delayNanos) {
        earliestShedNanos = Math.max(earliestShedNanos, runtime.getNowNanos() + delayNanos);
    }

    private void updatePhase(LoadReport own, List<Peer> successors) {
        List<LoadReport> reports = successors.stream().map(monitor::getReport).toList();
        if (!voterSets.isEmpty() && voterSets.stream().noneMatch(VoterSet::hasResponsiveMajority)) {
            // This node was stalled or is cut off, so it suspects peers that have not failed, and takes no shard back.
            // It may shed, because every tick of a node that stalls repeatedly can follow a stall.
            if (phase != Phase.SHEDDING
                    && !successors.isEmpty()
                    && canOthersServe(successors)
                    && shouldShed(own, reports)) {
                startShedding();
            }
            return;
        }
        if (successors.isEmpty() || !canOthersServe(successors)) {
            if (phase != Phase.SERVING) {
                delayShedding(backoffNanos);
                takeBackFraction(1);
            }
        } else if (phase == Phase.SHEDDING) {
            if (successors.stream().allMatch(monitor::hasReport)) {
                resumeIfDue(own, reports);
            }
        } else if (shouldShed(own, reports)) {
            startShedding();
        } else if (phase == Phase.RESUMING
                && voterSets.stream().allMatch(leases::hasMajorityGrant)
                && (monitor.countLateTicks(1) == 0 || arePeersSlow())) {
            takeBackFraction((double) STEP_REQUESTS_PER_SECOND / Math.max(1, findHighestRate(reports)));
        }
    }

    /** Returns whether the successors and a majority of each shard's voters are live, and shed nothing themselves. */
    private boolean canOthersServe(List<Peer> successors) {
        return successors.stream()
                        .allMatch(peer ->
                                isServing(peer) && !monitor.getReport(peer).getIsStarting())
                && voterSets.stream()
                        .allMatch(voters ->
                                SiteSets.countSites(voters.selectSites(this::isServing)) > voters.getMajority());
    }

    /** Unlike a suspicion, this does not depend on how promptly this node handles replies. */
    private boolean isServing(Peer peer) {
        return !peer.isDisconnected()
                && peer.getLastHeartbeat().getIsHealthy()
                && monitor.getReport(peer).getShedShardCount() == 0;
    }

    /** A node that relieves a peer, or serves its catch-up, does not shed, so that an overload cannot travel from site to site. */
    private boolean shouldShed(LoadReport own, List<LoadReport> successors) {
        return LoadMonitor.isSlow(own)
                && !hasRecovered()
                && runtime.getNowNanos() >= earliestShedNanos
                && !isRelievingPeer()
                && topology.getPeers().stream()
                        .allMatch(peer ->
                                peer.isSuspected() || peer.getLastHeartbeat().getStandbyShardCount() == 0)
                && successors.stream().allMatch(successor -> shouldShedTo(successor, own));
    }

    private boolean shouldShedTo(LoadReport successor, LoadReport own) {
        if (isWarmingUp()) {
            return isRestart && own.getIsOverloaded() && !successor.getIsOverloaded();
        }
        return LoadMonitor.isFast(successor) && (phase == Phase.RESUMING || hasCapacity(successor, own));
    }

    private boolean isWarmingUp() {
        return runtime.getNowNanos() < warmUpEndNanos;
    }

    /** After a pause, this node also substitutes for healthy peers, because it has handled their replies late. */
    private boolean isRelievingPeer() {
        return leases.getSubstitutedSites() != 0
                && !(monitor.hasSkippedTicks() && topology.getPeers().stream().allMatch(this::isServing));
    }

    /** A saturated node that serves more than its successor is overloaded, and would overload the successor too. */
    private static boolean hasCapacity(LoadReport successor, LoadReport own) {
        return successor.getLoopCpuPercent() < SATURATED_CPU_PERCENT
                && (own.getLoopCpuPercent() < SATURATED_CPU_PERCENT
                        || own.getRequestsPerSecond() < successor.getRequestsPerSecond() * 3L / 4);
    }

    private void startShedding() {
        long leaseNanos = runtime.intervals().leaseNanos();
        boolean isRepeated = runtime.getNowNanos() - lastSheddingNanos < MAX_BACKOFF_LEASES * leaseNanos;
        backoffNanos = Math.clamp(
                isRepeated ? 4 * backoffNanos : 0, MIN_BACKOFF_LEASES * leaseNanos, MAX_BACKOFF_LEASES * leaseNanos);
        phase = Phase.SHEDDING;
        slowSuccessorTickCount = 0;
        shedFraction = 1;
        resumeNanos = runtime.getNowNanos() + backoffNanos;
        runtime.countEvent(EventCounts.Event.SHEDDINGS);
    }

    private void resumeIfDue(LoadReport own, List<LoadReport> successors) {
        long nowNanos = runtime.getNowNanos();
        lastSheddingNanos = nowNanos;
        int requestRate = own.getRequestsPerSecond() + findHighestRate(successors);
        slowSuccessorTickCount = successors.stream().anyMatch(LoadMonitor::isSlow) ? slowSuccessorTickCount + 1 : 0;
        // A node that has shed for overload while it warms up would be overloaded again, even if its peers are slow.
        boolean mustStayShed =
                isWarmingUp() && backoffNanos > 0 && successors.stream().noneMatch(LoadReport::getIsOverloaded);
        if (arePeersSlow() && !mustStayShed) {
            phase = Phase.RESUMING;
        } else if (!hasRecovered()) {
            resumeNanos = Math.max(resumeNanos, nowNanos + backoffNanos);
        } else if (requestRate == 0 || (backoffNanos == 0 && requestRate <= STEP_REQUESTS_PER_SECOND)) {
            takeBackFraction(1);
        } else if (nowNanos >= resumeNanos || slowSuccessorTickCount > MAX_SLOW_SUCCESSOR_TICKS) {
            phase = Phase.RESUMING;
        }
    }

    private boolean hasRecovered() {
        return monitor.countLateTicks(RECOVERY_TICKS) <= MAX_RECOVERED_LATE_TICKS;
    }

    /** Returns whether most peers are slow, which makes this node's links late too. */
    private boolean arePeersSlow() {
        return 2
                        * topology.getPeers().stream()
                                .map(monitor::getReport)
                                .filter(LoadMonitor::isSlow)
                                .count()
                > topology.getPeers().size();
    }

    private void takeBackFraction(double fraction) {
        shedFraction = Math.max(0, shedFraction - fraction);
        if (shedFraction == 0) {
            phase = Phase.SERVING;
        }
    }

    private static int findHighestRate(List<LoadReport> reports) {
        return reports.stream().mapToInt(LoadReport::getRequestsPerSecond).max().orElse(0);
    }

    private void updateShards() {
        if (shardMapVersion != topology.getShardMap().getVersion()) {
            shardMapVersion = topology.getShardMap().getVersion();
            votingShards = IntStream.range(0, topology.getShardMap().getShardsCount())
                    .filter(shard -> topology.findVotersIfVoting(shard) != null)
                    .toArray();
            voterSets = topology.listVoterSets().stream()
                    .filter(voters -> voters.isVoting(topology.getSite()))
                    .toList();
        }
    }

    /** Returns the site that {@link Takeovers} chooses, or -1 if there is none. */
    private int findSuccessorSite() {
        int site = topology.getSite();
        return voterSets.isEmpty()
                ? -1
                : voterSets.getFirst().findNearestSite(site, SiteSets.remove(topology.getStorageSites(), site));
    }

    private List<Peer> listSuccessors(int site) {
        return voterSets.stream()
                .filter(voters -> site >= 0 && voters.isVoting(site))
                .map(voters -> Objects.requireNonNull(voters.findPeer(site)))
                .distinct()
                .toList();
    }

    private void updateRedirect(int successorSite) {
        int shedCount = countShedShards();
        redirect = shedCount == 0
                ? Redirect.getDefaultInstance()
                : Redirect.newBuilder()
                        .setShardCount(
                                topology.getShardMap().getShardsCount() - votingShards[votingShards.length - shedCount])
                        .setSite(topology.getSiteName(successorSite))
                        .build();
    }
}
