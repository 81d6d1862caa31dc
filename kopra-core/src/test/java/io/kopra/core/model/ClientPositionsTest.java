package io.kopra.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Shard;
import io.kopra.core.proto.GroupState;
import org.junit.jupiter.api.Test;

class ClientPositionsTest {
    private static final long YEAR_MICROS = 31_536_000_000_000L;
    private static final GroupState INITIAL_STATE = GroupState.getDefaultInstance();

    @Test
    void shortRestoredLogPassesALongLostLogThatJumpedSecondsEarlier() {
        long lostPosition = computePositionAfterJump(INITIAL_STATE, 5_000_999_999L, YEAR_MICROS);

        assertThat(computePositionAfterJump(INITIAL_STATE, 7, YEAR_MICROS + 2_000_000))
                .isGreaterThan(lostPosition);
    }

    @Test
    void jumpThatIsShorterThanTheLogMovesThePositionByHalfOfItsSize() {
        assertThat(computePositionAfterJump(INITIAL_STATE, 5_000_000_000L, 2_000_000))
                .isEqualTo(5_001_000_001L);
    }

    @Test
    void stateNeverReturnsToAnEarlierJump() {
        GroupState state = INITIAL_STATE.toBuilder().setJumpOffset(YEAR_MICROS).build();

        assertThat(computePositionAfterJump(state, 7, 2_000_000)).isEqualTo(YEAR_MICROS + 8);
    }

    private static long computePositionAfterJump(GroupState state, long logPosition, long jumpOffset) {
        Shard shard = Shard.newBuilder().setJumpOffset(jumpOffset).build();
        return ClientPositions.computePosition(
                logPosition + 1, 0, ClientPositions.applyJump(state, logPosition, shard));
    }
}
