package io.kopra.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.cluster.Peer;
import io.kopra.core.proto.ListedChange;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.TestVoter;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
    private final TestVoter voter = new TestVoter();
    private final ChangeLog changeLog = new ChangeLog(
            voter.runtime,
            voter.topology,
            new LocalVoter(voter.topology, voter.terms, 1),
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
}
