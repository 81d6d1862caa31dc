package io.kopra.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.cluster.Peer;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.model.Ballots;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.ChangeList;
import io.kopra.core.proto.ListedChange;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.TestVoter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeLogTest {
    private static final Ballot BALLOT =
            Ballot.newBuilder().setRound(1).setSite(2).setMemberId(3).build();

    private final TestVoter voter = new TestVoter();
    private final ChangeLog changeLog = new ChangeLog(
            voter.runtime,
            voter.topology,
            new LocalVoter(voter.topology, voter.terms, 1, /* runId= */ 1),
            voter.batches,
            voter.createEmptyState());

    @Test
    void cursorBetweenTwoListingsOfOneBatchPassesNeither() {
        Peer reader = Objects.requireNonNull(voter.topology.findPeer(2));
        AtomicLong cursor = new AtomicLong();
        changeLog.addCopiedGroup(voter.createReplica("first"), 0);
        voter.batches.runAfterSync(() -> cursor.set(changeLog.getLastSequence()));
        changeLog.addCopiedGroup(voter.createReplica("second"), 0);

        voter.writeBatch();

        assertThat(changeLog.listRecentChanges(reader, 1, 0, cursor.get()))
                .extracting(ListedChange::getGroupId)
                .contains("second");
        assertThat(changeLog.listRecentChanges(reader, 1, 0, changeLog.getLastSequence()))
                .isEmpty();
    }

    @Test
    void recoveryNeedsABatchThatHasYetToListAnAccept() {
        AtomicLong neededSequence = new AtomicLong();
        voter.batches.runAfterSync(() -> neededSequence.set(changeLog.getNeededSequence()));
        changeLog.addCopiedGroup(voter.createReplica("group"), 0);

        voter.writeBatch();

        assertThat(neededSequence).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource({"25, 26", "26, 25"})
    void listsTheHighestAcceptOfAGroupInEitherOrderOfVotes(long firstPosition, long secondPosition) {
        Replica replica = voter.createReplica("group");
        for (long position : List.of(firstPosition, secondPosition)) {
            voter.batches.runAfterSync(
                    () -> changeLog.addAccept(replica, BALLOT, position, true, RecipientSites.EVERY_PEER));
        }

        voter.writeBatch();

        assertThat(changeLog.listRecentChanges(Objects.requireNonNull(voter.topology.findPeer(2)), 1, 0, 0))
                .containsExactly(createChange(26));
    }

    @ParameterizedTest
    @CsvSource({"25, 26", "26, 25"})
    void storesTheHighestAcceptOfAGroupInEitherOrderOfVotes(long firstPosition, long secondPosition) throws Exception {
        changeLog.getReaderLists().addChange(2, createChange(firstPosition));
        changeLog.getReaderLists().addChange(2, createChange(secondPosition));
        changeLog.getReaderLists().saveLists(1);

        voter.writeBatch();

        StoreWrite.Put put =
                (StoreWrite.Put) voter.submittedBatches.getFirst().writes().getFirst();
        assertThat(ChangeList.parseFrom(put.value()).getChangesList()).containsExactly(createChange(26));
    }

    private static ListedChange createChange(long position) {
        return ListedChange.newBuilder()
                .setGroupId("group")
                .setMark(Ballots.createMark(BALLOT, position))
                .build();
    }
}
