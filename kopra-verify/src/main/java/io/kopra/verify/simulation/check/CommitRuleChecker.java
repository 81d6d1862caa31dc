package io.kopra.verify.simulation.check;

import static io.kopra.verify.simulation.cluster.Violation.requireTrue;

import io.kopra.core.proto.Ballot;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Checks at each commit of one group that no reader could miss it, whether or not a client reads there just then. */
final class CommitRuleChecker {
    private final String groupId;
    private final int siteCount;
    private final IntFunction<IntPredicate> captureGrants;
    private final NavigableMap<Ballot, BallotReceipts> receiptsByBallot = new TreeMap<>(ConsensusChecker.BALLOT_ORDER);

    /** {@code captureGrants} returns, for a voter's site, which sites can use the grants that it has issued by now. */
    CommitRuleChecker(String groupId, int siteCount, IntFunction<IntPredicate> captureGrants) {
        this.groupId = groupId;
        this.siteCount = siteCount;
        this.captureGrants = captureGrants;
    }

    void recordAccept(int site, Ballot ballot, long position) {
        getReceipts(ballot).recordAccept(site, position, captureGrants.apply(site));
    }

    void recordMark(int site, Ballot ballot, long position) {
        getReceipts(ballot).recordMark(site, position);
    }

    /** {@code readerSites} are those of the placement after the preceding position. */
    void checkCommit(long position, int readerSites, Object source) {
        requireTrue(
                receiptsByBallot.descendingMap().values().stream()
                        .anyMatch(receipts -> receipts.permitsCommit(position, readerSites)),
                "commit rule",
                "%s treats position %d of %s as committed, while one of readerSites=%d can miss it",
                source,
                position,
                groupId,
                readerSites);
    }

    private BallotReceipts getReceipts(Ballot ballot) {
        return receiptsByBallot.computeIfAbsent(ballot, _ -> new BallotReceipts(siteCount));
    }
}
