package io.kopra.cli.backup;

import static io.kopra.cli.backup.BackupRestoreTest.isOutboxEmpty;
import static io.kopra.cli.backup.BackupRestoreTest.readCount;
import static io.kopra.cli.backup.BackupRestoreTest.waitUntil;
import static io.kopra.cli.backup.GatedIncrement.COUNT_KEY;
import static io.kopra.cli.backup.TestCluster.TIMEOUT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import com.google.common.reflect.Reflection;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.proto.BackupChange;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.RepositoryLocation;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Writes;
import io.kopra.backup.BackupCreator;
import io.kopra.backup.BackupVerifier;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.PartitionExecutor;
import io.kopra.backup.TaskRunner;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.BackupDeleter;
import io.kopra.backup.repository.BackupIds;
import io.kopra.backup.repository.CutLease;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.repository.RestoreLeases;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.storage.ObjectStore;
import io.kopra.backup.storage.ZipStore;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@Tag("slow")
class BackupRepositoryTest {
    private static final List<String> ACCOUNTS =
            IntStream.range(0, 100).mapToObj(index -> "account" + index).toList();

    @TempDir
    private Path directory;

    private TestCluster cluster;
    private KopraClient client;
    private Path root;
    private String repository;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(directory, "original");
        client = cluster.getClient();
        root = directory.resolve("repository");
        repository = "--repository=" + root;
        ConcurrentTasks.runForEach(ACCOUNTS, 50, account -> addToCount(account, 0));
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void backupDuringTransfersConservesTheSumInEitherCluster() throws Exception {
        AtomicBoolean isRunning = new AtomicBoolean(true);
        AtomicInteger transferCount = new AtomicInteger();
        CompletableFuture<Void> transfers = CompletableFuture.runAsync(() -> ConcurrentTasks.runForEach(
                IntStream.range(0, 16).mapToObj(Random::new).toList(), 16, random -> {
                    for (; isRunning.get(); transferCount.incrementAndGet()) {
                        transferAmount(random);
                    }
                }));
        waitUntil(() -> transferCount.get() > 200);
        JsonObject backup = cluster.runBackupCommand(0, "create", repository);
        cluster.runBackupCommand(0, "restore", repository, "--all");
        isRunning.set(false);
        transfers.join();
        assertThat(readFinalSum(client)).isZero();

        try (TestCluster newCluster = new TestCluster(directory, "new")) {
            for (TestCluster target : List.of(cluster, newCluster, newCluster)) {
                target.runBackupCommand(0, "restore", repository, "--all", formatIdOption(backup));
                assertThat(readFinalSum(target.getClient())).isZero();
                assertThat(ACCOUNTS).anyMatch(account -> readCount(target.getClient(), account) != 0);
            }
        }
    }

    @Test
    void otherClustersBackupIsUsedOnlyIfItIsNamed() throws IOException {
        JsonObject ownBackup = cluster.runBackupCommand(0, "create", repository);
        JsonObject stagingBackup;
        try (TestCluster staging = new TestCluster(directory, "staging")) {
            staging.getClient()
                    .runTransaction("account1", TIMEOUT, transaction -> transaction.putLong(COUNT_KEY, 7))
                    .requireCommitted();
            for (String scope : List.of("--group=account1", "--all")) {
                assertThat(staging.runBackupCommand(1, "restore", repository, scope)
                                .toString())
                        .contains("--backup ID", ownBackup.get("backup_id").getAsString());
            }
            stagingBackup = staging.runBackupCommand(0, "create", repository);
        }
        assertThat(cluster.runOffline(1, "verify", repository).toString()).contains("2 clusters");

        for (String scope : List.of("--group=account1", "--all")) {
            addToCount("account1", 5);
            cluster.runBackupCommand(0, "restore", repository, scope);
            assertThat(readCount(client, "account1")).isZero();
        }
        JsonObject named =
                cluster.runBackupCommand(0, "restore", repository, "--group=account1", formatIdOption(stagingBackup));
        assertThat(named.get("source_cluster_id").getAsString()).isEqualTo("staging");
        assertThat(readCount(client, "account1")).isEqualTo(7);
    }

