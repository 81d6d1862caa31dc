package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.admin.ShardMapReader;
import io.kopra.cli.backup.BackupCreator;
import io.kopra.cli.backup.BackupFile;
import io.kopra.cli.backup.BackupRestorer;
import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.ExitStatus;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = "Back up and restore groups while the cluster runs.",
        subcommands = {BackupCommand.Create.class, BackupCommand.Verify.class, BackupCommand.Restore.class})
public final class BackupCommand {
    private BackupCommand() {}

    private static CommandResult verifyFile(Path file, Terminal terminal) throws IOException {
        BackupFile.Summary summary = new BackupFile(file, terminal::printProgress).getSummary();
        return CommandResult.createSuccess(
                summary,
                Text.escapeText("%s is intact: %,d groups and %,d rows of cluster %s, from %s"
                        .formatted(
                                file,
                                summary.groupCount(),
                                summary.rowCount(),
                                summary.clusterId(),
                                summary.createdAt())));
    }

    @Command(name = "create", description = "Copy every group, or one, to a new file. Each is copied at one position.")
    static final class Create implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Parameters(index = "0", paramLabel = "FILE")
        Path file = Path.of("");

        @Option(names = "--group", paramLabel = "GROUP", description = "Copy only this group.")
        @Nullable
        String groupId;

        @Override
        public CommandResult runCommand(Terminal terminal) throws IOException, InterruptedException {
            try (KopraClient client = new KopraClient(connection.loadConfig());
                    AdminClient admin = connection.openAdminClient()) {
                BackupCreator creator =
                        new BackupCreator(client, admin, connection.getTimeout(), terminal::printProgress);
                if (groupId == null) {
                    creator.copyCluster(file);
                } else {
                    creator.copyGroup(file, groupId);
                }
            }
            return verifyFile(file, terminal);
        }
    }

    @Command(name = "verify", description = "Check every checksum and record of a backup, without a cluster.")
    static final class Verify implements KopraCommand {
        @Parameters(index = "0", paramLabel = "FILE")
        Path file = Path.of("");

        @Override
        public CommandResult runCommand(Terminal terminal) throws IOException {
            return verifyFile(file, terminal);
        }
    }

    @Command(name = "restore", description = "Verify a backup, then replace the rows of one or all of its groups.")
    static final class Restore implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Parameters(index = "0", paramLabel = "FILE")
        Path file = Path.of("");

        @Option(names = "--group", paramLabel = "GROUP", description = "Restore this group.")
        @Nullable
        String groupId;

        @Option(
                names = "--target-group",
                paramLabel = "GROUP",
                description = "With --group: restore into this group instead.")
        @Nullable
        String targetGroupId;

        @Option(names = "--all", description = "Restore every group of the backup.")
        boolean restoresAll;

        @Option(names = "--resume", paramLabel = "RUN", description = "Continue the run that printed this id.")
        @Nullable
        String resumedRunId;

        @Override
        public CommandResult runCommand(Terminal terminal) throws IOException, InterruptedException {
            checkArgument(restoresAll == (groupId == null), "Pass either --group GROUP or --all");
            checkArgument(targetGroupId == null || groupId != null, "--target-group needs --group");
            checkArgument(
                    resumedRunId == null || resumedRunId.matches("[0-9a-fA-F]{16}"),
                    "--resume must be 16 hexadecimal digits, but is '%s'",
                    resumedRunId);
            long runId = resumedRunId == null
                    ? UUID.randomUUID().getLeastSignificantBits()
                    : HexFormat.fromHexDigitsToLong(resumedRunId);
            try (KopraClient client = new KopraClient(connection.loadConfig());
                    AdminClient admin = connection.openAdminClient()) {
                BackupFile backup = new BackupFile(file, terminal::printProgress);
                BackupRestorer restorer = new BackupRestorer(backup, client, connection.getTimeout(), runId);
                terminal.printProgress("If this run stops, continue it with --resume %016x".formatted(runId));
                ShardMap shardMap = ShardMapReader.fetchShardMap(admin, connection.getTimeout());
                return groupId == null
                        ? restoreCluster(restorer, shardMap, admin)
                        : restoreGroup(restorer, shardMap, groupId);
            } catch (KopraException exception) {
                if (exception.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
                    throw exception;
                }
                return CommandResult.createFailure(
                        ExitStatus.OUTCOME_UNKNOWN, CommandError.fromRequestError(exception.getError()));
            }
        }

        private CommandResult restoreGroup(BackupRestorer restorer, ShardMap shardMap, String sourceGroupId)
                throws IOException {
            String target = Objects.requireNonNullElse(targetGroupId, sourceGroupId);
            long position = restorer.restoreGroup(sourceGroupId, target, shardMap);
            return CommandResult.createSuccess(
                    Map.of("group_id", target, "position", position),
                    "Restored %s at position %d".formatted(Text.escapeText(target), position));
        }

        private CommandResult restoreCluster(BackupRestorer restorer, ShardMap shardMap, AdminClient admin)
                throws IOException, InterruptedException {
            BackupRestorer.ClusterResult result =
                    restorer.restoreCluster(shardMap, new MembershipAdmin(admin, connection.getTimeout()));
            return CommandResult.createSuccess(
                    result,
                    "Restored %,d groups, and queued %,d undelivered messages again"
                            .formatted(result.groupCount(), result.resentMessageCount()));
        }
    }
}
