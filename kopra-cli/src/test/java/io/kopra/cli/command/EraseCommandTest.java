package io.kopra.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import org.junit.jupiter.api.Test;

class EraseCommandTest {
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
