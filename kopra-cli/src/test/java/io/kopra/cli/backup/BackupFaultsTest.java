package io.kopra.cli.backup;

import static io.kopra.cli.backup.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.gson.JsonNull;
import io.kopra.api.Key;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.RevokedKey;
import io.kopra.cli.Cli;
import io.kopra.cli.Main;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import io.kopra.client.config.PemFiles;
import io.kopra.core.model.ShardRecords;
import io.kopra.junit.KnownBug;
import io.kopra.server.security.Credential;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the backup commands do with a damaged or absent repository, and with a backup that would harm its target. */
@Timeout(180)
@Tag("slow")
class BackupFaultsTest {
    private static final String GROUP_ID = "user/alice@example.com";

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
    void restoreOfTheClusterEndsTheRepetitionOfALostDeployment() {
        try (AdminClient admin = cluster.openAdminClient()) {
            String address = admin.fetchShardMap(TIMEOUT).join().getMembers(0).getAddress();
            MembershipChange.Builder deployment = MembershipChange.newBuilder();
            deployment
                    .getSetProceduresBuilder()
                    .setRevision(1)
                    .addVersionsBuilder()
                    .setNumber(1);
            admin.callMethod(address, AdminGrpc.getChangeMembershipMethod(), deployment.build(), TIMEOUT)
                    .join();
            String backupId = cluster.runBackupCommand(0, "create", repositoryOption)
                    .get("backup_id")
                    .getAsString();
            MembershipChange rollback =
                    MembershipChange.newBuilder().setDeclareRollback(true).build();
            long resetToken = ShardRecords.getSystemShard(
                            admin.callMethod(address, AdminGrpc.getChangeMembershipMethod(), rollback, TIMEOUT)
                                    .join())
                    .getResetToken();

            cluster.runBackupCommand(0, "restore", repositoryOption, "--all", "--backup", backupId);

            assertThat(admin.fetchShardMap(TIMEOUT).join().getProcedures().getResetToken())
                    .isNotZero()
                    .isEqualTo(resetToken);
        }
    }

    @Test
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

    @Test
    @KnownBug(name = "backup_succeeds_on_unmounted_repository", failure = "the bare mount point")
    void firstCreateRefusesABareMountPoint() throws IOException {
        putValue(GROUP_ID);
        Files.createDirectories(root);

        assertThat(catchThrowable(() -> cluster.runBackupCommand(1, "create", repositoryOption)))
                .as("the refusal of the bare mount point")
                .isNull();
    }

    @Test
    void createRefusesTheBareMountPointOfAnEarlierRepository() throws IOException {
        putValue(GROUP_ID);
        cluster.runBackupCommand(0, "create", repositoryOption);
        Files.move(root, root.resolveSibling("unmounted"));
        Files.createDirectory(root);

        assertThat(cluster.runBackupCommand(1, "create", repositoryOption).toString())
                .contains("Mount its volume");

        assertThat(root).isEmptyDirectory();
        String backupId = cluster.runBackupCommand(0, "create", repositoryOption, "--new-repository")
                .get("backup_id")
                .getAsString();
        cluster.runOffline(0, "delete", repositoryOption, "--backup=" + backupId);
        cluster.runBackupCommand(0, "create", repositoryOption);
    }

    @ParameterizedTest
    @CsvSource({"a1,node a1", "admin,this command"})
    void restoreRevokesNoKeyThatItsTargetUses(String certificateName, String expectedUser) throws IOException {
        putValue(GROUP_ID);
        try (TestCluster target = new TestCluster(root.getParent(), "target");
                AdminClient admin = cluster.openAdminClient()) {
            String keyHash = Credential.hashPublicKey(
                    PemFiles.readCertificates(
                            root.resolveSibling("target-certificates").resolve(certificateName + ".crt"))[0]);
            String address = admin.fetchShardMap(TIMEOUT).join().getMembers(0).getAddress();
            admin.callMethod(
                            address,
                            AdminGrpc.getChangeMembershipMethod(),
                            MembershipChange.newBuilder()
                                    .setRevokeKey(RevokedKey.newBuilder().setKeyHash(keyHash))
                                    .build(),
                            TIMEOUT)
                    .join();
            String file = root.resolveSibling("backup.zip").toString();
            cluster.runBackupCommand(0, "create", file);

            assertThat(target.runBackupCommand(1, "restore", file, "--all").toString())
                    .contains("revokes the key of " + expectedUser);

            assertThat(target.listGroupIds()).isEmpty();
        }
    }

    private void putValue(String groupId) {
        client.runTransaction(groupId, TIMEOUT, transaction -> transaction.putLong(Key.fromText("count"), 1))
                .requireCommitted();
    }

    private List<Path> listFiles(String directoryName) throws IOException {
        try (Stream<Path> files = Files.walk(root.resolve(directoryName))) {
            return files.filter(Files::isRegularFile).toList();
        }
    }
}
