package io.kopra.core.paxos;

import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.SiteSets;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.runtime.Intervals;

/**
 * Decides when the WAL is synced for a batch's vote. A commit waits for the farthest voter of the leader's nearest majority, whose vote is
 * urgent. The leader and nearer voters have slack, which they use to sync less often (journal/iteration-timing.md).
 */
final class VoteScheduler {
    private final BatchWriter batches;
    private final int ownSite;
    /** 10 ms by default. If the majority is nearer than this, the leader's own sync may end last, so none is delayed or urgent. */
    private final long maxDelayNanos;
    /** 3 ms by default: how long a loaded event loop takes to notice a due sync, and again a finished one. */
    private final long iterationNanos;

    VoteScheduler(BatchWriter batches, int ownSite, Intervals intervals) {
        this.batches = batches;
        this.ownSite = ownSite;
        maxDelayNanos = intervals.getLingerNanos() / 2;
        iterationNanos = maxDelayNanos * 3 / 10;
    }

    /** Runs {@code vote} once everything logged so far is durable. */
    void scheduleVote(ProposalBatch batch, Runnable vote) {
        long majorityNanos = findMajorityDistanceMicros(batch) * 1000L;
        long slackNanos = majorityNanos - batch.voters.getDistanceMicros(batch.leaderSite, ownSite) * 1000L;
        if (majorityNanos < maxDelayNanos) {
            batches.runAfterSync(vote);
        } else if (slackNanos < iterationNanos) {
            batches.runAfterUrgentSync(vote);
        } else {
            batches.runAfterDelayedSync(Math.clamp(slackNanos / 2 - iterationNanos, 0, maxDelayNanos), vote);
        }
    }

    /** Returns the round trip from the leader to its nearest majority among the live recipients, or 0 if that is unknown. */
    private static int findMajorityDistanceMicros(ProposalBatch batch) {
        VoterSet voters = batch.voters;
        int sites =
                voters.findNearestMajority(batch.leaderSite, voters.getLiveSites() & ~batch.recipients.skippedSites());
        int maxMicros = 0;
        for (int site = 0; site < voters.getSiteCount(); site++) {
            if (SiteSets.contains(sites, site)) {
                maxMicros = Math.max(maxMicros, voters.getDistanceMicros(batch.leaderSite, site));
            }
        }
        return maxMicros == Integer.MAX_VALUE ? 0 : maxMicros;
    }
}