    @Test
    void incrementalBackupWritesOnlyChangesAndOutlivesItsBase() throws IOException {
        JsonObject first = cluster.runBackupCommand(0, "create", repository);
        addToCount("account1", 5);
        JsonObject second = cluster.runBackupCommand(0, "create", repository);
        assertThat(second.get("group_count").getAsLong()).isEqualTo(ACCOUNTS.size());
        assertThat(second.get("written_bytes").getAsLong())
                .isBetween(1L, first.get("written_bytes").getAsLong() / 50);

        cluster.runBackupCommand(0, "restore", repository, "--group=account1", formatIdOption(first));
        assertThat(readCount(client, "account1")).isZero();
        cluster.runOffline(0, "delete", repository, formatIdOption(first));
        cluster.runBackupCommand(0, "restore", repository, "--all");
        assertThat(readCount(client, "account1")).isEqualTo(5);

        cluster.runOffline(0, "delete", repository, formatIdOption(second));
        assertThat(listFiles(root)).isEmpty();
    }

    /** The first backup is from a wrong clock. If the later ones took its time, they would all be of one day. */
    @Test
    void pruneKeepsTheLatestBackupAndThoseOfOtherClusters() {
        long futureMillis = Instant.parse("2999-01-01T00:00:00Z").toEpochMilli();
        String futureId = BackupIds.generateId(futureMillis);
        try (Repository target = openRepository()) {
            target.putIndex(PartitionIndex.newBuilder().setBackupId(futureId).build());
            target.finishBackup(BackupManifest.newBuilder()
                    .setFormatVersion(Repository.FORMAT_VERSION)
                    .setBackupId(futureId)
                    .setCreatedMillis(futureMillis)
                    .setClusterId("other")
                    .setShardCount(1)
                    .setShardsPerPartition(1)
                    .build());
            assertThat(cluster.runBackupCommand(1, "prune", repository, "--keep-daily=1")
                            .toString())
                    .contains("NOT_FOUND");
            JsonObject earlier = cluster.runBackupCommand(0, "create", repository);
            addToCount("account1", 5);
            JsonObject later = cluster.runBackupCommand(0, "create", repository);
            assertThat(later.get("created_at").getAsString()).doesNotStartWith("2999");

            cluster.runBackupCommand(2, "prune", repository);
            for (boolean isDryRun : List.of(true, false)) {
                assertThat(cluster.runBackupCommand(0, "prune", repository, "--keep-daily=1", "--dry-run=" + isDryRun)
                                .getAsJsonArray("deleted_backup_ids"))
                        .containsExactly(earlier.get("backup_id"));
            }

            assertThat(target.readCatalog().ids())
                    .containsExactly(futureId, later.get("backup_id").getAsString());
            cluster.runOffline(0, "verify", repository, formatIdOption(later));
        }
    }

    @Test
    void pruneDeletesNothingIfAKeptBackupIsDamaged() throws IOException {
        JsonObject earlier = cluster.runBackupCommand(0, "create", repository);
        List<Path> earlierFiles = listPacksAndIndexes();
        addToCount("account1", 5);
        cluster.runBackupCommand(0, "create", repository);
        List<Path> laterFiles = listPacksAndIndexes().stream()
                .filter(file -> !earlierFiles.contains(file))
                .toList();

        for (Path indexOrPack : List.of(laterFiles.getFirst(), laterFiles.getLast())) {
            byte[] bytes = Files.readAllBytes(indexOrPack);
            Files.write(indexOrPack, new byte[1]);
            assertThat(cluster.runBackupCommand(1, "prune", repository, "--keep-daily=1")
                            .toString())
                    .contains("Deleted nothing");
            Files.write(indexOrPack, bytes);
        }

        cluster.runOffline(0, "verify", repository, formatIdOption(earlier));
    }

    private List<Path> listPacksAndIndexes() throws IOException {
        try (Stream<Path> indexes = Files.walk(root.resolve("indexes"));
                Stream<Path> packs = Files.walk(root.resolve("packs"))) {
            return Stream.concat(indexes, packs).filter(Files::isRegularFile).toList();
        }
    }

    /** In a full repository, the removal of the started manifest is the first step of a delete. */
    @Test
    void backupAfterAnInterruptedDeleteOfTheLatestOneIsIncremental() throws IOException {
        cluster.runBackupCommand(0, "create", repository);
        JsonObject latest = cluster.runBackupCommand(0, "create", repository);
        Files.delete(root.resolve("started").resolve(latest.get("backup_id").getAsString()));

        JsonObject next = cluster.runBackupCommand(0, "create", repository);

        assertThat(next.get("written_bytes").getAsLong()).isZero();
        cluster.runOffline(0, "delete", repository, formatIdOption(latest));
        cluster.runOffline(0, "verify", repository);
    }

