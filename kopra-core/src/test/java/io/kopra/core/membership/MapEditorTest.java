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

    @Test
    @KnownBug(name = "rollback_jumps_positions_backwards", failure = "the offset after the restore")
    void jumpPassesTwoLostJumps() {
        ShardMap lostMap = applyJump(applyJump(SHARD_MAP, WALL_MILLIS, 0), WALL_MILLIS + 60_000, 0);

        assertThat(computeOffsetAfterJump(WALL_MILLIS + 120_000))
                .as("the offset after the restore")
                .isGreaterThan(computeOffset(lostMap));
    }

    @Test
    void jumpPassesAnUndoneOffset() {
        long undoneOffset = 50 * Positions.MIN_JUMP;

        assertThat(computeOffset(applyJump(SHARD_MAP, WALL_MILLIS, undoneOffset)))
                .isGreaterThanOrEqualTo(undoneOffset + Positions.MIN_JUMP);
    }

    @Test
    void dailyJumpsForTenYearsKeepPositionsExactAndTheMapBounded() {
        ShardMap shardMap = SHARD_MAP.toBuilder()
                .setPositionOffset(Positions.chooseInitialOffset(WALL_MILLIS))
                .build();
        for (int days = 0; days < 3_650; days++) {
            shardMap = applyJump(shardMap, WALL_MILLIS + days * DAY_MILLIS, 0);
        }

        assertThat(computeOffset(shardMap)).isLessThan(Positions.MAX_MIN_POSITION);
        assertThat(shardMap.getShards(1).getEarlierOffsetsList()).hasSize(4);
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
