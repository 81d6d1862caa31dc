package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.gson.JsonObject;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.BackupState;
import io.kopra.backup.BackupCreator;
import io.kopra.backup.BackupVerifier;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.StagedRestores;
import io.kopra.backup.TaskRunner;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.BackupDeleter;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.repository.RestoreLeases;
import io.kopra.backup.storage.ZipStore;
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
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description = "Back up and restore groups while the cluster runs.",
        subcommands = {
            BackupCommand.Create.class,
            BackupCommand.Verify.class,
            BackupRestoreCommand.class,
            BackupCommand.ListBackups.class,
            BackupCommand.Delete.class,
            BackupPruneCommand.class,
            BackupCommand.Cancel.class
        })
public final class BackupCommand {
    private BackupCommand() {}

    /** {@code sizeBytes} counts the compressed chunks, and {@code writtenBytes} those that no earlier backup has.
     * {@code createdAt} is the time of the cut. */
    private record Summary(
            String backupId,
            String clusterId,
            String createdAt,
            boolean isFinished,
            boolean isConsistentCut,
            long groupCount,
            long rowCount,
            long uncompressedBytes,
            long sizeBytes,
            long writtenBytes) {
        Summary(BackupManifest manifest, boolean isFinished) {
            this(
                    manifest.getBackupId(),
                    manifest.getClusterId(),
                    Instant.ofEpochMilli(manifest.getCreatedMillis()).toString(),
                    isFinished,
                    manifest.getCutEpoch() != 0,
                    manifest.getGroupCount(),
                    manifest.getRowCount(),
                    manifest.getUncompressedBytes(),
                    manifest.getTotalBytes(),
                    manifest.getWrittenBytes());
        }

        String formatText() {
            String contents = "%,d groups and %,d rows in %,d bytes, %,d of them new"
                    .formatted(groupCount, rowCount, sizeBytes, writtenBytes);
            return Text.escapeText("Backup %s of cluster %s, from %s: %s"
                    .formatted(backupId, clusterId, createdAt, isFinished ? contents : "unfinished"));
        }
    }

    private static CommandResult verifyBackup(Backup backup, BackupOptions options, Terminal terminal) {
        TaskRunner runner = options.createLocalRunner(backup.getRepository(), () -> {
            throw new IllegalStateException("Verification needs no cluster");
        });
        BackupVerifier.verifyBackup(backup, runner, terminal::printProgress);
        Summary summary = new Summary(backup.getManifest(), true);
        return CommandResult.createSuccess(summary, summary.formatText() + ". It is intact");
    }

    /** Returns a failure if the repository keeps data of the deleted backups, which {@code subject} names. */
    static CommandResult describeDeletion(BackupDeleter.Result deletion, Object details, String subject) {
        JsonObject json = Json.convertToObject(details);
        json.asMap().putAll(Json.convertToObject(deletion).asMap());
        CommandResult result = CommandResult.createSuccess(
                json, "Deleted %s and %,d packs".formatted(subject, deletion.deletedPackCount()));
        String reason = deletion.keptPacksReason();
        return reason == null
                ? result
                : result.withError(
                        ExitStatus.FAILURE,
                        new CommandError(
                                "DATA_RETAINED",
                                "Deleted data stays in the repository until a later delete removes it. " + reason));
    }

    @Command(
            name = "create",
            description =
                    "Copy a consistent cut of the cluster, or one group. A repository gets only the changed groups.")
    static final class Create implements KopraCommand {
        @Mixin
        BackupOptions options = new BackupOptions();

        @Option(names = "--group", paramLabel = "GROUP", description = "With FILE: copy only this group.")
        @Nullable
        String groupId;

        @Option(names = "--full", description = "With --repository: copy unchanged groups too.")
        boolean isFull;

        @Option(
                names = "--sample-packs",
                description =
                        "With --repository: read only a 32nd of the reused packs. Up to 31 backups can then inherit a damaged one.")
        boolean samplesPacks;

        @Option(
                names = "--new-repository",
                description =
                        "With --repository: start anew in a directory that has lost the cluster's earlier backups.")
        boolean isNewRepository;

