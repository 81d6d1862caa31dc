package io.kopra.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.junit.KnownBug;
import org.junit.jupiter.api.Test;

class MapEditorTest {
    /** Before cluster version 3, {@code erase-deleted} knows the disks of removed nodes only from {@code removed_addresses}. */
    @Test
    @KnownBug(name = "erasure_misses_old_disks", failure = "the removed addresses")
    void keepsARemovedAddressThatAnotherNodeTakes() {
        MapEditor editor = new MapEditor(ShardMap.newBuilder()
                .setVersion(1)
                .addSites(Site.newBuilder().setName("a"))
                .addRemovedAddresses("a1:7000")
                .build());

        int _ = editor.addMember(Member.newBuilder().setNodeName("a3").setAddress("a1:7000"));

        assertThat(editor.buildMap().getRemovedAddressesList())
                .as("the removed addresses")
                .containsExactly("a1:7000");
    }
}
