package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.check.ViolationAssertions.assertViolates;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Join;
import io.kopra.api.proto.Shard;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.Promise;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.Committed;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.testkit.simulation.cluster.PermittedLoss;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ConsensusCheckerTest {
    private static final Entry FIRST_ENTRY = createEntry("first");
    private static final Entry RIVAL_ENTRY = createEntry("rival");

    private final List<Entry> chosenEntries = new ArrayList<>();
    private final ShardEpochs epochs = new ShardEpochs(
            Shard.newBuilder().setEpoch(1).addAllMemberIds(List.of(0, 1, 2)).build(), _ -> false);
    private boolean hasUsableGrants;
    private final ConsensusChecker checker = new ConsensusChecker(
            "g",
            epochs,
            new CommitRuleChecker("g", 3, _ -> (_, _) -> hasUsableGrants),
            new HistoryTree(_ -> {}),
            node -> chosenEntries.add(node.entry));

    @Test
    void choosesOnlyWhatAMajorityAcceptedInOneBallot() {
        accept(0, 1, FIRST_ENTRY);
        accept(1, 2, FIRST_ENTRY);
        assertThat(chosenEntries).isEmpty();
        accept(2, 2, FIRST_ENTRY);
        assertThat(chosenEntries).containsExactly(FIRST_ENTRY);
    }

    @Test
    void rejectsCommitWithoutMajority() {
        accept(0, 1, FIRST_ENTRY);
        assertViolates("commit without majority", () -> commitFirstPosition(0));
        assertViolates(
                "commit without majority",
                () -> checker.checkSentMessage(0, new Committed("", Ballot.getDefaultInstance(), 1)));
    }

    @Test
    void rejectsHigherBallotThatReplacesChosenEntry() {
        chooseFirstEntry();
        assertViolates("agreement", () -> accept(2, 3, RIVAL_ENTRY));
    }

    @Test
    void rejectsTwoEntriesInOneBallot() {
        accept(0, 1, FIRST_ENTRY);
        assertViolates("agreement", () -> accept(1, 1, RIVAL_ENTRY));
    }

    @Test
    void rejectsCommitOfLosingEntry() {
        accept(2, 1, RIVAL_ENTRY);
        chooseFirstEntry();
        assertViolates("agreement", () -> commitFirstPosition(2));
    }

    @Test
    void rejectsAcceptBelowPromise() {
        checker.checkDurableRecord(
                0, GroupRecord.newBuilder().setPromisedBallot(createBallot(2)).build());
        assertViolates("promise kept", () -> accept(0, 1, FIRST_ENTRY));
    }

    @Test
    void rejectsAcceptAcrossGap() {
        GroupRecord.Builder record = GroupRecord.newBuilder();
        record.getAcceptedBuilder()
                .setBallot(createBallot(1))
                .setFirstPosition(2)
                .addEntries(FIRST_ENTRY);
        assertViolates("log order", () -> checker.checkDurableRecord(0, record.build()));
    }

    @Test
    void rejectsVotesAndReceiptsThatAreNotDurable() {
        for (ReplicaMessage message : List.of(
                new ControlMessage(GroupMessage.newBuilder()
                        .setPromise(Promise.newBuilder().setBallot(createBallot(1)))
                        .build()),
                new Accepted("", createBallot(1), 1, false, false, 0, List.of()),
                new Accepted("", createBallot(1), 1, true, false, 0, List.of()))) {
            assertViolates("vote before sync", () -> checker.checkSentMessage(0, message));
        }
    }

    @Test
    void rejectsTrimmingBeforeAMajorityHoldsRows() {
        chooseFirstEntry();
        commitFirstPosition(0);
        commitFirstPosition(2, FIRST_ENTRY);
        assertViolates(
                "retention",
                () -> checker.checkDurableRecord(
                        0, GroupRecord.newBuilder().setStablePosition(1).build()));
    }

    @Test
    void rejectsDroppingRowsThatRetentionNeeds() {
        chooseFirstEntry();
        commitFirstPosition(0);
        commitFirstPosition(1);
        checker.checkDurableRecord(
                0, GroupRecord.newBuilder().setStablePosition(1).build());
        assertViolates(
                "retention",
                () -> checker.checkDurableRecord(
                        1, GroupRecord.newBuilder().setDropsRows(true).build()));
    }

    @Test
    void choosesNothingFromAReplacedMemberAndAVoterOfTheNextEpoch() {
        startJoinAtSiteTwo();
        accept(2, 1, FIRST_ENTRY);
        epochs.recordAdoption(0, 2);
        accept(0, 1, FIRST_ENTRY);
        assertThat(chosenEntries).isEmpty();
        accept(1, 1, FIRST_ENTRY);
        assertThat(chosenEntries).containsExactly(FIRST_ENTRY);
    }

    @Test
    void rejectsVoteOfJoiningMember() {
        startJoinAtSiteTwo();
        epochs.recordAdoption(3, 2);
        assertViolates("vote of a non-voter", () -> accept(3, 1, FIRST_ENTRY));
    }

    @Test
    void rejectsCommitThatAReaderWithLeasesCanMiss() {
        Entry.Builder addsReader = FIRST_ENTRY.toBuilder();
        addsReader.getStateBuilder().getPlacementBuilder().setReaderSites(0b100);
        GroupRecord.Builder record = GroupRecord.newBuilder();
        record.getAcceptedBuilder().setFirstPosition(1).addEntries(addsReader).addEntries(FIRST_ENTRY);
        checker.checkDurableRecord(0, record.build());
        checker.checkDurableRecord(1, record.build());
        hasUsableGrants = true;
        assertViolates("commit rule", () -> checker.announcePosition(2, "test"));
        hasUsableGrants = false;
        checker.announcePosition(2, "test");
    }

    @Test
    void revokesEntryWhoseMajorityNeededAnUnobservedVote() {
        acceptInBatch(0, 1, 1);
        acceptInBatch(1, 1, 1);
        loseUnobservedBatches(1, 0);
        acceptInBatch(0, 2, 1);
        assertThat(checker.findChosenEnd().position).isZero();
        assertViolates("commit without majority", () -> checker.announcePosition(1, "test"));
        accept(2, 3, RIVAL_ENTRY);
    }

    @Test
    void retainsAnnouncedEntryAfterLossOfAnUnobservedVote() {
        acceptInBatch(0, 1, 1);
        acceptInBatch(1, 1, 1);
        checker.announcePosition(1, "test");
        loseUnobservedBatches(1, 0);
        assertViolates("agreement", () -> accept(2, 3, RIVAL_ENTRY));
    }

    @Test
    void retainsEntryWhoseMajorityIncludesALostObservedVote() {
        acceptInBatch(0, 1, 1);
        acceptInBatch(1, 1, 1);
        acceptInBatch(2, 1, 1);
        checker.rollBackImage(0, 0);
        loseUnobservedBatches(1, 0);
        assertViolates("agreement", () -> accept(2, 3, RIVAL_ENTRY));
    }

    @Test
    void retainsEntryAfterLossOfARepeatedVote() {
        acceptInBatch(0, 1, 1);
        acceptInBatch(1, 1, 1);
        acceptInBatch(1, 2, 1);
        loseUnobservedBatches(1, 1);
        assertViolates("agreement", () -> accept(2, 3, RIVAL_ENTRY));
    }

    @Test
    void retainsEntryWithAMajorityInAnotherBallot() {
        acceptInBatch(0, 1, 1);
        acceptInBatch(1, 1, 1);
        acceptInBatch(0, 2, 2);
        acceptInBatch(2, 1, 2);
        loseUnobservedBatches(1, 0);
        assertViolates("agreement", () -> accept(2, 3, RIVAL_ENTRY));
    }

    @Test
    void ignoresOnlyTheLateVoteForAnErasedRunInARepeatedBallot() {
        Entry lostEntry = assignHistoryId(FIRST_ENTRY, 7);
        Entry nextEntry = assignHistoryId(RIVAL_ENTRY, 8);
        sendProposal(lostEntry);
        epochs.recordPermittedLoss();
        checker.permitLoss(
                new PermittedLoss(PermittedLoss.Cause.MAJORITY_ROLLBACK, 0, List.of(Set.of(0, 1, 2)), Map.of(0, -1)));
        accept(2, 1, lostEntry);

        sendProposal(nextEntry);
        accept(0, 1, nextEntry);

        assertViolates("agreement", () -> accept(1, 1, assignHistoryId(FIRST_ENTRY, 9)));
        sendProposal(lostEntry);
        assertViolates("agreement", () -> accept(1, 1, lostEntry));
    }

    private void sendProposal(Entry entry) {
        checker.checkSentMessage(
                0,
                new Accept(
                        "g",
                        createBallot(1),
                        1,
                        List.of(entry),
                        0,
                        0,
                        0,
                        0,
                        0,
                        false,
                        null,
                        ByteString.EMPTY,
                        Accept.NO_BATCH,
                        0));
    }

    private static Entry assignHistoryId(Entry entry, long historyId) {
        return entry.toBuilder()
                .setState(entry.getState().toBuilder().setHistoryId(historyId))
                .build();
    }

    private void acceptInBatch(int memberId, long sequence, int round) {
        checker.saveImage(memberId, sequence);
        accept(memberId, round, FIRST_ENTRY);
    }

    private void loseUnobservedBatches(int memberId, long lastSequence) {
        checker.revokeUnobservedVotes(memberId, lastSequence);
        checker.rollBackImage(memberId, lastSequence);
    }

    private void startJoinAtSiteTwo() {
        epochs.addRecord(Shard.newBuilder()
                .setEpoch(2)
                .addAllMemberIds(List.of(0, 1, 3))
                .setJoiningSites(0b100)
                .addJoins(Join.newBuilder().setSite(2).setEpoch(2).setFormerMemberId(2))
                .build());
    }

    private void chooseFirstEntry() {
        accept(0, 2, FIRST_ENTRY);
        accept(1, 2, FIRST_ENTRY);
    }

    private void commitFirstPosition(int memberId, Entry... learnedEntries) {
        checker.checkDurableRecord(
                memberId,
                GroupRecord.newBuilder()
                        .addAllLearnedEntries(List.of(learnedEntries))
                        .setCommitPosition(1)
                        .build());
    }

    private void accept(int memberId, int round, Entry entry) {
        GroupRecord.Builder record = GroupRecord.newBuilder();
        record.getAcceptedBuilder()
                .setBallot(createBallot(round))
                .setFirstPosition(1)
                .addEntries(entry);
        checker.checkDurableRecord(memberId, record.build());
    }

    private static Ballot createBallot(int round) {
        return Ballot.newBuilder().setRound(round).build();
    }

    /** Site 2 is a witness. */
    private static Entry createEntry(String effects) {
        Entry.Builder entry = Entry.newBuilder().setEffects(ByteString.copyFromUtf8(effects));
        entry.getStateBuilder().getPlacementBuilder().setFullSites(0b011);
        return entry.build();
    }
}
