package io.kopra.cli.backup;

import static io.kopra.cli.backup.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Mutations;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Writes;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.ValueResult;
import java.io.IOException;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores of groups whose logs have entries that wrote nothing. */
@Timeout(120)
@Tag("slow")
class UnwrittenGroupBackupTest {
    private static final Key KEY = Key.fromText("key");
    private static final Writes PUT = Writes.newBuilder()
            .addMutations(Mutations.createPut(KEY.bytes(), ByteString.copyFromUtf8("value")))
            .build();

    @TempDir
    private Path directory;

    private TestCluster cluster;
    private KopraClient client;
    private String file;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(directory, "original");
        client = cluster.getClient();
        file = directory.resolve("backup").toString();
        client.commitWrites("written", PUT, TIMEOUT).requireCommitted();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--all", "--all --other-groups=keep"})
    void restoreKeepsAGroupThatWasFirstWrittenAfterTheBackup(String options) {
        commitWithoutWrites("later");
        assertThat(cluster.runBackupCommand(0, "create", file)
                        .get("group_count")
                        .getAsInt())
                .isEqualTo(1);
        long position =
                client.commitWrites("later", PUT, TIMEOUT).requireCommitted().position();

        restoreFile(options);

        assertThat(cluster.runBackupCommand(1, "restore", file, "--group", "later")
                        .toString())
                .contains("NOT_FOUND");
        assertThat(readKey("later").value()).isNotNull();
        assertThat(readKey("later").position()).isEqualTo(position);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--all", "--all --other-groups=delete"})
    void restoreCreatesNoGroup(String options) {
        commitWithoutWrites("before-backup");
        cluster.runBackupCommand(0, "create", file);
        commitWithoutWrites("after-backup");

        assertThat(restoreFile(options).get("deleted_group_count").getAsInt()).isZero();

        assertThat(cluster.listGroupIds()).containsExactly("written");
        assertThat(List.of("before-backup", "after-backup"))
                .allMatch(groupId -> readKey(groupId).position() == 0);
    }

    @Test
    void groupThatARestoreHasEmptiedIsAbsentUntilItsNextWrite() throws InterruptedException {
        commitWithoutWrites("called");
        cluster.runBackupCommand(0, "create", file);
        List.of("called", "receiver", "deleted")
                .forEach(groupId -> client.commitWrites(groupId, PUT, TIMEOUT).requireCommitted());
        client.deleteGroup("deleted", TIMEOUT).requireCommitted();

        restoreFile("--all --other-groups=delete");

        assertThat(cluster.listGroupIds()).containsExactly("written");
        assertThat(client.resolveCommit("called", TransactionId.fromName("check"), TIMEOUT)
                        .requireCommitted()
                        .position())
                .isZero();

        file = directory.resolve("second-backup").toString();
        cluster.runBackupCommand(0, "create", file);
        client.commitWrites("called", PUT, TIMEOUT).requireCommitted();
        restoreFile("--all");
        QueueMessage.Builder message = QueueMessage.newBuilder()
                .addReceiverGroupIds("receiver")
                .setProcedureCall(ProcedureCall.newBuilder().setName(GatedIncrement.NAME));
        client.commitWrites("written", Writes.newBuilder().addMessages(message).build(), TIMEOUT)
                .requireCommitted();
        BackupRestoreTest.waitUntil(() -> BackupRestoreTest.readCount(client, "receiver") == 1);

        assertThat(readKey("called").value()).isNotNull();
        assertThat(cluster.listGroupIds()).containsExactly("called", "receiver", "written");
    }

    @Test
    void otherClusterGetsTheRecordsOfAnUnwrittenGroupButNotTheGroup() throws IOException {
        commitWithoutWrites("called");
        cluster.runBackupCommand(0, "create", file);

        try (TestCluster newCluster = new TestCluster(directory, "new")) {
            newCluster.runBackupCommand(0, "restore", file, "--all");

            assertThat(newCluster.getClient().resolveCommit("called", TransactionId.fromName("check"), TIMEOUT))
                    .isInstanceOf(CommitOutcome.Committed.class);
            assertThat(newCluster.listGroupIds()).containsExactly("written");
        }
    }

    @Test
    void incrementalBackupReusesAGroupWhoseLastEntryIsHidden() {
        client.commitWrites("written", Writes.getDefaultInstance(), TIMEOUT).requireCommitted();
        commitWithoutWrites("called");
        String repository = "--repository=" + directory.resolve("repository");
        cluster.runBackupCommand(0, "create", repository);

        assertThat(cluster.runBackupCommand(0, "create", repository)
                        .get("written_bytes")
                        .getAsLong())
                .isZero();
    }

    private JsonObject restoreFile(String options) {
        return cluster.runBackupCommand(
                0,
                Stream.concat(Stream.of("restore", file), Stream.of(options.split(" ")))
                        .toArray(String[]::new));
    }

    private void commitWithoutWrites(String groupId) {
        CommitRequest commit = CommitRequest.newBuilder()
                .setTransactionId(TransactionId.fromName("check").bytes())
                .setWrites(Writes.getDefaultInstance())
                .build();
        assertThat(client.executeCommit(groupId, commit, TIMEOUT)
                        .requireCommitted()
                        .position())
                .isZero();
    }

    private ValueResult readKey(String groupId) {
        return client.getValue(groupId, KEY, ReadMode.CURRENT, TIMEOUT);
    }
}
