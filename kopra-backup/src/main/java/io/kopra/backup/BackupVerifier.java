package io.kopra.backup;

import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.GroupEntries;
import io.kopra.backup.repository.Backup;
import java.util.function.Consumer;

/** Reads and checks every index and chunk of a backup. */
public final class BackupVerifier {
    private BackupVerifier() {}

    /** Throws {@link BackupException} if the backup is damaged. */
    public static void verifyBackup(Backup backup, TaskRunner runner, Consumer<String> progressPrinter) {
        Partitions.visitPartitions(
                "Verifying",
                backup.listPartitions(),
                runner,
                progressPrinter,
                partition -> runner.runTasks(
                        backup.readIndex(partition.index()).getGroupsList().stream()
                                .map(entry ->
                                        new TaskRunner.Assignment<>(entry.getGroupId(), entry.getHomeSite(), entry))
                                .toList(),
                        batch -> BackupTask.newBuilder()
                                .setBackupId(backup.getManifest().getBackupId())
                                .setVerify(GroupEntries.newBuilder().addAllGroups(batch))));
    }
}
