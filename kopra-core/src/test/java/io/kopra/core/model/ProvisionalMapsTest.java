package io.kopra.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Join;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import org.junit.jupiter.api.Test;

class ProvisionalMapsTest {
    private static final long WALL_MILLIS = 1_800_000_000_000L;
    private static final ShardMap BASE_MAP = createMap(5, 1);
    private static final ShardMap PROVISIONAL_MAP =
            ProvisionalMaps.markProvisional(BASE_MAP, createMap(6, 1), WALL_MILLIS);

    @Test
    void provisionalMapReplacesItsAncestors() {
        assertThat(PROVISIONAL_MAP.getShards(0).getEpoch()).isEqualTo(WALL_MILLIS);
        assertThat(MapConflicts.selectMap(BASE_MAP, PROVISIONAL_MAP)).isEqualTo(PROVISIONAL_MAP);
        assertThat(MapConflicts.selectMap(createMap(4, 2), PROVISIONAL_MAP)).isEqualTo(PROVISIONAL_MAP);
    }

    @Test
    void latestConfirmedMapWinsInAnyOrder() {
        ShardMap earlier = MapConflicts.selectMap(createMap(4095, 2), PROVISIONAL_MAP);
        ShardMap later = MapConflicts.selectMap(PROVISIONAL_MAP, createMap(4096, 3));

        ShardMap selected = MapConflicts.selectMap(earlier, later);

        assertThat(earlier.getVersion()).isGreaterThan(later.getVersion());
        assertThat(selected).isEqualTo(MapConflicts.selectMap(later, earlier));
        assertThat(selected.getShards(0).getMemberIdsList()).containsExactly(3);
        assertThat(selected.getShards(0).getEpoch())
                .isEqualTo(selected.getVersion())
                .isGreaterThan(earlier.getVersion());
        assertThat(MapConflicts.selectMap(later, selected)).isEqualTo(selected);
    }

    @Test
    void secondGenerationDoesNotReplaceALaterConfirmedMap() {
        ShardMap secondMap = ProvisionalMaps.markProvisional(
                PROVISIONAL_MAP, createMap(PROVISIONAL_MAP.getVersion() + 1, 1), WALL_MILLIS + 60_000);

        ShardMap selected = MapConflicts.selectMap(createMap(7, 2), secondMap);

        assertThat(selected.getShards(0).getMemberIdsList()).containsExactly(2);
    }

    @Test
    void confirmedMapReplacesALostBranchOnlyIfThatHasTheSameVoters() {
        ShardMap confirmed = ProvisionalMaps.markConfirmed(PROVISIONAL_MAP);

        assertThat(MapConflicts.selectMap(createMap(7, 1), confirmed)).isEqualTo(confirmed);
        assertThat(MapConflicts.haveConflict(createMap(7, 2), confirmed)).isTrue();
    }

    @Test
    void branchesDifferIfTheClockIsBehindTheVersion() {
        long firstVersion = ProvisionalMaps.computeUnusedVersion(PROVISIONAL_MAP, 1000);

        assertThat(firstVersion)
                .isGreaterThan(PROVISIONAL_MAP.getVersion())
                .isNotEqualTo(ProvisionalMaps.computeUnusedVersion(PROVISIONAL_MAP, 2000));
    }

    @Test
    void assignedVersionReplacesOnlyTheJoinEpochsThatTheMapStarts() {
        ShardMap.Builder shardMap = createMap(9, 1).toBuilder();
        shardMap.getShardsBuilder(0)
                .addJoins(Join.newBuilder().setEpoch(4))
                .addJoins(Join.newBuilder().setEpoch(9));

        assertThat(ProvisionalMaps.assignVersion(shardMap.build(), 7)
                        .getShards(0)
                        .getJoinsList())
                .extracting(Join::getEpoch)
                .containsExactly(4L, 7L);
    }

    private static ShardMap createMap(long version, int voterId) {
        return ShardMap.newBuilder()
                .setVersion(version)
                .addShards(Shard.newBuilder().setEpoch(version).addMemberIds(voterId))
                .build();
    }
}