    @Test
    void changedGroupSharesItsUnchangedChunksWithADeletedBase() {
        Random random = new Random(1);
        putRandomRows(random, IntStream.range(0, 2_000).map(index -> 2 * index));
        JsonObject previous = cluster.runBackupCommand(0, "create", repository);
        long fullBytes = previous.get("written_bytes").getAsLong();

        for (int round = 0; round < 2; round++) {
            putRandomRows(random, IntStream.of(2 * random.nextInt(2_000), 2 * random.nextInt(2_000) + 1));
            long start = random.nextLong(3_000);
            client.runTransaction(
                            "mailbox",
                            TIMEOUT,
                            transaction -> transaction.deleteRange(KeyRanges.createRange(
                                    Key.fromElements(start).bytes(),
                                    Key.fromElements(start + 200).bytes())))
                    .requireCommitted();
            JsonObject next = cluster.runBackupCommand(0, "create", repository);
            assertThat(next.get("written_bytes").getAsLong()).isBetween(1L, fullBytes / 10);
            cluster.runOffline(0, "delete", repository, formatIdOption(previous));
            previous = next;
        }

        cluster.runOffline(0, "verify", repository);
        cluster.runBackupCommand(0, "restore", repository, "--group=mailbox", "--target-group=copy");
        assertThat(readRows("copy").equals(readRows("mailbox"))).isTrue();
    }

    @Test
    void deletedDataIsUnrecoverableOnceTheEarlierBackupsAreDeleted() throws IOException {
        Random random = new Random(1);
        putRandomRows(random, IntStream.range(0, 200));
        List<Row> oldRows = readRows("mailbox");
        ACCOUNTS.forEach(account ->
                writeRow(account, Mutations.createPut(encodeText("note"), encodeText("secret of " + account + ";"))));
        JsonObject earlier = cluster.runBackupCommand(0, "create", repository);
        writeRow("account2", Mutations.createPut(encodeText("note"), encodeText("only in the stopped backup")));
        assertThatThrownBy(() -> createBackup(() -> {
                    throw new IllegalStateException("stopped");
                }))
                .hasMessage("stopped");
        List<ByteString> deletedValues = List.of(
                encodeText("secret of account1;"),
                encodeText("secret of account2;"),
                encodeText("only in the stopped backup"),
                oldRows.get(50).getValue(),
                oldRows.get(150).getValue());
        assertThat(deletedValues).allMatch(new RecoverableData(root)::containsBytes);

        client.deleteGroup("account1", TIMEOUT).requireCommitted();
        writeRow("account2", Mutations.createDelete(encodeText("note")));
        writeRow("mailbox", Mutations.createDelete(oldRows.get(50).getKey()));
        putRandomRows(random, IntStream.of(150));
        JsonObject later = cluster.runBackupCommand(0, "create", repository);
        cluster.runOffline(0, "delete", repository, formatIdOption(earlier));

        RecoverableData data = new RecoverableData(root);
        assertThat(deletedValues).noneMatch(data::containsBytes);
        assertThat(List.of(encodeText("secret of account3;"), oldRows.get(51).getValue()))
                .allMatch(data::containsBytes);
        assertThat(later.get("written_bytes").getAsLong())
                .isLessThan(later.get("size_bytes").getAsLong() / 2);
    }

    /** Each row fills a chunk, so its key is the {@code next_page_token} of the previous chunk. */
    @Test
    void reusedChunkKeepsNoKeyOfADeletedRow() throws IOException {
        for (int index = 0; index < 9; index++) {
            writeRow(
                    "mailbox",
                    Mutations.createPut(encodeText("subject" + index), ByteString.copyFrom(new byte[70_000])));
        }
        JsonObject earlier = cluster.runBackupCommand(0, "create", repository);
        writeRow("mailbox", Mutations.createDelete(encodeText("subject5")));

        cluster.runBackupCommand(0, "create", repository);
        cluster.runOffline(0, "delete", repository, formatIdOption(earlier));

        RecoverableData data = new RecoverableData(root);
        assertThat(data.containsBytes(encodeText("subject4"))).isTrue();
        assertThat(data.containsBytes(encodeText("subject5"))).isFalse();
    }

