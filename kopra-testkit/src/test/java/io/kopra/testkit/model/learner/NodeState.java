package io.kopra.testkit.model.learner;

/** One node's replica of the group. {@code log} and {@code rows} are {@link Histories}. */
final class NodeState {
    enum Role {
        VOTER,
        LEARNER,
        /** The learner during the join of a planned move. */
        CUTOVER_JOINER,
        /** The replacement of a lost disk, before it votes. */
        REBUILD_JOINER,
        /** Holds every vote of its site, because its successor has not voted yet. */
        FORMER_VOTER,
        /** A former voter whose successor has been activated. */
        RETAINED_COPY,
        RELEASED
    }

    /** Differs from the rows of position 0, which stand for earlier commits that no log retains. */
    static final int NO_ROWS = -1;

    Role role;
    boolean isLeader;
    int promisedBallot;
    int acceptedBallot;
    /** Only the entries above {@code stablePosition} are readable. */
    int log;

    int commitPosition;
    int stablePosition;
    /** The entries whose effects the rows contain, or {@link #NO_ROWS}. */
    int rows = NO_ROWS;
    /** At a leader, the highest position that a follower has reported as applied. It outlives that follower's disk. */
    int reportedPosition;
    /** At a joiner, the bit set of the sites whose headers and tails it has copied. */
    int listedSites;

    NodeState(Role role) {
        this.role = role;
    }

    NodeState(NodeState original) {
        role = original.role;
        isLeader = original.isLeader;
        promisedBallot = original.promisedBallot;
        acceptedBallot = original.acceptedBallot;
        log = original.log;
        commitPosition = original.commitPosition;
        stablePosition = original.stablePosition;
        rows = original.rows;
        reportedPosition = original.reportedPosition;
        listedSites = original.listedSites;
    }

    boolean hasRows() {
        return rows != NO_ROWS;
    }

    boolean holdsSiteVotes() {
        return role == Role.VOTER || role == Role.FORMER_VOTER;
    }

    boolean isRowSource() {
        return hasRows() && (holdsSiteVotes() || role == Role.RETAINED_COPY);
    }

    int getLastPosition() {
        return Histories.getLength(log);
    }

    boolean hasHigherLog(NodeState other) {
        return acceptedBallot != other.acceptedBallot
                ? acceptedBallot > other.acceptedBallot
                : getLastPosition() > other.getLastPosition();
    }

    /** Returns whether {@code source} has trimmed entries that this node cannot commit from its own tail. */
    boolean needsSkip(NodeState source) {
        return source.stablePosition > (acceptedBallot >= source.acceptedBallot ? getLastPosition() : commitPosition);
    }

    void raisePromise(int ballot) {
        if (ballot > promisedBallot) {
            promisedBallot = ballot;
            stopLeading();
        }
    }

    void stopLeading() {
        isLeader = false;
        reportedPosition = 0;
    }

    /** Adopts the log of {@code source} if it is higher. A skip discards the rows. */
    void raiseLog(NodeState source) {
        if (!source.hasHigherLog(this)) {
            return;
        }
        if (needsSkip(source)) {
            rows = NO_ROWS;
            commitPosition = source.stablePosition;
            stablePosition = source.stablePosition;
        }
        log = source.log;
        acceptedBallot = source.acceptedBallot;
    }

    /** Commits and applies the log through {@code position}, or through its end if that is lower. */
    void commitEntries(int position) {
        while (commitPosition < Math.min(position, getLastPosition())) {
            commitPosition++;
            if (hasRows()) {
                rows = Histories.appendEntry(rows, Histories.getEntry(log, commitPosition));
            }
        }
    }

    void copyProgress(NodeState source) {
        commitEntries(source.commitPosition);
        stablePosition = Math.clamp(source.stablePosition, stablePosition, commitPosition);
    }

    /** Replaces the rows and the log by a snapshot of {@code history}, with no retained entries. */
    void installSnapshot(int history) {
        rows = history;
        log = history;
        commitPosition = getLastPosition();
        stablePosition = commitPosition;
    }

    /** Ballots and positions take two bits each. */
    @SuppressWarnings("EnumOrdinal") // The result is never stored.
    long encodeFields() {
        long bits = role.ordinal();
        bits = (bits << 1) | (isLeader ? 1 : 0);
        bits = (bits << 2) | promisedBallot;
        bits = (bits << 2) | acceptedBallot;
        bits = (bits << 7) | log;
        bits = (bits << 2) | commitPosition;
        bits = (bits << 2) | stablePosition;
        bits = (bits << 7) | (rows - NO_ROWS);
        bits = (bits << 2) | reportedPosition;
        return (bits << 3) | listedSites;
    }
}
