package io.kopra.backup.repository;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.BaseIndex;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.api.proto.Row;
import io.kopra.backup.storage.BackupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each partition has an idle group, which a backup reuses if it may, and a busy one, which it always writes. */
@Tag("slow")
class CommitProtocolTest {
    private static final int PARTITION_COUNT = 2;
    private static final String OLDEST_ID = "20270101-000000-001";
    private static final String BASE_ID = "20270101-000000-002";
    private static final String NEW_ID = "20270101-000000-003";
    private static final String LATER_ID = "20270101-000000-004";

    enum Fault {
        FAILURE,
        LOST_RESPONSE,
        /** No later operation of the command runs. */
        CRASH,
        /** The operation fails, and takes effect after later commands. */
        LATE_EFFECT
    }

    private final AtomicLong lastIndexId = new AtomicLong();
    private final Set<String> reportedIds = ConcurrentHashMap.newKeySet();
    private MemoryStore store = new MemoryStore();
    private Repository repository = new Repository(store);

    @BeforeEach
    void createEarlierBackups() {
        createBackup(repository, createManifest(OLDEST_ID));
        createBackup(repository, createManifest(BASE_ID, OLDEST_ID));
    }

    @ParameterizedTest
    @EnumSource
    void faultAtEachOperationOfACreateHarmsNoBackup(Fault fault) {
        BackupManifest started = createManifest(NEW_ID, BASE_ID);
        injectAtEachOperation(fault, faulty -> createBackup(faulty, started), () -> {
            createBackup(repository, started);
            deleteBackup(repository, BASE_ID);
        });
    }

    @ParameterizedTest
    @EnumSource
    void faultAtEachOperationOfADeleteHarmsNoBackupAndLeaksNoPack(Fault fault) {
        injectAtEachOperation(fault, faulty -> deleteBackup(faulty, BASE_ID), () -> {
            createBackup(repository, createManifest(NEW_ID, BASE_ID, OLDEST_ID));
            checkBackups();
            repository.readCatalog().ids().headSet(NEW_ID).forEach(backupId -> deleteBackup(repository, backupId));
            assertThat(store.listNames("packs")).hasSize(2 * PARTITION_COUNT);
            assertThat(store.listNames("indexes")).hasSize(PARTITION_COUNT);
        });
    }

    @ParameterizedTest
    @EnumSource
    void faultAtEachOperationOfADeleteOfARunningBackupHarmsNoBackup(Fault fault) {
        BackupManifest started = createManifest(NEW_ID, BASE_ID);
        repository.startBackup(started);
        copyPartition(repository, started, 0, null);
        injectAtEachOperation(fault, faulty -> deleteBackup(faulty, NEW_ID), () -> {
            runIgnoringRefusal(() -> writeBackup(repository, started));
            createBackup(repository, createManifest(LATER_ID, NEW_ID, BASE_ID));
            // The user has asked for its deletion.
            reportedIds.remove(NEW_ID);
        });
    }