    @Test
    void deleteThatKeepsPacksFails() throws IOException {
        JsonObject earlier = cluster.runBackupCommand(0, "create", repository);
        cluster.runBackupCommand(0, "create", repository, "--full");
        invertBit(Collections.max(listFiles(root.resolve("indexes"))));

        assertThat(cluster.runOffline(1, "delete", repository, formatIdOption(earlier))
                        .toString())
                .contains("DATA_RETAINED", "kept_packs_reason");
    }

    private void writeRow(String groupId, Mutation mutation) {
        client.commitWrites(groupId, Writes.newBuilder().addMutations(mutation).build(), TIMEOUT)
                .requireCommitted();
    }

    private static ByteString encodeText(String text) {
        return ByteString.copyFromUtf8(text);
    }

    private void putRandomRows(Random random, IntStream indexes) {
        Writes.Builder writes = Writes.newBuilder();
        indexes.forEach(index -> {
            byte[] value = new byte[6_000];
            random.nextBytes(value);
            writes.addMutations(
                    Mutations.createPut(Key.fromElements((long) index).bytes(), ByteString.copyFrom(value)));
        });
        client.commitWrites("mailbox", writes.build(), TIMEOUT).requireCommitted();
    }

    private List<Row> readRows(String groupId) {
        return client.runReadOnlyTransaction(
                groupId, ReadMode.CURRENT, TIMEOUT, transaction -> transaction.scanRows(KeyRanges.ALL_KEYS, 10_000));
    }

    @Test
    void backupAfterAFailedOneHasTheCommitsSinceThen() throws IOException {
        Path blockingFile = Files.createFile(Files.createDirectory(root).resolve("packs"));
        assertThat(cluster.runBackupCommand(1, "create", repository).toString()).contains("IO_ERROR");
        assertThat(cluster.runOffline(0, "list", repository).toString()).contains("\"is_finished\":false");
        assertThat(cluster.runBackupCommand(0, "cancel").get("cancelled_backup").getAsBoolean())
                .isFalse();
        addToCount("account1", 5);
        Files.delete(blockingFile);

        cluster.runBackupCommand(0, "create", repository);
        cluster.runBackupCommand(0, "restore", repository, "--group=account1");

        assertThat(readCount(client, "account1")).isEqualTo(5);
    }

    /** The first command pauses before its manifest, with its cut held and its lease released. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupAfterAStoppedOneReusesItsChunksButNotItsCut(boolean isFull) throws IOException {
        AtomicReference<JsonObject> second = new AtomicReference<>(new JsonObject());
        try (Repository intact = openRepository()) {
            ObjectStore store = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
                if (method.getName().startsWith("putObject")
                        && arguments[0].toString().startsWith("leases/")) {
                    arguments[1] = ByteString.copyFromUtf8("released");
                }
                return invokeMethod(intact.store(), method, arguments);
            });
            assertThatThrownBy(() -> createBackup(new Repository(store), isFull, () -> {
                        addToCount("account1", 5);
                        second.set(cluster.runBackupCommand(0, "create", repository, "--full=" + isFull));
                    }))
                    .hasMessageContaining("has no started backup");
        }

        JsonObject summary = requireNonNull(second.get());
        assertThat(summary.get("written_bytes").getAsLong())
                .isBetween(1L, summary.get("size_bytes").getAsLong() / 50);
        assertThat(cluster.runOffline(0, "list", repository).getAsJsonArray("backups"))
                .containsExactly(summary);
        cluster.runBackupCommand(0, "restore", repository, "--all");
        assertThat(readCount(client, "account1")).isEqualTo(5);
    }

    /** The later pages of a group are pinned reads, which do not check that the cut is still held. */
    @Test
    void backupWhoseCutEndsAfterItsLastTaskHasStartedDoesNotFinish() throws IOException {
        assertThatThrownBy(() -> createBackup(() -> cluster.runBackupCommand(0, "cancel")))
                .hasMessageContaining("was cancelled");

        assertThat(cluster.runOffline(1, "verify", repository).toString()).contains("no finished backup");
    }

    @Test
    void backupThatIsDeletedWhileItRunsDoesNotFinish() throws IOException {
        assertThatThrownBy(() -> createBackup(() -> {
                    String backupId = openRepository().readCatalog().ids().getFirst();
                    cluster.runOffline(0, "delete", repository, "--backup=" + backupId);
                }))
                .hasMessageContaining("has no started backup");

        assertThat(cluster.runOffline(1, "verify", repository).toString()).contains("no finished backup");
    }

