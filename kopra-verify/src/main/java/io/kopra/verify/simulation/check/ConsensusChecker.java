package io.kopra.verify.simulation.check;

import static io.kopra.verify.simulation.cluster.Violation.requireTrue;
import static java.util.Objects.requireNonNull;

import io.kopra.core.proto.Accepted;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.Placement;
import io.kopra.verify.simulation.cluster.ClusterSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks one group's log from the durable records and the messages of its voters. An entry is <i>chosen</i> once a
 * majority has durably accepted it in one ballot; whatever a voter treats as committed must be chosen.
 */
final class ConsensusChecker {
    static final Comparator<Ballot> BALLOT_ORDER = Comparator.comparingInt(Ballot::getRound)
            .thenComparingInt(Ballot::getSite)
            .thenComparingInt(Ballot::getMemberId)
            .thenComparingInt(Ballot::getIncarnation);

    private record ChosenEntry(Entry entry, Ballot ballot) {}

    /** The entries of one ballot, and by site the highest position that was ever accepted in it. */
    private static final class BallotVotes {
        final Map<Long, Entry> entries = new HashMap<>();
        final long[] positions;

        BallotVotes(int siteCount) {
            positions = new long[siteCount];
        }
    }

    private final String groupId;
    private final List<VoterImage> voters = new ArrayList<>();
    private final Map<Ballot, BallotVotes> votesByBallot = new TreeMap<>(BALLOT_ORDER);
    private final List<ChosenEntry> chosenEntries = new ArrayList<>();
    private final Consumer<Entry> onChosen;
    private long announcedPosition;
    private long stablePosition;

    ConsensusChecker(String groupId, int siteCount, Consumer<Entry> onChosen) {
        this.groupId = groupId;
        this.onChosen = onChosen;
        for (int site = 0; site < siteCount; site++) {
            voters.add(
                    new VoterImage("%s at site %s".formatted(groupId, ClusterSettings.Topology.formatSiteName(site))));
        }
    }

    /** Returns the highest position that any node has shown to be committed. */
    long getAnnouncedPosition() {
        return announcedPosition;
    }

    /** Records that {@code source} treats {@code position} as committed. */
    void announcePosition(long position, Object source) {
        requireTrue(
                position <= chosenEntries.size(),
                "commit without majority",
                "%s treats position %d of %s as committed, but a majority holds only %d",
                source,
                position,
                groupId,
                chosenEntries.size());
        announcedPosition = Math.max(announcedPosition, position);
    }

    void checkDurableRecord(int site, GroupRecord record) {
        VoterImage voter = voters.get(site);
        voter.raisePromise(record.getPromisedBallot());
        voter.hasRows &= !record.getDropsRows() && !record.hasSkip();
        if (record.hasSkip()) {
            announcePosition(record.getSkip().getPosition(), voter.name);
            voter.advanceCommitPosition(record.getSkip().getPosition());
        }
        voter.hasRows |= record.hasInstalledState();
        record.getLearnedEntriesList().forEach(entry -> commitEntry(site, entry));
        if (record.hasAccepted()) {
            voter.acceptEntries(record.getAccepted());
            countVote(site, record.getAccepted().getFirstPosition());
        }
        announcePosition(record.getCommitPosition(), voter.name);
        while (voter.commitPosition < record.getCommitPosition()) {
            commitEntry(site, voter.tail.get(voter.commitPosition + 1));
        }
        voter.raiseMark(record.getMark());
        stablePosition = Math.max(
                stablePosition,
                Math.max(record.getStablePosition(), record.getSkip().getPosition()));
        checkRetention(voter);
    }