    /** A later backup with the same cluster id, as a copy of the cluster makes, hides that the new one is running. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deleteOfTheBaseHarmsNoBackupInAnyInterleaving(boolean hasLaterBackup) {
        deleteBackup(repository, OLDEST_ID);
        if (hasLaterBackup) {
            createBackup(repository, createManifest(LATER_ID));
        }
        interleaveCommands(
                paused -> createBackup(paused, createManifest(NEW_ID, BASE_ID)),
                paused -> deleteBackup(paused, BASE_ID),
                () -> assertThat(reportedIds).contains(NEW_ID));
    }

    @Test
    void deleteOfARunningBackupHarmsNoBackupInAnyInterleaving() {
        interleaveCommands(
                paused -> createBackup(paused, createManifest(NEW_ID, BASE_ID)),
                paused -> deleteBackup(paused, NEW_ID),
                () -> {
                    reportedIds.remove(NEW_ID);
                    createBackup(repository, createManifest(LATER_ID, NEW_ID, BASE_ID));
                });
    }

    @Test
    void deleteOfAStoppedBackupKeepsOneThatReportsSuccessInAnyInterleaving() {
        BackupManifest started = createManifest(NEW_ID, BASE_ID);
        repository.startBackup(started);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            copyPartition(repository, started, partition, null);
        }
        interleaveCommands(
                paused -> writeBackup(paused, started),
                paused -> new BackupDeleter(paused).deleteIfUnfinished(List.of(NEW_ID)),
                this::checkBackups);
    }

    @Test
    void deleteIsRefusedWhileAnotherClustersBackupIsRunning() {
        repository.startBackup(createManifest(NEW_ID, BASE_ID));
        createBackup(
                repository,
                createManifest(LATER_ID).toBuilder().setClusterId("other").build());
        MemoryStore before = store.copyStore();

        assertThatThrownBy(() -> deleteBackup(repository, BASE_ID)).hasMessageContaining(NEW_ID + " is unfinished");
        assertThat(store.objects()).isEqualTo(before.objects());
    }

    @Test
    void lateIndexOfAnotherAttemptChangesNoBackup() {
        BackupManifest started = createManifest(NEW_ID, BASE_ID);
        Queue<Runnable> writes = new ConcurrentLinkedQueue<>();
        copyPartition(new Repository(new MemoryStore(store.objects(), writes::add)), started, 0, null);
        while (writes.size() > 1) {
            writes.remove().run();
        }
        createBackup(repository, started);
        deleteBackup(repository, BASE_ID);

        writes.remove().run();

        createBackup(repository, createManifest(LATER_ID, NEW_ID));
        checkBackups();
    }

    @Test
    void lateIndexOfADeletedBackupIsRemoved() {
        BackupManifest started = createManifest(NEW_ID, BASE_ID);
        repository.startBackup(started);
        deleteBackup(repository, NEW_ID);

        copyPartition(repository, started, 0, null);

        assertThat(store.listNames("indexes")).noneMatch(name -> name.contains(NEW_ID));
    }

    @Test
    void lateManifestOfADeletedBackupIsIgnored() {
        BackupManifest started = createManifest(NEW_ID, BASE_ID);
        repository.startBackup(started);
        deleteBackup(repository, NEW_ID);

        repository.finishBackup(started);

        assertThat(repository.openBackup(null).getManifest().getBackupId()).isEqualTo(BASE_ID);
    }

    @Test
    void partitionWhosePackIsLostOrTruncatedIsCopiedAgain() {
        BackupManifest started = createManifest(NEW_ID);
        repository.startBackup(started);
        store.objects().remove(findPackName(copyPartition(repository, started, 0, null)));
        store.objects().put(findPackName(copyPartition(repository, started, 1, null)), ByteString.copyFromUtf8("1"));

        writeBackup(repository, started);

        checkBackups();
    }

    @Test
    void backupDoesNotFinishIfItsIndexesNeverAppear() {
        BackupManifest started = createManifest(NEW_ID);
        repository.startBackup(started);

        assertThatThrownBy(() -> new BackupWriter(repository, started).writeBackup((_, _) -> {}, () -> {}))
                .hasMessageContaining("lacks an intact index or pack");
    }

    @Test
    void damageThatAReaderHasFoundIsNotInherited() {
        String packName = findPackName(repository.openBackup(BASE_ID).readIndex(0));
        store.objects().computeIfPresent(packName, (_, content) -> ByteString.copyFrom(new byte[content.size()]));
        assertThatThrownBy(this::checkBackups).hasMessageContaining("checksum mismatch");

        createBackup(repository, createManifest(NEW_ID, BASE_ID));

        List.of(OLDEST_ID, BASE_ID).forEach(backupId -> deleteBackup(repository, backupId));
        checkBackups();
        assertThat(store.listNames("damaged")).isEmpty();
    }

    @Test
    void deleteKeepsTheBackupWhoseStartedManifestIsMissing() {
        store.deleteObject("started/" + BASE_ID);

        deleteBackup(repository, OLDEST_ID);

        checkBackups();
    }

    @Test
    void deleteKeepsAllPacksWhileAnIndexOfAnotherBackupIsUnreadable() {
        String indexName = store.listNames("indexes").getLast();
        ByteString index = requireNonNull(store.objects().remove(indexName));

        BackupDeleter.Result result = deleteBackup(repository, OLDEST_ID);

        assertThat(result.keptPacksReason()).contains(BASE_ID + " lacks index");
        store.putObject(indexName, index);
        assertThat(deleteBackup(repository, OLDEST_ID).deletedPackCount()).isEqualTo(PARTITION_COUNT);
        checkBackups();
    }

    @Test
    void deleteFreesAFullRepositoryAfterAFailedCreate() {
        BackupManifest started = createManifest(NEW_ID, BASE_ID);
        repository.startBackup(started);
        copyPartition(repository, started, 0, null);

        assertThat(deleteWithoutWrites(repository, NEW_ID).deletedPackCount()).isEqualTo(2);
        assertThat(deleteWithoutWrites(repository, OLDEST_ID).deletedPackCount())
                .isEqualTo(PARTITION_COUNT);

        checkBackups();
        deleteWithoutWrites(repository, BASE_ID);
        assertThat(store.objects()).isEmpty();
    }

    @Test
    void repeatOfAnInterruptedDeleteFreesAFullRepository() {
        int initialPackCount = store.listNames("packs").size();
        Repository interrupted = new Repository(new MemoryStore(store.objects(), operation -> {
            if (store.listNames("indexes").size() == PARTITION_COUNT) {
                throw new IllegalStateException("The command has crashed after its removal of the indexes");
            }
            operation.run();
        }));
        assertThatThrownBy(() -> deleteWithoutWrites(interrupted, OLDEST_ID)).hasStackTraceContaining("has crashed");

        runIgnoringRefusal(() -> deleteWithoutWrites(repository, OLDEST_ID));

        assertThat(store.listNames("packs")).as("the unused packs").hasSize(initialPackCount - PARTITION_COUNT);
    }

    /** The unfinished backup has a pack and no index, so only its started manifest is in the catalog. */
    @ParameterizedTest
    @CsvSource({
        "CRASH, true, true",
        "CRASH, true, false",
        "CRASH, false, true",
        "LOST_RESPONSE, true, true",
        "LOST_RESPONSE, true, false",
        "LOST_RESPONSE, false, true"
    })
    void repeatCompletesADeleteWithoutWritesAfterAFaultAtEachOperation(
            Fault fault, boolean isFinished, boolean hasIdMarker) {
        deleteBackup(repository, OLDEST_ID);
        List<String> expectedNames = List.copyOf(store.objects().keySet());
        BackupManifest started = createManifest(NEW_ID, BASE_ID);
        if (isFinished) {
            createBackup(repository, started);
        } else {
            Repository full = new Repository(new FailingStore(store, name -> name.startsWith("indexes/"), _ -> false));
            assertThatThrownBy(() -> createBackup(full, started)).hasMessageContaining("no space");
        }
        if (!hasIdMarker) {
            store.deleteObject("ids/" + NEW_ID);
        }

        injectAtEachOperation(fault, faulty -> deleteWithoutWrites(faulty, NEW_ID), () -> {
            runIgnoringRefusal(() -> deleteWithoutWrites(repository, NEW_ID));
            assertThat(store.objects()).containsOnlyKeys(expectedNames);
        });
    }