    /** After a rollback of every disk, the cluster has its id and reaches the same log positions with other rows. */
    @Test
    void groupWithAnEqualPositionOfAnotherHistoryIsCopiedAgain() throws IOException {
        cluster.runBackupCommand(0, "create", repository);

        try (TestCluster rolledBack = new TestCluster(Files.createDirectory(directory.resolve("old")), "original");
                Repository source = openRepository()) {
            Backup lost = source.openBackup(null);
            rolledBack
                    .getClient()
                    .runTransaction("account1", TIMEOUT, transaction -> transaction.putLong(COUNT_KEY, 5))
                    .requireCommitted();
            rolledBack.runBackupCommand(0, "create", repository);
            rolledBack.runBackupCommand(0, "restore", repository, "--group=account1");

            Backup later = source.openBackup(null);
            assertThat(later.getManifest().getBaseBackupIdsList())
                    .containsExactly(lost.getManifest().getBackupId());
            assertThat(requireNonNull(later.findGroup("account1")).getLogPosition())
                    .isEqualTo(requireNonNull(lost.findGroup("account1")).getLogPosition());
            assertThat(readCount(rolledBack.getClient(), "account1")).isEqualTo(5);
        }
    }

    @Test
    void damagedOrMissingObjectStopsARestoreBeforeItWrites() throws IOException {
        cluster.runBackupCommand(0, "create", repository);
        addToCount("account1", 5);
        for (String directoryName : List.of("packs", "indexes")) {
            Path file = listFiles(root.resolve(directoryName)).getFirst();
            byte[] original = Files.readAllBytes(file);
            byte[] damaged = original.clone();
            damaged[damaged.length / 2] ^= 1;
            Files.write(file, damaged);
            assertThat(cluster.runBackupCommand(1, "restore", repository, "--all")
                            .toString())
                    .contains("INVALID_BACKUP");
            Files.delete(file);
            assertThat(cluster.runOffline(1, "verify", repository).toString()).contains("INVALID_BACKUP");
            Files.write(file, original);
        }
        assertThat(readCount(client, "account1")).isEqualTo(5);
    }

    @Test
    void damagedPackIsNotReusedEvenIfNobodyHasReadIt() throws IOException {
        putRandomRows(new Random(1), IntStream.range(0, 200));
        cluster.runBackupCommand(0, "create", repository);
        for (Path pack : listFiles(root.resolve("packs"))) {
            invertBit(pack);
        }
        putRandomRows(new Random(2), IntStream.of(200));

        cluster.runBackupCommand(0, "create", repository);

        cluster.runOffline(0, "verify", repository);
    }

    @Test
    void missingPackOrDamagedIndexIsNotReused() throws IOException {
        cluster.runBackupCommand(0, "create", repository);
        Files.delete(listFiles(root.resolve("packs")).getFirst());
        cluster.runBackupCommand(0, "create", repository);
        cluster.runOffline(0, "verify", repository);

        for (Path index : listFiles(root.resolve("indexes"))) {
            invertBit(index);
        }
        cluster.runBackupCommand(0, "create", repository);
        cluster.runOffline(0, "verify", repository);
    }

    @Test
    void fullBackupReusesNoChunkOfAStoppedIncrementalOne() {
        cluster.runBackupCommand(0, "create", repository);
        assertThatThrownBy(() -> createBackup(() -> {
                    throw new IllegalStateException("stopped");
                }))
                .hasMessage("stopped");

        JsonObject full = cluster.runBackupCommand(0, "create", repository, "--full");

        assertThat(full.get("written_bytes")).isEqualTo(full.get("size_bytes"));
        JsonObject nextFull = cluster.runBackupCommand(0, "create", repository, "--full");
        assertThat(nextFull.get("written_bytes")).isEqualTo(nextFull.get("size_bytes"));
    }

    @Test
    void secondCommandDoesNotJoinARunningBackup() throws IOException {
        createBackup(() -> {
            for (String target : List.of(repository, directory.resolve("other").toString())) {
                assertThat(cluster.runBackupCommand(1, "create", target).toString())
                        .contains("Another backup is running", "kopra backup cancel");
            }
        });

        cluster.runOffline(0, "verify", repository);
    }

