package io.kopra.core.catchup;

import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.BacklogReader;
import io.kopra.core.proto.Ballot;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.WorkKind;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transfer.RowFetcher;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Works through the work index and the peers' backlogs with no client involved: catches up marked groups, resolves
 * half-accepted positions, and passes the groups with other work to their handlers. It takes small steps, and its
 * messages take the bulk lane, which both ends serve after live traffic. After an outage it runs the {@link LogStream}
 * first, and repairs single groups only when that has ended.
 */
public final class BackgroundRepair {
    /** Bounds the pause of one step. After a stream most changes need no repair, so the pacer hardly limits them. */
    private static final int MAX_CHANGES_PER_STEP = 640;

    /** While a peer is saturated, deferrable work runs for a group in one of so many passes over the index, on average. */
    private static final int SATURATED_PASSES_PER_VISIT = 32;

    private static final class Repair {
        final boolean isOverdueTail;
        final long commitPosition;
        final long lastPosition;
        final long startNanos;
        boolean isTimed;

        Repair(boolean isOverdueTail, Replica replica, long startNanos) {
            this.isOverdueTail = isOverdueTail;
            this.startNanos = startNanos;
            commitPosition = replica.getCommitPosition();
            lastPosition = replica.getLastPosition();
        }
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final FailureDetector detector;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final Repairer repairer;
    private final RowFetcher rowFetcher;
    private final BacklogReader backlog;
    private final Map<WorkKind, Consumer<Replica>> handlers;
    private final RepairPacer pacer;
    private final LiveLatency liveLatency;
    private final LogStream stream;
    private final WaitingOutboxes waitingOutboxes;
    private final Map<WorkKind, WorkIndexScan> scans = new EnumMap<>(WorkKind.class);
    private final ActiveGroups<Repair> repairs = new ActiveGroups<>();

    private final OverdueTails overdueTails = new OverdueTails();

    private int loadingCount;
    private boolean isStepScheduled;
    private boolean isYieldingStep;
    private boolean isProbingStore;
    private long probeStartNanos;

    /** The streamed groups when no change was last unread. */
    private long earlierStreamedCount;

    private long unreadOverdueNanos;

    /** {@code handlers} has an entry for each kind other than {@code BEHIND} and {@code TAIL}. */
    public BackgroundRepair(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            FailureDetector detector,
            BatchWriter batches,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            Repairer repairer,
            RepairPacer pacer,
            LiveLatency liveLatency,
            LogStream stream,
            RowFetcher rowFetcher,
            BacklogReader backlog,
            WaitingOutboxes waitingOutboxes,
            Map<WorkKind, Consumer<Replica>> handlers) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.detector = detector;
        this.batches = batches;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.repairer = repairer;
        this.rowFetcher = rowFetcher;
        this.backlog = backlog;
        this.waitingOutboxes = waitingOutboxes;
        this.handlers = handlers;
        this.pacer = pacer;
        this.liveLatency = liveLatency;
        this.stream = stream;
        for (WorkKind kind : EnumSet.complementOf(EnumSet.of(WorkKind.BACKFILL))) {
            scans.put(kind, new WorkIndexScan(runtime, kind));
        }
    }

    /**
     * Returns the number of groups that are behind, or whose overdue tail a recent pass has not resolved. Each
     * unprocessed change of a backlog counts as a group.
     */
    public long getLaggingGroupCount() {
        return replicaLog.countLaggingGroups() + estimateOverdueChanges() + overdueTails.getCount();
    }

    /** Like {@link #estimateUnreadChanges}, and 0 if it was that within the retry interval: under load a few are often unread. */
    public long estimateOverdueChanges() {
        return runtime.getNowNanos() < unreadOverdueNanos && !stream.isRunning() ? 0 : estimateUnreadChanges();
    }

    /** Returns the unprocessed changes, less one for each streamed group. It is 0 only if none is left and the stream has ended. */
    private long estimateUnreadChanges() {
        long changeCount = backlog.countUnprocessedChanges();
        long streamedCount = runtime.events().getCount(EventCounts.Event.STREAMED_GROUPS) - earlierStreamedCount;
        return changeCount == 0 && !stream.isRunning() ? 0 : Math.max(1, changeCount - streamedCount);
    }

