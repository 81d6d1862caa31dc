package io.kopra.cli.backup;

import static io.kopra.cli.backup.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.ProcedureVersions;
import io.kopra.api.Shards;
import io.kopra.api.StreamedValue;
import io.kopra.api.Transaction;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.BackupTaskResult;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.ProcedureVersion;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.SetPlacement;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Step;
import io.kopra.api.proto.Writes;
import io.kopra.backup.BackupRestorer;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.TaskRunner;
import io.kopra.backup.repository.Partition;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.task.GroupClient;
import io.kopra.cli.admin.ShardMapReader;
import io.kopra.client.AdminClient;
import io.kopra.client.CommitOutcome;
import io.kopra.client.CommitOutcome.Committed;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.ValueResult;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupState;
import io.kopra.junit.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
@Tag("slow")
class BackupRestoreTest {
    private static final Key KEY = Key.fromText("key");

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
    }

    @AfterEach
    void stopCluster() throws IOException {
        GatedIncrement.gate.complete(null);
        cluster.close();
    }

    @Test
    void appendsAnEmptyEntryToAGroupWhoseIdFloorIsAheadOfTheClock() {
        GroupState state = GroupState.newBuilder()
                .setTransactionFloorMillis(
                        System.currentTimeMillis() + Duration.ofDays(1).toMillis())
                .build();
        CommitRequest restore = CommitRequest.newBuilder()
                .setRestoreChunk(RestoreChunk.newBuilder()
                        .setRestoreId(1)
                        .setIsLast(true)
                        .setStoredState(state.toByteString()))
                .build();
        long position = client.executeCommit("mailbox", restore, TIMEOUT)
                .requireCommitted()
                .position();

        long hiddenEntryCount = readHiddenEntryCount("mailbox");

        new GroupClient(client, TIMEOUT).appendEmptyEntry("mailbox");

        assertThat(readHiddenEntryCount("mailbox")).isEqualTo(hiddenEntryCount + 1);
        assertThat(client.getValue("mailbox", KEY, ReadMode.CURRENT, TIMEOUT).position())
                .isEqualTo(position);
    }

    @Test
    void clusterRestoreRepeatsRevocationsOnlyInAnotherCluster() throws IOException {
        RevokedKey key = RevokedKey.newBuilder().setKeyHash("a".repeat(64)).build();
        commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 1));
        changeMembership(cluster, MembershipChange.newBuilder().setRevokeKey(key));
        String backupId = cluster.runBackupCommand(0, "create", "--repository", file)
                .get("backup_id")
                .getAsString();
        changeMembership(cluster, MembershipChange.newBuilder().setUnrevokeKey(key.getKeyHash()));

        cluster.runBackupCommand(0, "restore", "--all", "--repository", file);
        assertThat(fetchShardMap(cluster).getRevokedKeysList()).isEmpty();

        try (TestCluster other = new TestCluster(directory, "other")) {
            other.runBackupCommand(0, "restore", "--all", "--repository", file, "--backup", backupId);
            assertThat(fetchShardMap(other).getRevokedKeysList()).containsExactly(key);
        }
    }

    @Test
    void clusterRestoreActivatesVersion0AndKeepsALaterJar() {
        ProcedureState deployed = ProcedureVersions.addVersion(
                ProcedureState.getDefaultInstance(),
                ProcedureVersion.newBuilder().addJarHashes("a".repeat(64)).build());
        ProcedureState rolledBack = ProcedureVersions.activateVersion(deployed, 0);
        String jarGroupId = Shards.JAR_GROUP_PREFIX + "a".repeat(64);
        commitTransaction(jarGroupId, transaction -> transaction.putLong(KEY, 1));
        changeMembership(cluster, MembershipChange.newBuilder().setSetProcedures(deployed));
        changeMembership(cluster, MembershipChange.newBuilder().setSetProcedures(rolledBack));
        cluster.runBackupCommand(0, "create", "--repository", file);
        commitTransaction(jarGroupId, transaction -> transaction.putLong(KEY, 2));
        List<Row> expectedRows = readRows(jarGroupId);
        changeMembership(
                cluster,
                MembershipChange.newBuilder().setSetProcedures(ProcedureVersions.activateVersion(rolledBack, 1)));

        cluster.runBackupCommand(0, "restore", "--all", "--repository", file);

        assertThat(readRows(jarGroupId)).isEqualTo(expectedRows);
        assertThat(fetchShardMap(cluster).getProcedures().getActiveNumber()).isZero();
    }

    private static ShardMap fetchShardMap(TestCluster target) {
        try (AdminClient admin = target.openAdminClient()) {
            return admin.fetchShardMap(TIMEOUT).join();
        }
    }

    private static void changeMembership(TestCluster target, MembershipChange.Builder change) {
        try (AdminClient admin = target.openAdminClient()) {
            String address = fetchShardMap(target).getMembers(0).getAddress();
            admin.callMethod(address, AdminGrpc.getChangeMembershipMethod(), change.build(), TIMEOUT)
                    .join();
        }
    }

    @Test
    void restoresLargeGroupAtANewPositionAndRefusesOldPositions() {
        ByteString value = ByteString.copyFrom(new byte[100 << 10]);
        commitTransaction(
                "mailbox",
                transaction ->
                        LongStream.range(0, 40).forEach(index -> transaction.putValue(Key.fromElements(index), value)));
        List<Row> expectedRows = readRows("mailbox");
        assertThat(cluster.runBackupCommand(0, "create", file, "--group", "mailbox")
                        .get("row_count")
                        .getAsLong())
                .isEqualTo(40);
        ValueResult backupRead = client.getValue("mailbox", KEY, ReadMode.CURRENT, TIMEOUT);
        commitTransaction("mailbox", transaction -> {
            transaction.deleteRange(KeyRanges.ALL_KEYS);
            transaction.putLong(KEY, 1);
        });
        ValueResult damagedRead = client.getValue("mailbox", KEY, ReadMode.CURRENT, TIMEOUT);

        long position = cluster.runBackupCommand(0, "restore", file, "--group", "mailbox")
                .get("position")
                .getAsLong();
        cluster.runBackupCommand(0, "restore", file, "--group", "mailbox", "--target-group", "copy");

        assertThat(position).isGreaterThan(damagedRead.position() + 1);
        assertThat(readRows("mailbox")).isEqualTo(expectedRows);
        assertThat(readRows("copy")).isEqualTo(expectedRows);
        for (ValueResult oldRead : List.of(backupRead, damagedRead)) {
            assertThatThrownBy(() -> client.commitWrites(
                                    "mailbox",
                                    oldRead.position(),
                                    oldRead.historyId(),
                                    Writes.getDefaultInstance(),
                                    TIMEOUT)
                            .requireCommitted())
                    .hasMessageContaining("STALE_POSITION");
        }
        Response staged = client.pollChanges("mailbox", damagedRead.position(), damagedRead.historyId(), TIMEOUT);
        while (staged.getPosition() < position - 1) {
            staged = client.pollChanges("mailbox", staged.getPosition(), staged.getHistoryId(), TIMEOUT);
        }
        long stagedId = staged.getHistoryId();
        assertThatThrownBy(() -> client.pollChanges("mailbox", position - 1, stagedId, Duration.ofSeconds(1)))
                .hasMessageContaining("POSITION_TOO_OLD");
    }

    @Test
    void replayAfterRestoreAppliesEachNamedIdOnce() {
        IntStream.range(0, 5).forEach(this::commitNamedIncrement);
        cluster.runBackupCommand(0, "create", file, "--group", "mailbox");
        IntStream.range(5, 10).forEach(this::commitNamedIncrement);
        TransactionId generatedId = client.runTransaction(
                        "mailbox", TIMEOUT, transaction -> transaction.putLong(KEY, 1))
                .transactionId();

        cluster.runBackupCommand(0, "restore", file, "--group", "mailbox");
        IntStream.range(0, 10).forEach(this::commitNamedIncrement);

        assertThat(readCount(client, "mailbox")).isEqualTo(10);
        assertThatThrownBy(client.resolveCommit("mailbox", generatedId, TIMEOUT)::requireCommitted)
                .hasMessageStartingWith("TRANSACTION_UNDONE");
    }

    @ParameterizedTest
    @CsvSource({"--group=mailbox, mailbox", "--all, mailbox", "--all, created-after-backup"})
    void newClusterRefusesThePositionsOfTheOldOne(String scope, String groupId) throws IOException {
        commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 1));
        cluster.runBackupCommand(0, "create", file);
        Writes put = Writes.newBuilder()
                .addMutations(Mutations.createPut(KEY.bytes(), ByteString.EMPTY))
                .build();
        IntStream.range(0, 4).forEach(_ -> client.commitWrites(groupId, put, TIMEOUT));
        Committed oldCommit = client.commitWrites(groupId, put, TIMEOUT).requireCommitted();
        long oldPosition = oldCommit.position();

        try (TestCluster newCluster = new TestCluster(directory, "new")) {
            newCluster.runBackupCommand(0, "restore", file, scope);
            KopraClient newClient = newCluster.getClient();
            for (long count = 0; count <= oldPosition; count++) {
                assertThatThrownBy(
                                newClient.commitWrites(groupId, oldPosition, oldCommit.historyId(), put, TIMEOUT)
                                        ::requireCommitted)
                        .hasMessageContaining("STALE_POSITION");
                assertThatThrownBy(() -> newClient.pollChanges(
                                groupId, oldPosition, oldCommit.historyId(), Duration.ofSeconds(1)))
                        .hasMessageContaining("POSITION_TOO_OLD");
                newClient.commitWrites(groupId, put, TIMEOUT).requireCommitted();
            }
        }
    }

    @Test
    void twoClustersThatRestoreOneBackupSharePositionsButNoHistoryIdOrResetToken() throws IOException {
        commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 1));
        cluster.runBackupCommand(0, "create", file);
        List<ValueResult> reads = new ArrayList<>();
        for (String name : List.of("first", "second")) {
            try (TestCluster newCluster = new TestCluster(directory, name)) {
                newCluster.runBackupCommand(0, "restore", file, "--all");
                for (ValueResult read : reads) {
                    assertThatThrownBy(newCluster
                                    .getClient()
                                    .commitWrites(
                                            "mailbox",
                                            read.position(),
                                            read.historyId(),
                                            Writes.getDefaultInstance(),
                                            TIMEOUT)::requireCommitted)
                            .hasMessageContaining("STALE_POSITION");
                }
                reads.add(newCluster.getClient().getValue("mailbox", KEY, ReadMode.CURRENT, TIMEOUT));
            }
        }

        assertThat(reads)
                .map(ValueResult::position)
                .containsOnly(reads.getFirst().position());
        assertThat(reads).map(ValueResult::resetToken).doesNotHaveDuplicates().doesNotContain(0L);
    }

    @Test
    void resumedRunSkipsWhatItHasRestored() {
        commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 1));
        cluster.runBackupCommand(0, "create", file);
        String runId = cluster.runBackupCommand(0, "restore", file, "--all")
                .get("run_id")
                .getAsString();
        long position = commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 2));
        cluster.runBackupCommand(0, "restore", file, "--all", "--resume", runId);
        assertThat(client.getValue("mailbox", KEY, ReadMode.CURRENT, TIMEOUT).position())
                .isEqualTo(position);
    }

    @Test
    void resumedRunUsesItsOwnBackup() {
        String repository = "--repository=" + directory.resolve("repository");
        commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 1));
        JsonObject first = cluster.runBackupCommand(0, "create", repository);
        String resume = "--resume="
                + cluster.runBackupCommand(0, "restore", repository, "--group=mailbox")
                        .get("run_id")
                        .getAsString();
        commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 2));
        String secondId = cluster.runBackupCommand(0, "create", repository)
                .get("backup_id")
                .getAsString();
        long position = commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 3));

        JsonObject resumed = cluster.runBackupCommand(0, "restore", repository, "--group=mailbox", resume);
        JsonObject refused =
                cluster.runBackupCommand(1, "restore", repository, "--group=mailbox", resume, "--backup", secondId);

        assertThat(resumed.get("backup_id")).isEqualTo(first.get("backup_id"));
        assertThat(resumed.get("created_at")).isEqualTo(first.get("created_at"));
        assertThat(resumed.get("is_resumed").getAsBoolean()).isTrue();
        assertThat(refused.toString()).contains("did not restore backup " + secondId);
        assertThat(client.getValue("mailbox", KEY, ReadMode.CURRENT, TIMEOUT).position())
                .isEqualTo(position);
    }

    @ParameterizedTest
    @CsvSource({
        "--group=mailbox --target-group=copy, --group=mailbox",
        "--group=mailbox --target-group=copy, --group=other --target-group=copy",
        "--group=mailbox, --all",
        "--all --other-groups=delete, --all"
    })
    void resumeWithOtherOptionsIsRefused(String runOptions, String resumeOptions) {
        List.of("mailbox", "other").forEach(id -> commitTransaction(id, transaction -> transaction.putLong(KEY, 1)));
        cluster.runBackupCommand(0, "create", file);
        String resume = " --resume=" + runRestore(0, runOptions).get("run_id").getAsString();
        long position = commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 2));

        assertThat(runRestore(1, resumeOptions + resume).toString()).contains("repeat the options of that run");

        runRestore(0, runOptions + resume);
        assertThat(client.getValue("mailbox", KEY, ReadMode.CURRENT, TIMEOUT).position())
                .isEqualTo(position);
    }

    @Test
    void resumeInAnotherClusterIsRefused() throws IOException {
        commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 1));
        cluster.runBackupCommand(0, "create", file);
        long position = commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 2));
        String runId;
        try (TestCluster newCluster = new TestCluster(directory, "new")) {
            runId = newCluster
                    .runBackupCommand(0, "restore", file, "--all")
                    .get("run_id")
                    .getAsString();
        }

        assertThat(runRestore(1, "--all --resume=" + runId).toString()).contains("repeat the options of that run");

        assertThat(client.getValue("mailbox", KEY, ReadMode.CURRENT, TIMEOUT).position())
                .isEqualTo(position);
    }

    private JsonObject runRestore(int expectedExitStatus, String options) {
        return cluster.runBackupCommand(
                expectedExitStatus,
                Stream.concat(Stream.of("restore", file), Stream.of(options.split(" ")))
                        .toArray(String[]::new));
    }

    /** An earlier restore that is unfinished may have restored some groups, so deliveries must stay stopped. */
    @ParameterizedTest
    @CsvSource({"false, OTHER_GROUPS", "true, RESTORE_UNFINISHED"})
    void refusalForAMessageDuringVerificationChangesNoGroup(boolean hasEarlierRestore, String expectedCode)
            throws Exception {
        commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 1));
        cluster.runBackupCommand(0, "create", file);
        commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 2));
        List<Row> expectedRows = readRows("mailbox");
        try (AdminClient admin = cluster.openAdminClient();
                Repository repository = BackupFiles.openFile(Path.of(file), _ -> true, _ -> {})) {
            ClusterControl control = new ClusterControl(admin, ShardMapReader.fetchShardMap(admin, TIMEOUT), TIMEOUT);
            BackupTask template = BackupTask.newBuilder()
                    .setRequestTimeoutMillis((int) TIMEOUT.toMillis())
                    .build();
            AtomicBoolean hasSent = new AtomicBoolean();
            Consumer<String> progressPrinter = line -> {
                if (line.startsWith("Verifying") && !hasSent.getAndSet(true)) {
                    sendIncrement(client, "later-sender", "later-receiver");
                    if (hasEarlierRestore) {
                        control.submitChange(BackupChange.Kind.START_RESTORE, 1);
                    }
                }
            };
            BackupRestorer restorer = new BackupRestorer(
                    control,
                    client,
                    repository.openBackup(null),
                    TaskRunner.createLocalRunner(template, () -> repository, () -> client),
                    progressPrinter);

            assertThatThrownBy(() -> restorer.restoreCluster(1, BackupRestorer.OtherGroups.CHECK))
                    .isInstanceOfSatisfying(
                            BackupException.class,
                            exception -> assertThat(exception.getCode()).isEqualTo(expectedCode));

            assertThat(readRows("mailbox")).isEqualTo(expectedRows);
            assertThat(control.fetchCurrentMap().getBackup().getIsRestoring()).isEqualTo(hasEarlierRestore);
        }
    }

    /** Tasks that succeed without running, and then a new generation, are what a rollback of a majority looks like to the command. */
    @Test
    void repeatsThePassDuringWhichAGenerationHasChanged() throws Exception {
        commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 1));
        List<Row> expectedRows = readRows("mailbox");
        cluster.runBackupCommand(0, "create", file);
        commitTransaction("mailbox", transaction -> transaction.putLong(KEY, 2));
        try (AdminClient admin = cluster.openAdminClient();
                Repository repository = BackupFiles.openFile(Path.of(file), _ -> true, _ -> {})) {
            ShardMap shardMap = ShardMapReader.fetchShardMap(admin, TIMEOUT);
            BackupTask template = BackupTask.newBuilder()
                    .setRequestTimeoutMillis((int) TIMEOUT.toMillis())
                    .build();
            TaskRunner localRunner = TaskRunner.createLocalRunner(template, () -> repository, () -> client);
            AtomicBoolean hasLostTask = new AtomicBoolean();
            TaskRunner lossyRunner = new TaskRunner() {
                @Override
                public <T> List<BackupTaskResult> runTasks(
                        List<Assignment<T>> assignments, Function<List<T>, BackupTask.Builder> createTask) {
                    if (assignments.isEmpty()
                            || !createTask.apply(List.of()).hasRestore()
                            || hasLostTask.getAndSet(true)) {
                        return localRunner.runTasks(assignments, createTask);
                    }
                    MembershipChange rollback = MembershipChange.newBuilder()
                            .setDeclareRollback(true)
                            .build();
                    Futures.getUnchecked(admin.callMethod(
                            shardMap.getMembers(0).getAddress(),
                            AdminGrpc.getChangeMembershipMethod(),
                            rollback,
                            TIMEOUT));
                    return List.of();
                }

                @Override
                public BackupTaskResult runPartitionTask(
                        ClusterControl control, Partition partition, BackupTask.Builder task) {
                    return localRunner.runPartitionTask(control, partition, task);
                }

                @Override
                public int getPartitionConcurrency() {
                    return 1;
                }
            };
            ClusterControl control = new ClusterControl(admin, shardMap, TIMEOUT);

            new BackupRestorer(control, client, repository.openBackup(null), lossyRunner, _ -> {})
                    .restoreCluster(1, BackupRestorer.OtherGroups.CHECK);

            assertThat(hasLostTask).isTrue();
            assertThat(readRows("mailbox")).isEqualTo(expectedRows);
        }
    }

    @Test
    void decidesTheTailOfEachKeptGroupWithTwoEntries() {
        cluster.runBackupCommand(0, "create", file);
        long position = commitTransaction("kept", transaction -> transaction.putLong(KEY, 1));

        cluster.runBackupCommand(0, "restore", file, "--all");

        assertThat(client.getValue("kept", KEY, ReadMode.CURRENT, TIMEOUT).position())
                .isEqualTo(position);
        assertThat(readHiddenEntryCount("kept")).isEqualTo(2);
    }

    private long readHiddenEntryCount(String groupId) {
        ByteString head = executeQuery(
                        client,
                        groupId,
                        Query.newBuilder()
                                .setExportGroup(ExportGroup.newBuilder().setOmitsContents(true)))
                .getValue();
        ByteString state =
                StoredMessages.parseMessage(GroupChunk.parser(), head).getStoredState();
        return StoredMessages.parseMessage(GroupState.parser(), state).getHiddenEntryCount();
    }

    @Test
    void refusesIfOnlyAReceiverShowsThatAnotherGroupHasSent() throws Exception {
        commitTransaction("receiver", transaction -> transaction.putLong(KEY, 1));
        cluster.runBackupCommand(0, "create", file);
        try (TestCluster newCluster = new TestCluster(directory, "new");
                AdminClient admin = newCluster.openAdminClient()) {
            KopraClient newClient = newCluster.getClient();
            sendIncrement(newClient, "sender", "receiver");
            waitUntil(() -> isOutboxEmpty(newClient, "sender"));
            // Clears the sender's uses_queues, which a sender of release 0.1.0 lacks.
            ClusterControl control = new ClusterControl(admin, ShardMapReader.fetchShardMap(admin, TIMEOUT), TIMEOUT);
            long generation = control.submitChange(BackupChange.Kind.START_RESTORE, 1)
                    .getBackup()
                    .getGeneration();
            commitChunk(newClient, "sender", RestoreChunk.newBuilder().setGeneration(generation));
            control.submitChange(BackupChange.Kind.FINISH_RESTORE, 1);

            assertThat(newCluster.runBackupCommand(1, "restore", file, "--all").toString())
                    .contains("OTHER_GROUPS", "Group sender");
        }
    }

    @Test
    void restoresWhateverAClientHasStored() throws IOException {
        CommitRequest placement = CommitRequest.newBuilder()
                .setTransactionId(TransactionId.fromName("placement").bytes())
                .setSetPlacement(SetPlacement.newBuilder().setHomeSite("x".repeat(100_000)))
                .build();
        assertThatThrownBy(client.executeCommit("tenant", placement, TIMEOUT)::requireCommitted)
                .isInstanceOfSatisfying(
                        KopraException.class,
                        exception -> assertThat(
                                        exception.getError().getMessage().length())
                                .isLessThanOrEqualTo(Limits.MAX_ERROR_MESSAGE_CHARS));

        cluster.runBackupCommand(0, "create", file);

        try (TestCluster newCluster = new TestCluster(directory, "new")) {
            newCluster.runBackupCommand(0, "restore", file, "--all");
        }
    }

    @Test
    void restoresDeadLettersWhoseFieldsTogetherExceedTheLimitOfARequest() throws InterruptedException {
        ByteString bytes = ByteString.copyFromUtf8("x");
        // A step has five fields. The first message is smaller than a chunk, so one chunk has both.
        Step step =
                Step.newBuilder().setMutation(Mutations.createPut(bytes, bytes)).build();
        for (int stepCount : new int[] {20_000, 90_000}) {
            QueueMessage.Builder message = QueueMessage.newBuilder().addReceiverGroupIds("receiver");
            message.getConditionalWriteBuilder()
                    .addAllSteps(Collections.nCopies(stepCount, step))
                    .addAllElseSteps(Collections.nCopies(stepCount, step))
                    // Fails, because the row that the other steps put is not a counter.
                    .addStepsBuilder()
                    .getAddBuilder()
                    .setKey(bytes);
            client.commitWrites(
                            "sender", Writes.newBuilder().addMessages(message).build(), TIMEOUT)
                    .requireCommitted();
        }
        waitUntil(() -> countDeadLetters(client, "receiver") == 2);
        cluster.runBackupCommand(0, "create", file);

        cluster.runBackupCommand(0, "restore", file, "--all");

        assertThat(countDeadLetters(client, "receiver")).isEqualTo(2);
    }

    @Test
    void refusesToAttachAnUploadFromWhichARestoreRemovedChunks() throws IOException {
        int chunkBytes = StreamedValue.CHUNK_BYTES;
        ByteArrayInputStream input = new ByteArrayInputStream(new byte[16 * chunkBytes]) {
            @Override
            public byte[] readNBytes(int length) throws IOException {
                if (pos == chunkBytes) {
                    cluster.runBackupCommand(0, "create", file, "--group", "mailbox");
                } else if (pos == 8 * chunkBytes) {
                    cluster.runBackupCommand(0, "restore", file, "--group", "mailbox");
                }
                return super.readNBytes(length);
            }
        };
        StreamedValue value = client.uploadValue("mailbox", input, TIMEOUT);

        assertThatThrownBy(() -> commitTransaction("mailbox", transaction -> value.attachValue(transaction, KEY)))
                .hasMessageContaining("upload it again");
    }

    @Test
    void statusReportsAnUnfinishedRestore() throws InterruptedException {
        try (AdminClient admin = cluster.openAdminClient()) {
            ShardMap shardMap = ShardMapReader.fetchShardMap(admin, TIMEOUT);
            String address = shardMap.getMembers(0).getAddress();
            assertThat(admin.getStatus(address, TIMEOUT).join().getIsRestoring())
                    .isFalse();
            assertThat(cluster.fetchStatus().get("is_restoring").getAsBoolean()).isFalse();

            new ClusterControl(admin, shardMap, TIMEOUT).submitChange(BackupChange.Kind.START_RESTORE, 1);

            waitUntil(() -> admin.getStatus(address, TIMEOUT).join().getIsRestoring());
            assertThat(cluster.fetchStatus().get("is_restoring").getAsBoolean()).isTrue();
        }
    }

    private static void commitChunk(KopraClient client, String groupId, RestoreChunk.Builder chunk) {
        client.executeCommit(
                        groupId,
                        CommitRequest.newBuilder()
                                .setRestoreChunk(chunk.setIsLast(true))
                                .build(),
                        TIMEOUT)
                .requireCommitted();
    }

    @Test
    void refusesAmbiguousOrImpossibleRequests() {
        assertThat(cluster.runBackupCommand(1, "create", file, "--group", "absent")
                        .toString())
                .contains("NOT_FOUND");
        cluster.runBackupCommand(0, "create", file);
        assertThat(cluster.runBackupCommand(1, "restore", file, "--group", "absent")
                        .toString())
                .contains("NOT_FOUND");
        assertThat(cluster.runBackupCommand(2, "restore", file).toString()).contains("--all");
    }

    @Test
    void sameClusterAppliesMessagesInFlightOnce() throws InterruptedException {
        createBackupWithMessageInFlight();
        GatedIncrement.gate.complete(null);
        waitUntil(() -> readCount(client, "slow") == 1);

        JsonObject result = cluster.runBackupCommand(0, "restore", file, "--all");
        sendIncrement(client, "sender", "fast", "slow");

        // The restore has undone the first message at "slow", and not at "fast".
        assertThat(result.get("resent_message_count").getAsLong()).isEqualTo(1);
        waitUntil(() -> isOutboxEmpty(client, "sender"));
        assertThat(readCount(client, "fast")).isEqualTo(2);
        assertThat(readCount(client, "slow")).isEqualTo(2);
    }

    @Test
    @KnownBug(name = "restore_loses_or_repeats_message_effects", failure = "the effects of the sender's message")
    void restoredReceiverKeepsTheEffectOfALaterMessage() throws InterruptedException {
        commitTransaction("receiver", transaction -> transaction.putLong(Key.fromText("earlier"), 1));
        cluster.runBackupCommand(0, "create", file, "--group", "receiver");
        sendIncrement(client, "sender", "receiver");
        waitUntil(() -> isOutboxEmpty(client, "sender"));

        cluster.runBackupCommand(0, "restore", file, "--group", "receiver");

        assertThat(readCount(client, "receiver"))
                .as("the effects of the sender's message")
                .isEqualTo(1);
    }

    @Test
    void attemptWithAClientCertificateDoesNotBlockTheRestore() throws Exception {
        client.deleteGroup("deleted", TIMEOUT).requireCommitted();
        sendIncrement(client, "sender", "deleted");
        waitUntil(() -> isOutboxEmpty(client, "sender"));
        cluster.runBackupCommand(0, "create", file);

        try (TestCluster newCluster = new TestCluster(directory, "new")) {
            assertThat(newCluster
                            .runWithClientCertificate(1, "restore", file, "--all")
                            .toString())
                    .contains("PERMISSION_DENIED");
            newCluster.runBackupCommand(0, "restore", file, "--all");
            newCluster.runWithClientCertificate(0, "restore", file, "--group", "sender");

            assertThat(countDeadLetters(newCluster.getClient(), "deleted")).isEqualTo(1);
        }
    }

    @Test
    void laterGroupsThatExchangedMessagesNeedAChoice() throws InterruptedException {
        commitTransaction("old", transaction -> transaction.putLong(KEY, 1));
        cluster.runBackupCommand(0, "create", file);
        commitTransaction("unrelated", transaction -> transaction.putLong(KEY, 1));
        cluster.runBackupCommand(0, "restore", file, "--all");
        assertThat(readRows("unrelated")).hasSize(1);
        sendIncrement(client, "old", "later");
        waitUntil(() -> readCount(client, "later") == 1);

        assertThat(cluster.runBackupCommand(1, "restore", file, "--all").toString())
                .contains("OTHER_GROUPS", "later");
        cluster.runBackupCommand(0, "restore", file, "--all", "--other-groups", "keep");
        assertThat(readCount(client, "later")).isEqualTo(1);
        cluster.runBackupCommand(0, "restore", file, "--all", "--other-groups", "delete");
        assertThat(readRows("later")).isEmpty();
        assertThat(readRows("unrelated")).isEmpty();
    }

    @Test
    void keptGroupDeliversItsOutboxAfterTheRestore() throws InterruptedException {
        cluster.runBackupCommand(0, "create", file);
        GatedIncrement.gate = new CompletableFuture<>();
        sendIncrement(client, "kept", "slow");
        waitUntil(() -> GatedIncrement.gate.getNumberOfDependents() > 0);
        sendIncrement(client, "kept", "slow");

        cluster.runBackupCommand(0, "restore", file, "--all", "--other-groups", "keep");
        GatedIncrement.gate.complete(null);

        waitUntil(() -> isOutboxEmpty(client, "kept"));
        assertThat(readCount(client, "slow")).isEqualTo(2);
    }

    /** The first release wrote the file: "mailbox" has one row, "deleted" a dead letter, and "sender" sent it. */
    @Test
    void restoresAFileOfFormat1() throws Exception {
        String oldFile =
                Path.of(getClass().getResource("format-1.backup").toURI()).toString();

        assertThat(cluster.runBackupCommand(0, "verify", oldFile)
                        .get("group_count")
                        .getAsLong())
                .isEqualTo(3);
        cluster.runBackupCommand(0, "restore", oldFile, "--group", "mailbox", "--target-group", "copy");
        cluster.runBackupCommand(0, "restore", oldFile, "--all");
        IntStream.range(0, 2).forEach(this::commitNamedIncrement);

        assertThat(readCount(client, "copy")).isEqualTo(100);
        assertThat(readCount(client, "mailbox"))
                .as("The file has the first named id")
                .isEqualTo(101);
        assertThat(countDeadLetters(client, "deleted")).isEqualTo(1);
    }

    @Test
    void leavesACancelledIdUnknownAfterAnotherClustersFileOfFormat1() throws Exception {
        String oldFile =
                Path.of(getClass().getResource("format-1.backup").toURI()).toString();
        TransactionId id = TransactionId.generateId(System.currentTimeMillis());
        assertThat(client.resolveCommit("mailbox", id, TIMEOUT)).isInstanceOf(CommitOutcome.Refused.class);

        cluster.runBackupCommand(0, "restore", oldFile, "--all");

        assertThat(client.resolveCommit("mailbox", id, TIMEOUT)).isInstanceOf(CommitOutcome.Unknown.class);
    }

    private static int countDeadLetters(KopraClient client, String groupId) {
        return executeQuery(client, groupId, Query.newBuilder().setScanDeadLetters(Scan.getDefaultInstance()))
                .getRowsCount();
    }

    @Test
    void newClusterAppliesMessagesInFlightOnceAndKeepsDeadLettersAndNamedIds() throws Exception {
        CommitRequest namedCommit = CommitRequest.newBuilder()
                .setTransactionId(TransactionId.fromName("once").bytes())
                .setProcedureCall(ProcedureCall.newBuilder().setName(GatedIncrement.NAME))
                .build();
        client.executeCommit("named", namedCommit, TIMEOUT).requireCommitted();
        client.deleteGroup("deleted", TIMEOUT).requireCommitted();
        sendIncrement(client, "other-sender", "deleted");
        waitUntil(() -> isOutboxEmpty(client, "other-sender"));
        createBackupWithMessageInFlight();
        GatedIncrement.gate.complete(null);

        try (TestCluster newCluster = new TestCluster(directory, "new")) {
            KopraClient newClient = newCluster.getClient();
            JsonObject result = newCluster.runBackupCommand(0, "restore", file, "--all");
            assertThat(result.get("resent_message_count").getAsLong()).isEqualTo(1);
            newCluster.runBackupCommand(
                    0,
                    "restore",
                    file,
                    "--all",
                    "--resume",
                    result.get("run_id").getAsString());
            // The sender's new positions are below those that the old high-water marks cover.
            sendIncrement(newClient, "sender", "fast", "slow", "deleted");
            newClient.executeCommit("named", namedCommit, TIMEOUT).requireCommitted();

            waitUntil(() -> isOutboxEmpty(newClient, "sender"));
            assertThat(readCount(newClient, "fast")).isEqualTo(2);
            assertThat(readCount(newClient, "slow")).isEqualTo(2);
            assertThat(readCount(newClient, "named")).isEqualTo(1);
            assertThat(executeQuery(
                                    newClient,
                                    "deleted",
                                    Query.newBuilder().setScanDeadLetters(Scan.getDefaultInstance()))
                            .getRowsList())
                    .hasSize(2);
        }
    }

    /** The sender's outbox holds one message, which "fast" has applied and "slow" has not. */
    private void createBackupWithMessageInFlight() throws InterruptedException {
        for (long index = 0; index < 10; index++) {
            commitTransaction("sender", transaction -> transaction.addLong(KEY, 1));
        }
        commitTransaction("slow", transaction -> transaction.putLong(KEY, 1));
        GatedIncrement.gate = new CompletableFuture<>();
        sendIncrement(client, "sender", "fast", "slow");
        waitUntil(() -> readCount(client, "fast") == 1);
        cluster.runBackupCommand(0, "create", file);
    }

    private void commitNamedIncrement(int index) {
        CommitRequest commit = CommitRequest.newBuilder()
                .setTransactionId(TransactionId.fromName("increment-" + index).bytes())
                .setProcedureCall(ProcedureCall.newBuilder().setName(GatedIncrement.NAME))
                .build();
        client.executeCommit("mailbox", commit, TIMEOUT).requireCommitted();
    }

    private long commitTransaction(String groupId, Consumer<Transaction> function) {
        return client.runTransaction(groupId, TIMEOUT, function)
                .requireCommitted()
                .position();
    }

    private List<Row> readRows(String groupId) {
        return client.runReadOnlyTransaction(
                groupId, ReadMode.CURRENT, TIMEOUT, transaction -> transaction.scanRows(KeyRanges.ALL_KEYS, 1_000));
    }

    private static void sendIncrement(KopraClient client, String senderGroupId, String... receiverGroupIds) {
        QueueMessage.Builder message = QueueMessage.newBuilder()
                .addAllReceiverGroupIds(List.of(receiverGroupIds))
                .setProcedureCall(ProcedureCall.newBuilder().setName(GatedIncrement.NAME));
        client.commitWrites(
                        senderGroupId, Writes.newBuilder().addMessages(message).build(), TIMEOUT)
                .requireCommitted();
    }

    static long readCount(KopraClient client, String groupId) {
        return Counters.decodeCounter(client.getValue(groupId, GatedIncrement.COUNT_KEY, ReadMode.CURRENT, TIMEOUT)
                .value());
    }

    static boolean isOutboxEmpty(KopraClient client, String groupId) {
        ByteString chunk = executeQuery(
                        client,
                        groupId,
                        Query.newBuilder()
                                .setExportGroup(ExportGroup.newBuilder().setOmitsContents(true)))
                .getValue();
        return !StoredMessages.parseMessage(GroupChunk.parser(), chunk).getHasOutboxMessages();
    }

    private static QueryResult executeQuery(KopraClient client, String groupId, Query.Builder query) {
        return client.executeRead(
                        groupId, ReadRequest.newBuilder().addQueries(query).build(), TIMEOUT)
                .getResults(0);
    }

    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }
}
