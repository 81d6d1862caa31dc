package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Placement;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Checks at each commit of one group that no reader could miss it, whether or not a client reads there just then. */
final class CommitRuleChecker {
    private final String groupId;
    private final int siteCount;
    private final IntFunction<UsableGrants> captureGrants;
    private final NavigableMap<Ballot, BallotReceipts> receiptsByBallot = new TreeMap<>(ConsensusChecker.BALLOT_ORDER);

    /** {@code captureGrants} returns, for a voter's site, which sites can use the grants that it has issued by now. */
    CommitRuleChecker(String groupId, int siteCount, IntFunction<UsableGrants> captureGrants) {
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

    /** After a loss positions recur, and the receipts of the lost entries must not count for the new ones. */
    void clearReceipts() {
        receiptsByBallot.clear();
    }

    /** {@code placement} is the one after the preceding position. */
    void checkCommit(long position, Placement placement, Object source) {
        requireTrue(
                receiptsByBallot.descendingMap().values().stream()
                        .anyMatch(receipts -> receipts.permitsCommit(position, placement)),
                "commit rule",
                "%s treats position %d of %s as committed, while one of readerSites=%d and successorSites=%d can miss it",
                source,
                position,
                groupId,
                placement.getReaderSites(),
                placement.getSuccessorSites());
    }

    private BallotReceipts getReceipts(Ballot ballot) {
        return receiptsByBallot.computeIfAbsent(ballot, _ -> new BallotReceipts(siteCount));
    }
}
