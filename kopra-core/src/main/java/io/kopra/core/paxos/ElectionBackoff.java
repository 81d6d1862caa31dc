package io.kopra.core.paxos;

import io.kopra.core.replica.Activity;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.NodeRuntime;

/**
 * Ends a contest between candidates. Nodes with different views may each choose themselves, and displace each other
 * faster than any can commit. So elections that commit nothing are spaced by random, growing delays.
 */
final class ElectionBackoff {
    /** One failed election is ordinary, as when two sites create a group at once. */
    private static final int UNDELAYED_ELECTION_COUNT = 2;

    private static final int MAX_DOUBLING_COUNT = 4;

    private final NodeRuntime runtime;

    ElectionBackoff(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    void recordElection(Replica replica) {
        Activity activity = replica.getActivity();
        if (activity.electionCommitPosition != replica.getCommitPosition()) {
            activity.electionCommitPosition = replica.getCommitPosition();
            activity.electionCount = 0;
        }
        int doublingCount = Math.min(++activity.electionCount - UNDELAYED_ELECTION_COUNT, MAX_DOUBLING_COUNT);
        activity.backoffEndNanos = runtime.getNowNanos();
        if (doublingCount >= 0) {
            long maxDelayNanos = runtime.intervals().getTickNanos() << doublingCount;
            activity.backoffEndNanos += runtime.environment().random().nextLong(maxDelayNanos);
        }
    }

    boolean isWaiting(Replica replica) {
        Activity activity = replica.getActivity();
        return activity.electionCommitPosition == replica.getCommitPosition()
                && runtime.getNowNanos() < activity.backoffEndNanos;
    }
}
