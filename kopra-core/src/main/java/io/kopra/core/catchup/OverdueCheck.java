package io.kopra.core.catchup;

import io.kopra.core.replica.Activity;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.WorkKind;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.runtime.TicketQueue;

/**
 * Puts a replica in the store's work index once its work is overdue. In a healthy cluster an entry is stable well within
 * the settle time, so the index stays empty and costs no writes.
 */
public final class OverdueCheck {
    /** Bounds the write-backs that one iteration requests. After an outage, tens of thousands are due in each tick. */
    private static final int MAX_OVERDUE_PER_STEP = 512;

    private record Check(Replica replica, long lastPosition, long dueNanos) {}

    private final NodeRuntime runtime;
    private final ReplicaCache replicas;
    private final TicketQueue<Check> checks = new TicketQueue<>();
    private boolean isStepScheduled;

    public OverdueCheck(NodeRuntime runtime, ReplicaCache replicas) {
        this.runtime = runtime;
        this.replicas = replicas;
    }

    /** Schedules a check of the replica if it has unfinished work, and otherwise ends the check that is scheduled. */
    public void updateCheck(Replica replica) {
        Activity activity = replica.findActivity();
        boolean isScheduled = activity != null && activity.checkTicket != TicketQueue.NO_TICKET;
        if (replica.getWorkKinds() == 0) {
            if (isScheduled) {
                removeCheck(replica.getActivity());
                replicas.updateWorkIndex(replica);
            }
        } else if (!isScheduled && !replica.isIndexRequested() && !replica.isWorkInBatch()) {
            replica.getActivity().checkTicket = checks.addElement(new Check(
                    replica,
                    replica.getLastPosition(),
                    runtime.getNowNanos() + runtime.intervals().getAcceptTimeoutNanos()));
        }
    }

    private void removeCheck(Activity activity) {
        checks.removeElement(activity.checkTicket);
        activity.checkTicket = TicketQueue.NO_TICKET;
    }

    /** Called once per tick. */
    public void runDueChecks() {
        if (!isStepScheduled) {
            runStep();
        }
    }

    private void runStep() {
        long nowNanos = runtime.getNowNanos();
        int overdueCount = 0;
        isStepScheduled = false;
        for (Check check; (check = checks.peekFirst()) != null && check.dueNanos() <= nowNanos; ) {
            if (overdueCount == MAX_OVERDUE_PER_STEP) {
                isStepScheduled = true;
                runtime.timers().scheduleAfter(runtime.intervals().getStepNanos(), this::runStep);
                return;
            }
            Replica replica = check.replica();
            removeCheck(replica.getActivity());
            boolean hasProgressed = replica.getLastPosition() > check.lastPosition()
                    && replica.getStablePosition() >= check.lastPosition()
                    && !WorkKind.BEHIND.isIn(replica.getWorkKinds());
            if (hasProgressed) {
                updateCheck(replica);
            } else {
                overdueCount++;
                replicas.updateWorkIndex(replica);
            }
        }
    }
}
