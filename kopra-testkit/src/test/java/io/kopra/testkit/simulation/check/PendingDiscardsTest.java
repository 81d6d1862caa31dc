package io.kopra.testkit.simulation.check;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupRecord;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A fault destroys rows at position 2, and leaves the learner's rows at position 1. */
class PendingDiscardsTest {
    private static final int LEARNER_ID = 2;
    private static final int WITNESS_ID = 3;

    private final HistoryNode root = new HistoryTree(_ -> {}).getRoot();
    private final HistoryNode first = createNode(root);
    private final HistoryNode second = createNode(first);
    private final PendingDiscards discards = new PendingDiscards();

    @BeforeEach
    void destroyRows() {
        discards.recordStablePosition(WITNESS_ID, 2);
        discards.recordListedHeader(
                LEARNER_ID,
                GroupHeader.newBuilder()
                        .setCommitPosition(2)
                        .setStablePosition(2)
                        .build());
        VoterImage learner = new VoterImage("learner", first);
        discards.recordDestroyedRows(second, Map.of(LEARNER_ID, learner));
    }

    @Test
    void excusesNoTrimOfAnEntryWhoseRowsHaveSurvivedTheFault() {
        assertThat(recordTrim()).accepts(second).rejects(first);
    }

    @Test
    void excusesThatTrimAfterAPendingDropOfTheSurvivingRows() {
        GroupRecord.Builder drop = GroupRecord.newBuilder().setDropsRows(true);
        drop.getSkipBuilder().setPosition(2);

        assertThat(discards.recordDiscard(LEARNER_ID, drop.build())).isNotNull();

        assertThat(recordTrim()).accepts(first, second);
    }

    private Predicate<HistoryNode> recordTrim() {
        return requireNonNull(discards.recordDiscard(
                WITNESS_ID, GroupRecord.newBuilder().setStablePosition(2).build()));
    }

    private static HistoryNode createNode(HistoryNode parent) {
        return new HistoryNode(parent, parent.position + 1, Entry.getDefaultInstance(), parent.state, parent.ballot, 0);
    }
}
