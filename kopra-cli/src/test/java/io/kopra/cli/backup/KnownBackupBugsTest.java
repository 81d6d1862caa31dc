package io.kopra.cli.backup;

import static io.kopra.cli.backup.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonNull;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.RepositoryLocation;
import io.kopra.api.table.IndexDeclaration;
import io.kopra.api.table.Selection;
import io.kopra.api.table.Table;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.ObjectStore;
import io.kopra.cli.Cli;
import io.kopra.cli.Main;
import io.kopra.client.GlobalIndexReader;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.junit.KnownBug;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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
    void globalIndexFindsARestoredRow() throws InterruptedException {
        putMember("first");
        cluster.runBackupCommand(0, "create", repositoryOption);
        putMember("second");

        cluster.runBackupCommand(0, "restore", repositoryOption, "--group=" + GROUP_ID);
        waitForDeliveries();

        assertThat(new GlobalIndexReader<>(client, MEMBERS.getGlobalIndex("address"))
                        .readRows(Selection.matchPrefix("first"), TIMEOUT))
                .as("the matches after the restore")
                .hasSize(1);
    }

    @Test
    @KnownBug(name = "global_index_keeps_deleted_values", failure = "the index's keys after the erasure")
    void erasureRemovesADeletedGroupsValuesFromAGlobalIndex() throws InterruptedException {
        putMember("private-address");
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

    @Test
    @KnownBug(name = "k8_incremental_backup_reuses_damaged_chunk", failure = "the backups after the pruning")
    void pruneKeepsTheLastIntactBackup() throws IOException {
        putValue(GROUP_ID);
        String intactId = cluster.runBackupCommand(0, "create", repositoryOption)
                .get("backup_id")
                .getAsString();
        List<Path> intactPacks = listFiles("packs");
        cluster.runBackupCommand(0, "create", repositoryOption, "--full");
        List<Path> laterPacks = listFiles("packs").stream()
                .filter(pack -> !intactPacks.contains(pack))
                .toList();
        assertThat(laterPacks).isNotEmpty();
        for (Path pack : laterPacks) {
            Files.write(pack, new byte[(int) Files.size(pack)]);
        }

        // A prune that refuses is correct too.
        Cli.createWithArguments("--config", root.resolveSibling("original.yaml"))
                .runJson("backup", "prune", repositoryOption, "--keep-daily=1");

        assertThat(cluster.runOffline(0, "list", repositoryOption).toString())
                .as("the backups after the pruning")
                .contains(intactId);
    }

    @Test
    @KnownBug(name = "damaged_backup_counts_as_deleted", failure = "the error of the verification")
    void backupWithoutItsStartedManifestAndAnIndexIsReportedAsDamaged() throws IOException {
        putValue(GROUP_ID);
        String backupId = cluster.runBackupCommand(0, "create", repositoryOption)
                .get("backup_id")
                .getAsString();

        Files.delete(listFiles("started").getFirst());
        Files.delete(listFiles("indexes").getFirst());

        assertThat(cluster.runOffline(1, "verify", repositoryOption, "--backup=" + backupId)
                        .toString())
                .as("the error of the verification")
                .doesNotContain("NOT_FOUND");
    }

    @Test
    @KnownBug(name = "failed_file_backup_counts_as_last", failure = "the age of the last backup")
    void backupWhoseFileCannotBeRenamedIsNotTheLastBackup() {
        putValue(GROUP_ID);
        Path file = root.resolveSibling("backup.zip");
        // The first line of progress follows the check that the file is absent.
        OutputStream errorOutput = new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                Files.createDirectories(file);
            }
        };

        int exitStatus = Main.runCommandLine(
                List.of(
                        "backup",
                        "create",
                        file.toString(),
                        "--config",
                        root.resolveSibling("original.yaml").toString(),
                        "--timeout",
                        "30"),
                new PrintStream(OutputStream.nullOutputStream()),
                new PrintStream(errorOutput));

        assertThat(exitStatus).isOne();
        assertThat(cluster.fetchStatus().get("last_backup_age_seconds"))
                .as("the age of the last backup")
                .isEqualTo(JsonNull.INSTANCE);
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

    private List<Path> listFiles(String directoryName) throws IOException {
        try (Stream<Path> files = Files.walk(root.resolve(directoryName))) {
            return files.filter(Files::isRegularFile).toList();
        }
    }
}
