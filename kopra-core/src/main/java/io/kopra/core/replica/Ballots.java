package io.kopra.core.replica;

import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Mark;

/** The order of ballots, and of positions within ballots. */
public final class Ballots {
    /** Lower than any ballot that a node proposes. */
    public static final Ballot NONE = Ballot.getDefaultInstance();

    private Ballots() {}

    public static int compareBallots(Ballot left, Ballot right) {
        if (left.getRound() != right.getRound()) {
            return Integer.compare(left.getRound(), right.getRound());
        }
        if (left.getSite() != right.getSite()) {
            return Integer.compare(left.getSite(), right.getSite());
        }
        if (left.getMemberId() != right.getMemberId()) {
            return Integer.compare(left.getMemberId(), right.getMemberId());
        }
        return Integer.compare(left.getIncarnation(), right.getIncarnation());
    }

    public static boolean isHigher(Ballot ballot, Ballot other) {
        return compareBallots(ballot, other) > 0;
    }

    public static boolean isSame(Ballot ballot, Ballot other) {
        return compareBallots(ballot, other) == 0;
    }

    public static Mark createMark(Ballot ballot, long position) {
        return Mark.newBuilder().setBallot(ballot).setPosition(position).build();
    }

    /** Returns the higher of two marks: by ballot, then by position. */
    public static Mark selectHigherMark(Mark left, Mark right) {
        int order = compareBallots(left.getBallot(), right.getBallot());
        return order > 0 || (order == 0 && left.getPosition() >= right.getPosition()) ? left : right;
    }
}
