package io.kopra.core.routing;

import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Call;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.IndexedSet;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.runtime.StageHistogram;
import io.kopra.core.runtime.UsageShares;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The admitted calls of a node. It bounds their memory, and ends each one that times out or has no majority. */
public final class CallTable {
    /** After this many routings, the client's backoff takes over. That breaks a duel of two candidates. */
    static final int MAX_RETRIES = 3;

    private static final int RESERVE_DIVISOR = 8;
    private static final int MIN_LARGE_CALL_BYTES = 64 << 10;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final ReplicaCache replicas;
    private final Consumer<PendingCall> router;
    private final SlowRequests slowRequests = new SlowRequests();
    private final UsageShares shares = new UsageShares();
    private final List<StageHistogram> writeHistograms;
    private final IndexedSet<PendingCall> calls = new IndexedSet<>();
    private List<PendingCall> blockedCalls = new ArrayList<>();
    private final MemoryAccount memory;

    /** The part of {@link #memory} that is for the system group. */
    private long systemByteCount;

    public CallTable(NodeRuntime runtime, Topology topology, ReplicaCache replicas, Consumer<PendingCall> router) {
        this.runtime = runtime;
        this.topology = topology;
        this.replicas = replicas;
        this.router = router;
        memory = runtime.getAccount(MemoryUse.CALLS);
        writeHistograms = Stream.of(CallStage.values())
                .map(stage -> runtime.stages().getHistogram(stage.name().toLowerCase(Locale.ROOT)))
                .toList();
    }

    public void admitCall(Call call, PendingCall.Origin origin, Consumer<Response> onResponse) {
        int shard = topology.computeShard(call.getRequest().getGroupId());
        PendingCall pending = new PendingCall(this, call, shard, origin, onResponse);
        calls.addElement(pending);
        memory.addBytes(pending.getHeapBytes());
        systemByteCount += pending.isForSystemGroup() ? pending.getHeapBytes() : 0;
        runtime.countEvent(EventCounts.Event.REQUESTS);
        if (exceedsLimits(pending)) {
            refuseCall(
                    pending,
                    "Node %s has %d pending requests"
                            .formatted(runtime.settings().nodeName(), calls.getSize()));
        } else if (origin.sender() == null) {
            routeCall(pending);
        } else {
            // Executing it now would delay the votes behind it on the same link.
            runtime.environment()
                    .admission()
                    .submitForwardedCall(
                            call,
                            origin.sender().memberId(),
                            () -> routeUnlessDone(pending),
                            () -> refuseCall(pending, "The forwarded request waited too long in the node's queue"));
        }
    }

    private void routeUnlessDone(PendingCall call) {
        if (!call.isDone()) {
            routeCall(call);
        }
    }

    private void refuseCall(PendingCall call, String message) {
        runtime.countEvent(EventCounts.Event.OVERLOAD_REFUSALS);
        call.refuseForNodeOverload(message);
    }

    /**
     * {@code pending} is already counted. The system group has a reserve beyond the limit, because the calls that fill the table may
     * wait for a new shard generation, which a write of that group commits. The reserve is bounded, since admins can read that group.
     */
    private boolean exceedsLimits(PendingCall pending) {
        long byteCount = memory.getUsedBytes();
        // Small calls ignore the pool's limit, so that large ones cannot stop them.
        long maxBytes = pending.getHeapBytes() < MIN_LARGE_CALL_BYTES ? memory.getMaxBytes() : memory.getLimitBytes();
        if (pending.isForSystemGroup()
                && systemByteCount - pending.getHeapBytes() < memory.getMaxBytes() / RESERVE_DIVISOR) {
            return false;
        }
        if (replicas.isBacklogged()
                || (calls.getSize() > 1
                        && byteCount > maxBytes / 2
                        && byteCount > computeLimit(pending.getCall(), maxBytes))) {
            return true;
        }
        if (byteCount > maxBytes / 2) {
            shares.recordUsage(pending.getCall(), pending.getHeapBytes());
        }
        return false;
    }

