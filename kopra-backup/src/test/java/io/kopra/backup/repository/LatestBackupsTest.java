package io.kopra.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.BackupManifest;
import org.junit.jupiter.api.Test;

class LatestBackupsTest {
    private final Repository repository = new Repository(new MemoryStore());
    private final LatestBackups latestBackups = new LatestBackups(repository);
    private long createdMillis;

    @Test
    void damagedManifestIsSkippedOnlyIfItIsKnownToBeOfAnotherCluster() {
        BackupManifest expected = startBackup("production");
        repository.finishBackup(expected);
        String damagedId = startBackup("staging").getBackupId();
        repository.store().putObject("finished/" + damagedId, ByteString.copyFromUtf8("damaged"));

        assertThat(latestBackups.openClusterBackup("production").getManifest()).isEqualTo(expected);
        assertThatThrownBy(() -> latestBackups.openClusterBackup("staging")).hasMessageContaining("is damaged");

        repository.store().putObject("started/" + damagedId, ByteString.copyFromUtf8("damaged"));
        assertThatThrownBy(() -> latestBackups.openClusterBackup("production")).hasMessageContaining("is damaged");
    }

    @Test
    void unfinishedBackupOfAnotherClusterMakesTheDefaultAmbiguous() {
        startBackup("production");
        repository.finishBackup(startBackup("staging"));

        assertThatThrownBy(latestBackups::openOnlyClusterBackup).hasMessageContaining("none of cluster production");
    }

    private BackupManifest startBackup(String clusterId) {
        BackupManifest manifest = BackupManifest.newBuilder()
                .setFormatVersion(Repository.FORMAT_VERSION)
                .setBackupId(BackupIds.generateId(++createdMillis))
                .setClusterId(clusterId)
                .setShardCount(1)
                .setShardsPerPartition(1)
                .build();
        repository.startBackup(manifest);
        return manifest;
    }
}
