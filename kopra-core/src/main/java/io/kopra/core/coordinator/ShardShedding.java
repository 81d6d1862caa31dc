package io.kopra.core.coordinator;

import io.kopra.core.cluster.LoadMonitor;
import io.kopra.core.cluster.Topology;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.LoadReport;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides how many shards a slow, overloaded or restarted node <i>sheds</i>. It goes on voting in them, and {@link Successors}
 * chooses who serves them. Each tick sheds or takes back at most one block, so that the receivers' reports show the effect
 * before they are overloaded. Any decision is safe; it affects only speed (journal/successors.md).
 */
public final class ShardShedding {
    private static final int BLOCK_COUNT = 32;

    /** The requests a second that one tick takes back while the node warms up. */
    private static final int STEP_REQUESTS_PER_SECOND = 400;

    /** From this CPU use on, a node's load can explain its late ticks. */
    private static final int BUSY_CPU_PERCENT = 60;

    /** From the shedding of a block until its receiver's report includes all of its load. */
    private static final int REPORT_DELAY_TICKS = LoadMonitor.RATE_WINDOW_TICKS + 2;

    private static final int RATE_SMOOTHING_TICKS = 50;

    /** A node has recovered while few of this many ticks show the cause of its shedding. */
    private static final int RECOVERY_TICKS = 10;

    private static final int MAX_RECOVERED_TICKS = 3;

    /** A successor that is overloaded for longer is not just working off the requests that had waited for this node. */
    private static final int MAX_OVERLOADED_SUCCESSOR_TICKS = 15;

    /** The backoff after shedding every shard. It is shorter in proportion for fewer, down to a fifth. */
    private static final int MIN_BACKOFF_LEASES = 10;

    private static final int MAX_BACKOFF_LEASES = 160;

    private static final int PROBATION_LEASES = 5;

    /** Event loops whose CPU use differs by less are equally busy, if their request rates are also close. */
    private static final int MIN_CPU_DIFFERENCE_PERCENT = 15;

    /** For this long after its start, a slow node is taken to be compiling its code, for which it needs its load. */
    private static final int WARM_UP_LEASES = 30;

    private enum Cause {
        RESTART,
        SLOWNESS,
        OVERLOAD
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LoadMonitor monitor;
    private final LeaseHolder leases;
    private final ShardTerms terms;
    private final Successors successors;
    private final long warmUpEndNanos;
    private final BitSet shedShards = new BitSet();

    private List<ShardRun> runs = List.of();
    private int votingShardCount;
    private Cause cause = Cause.RESTART;

    /** The backoff has ended, and no block has been shed since. */
    private boolean isResuming;

    private boolean hasTakenBackShards = true;

    /** The shards that the pace allows this node to take back. */
    private double shardCredit;

    /** How long the node must have recovered before it resumes. Without its load, a slow node may look fast. */
    private long backoffNanos;

    private long recoveredSinceNanos;

    /** A shedding before this time shows that the node has taken back too much. */
    private long probationEndNanos = Long.MIN_VALUE;

    /** One bit for each recent tick that has shed a block. The lowest is the latest. */
    private int blockTicks;

    private long postponementEndNanos = Long.MIN_VALUE;
    private long rateRiseEndNanos;
    private int overloadedSuccessorTickCount;
    private double smoothedRequestRate;

    /** The request rate once the last block and its backlog had left, or 0 until then. It is about the capacity of a saturated node. */
    private int settledRequestRate;

    public ShardShedding(
            NodeRuntime runtime,
            LocalVoter localVoter,
            LoadMonitor monitor,
            LeaseHolder leases,
            Successors successors) {
        this.runtime = runtime;
        topology = localVoter.topology();
        terms = localVoter.terms();
        this.monitor = monitor;
        this.leases = leases;
        this.successors = successors;
        recoveredSinceNanos = runtime.getNowNanos();
        rateRiseEndNanos = recoveredSinceNanos;
        warmUpEndNanos =
                recoveredSinceNanos + WARM_UP_LEASES * runtime.intervals().leaseNanos();
        // Other sites may have taken over from an earlier incarnation.
        if (localVoter.incarnation() > 1) {
            shedShards.set(0, topology.getShardMap().getShardsCount());
            leases.setDecliningGrants(true);
        }
    }

    /** Returns how many of its own shards this node sheds. */
    public int countShedShards() {
        return Math.min(votingShardCount, shedShards.cardinality());
    }

