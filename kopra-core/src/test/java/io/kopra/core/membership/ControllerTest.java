package io.kopra.core.membership;

import static io.kopra.core.membership.OperatorChanges.FORCED_VERSION_STEP;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ShardMap;
import org.junit.jupiter.api.Test;

class ControllerTest {
    private static final long WALL_MILLIS = 1_800_000_000_000L;

    @Test
    void successiveForcedMapsHaveOneMargin() {
        long version = 7;
        for (long wallMillis = WALL_MILLIS; wallMillis < WALL_MILLIS + 100_000; wallMillis += 10_000) {
            version = computeForcedVersion(version, wallMillis);

            assertThat(version).isEqualTo(wallMillis + FORCED_VERSION_STEP);
        }
    }

    @Test
    void forcedMapsOfOneMillisecondIncreaseWithoutASecondMargin() {
        long version = WALL_MILLIS + FORCED_VERSION_STEP;
        for (int index = 0; index < 20; index++) {
            long nextVersion = computeForcedVersion(version, WALL_MILLIS);

            assertThat(nextVersion - version).isBetween(4096L, 8191L);
            version = nextVersion;
        }
    }

    @Test
    void forcedMapAddsTheMarginToTheVersionIfTheClockIsFarBehind() {
        assertThat(computeForcedVersion(WALL_MILLIS, WALL_MILLIS - 3_600_000))
                .isGreaterThan(WALL_MILLIS + FORCED_VERSION_STEP);
    }

    private static long computeForcedVersion(long previousVersion, long wallMillis) {
        return Controller.computeForcedVersion(
                ShardMap.newBuilder().setVersion(previousVersion).build(), wallMillis);
    }
}