    @Test
    void cutOfACommandThatStoppedBeforeItsManifestIsReplaced() throws IOException {
        try (AdminClient admin = openAdminClient();
                Repository target = openRepository();
                CutLease _ = CutLease.acquireLease(target, 7, CutLease.TIMEOUT)) {
            createControl(admin).submitChange(BackupChange.Kind.START_CUT, 7);
        }

        cluster.runBackupCommand(0, "create", repository);

        assertThat(root.resolve("leases")).isEmptyDirectory();
    }

    @Test
    void backupWithDamagedManifestsBlocksNoCommand() throws IOException {
        JsonObject damaged = cluster.runBackupCommand(0, "create", repository);
        invertBit(listFiles(root.resolve("started")).getFirst());
        cluster.runBackupCommand(0, "restore", repository, "--all");
        invertBit(listFiles(root.resolve("finished")).getFirst());
        for (String directoryName : List.of("started", "finished", "indexes", "packs")) {
            Files.writeString(root.resolve(directoryName).resolve("README"), "foreign");
        }

        assertThat(cluster.runOffline(0, "list", repository).getAsJsonArray("unreadable_backup_ids"))
                .containsExactly(damaged.get("backup_id"));
        cluster.runBackupCommand(0, "create", repository);
        cluster.runOffline(0, "delete", repository, formatIdOption(damaged));

        cluster.runOffline(0, "verify", repository);
        assertThat(root.resolve("packs/README")).exists();
    }

    /** The file has the objects of a repository, and release 0.2.0 wrote it. Its group has one row. */
    @Test
    void backupOfFormat2IsRestoredAndOutlivesTheDeleteOfANewerOne() throws Exception {
        Path file = Path.of(
                requireNonNull(getClass().getResource("format-2.backup")).toURI());
        cluster.runOffline(0, "verify", file.toString());
        try (ZipStore source = ZipStore.openFile(file);
                Repository target = openRepository()) {
            Stream.of("started", "packs", "indexes", "finished")
                    .flatMap(directoryName -> source.listNames(directoryName).stream())
                    .forEach(name -> target.store()
                            .putObject(name, ByteString.copyFrom(requireNonNull(source.readObject(name)))));
        }

        cluster.runOffline(0, "delete", repository, formatIdOption(cluster.runBackupCommand(0, "create", repository)));
        JsonObject old = cluster.runOffline(0, "verify", repository);
        cluster.runBackupCommand(0, "restore", repository, "--group=g", formatIdOption(old));

        assertThat(readRows("g")).map(row -> row.getValue().toStringUtf8()).containsExactly("2");
        cluster.runOffline(0, "delete", repository, formatIdOption(old));
        assertThat(listFiles(root)).isEmpty();
    }

    @Test
    void commandOfFormat2IsRefused() throws IOException {
        try (AdminClient admin = openAdminClient();
                Repository target = openRepository()) {
            PartitionExecutor executor = new PartitionExecutor(createControl(admin), createLocalRunner(target));
            BackupTask.Builder task = BackupTask.newBuilder();
            task.getCopyPartitionBuilder().setEndShard(1).getManifestBuilder().setFormatVersion(2);

            assertThatThrownBy(() -> executor.executeTask(task.build(), () -> target))
                    .hasMessageContaining("format version 2");
        }
    }

    @Test
    void finishedBackupLeavesNoBeforeImages() throws IOException {
        createBackup(() -> addToCount("account1", 5));

        assertThat(listGroupsWithBeforeImages()).isEmpty();
    }

    @Test
    void erasureFailsDuringABackupAndReleasesTheBeforeImagesOfAnEndedOne() throws IOException {
        try (AdminClient admin = openAdminClient()) {
            ClusterControl control = createControl(admin);
            control.submitChange(BackupChange.Kind.START_CUT, 7);
            addToCount("account1", 5);
            assertThat(cluster.eraseDeletedData(1).toString()).contains("A backup keeps the old values");
            control.submitChange(BackupChange.Kind.END_CUT, 7);
        }
        assertThat(listGroupsWithBeforeImages()).containsExactly("account1");

        cluster.eraseDeletedData(0);

        assertThat(listGroupsWithBeforeImages()).isEmpty();
    }