    @Test
    void createWritesTheIdMarkersOfBackupsOfEarlierReleases() {
        repository.startBackup(createManifest(NEW_ID));
        store.listNames("ids").forEach(store::deleteObject);

        createBackup(repository, createManifest(LATER_ID));

        assertThat(repository.listIds("ids")).containsExactly(OLDEST_ID, BASE_ID, NEW_ID, LATER_ID);
    }

    @Test
    void repeatCompletesADeleteWithoutWritesOfADamagedBackupAfterACrashAtEachOperation() {
        List<String> expectedNames = List.copyOf(store.objects().keySet());
        createBackup(repository, createManifest(NEW_ID, BASE_ID));
        store.deleteObject("ids/" + NEW_ID);
        store.putObject("finished/" + NEW_ID, ByteString.copyFromUtf8("damaged"));
        Runnable stateRestorer = saveState();

        AtomicInteger remainingCount = new AtomicInteger(-1);
        for (int crashIndex = 0; remainingCount.get() < 0; crashIndex++) {
            stateRestorer.run();
            remainingCount.set(crashIndex);
            Repository crashing = new Repository(new MemoryStore(store.objects(), operation -> {
                if (remainingCount.decrementAndGet() < 0) {
                    throw new UncheckedIOException(new IOException("injected"));
                }
                operation.run();
            }));
            try {
                deleteWithoutWrites(crashing, NEW_ID);
            } catch (UncheckedIOException exception) {
                assertThat(exception).hasMessageContaining("injected");
            }

            runIgnoringRefusal(() -> deleteWithoutWrites(repository, NEW_ID));

            assertThat(store.objects()).as("crashIndex=%d", crashIndex).containsOnlyKeys(expectedNames);
            checkBackups();
        }
    }