    /** Called once per tick, before the takeovers and the lease requests. */
    public void runTick(boolean isReportDue) {
        monitor.setReadingBacklog(leases.hasLongBacklog());
        LoadReport own = monitor.finishTick();
        blockTicks <<= 1;
        long nowNanos = runtime.getNowNanos();
        long delayNanos = Integer.getInteger("postponedLeases", 0) * runtime.intervals().leaseNanos();
        if (monitor.getSkippedTickCount() > 0 && own.getLoopCpuPercent() >= Integer.getInteger("minCpu", 0) && nowNanos - 10 * delayNanos > postponementEndNanos) {
            postponementEndNanos = nowNanos + delayNanos;
        }
        if (Integer.numberOfTrailingZeros(blockTicks) == RECOVERY_TICKS) {
            settledRequestRate = own.getRequestsPerSecond();
        }
        detectRateRise(own.getRequestsPerSecond());
        if (!shedShards.isEmpty() || LoadMonitor.isSlow(own) || own.getIsSaturated()) {
            updateRuns();
            // A node that was stalled or is cut off suspects peers that have not failed, and takes no shard back. It
            // may
            // shed, because every tick of a node that stalls repeatedly can follow a stall.
            boolean isConnected =
                    runs.isEmpty() || runs.stream().anyMatch(run -> run.voters().hasResponsiveMajority());
            if (!tryShedBlock(own) && isConnected && hasPeerReports()) {
                takeBackShards(own);
            }
            monitor.setShedShards(shedShards);
            if (isConnected) {
                // No commit waits for a node that holds no lease.
                leases.setDecliningGrants(
                        !isResuming && !shedShards.isEmpty() && runs.stream().noneMatch(this::servesAnyHome));
            }
        }
        if (isReportDue) {
            monitor.sendReports();
        }
    }

    private void updateRuns() {
        monitor.setShedShards(shedShards);
        runs = successors.listRuns();
        BitSet votingShards = new BitSet();
        runs.forEach(run -> votingShards.set(run.firstShard(), run.endShard()));
        shedShards.and(votingShards);
        votingShardCount = votingShards.cardinality();
    }

    private boolean hasPeerReports() {
        return topology.getPeers().stream().allMatch(peer -> peer.isSuspected() || monitor.hasReport(peer));
    }

    private boolean servesAnyHome(ShardRun run) {
        return IntStream.range(0, topology.getSiteCount())
                .anyMatch(homeSite -> SiteSets.contains(topology.getStorageSites(), homeSite)
                        && successors.chooseServingSite(run, homeSite) == topology.getSite());
    }

    /** A node whose load has just doubled is slow because of that load, or of the code that it compiles for it. */
    private void detectRateRise(int requestRate) {
        // The load that a node takes back is no rise.
        if (!shedShards.isEmpty()) {
            smoothedRequestRate = Math.max(smoothedRequestRate, requestRate);
            return;
        }
        if (requestRate > 2 * smoothedRequestRate + STEP_REQUESTS_PER_SECOND) {
            rateRiseEndNanos = runtime.getNowNanos()
                    + RATE_SMOOTHING_TICKS * runtime.intervals().getTickNanos();
        }
        smoothedRequestRate += (requestRate - smoothedRequestRate) / RATE_SMOOTHING_TICKS;
    }

    /** Sheds shards whose receivers are the least busy, and returns whether there were any. */
    private boolean tryShedBlock(LoadReport own) {
        if (monitor.countLateTicks(2) == 0) {
            return false;
        }
        if (runtime.getNowNanos() < postponementEndNanos) {
            return false;
        }
        // A saturated node's CPU use understates its load.
        int unreportedCpuPercent = Integer.bitCount(blockTicks & ((1 << REPORT_DELAY_TICKS) - 1))
                * own.getLoopCpuPercent()
                * 3
                / (2 * BLOCK_COUNT);
        List<ShardRun> candidates = runs.reversed().stream()
                .filter(run -> !shedShards.get(run.firstShard()) && findReceiver(run) >= 0)
                .filter(run -> getReceiverReport(run).getLoopCpuPercent() + unreportedCpuPercent
                        < Successors.MAX_RECEIVER_CPU_PERCENT)
                .filter(run -> fitsIdleTime(own, getReceiverReport(run)))
                .sorted(Comparator.comparingInt(run -> getReceiverReport(run).getLoopCpuPercent()))
                .toList();
        List<ShardRun> slowRuns = candidates.stream()
                .filter(run -> isSlowerThanReceiver(own, run))
                .toList();
        if (!slowRuns.isEmpty()) {
            shedBlock(slowRuns, Cause.SLOWNESS);
            return true;
        }
        List<ShardRun> unequalRuns = candidates.stream()
                .filter(run -> !isEquallyBusy(own, getReceiverReport(run)))
                .toList();
        if (!unequalRuns.isEmpty()
                && own.getIsSaturated()
                && monitor.countSaturatedTicks(1) > 0
                && !LoadMonitor.isFast(own)) {
            shedBlock(unequalRuns, Cause.OVERLOAD);
            return true;
        }
        return false;
    }