    /** Checks that a message promises nothing that its sender could forget. */
    void checkSentMessage(int site, GroupMessage message) {
        VoterImage voter = voters.get(site);
        switch (message.getKindCase()) {
            case PROMISE ->
                requireTrue(
                        BALLOT_ORDER.compare(
                                        voter.promisedBallot,
                                        message.getPromise().getBallot())
                                >= 0,
                        "vote before sync",
                        "%s promises round %d, which is not durable",
                        voter.name,
                        message.getPromise().getBallot().getRound());
            case ACCEPTED -> checkReceipt(site, message.getAccepted());
            case ACCEPT -> announcePosition(message.getAccept().getCommitPosition(), voter.name);
            case COMMITTED -> announcePosition(message.getCommitted().getPosition(), voter.name);
            case LEARN -> announcePosition(message.getLearn().getCommitPosition(), voter.name);
            default -> {}
        }
    }

    private void checkReceipt(int site, Accepted receipt) {
        VoterImage voter = voters.get(site);
        long position = receipt.getPosition();
        boolean isDurable = receipt.getIsMark()
                ? voter.coversPosition(receipt.getBallot(), position)
                : Math.max(getVotes(receipt.getBallot()).positions[site], voter.commitPosition) >= position;
        requireTrue(
                isDurable,
                "vote before sync",
                "%s acknowledges position %d in round %d (isMark=%s), which is not durable",
                voter.name,
                position,
                receipt.getBallot().getRound(),
                receipt.getIsMark());
    }

    private void commitEntry(int site, @Nullable Entry entry) {
        VoterImage voter = voters.get(site);
        long position = voter.commitPosition + 1;
        announcePosition(position, voter.name);
        Entry chosenEntry = chosenEntries.get((int) position - 1).entry;
        requireTrue(
                Objects.equals(chosenEntry, entry),
                "agreement",
                "%s commits an entry at position %d that was not chosen",
                voter.name,
                position);
        if (position == 1) {
            Placement placement = chosenEntry.getState().getPlacement();
            voter.hasRows &= ((placement.getFullSites() | placement.getPromotedSites()) >> site & 1) != 0;
        }
        voter.advanceCommitPosition(position);
    }

    private void countVote(int site, long firstPosition) {
        VoterImage voter = voters.get(site);
        Ballot ballot = voter.acceptedBallot;
        BallotVotes votes = getVotes(ballot);
        voter.tail.tailMap(Math.min(firstPosition, votes.positions[site] + 1)).forEach((position, entry) -> {
            requireTrue(
                    votes.entries.computeIfAbsent(position, _ -> entry).equals(entry),
                    "agreement",
                    "%s accepts a second entry for position %d in round %d",
                    voter.name,
                    position,
                    ballot.getRound());
            if (position <= chosenEntries.size()) {
                ChosenEntry chosen = chosenEntries.get((int) (position - 1));
                requireTrue(
                        BALLOT_ORDER.compare(ballot, chosen.ballot) < 0 || chosen.entry.equals(entry),
                        "agreement",
                        "%s accepts in round %d another entry than round %d chose for position %d",
                        voter.name,
                        ballot.getRound(),
                        chosen.ballot.getRound(),
                        position);
            }
        });
        votes.positions[site] = Math.max(votes.positions[site], voter.lastPosition);
        long[] sortedPositions = votes.positions.clone();
        Arrays.sort(sortedPositions);
        for (long position = chosenEntries.size() + 1L; position <= sortedPositions[voters.size() / 2]; position++) {
            Entry entry = requireNonNull(votes.entries.get(position));
            chosenEntries.add(new ChosenEntry(entry, ballot));
            onChosen.accept(entry);
        }
    }

    /** Entries through the stable position may be gone, so a majority must hold rows that include them. */
    private void checkRetention(VoterImage changedVoter) {
        int holderCount = 0;
        for (VoterImage voter : voters) {
            holderCount += stablePosition == 0 || (voter.hasRows && voter.commitPosition >= stablePosition) ? 1 : 0;
        }
        requireTrue(
                holderCount > voters.size() / 2,
                "retention",
                "After a record of %s, only %d voters hold rows at stablePosition=%d",
                changedVoter.name,
                holderCount,
                stablePosition);
    }

    private BallotVotes getVotes(Ballot ballot) {
        return votesByBallot.computeIfAbsent(ballot, _ -> new BallotVotes(voters.size()));
    }
}