    @Test
    void deleteWithoutWritesRemovesADamagedBackupWithoutAnIdMarker() {
        store.deleteObject("ids/" + OLDEST_ID);
        store.putObject("finished/" + OLDEST_ID, ByteString.copyFromUtf8("damaged"));

        assertThat(deleteWithoutWrites(repository, OLDEST_ID).deletedPackCount())
                .isEqualTo(PARTITION_COUNT);

        checkBackups();
    }

    @Test
    void deletesWithoutWritesRemoveTwoDamagedBackupsWithoutIdMarkers() {
        List<String> backupIds = List.of(OLDEST_ID, BASE_ID);
        for (String backupId : backupIds) {
            store.deleteObject("ids/" + backupId);
            store.putObject("finished/" + backupId, ByteString.copyFromUtf8("damaged"));
        }

        assertThat(deleteWithoutWrites(repository, OLDEST_ID).keptPacksReason()).contains(BASE_ID);
        assertThat(repository.readCatalog().ids()).containsExactly(BASE_ID);
        assertThat(deleteWithoutWrites(repository, BASE_ID).keptPacksReason()).isNull();

        assertThat(repository.readCatalog().ids()).isEmpty();
        assertThat(repository.store().listNames(Repository.PACKS)).isEmpty();
    }

    @Test
    void deleteWithoutWritesRemovesAnUnreadableBackupWithoutAnIdMarker() {
        store.deleteObject("ids/" + OLDEST_ID);
        Repository failing =
                new Repository(new FailingStore(store, _ -> false, name -> name.equals("finished/" + OLDEST_ID)));

        assertThat(deleteWithoutWrites(failing, OLDEST_ID).deletedPackCount()).isEqualTo(PARTITION_COUNT);

        checkBackups();
    }

    @Test
    void repeatFreesThePacksThatADeleteWithoutWritesHasKept() {
        Repository failing = new Repository(new FailingStore(store, _ -> false, name -> name.startsWith("indexes/")));
        assertThat(deleteWithoutWrites(failing, OLDEST_ID).keptPacksReason()).contains("bad sector");

        assertThat(deleteWithoutWrites(repository, OLDEST_ID).deletedPackCount())
                .isEqualTo(PARTITION_COUNT);

        checkBackups();
    }

    @Test
    void deleteOfAnUnknownIdKeepsThePacksOfAnIncompleteCopy() {
        List.of("started", "finished", "indexes")
                .forEach(directoryName -> store.listNames(directoryName).forEach(store::deleteObject));
        MemoryStore before = store.copyStore();

        assertThatThrownBy(() -> deleteWithoutWrites(repository, NEW_ID)).hasMessageContaining("has no started backup");

        assertThat(store.objects()).isEqualTo(before.objects());
    }

    @ParameterizedTest
    @EnumSource
    void faultAtEachOperationOfADeleteWithoutWritesHarmsNoBackupAndLeaksNoPack(Fault fault) {
        injectAtEachOperation(fault, faulty -> deleteWithoutWrites(faulty, BASE_ID), () -> {
            createBackup(repository, createManifest(NEW_ID, BASE_ID, OLDEST_ID));
            checkBackups();
            repository.readCatalog().ids().headSet(NEW_ID).forEach(id -> deleteWithoutWrites(repository, id));
            assertThat(store.listNames("packs")).hasSize(2 * PARTITION_COUNT);
        });
    }