    /** Charges the next block and the unreported ones to the receiver, at the cost of a whole loop for all of this node's shards. */
    private boolean fitsIdleTime(LoadReport own, LoadReport receiver) {
        int blockCount = 1 + monitor.getSkippedTickCount() + Integer.bitCount(blockTicks & ((1 << REPORT_DELAY_TICKS) - 1));
        int shardCount = blockCount * Math.ceilDiv(votingShardCount, BLOCK_COUNT);
        int loadPercent = Math.max(own.getLoopCpuPercent(), Integer.getInteger("fullLoadPercent", 100));
        return !Boolean.getBoolean("limitsShedding")
                || receiver.getLoopCpuPercent() + loadPercent * shardCount / votingShardCount < Successors.MAX_RECEIVER_CPU_PERCENT;
    }

    /** A shed request costs more, so moving it between two such nodes adds to the overload. */
    private static boolean isEquallyBusy(LoadReport own, LoadReport receiver) {
        return receiver.getRequestsPerSecond() > own.getRequestsPerSecond() * 7L / 8
                && Math.abs(own.getLoopCpuPercent() - receiver.getLoopCpuPercent()) < MIN_CPU_DIFFERENCE_PERCENT
                && receiver.getLoopCpuPercent() >= BUSY_CPU_PERCENT;
    }

    private int findReceiver(ShardRun run) {
        return SiteSets.contains(topology.getStorageSites(), topology.getSite())
                ? successors.chooseReceiver(run, topology.getSite(), topology.getSite())
                : -1;
    }

    private LoadReport getReceiverReport(ShardRun run) {
        return monitor.getReport(run.voters(), findReceiver(run));
    }

    /** Each shed request takes another round trip, so a node that keeps up sheds only if the fault is its machine's. */
    private boolean isSlowerThanReceiver(LoadReport own, ShardRun run) {
        LoadReport receiver = getReceiverReport(run);
        return LoadMonitor.isSlow(own)
                && !isWarmingUp()
                && runtime.getNowNanos() >= rateRiseEndNanos
                && LoadMonitor.hasSpareCapacity(receiver)
                && (own.getLoopCpuPercent() < BUSY_CPU_PERCENT
                        || own.getRequestsPerSecond() < receiver.getRequestsPerSecond() * 3L / 4)
                && hasMajorityOfPeers(run)
                && topology.getPeers().stream()
                        .allMatch(peer ->
                                peer.isSuspected() || peer.getLastHeartbeat().getStandbyShardCount() == 0);
    }

    /** If not, every commit waits for this node's vote, whoever leads. */
    private static boolean hasMajorityOfPeers(ShardRun run) {
        return SiteSets.countSites(Successors.findAvailableSites(run.voters()))
                > run.voters().getMajority();
    }

    private boolean isWarmingUp() {
        return runtime.getNowNanos() < warmUpEndNanos;
    }

    private void shedBlock(List<ShardRun> candidates, Cause newCause) {
        if (hasTakenBackShards) {
            long leaseNanos = runtime.intervals().leaseNanos();
            boolean isRepeated =
                    runtime.getNowNanos() < probationEndNanos && !(newCause == Cause.OVERLOAD && isWarmingUp());
            backoffNanos = Math.clamp(
                    isRepeated ? 4 * backoffNanos : 0,
                    MIN_BACKOFF_LEASES * leaseNanos,
                    MAX_BACKOFF_LEASES * leaseNanos);
            runtime.countEvent(EventCounts.Event.SHEDDINGS);
        }
        cause = newCause;
        blockTicks |= 1;
        isResuming = false;
        hasTakenBackShards = false;
        recoveredSinceNanos = runtime.getNowNanos();
        settledRequestRate = 0;
        int remainingCount = Math.ceilDiv(votingShardCount, BLOCK_COUNT) * (1 + monitor.getSkippedTickCount());
        for (ShardRun run : candidates) {
            int shardCount = Math.min(remainingCount, run.countShards());
            shedShards.set(run.endShard() - shardCount, run.endShard());
            remainingCount -= shardCount;
        }
    }

