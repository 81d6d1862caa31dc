package io.kopra.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Positions;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.core.model.ClientPositions;
import io.kopra.junit.KnownBug;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MapEditorTest {
    private static final long WALL_MILLIS = 1_800_000_000_000L;
    private static final long DAY_MILLIS = 86_400_000;
    private static final ShardMap SHARD_MAP = ShardMaps.createShardMap(
            "test",
            List.of(Site.newBuilder().setName("a").build()),
            List.of(Member.newBuilder().setNodeName("a1").setAddress("a1:1").build()),
            2);

    @Test
    void twoJumpsFromOneRestoredMapAreAMillionPositionsApartForEachSecond() {
        long firstOffset = computeOffsetAfterJump(WALL_MILLIS);

        assertThat(firstOffset).isGreaterThanOrEqualTo(Positions.MIN_JUMP);
        assertThat(computeOffsetAfterJump(WALL_MILLIS + 60_000) - firstOffset).isEqualTo(60_000_000);
    }

    @Test
    @KnownBug(name = "rollback_with_repeated_clock_reuses_positions", failure = "the offset after the restore")
    void twoJumpsFromOneRestoredMapDifferIfTheClockRepeatsASecond() {
        assertThat(computeOffsetAfterJump(WALL_MILLIS + 500))
                .as("the offset after the restore")
                .isNotEqualTo(computeOffsetAfterJump(WALL_MILLIS));
    }

    @Test
    void recoveriesKeepRaisingTheOffsetAboveTheExactRange() {
        ShardMap shardMap = SHARD_MAP;
        for (int recoveryCount = 0; recoveryCount < 1_000; recoveryCount++) {
            MapEditor editor = new MapEditor(shardMap);
            editor.startRecovery(1, WALL_MILLIS + recoveryCount * 60_000L);
            assertThat(computeOffset(editor.buildMap())).isGreaterThan(computeOffset(shardMap) + Positions.MIN_JUMP);
            shardMap = editor.buildMap();
        }

        assertThat(computeOffset(shardMap)).isGreaterThan(Positions.MAX_MIN_POSITION);
    }

    @Test
    void jumpPassesOneLostJumpAfterAnyTime() {
        ShardMap newMap = SHARD_MAP.toBuilder()
                .setPositionOffset(Positions.chooseInitialOffset(WALL_MILLIS))
                .build();
        for (ShardMap restoredMap : List.of(newMap, applyJump(SHARD_MAP, WALL_MILLIS, 0))) {
            assertThat(LongStream.rangeClosed(1, 30)
                            .mapToObj(
                                    days -> computeOffset(applyJump(restoredMap, WALL_MILLIS + days * DAY_MILLIS, 0))))
                    .isSorted()
                    .doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 1_000})
    void jumpPassesAnyNumberOfLostJumps(int lostJumpCount) {
        ShardMap lostMap = SHARD_MAP;
        for (int index = 0; index < lostJumpCount; index++) {
            lostMap = applyJump(lostMap, WALL_MILLIS + index * 60_000L, 0);
        }

        assertThat(computeOffsetAfterJump(WALL_MILLIS + lostJumpCount * 60_000L))
                .as("the offset after the restore")
                .isEqualTo(computeOffset(lostMap) + 60_000_000);
    }

    @Test
    @KnownBug(name = "rollback_jumps_positions_backwards", failure = "the offset after the restore")
    void jumpPassesALostRecovery() {
        MapEditor editor = new MapEditor(SHARD_MAP);
        editor.startRecovery(1, WALL_MILLIS);

        assertThat(computeOffsetAfterJump(WALL_MILLIS + 60_000))
                .as("the offset after the restore")
                .isGreaterThan(computeOffset(editor.buildMap()));
    }

    @Test
    void jumpsInOneSecondAdvanceByTwoMillionPositionsUntilTheClockIsTooFarBehind() {
        ShardMap shardMap = applyJump(SHARD_MAP, WALL_MILLIS, 0);
        long firstOffset = computeOffset(shardMap);
        for (int count = 1; count <= 6; count++) {
            shardMap = applyJump(shardMap, WALL_MILLIS, 0);
            assertThat(computeOffset(shardMap)).isEqualTo(firstOffset + count * 2_000_000L);
        }

        assertThat(computeOffset(applyJump(shardMap, WALL_MILLIS, 0))).isGreaterThan(firstOffset + Positions.MIN_JUMP);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, WALL_MILLIS - 60_000})
    void jumpWithAClockThatHasGoneBackIsLarge(long wallMillis) {
        ShardMap shardMap = applyJump(SHARD_MAP, WALL_MILLIS, 0);

        assertThat(computeOffset(applyJump(shardMap, wallMillis, 0)))
                .isGreaterThanOrEqualTo(computeOffset(shardMap) + Positions.MIN_JUMP);
    }

    @Test
    void jumpsKeepThePositionsThatAnEarlierReleaseHasReported() {
        ShardMap earlierMap = SHARD_MAP.toBuilder()
                .setPositionOffset(1_000)
                .setShards(
                        1,
                        SHARD_MAP.getShards(1).toBuilder().setRecoveryCount(2).setPositionOffset(7_000_000))
                .build();
        MapEditor editor = new MapEditor(applyJump(earlierMap, WALL_MILLIS, 0));
        editor.raisePositionOffset(Positions.chooseRestorePosition(WALL_MILLIS, 0));
        editor.startRecovery(1, WALL_MILLIS);
        ShardMap shardMap = editor.buildMap();

        assertThat(ClientPositions.computeBaseOffset(shardMap, shardMap.getShards(1)))
                .isEqualTo(2_000_007_001_000L);
        assertThat(ClientPositions.computeBaseOffset(shardMap, shardMap.getShards(0)))
                .isEqualTo(1_000);
    }

    @Test
    void jumpPassesALostJumpThatFollowedARecoveryOfAnEarlierRelease() {
        ShardMap earlierMap = SHARD_MAP.toBuilder()
                .setPositionOffset(Positions.chooseInitialOffset(WALL_MILLIS))
                .setShards(1, SHARD_MAP.getShards(1).toBuilder().setRecoveryCount(1))
                .build();

        assertThat(LongStream.rangeClosed(1, 30)
                        .mapToObj(days -> computeOffset(applyJump(earlierMap, WALL_MILLIS + days * DAY_MILLIS, 0))))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void jumpPassesAnUndoneOffset() {
        long undoneOffset = 50 * Positions.MIN_JUMP;

        assertThat(computeOffset(applyJump(SHARD_MAP, WALL_MILLIS, undoneOffset)))
                .isGreaterThanOrEqualTo(undoneOffset + Positions.MIN_JUMP);
    }

    @Test
    void hourlyJumpsForTenYearsKeepPositionsExact() {
        ShardMap shardMap = SHARD_MAP.toBuilder()
                .setPositionOffset(Positions.chooseInitialOffset(WALL_MILLIS))
                .build();
        for (int hours = 0; hours < 87_600; hours++) {
            shardMap = applyJump(shardMap, WALL_MILLIS + hours * DAY_MILLIS / 24, 0);
        }

        assertThat(computeOffset(shardMap)).isLessThan(Positions.MAX_MIN_POSITION);
    }

    @Test
    void jumpPassesALostJumpThatFollowedARestore() {
        long initialOffset = Positions.chooseInitialOffset(WALL_MILLIS);
        MapEditor editor = new MapEditor(
                SHARD_MAP.toBuilder().setPositionOffset(initialOffset).build());
        editor.raisePositionOffset(initialOffset + 10);
        ShardMap restoredMap = editor.buildMap();

        assertThat(computeOffset(applyJump(restoredMap, WALL_MILLIS + 13 * DAY_MILLIS, 0)))
                .as("the offset after the rollback")
                .isGreaterThan(computeOffset(applyJump(restoredMap, WALL_MILLIS + 60_000, 0)));
    }

    @Test
    @KnownBug(name = "two_restores_of_one_backup_reuse_positions", failure = "the offset of the second cluster")
    void twoClustersCreatedOneMinimumJumpApartDifferAfterRestoringOneBackup() {
        long backupPosition = Positions.chooseInitialOffset(WALL_MILLIS) + 20 * Positions.MIN_JUMP - 7;

        assertThat(computeOffsetAfterRestore(WALL_MILLIS + Positions.MIN_JUMP / 1000, backupPosition))
                .as("the offset of the second cluster")
                .isNotEqualTo(computeOffsetAfterRestore(WALL_MILLIS, backupPosition));
    }

    private static long computeOffsetAfterRestore(long creationMillis, long backupPosition) {
        MapEditor editor = new MapEditor(SHARD_MAP.toBuilder()
                .setPositionOffset(Positions.chooseInitialOffset(creationMillis))
                .build());
        editor.raisePositionOffset(Positions.chooseRestorePosition(creationMillis, backupPosition));
        return computeOffset(editor.buildMap());
    }

    private static long computeOffsetAfterJump(long wallMillis) {
        return computeOffset(applyJump(SHARD_MAP, wallMillis, 0));
    }

    private static long computeOffset(ShardMap shardMap) {
        return ClientPositions.computeShardOffset(shardMap, 1);
    }

    private static ShardMap applyJump(ShardMap shardMap, long wallMillis, long undoneOffset) {
        MapEditor editor = new MapEditor(shardMap);
        editor.raiseShardOffset(1, wallMillis, undoneOffset);
        assertThat(editor.getShard(0)).isEqualTo(shardMap.getShards(0));
        return editor.buildMap();
    }
}
