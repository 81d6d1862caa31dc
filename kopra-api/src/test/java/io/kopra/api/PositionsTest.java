package io.kopra.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PositionsTest {
    @Test
    void twoClustersThatRestoreOneBackupKeepDifferentPositions() {
        long wallMillis = 1_800_000_000_000L;
        long firstOffset = Positions.chooseInitialOffset(wallMillis);
        long secondOffset = Positions.chooseInitialOffset(wallMillis + 60_000);
        long minPosition = Positions.chooseRestorePosition(wallMillis, firstOffset + 20 * Positions.MIN_JUMP - 7);

        long firstPosition = firstOffset + Positions.computeJump(firstOffset, minPosition);
        long secondPosition = secondOffset + Positions.computeJump(secondOffset, minPosition);

        assertThat(firstPosition).isGreaterThanOrEqualTo(minPosition);
        assertThat(secondPosition - firstPosition).isEqualTo(secondOffset - firstOffset);
        assertThat(Positions.computeJump(firstPosition, minPosition)).isZero();
    }

    @Test
    void roundsNoJumpPastTheHighestMinPosition() {
        assertThat(5 + Positions.computeJump(5, Positions.MAX_MIN_POSITION)).isEqualTo(Positions.MAX_MIN_POSITION);
    }
}
