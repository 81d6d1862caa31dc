package io.kopra.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ListedGroup;
import io.kopra.api.proto.ShardRange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two of three sites each join one shard, and refuse a range that includes it. */
class PartitionListerTest {
    private static final ShardRange RANGE =
            ShardRange.newBuilder().setFirstShard(1).setEndShard(5).build();

    @Test
    void listsShardsThatHaveDifferentMajorities() {
        assertThat(PartitionLister.listRange(RANGE, shards -> listAtMajority(shards, List.of(2, 3))))
                .map(ListedGroup::getGroupId)
                .containsExactly("group1", "group2", "group3", "group4");
    }

    @Test
    void failsIfOneShardHasNoMajority() {
        assertThatThrownBy(() -> PartitionLister.listRange(RANGE, shards -> listAtMajority(shards, List.of(3, 3))))
                .hasMessageContaining("first_shard=3");
    }

    @Test
    void currentReadDecidesWhetherAGroupWithUndecidedEntriesExists() {
        List<ListedGroup> groups = List.of(
                createGroup("written", false, 1),
                createGroup("absent", true, 1),
                createGroup("undecided-creation", true, 2),
                createGroup("undecided-hidden-entry", true, 2),
                createGroup("undecided-deletion", false, 2));

        assertThat(PartitionLister.selectExistingGroupIds(groups, "undecided-creation"::equals))
                .containsExactly("written", "undecided-creation");
    }

    private static ListedGroup createGroup(String groupId, boolean isAbsent, long lastPosition) {
        return ListedGroup.newBuilder()
                .setGroupId(groupId)
                .setIsAbsent(isAbsent)
                .setCommitPosition(1)
                .setLastPosition(lastPosition)
                .build();
    }

    private static List<ListedGroup> listAtMajority(ShardRange shards, List<Integer> joinedShards) {
        if (joinedShards.stream().allMatch(shard -> shard >= shards.getFirstShard() && shard < shards.getEndShard())) {
            throw new KopraException(ErrorCode.NO_MAJORITY, "first_shard=" + shards.getFirstShard());
        }
        return IntStream.range(shards.getFirstShard(), shards.getEndShard())
                .mapToObj(shard ->
                        ListedGroup.newBuilder().setGroupId("group" + shard).build())
                .toList();
    }
}