    /** Only the delete's writes fail, as if space were freed just after each. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deleteOfTheBaseWithoutWritesHarmsNoBackupInAnyInterleaving(boolean hasLaterBackup) {
        deleteBackup(repository, OLDEST_ID);
        if (hasLaterBackup) {
            createBackup(repository, createManifest(LATER_ID));
        }
        interleaveCommands(
                paused -> createBackup(paused, createManifest(NEW_ID, BASE_ID)),
                paused -> deleteWithoutWrites(paused, BASE_ID),
                () -> assertThat(reportedIds).contains(NEW_ID));
    }

    @Test
    void deleteOfARunningBackupWithoutWritesHarmsNoBackupInAnyInterleaving() {
        interleaveCommands(
                paused -> createBackup(paused, createManifest(NEW_ID, BASE_ID)),
                paused -> deleteWithoutWrites(paused, NEW_ID),
                () -> {
                    reportedIds.remove(NEW_ID);
                    createBackup(repository, createManifest(LATER_ID, NEW_ID, BASE_ID));
                });
    }

    /** Before each of the delete's two passes reads a backup's indexes, a create inherits its packs, and another delete removes it. */
    @Test
    void deleteWithoutWritesKeepsThePacksOfBackupsThatAreReplacedDuringIt() {
        Map<String, String> successorIdsById = new ConcurrentHashMap<>(Map.of(BASE_ID, NEW_ID, NEW_ID, LATER_ID));
        Repository racing = new Repository(new FailingStore(store, _ -> false, name -> {
            IndexName index = IndexName.parseName(name);
            String successorId = index == null ? null : successorIdsById.remove(index.backupId());
            if (index != null && successorId != null) {
                createBackup(repository, createManifest(successorId, index.backupId()));
                deleteBackup(repository, index.backupId());
            }
            return false;
        }));

        BackupDeleter.Result result = deleteWithoutWrites(racing, OLDEST_ID);

        assertThat(reportedIds).containsExactly(LATER_ID);
        checkBackups();
        assertThat(result.keptPacksReason()).contains("another command has changed the backups");
    }

    @Test
    void lateManifestOfABackupThatWasDeletedWithoutWritesIsIgnored() {
        BackupManifest finished = repository.openBackup(BASE_ID).getManifest();
        deleteWithoutWrites(repository, BASE_ID);

        repository.finishBackup(finished);

        assertThat(repository.readCatalog().ids()).containsExactly(OLDEST_ID);
        assertThat(repository.hasBackup(BASE_ID)).isFalse();
        assertThatThrownBy(() -> repository.openBackup(BASE_ID)).hasMessageContaining("has no finished backup");
    }

    @ParameterizedTest
    @ValueSource(strings = {"indexes/", "finished/"})
    void readErrorInTheBaseFailsNeitherACreateNorADelete(String prefix) {
        Repository failing =
                new Repository(new FailingStore(store, _ -> false, name -> name.startsWith(prefix + BASE_ID)));

        createBackup(failing, createManifest(NEW_ID, BASE_ID));
        List<String> packNames = store.listNames("packs");

        assertThat(deleteBackup(failing, OLDEST_ID).keptPacksReason()).contains("bad sector");
        assertThat(store.listNames("packs")).isEqualTo(packNames);
        checkBackups();
        assertThat(deleteBackup(failing, BASE_ID).keptPacksReason()).isNull();
        checkBackups();
    }

