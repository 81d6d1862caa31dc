package io.kopra.core.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardMapsTest {
    private static final List<Site> SITES = Stream.of("a", "b", "c")
            .map(name -> Site.newBuilder().setName(name).build())
            .toList();

    private static List<Member> createNodes(String... names) {
        return Stream.of(names)
                .map(name -> Member.newBuilder()
                        .setNodeName(name)
                        .setSite(name.charAt(0) - 'a')
                        .setAddress(name + ":7000")
                        .build())
                .toList();
    }

    @Test
    void assignsContiguousRangesWithinEachSite() {
        ShardMap shardMap = ShardMaps.createShardMap("id", SITES, createNodes("a1", "b1", "a2", "c1", "b2"), 4);

        assertThat(shardMap.getVersion()).isEqualTo(1);
        assertThat(shardMap.getShardsList()).extracting(Shard::getEpoch).containsOnly(1L);
        assertThat(shardMap.getShardsList())
                .extracting(Shard::getMemberIdsList)
                .containsExactly(List.of(1, 2, 4), List.of(1, 2, 4), List.of(3, 5, 4), List.of(3, 5, 4));
    }

    @Test
    void refusesInvalidTopologies() {
        List<Site> witnessSites = SITES.stream()
                .map(site -> site.toBuilder()
                        .setIsWitnessOnly(!site.getName().equals("a"))
                        .build())
                .toList();

        assertThatThrownBy(() -> ShardMaps.createShardMap("id", SITES.subList(0, 2), createNodes("a1", "b1"), 4))
                .hasMessageContaining("1, 3 or 5 sites, not 2");
        assertThatThrownBy(() -> ShardMaps.createShardMap("id", SITES, createNodes("a1", "b1"), 4))
                .hasMessageContaining("Site c has 0 nodes");
        assertThatThrownBy(() -> ShardMaps.createShardMap("id", SITES, createNodes("a1", "b1", "c1", "c1"), 4))
                .hasMessageContaining("Duplicate node name: c1");
        assertThatThrownBy(() -> ShardMaps.createShardMap("id", witnessSites, createNodes("a1", "b1", "c1"), 4))
                .hasMessageContaining("2 of 3 sites are witness-only");
    }
}
