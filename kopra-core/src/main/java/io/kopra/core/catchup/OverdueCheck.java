package io.kopra.core.catchup;

import io.kopra.core.NodeContext;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.WorkKind;
import java.util.ArrayDeque;

/**
 * Puts a replica in the store's work index once its work is overdue. In a healthy cluster an entry is stable well within
 * the settle time, so the index stays empty and costs no writes.
 */
public final class OverdueCheck {
    /** Bounds the write-backs that one iteration requests. After an outage, tens of thousands are due in each tick. */
    private static final int MAX_OVERDUE_PER_STEP = 512;

    private record Check(Replica replica, long lastPosition, long dueNanos) {}

    private final NodeContext context;
    private final ArrayDeque<Check> checks = new ArrayDeque<>();
    private boolean isStepScheduled;

    public OverdueCheck(NodeContext context) {
        this.context = context;
    }

    /** Schedules a check of the replica if it has unfinished work. */
    public void scheduleCheck(Replica replica) {
        if (replica.getWorkKinds() != 0 && !replica.isIndexRequested() && !replica.getActivity().isAwaitingCheck) {
            replica.getActivity().isAwaitingCheck = true;
            checks.add(new Check(
                    replica,
                    replica.getLastPosition(),
                    context.getNowNanos() + context.getIntervals().getSettleNanos()));
        }
    }

    /** Called once per tick. */
    public void runDueChecks() {
        if (!isStepScheduled) {
            runStep();
        }
    }

    private void runStep() {
        long nowNanos = context.getNowNanos();
        int overdueCount = 0;
        isStepScheduled = false;
        while (!checks.isEmpty()
                && (checks.element().dueNanos() <= nowNanos
                        || checks.element().replica().getWorkKinds() == 0)) {
            if (overdueCount == MAX_OVERDUE_PER_STEP) {
                isStepScheduled = true;
                context.runtime().timers().scheduleAfter(context.getIntervals().getStepNanos(), this::runStep);
                return;
            }
            Check check = checks.remove();
            Replica replica = check.replica();
            replica.getActivity().isAwaitingCheck = false;
            boolean hasProgressed = replica.getLastPosition() > check.lastPosition()
                    && replica.getStablePosition() >= check.lastPosition()
                    && !WorkKind.BEHIND.isIn(replica.getWorkKinds());
            if (hasProgressed) {
                scheduleCheck(replica);
            } else {
                overdueCount += replica.getWorkKinds() == 0 ? 0 : 1;
                context.replicas().updateWorkIndex(replica);
            }
        }
    }
}
