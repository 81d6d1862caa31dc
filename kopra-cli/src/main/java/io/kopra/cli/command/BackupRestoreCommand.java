package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.gson.JsonObject;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Timer;
import io.kopra.backup.BackupRestorer;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.RestoreRunIds;
import io.kopra.backup.RestoredRevocations;
import io.kopra.backup.TaskRunner;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.BackupLineage;
import io.kopra.backup.repository.LatestBackups;
import io.kopra.backup.repository.Repository;
import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.ExitStatus;
import io.kopra.cli.framework.Json;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Return one group, or the whole cluster, to a backup.")
final class BackupRestoreCommand implements KopraCommand {
    private static final int DEFAULT_NODE_MEGABYTES_PER_SECOND = 100;

    @Mixin
    BackupOptions options = new BackupOptions();

    @Option(names = "--backup", paramLabel = "ID", description = "Default: the latest finished backup of this cluster.")
    @Nullable
    String backupId;

    @Option(names = "--group", paramLabel = "GROUP", description = "Restore this group.")
    @Nullable
    String groupId;

    @Option(
            names = "--target-group",
            paramLabel = "GROUP",
            description = "With --group: restore into this group instead.")
    @Nullable
    String targetGroupId;

    @Option(names = "--all", description = "Verify the backup, then restore every group and its queues.")
    boolean restoresAll;

    @Option(
            names = "--other-groups",
            paramLabel = "check|keep|delete",
            description = "With --all: what happens to groups that are not in the backup. Default: check, which keeps"
                    + " them, but refuses to restore if one has sent or received messages.")
    BackupRestorer.OtherGroups otherGroups = BackupRestorer.OtherGroups.CHECK;

    @Option(
            names = "--resume",
            paramLabel = "RUN",
            description = "Continue the run that printed this id, with its backup. Repeat its --all, --other-groups,"
                    + " --group and --target-group.")
    @Nullable
    String resumedRunId;

    @Override
    public CommandResult runCommand(Terminal terminal) throws IOException, InterruptedException {
        checkArgument(restoresAll == (groupId == null), "Pass either --group GROUP or --all");
        checkArgument(targetGroupId == null || groupId != null, "--target-group needs --group");
        checkArgument(restoresAll || otherGroups == BackupRestorer.OtherGroups.CHECK, "--other-groups needs --all");
        checkArgument(
                resumedRunId == null || resumedRunId.matches("[0-9a-fA-F]{16}"),
                "--resume must be 16 hexadecimal digits, but is '%s'",
                resumedRunId);
        try (KopraClient client = new KopraClient(options.connection.loadConfig());
                AdminClient admin = options.connection.openAdminClient();
                Repository repository = options.openRepository(id -> restoresAll || id.equals(groupId), terminal)) {
            ClusterControl control = BackupOptions.createControl(admin, options.connection.getTimeout());
            List<String> scope = new ArrayList<>(listScopeArguments());
            String clusterId = control.getShardMap().getClusterId();
            scope.add("in cluster " + clusterId);
            Backup backup;
            long runId;
            if (resumedRunId == null) {
                backup = backupId == null && options.file == null
                        ? openLatestBackup(repository, control)
                        : repository.openBackup(backupId);
                runId = RestoreRunIds.generateRunId(backup, scope);
            } else {
                runId = HexFormat.fromHexDigitsToLong(resumedRunId);
                backup = RestoreRunIds.openRunBackup(repository, runId, backupId, scope);
            }
            if (restoresAll) {
                RestoredKeyCheck.checkKeysAreUnused(
                        RestoredRevocations.listMissingKeys(control.fetchCurrentMap(), backup.getManifest()),
                        options.connection,
                        admin,
                        control.getShardMap());
            }
            TaskRunner runner = restoresAll
                    ? options.createClusterRunner(
                            repository, client, control, DEFAULT_NODE_MEGABYTES_PER_SECOND, terminal)
                    : options.createLocalRunner(repository, () -> client);
            BackupRestorer restorer = new BackupRestorer(control, client, backup, runner, terminal::printProgress);
            terminal.printProgress(
                    "Restoring %s. If this run stops, keep its options and continue it with --resume %016x"
                            .formatted(describeBackup(backup), runId));
            if (groupId == null) {
                BackupRestorer.ClusterResult result = protectBackup(
                        repository, backup, control, terminal, () -> restorer.restoreCluster(runId, otherGroups));
                return createResult(
                        backup,
                        runId,
                        result,
                        "Restored %,d groups, emptied %,d others, and queued %,d undelivered messages again"
                                        .formatted(
                                                result.groupCount(),
                                                result.deletedGroupCount(),
                                                result.resentMessageCount())
                                + describeUnbuiltIndexes(result.unbuiltIndexes()));
            }
            String target = Objects.requireNonNullElse(targetGroupId, groupId);
            String source = groupId;
            BackupRestorer.GroupResult result = protectBackup(
                    repository, backup, control, terminal, () -> restorer.restoreGroup(runId, source, target));
            boolean hasTimers =
                    client.listTimers(target, KeyRanges.ALL_KEYS, options.connection.getTimeout()).timers().stream()
                            .anyMatch(Timer::getIsSuspended);
            return createResult(
                    backup,
                    runId,
                    Map.of(
                            "group_id",
                            target,
                            "position",
                            result.position(),
                            "has_suspended_timers",
                            hasTimers,
                            "unbuilt_indexes",
                            result.unbuiltIndexes()),
                    "Restored %s at position %d".formatted(Text.escapeText(target), result.position())
                            + describeUnbuiltIndexes(result.unbuiltIndexes())
                            + (hasTimers
                                    ? ". Its timers are suspended; see `kopra timer list` and `kopra timer resume-all`"
                                    : ""));
        } catch (KopraException exception) {
            if (exception.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
                throw exception;
            }
            return CommandResult.createFailure(
                    ExitStatus.OUTCOME_UNKNOWN, CommandError.fromRequestError(exception.getError()));
        }
    }