        @Override
        public CommandResult runCommand(Terminal terminal) throws IOException, InterruptedException {
            options.checkOptions();
            checkArgument(
                    groupId == null || options.file != null, "--group needs FILE; a repository holds whole clusters");
            try (KopraClient client = new KopraClient(options.connection.loadConfig());
                    AdminClient admin = options.connection.openAdminClient();
                    Repository repository = options.file == null
                            ? options.repository.openRepository()
                            : new Repository(ZipStore.createFile(options.file))) {
                ClusterControl control = BackupOptions.createControl(admin, options.connection.getTimeout());
                TaskRunner runner = options.createClusterRunner(repository, client, control, 0, terminal);
                BackupCreator creator = new BackupCreator(control, repository, runner, terminal::printProgress);
                if (repository.store() instanceof ZipStore file) {
                    Supplier<CommandResult> finishFile = () -> {
                        try {
                            file.finishFile();
                        } catch (IOException exception) {
                            throw new UncheckedIOException(exception);
                        }
                        return verifyBackup(repository.openBackup(null), options, terminal);
                    };
                    if (groupId == null) {
                        return creator.copyClusterToFile(finishFile);
                    }
                    var _ = creator.copyGroup(groupId);
                    return finishFile.get();
                }
                if (!isNewRepository) {
                    creator.checkRepositoryIsPresent();
                }
                BackupCreator.Mode incrementalMode =
                        samplesPacks ? BackupCreator.Mode.SAMPLED : BackupCreator.Mode.INCREMENTAL;
                Summary summary =
                        new Summary(creator.copyCluster(isFull ? BackupCreator.Mode.FULL : incrementalMode), true);
                return CommandResult.createSuccess(summary, summary.formatText());
            }
        }
    }

    @Command(name = "verify", description = "Check every checksum and record of a backup, without a cluster.")
    static final class Verify implements KopraCommand {
        @Mixin
        BackupOptions options = new BackupOptions();

        @Option(
                names = "--backup",
                paramLabel = "ID",
                description = "Default: the latest finished backup, unless several clusters share the repository.")
        @Nullable
        String backupId;

        @Override
        public CommandResult runCommand(Terminal terminal) throws IOException {
            try (Repository repository = options.openRepository(_ -> true, terminal)) {
                return verifyBackup(repository.openBackup(backupId), options, terminal);
            }
        }
    }

    @Command(name = "list", description = "List the backups of a repository, oldest first.")
    static final class ListBackups implements KopraCommand {
        @Mixin
        RepositoryOptions options = new RepositoryOptions();

        @Override
        public CommandResult runCommand(Terminal terminal) {
            try (Repository repository = options.openRepository()) {
                Repository.Catalog catalog = repository.readCatalog();
                List<Summary> summaries = new ArrayList<>();
                List<String> damagedIds = new ArrayList<>();
                List<String> lines = new ArrayList<>();
                for (String backupId : catalog.ids()) {
                    BackupManifest manifest = repository.findIntactManifest(catalog, backupId);
                    if (manifest != null) {
                        summaries.add(
                                new Summary(manifest, catalog.finishedIds().contains(backupId)));
                        lines.add(summaries.getLast().formatText());
                    } else if (repository.readCatalog().ids().contains(backupId)) {
                        damagedIds.add(backupId);
                        lines.add("Backup %s: its manifest is damaged, unreadable, or of a later release"
                                .formatted(backupId));
                    }
                }
                return CommandResult.createSuccess(
                        Map.of("backups", summaries, "unreadable_backup_ids", damagedIds),
                        lines.isEmpty()
                                ? Text.escapeText(repository.store() + " has no backup")
                                : String.join("\n", lines));
            }
        }
    }

    @Command(
            name = "delete",
            description = "Delete a backup from a repository, and the data that no other backup uses.")
    static final class Delete implements KopraCommand {
        @Mixin
        RepositoryOptions options = new RepositoryOptions();

        @Option(names = "--backup", paramLabel = "ID", required = true)
        String backupId = "";

        @Override
        public CommandResult runCommand(Terminal terminal) {
            try (Repository repository = options.openRepository()) {
                RestoreLeases leases = new RestoreLeases(repository);
                leases.removeStoppedLeases(backupId, terminal::printProgress);
                return describeDeletion(
                        new BackupDeleter(repository).deleteBackups(List.of(backupId), leases::runWithoutRestore),
                        Map.of("backup_id", backupId),
                        "backup " + backupId);
            }
        }
    }

    @Command(
            name = "cancel",
            description =
                    "End the cluster's unfinished backup or restore. Groups that are already restored stay restored.")
    static final class Cancel implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Override
        public CommandResult runCommand(Terminal terminal) throws InterruptedException {
            try (KopraClient client = new KopraClient(connection.loadConfig());
                    AdminClient admin = connection.openAdminClient()) {
                ClusterControl control = BackupOptions.createControl(admin, connection.getTimeout());
                BackupState cancelled = BackupCreator.cancelRuns(control, client, terminal::printProgress);
                boolean hadBackup = cancelled.getCutEpoch() != 0;
                int discardedCount = new StagedRestores(control).discardStagedRows(client);
                String text = hadBackup ? "Cancelled the backup" : "No backup or restore of the cluster was running";
                if (cancelled.getIsRestoring()) {
                    text = "Cancelled the restore. Only some groups may be restored";
                }
                return CommandResult.createSuccess(
                        Map.of(
                                "cancelled_backup",
                                hadBackup,
                                "cancelled_restore",
                                cancelled.getIsRestoring(),
                                "discarded_group_count",
                                discardedCount),
                        discardedCount == 0
                                ? text
                                : "%s. Deleted the staged rows of %,d groups".formatted(text, discardedCount));
            }
        }
    }
}