    /** Expires overdue repairs and starts due passes. Called once per tick. */
    public void resumeWork() {
        int inFlightCount = repairs.getGroupCount();
        repairs.visitStates((replica, repair) -> {
            if (runtime.getNowNanos() - repair.startNanos >= runtime.intervals().getAcceptTimeoutNanos()) {
                repairs.removeState(replica);
            }
        });
        pacer.recordTimeouts(inFlightCount - repairs.getGroupCount());

        stream.runTick();
        if (estimateUnreadChanges() == 0) {
            unreadOverdueNanos = runtime.getNowNanos() + runtime.intervals().getRetryNanos();
            earlierStreamedCount = runtime.events().getCount(EventCounts.Event.STREAMED_GROUPS);
        }
        int indexedKinds = replicas.pollIndexedKinds();
        if (WorkKind.RETAINED.isIn(indexedKinds)) {
            stream.recordRetainingGroup();
        }
        scans.forEach((kind, scan) -> {
            if (kind.isIn(indexedKinds)) {
                scan.recordAddedKey();
            }
            boolean hasStartedPass = scan.tryStartPass();
            if (hasStartedPass && kind == WorkKind.TAIL) {
                overdueTails.startPass();
            } else if (hasStartedPass && kind == WorkKind.OUTBOX) {
                waitingOutboxes.startPass();
            }
        });
        if (!isStepScheduled) {
            runStep();
        }
    }

    private void runStep() {
        long startNanos = runtime.getNowNanos();
        isYieldingStep = stream.mustYieldStep();
        pacer.addCredit(startNanos);
        pacer.getRate().setLowMinimum(stream.mayStartSlowly());
        pacer.getRate().recordStoreWait(measureStoreWaitNanos());
        boolean isBusy = countInFlight() >= RepairPacer.MIN_WINDOW;
        if (stream.isRunning() && canWrite() && !runtime.isDiskFull()) {
            stream.requestPages();
            isBusy = true;
        }
        boolean hasMore = false;
        for (Map.Entry<WorkKind, WorkIndexScan> scan : scans.entrySet()) {
            isBusy |= visitIndexedGroups(scan.getKey(), scan.getValue());
            hasMore |= scan.getValue().isActive();
        }
        // The index goes first, because it has the groups that this site reads.
        for (int count = 0;
                count < MAX_CHANGES_PER_STEP && backlog.hasWaitingChange() && canStartWork(WorkKind.BEHIND);
                count++) {
            pacer.chargeVisit();
            backlog.processChange(replica -> tryStartWork(WorkKind.BEHIND, replica));
            isBusy |= count == MAX_CHANGES_PER_STEP - 1;
        }
        pacer.getRate().recordStep(startNanos, runtime.getNowNanos(), !pacer.hasBackgroundCredit());
        isBusy |= !pacer.hasBackgroundCredit();
        if (isBusy) {
            pacer.getRate().recordPressure(Math.max(stream.getLoadPressure(), liveLatency.pollPressure()));
            pacer.getRate().setBehindSchedule(stream.isBehindSchedule());
        }
        isStepScheduled = hasMore || isBusy || backlog.hasWaitingChange();
        if (isStepScheduled) {
            Intervals intervals = runtime.intervals();
            runtime.timers()
                    .scheduleAfter(isBusy ? intervals.getStepNanos() : intervals.getLingerNanos(), this::runStep);
        }
    }

    /** Returns how long the current probe has waited to reach the store. */
    private long measureStoreWaitNanos() {
        if (!isProbingStore && (repairs.getGroupCount() > 0 || stream.isRunning())) {
            isProbingStore = true;
            probeStartNanos = runtime.getNowNanos();
            batches.runAfterWrite(() -> isProbingStore = false);
        }
        return isProbingStore ? runtime.getNowNanos() - probeStartNanos : 0;
    }

    /** Returns the most groups of a kind that one step visits. By default there are up to 400 steps a second. */
    private static int getStepLimit(WorkKind kind) {
        return switch (kind) {
            case BEHIND -> Integer.MAX_VALUE; // The pacer limits these.
            case TAIL -> 64;
            case OUTBOX -> 16;
            case RETAINED -> 4;
            case NON_PREFERRED_LEADER -> 2;
            case BACKFILL -> 0; // The Backfiller visits these.
        };
    }

    /** Returns whether the next step should follow soon. While a peer is down, few retained entries can be retired. */
    private boolean visitIndexedGroups(WorkKind kind, WorkIndexScan scan) {
        int count = getStepLimit(kind);
        for (String groupId; count > 0 && canStartWork(kind) && (groupId = scan.pollGroupId()) != null; count--) {
            VoterSet voters = topology.findVotersIfVoting(topology.computeShard(groupId));
            if (voters != null) {
                if (kind == WorkKind.BEHIND) {
                    pacer.chargeVisit();
                }
                loadingCount++;
                replicas.withReplica(groupId, replica -> {
                    loadingCount--;
                    if (!tryStartWork(kind, replica)) {
                        replicas.updateWorkIndex(replica);
                    }
                });
            }
        }
        return count == 0 && (kind != WorkKind.RETAINED || !hasSuspectedPeer());
    }

    private boolean hasSuspectedPeer() {
        return localVoter.topology().getPeers().stream().anyMatch(Peer::isSuspected);
    }

    private int countInFlight() {
        return repairs.getGroupCount() + loadingCount + backlog.getLoadingCount();
    }

    private boolean canWrite() {
        return canLoadReplicas() && detector.isHealthy();
    }

    private boolean canLoadReplicas() {
        return !batches.isBacklogged() && !replicas.isBacklogged() && !isYieldingStep;
    }

