package io.kopra.core.model;

import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.LogId;

/** The order of ballots, and of positions within ballots. */
public final class Ballots {
    /** Lower than any ballot that a node proposes. */
    public static final Ballot NONE = Ballot.getDefaultInstance();

    /** The terms of an origin belong to the sites in turn, from the origin on. No cluster has more sites than this. */
    public static final int TERM_ROTATION = 8;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final InternTable<Ballot> SHARED = new InternTable<>();

    private Ballots() {}

    public static Ballot internBallot(Ballot ballot) {
        return SHARED.internValue(
                ballot,
                ((ballot.getRound() * 31 + ballot.getTerm()) * 31 + ballot.getIncarnation()) * 1021
                        + ballot.getMemberId());
    }

    /** Returns a hash that is the same in every process. Ballots that differ in only one field have different hashes. */
    public static long hashBallot(Ballot ballot) {
        long hash = ballot.getRound() * HASH_MULTIPLIER + ballot.getTerm();
        hash = hash * HASH_MULTIPLIER + ballot.getSite();
        hash = hash * HASH_MULTIPLIER + ballot.getMemberId();
        return hash * HASH_MULTIPLIER + ballot.getIncarnation();
    }

    /** Returns the site that won the ballot's round by {@code Prepare}. */
    public static int getOriginSite(Ballot ballot) {
        return Math.floorMod(ballot.getSite() - ballot.getTerm(), TERM_ROTATION);
    }

    /** Returns the site to which {@code term} of {@code originSite} belongs. */
    public static int getTermSite(int originSite, int term) {
        return (originSite + term) % TERM_ROTATION;
    }

    /** Returns the first term of {@code originSite} from {@code minTerm} on that belongs to {@code site}. */
    public static int computeSiteTerm(int originSite, int site, int minTerm) {
        return minTerm + Math.floorMod(site - originSite - minTerm, TERM_ROTATION);
    }

    public static int compareBallots(Ballot left, Ballot right) {
        if (left.getRound() != right.getRound()) {
            return Integer.compare(left.getRound(), right.getRound());
        }
        if (left.getSite() != right.getSite() || left.getTerm() != right.getTerm()) {
            int order = Integer.compare(getOriginSite(left), getOriginSite(right));
            return order != 0 ? order : Integer.compare(left.getTerm(), right.getTerm());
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

    public static LogId createMark(Ballot ballot, long position) {
        return LogId.newBuilder().setBallot(ballot).setPosition(position).build();
    }

    /** Returns the higher of two marks: by ballot, then by position. */
    public static LogId selectHigherMark(LogId left, LogId right) {
        int order = compareBallots(left.getBallot(), right.getBallot());
        return order > 0 || (order == 0 && left.getPosition() >= right.getPosition()) ? left : right;
    }
}
