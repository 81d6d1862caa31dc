package io.kopra.testkit.model.learner;

import io.kopra.testkit.model.learner.NodeState.Role;

/** The rules of journal/learner-model.md, or one deviation from them. */
enum Variant {
    ALL_RULES,
    /** The cutover starts as soon as the learner has a snapshot. */
    NO_FORWARDING,
    /** The cutover starts when the learner has every commit of its own site's voter. */
    LAG_MEASURED_IN_SITE,
    TRIMS_DURING_CUTOVER,
    CUTOVER_WITHOUT_LISTING,
    CUTOVER_OMITS_PROMISES,
    CUTOVER_WITHOUT_LEASE_WAIT,
    /** The learner gets no retained entries with its snapshot, and takes the snapshot's position as its stable position. */
    SNAPSHOT_POSITION_IS_STABLE,
    /** A listed log of a higher ballot replaces the learner's, even if it lacks the learner's commits. */
    LISTING_REPLACES_COMMITS,
    LEARNER_COPIES_ACCEPTED_BALLOT,
    LEARNER_COUNTS_IN_LISTING,
    RETAINED_COPY_COUNTS_IN_LISTING,
    MOVE_VOTES_WITHOUT_ROWS,
    /** As {@link #MOVE_VOTES_WITHOUT_ROWS} and {@link #RELEASE_IGNORES_ROWS} together. */
    MOVE_VOTES_AND_RELEASES_WITHOUT_ROWS,
    RECOVERY_KEEPS_LEARNER,
    /** A recovery restarts the learner only if its position is above the recovered one. */
    RECOVERY_COMPARES_POSITIONS,
    /** A leader without rows replicates and commits the entries that it has adopted, but creates none. */
    ELECTED_WITHOUT_ROWS,
    EVALUATES_WITHOUT_ROWS,
    READS_WITHOUT_ROWS,
    STABLE_POSITION_IGNORES_ROWS,
    STATUS_IGNORES_ROWS,
    RELEASE_IGNORES_ROWS,
    /** A release requires rows at the successor, but not at the other sites. */
    RELEASE_IGNORES_OTHER_SITES,
    FETCHES_ROWS_BELOW_STABLE_POSITION;

    boolean movesWithoutRows() {
        return this == MOVE_VOTES_WITHOUT_ROWS || this == MOVE_VOTES_AND_RELEASES_WITHOUT_ROWS;
    }

    boolean electsWithoutRows() {
        return this == ELECTED_WITHOUT_ROWS || this == EVALUATES_WITHOUT_ROWS;
    }

    boolean canEvaluateTransactions(NodeState node) {
        return node.isLeader && (node.hasRows() || this == EVALUATES_WITHOUT_ROWS);
    }

    boolean canServeReads(NodeState node) {
        return node.role == Role.VOTER && (node.hasRows() || this == READS_WITHOUT_ROWS);
    }

    boolean isListingSource(NodeState node) {
        return node.holdsSiteVotes()
                || (node.role == Role.LEARNER && node.hasRows() && this == LEARNER_COUNTS_IN_LISTING)
                || (node.role == Role.RETAINED_COPY && this == RETAINED_COPY_COUNTS_IN_LISTING);
    }
}
