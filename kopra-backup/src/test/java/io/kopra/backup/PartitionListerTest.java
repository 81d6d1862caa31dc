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