    /** An unhealthy node still visits its outboxes, to count them. */
    private boolean canStartWork(WorkKind kind) {
        if (!(kind == WorkKind.OUTBOX ? canLoadReplicas() : canWrite())) {
            return false;
        }
        return switch (kind) {
            // On a full disk the stream and the snapshots wait, and a repair takes only what frees space.
            case BEHIND ->
                pacer.hasBackgroundCredit()
                        && countInFlight() < pacer.getWindow()
                        && (runtime.isDiskFull() || (!stream.isRunning() && rowFetcher.hasCapacity()));
            case BACKFILL -> false;
            // These get a share above the window, so that a long catch-up does not starve them.
            case TAIL, RETAINED, OUTBOX -> countInFlight() < 2 * pacer.getWindow();
            // An election costs more than a repair and is less urgent, so it waits for the end of a catch-up.
            case NON_PREFERRED_LEADER -> countInFlight() < RepairPacer.MIN_WINDOW / 2 && !backlog.hasWaitingChange();
        };
    }

    /** Returns false if the replica has no work of {@code kind} that this node can do. */
    private boolean tryStartWork(WorkKind kind, Replica replica) {
        boolean hasWork = kind.isIn(replica.getWorkKinds()) && localVoter.findVoters(replica) != null;
        if (kind == WorkKind.BEHIND && (!hasWork || repairs.findState(replica) != null)) {
            pacer.refundVisit();
        }
        if (!hasWork) {
            return false;
        }
        if (kind == WorkKind.OUTBOX) {
            if (!hasLivePeerAsLeader(replica)) {
                loadingCount++;
                waitingOutboxes.countGroup(replica, () -> loadingCount--);
            }
            if (!detector.isHealthy()) {
                return true;
            }
        }
        boolean isOverdueTail = kind == WorkKind.TAIL && overdueTails.recordVisit(replica);
        if (stream.getLoadPressure() > 1
                && isDeferrable(kind, replica)
                && runtime.environment().random().nextInt(SATURATED_PASSES_PER_VISIT) != 0) {
            return true;
        }
        if (kind == WorkKind.BEHIND || kind == WorkKind.TAIL) {
            startRepair(replica, isOverdueTail);
        } else {
            Objects.requireNonNull(handlers.get(kind)).accept(replica);
        }
        return true;
    }

    /** Under saturation, tails and outboxes become overdue by the thousand although their leaders are working on them. */
    private boolean isDeferrable(WorkKind kind, Replica replica) {
        if (kind != WorkKind.TAIL && kind != WorkKind.OUTBOX) {
            return kind == WorkKind.RETAINED || kind == WorkKind.NON_PREFERRED_LEADER;
        }
        return hasLivePeerAsLeader(replica);
    }

    private boolean hasLivePeerAsLeader(Replica replica) {
        Ballot ballot = replica.getPromisedBallot();
        Peer leader = topology.findPeer(ballot.getMemberId());
        return leader != null && !leader.isSuspected() && !localVoter.terms().isFenced(replica.getShard(), ballot);
    }

    private void startRepair(Replica replica, boolean isOverdueTail) {
        if (runtime.isDiskFull()) {
            rowFetcher.dropOutdatedRows(replica);
        } else {
            rowFetcher.startTransfer(replica);
        }
        if ((replica.getMark() != null || replica.hasTail()) && repairs.findState(replica) == null) {
            repairs.putState(replica, new Repair(isOverdueTail, replica, runtime.getNowNanos()));
            repairer.startRepair(replica, true, 0, replica.getHighestKnownAccept());
        }
    }

    /** Ends the replica's repair if it is done. */
    public void advanceRepair(Replica replica) {
        Repair repair = repairs.findState(replica);
        if (repair == null) {
            return;
        }
        // Only the first reply is timed, because a long log takes several round trips.
        if (!repair.isTimed && replica.getCommitPosition() > repair.commitPosition) {
            repair.isTimed = true;
            pacer.getRate().recordDelay(computeQueueingNanos(replica, repair));
        }
        if (replica.getMark() == null && (!replica.hasTail() || replica.getCommitPosition() >= repair.lastPosition)) {
            repairs.removeState(replica);
            if (repair.isOverdueTail) {
                overdueTails.recordResolution();
            }
            pacer.recordRepair(replica.getCommitPosition() - repair.commitPosition);
        }
    }

    /** Returns the repair's time beyond a round trip to the leader, plus the present wait for this node's WAL. */
    private long computeQueueingNanos(Replica replica, Repair repair) {
        VoterSet voters = localVoter.findVoters(replica);
        int leaderSite = replica.getPromisedBallot().getSite();
        long roundTripNanos = voters == null ? 0 : voters.getRoundTripMicros(topology.getSite(), leaderSite) * 1000L;
        return runtime.getNowNanos() - repair.startNanos - roundTripNanos + batches.getSyncWaitNanos();
    }
}
