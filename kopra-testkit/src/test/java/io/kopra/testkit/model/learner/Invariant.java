package io.kopra.testkit.model.learner;

import io.kopra.testkit.model.learner.NodeState.Role;

/** The properties of {@link LearnerModel}. */
enum Invariant {
    /** No position has two chosen entries. */
    AGREEMENT,
    /** The highest log of every majority has all acknowledged commits. */
    DURABILITY,
    /** One source's rows and the retained entries yield the rows of the acknowledged position. */
    RECOVERABLE_ROWS,
    /** A voter's rows are those of the surviving history at its commit position. */
    CORRECT_ROWS,
    /** A node that evaluates transactions or serves reads has rows. */
    READS_HAVE_ROWS,
    /** The log of the lease holder reaches the acknowledged position. */
    CURRENT_READS,
    /** A cutover keeps the pre-copied rows. This bounds its duration, and is no safety property. */
    NO_SECOND_COPY;

    boolean isViolated(GroupState state, Variant variant) {
        return switch (this) {
            case AGREEMENT -> state.hasConflictingChoice;
            case DURABILITY -> hasMajorityWithoutCommit(state);
            case RECOVERABLE_ROWS -> !state.hasNode(node -> node.isRowSource() && canReplayEntries(state, node.rows));
            case CORRECT_ROWS ->
                state.hasNode(node -> node.role == Role.VOTER
                        && node.hasRows()
                        && node.rows != Histories.getPrefix(state.chosenHistory, node.commitPosition));
            case READS_HAVE_ROWS ->
                state.hasNode(node ->
                        !node.hasRows() && (variant.canEvaluateTransactions(node) || variant.canServeReads(node)));
            case CURRENT_READS ->
                state.isLeaseValid
                        && state.nodes[LearnerModel.MOVE_SOURCE].getLastPosition() < state.acknowledgedPosition;
            case NO_SECOND_COPY ->
                !variant.movesWithoutRows()
                        && state.hasNode(node -> node.role == Role.CUTOVER_JOINER && !node.hasRows());
        };
    }

    private static boolean hasMajorityWithoutCommit(GroupState state) {
        int acknowledgedHistory = Histories.getPrefix(state.chosenHistory, state.acknowledgedPosition);
        return state.hasNode(node -> node.holdsSiteVotes()
                && !Histories.hasPrefix(node.log, acknowledgedHistory)
                && state.hasNode(other -> !other.equals(node) && other.holdsSiteVotes() && !other.hasHigherLog(node)));
    }

    private static boolean canReplayEntries(GroupState state, int rows) {
        if (!Histories.hasPrefix(state.chosenHistory, rows)) {
            return false;
        }
        int position = Histories.getLength(rows);
        if (position >= state.acknowledgedPosition) {
            return true;
        }
        int nextRows = Histories.getPrefix(state.chosenHistory, position + 1);
        return state.hasNode(node -> node.holdsSiteVotes()
                        && node.stablePosition <= position
                        && Histories.hasPrefix(node.log, nextRows))
                && canReplayEntries(state, nextRows);
    }
}