    @Test
    void packThatAReaderCouldNotReadIsNotInherited() {
        PartitionIndex index = repository.openBackup(BASE_ID).readIndex(0);
        String packName = findPackName(index);
        Repository failing = new Repository(new FailingStore(store, _ -> false, packName::equals));
        assertThatThrownBy(() -> new StoredGroup(failing, index.getGroups(0)).readBatch(0))
                .hasMessageContaining(packName);

        createBackup(failing, createManifest(NEW_ID, BASE_ID));

        assertThat(findPackName(repository.openBackup(NEW_ID).readIndex(0))).isNotEqualTo(packName);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void packIsReusedAfterATransientReadErrorOnlyIfItIsIntact(boolean isIntact) {
        PartitionIndex index = repository.openBackup(BASE_ID).readIndex(0);
        String packName = findPackName(index);
        Repository failing = new Repository(new FailingStore(store, _ -> false, packName::equals));
        assertThatThrownBy(() -> new StoredGroup(failing, index.getGroups(0)).readBatch(0))
                .hasMessageContaining(packName);
        if (!isIntact) {
            store.objects().computeIfPresent(packName, (_, content) -> ByteString.copyFrom(new byte[content.size()]));
        }

        createBackup(repository, createManifest(NEW_ID, BASE_ID));

        assertThat(findPackName(repository.openBackup(NEW_ID).readIndex(0)).equals(packName))
                .isEqualTo(isIntact);
        assertThat(repository.listMarkedPackIds()).hasSize(isIntact ? 0 : 1);
    }

    private BackupDeleter.Result deleteWithoutWrites(Repository target, String backupId) {
        return deleteBackup(new Repository(new FailingStore(target.store(), _ -> true, _ -> false)), backupId);
    }

    private void injectAtEachOperation(Fault fault, Consumer<Repository> command, Runnable laterCommands) {
        Runnable stateRestorer = saveState();
        for (int faultIndex = 0; ; faultIndex++) {
            stateRestorer.run();
            AtomicInteger remainingCount = new AtomicInteger(faultIndex);
            Queue<Runnable> lateOperations = new ConcurrentLinkedQueue<>();
            Consumer<Runnable> interceptor = operation -> {
                int count = remainingCount.getAndDecrement();
                if (count > 0 || (count < 0 && fault != Fault.CRASH)) {
                    operation.run();
                    return;
                }
                switch (fault) {
                    case LOST_RESPONSE -> operation.run();
                    case LATE_EFFECT -> lateOperations.add(operation);
                    case FAILURE, CRASH -> {}
                }
                throw new UncheckedIOException(new IOException("injected"));
            };
            try {
                command.accept(new Repository(new MemoryStore(store.objects(), interceptor)));
            } catch (UncheckedIOException exception) {
                assertThat(exception).hasMessageContaining("injected");
            }
            checkBackups();
            laterCommands.run();
            lateOperations.forEach(Runnable::run);
            checkBackups();
            if (remainingCount.get() >= 0) {
                assertThat(faultIndex).isGreaterThan(20);
                return;
            }
        }
    }

    /** Pauses each command before each of its operations, in both orders. The one that paused first continues first. */
    private void interleaveCommands(Consumer<Repository> create, Consumer<Repository> delete, Runnable laterCommands) {
        Runnable stateRestorer = saveState();
        for (List<Consumer<Repository>> order : List.of(List.of(create, delete), List.of(delete, create))) {
            boolean hasFirstPaused = true;
            for (int firstIndex = 0; hasFirstPaused; firstIndex++) {
                boolean hasSecondPaused = true;
                for (int secondIndex = 0; hasSecondPaused; secondIndex++) {
                    stateRestorer.run();
                    PausedCommand first = new PausedCommand(order.getFirst(), firstIndex);
                    PausedCommand second = new PausedCommand(order.getLast(), secondIndex);
                    hasFirstPaused = first.finishCommand();
                    hasSecondPaused = second.finishCommand();
                    laterCommands.run();
                    checkBackups();
                }
            }
        }
    }

    private final class PausedCommand {
        private final CompletableFuture<Boolean> pause = new CompletableFuture<>();
        private final CompletableFuture<Boolean> resumption = new CompletableFuture<>();
        private final CompletableFuture<Void> completion;

        /** Returns once the command has ended or reached the operation with {@code pauseIndex}. */
        PausedCommand(Consumer<Repository> command, int pauseIndex) {
            AtomicInteger operationCount = new AtomicInteger();
            Repository paused = new Repository(new MemoryStore(store.objects(), operation -> {
                if (operationCount.getAndIncrement() >= pauseIndex) {
                    pause.complete(true);
                    resumption.join();
                }
                operation.run();
            }));
            completion = CompletableFuture.runAsync(
                    () -> runIgnoringRefusal(() -> command.accept(paused)), Thread::startVirtualThread);
            CompletableFuture.anyOf(pause, completion).join();
        }

        /** Returns whether the command had paused. */
        boolean finishCommand() {
            resumption.complete(true);
            completion.join();
            return pause.isDone();
        }
    }

    private Runnable saveState() {
        MemoryStore savedStore = store.copyStore();
        List<String> savedIds = List.copyOf(reportedIds);
        return () -> {
            store = savedStore.copyStore();
            repository = new Repository(store);
            reportedIds.clear();
            reportedIds.addAll(savedIds);
        };
    }

    private static void runIgnoringRefusal(Runnable command) {
        try {
            command.run();
        } catch (BackupException exception) {
            assertThat(exception.getCode()).isIn("NOT_FOUND", "UNAVAILABLE");
        }
    }

    /** Every backup that reported success and is not deleted is finished, and every finished one has its rows. */
    private void checkBackups() {
        Set<String> finishedIds = repository.readCatalog().finishedIds();
        assertThat(finishedIds.containsAll(reportedIds))
                .as("finished=%s, reported=%s", finishedIds, reportedIds)
                .isTrue();
        for (String backupId : finishedIds) {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                assertThat(repository.openBackup(backupId).readIndex(partition).getGroupsList())
                        .map(entry -> new StoredGroup(repository, entry).readBatch(0))
                        .containsExactly(createChunk("idle" + partition), createChunk(backupId + partition));
            }
        }
    }

