package io.kopra.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.table.IndexDeclaration;
import io.kopra.api.table.Selection;
import io.kopra.api.table.Table;
import io.kopra.client.GlobalIndexReader;
import io.kopra.client.KopraClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
@Tag("slow")
class GlobalIndexTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Table<Member> MEMBERS = Table.createBuilder("member", Member.getDefaultInstance())
            .setPrimaryKey("member_id")
            .addIndex(IndexDeclaration.declareGlobal("address", "index/", 4, "address"))
            .build();

    @Test
    void findsRowsOfAllGroupsAndNeverAnOutdatedOne() throws Exception {
        Path configFile;
        try (EmbeddedKopra kopra = EmbeddedKopra.startCluster()) {
            configFile = kopra.getConfigFile();
            KopraClient client = kopra.getClient();
            GlobalIndexReader<Member> reader = new GlobalIndexReader<>(client, MEMBERS.getGlobalIndex("address"));
            for (String groupId : List.of("a", "b", "c", "d")) {
                putMember(client, groupId, "first");
            }
            waitForGroups(reader, "first", List.of("a", "b", "c", "d"));

            client.deleteGroup("a", TIMEOUT).requireCommitted();
            putMember(client, "b", "second");

            assertThat(listGroups(reader, Selection.matchPrefix("first"))).containsExactly("c", "d");
            Selection firstPage = Selection.matchPrefix("first").withLimit(1);
            GlobalIndexReader.Match<Member> match =
                    reader.readRows(firstPage, TIMEOUT).getFirst();
            assertThat(match.groupId()).isEqualTo("c");
            assertThat(listGroups(reader, firstPage.withCursor(match.entryKey())))
                    .containsExactly("d");
            waitForGroups(reader, "second", List.of("b"));
            // The delete of b's first entry may still be queued.
            assertThat(reader.deleteStaleEntries(TIMEOUT)).isBetween(1L, 2L);
            assertThat(reader.deleteStaleEntries(TIMEOUT)).isZero();
            assertThat(listGroups(reader, Selection.matchPrefix("first"))).containsExactly("c", "d");
        }
        assertThat(configFile.getParent()).doesNotExist();
    }

    private static void putMember(KopraClient client, String groupId, String address) {
        Member member = Member.newBuilder().setMemberId(7).setAddress(address).build();
        client.runTransaction(groupId, TIMEOUT, transaction -> MEMBERS.putRow(transaction, member))
                .requireCommitted();
    }

    private static void waitForGroups(GlobalIndexReader<Member> reader, String address, List<String> expectedGroupIds)
            throws InterruptedException {
        while (!listGroups(reader, Selection.matchPrefix(address)).equals(expectedGroupIds)) {
            Thread.sleep(20);
        }
    }

    private static List<String> listGroups(GlobalIndexReader<Member> reader, Selection selection) {
        return reader.readRows(selection, TIMEOUT).stream()
                .map(GlobalIndexReader.Match::groupId)
                .toList();
    }
}