    private void takeBackShards(LoadReport own) {
        listShedRuns().stream().filter(this::lacksSuccessor).forEach(run -> takeBackShards(run, run.countShards()));
        List<ShardRun> shedRuns = listShedRuns();
        if (shedRuns.isEmpty()) {
            return;
        }
        long nowNanos = runtime.getNowNanos();
        if (countImpairedTicks(RECOVERY_TICKS) > MAX_RECOVERED_TICKS) {
            recoveredSinceNanos = nowNanos;
        }
        boolean hasRecovered = recoveredSinceNanos < nowNanos;
        List<LoadReport> reports = shedRuns.stream().map(this::getHolderReport).toList();
        overloadedSuccessorTickCount =
                reports.stream().anyMatch(LoadReport::getIsSaturated) ? overloadedSuccessorTickCount + 1 : 0;
        int successorRate = reports.stream()
                .mapToInt(LoadReport::getRequestsPerSecond)
                .max()
                .orElseThrow();
        int maxIdleRate = cause == Cause.RESTART ? STEP_REQUESTS_PER_SECOND : 0;
        if (hasRecovered && own.getRequestsPerSecond() + successorRate <= maxIdleRate) {
            shedRuns.forEach(run -> takeBackShards(run, run.countShards()));
            return;
        }
        boolean arePeersAtFault = cause != Cause.OVERLOAD && arePeersSlow();
        isResuming |= arePeersAtFault
                || hasBackoffEnded()
                || (hasRecovered && overloadedSuccessorTickCount > MAX_OVERLOADED_SUCCESSOR_TICKS);
        // Each handover costs elections and resent writes, so a node that is still full takes nothing back. A loop
        // with small batches also looks full, so one that is prompt and has less load than its successor is not.
        boolean hasCapacity = cause != Cause.OVERLOAD
                || own.getLoopCpuPercent() < Successors.MAX_RECEIVER_CPU_PERCENT
                || (LoadMonitor.isFast(own) && own.getRequestsPerSecond() < successorRate);
        if ((isResuming || (hasRecovered && hasLoadFallen(own)))
                && hasCapacity
                && (countImpairedTicks(1) == 0 || arePeersAtFault)
                && shedRuns.stream().anyMatch(run -> leases.hasMajorityGrant(run.voters()))) {
            takeBackBlock(shedRuns, successorRate);
        }
    }

    /** Returns the shed runs, those of the busiest successor first. */
    private List<ShardRun> listShedRuns() {
        return runs.stream()
                .filter(run -> shedShards.get(run.firstShard()))
                .sorted(Comparator.comparingInt(run -> -getHolderReport(run).getLoopCpuPercent()))
                .toList();
    }

    private LoadReport getHolderReport(ShardRun run) {
        return monitor.getReport(run.voters(), terms.getHolderSite(run.firstShard(), topology.getSite()));
    }

    /** Returns whether no other site can serve {@code run} better than this node. */
    private boolean lacksSuccessor(ShardRun run) {
        int servingSite = successors.chooseServingSite(run, topology.getSite());
        return servingSite == topology.getSite()
                || !SiteSets.contains(topology.getStorageSites(), topology.getSite())
                || monitor.getReport(run.voters(), servingSite).getIsStarting()
                || (cause != Cause.OVERLOAD && !hasMajorityOfPeers(run));
    }

    /** Returns how many of the latest {@code tickCount} ticks show the cause of the shedding. */
    private int countImpairedTicks(int tickCount) {
        return cause == Cause.OVERLOAD ? monitor.countSaturatedTicks(tickCount) : monitor.countLateTicks(tickCount);
    }

    private boolean hasBackoffEnded() {
        double shedFraction = (double) shedShards.cardinality() / votingShardCount;
        long delayNanos = cause == Cause.RESTART
                ? runtime.intervals().leaseNanos()
                : (long) (backoffNanos * Math.max(0.2, shedFraction));
        return runtime.getNowNanos() - recoveredSinceNanos >= delayNanos;
    }

    /** Returns whether another block would leave the rate a quarter below {@link #settledRequestRate}. */
    private boolean hasLoadFallen(LoadReport own) {
        long servedCount = (long) votingShardCount - shedShards.cardinality();
        return cause == Cause.OVERLOAD
                && own.getRequestsPerSecond() * (servedCount + Math.ceilDiv(votingShardCount, BLOCK_COUNT))
                        < settledRequestRate * servedCount * 3 / 4;
    }

    /** Returns whether most peers are slow, which makes this node's links late too. */
    private boolean arePeersSlow() {
        long slowCount = topology.getPeers().stream()
                .map(monitor::getReport)
                .filter(LoadMonitor::isSlow)
                .count();
        return 2 * slowCount > topology.getPeers().size();
    }

    private void takeBackBlock(List<ShardRun> shedRuns, int successorRate) {
        double blockShardCount = Math.ceilDiv(votingShardCount, BLOCK_COUNT);
        double warmUpShardCount = (double) votingShardCount * STEP_REQUESTS_PER_SECOND / Math.max(1, successorRate);
        shardCredit = shardCredit % 1 + (isWarmingUp() ? warmUpShardCount : blockShardCount);
        for (ShardRun run : shedRuns) {
            int shardCount = Math.min((int) shardCredit, run.countShards());
            takeBackShards(run, shardCount);
            shardCredit -= shardCount;
        }
    }

    private void takeBackShards(ShardRun run, int shardCount) {
        shedShards.clear(run.firstShard(), run.firstShard() + shardCount);
        hasTakenBackShards = true;
        probationEndNanos =
                runtime.getNowNanos() + PROBATION_LEASES * runtime.intervals().leaseNanos();
    }
}
