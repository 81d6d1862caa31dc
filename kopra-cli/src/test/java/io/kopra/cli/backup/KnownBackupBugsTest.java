package io.kopra.cli.backup;

import static io.kopra.cli.backup.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.RepositoryLocation;
import io.kopra.api.table.IndexDeclaration;
import io.kopra.api.table.IndexRegistration;
import io.kopra.api.table.Selection;
import io.kopra.api.table.Table;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.ObjectStore;
import io.kopra.client.GlobalIndexReader;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.junit.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The open bugs of backups, restores and erasure that need a running node. */
@Timeout(180)
@Tag("slow")
class KnownBackupBugsTest {
    private static final String GROUP_ID = "user/alice@example.com";
    private static final String INDEX_GROUP_PREFIX = "index/";
    private static final Table<Member> MEMBERS = Table.createBuilder("member", Member.getDefaultInstance())
            .setPrimaryKey("member_id")
            .addIndex(IndexDeclaration.declareGlobal("address", INDEX_GROUP_PREFIX, 1, "address"))
            .build();

    private TestCluster cluster;
    private KopraClient client;
    private Path root;
    private String repositoryOption;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, "original");
        client = cluster.getClient();
        root = directory.resolve("repository");
        repositoryOption = "--repository=" + root;
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    @KnownBug(name = "global_index_misses_rows_after_restore", failure = "the matches after the restore")
    void restoreOfADeletedGroupBuildsAnIndexThatItsBackupPredates() throws InterruptedException {
        Table<Member> unindexedMembers = Table.createBuilder("member", Member.getDefaultInstance())
                .setPrimaryKey("member_id")
                .build();
        Member member = Member.newBuilder().setMemberId(7).setAddress("first").build();
        client.runTransaction(GROUP_ID, TIMEOUT, transaction -> unindexedMembers.putRow(transaction, member))
                .requireCommitted();
        cluster.runBackupCommand(0, "create", repositoryOption);
        putMember("second");
        client.deleteGroup(GROUP_ID, TIMEOUT).requireCommitted();

        cluster.runBackupCommand(0, "restore", repositoryOption, "--group=" + GROUP_ID);
        waitForDeliveries();

        assertThat(new GlobalIndexReader<>(client, MEMBERS.getGlobalIndex("address"))
                        .readRows(Selection.matchPrefix("first"), TIMEOUT))
                .as("the matches after the restore")
                .hasSize(1);
    }

    @Test
    @KnownBug(name = "global_index_keeps_deleted_values", failure = "the index's keys after the erasure")
    void erasureRemovesAnUnregisteredGroupsValuesFromAGlobalIndex() throws InterruptedException {
        putMember("private-address");
        // Release 0.6.0 wrote no registration.
        client.runTransaction(
                        INDEX_GROUP_PREFIX + 0,
                        TIMEOUT,
                        transaction -> transaction.deleteRange(IndexRegistration.KEY_PREFIX.getPrefixRange()))
                .requireCommitted();
        assertThat(listIndexKeys()).anyMatch(key -> key.contains("private-address"));

        client.deleteGroup(GROUP_ID, TIMEOUT).requireCommitted();
        waitForDeliveries();
        cluster.eraseDeletedData(0);

        assertThat(listIndexKeys())
                .as("the index's keys after the erasure")
                .noneMatch(key -> key.contains("private-address"));
    }

    @Test
    @KnownBug(name = "deleted_group_id_is_never_erased", failure = "the group ids in a backup after the erasure")
    void backupAfterAnErasureLacksTheDeletedGroupsId() throws IOException {
        putValue(GROUP_ID);
        putValue("other");
        client.deleteGroup(GROUP_ID, TIMEOUT).requireCommitted();
        cluster.eraseDeletedData(0);

        cluster.runBackupCommand(0, "create", repositoryOption);

        try (Repository repository = new Repository(ObjectStore.openStore(
                RepositoryLocation.newBuilder().setDirectory(root.toString()).build()))) {
            Backup backup = repository.openBackup(null);
            assertThat(backup.findGroup("other")).isNotNull();
            assertThat(backup.findGroup(GROUP_ID))
                    .as("the group ids in a backup after the erasure")
                    .isNull();
        }
    }

    private void putValue(String groupId) {
        client.runTransaction(groupId, TIMEOUT, transaction -> transaction.putLong(Key.fromText("count"), 1))
                .requireCommitted();
    }

    private void putMember(String address) throws InterruptedException {
        Member member = Member.newBuilder().setMemberId(7).setAddress(address).build();
        client.runTransaction(GROUP_ID, TIMEOUT, transaction -> MEMBERS.putRow(transaction, member))
                .requireCommitted();
        waitForDeliveries();
    }

    private void waitForDeliveries() throws InterruptedException {
        BackupRestoreTest.waitUntil(() -> BackupRestoreTest.isOutboxEmpty(client, GROUP_ID));
    }

    private List<String> listIndexKeys() {
        return client
                .runReadOnlyTransaction(
                        INDEX_GROUP_PREFIX + 0,
                        ReadMode.CURRENT,
                        TIMEOUT,
                        transaction -> transaction.scanRows(KeyRanges.ALL_KEYS, 100))
                .stream()
                .map(row -> row.getKey().toStringUtf8())
                .toList();
    }
}
