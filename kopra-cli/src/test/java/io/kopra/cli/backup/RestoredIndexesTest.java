package io.kopra.cli.backup;

import static io.kopra.cli.backup.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.gson.JsonElement;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Shards;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.TableSchema;
import io.kopra.api.table.GlobalIndex;
import io.kopra.api.table.IndexDeclaration;
import io.kopra.api.table.Selection;
import io.kopra.api.table.Table;
import io.kopra.backup.ClusterControl;
import io.kopra.cli.admin.GroupLister;
import io.kopra.cli.admin.RecoveredIndexes;
import io.kopra.cli.admin.ShardMapReader;
import io.kopra.cli.admin.StaleIndexEntries;
import io.kopra.client.AdminClient;
import io.kopra.client.GlobalIndexReader;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class RestoredIndexesTest {
    private static final String GROUP_ID = "user/alice";
    private static final Key SCHEMA_KEY = Key.fromElements("kopra.table", "member");
    private static final Table<Member> MEMBERS = createTableBuilder()
            .addIndex(IndexDeclaration.declareGlobal("address", "index/", 3, "address"))
            .build();

    private TestCluster cluster;
    private KopraClient client;
    private String file;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, "original");
        client = cluster.getClient();
        file = directory.resolve("alice.backup").toString();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void restoreReturnsTheRowsToTheIndexAndAnInspectionCopyAddsNone() throws InterruptedException {
        // A build step takes 1,000 rows.
        putMembers(1_100, "first");
        cluster.runBackupCommand(0, "create", file, "--group=" + GROUP_ID);

        putMembers(1_100, "second");
        assertThat(restoreBackup("--group=" + GROUP_ID)).isEmpty();
        assertThat(listMatchingGroups("first")).hasSize(1_100);

        putMembers(1, "second");
        assertThat(restoreBackup("--all")).isEmpty();
        assertThat(restoreBackup("--group=" + GROUP_ID, "--target-group=copy")).containsExactly("member:address");
        assertThat(BackupRestoreTest.isOutboxEmpty(client, "copy")).isTrue();
        assertThat(listMatchingGroups("first")).hasSize(1_100).containsOnly(GROUP_ID);
    }

    @Test
    void restoreBuildsAnIndexThatItsBackupPredates() throws InterruptedException {
        Table<Member> unindexedMembers = createTableBuilder().build();
        client.runTransaction(
                        GROUP_ID,
                        TIMEOUT,
                        transaction -> unindexedMembers.putRow(transaction, createMember(0, "first")))
                .requireCommitted();
        cluster.runBackupCommand(0, "create", file, "--group=" + GROUP_ID);

        for (String scope : List.of("--group=" + GROUP_ID, "--all")) {
            putMembers(1, "second");
            assertThat(restoreBackup(scope)).isEmpty();
            assertThat(listMatchingGroups("first")).containsExactly(GROUP_ID);
        }
    }

    @Test
    void restoreAddsNoIndexToRowsWithAnotherPrimaryKey() throws InterruptedException {
        Table<Member> earlierMembers =
                createTableBuilder().setPrimaryKey("address").build();
        client.runTransaction(
                        GROUP_ID, TIMEOUT, transaction -> earlierMembers.putRow(transaction, createMember(0, "first")))
                .requireCommitted();
        cluster.runBackupCommand(0, "create", file, "--group=" + GROUP_ID);
        client.deleteGroup(GROUP_ID, TIMEOUT).requireCommitted();
        putMembers(1, "second");

        assertThat(restoreBackup("--group=" + GROUP_ID)).containsExactly("member:address");

        assertThat(client.getValue(GROUP_ID, SCHEMA_KEY, ReadMode.CURRENT, TIMEOUT)
                        .value())
                .isNull();
    }

    @Test
    void restoreOfAnIndexGroupKeepsTheLaterEntriesAndRegistrations() throws InterruptedException {
        // The only group of an index also has its registrations.
        Table<Member> table = createTableBuilder()
                .addIndex(IndexDeclaration.declareGlobal("address", "index/", 1, "address"))
                .build();
        putMember(table, "user/earlier");
        cluster.runBackupCommand(0, "create", file, "--group=index/0");
        putMember(table, GROUP_ID);

        for (String scope : List.of("--group=index/0", "--all")) {
            assertThat(restoreBackup(scope)).isEmpty();
            assertThat(listMatchingGroups(table, "first")).containsExactly(GROUP_ID, "user/earlier");
        }
    }

    @Test
    void clusterRestoreRebuildsTheIndexOfAKeptGroup(@TempDir Path repository) throws InterruptedException {
        Table<Member> table = createTableBuilder()
                .addIndex(IndexDeclaration.declareGlobal("address", "index/", 1, "address"))
                .build();
        putMember(table, "user/earlier");
        cluster.runBackupCommand(0, "create", "--repository=" + repository);
        putMember(table, GROUP_ID);

        assertThat(cluster.runBackupCommand(0, "restore", "--repository=" + repository, "--all", "--other-groups=keep")
                        .getAsJsonArray("unbuilt_indexes"))
                .isEmpty();
        waitForDeliveries();

        assertThat(listMatchingGroups(table, "first")).containsExactly(GROUP_ID, "user/earlier");
    }

    @Test
    void fileRestoreInAnotherClusterNamesTheIndexAndItsBuildRepairsIt(@TempDir Path directory) throws Exception {
        putMembers(1, "first");
        cluster.runBackupCommand(0, "create", file, "--group=" + GROUP_ID);
        cluster.close();
        cluster = new TestCluster(directory, "other");
        client = cluster.getClient();

        assertThat(restoreBackup("--all")).containsExactly("member:address");
        client.runTransaction(GROUP_ID, TIMEOUT, MEMBERS::buildIndexes).requireCommitted();
        waitForDeliveries();

        assertThat(listMatchingGroups("first")).containsExactly(GROUP_ID);
    }

    @Test
    void erasureDeletesTheEntriesThatTheRestoreOfAnIndexGroupHasReturned() throws InterruptedException {
        putMembers(2, "first");
        String indexGroupId = MEMBERS.getGlobalIndex("address").computeGroupId(Selection.matchPrefix("first"));
        cluster.runBackupCommand(0, "create", file, "--group=" + indexGroupId);
        client.runTransaction(GROUP_ID, TIMEOUT, transaction -> MEMBERS.deleteRow(transaction, 1L))
                .requireCommitted();
        waitForDeliveries();
        assertThat(restoreBackup("--group=" + indexGroupId)).isEmpty();
        assertThat(listEntryKeys("first")).hasSize(2);

        try (AdminClient admin = cluster.openAdminClient()) {
            new StaleIndexEntries(GroupLister.createLister(admin, TIMEOUT), client, TIMEOUT).deleteEntries();
        }

        assertThat(listEntryKeys("first")).containsExactly(Key.fromElements("member:address", "first", GROUP_ID, 0L));
    }

    @Test
    void recoveryRebuildsAnIndexWithAGroupInARecoveredShard() throws InterruptedException {
        putMembers(1, "first");
        String indexGroupId = MEMBERS.getGlobalIndex("address").computeGroupId(Selection.matchPrefix("first"));
        client.runTransaction(indexGroupId, TIMEOUT, transaction -> transaction.deleteRange(KeyRanges.ALL_KEYS))
                .requireCommitted();
        try (AdminClient admin = cluster.openAdminClient()) {
            ShardMap after = ShardMapReader.fetchShardMap(admin, TIMEOUT);
            ShardMap.Builder before = after.toBuilder();
            before.getShardsBuilder(Shards.computeShard(indexGroupId, after.getShardsCount()))
                    .setResetToken(1);

            RecoveredIndexes.rebuildIndexes(new ClusterControl(admin, after, TIMEOUT), client, before.build(), _ -> {});
        }
        waitForDeliveries();

        assertThat(listMatchingGroups("first")).containsExactly(GROUP_ID);
    }

    @Test
    void erasureDeletesOnlyTheEntriesThatADeletionHasLeft() throws InterruptedException {
        putMember(MEMBERS, "user/live");
        putMember(MEMBERS, "user/deleted");
        putMembers(3, "first");
        client.deleteGroup("user/deleted", TIMEOUT).requireCommitted();
        client.deleteGroup(GROUP_ID, TIMEOUT).requireCommitted();
        putMembers(1, "first");

        cluster.eraseDeletedData(0);

        assertThat(listEntryKeys("first"))
                .containsExactly(
                        Key.fromElements("member:address", "first", GROUP_ID, 0L),
                        Key.fromElements("member:address", "first", "user/live", 0L));
    }

    @Test
    void erasureKeepsTheEntriesOfARedefinedIndex() throws InterruptedException {
        // In an entry of MEMBERS, the group id is at the position of this table's second field.
        Table<Member> redefinedTable = createTableBuilder()
                .addIndex(IndexDeclaration.declareGlobal("address", "index/", 3, "address", "node_name"))
                .build();
        putMembers(1, "second");
        client.runTransaction(GROUP_ID, TIMEOUT, transaction -> MEMBERS.dropIndex(transaction, "address"))
                .requireCommitted();
        putMember(redefinedTable, GROUP_ID);

        try (AdminClient admin = cluster.openAdminClient()) {
            new StaleIndexEntries(GroupLister.createLister(admin, TIMEOUT), client, TIMEOUT).deleteEntries();
        }

        assertThat(listMatchingGroups(redefinedTable, "first")).containsExactly(GROUP_ID);
    }

    @Test
    void restoreWritesNoGroupThatOnlyAForgedSchemaNames() throws Exception {
        putMembers(1, "first");
        TableSchema.Builder schema = TableSchema.newBuilder()
                .mergeFrom(client.getValue(GROUP_ID, SCHEMA_KEY, ReadMode.CURRENT, TIMEOUT)
                        .value());
        schema.getIndexesBuilder(0).getDefinitionBuilder().setGroupPrefix("victim/");
        client.runTransaction(GROUP_ID, TIMEOUT, transaction -> {
                    transaction.putValue(SCHEMA_KEY, schema.build().toByteString());
                    transaction.putValue(Key.fromElements("kopra.table", "malformed"), ByteString.copyFromUtf8("text"));
                })
                .requireCommitted();
        cluster.runBackupCommand(0, "create", file, "--group=" + GROUP_ID);

        assertThat(restoreBackup("--group=" + GROUP_ID)).containsExactly("member:address");

        assertThat(cluster.listGroupIds()).contains(GROUP_ID).noneMatch(groupId -> groupId.startsWith("victim/"));
    }

    private List<String> restoreBackup(String... options) throws InterruptedException {
        List<String> unbuiltIndexes = cluster
                .runBackupCommand(0, Lists.asList("restore", file, options).toArray(String[]::new))
                .getAsJsonArray("unbuilt_indexes")
                .asList()
                .stream()
                .map(JsonElement::getAsString)
                .toList();
        waitForDeliveries();
        return unbuiltIndexes;
    }

    private void putMembers(int rowCount, String address) throws InterruptedException {
        List<Member> members = IntStream.range(0, rowCount)
                .mapToObj(id -> createMember(id, address))
                .toList();
        client.runTransaction(GROUP_ID, TIMEOUT, transaction -> MEMBERS.putRows(transaction, members))
                .requireCommitted();
        waitForDeliveries();
    }

    private void putMember(Table<Member> table, String groupId) throws InterruptedException {
        client.runTransaction(groupId, TIMEOUT, transaction -> table.putRow(transaction, createMember(0, "first")))
                .requireCommitted();
        BackupRestoreTest.waitUntil(() -> BackupRestoreTest.isOutboxEmpty(client, groupId));
    }

    private static Table.Builder<Member> createTableBuilder() {
        return Table.createBuilder("member", Member.getDefaultInstance()).setPrimaryKey("member_id");
    }

    private static Member createMember(int id, String address) {
        return Member.newBuilder()
                .setMemberId(id)
                .setAddress(address)
                .setNodeName("a1")
                .build();
    }

    private List<Key> listEntryKeys(String address) {
        GlobalIndex<Member> index = MEMBERS.getGlobalIndex("address");
        Selection selection = Selection.matchPrefix(address);
        return client
                .scanPage(index.computeGroupId(selection), index.createScan(selection), ReadMode.CURRENT, TIMEOUT)
                .getResults(0)
                .getRowsList()
                .stream()
                .map(row -> Key.fromBytes(row.getKey()))
                .toList();
    }

    private void waitForDeliveries() throws InterruptedException {
        BackupRestoreTest.waitUntil(() -> BackupRestoreTest.isOutboxEmpty(client, GROUP_ID));
    }

    private List<String> listMatchingGroups(String address) {
        return listMatchingGroups(MEMBERS, address);
    }

    private List<String> listMatchingGroups(Table<Member> table, String address) {
        return new GlobalIndexReader<>(client, table.getGlobalIndex("address"))
                .readRows(Selection.matchPrefix(address), TIMEOUT).stream()
                        .map(GlobalIndexReader.Match::groupId)
                        .toList();
    }
}