    private static String describeUnbuiltIndexes(List<String> names) {
        return names.isEmpty()
                ? ""
                : ". Restored rows can be missing from these global indexes until their build job has run: "
                        + Text.escapeText(String.join(", ", names));
    }

    private <T> T protectBackup(
            Repository repository, Backup backup, ClusterControl control, Terminal terminal, Supplier<T> restore) {
        String clusterId = control.getShardMap().getClusterId();
        List<String> scope = groupId == null
                ? List.of(clusterId)
                : List.of(clusterId, groupId, Objects.requireNonNullElse(targetGroupId, groupId));
        return options.file != null
                ? restore.get()
                : control.callWithRestoreLease(
                        repository, backup.getManifest().getBackupId(), scope, terminal::printProgress, restore);
    }

    /** Takes no earlier backup in place of an unknown one, which is the right one if the cluster's disks were rolled back. */
    private static Backup openLatestBackup(Repository repository, ClusterControl control) {
        Backup backup = new LatestBackups(repository)
                .openClusterBackup(control.getShardMap().getClusterId());
        String latestId = backup.getManifest().getBackupId();
        checkArgument(
                BackupLineage.listOwnIds(repository, repository.readCatalog(), control.fetchCurrentMap())
                        .contains(latestId),
                "The cluster has no record of the latest backup, %s, which may be of a disk copy or a lost history. Pass --backup ID",
                latestId);
        return backup;
    }

    /** Includes the defaults, so that equivalent command lines are equal. */
    private List<String> listScopeArguments() {
        return groupId == null
                ? List.of("--all", "--other-groups", otherGroups.name().toLowerCase(Locale.ROOT))
                : List.of("--group", groupId, "--target-group", Objects.requireNonNullElse(targetGroupId, groupId));
    }

    private CommandResult createResult(Backup backup, long runId, Object details, String text) {
        JsonObject json = Json.convertToObject(details);
        json.addProperty("backup_id", backup.getManifest().getBackupId());
        json.addProperty("source_cluster_id", backup.getManifest().getClusterId());
        json.addProperty("created_at", formatCreationTime(backup));
        json.addProperty("run_id", HexFormat.of().toHexDigits(runId));
        json.addProperty("is_resumed", resumedRunId != null);
        return CommandResult.createSuccess(
                json,
                "%s. The %srun used %s"
                        .formatted(text, resumedRunId == null ? "" : "resumed ", describeBackup(backup)));
    }

    private static String describeBackup(Backup backup) {
        return "backup %s of cluster %s, from %s"
                .formatted(
                        Text.escapeText(backup.getManifest().getBackupId()),
                        Text.escapeText(backup.getManifest().getClusterId()),
                        formatCreationTime(backup));
    }

    private static String formatCreationTime(Backup backup) {
        return Instant.ofEpochMilli(backup.getManifest().getCreatedMillis()).toString();
    }
}
