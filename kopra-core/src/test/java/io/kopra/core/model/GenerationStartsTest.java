package io.kopra.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.HistoryPoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GenerationStartsTest {
    @Test
    void statesOfOneLogNeverConflict() {
        List<HistoryPoint> points = createLog(1, 0, 0, 1, 1, 2, 3, 3, 4, 5, 6, 6);

        assertThat(points)
                .allMatch(left -> points.stream().noneMatch(right -> HistoryPoints.areInConflict(left, right)));
    }

    @Test
    void lostCommitConflictsWithTheNextFourGenerations() {
        HistoryPoint lost = createLog(1, 0, 0).getLast();

        assertThat(createLog(2, 0, 1, 2, 3, 4, 4).subList(1, 6))
                .allMatch(later -> HistoryPoints.areInConflict(lost, later));
    }

    @Test
    void twoGenerationsThatStartAtOnePositionConflict() {
        assertThat(HistoryPoints.areInConflict(
                        createLog(1, 0, 1).getLast(), createLog(2, 0, 2, 2).getLast()))
                .isTrue();
    }

    /** Seed 82000071: a joiner has skipped to a state of a lost history. */
    @Test
    void shorterLogWithoutAHistoryIdConflictsByItsGeneration() {
        HistoryPoint skipped =
                createLog(1, 1).getLast().toBuilder().clearHistoryId().build();

        assertThat(HistoryPoints.areInConflict(skipped, createLog(2, 2, 2).getLast()))
                .isTrue();
    }

    /** Returns a point for each entry. {@code generations} has the generation of each. */
    private static List<HistoryPoint> createLog(int side, long... generations) {
        List<HistoryPoint> points = new ArrayList<>();
        GroupState state = GroupState.getDefaultInstance();
        for (long generation : generations) {
            long position = points.size() + 1L;
            if (generation != state.getShardGeneration()) {
                state = HistoryPoints.recordGenerationStart(state, position, Long.reverse(generation));
            }
            state = state.toBuilder()
                    .setShardGeneration(generation)
                    .setHistoryId(100L * side + position)
                    .build();
            points.add(HistoryPoints.createPoint(state, true, position, position));
        }
        return points;
    }
}
