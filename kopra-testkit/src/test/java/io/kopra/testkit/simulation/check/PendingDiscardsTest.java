package io.kopra.testkit.simulation.check;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault destroys rows at position 2, and leaves the learner's rows at position 1. */
class PendingDiscardsTest {
    private static final int LEARNER_ID = 2;
    private static final int WITNESS_ID = 3;
    private static final int HOLDER_ID = 4;
    private static final int DEMOTED_SITE = 2;
    private static final long GENERATION = 7;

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
        discards.recordDestroyedRows(second, Map.of(LEARNER_ID, learner), Map.of());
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

    /** Seed 96001288. */
    @Test
    void excusesTheDropOfRowsWhoseDemotionWasStableBeforeTheFault() {
        VoterImage demoted = destroyOtherRows(2, Map.of());

        assertThat(discards.recordRowsDrop(HOLDER_ID, DEMOTED_SITE, demoted)).accepts(first, demoted.committedNode);
    }

    @Test
    void excusesNoDropOfRowsOnALaterNotice() {
        VoterImage demoted = destroyOtherRows(1, Map.of());
        discards.recordStablePosition(HOLDER_ID, 2);

        assertThat(discards.recordRowsDrop(HOLDER_ID, DEMOTED_SITE, demoted)).isNull();
    }

    @Test
    void excusesNoDropOfRowsByAFullSiteOrByALaterProcess() {
        VoterImage demoted = destroyOtherRows(2, Map.of());
        assertThat(discards.recordRowsDrop(HOLDER_ID, 0, demoted)).isNull();

        discards.recordStop(HOLDER_ID);

        assertThat(discards.recordRowsDrop(HOLDER_ID, DEMOTED_SITE, demoted)).isNull();
    }

    /** Seed 97100195. */
    @Test
    void excusesATrimOnlyOnceANoticeFromBeforeTheFaultHasArrived() {
        GroupRecord trim = GroupRecord.newBuilder().setStablePosition(1).build();
        discards.recordSentStablePosition(LEARNER_ID, HOLDER_ID, 1);
        discards.recordDestroyedRows(second, Map.of(), Map.of());
        discards.recordSentStablePosition(WITNESS_ID, HOLDER_ID, 1);
        discards.recordDeliveredStablePosition(WITNESS_ID, HOLDER_ID, 1);
        assertThat(discards.recordDiscard(HOLDER_ID, trim)).isNull();

        discards.recordDeliveredStablePosition(LEARNER_ID, HOLDER_ID, 1);

        assertThat(discards.recordDiscard(HOLDER_ID, trim)).accepts(first);
    }

    @Test
    void excusesNoTrimOnANoticeFromTheNextProcessOfItsSender() {
        discards.recordSentStablePosition(LEARNER_ID, HOLDER_ID, 1);
        discards.recordStop(LEARNER_ID);
        discards.recordDestroyedRows(second, Map.of(), Map.of());

        discards.recordSentStablePosition(LEARNER_ID, HOLDER_ID, 1);
        discards.recordDeliveredStablePosition(LEARNER_ID, HOLDER_ID, 1);

        assertThat(discards.recordDiscard(
                        HOLDER_ID, GroupRecord.newBuilder().setStablePosition(1).build()))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excusesATrimOnANoticeOfAStoppedSenderOnlyBeforeANewGeneration(boolean hasNewGeneration) {
        discards.recordSentStablePosition(LEARNER_ID, HOLDER_ID, 1);
        discards.recordStop(LEARNER_ID);
        discards.recordDestroyedRows(second, Map.of(), Map.of());

        discards.recordNewGeneration(hasNewGeneration ? HOLDER_ID : WITNESS_ID);
        discards.recordDeliveredStablePosition(LEARNER_ID, HOLDER_ID, 1);

        assertThat(discards.recordDiscard(
                                HOLDER_ID,
                                GroupRecord.newBuilder().setStablePosition(1).build())
                        == null)
                .isEqualTo(hasNewGeneration);
    }

    /** Seed 95012944. */
    @Test
    void excusesTheReleaseThatAMapHadDecidedBeforeTheFault() {
        VoterImage released = destroyOtherRows(0, Map.of(HOLDER_ID, GENERATION));

        assertThat(discards.recordRelease(HOLDER_ID, released, false, GENERATION))
                .accepts(first);
    }

    @Test
    void excusesNoReleaseThatALaterMapHasDecided() {
        VoterImage released = destroyOtherRows(2, Map.of());

        assertThat(discards.recordRelease(HOLDER_ID, released, false, GENERATION))
                .rejects(first);
    }

    @Test
    void excusesNoUncomparedReleaseInALaterGenerationOrOfRetainedEntries() {
        VoterImage released = destroyOtherRows(0, Map.of(HOLDER_ID, GENERATION));
        assertThat(discards.recordRelease(HOLDER_ID, released, false, GENERATION + 1))
                .rejects(first);

        released.stablePosition = 1;

        assertThat(discards.recordRelease(HOLDER_ID, released, false, GENERATION))
                .rejects(first);
    }

    @Test
    void excusesNoUncomparedReleaseOfAGroupThatASiteHasMissed() {
        destroyOtherRows(0, Map.of(HOLDER_ID, GENERATION));
        GroupState state = GroupState.newBuilder().setAbsentSites(0b010).build();
        VoterImage released =
                new VoterImage("holder", new HistoryNode(first, 2, Entry.getDefaultInstance(), state, first.ballot, 0));
        released.commitPosition = 2;
        released.stablePosition = 2;

        assertThat(discards.recordRelease(HOLDER_ID, released, false, GENERATION))
                .rejects(first);
    }

    /** Returns the only replica whose rows survive another fault. Its entry at position 2 demotes {@link #DEMOTED_SITE}. */
    private VoterImage destroyOtherRows(long receivedStablePosition, Map<Integer, Long> releasedGenerations) {
        GroupState.Builder state = GroupState.newBuilder();
        state.getPlacementBuilder().setFullSites(0b011).setReplicaChangePosition(2);
        HistoryNode demotion = new HistoryNode(first, 2, Entry.getDefaultInstance(), state.build(), first.ballot, 0);
        VoterImage holder = new VoterImage("holder", demotion);
        holder.commitPosition = 2;
        holder.stablePosition = 2;
        discards.recordStablePosition(HOLDER_ID, receivedStablePosition);
        discards.recordDestroyedRows(demotion, Map.of(HOLDER_ID, holder), releasedGenerations);
        return holder;
    }

    private Predicate<HistoryNode> recordTrim() {
        return requireNonNull(discards.recordDiscard(
                WITNESS_ID, GroupRecord.newBuilder().setStablePosition(2).build()));
    }

    private static HistoryNode createNode(HistoryNode parent) {
        return new HistoryNode(parent, parent.position + 1, Entry.getDefaultInstance(), parent.state, parent.ballot, 0);
    }
}
