package io.kopra.backup.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.PartitionIndex;
import io.kopra.api.proto.RepositoryLocation;
import io.kopra.backup.repository.BackupDeleter;
import io.kopra.backup.repository.BackupIds;
import io.kopra.backup.repository.BackupWriter;
import io.kopra.backup.repository.PackWriter;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.MockS3Server.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemnantsTest {
    @AutoClose
    private final MockS3Server server;

    @AutoClose
    private final Repository bucket;

    private long createdMillis;

    RemnantsTest() throws IOException {
        server = new MockS3Server();
        bucket = new Repository(ObjectStore.openStore(
                RepositoryLocation.newBuilder().setS3(server.getLocation()).build()));
    }

    @Test
    void deleteRemovesTheVersionsOfItsOwnObjectsAndOfThoseThatWereDeletedEarlier() {
        server.isVersioned = true;
        createBackup(bucket);
        List.of("started", "finished", "ids", "indexes", "packs").forEach(this::deleteDirectory);
        String deletedId = createBackup(bucket);
        String keptId = createBackup(bucket);

        assertThat(new BackupDeleter(bucket).deleteBackup(deletedId).keptPacksReason())
                .isNull();

        long packId = bucket.openBackup(keptId).readIndex(0).getPacks(0).getPackId();
        assertThat(listDataKeys()).hasSize(2).contains("prefix/" + Repository.formatPackName(packId));
    }

    @Test
    void deleteKeepsTheVersionsOfAnObjectThatABackupNeeds() {
        server.isVersioned = true;
        createBackup(bucket);
        deleteDirectory("packs");
        List<String> expectedKeys = listDataKeys();

        new BackupDeleter(bucket).deleteBackup(createBackup(bucket));

        assertThat(listDataKeys()).isEqualTo(expectedKeys);
    }

    @Test
    void deleteReportsLockedVersionsAndItsRepeatRemovesThem() {
        server.isVersioned = true;
        String backupId = createBackup(bucket);
        denyRequests("versionId");

        assertThat(new BackupDeleter(bucket).deleteBackup(backupId).keptPacksReason())
                .contains("AccessDenied");

        server.interceptor = _ -> null;
        assertThat(new BackupDeleter(bucket).deleteBackup(backupId).keptPacksReason())
                .isNull();
        assertThat(listDataKeys()).isEmpty();
    }

    @Test
    void unversionedBucketNeedsNoPermissionForVersions() {
        denyRequests("version");

        assertThat(new BackupDeleter(bucket).deleteBackup(createBackup(bucket)).keptPacksReason())
                .isNull();
        assertThat(server.listStoredKeys()).isEmpty();
    }

    @Test
    void deleteRemovesTheTemporaryFilesOfKilledWriters(@TempDir Path root) throws IOException {
        try (Repository directory = new Repository(new DirectoryStore(root, DirectoryStore.OPERATION_TIMEOUT))) {
            String backupId = createBackup(directory);
            Path pack = root.resolve(directory.store().listNames("packs").getFirst());
            List<Path> temporaryFiles = List.of(
                    Files.copy(pack, pack.resolveSibling(".1.partial")),
                    Files.copy(pack, root.resolve("indexes/.2.partial")));
            Path foreignFile = Files.createFile(root.resolve("packs/notes.partial"));

            new BackupDeleter(directory).deleteBackup(backupId);

            assertThat(temporaryFiles).noneMatch(Files::exists);
            assertThat(foreignFile).exists();
        }
    }

    private void denyRequests(String queryText) {
        server.interceptor =
                exchange -> String.valueOf(exchange.getRequestURI().getQuery()).contains(queryText)
                        ? Reply.createError(403, "AccessDenied")
                        : null;
    }

    private void deleteDirectory(String directoryName) {
        bucket.store().listNames(directoryName).forEach(bucket.store()::deleteObject);
    }

    private List<String> listDataKeys() {
        return server.listStoredKeys().stream()
                .filter(key -> key.matches("prefix/(packs|indexes)/.*"))
                .toList();
    }

    /** Returns the id of a new backup with one index and one pack. */
    private String createBackup(Repository repository) {
        BackupManifest started = BackupManifest.newBuilder()
                .setFormatVersion(Repository.FORMAT_VERSION)
                .setBackupId(BackupIds.generateId(++createdMillis))
                .setShardCount(1)
                .setShardsPerPartition(1)
                .build();
        repository.startBackup(started);
        PackWriter packs = new PackWriter(repository);
        PartitionIndex.Builder index = PartitionIndex.newBuilder().setBackupId(started.getBackupId());
        packs.writeChunk(index.addGroupsBuilder(), GroupChunk.getDefaultInstance());
        packs.flushPack();
        repository.putIndex(index.addAllPacks(packs.getWrittenPacks()).build());
        return new BackupWriter(repository, started)
                .writeBackup((_, _) -> {}, () -> {})
                .getBackupId();
    }
}
