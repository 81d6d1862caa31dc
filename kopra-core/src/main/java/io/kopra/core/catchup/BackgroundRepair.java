package io.kopra.core.catchup;

import io.kopra.core.NodeContext;
import io.kopra.core.paxos.ActiveGroups;
import io.kopra.core.paxos.Retention;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.WorkKind;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Works through the work index with no client involved: catches up marked groups, resolves half-accepted positions,
 * trims retained entries, and finds a leader for undelivered messages.
 *
 * <p>A window bounds the repairs in flight. Their messages take the bulk lane, which both ends serve after live
 * traffic, so the rate falls by itself when either end is busy. The window halves when repairs time out.
 */
public final class BackgroundRepair {
    private static final int MIN_WINDOW = 128;
    private static final int MAX_WINDOW = 4096;

    /** The most groups of each kind that one step starts. At the default linger time there are 50 steps a second. */
    private static final Map<WorkKind, Integer> STEP_LIMITS =
            Map.of(WorkKind.BEHIND, 2048, WorkKind.TAIL, 512, WorkKind.OUTBOX, 128, WorkKind.RETAINED, 32);

    private record Repair(WorkKind kind, long lastPosition, long deadlineNanos) {}

    private final NodeContext context;
    private final Repairer repairer;
    private final SnapshotReceiver snapshots;
    private final Retention retention;
    private final Consumer<Replica> outboxHandler;
    private final Map<WorkKind, WorkIndexScan> scans = new EnumMap<>(WorkKind.class);
    private final ActiveGroups<Repair> repairs = new ActiveGroups<>();
    private int window = MIN_WINDOW;
    private int loadingCount;
    private boolean isStepScheduled;
    private long tailCount;
    private long previousTailCount;

    /** {@code outboxHandler} receives each indexed group that this node leads and that has undelivered messages. */
    public BackgroundRepair(
            NodeContext context,
            Repairer repairer,
            SnapshotReceiver snapshots,
            Retention retention,
            Consumer<Replica> outboxHandler) {
        this.context = context;
        this.repairer = repairer;
        this.snapshots = snapshots;
        this.retention = retention;
        this.outboxHandler = outboxHandler;
        for (WorkKind kind : WorkKind.values()) {
            scans.put(kind, new WorkIndexScan(context.runtime(), kind));
        }
    }

    /** Returns the number of groups that are behind, or whose overdue tail a recent pass has not resolved. */
    public long getLaggingGroupCount() {
        return context.replicas().getBehindCount() + Math.max(tailCount, previousTailCount);
    }

    /** Expires overdue repairs and starts due passes. Called once per tick. */
    public void resumeWork() {
        int inFlightCount = repairs.getGroupCount();
        repairs.visitStates((replica, repair) -> {
            if (context.getNowNanos() >= repair.deadlineNanos()) {
                repairs.removeState(replica);
            }
        });
        if (inFlightCount - repairs.getGroupCount() > window / 4) {
            window = Math.max(MIN_WINDOW, window / 2);
        }
        scans.forEach((kind, scan) -> {
            if (scan.tryStartPass() && kind == WorkKind.TAIL) {
                previousTailCount = tailCount;
                tailCount = 0;
            }
        });
        if (!isStepScheduled) {
            runStep();
        }
    }

    private void runStep() {
        boolean hasMore = false;
        for (Map.Entry<WorkKind, WorkIndexScan> scan : scans.entrySet()) {
            startRepairs(scan.getKey(), scan.getValue());
            hasMore |= scan.getValue().isActive();
        }
        isStepScheduled = hasMore;
        if (hasMore) {
            context.runtime().timers().scheduleAfter(context.getIntervals().getLingerNanos(), this::runStep);
        }
    }

    private void startRepairs(WorkKind kind, WorkIndexScan scan) {
        for (int count = Objects.requireNonNull(STEP_LIMITS.get(kind)); count > 0 && canStartRepair(kind); count--) {
            String groupId = scan.pollGroupId();
            if (groupId == null) {
                return;
            }
            if (context.topology().findVotersIfVoting(context.topology().computeShard(groupId)) == null) {
                continue;
            }
            loadingCount++;
            context.replicas().withReplica(groupId, replica -> {
                loadingCount--;
                startRepair(kind, replica);
            });
        }
    }

    private boolean canStartRepair(WorkKind kind) {
        if (context.batches().isBacklogged()
                || context.replicas().isBacklogged()
                || !context.detector().isHealthy()) {
            return false;
        }
        // The other kinds get a share above the window, so that a long catch-up does not starve them.
        int inFlightCount = repairs.getGroupCount() + loadingCount;
        return kind == WorkKind.BEHIND
                ? inFlightCount < window && snapshots.hasCapacity() && !context.isDiskFull()
                : inFlightCount < 2 * window;
    }

    private void startRepair(WorkKind kind, Replica replica) {
        if (!kind.isIn(replica.getWorkKinds()) || context.findVoters(replica) == null) {
            context.replicas().updateWorkIndex(replica);
            return;
        }
        switch (kind) {
            case BEHIND, TAIL -> {
                tailCount += kind == WorkKind.TAIL ? 1 : 0;
                snapshots.startTransfer(replica);
                if ((replica.getMark() != null || replica.hasTail()) && repairs.findState(replica) == null) {
                    long deadlineNanos =
                            context.getNowNanos() + context.getIntervals().getSettleNanos();
                    repairs.putState(replica, new Repair(kind, replica.getLastPosition(), deadlineNanos));
                    repairer.startRepair(replica, true, 0, replica.getHighestKnownAccept());
                }
            }
            case RETAINED -> retention.queryApplied(replica);
            case OUTBOX -> {
                repairer.ensureLeader(replica);
                if (context.isLeading(replica)) {
                    outboxHandler.accept(replica);
                }
            }
        }
    }

    /** Ends the replica's repair if it is done. */
    public void advanceRepair(Replica replica) {
        Repair repair = repairs.findState(replica);
        if (repair != null
                && replica.getMark() == null
                && (!replica.hasTail() || replica.getCommitPosition() >= repair.lastPosition())) {
            repairs.removeState(replica);
            tailCount -= repair.kind() == WorkKind.TAIL && tailCount > 0 ? 1 : 0;
            window = Math.min(MAX_WINDOW, window + 1);
        }
    }
}
