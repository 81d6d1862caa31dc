package io.kopra.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.NodeRecord;
import io.kopra.junit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MapConflictsTest {
    private static final ShardMap FIRST_MAP = ShardMap.newBuilder()
            .setVersion(1)
            .setLastMemberId(2)
            .addMembers(Member.newBuilder().setMemberId(1))
            .addMembers(Member.newBuilder().setMemberId(2))
            .addShards(Shard.newBuilder().setEpoch(1).addMemberIds(1))
            .addShards(Shard.newBuilder().setEpoch(1).addMemberIds(2))
            .build();

    @Test
    void gossipOfBranchesWithOneLayoutConverges() {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            List<ShardMap> maps = new ArrayList<>(List.of(FIRST_MAP));
            while (maps.size() < 8) {
                ShardMap parent = maps.get(random.nextInt(maps.size()));
                ShardMap child = ProvisionalMaps.markProvisional(parent, parent, random.nextLong(1L << 40));
                maps.add(random.nextBoolean() ? child : ProvisionalMaps.markConfirmed(child));
            }
            for (int exchangeCount = 0; exchangeCount < 400; exchangeCount++) {
                int index = random.nextInt(maps.size());
                ShardMap received = maps.get(random.nextInt(maps.size()));
                ShardMap selected = MapConflicts.selectMap(maps.get(index), received);
                assertThat(selected).isEqualTo(MapConflicts.selectMap(received, maps.get(index)));
                assertThat(selected.getVersion())
                        .isGreaterThanOrEqualTo(maps.set(index, selected).getVersion());
            }
            assertThat(maps).as("seed=%d", seed).containsOnly(maps.getFirst());
        }
    }

    @Test
    void nodeLeavesAConflictingBranchOnlyIfThatHasMovedNoneOfItsShards() {
        ShardMap.Builder moved = FIRST_MAP.toBuilder().setVersion(1L << 41).setLastMemberId(3);
        moved.addMembersBuilder().setMemberId(3);
        moved.getShardsBuilder(1).setEpoch(2).setMemberIds(0, 3);
        ShardMap own = moved.build();
        ShardMap active = createBranch(FIRST_MAP);

        assertThat(selectActiveMap(own, active, 2)).isEqualTo(own);
        assertThat(selectActiveMap(own, active, 3)).isEqualTo(own);
        ShardMap selected = selectActiveMap(own, active, 1);
        assertThat(selected.getVersion()).isGreaterThan(own.getVersion());
        assertThat(MapBranches.descendsFrom(selected, active)).isTrue();
        assertThat(MapConflicts.haveConflict(selected, own)).isTrue();
        assertThat(MapBranches.streamUndoneMemberIds(own, selected)).containsExactly(3);
    }

    @Test
    void conflictingMapStillConflictsWhenItsAncestorIsNoLongerRecorded() {
        ShardMap other = FIRST_MAP.toBuilder()
                .setVersion(2)
                .addMembers(Member.newBuilder().setMemberId(9))
                .build();
        ShardMap latest = FIRST_MAP;
        for (int count = 0; count < MapBranches.MAX_EARLIER_BRANCHES + 2; count++) {
            latest = createBranch(latest);
            assertThat(MapConflicts.haveConflict(latest, other)).isTrue();
            assertThat(MapBranches.descendsFrom(latest, FIRST_MAP)).isTrue();
        }
        assertThat(latest.getEarlierBranchesCount()).isEqualTo(MapBranches.MAX_EARLIER_BRANCHES);
    }

    /** The higher version has never assigned the id of the other's new member, so it is no descendant. */
    @Test
    void confirmedMapsOfFormat6ConflictIfTheHigherOneLacksAnAssignedMemberId() {
        ShardMap lower = FIRST_MAP.toBuilder()
                .setVersion(2)
                .setLastMemberId(9)
                .addMembers(Member.newBuilder().setMemberId(9))
                .build();
        ShardMap higher = FIRST_MAP.toBuilder()
                .setVersion(3)
                .setLastMemberId(3)
                .addMembers(Member.newBuilder().setMemberId(3))
                .build();

        assertThat(MapConflicts.haveConflict(MapBranches.migrateMap(lower), MapBranches.migrateMap(higher)))
                .as("the conflict of the migrated maps")
                .isTrue();
        for (ShardMap received : List.of(higher, ProvisionalMaps.markProvisional(higher, higher, 1L << 40))) {
            ShardMap selected = MapConflicts.selectMap(lower, received);
            assertThat(selected.getMembersList()).isEqualTo(lower.getMembersList());
            assertThat(MapBranches.descendsFrom(received, selected)).isFalse();
            assertThat(MapConflicts.selectMap(received, selected)).isEqualTo(received);
            assertThat(MapConflicts.selectMap(selected, received)).isEqualTo(selected);
        }
    }

    /** One side has drained member 2, and the other has added a node. One side that does both leaves the same two maps. */
    @Test
    @KnownBug(name = "upgrade_misses_map_conflict", failure = "the conflict of the migrated maps")
    void confirmedMapsOfFormat6ConflictIfOnlyTheLowerOneHasMovedAShard() {
        ShardMap.Builder lower = FIRST_MAP.toBuilder().setVersion(2);
        lower.getShardsBuilder(1).setEpoch(2).setMemberIds(0, 1);
        ShardMap.Builder higher = FIRST_MAP.toBuilder().setVersion(4).setLastMemberId(3);
        higher.addMembersBuilder().setMemberId(3);
        higher.getShardsBuilder(1).setEpoch(4).setMemberIds(0, 3);

        assertThat(MapConflicts.haveConflict(
                        MapBranches.migrateMap(lower.build()), MapBranches.migrateMap(higher.build())))
                .as("the conflict of the migrated maps")
                .isTrue();
    }

    @Test
    void provisionalMapOfFormat6DescendsFromItsBase() {
        ShardMap.Builder stored = FIRST_MAP.toBuilder().setProvisionalBaseVersion(1).setVersion(1L << 40);
        stored.getMembersBuilder(0).setState(io.kopra.api.proto.MemberState.ABSENT);
        assertThat(MapConflicts.haveConflict(FIRST_MAP, MapBranches.migrateMap(stored.build()))).isFalse();
        assertThat(MapConflicts.selectMap(FIRST_MAP, MapBranches.migrateMap(stored.build()))).isEqualTo(MapBranches.migrateMap(stored.build()));
    }

    @Test
    void provisionalMapOfFormat6LosesToALaterConfirmedMap() {
        ShardMap.Builder stored = FIRST_MAP.toBuilder().setProvisionalBaseVersion(1);
        ShardMap earlier = MapBranches.migrateMap(stored.setVersion(1L << 40).build());
        ShardMap later = MapBranches.migrateMap(stored.setVersion(1L << 41).build());
        ShardMap confirmed = FIRST_MAP.toBuilder()
                .setVersion(2)
                .setLastMemberId(3)
                .addMembers(Member.newBuilder().setMemberId(3))
                .build();

        assertThat(MapConflicts.selectMap(confirmed, later).getMembersList()).isEqualTo(confirmed.getMembersList());
        assertThat(List.of(FIRST_MAP, earlier)).allMatch(ancestor -> MapBranches.descendsFrom(later, ancestor));
        assertThat(List.of(later, confirmed))
                .allMatch(map -> MapBranches.migrateMap(map).equals(map));
    }

    @Test
    void shardIsForkedAfterAForcedStartButNotAfterARebuild() {
        ShardMap.Builder first = FIRST_MAP.toBuilder().setLastMemberId(5).clearShards();
        List.of(3, 4, 5).forEach(memberId -> first.addMembersBuilder().setMemberId(memberId));
        first.addShardsBuilder().setEpoch(1).addAllMemberIds(List.of(1, 2, 3, 4, 5));
        ShardMap selected = replaceMember(first.build(), 1, 0);
        ShardMap branch = createBranch(first.build());
        NodeRecord node = NodeRecord.newBuilder().setMemberId(1).build();

        assertThat(MapConflicts.keepsForkedShard(replaceMember(branch, 2, 7), selected, node))
                .isTrue();
        assertThat(MapConflicts.keepsForkedShard(replaceMember(branch, 2, 0), selected, node))
                .isFalse();
        assertThat(MapConflicts.keepsForkedShard(branch, replaceMember(first.build(), 1, 7), node))
                .isFalse();
    }

    private static ShardMap replaceMember(ShardMap parent, int site, long resetToken) {
        ShardMap.Builder next =
                parent.toBuilder().setVersion(parent.getVersion() + 1).setLastMemberId(6);
        next.getMembersBuilder(site).setMemberId(6);
        next.getShardsBuilder(0)
                .setEpoch(next.getVersion())
                .setMemberIds(site, 6)
                .setResetToken(resetToken);
        return next.build();
    }

    private static ShardMap createBranch(ShardMap parent) {
        return ProvisionalMaps.markConfirmed(ProvisionalMaps.markProvisional(parent, parent, 0));
    }

    private static ShardMap selectActiveMap(ShardMap own, ShardMap active, int memberId) {
        return MapConflicts.selectActiveMap(
                own, active, NodeRecord.newBuilder().setMemberId(memberId).build());
    }
}
