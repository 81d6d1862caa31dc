package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.backup.BackupRestorer;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.TaskRunner;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.Repository;
import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.ExitStatus;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Return one group, or the whole cluster, to a backup.")
final class BackupRestoreCommand implements KopraCommand {
    private static final int DEFAULT_NODE_MEGABYTES_PER_SECOND = 100;

    @Mixin
    BackupOptions options = new BackupOptions();

    @Option(names = "--backup", paramLabel = "ID", description = "Default: the latest finished backup.")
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

    @Option(names = "--resume", paramLabel = "RUN", description = "Continue the run that printed this id.")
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
        long runId = resumedRunId == null
                ? UUID.randomUUID().getLeastSignificantBits()
                : HexFormat.fromHexDigitsToLong(resumedRunId);
        try (KopraClient client = new KopraClient(options.connection.loadConfig());
                AdminClient admin = options.connection.openAdminClient();
                Repository repository = options.openRepository(id -> restoresAll || id.equals(groupId), terminal)) {
            Backup backup = repository.openBackup(backupId);
            ClusterControl control = BackupOptions.createControl(admin, options.connection.getTimeout());
            TaskRunner runner = restoresAll
                    ? options.createClusterRunner(
                            repository, client, control, DEFAULT_NODE_MEGABYTES_PER_SECOND, terminal)
                    : options.createLocalRunner(repository, () -> client);
            BackupRestorer restorer = new BackupRestorer(control, client, backup, runner, terminal::printProgress);
            terminal.printProgress("If this run stops, continue it with --resume %016x".formatted(runId));
            if (groupId == null) {
                return describeResult(restorer.restoreCluster(runId, otherGroups));
            }
            String target = Objects.requireNonNullElse(targetGroupId, groupId);
            long position = restorer.restoreGroup(runId, groupId, target);
            return CommandResult.createSuccess(
                    Map.of("group_id", target, "position", position),
                    "Restored %s at position %d".formatted(Text.escapeText(target), position));
        } catch (KopraException exception) {
            if (exception.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
                throw exception;
            }
            return CommandResult.createFailure(
                    ExitStatus.OUTCOME_UNKNOWN, CommandError.fromRequestError(exception.getError()));
        }
    }

    private static CommandResult describeResult(BackupRestorer.ClusterResult result) {
        return CommandResult.createSuccess(
                result,
                "Restored %,d groups, emptied %,d others, and queued %,d undelivered messages again"
                        .formatted(result.groupCount(), result.deletedGroupCount(), result.resentMessageCount()));
    }
}
