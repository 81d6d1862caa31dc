package io.kopra.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Positions;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.core.model.ClientPositions;
import java.util.List;
import org.junit.jupiter.api.Test;

class MapEditorTest {
    private static final long WALL_MILLIS = 1_800_000_000_000L;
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

    private static long computeOffsetAfterJump(long wallMillis) {
        MapEditor editor = new MapEditor(SHARD_MAP);
        editor.raiseShardOffset(1, wallMillis);
        assertThat(editor.getShard(0)).isEqualTo(SHARD_MAP.getShards(0));
        return ClientPositions.computeShardOffset(editor.buildMap(), 1);
    }
}
