package io.kopra.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.PackRecord;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.api.proto.RepositoryLocation;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ObjectStore;
import io.kopra.junit.KnownBug;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionPolicyTest {
    private Repository repository = new Repository(new MemoryStore());

    /** The Mondays of January 2027 are the 4th, 11th, 18th and 25th. */
    @ParameterizedTest
    @CsvSource({"1,0,26", "3,0,11 25 26", "0,3,10 11 26", "2,4,03 10 11 25 26", "99,0,02 03 09 10 11 25 26"})
    void keepsTheLastBackupOfEachPeriodThatHasOne(int dailyCount, int weeklyCount, String expectedDays) {
        for (String day : List.of("02", "03", "09", "10", "11", "25", "26")) {
            repository.finishBackup(startBackup("own", day + "T00:00"));
            repository.finishBackup(startBackup("own", day + "T23:59"));
        }

        RetentionPolicy.Selection selection = new RetentionPolicy(dailyCount, weeklyCount)
                .selectBackups(repository, "own", repository.readCatalog().ids(), Set.of());

        assertThat(selection.keptBackupIds())
                .allMatch(backupId -> backupId.contains("-235900-"))
                .map(backupId -> backupId.substring(6, 8))
                .containsExactly(expectedDays.split(" "));
        assertThat(selection.deletedBackupIds())
                .hasSize(14 - selection.keptBackupIds().size());
    }

    @Test
    void keepsABackupUntilItsRestoreHasFinished() {
        BackupManifest restored = startBackup("own", "01T00:00");
        repository.finishBackup(restored);
        repository.finishBackup(startBackup("own", "01T01:00"));
        String backupId = restored.getBackupId();
        RestoreLeases leases = new RestoreLeases(repository);
        Supplier<List<String>> listDeletedIds = () -> new RetentionPolicy(1, 0)
                .selectBackups(repository, "own", repository.readCatalog().ids(), Set.of())
                .deletedBackupIds();
        Supplier<String> failingRestore = () -> {
            throw new BackupException("UNAVAILABLE", "injected");
        };

        assertThat(leases.callWithLease(backupId, createShardMap("own", 0), List.of("group"), _ -> {}, listDeletedIds))
                .isEmpty();
        assertThat(listDeletedIds.get()).containsExactly(backupId);
        assertThatThrownBy(() -> leases.callWithLease(
                        backupId, createShardMap("own", 0), List.of("group"), _ -> {}, failingRestore))
                .hasMessage("injected");
        assertThat(leases.callWithLease(
                        backupId, createShardMap("own", 0), List.of("other group"), _ -> {}, listDeletedIds))
                .isEmpty();
        assertThat(listDeletedIds.get()).isEmpty();
        leases.removeStoppedLeases(backupId, _ -> {});
        assertThat(listDeletedIds.get()).containsExactly(backupId);
    }

    @Test
    void cancelEndsOnlyTheLeasesOfEarlierRestoresInItsCluster() {
        BackupManifest restored = startBackup("own", "01T00:00");
        repository.finishBackup(restored);
        repository.finishBackup(startBackup("own", "01T01:00"));
        String backupId = restored.getBackupId();
        RestoreLeases leases = new RestoreLeases(repository);
        assertThatThrownBy(() ->
                        leases.callWithLease(backupId, createShardMap("own", 1), List.of("group"), _ -> {}, () -> {
                            throw new BackupException("UNAVAILABLE", "injected");
                        }))
                .hasMessage("injected");
        assertThat(leases.findCancelledLeaseIds(createShardMap("own", 1), _ -> {}))
                .isEmpty();
        assertThat(leases.findCancelledLeaseIds(createShardMap("other", 2), _ -> {}))
                .isEmpty();

        Set<Long> leaseIds = leases.findCancelledLeaseIds(createShardMap("own", 2), _ -> {});

        assertThat(new RetentionPolicy(1, 0)
                        .selectBackups(
                                repository, "own", repository.readCatalog().ids(), leaseIds)
                        .deletedBackupIds())
                .containsExactly(backupId);
        leases.removeCancelledLeases(leaseIds, createShardMap("own", 2));
        assertThat(leases.hasLease(backupId, Set.of())).isFalse();
    }

    private static ShardMap createShardMap(String clusterId, int cancelCount) {
        return ShardMap.newBuilder()
                .setClusterId(clusterId)
                .setBackup(BackupState.newBuilder().setCancelCount(cancelCount))
                .build();
    }

    @Test
    void onlyIntactFinishedBackupsOfTheClusterCount() {
        repository.finishBackup(startBackup("other", "01T00:00"));
        String stoppedId = startBackup("own", "02T00:00").getBackupId();
        BackupManifest latest = startBackup("own", "03T00:00");
        repository.finishBackup(latest);
        repository
                .store()
                .putObject("finished/" + startBackup("own", "04T00:00").getBackupId(), ByteString.EMPTY);
        String runningId = startBackup("own", "05T00:00").getBackupId();
        repository.finishBackup(startBackup("other", "06T00:00"));

        assertThat(new RetentionPolicy(1, 0)
                        .selectBackups(
                                repository, "own", repository.readCatalog().ids(), Set.of()))
                .isEqualTo(new RetentionPolicy.Selection(
                        List.of(latest.getBackupId(), runningId), List.of(stoppedId), List.of()));
    }

    @Test
    void backupOfADiskCopyDisplacesNoBackupOfTheCluster() {
        // The cluster has made the first and the third backup, and its map has only the run id of the third.
        List<String> ids = new ArrayList<>();
        for (String time : List.of("01T00:00", "01T01:00", "02T00:00", "02T01:00")) {
            BackupManifest manifest = startBackup("own", time).toBuilder()
                    .addAllAncestorBackupIds(ids.stream().limit(1).toList())
                    .build();
            repository.finishBackup(manifest);
            ids.add(manifest.getBackupId());
        }
        ShardMap.Builder shardMap = ShardMap.newBuilder().setClusterId("own");
        shardMap.getBackupBuilder()
                .addRecentCutRunIds(repository
                        .findIntactManifest(repository.readCatalog(), ids.get(2))
                        .getRunId());

        Set<String> ownIds = BackupLineage.listOwnIds(repository, repository.readCatalog(), shardMap.build());

        assertThat(new RetentionPolicy(1, 0).selectBackups(repository, "own", ownIds, Set.of()))
                .isEqualTo(new RetentionPolicy.Selection(
                        List.of(ids.get(2)), List.of(ids.get(0)), List.of(ids.get(1), ids.get(3))));
        assertThat(BackupLineage.listOwnIds(
                        repository,
                        repository.readCatalog(),
                        shardMap.clearBackup().build()))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"unreadable", "damaged"})
    void markedPackBlocksPruningOnlyWhileItIsDamaged(String marker) {
        byte[] content = {1, 2, 3};
        BackupManifest kept = startBackup("own", "02T00:00");
        repository.putIndex(PartitionIndex.newBuilder()
                .setBackupId(kept.getBackupId())
                .addPacks(PackRecord.newBuilder()
                        .setPackId(1)
                        .setSizeBytes(content.length)
                        .setChecksum(Frames.computeChecksum(content)))
                .build());
        repository.finishBackup(kept);
        var selection = new RetentionPolicy.Selection(List.of(kept.getBackupId()), List.of("older"), List.of());
        repository.store().putObject(Repository.formatPackName(1), ByteString.copyFrom(content));
        repository
                .store()
                .putObject(
                        Repository.formatNumberedName(Repository.DAMAGED, 1), ByteString.copyFromUtf8(marker + "\n"));

        selection.checkKeptBackups(repository);

        repository.store().putObject(Repository.formatPackName(1), ByteString.copyFrom(new byte[3]));
        repository.putMarker(Repository.formatNumberedName(Repository.DAMAGED, 1));
        assertThatThrownBy(() -> selection.checkKeptBackups(repository)).hasMessageContaining("Deleted nothing");
    }

    @Test
    void deleteAndRestoreOfOneBackupNeverBothProceed() {
        BackupManifest manifest = startBackup("own", "01T00:00");
        repository.finishBackup(manifest);
        String backupId = manifest.getBackupId();
        RestoreLeases leases = new RestoreLeases(repository);
        Supplier<BackupDeleter.Result> delete =
                () -> new BackupDeleter(repository).deleteBackups(List.of(backupId), leases::runWithoutRestore);

        // The delete has passed its first check when the restore starts.
        assertThatThrownBy(() ->
                        leases.callWithLease(backupId, createShardMap("own", 0), List.of("group"), _ -> {}, delete))
                .hasMessageContaining("has started");
        leases.removeStoppedLeases(backupId, _ -> {});

        // The restore starts between the last check of the delete and its tombstone.
        List<String> restoredIds = new ArrayList<>();
        leases.runWithoutRestore(
                backupId,
                () -> assertThatThrownBy(() -> leases.callWithLease(
                                backupId,
                                createShardMap("own", 0),
                                List.of("group"),
                                _ -> repository.putMarker(Repository.DELETED + "/" + backupId),
                                () -> restoredIds.add(backupId)))
                        .isInstanceOf(BackupException.class));
        assertThat(restoredIds).isEmpty();
    }

    @Test
    @KnownBug(name = "restore_lease_is_not_exclusive", failure = "the deletion during the restore")
    void keepsABackupDuringARestoreThatCannotWriteAStoreWithoutLocks() {
        checkDeleteDuringReadOnlyRestore();
    }

    @Test
    void keepsABackupDuringARestoreThatCannotWriteItsDirectory(@TempDir Path directory) {
        try (ObjectStore store = ObjectStore.openStore(RepositoryLocation.newBuilder()
                .setDirectory(directory.toString())
                .build())) {
            repository = new Repository(store);

            checkDeleteDuringReadOnlyRestore();
        }
    }

    private void checkDeleteDuringReadOnlyRestore() {
        BackupManifest manifest = startBackup("own", "01T00:00");
        repository.finishBackup(manifest);
        String backupId = manifest.getBackupId();
        repository.confirmBackup(backupId);
        Repository readOnlyRepository = new Repository(new FailingStore(repository.store(), _ -> true, _ -> false));
        Supplier<BackupDeleter.Result> delete = () -> new BackupDeleter(repository)
                .deleteBackups(List.of(backupId), new RestoreLeases(repository)::runWithoutRestore);

        assertThat(catchThrowable(() -> new RestoreLeases(readOnlyRepository)
                        .callWithLease(backupId, createShardMap("own", 0), List.of("group"), _ -> {}, delete)))
                .as("the deletion during the restore")
                .isInstanceOf(BackupException.class);
        assertThat(repository.hasBackup(backupId)).isTrue();
        var _ = delete.get();
        assertThat(repository.hasBackup(backupId)).isFalse();
    }

    private BackupManifest startBackup(String clusterId, String dayAndTime) {
        long createdMillis = Instant.parse("2027-01-" + dayAndTime + ":00Z").toEpochMilli();
        BackupManifest manifest = BackupManifest.newBuilder()
                .setFormatVersion(Repository.FORMAT_VERSION)
                .setBackupId(BackupIds.generateId(createdMillis))
                .setCreatedMillis(createdMillis)
                .setRunId(createdMillis)
                .setClusterId(clusterId)
                .setShardCount(1)
                .setShardsPerPartition(1)
                .build();
        repository.startBackup(manifest);
        return manifest;
    }
}