    @Test
    void erasureFailsUntilCancelDiscardsTheRowsOfAnAbandonedRestore() throws IOException {
        byte[] value = new byte[200];
        new Random(1).nextBytes(value);
        ByteString stagedValue = ByteString.copyFrom(value);
        CommitRequest.Builder commit = CommitRequest.newBuilder();
        commit.getRestoreChunkBuilder()
                .setRestoreId(1)
                .addRowsBuilder()
                .setKey(encodeText("note"))
                .setValue(stagedValue);
        var staged = client.executeCommit("account1", commit.build(), TIMEOUT).requireCommitted();
        List<Row> expectedRows = readRows("account1");
        assertThat(cluster.eraseDeletedData(1).toString()).contains("account1", "kopra backup cancel");
        assertThat(isStoredOnNode(stagedValue)).isTrue();

        assertThat(cluster.runBackupCommand(0, "cancel")
                        .get("discarded_group_count")
                        .getAsInt())
                .isEqualTo(1);

        Response changes = client.pollChanges("account1", staged.position(), staged.historyId(), TIMEOUT);
        assertThat(changes.getPosition()).isEqualTo(staged.position() + 1);
        assertThat(changes.getChangesList()).isEmpty();
        assertThat(readRows("account1")).isEqualTo(expectedRows);
        cluster.eraseDeletedData(0);
        assertThat(isStoredOnNode(stagedValue)).isFalse();
    }

