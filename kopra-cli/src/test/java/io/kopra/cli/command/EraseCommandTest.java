package io.kopra.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Join;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class EraseCommandTest {
    private static final ShardMap FIRST_MAP =
            ShardMap.newBuilder().addShards(Shard.newBuilder().setEpoch(1)).build();
    private static final ShardMap MOVING_MAP = ShardMap.newBuilder()
            .addShards(Shard.newBuilder().setEpoch(2).addJoins(Join.getDefaultInstance()))
            .build();
    private static final ShardMap MOVED_MAP =
            ShardMap.newBuilder().addShards(Shard.newBuilder().setEpoch(3)).build();

    @Test
    void preparationFailsWhileAShardMoves() throws Exception {
        assertThat(prepareErasure(Duration.ZERO, MOVING_MAP, MOVING_MAP).failures())
                .singleElement()
                .asString()
                .contains("1 shards are moving");
    }

    @Test
    void preparationFailsIfAShardMovesDuringTheBarrier() throws Exception {
        assertThat(prepareErasure(Duration.ZERO, FIRST_MAP, MOVED_MAP).failures())
                .singleElement()
                .asString()
                .contains("have changed");
    }

    @Test
    void preparationIsRepeatedWithTheNewVoters() throws Exception {
        assertThat(prepareErasure(Duration.ofMinutes(1), FIRST_MAP, MOVING_MAP, MOVED_MAP, MOVED_MAP))
                .isEqualTo(new EraseCommand.Preparation(MOVED_MAP, List.of()));
    }

    private static EraseCommand.Preparation prepareErasure(Duration timeout, ShardMap... fetchedMaps) throws Exception {
        return EraseCommand.prepareErasure(List.of(fetchedMaps).iterator()::next, _ -> List.of(), timeout);
    }

    @Test
    void namesEachStoppedAndRemovedNodeThatIsNotWiped() {
        ShardMap shardMap = ShardMap.newBuilder()
                .addAllRemovedAddresses(List.of("a1:7000", "b1:7000", "c1:7000"))
                .build();

        assertThat(EraseCommand.describeRemovedNodes(shardMap, List.of("b1:7000")))
                .singleElement()
                .asString()
                .endsWith("--wiped a1:7000,c1:7000");
        assertThat(EraseCommand.describeRemovedNodes(shardMap, shardMap.getRemovedAddressesList()))
                .isEmpty();
    }

    @Test
    void namesAnAddressOnceForEachRemovedNodeThatHadIt() {
        ShardMap shardMap = ShardMap.newBuilder()
                .addAllUnerasedAddresses(List.of("a1:7000", "b1:7000"))
                .addRemovedAddresses("a1:7000")
                .build();

        assertThat(EraseCommand.describeRemovedNodes(shardMap, List.of("a1:7000")))
                .singleElement()
                .asString()
                .endsWith("--wiped b1:7000,a1:7000");
        assertThat(EraseCommand.describeRemovedNodes(shardMap, List.of("a1:7000", "b1:7000", "a1:7000")))
                .isEmpty();
    }

    @Test
    void namesOnlyTheNodeThatKeepsRecoveredShards() {
        ShardMap shardMap = ShardMap.newBuilder()
                .addMembers(Member.newBuilder().setNodeName("a1").setKeepsRecoveredData(true))
                .addMembers(Member.newBuilder().setNodeName("a2"))
                .build();

        assertThat(EraseCommand.describeKeptShards(shardMap))
                .singleElement()
                .asString()
                .contains("Node a1 keeps");
    }
}
