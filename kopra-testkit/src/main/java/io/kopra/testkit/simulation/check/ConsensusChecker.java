package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;
import static java.util.Objects.requireNonNull;

import io.kopra.api.proto.Shard;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.Placement;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.Applied;
import io.kopra.core.wire.Committed;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.core.wire.StableNotice;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one group's log from the durable records and the messages of its voters. An entry is <i>chosen</i> once a
 * majority has durably accepted it in one ballot; whatever a voter treats as committed must be chosen. Only
 * {@link #revokeUnobservedVotes} removes a chosen entry.
 */
final class ConsensusChecker {
    static final Comparator<Ballot> BALLOT_ORDER = Comparator.comparingInt(Ballot::getRound)
            .thenComparingInt(TermChecker::computeOriginSite)
            .thenComparingInt(Ballot::getTerm)
            .thenComparingInt(Ballot::getMemberId)
            .thenComparingInt(Ballot::getIncarnation);

    private record ChosenEntry(Entry entry, Ballot ballot) {}

    /** A vote in WAL batch {@code sequence}, and the value in {@link BallotVotes#castPositions} before it. */
    private record CastVote(long sequence, Ballot ballot, long epoch, long previousPosition) {}

    /** The entries of one ballot, and by member and epoch the highest position that was accepted in it. */
    private static final class BallotVotes {
        final Map<Long, Entry> entries = new HashMap<>();
        final Map<Integer, Map<Long, Long>> positions = new HashMap<>();

        /** Like {@link #positions}, but includes the votes that were withdrawn after a rollback. */
        final Map<Integer, Map<Long, Long>> castPositions = new HashMap<>();

        long getPosition(int memberId) {
            return positions.getOrDefault(memberId, Map.of()).values().stream().reduce(0L, Math::max);
        }
    }

    private final String groupId;
    private final ShardEpochs epochs;
    private final CommitRuleChecker commitRule;
    private final Map<Integer, VoterImage> voters = new HashMap<>();

    /** By member and WAL sequence, the image before that batch changed it. */
    private final Map<Integer, NavigableMap<Long, VoterImage>> earlierImages = new HashMap<>();

    /** By member, the votes in its WAL, in sequence order. */
    private final Map<Integer, List<CastVote>> castVotes = new HashMap<>();

    private final Map<Ballot, BallotVotes> votesByBallot = new TreeMap<>(BALLOT_ORDER);
    private final List<ChosenEntry> chosenEntries = new ArrayList<>();
    private final Consumer<Entry> onChosen;
    private long announcedPosition;
    private long stablePosition;

    /** The WAL sequence of the batch whose records are being checked. */
    private long batchSequence;

    ConsensusChecker(String groupId, ShardEpochs epochs, CommitRuleChecker commitRule, Consumer<Entry> onChosen) {
        this.commitRule = commitRule;
        this.groupId = groupId;
        this.epochs = epochs;
        this.onChosen = onChosen;
    }

    /** Returns the highest position that any node has shown to be committed. */
    long getAnnouncedPosition() {
        return announcedPosition;
    }

    long getChosenPosition() {
        return chosenEntries.size();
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
        for (; announcedPosition < position; announcedPosition++) {
            Entry previous = announcedPosition == 0
                    ? Entry.getDefaultInstance()
                    : chosenEntries.get((int) announcedPosition - 1).entry;
            commitRule.checkCommit(announcedPosition + 1, previous.getState().getPlacement(), source);
        }
    }

    void checkDurableRecord(int memberId, GroupRecord record) {
        VoterImage voter = getVoter(memberId);
        voter.raisePromise(record.getPromisedBallot());
        voter.hasRows &= !record.getDropsRows() && !record.hasSkip();
        if (record.hasSkip()) {
            announcePosition(record.getSkip().getPosition(), voter.name);
            voter.advanceCommitPosition(record.getSkip().getPosition());
        }
        voter.hasRows |= record.hasInstalledState();
        voter.hasAlteredRows &= !record.hasInstalledState();
        record.getLearnedEntriesList().forEach(entry -> commitEntry(memberId, entry));
        if (record.hasAccepted()) {
            withdrawLostVotes(memberId);
            voter.acceptEntries(record.getAccepted());
            countVote(memberId, record.getAccepted().getFirstPosition());
        }
        if (record.hasCopiedTail()) {
            voter.replaceTail(record.getCopiedTail());
        }
        announcePosition(record.getCommitPosition(), voter.name);
        while (voter.commitPosition < record.getCommitPosition()) {
            commitEntry(memberId, voter.tail.get(voter.commitPosition + 1));
        }
        voter.raiseMark(record.getMark());
        stablePosition = Math.max(
                stablePosition,
                Math.max(record.getStablePosition(), record.getSkip().getPosition()));
        checkRetention(voter);
    }

    /** Checks that a message promises nothing that its sender could forget. */
    void checkSentMessage(int memberId, ReplicaMessage message) {
        withdrawLostVotes(memberId);
        VoterImage voter = getVoter(memberId);
        switch (message) {
            case Accepted accepted -> checkReceipt(memberId, accepted);
            case Accept accept -> announcePosition(accept.commitPosition(), voter.name);
            case Committed committed -> announcePosition(committed.position(), voter.name);
            case ControlMessage control -> checkControlMessage(voter, control.content());
            case Applied _, StableNotice _ -> {}
        }
    }

    private void checkControlMessage(VoterImage voter, GroupMessage message) {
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
            case LEARN -> announcePosition(message.getLearn().getCommitPosition(), voter.name);
            default -> {}
        }
    }

    private void checkReceipt(int memberId, Accepted receipt) {
        VoterImage voter = getVoter(memberId);
        long position = receipt.position();
        commitRule.recordMark(epochs.getSite(memberId), receipt.ballot(), position);
        boolean isDurable = receipt.isMark()
                ? voter.coversPosition(receipt.ballot(), position)
                : Math.max(getVotes(receipt.ballot()).getPosition(memberId), voter.commitPosition) >= position;
        requireTrue(
                isDurable,
                "vote before sync",
                "%s acknowledges position %d in round %d (isMark=%s), which is not durable",
                voter.name,
                position,
                receipt.ballot().getRound(),
                receipt.isMark());
    }

    private void commitEntry(int memberId, @Nullable Entry entry) {
        VoterImage voter = getVoter(memberId);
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
            voter.hasRows &=
                    ((placement.getFullSites() | placement.getPromotedSites()) >> epochs.getSite(memberId) & 1) != 0;
        }
        voter.advanceCommitPosition(position);
    }

    private void countVote(int memberId, long firstPosition) {
        VoterImage voter = getVoter(memberId);
        long epoch = epochs.getVotingEpoch(memberId);
        requireTrue(epoch != 0, "vote of a non-voter", "%s accepts entries, but is not a voter", voter.name);
        Ballot ballot = voter.acceptedBallot;
        BallotVotes votes = getVotes(ballot);
        voter.tail
                .tailMap(Math.min(firstPosition, votes.getPosition(memberId) + 1))
                .forEach((position, entry) -> {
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
        votes.positions.computeIfAbsent(memberId, _ -> new HashMap<>()).merge(epoch, voter.lastPosition, Math::max);
        Map<Long, Long> castPositions = votes.castPositions.computeIfAbsent(memberId, _ -> new HashMap<>());
        castVotes
                .computeIfAbsent(memberId, _ -> new ArrayList<>())
                .add(new CastVote(batchSequence, ballot, epoch, castPositions.getOrDefault(epoch, 0L)));
        castPositions.merge(epoch, voter.lastPosition, Math::max);
        commitRule.recordAccept(epochs.getSite(memberId), ballot, voter.lastPosition);
        long majorityPosition = epochs.computeMajorityPosition(votes.positions);
        for (long position = chosenEntries.size() + 1L; position <= majorityPosition; position++) {
            Entry entry = requireNonNull(votes.entries.get(position));
            chosenEntries.add(new ChosenEntry(entry, ballot));
            onChosen.accept(entry);
        }
    }

    /** Entries through the stable position may be gone, so a majority must hold rows that include them. */
    private void checkRetention(VoterImage changedVoter) {
        int holderCount = 0;
        Shard record = epochs.getLatestRecord();
        for (int site = 0; site < record.getMemberIdsCount(); site++) {
            int memberId = ShardRecords.getSourceId(record, site);
            // A lost disk is exempt until its successor votes.
            boolean isExempt = memberId == ShardRecords.NO_MEMBER && ShardRecords.findJoin(record, site) != null;
            holderCount += stablePosition == 0 || isExempt || getVoter(memberId).holdsRowsAt(stablePosition) ? 1 : 0;
        }
        requireTrue(
                holderCount > record.getMemberIdsCount() / 2,
                "retention",
                "After a record of %s, only %d voters hold rows at stablePosition=%d",
                changedVoter.name,
                holderCount,
                stablePosition);
    }

    /** Called before the member's batch {@code sequence} changes its replica. */
    void saveImage(int memberId, long sequence) {
        batchSequence = sequence;
        earlierImages
                .computeIfAbsent(memberId, _ -> new TreeMap<>())
                .computeIfAbsent(sequence, _ -> getVoter(memberId).copyImage());
    }

    /**
     * Revokes the member's votes in the batches after {@code lastSequence}, which are lost and whose sync no process
     * observed. An unannounced entry stops being chosen if it has a majority with those votes and none without them.
     * Called before {@link #rollBackImage}.
     */
    void revokeUnobservedVotes(int memberId, long lastSequence) {
        long previousMajorityPosition = computeCastMajorityPosition();
        List<CastVote> memberVotes = castVotes.getOrDefault(memberId, List.of());
        while (!memberVotes.isEmpty() && memberVotes.getLast().sequence > lastSequence) {
            CastVote vote = memberVotes.removeLast();
            BallotVotes votes = getVotes(vote.ballot);
            requireNonNull(votes.castPositions.get(memberId)).put(vote.epoch, vote.previousPosition);
            requireNonNull(votes.positions.get(memberId)).merge(vote.epoch, vote.previousPosition, Math::min);
        }
        long retainedPosition = Math.max(announcedPosition, computeCastMajorityPosition());
        if (retainedPosition < chosenEntries.size() && previousMajorityPosition >= chosenEntries.size()) {
            chosenEntries.subList((int) retainedPosition, chosenEntries.size()).clear();
        }
    }

    /** Returns the highest position that has a majority in any ballot, including withdrawn votes. */
    private long computeCastMajorityPosition() {
        return votesByBallot.values().stream()
                .mapToLong(votes -> epochs.computeMajorityPosition(votes.castPositions))
                .max()
                .orElse(0);
    }

    /** The member's disk has lost the batches after {@code lastSequence}. */
    void rollBackImage(int memberId, long lastSequence) {
        castVotes.getOrDefault(memberId, new ArrayList<>()).removeIf(vote -> vote.sequence > lastSequence);
        SortedMap<Long, VoterImage> lostImages =
                earlierImages.getOrDefault(memberId, new TreeMap<>()).tailMap(lastSequence + 1);
        if (!lostImages.isEmpty()) {
            VoterImage restored = lostImages.firstEntry().getValue();
            restored.lostRowsPosition = Stream.concat(lostImages.values().stream(), Stream.of(getVoter(memberId)))
                    .mapToLong(image -> Math.max(image.lostRowsPosition, image.hasRows ? image.commitPosition : 0))
                    .max()
                    .orElseThrow();
            restored.mayLackVotes = true;
            voters.put(memberId, restored);
            lostImages.clear();
            // Only the stopped process could count its votes for its own ballots, so they choose nothing more.
            withdrawVotes(memberId, ballot -> ballot.getMemberId() == memberId);
        }
    }

    /** A vote that a rolled-back member has not got back by the time that it acts again chooses nothing from then on. */
    private void withdrawLostVotes(int memberId) {
        VoterImage voter = getVoter(memberId);
        if (voter.mayLackVotes) {
            voter.mayLackVotes = false;
            withdrawVotes(memberId, _ -> true);
        }
    }

    private void withdrawVotes(int memberId, Predicate<Ballot> ballotFilter) {
        VoterImage voter = getVoter(memberId);
        votesByBallot.forEach((ballot, votes) -> {
            if (ballotFilter.test(ballot)) {
                votes.positions
                        .getOrDefault(memberId, new HashMap<>())
                        .replaceAll((_, position) -> voter.computeHeldPosition(ballot, position));
            }
        });
    }

    /** Returns whether the member durably holds or has marked {@code accept}, or has promised a higher ballot. */
    boolean isHeld(int memberId, LogId accept) {
        VoterImage voter = getVoter(memberId);
        return voter.coversPosition(accept.getBallot(), accept.getPosition())
                || BALLOT_ORDER.compare(voter.promisedBallot, accept.getBallot()) > 0;
    }

    void recordAlteredRows(int memberId) {
        getVoter(memberId).hasAlteredRows = true;
    }

    /** The member has deleted the group's shard. */
    void dropVoter(int memberId) {
        VoterImage dropped = getVoter(memberId);
        voters.remove(memberId);
        checkRetention(dropped);
    }

    private VoterImage getVoter(int memberId) {
        return voters.computeIfAbsent(
                memberId,
                _ -> new VoterImage("%s at member %d of site %s"
                        .formatted(
                                groupId, memberId, ClusterSettings.Topology.formatSiteName(epochs.getSite(memberId)))));
    }

    private BallotVotes getVotes(Ballot ballot) {
        return votesByBallot.computeIfAbsent(ballot, _ -> new BallotVotes());
    }
}
