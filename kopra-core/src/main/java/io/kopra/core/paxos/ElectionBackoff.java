package io.kopra.core.paxos;

import io.kopra.core.replica.Activity;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.NodeRuntime;

/**
 * Ends a contest between candidates. Nodes with different views may each choose themselves, and displace each other
 * faster than any can commit. So after a few elections that commit nothing, the site with the higher index yields for as
 * long as a commit can take. If that fails too, elections are spaced by random, growing delays.
 */
final class ElectionBackoff {
    /** One failed election is ordinary, as when two sites create a group at once. */
    private static final int UNDELAYED_ELECTION_COUNT = 2;

    private static final int MAX_DOUBLING_COUNT = 4;

    /** Past this count, the site with the lower index may be unable to commit, and loses its priority. */
    private static final int MAX_PRIORITIZED_ELECTION_COUNT = 4;

    /** The winner may have to wait until the loser's leases have ended. */
    private static final int YIELD_LEASES = 2;

    private final NodeRuntime runtime;
    private final int site;

    ElectionBackoff(NodeRuntime runtime, int site) {
        this.runtime = runtime;
        this.site = site;
    }

    void recordElection(Replica replica) {
        Activity activity = replica.getActivity();
        if (activity.electionCommitPosition != replica.getCommitPosition()) {
            activity.electionCommitPosition = replica.getCommitPosition();
            activity.electionCount = 0;
        }
        int doublingCount = Math.min(++activity.electionCount - UNDELAYED_ELECTION_COUNT, MAX_DOUBLING_COUNT);
        activity.electionNanos = runtime.getNowNanos();
        activity.backoffEndNanos = runtime.getNowNanos();
        if (doublingCount >= 0) {
            long maxDelayNanos = runtime.intervals().getTickNanos() << doublingCount;
            activity.backoffEndNanos += runtime.environment().random().nextLong(maxDelayNanos);
        }
    }

    boolean isWaiting(Replica replica) {
        Activity activity = replica.getActivity();
        if (activity.electionCommitPosition != replica.getCommitPosition()) {
            return false;
        }
        int rivalSite = replica.getPromisedBallot().getSite();
        if (rivalSite != site
                && activity.electionCount >= UNDELAYED_ELECTION_COUNT
                && activity.electionCount <= MAX_PRIORITIZED_ELECTION_COUNT) {
            return rivalSite < site
                    && runtime.getNowNanos()
                            < activity.electionNanos
                                    + YIELD_LEASES * runtime.intervals().leaseNanos();
        }
        return runtime.getNowNanos() < activity.backoffEndNanos;
    }
}
