package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import io.kopra.core.proto.AcceptedEntries;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.LogId;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One voter's durable state for one group, rebuilt from its WAL records. */
final class VoterImage {
    final String name;
    Ballot promisedBallot = Ballot.getDefaultInstance();
    Ballot acceptedBallot = Ballot.getDefaultInstance();
    LogId highestMark = LogId.getDefaultInstance();
    long commitPosition;
    long lastPosition;
    long stablePosition;
    /** The state at {@link #commitPosition}, or an earlier one if a recovery has skipped to a position without an entry. */
    HistoryNode committedNode;

    boolean hasRows = true;

    /** The state of the last rows that the voter has dropped since a fault or a command last permitted a loss. */
    @Nullable
    HistoryNode droppedRowsNode;

    /** A fault has altered the rows, so the voter may drop them although retention counts on it. */
    boolean hasAlteredRows;

    /** The position of the rows that a rollback has destroyed, on which retention may still count. */
    long lostRowsPosition;

    /** The disk has been rolled back, and the voter has not acted in the group since. */
    boolean mayLackVotes;

    /** The entries above the commit position. */
    final NavigableMap<Long, Entry> tail = new TreeMap<>();

    VoterImage(String name, HistoryNode committedNode) {
        this.name = name;
        this.committedNode = committedNode;
    }

    VoterImage copyImage() {
        VoterImage copy = new VoterImage(name, committedNode);
        copy.promisedBallot = promisedBallot;
        copy.acceptedBallot = acceptedBallot;
        copy.highestMark = highestMark;
        copy.commitPosition = commitPosition;
        copy.lastPosition = lastPosition;
        copy.stablePosition = stablePosition;
        copy.hasRows = hasRows;
        copy.hasAlteredRows = hasAlteredRows;
        copy.tail.putAll(tail);
        return copy;
    }

    /** Returns how much of its vote through {@code position} in {@code ballot} this voter would report to a candidate. */
    long computeHeldPosition(Ballot ballot, long position) {
        int order = ConsensusChecker.BALLOT_ORDER.compare(acceptedBallot, ballot);
        return order > 0 ? position : Math.min(position, order == 0 ? lastPosition : commitPosition);
    }

    void raisePromise(Ballot ballot) {
        if (ConsensusChecker.BALLOT_ORDER.compare(ballot, promisedBallot) > 0) {
            promisedBallot = ballot;
        }
    }

    void acceptEntries(AcceptedEntries accepted) {
        requireTrue(
                ConsensusChecker.BALLOT_ORDER.compare(accepted.getBallot(), promisedBallot) >= 0,
                "promise kept",
                "%s accepts round %d after it promised round %d",
                name,
                accepted.getBallot().getRound(),
                promisedBallot.getRound());
        replaceTail(accepted);
    }

    void replaceTail(AcceptedEntries accepted) {
        requireTrue(
                accepted.getFirstPosition() > commitPosition && accepted.getFirstPosition() <= lastPosition + 1,
                "log order",
                "%s accepts from position %d with commitPosition=%d, lastPosition=%d",
                name,
                accepted.getFirstPosition(),
                commitPosition,
                lastPosition);
        raisePromise(accepted.getBallot());
        acceptedBallot = accepted.getBallot();
        tail.tailMap(accepted.getFirstPosition()).clear();
        lastPosition = accepted.getFirstPosition() - 1;
        accepted.getEntriesList().forEach(entry -> tail.put(++lastPosition, entry));
    }

    boolean holdsRowsAt(long position) {
        return ((hasRows || hasAlteredRows) && commitPosition >= position) || lostRowsPosition >= position;
    }

    /** Discards everything but the promise. Retention may still count on the discarded rows. */
    void discardLog(HistoryNode root) {
        lostRowsPosition = Math.max(lostRowsPosition, hasRows ? commitPosition : 0);
        acceptedBallot = Ballot.getDefaultInstance();
        highestMark = LogId.getDefaultInstance();
        commitPosition = 0;
        lastPosition = 0;
        stablePosition = 0;
        committedNode = root;
        hasRows = true;
        tail.clear();
    }

    void advanceCommitPosition(long position) {
        commitPosition = position;
        lastPosition = Math.max(lastPosition, position);
        tail.headMap(position, true).clear();
    }

    /** Returns whether a read here cannot miss {@code position} of {@code ballot}, even after a restart. */
    boolean coversPosition(Ballot ballot, long position) {
        return commitPosition >= position
                || isAtLeast(acceptedBallot, lastPosition, ballot, position)
                || isAtLeast(highestMark.getBallot(), highestMark.getPosition(), ballot, position);
    }

    void raiseMark(LogId mark) {
        raisePromise(mark.getBallot());
        if (isAtLeast(mark.getBallot(), mark.getPosition(), highestMark.getBallot(), highestMark.getPosition())) {
            highestMark = mark;
        }
    }

    private static boolean isAtLeast(Ballot ballot, long position, Ballot otherBallot, long otherPosition) {
        int order = ConsensusChecker.BALLOT_ORDER.compare(ballot, otherBallot);
        return order > 0 || (order == 0 && position >= otherPosition);
    }
}