    private BackupDeleter.Result deleteBackup(Repository target, String backupId) {
        reportedIds.remove(backupId);
        return new BackupDeleter(target).deleteBackup(backupId);
    }

    private void createBackup(Repository target, BackupManifest started) {
        target.startBackup(started);
        writeBackup(target, started);
    }

    private void writeBackup(Repository target, BackupManifest started) {
        new BackupWriter(target, started)
                .writeBackup(
                        (partitions, findBase) -> partitions.forEach(partition ->
                                copyPartition(target, started, partition.index(), findBase.apply(partition))),
                        () -> {});
        reportedIds.add(started.getBackupId());
    }

    private PartitionIndex copyPartition(
            Repository target, BackupManifest started, int partition, @Nullable BaseIndex base) {
        PartitionIndex.Builder index = PartitionIndex.newBuilder()
                .setBackupId(started.getBackupId())
                .setPartition(partition)
                .setIndexId(lastIndexId.incrementAndGet());
        PartitionIndex baseIndex = base == null
                ? null
                : target.findIndex(new IndexName(base.getBackupId(), base.getPartition(), base.getIndexId()));
        List<String> contents = new ArrayList<>(List.of(started.getBackupId() + partition));
        if (base != null
                && baseIndex != null
                && Collections.disjoint(baseIndex.getGroups(0).getPackIdsList(), base.getUnusablePackIdsList())) {
            index.addGroups(baseIndex.getGroups(0)).addPacks(baseIndex.getPacks(0));
        } else {
            contents.addFirst("idle" + partition);
        }
        for (String content : contents) {
            PackWriter packs = new PackWriter(target);
            GroupEntry.Builder entry = GroupEntry.newBuilder();
            packs.writeChunk(entry, createChunk(content));
            packs.flushPack();
            index.addGroups(entry).addAllPacks(packs.getWrittenPacks());
        }
        target.putIndex(index.build());
        return index.build();
    }

    private static String findPackName(PartitionIndex index) {
        return Repository.formatPackName(index.getPacks(0).getPackId());
    }

    private static GroupChunk createChunk(String content) {
        return GroupChunk.newBuilder()
                .addRows(Row.newBuilder().setKey(ByteString.copyFromUtf8(content)))
                .build();
    }

    private static BackupManifest createManifest(String backupId, String... baseIds) {
        return BackupManifest.newBuilder()
                .setFormatVersion(Repository.FORMAT_VERSION)
                .setBackupId(backupId)
                .setClusterId("cluster")
                .setShardCount(PARTITION_COUNT)
                .setShardsPerPartition(1)
                .addAllBaseBackupIds(List.of(baseIds))
                .build();
    }
}
