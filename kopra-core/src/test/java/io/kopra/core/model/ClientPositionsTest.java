package io.kopra.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.ReadVersion;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.GroupState;
import org.junit.jupiter.api.Test;

class ClientPositionsTest {
    private static final ShardMap SHARD_MAP =
            ShardMap.newBuilder().setPositionOffset(1_000).build();

    @Test
    void keepsTheOffsetOfRecoveriesInDataFormatsBefore5() {
        Shard shard = Shard.newBuilder()
                .setRecoveryCount(2)
                .setPositionOffset(7_000_000)
                .build();

        assertThat(ClientPositions.computeBaseOffset(SHARD_MAP, shard)).isEqualTo(2_000_007_001_000L);
    }

    @Test
    void keepsTheJumpsThatAGroupHasAppliedAndIgnoresAPendingOne() {
        Shard shard = Shard.newBuilder()
                .setRecoveryCount(2)
                .setBaseOffset(1_000)
                .setJumpOffset(90_000_000)
                .build();
        GroupState state = GroupState.newBuilder()
                .setPositionOffset(500)
                .setJumpOffset(20_000_000)
                .setJumpLogPosition(1_000_000)
                .build();

        ReadVersion version = ClientPositions.computeVersion(
                1_000_007, ClientPositions.computeBaseOffset(SHARD_MAP, shard), shard.getResetToken(), state);

        assertThat(version.position()).isEqualTo(20_001_507);
        assertThat(version.historyId()).isNotZero();
        assertThat(version.resetToken()).isZero();
    }
}
