package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Shards;
import io.kopra.api.proto.ShardMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three sites of 24 nodes, each of which has one shard. */
class LargeClusterTest extends FakeClusterFixture {
    private static final int SHARD_COUNT = 24;

    @Test
    void outageOfTheOwnSiteConnectsToOneOtherSite() {
        List<FakeNode> members =
                Stream.generate(FakeNode::new).limit(3 * SHARD_COUNT).toList();
        List<FakeNode> nearNodes = members.subList(2 * SHARD_COUNT, 3 * SHARD_COUNT);
        List<FakeNode> farNodes = members.subList(SHARD_COUNT, 2 * SHARD_COUNT);
        farNodes.forEach(node -> {
            node.responseDelayMillis = 500;
            node.delaysProbes = true;
        });
        nodes.addAll(members);
        setHandlers(group::executeRequest);
        ShardMap shardMap = createShardMap(members);
        nodes.forEach(node -> node.shardMap = shardMap);
        int firstShard = Shards.computeShard(GROUP, SHARD_COUNT);
        waitUntilRoutedTo(members.get(firstShard));
        members.subList(0, SHARD_COUNT).forEach(FakeNode::close);
        waitUntilRoutedTo(nearNodes.get(firstShard));

        IntStream.range(0, 200).forEach(index -> client.getValue("g" + index, KEY, ReadMode.CURRENT, TIMEOUT));

        assertThat(nearNodes).allMatch(node -> !node.requests.isEmpty());
        assertThat(farNodes).filteredOn(node -> node.batchCount.get() > 0).hasSize(1);
    }

    private static ShardMap createShardMap(List<FakeNode> members) {
        ShardMap.Builder shardMap = ShardMap.newBuilder().setVersion(1);
        SITES.forEach(site -> shardMap.addSitesBuilder().setName(site));
        IntStream.range(0, SHARD_COUNT).forEach(unused -> shardMap.addShardsBuilder());
        for (int index = 0; index < members.size(); index++) {
            shardMap.addMembersBuilder()
                    .setMemberId(index + 1)
                    .setSite(index / SHARD_COUNT)
                    .setAddress(members.get(index).getAddress());
            shardMap.getShardsBuilder(index % SHARD_COUNT).addMemberIds(index + 1);
        }
        return shardMap.build();
    }
}
