package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.gson.JsonObject;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.repository.BackupDeleter;
import io.kopra.backup.repository.BackupLineage;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.repository.RestoreLeases;
import io.kopra.backup.repository.RetentionPolicy;
import io.kopra.backup.storage.BackupException;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.Json;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.client.AdminClient;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "prune",
        description = "Delete this cluster's backups from a repository, except some daily and weekly ones.")
final class BackupPruneCommand implements KopraCommand {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    RepositoryOptions options = new RepositoryOptions();

    @Option(
            names = "--keep-daily",
            paramLabel = "COUNT",
            description = "Keep the last backup of each of the latest COUNT days (UTC) that have one.")
    int dailyCount;

    @Option(names = "--keep-weekly", paramLabel = "COUNT", description = "The same for weeks, which start on Monday.")
    int weeklyCount;

    @Option(names = "--dry-run", description = "Only print the backups that would be deleted.")
    boolean isDryRun;

    @Override
    public CommandResult runCommand(Terminal terminal) throws InterruptedException {
        checkArgument(
                Math.min(dailyCount, weeklyCount) >= 0 && Math.max(dailyCount, weeklyCount) > 0,
                "--keep-daily or --keep-weekly must be positive, and neither negative, but they are %s and %s",
                dailyCount,
                weeklyCount);
        try (Repository repository = options.openRepository();
                AdminClient admin = connection.openAdminClient()) {
            ShardMap shardMap =
                    BackupOptions.createControl(admin, connection.getTimeout()).fetchCurrentMap();
            if (shardMap.getBackup().getIsRestoring()) {
                // A restore from a repository that it cannot write has no lease.
                throw new BackupException(
                        "RESTORE_UNFINISHED",
                        "Deleted nothing, because the cluster's restore may need any backup; finish or cancel it");
            }
            String clusterId = shardMap.getClusterId();
            RestoreLeases leases = new RestoreLeases(repository);
            Set<Long> cancelledLeaseIds = leases.findCancelledLeaseIds(shardMap, terminal::printProgress);
            RetentionPolicy.Selection selection = new RetentionPolicy(dailyCount, weeklyCount)
                    .selectBackups(
                            repository,
                            clusterId,
                            BackupLineage.listOwnIds(repository, repository.readCatalog(), shardMap),
                            cancelledLeaseIds);
            if (selection.keptBackupIds().isEmpty()) {
                throw new BackupException(
                        "NOT_FOUND",
                        "%s has no backup of which cluster %s has a record".formatted(repository.store(), clusterId));
            }
            selection.checkKeptBackups(repository);
            if (!selection.unknownBackupIds().isEmpty()) {
                terminal.printProgress(
                        "Skipping the backups of which the cluster has no record: " + selection.unknownBackupIds());
            }
            if (!isDryRun) {
                leases.removeCancelledLeases(cancelledLeaseIds, shardMap);
            }
            List<String> deletedIds = selection.deletedBackupIds();
            JsonObject json = Json.convertToObject(selection);
            json.addProperty("is_dry_run", isDryRun);
            String subject = "%d of this cluster's %d backups %s"
                    .formatted(
                            deletedIds.size(),
                            deletedIds.size() + selection.keptBackupIds().size(),
                            deletedIds);
            // Also with no id, since that removes what an earlier delete has left.
            return isDryRun
                    ? CommandResult.createSuccess(json, "Would delete " + subject)
                    : BackupCommand.describeDeletion(
                            new BackupDeleter(repository).deleteBackups(deletedIds, leases::runWithoutRestore),
                            json,
                            subject);
        }
    }
}