    /** Starts over if a compaction deletes a file, since its rows may be in one that was not listed. */
    private boolean isStoredOnNode(ByteString value) throws IOException {
        try {
            for (Path file : listFiles(directory.resolve("original"))) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1)
                        .contains(value.toString(StandardCharsets.ISO_8859_1))) {
                    return true;
                }
            }
            return false;
        } catch (IOException | UncheckedIOException exception) {
            if (Throwables.getRootCause(exception) instanceof NoSuchFileException) {
                return isStoredOnNode(value);
            }
            throw exception;
        }
    }

    private List<String> listGroupsWithBeforeImages() throws IOException {
        try (AdminClient admin = openAdminClient()) {
            String address = admin.fetchShardMap(TIMEOUT).join().getMembers(0).getAddress();
            ListGroupsRequest request =
                    ListGroupsRequest.newBuilder().setOnlyWithBeforeImages(true).build();
            return admin.listGroups(address, request, TIMEOUT).join().getGroupIdsList().stream()
                    .filter(ACCOUNTS::contains)
                    .toList();
        }
    }

    /** The failure has taken effect in every second run, as after a lost response. */
    @Test
    @Timeout(600)
    void failureOfEachRepositoryOperationLeavesFinishedBackupsIntact() throws IOException {
        String previousId = cluster.runBackupCommand(0, "create", repository)
                .get("backup_id")
                .getAsString();
        int failureCount = 0;
        for (int run = 0; run == failureCount; run++) {
            addToCount("account1", 1);
            AtomicInteger remainingCount = new AtomicInteger(run / 2);
            boolean hasEffect = run % 2 == 1;
            try (Repository intact = openRepository()) {
                ObjectStore failing = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
                    if (method.getDeclaringClass() == Object.class || remainingCount.getAndDecrement() != 0) {
                        return invokeMethod(intact.store(), method, arguments);
                    }
                    if (hasEffect) {
                        invokeMethod(intact.store(), method, arguments);
                    }
                    throw new UncheckedIOException(new IOException("injected"));
                });
                try {
                    createBackup(new Repository(failing), /* isFull= */ false, () -> {});
                } catch (UncheckedIOException exception) {
                    assertThat(exception).hasMessageContaining("injected");
                    verifyFinishedBackups(intact);
                    createBackup(intact, /* isFull= */ false, () -> {});
                }
                failureCount += remainingCount.get() < 0 ? 1 : 0;
                new BackupDeleter(intact).deleteBackup(previousId);
                verifyFinishedBackups(intact);
                previousId = intact.readCatalog().finishedIds().getLast();
            }
        }
        assertThat(failureCount).isGreaterThan(60);
        cluster.runBackupCommand(0, "restore", repository, "--group=account1");
        assertThat(readCount(client, "account1")).isEqualTo(failureCount + 1);
    }

    private static @Nullable Object invokeMethod(ObjectStore store, Method method, Object[] arguments)
            throws Throwable {
        try {
            return method.invoke(store, arguments);
        } catch (InvocationTargetException exception) {
            throw requireNonNull(exception.getCause());
        }
    }

    private void verifyFinishedBackups(Repository source) {
        for (String backupId : source.readCatalog().finishedIds()) {
            Backup backup = source.openBackup(backupId);
            assertThat(backup.getManifest().getGroupCount()).isEqualTo(ACCOUNTS.size());
            BackupVerifier.verifyBackup(backup, createLocalRunner(source), _ -> {});
        }
    }

    private static void invertBit(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);
    }

    /** Runs {@code afterCopying} between the last task and the manifest. */
    private void createBackup(Runnable afterCopying) throws IOException {
        try (Repository target = openRepository()) {
            createBackup(target, /* isFull= */ false, afterCopying);
        }
    }

    private void createBackup(Repository target, boolean isFull, Runnable afterCopying) throws IOException {
        try (AdminClient admin = openAdminClient()) {
            AtomicBoolean hasCopied = new AtomicBoolean();
            Consumer<String> progressPrinter = line -> {
                if (line.matches("Copying .* (\\d+) of \\1 shards") && !hasCopied.getAndSet(true)) {
                    afterCopying.run();
                }
            };
            new BackupCreator(createControl(admin), target, createLocalRunner(target), progressPrinter)
                    .copyCluster(isFull ? BackupCreator.Mode.FULL : BackupCreator.Mode.INCREMENTAL);
        }
    }

    private TaskRunner createLocalRunner(Repository target) {
        BackupTask template = BackupTask.newBuilder()
                .setRequestTimeoutMillis((int) TIMEOUT.toMillis())
                .build();
        return TaskRunner.createLocalRunner(template, () -> target, () -> client);
    }

    private AdminClient openAdminClient() throws IOException {
        return new AdminClient(ClientConfig.loadFile(directory.resolve("original.yaml")));
    }

    @Test
    void cancelDoesNotEndTheLeaseOfALaterRestoreThatHasAnOutdatedMap() {
        String backupId = cluster.runBackupCommand(0, "create", "--repository=" + root)
                .get("backup_id")
                .getAsString();
        try (AdminClient admin = cluster.openAdminClient();
                Repository repository = openRepository()) {
            ClusterControl outdatedControl = createControl(admin);
            cluster.runBackupCommand(0, "cancel");

            assertThatThrownBy(() -> outdatedControl.callWithRestoreLease(
                            repository, backupId, List.of("group"), _ -> {}, () -> {
                                throw new BackupException("UNAVAILABLE", "injected");
                            }))
                    .hasMessage("injected");

            assertThat(new RestoreLeases(repository)
                            .findCancelledLeaseIds(createControl(admin).fetchCurrentMap(), _ -> {}))
                    .isEmpty();
        }
    }

    private static ClusterControl createControl(AdminClient admin) {
        return new ClusterControl(admin, admin.fetchShardMap(TIMEOUT).join(), TIMEOUT);
    }

    private Repository openRepository() {
        return new Repository(ObjectStore.openStore(
                RepositoryLocation.newBuilder().setDirectory(root.toString()).build()));
    }

    private void addToCount(String groupId, long delta) {
        client.commitConditionalWrite(
                        groupId,
                        new ConditionalWriteBuilder().addLong(COUNT_KEY, delta).build(),
                        TIMEOUT)
                .requireCommitted();
    }

    private void transferAmount(Random random) {
        long amount = random.nextLong(1, 1L << 40);
        QueueMessage credit = QueueMessage.newBuilder()
                .addReceiverGroupIds(ACCOUNTS.get(random.nextInt(ACCOUNTS.size())))
                .setConditionalWrite(
                        new ConditionalWriteBuilder().addLong(COUNT_KEY, amount).build())
                .build();
        ConditionalWrite debit = new ConditionalWriteBuilder()
                .addLong(COUNT_KEY, -amount)
                .enqueueMessage(credit)
                .build();
        client.commitConditionalWrite(ACCOUNTS.get(random.nextInt(ACCOUNTS.size())), debit, TIMEOUT)
                .requireCommitted();
    }

    private static long readFinalSum(KopraClient client) throws InterruptedException {
        for (String account : ACCOUNTS) {
            waitUntil(() -> isOutboxEmpty(client, account));
        }
        return ACCOUNTS.stream()
                .mapToLong(account -> readCount(client, account))
                .sum();
    }

    private static String formatIdOption(JsonObject summary) {
        return "--backup=" + summary.get("backup_id").getAsString();
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile).toList();
        }
    }
}