    /** Deliveries may be delayed, so they leave a quarter of the bytes to clients. Light owners have a reserve beyond the limit. */
    private long computeLimit(Call call, long maxBytes) {
        if (shares.isLightOwner(call)) {
            return maxBytes + maxBytes / RESERVE_DIVISOR;
        }
        return call.hasDelivery() ? maxBytes / 4 * 3 : maxBytes;
    }

    List<StageHistogram> getWriteHistograms() {
        return writeHistograms;
    }

    public SlowRequests getSlowRequests() {
        return slowRequests;
    }

    long getNowNanos() {
        return runtime.getNowNanos();
    }

    /** Only its replica shows whether a read of a minimum position must wait for a new shard generation. */
    void routeCall(PendingCall call) {
        if (mayForkShardMap(call)) {
            call.sendError(
                    ErrorCode.UNAVAILABLE,
                    "A forced start is unfinished, so a skipped node may have a later shard map. Start that node, or wait until the forced one serves");
        } else if ((call.getRequest().getRead().getConsistency() == Consistency.AT_LEAST
                        && !topology.getGenerationGate().blocksSnapshotReads())
                || !tryAwaitGeneration(call)) {
            router.accept(call);
        }
    }

    /** A map that starts a branch shares its version with no other. Before cluster version 3, no other node learns that it must start one. */
    private boolean mayForkShardMap(PendingCall call) {
        return call.isForSystemGroup()
                && call.getRequest().hasCommit()
                && !call.getCall().getStartsMapBranch()
                && !call.isExecuting()
                && (call.getOrigin().sender() == null
                        || runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7))
                && topology.hasForcedSystemVoter();
    }

    boolean tryAwaitGeneration(PendingCall call) {
        if (!awaitsGeneration(call)) {
            return false;
        }
        if (blockedCalls.isEmpty()) {
            runtime.timers().scheduleAfter(runtime.intervals().getLingerNanos(), this::routeBlockedCalls);
        }
        blockedCalls.add(call);
        return true;
    }

    private boolean awaitsGeneration(PendingCall call) {
        return topology.getGenerationGate().blocksCall(call.getRequest().getGroupId(), runtime.getNowNanos())
                && topology.findVotersIfVoting(call.getShard()) != null
                && (needsMajority(call) || topology.getGenerationGate().blocksSnapshotReads());
    }

    private void routeBlockedCalls() {
        List<PendingCall> dueCalls = blockedCalls;
        blockedCalls = new ArrayList<>();
        dueCalls.forEach(this::routeUnlessDone);
    }

    void removeCall(PendingCall call) {
        calls.removeElement(call);
        memory.addBytes(-call.getHeapBytes());
        systemByteCount -= call.isForSystemGroup() ? call.getHeapBytes() : 0;
    }

    /** Called once per tick. */
    public void expireCalls() {
        shares.decayUsage();
        long nowNanos = runtime.getNowNanos();
        for (PendingCall call : calls.copyElements()) {
            VoterSet voters = topology.findVotersIfVoting(call.getShard());
            if (voters != null
                    && needsMajority(call)
                    && !(call.getRequest().hasRead() ? voters.hasReadableMajority() : voters.hasLiveMajority())) {
                failWithoutMajority(call, voters);
            } else if (nowNanos >= call.getDeadlineNanos()) {
                call.sendError(
                        ErrorCode.UNAVAILABLE,
                        "The request timed out at node " + runtime.settings().nodeName()
                                + (awaitsGeneration(call)
                                        ? ", which waits for a new shard generation. That needs a majority of the system shard"
                                        : ""));
            }
        }
    }

    private static boolean needsMajority(PendingCall call) {
        Consistency consistency = call.getRequest().getRead().getConsistency();
        return !call.isExecuting() && consistency != Consistency.SNAPSHOT && consistency != Consistency.PINNED;
    }

    public static void failWithoutMajority(PendingCall call, VoterSet voters) {
        call.handBack(
                ErrorCode.NO_MAJORITY,
                "No majority of the group's %d voters: %d reachable, %d of them usable"
                        .formatted(
                                voters.getSiteCount(),
                                SiteSets.countSites(voters.selectSites(peer -> !peer.isSilent())),
                                SiteSets.countSites(
                                        call.getRequest().hasRead()
                                                ? voters.getReadableSites()
                                                : voters.getAcceptingSites())));
    }
}
