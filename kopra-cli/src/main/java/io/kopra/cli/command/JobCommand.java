package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.backup.ClusterControl;
import io.kopra.cli.admin.ShardMapReader;
import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.ExitStatus;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.cli.job.JobRunner;
import io.kopra.cli.job.JobStore;
import io.kopra.cli.job.JobStore.Progress;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "job",
        description = "Run a procedure once on every group with a prefix.",
        subcommands = {
            JobCommand.RunJob.class,
            JobCommand.ShowStatus.class,
            JobCommand.ListJobs.class,
            JobCommand.DeleteJob.class
        })
public final class JobCommand {
    private static String formatJobs(List<Progress> jobs) {
        return Text.formatTable(
                List.of("JOB", "PROCEDURE", "GROUP PREFIX", "SHARDS", "FINISHED GROUPS", "FAILED GROUPS"),
                jobs.stream()
                        .map(progress -> List.of(
                                progress.job().name(),
                                progress.job().task().procedure(),
                                progress.job().task().groupPrefix(),
                                progress.visitedShardCount() + " of "
                                        + progress.job().shardCount(),
                                progress.finishedGroupCount(),
                                progress.failures().size()))
                        .toList());
    }

    private static CommandResult describeJob(Progress progress) {
        String text = formatJobs(List.of(progress));
        if (!progress.failures().isEmpty()) {
            text += "\n\n"
                    + Text.formatTable(
                            List.of("GROUP", "ERROR"),
                            progress.failures().entrySet().stream()
                                    .map(failure -> List.of(failure.getKey(), failure.getValue()))
                                    .toList());
        }
        return CommandResult.createSuccess(progress, text);
    }

    /** Opens the jobs' group. */
    abstract static class StoreCommand implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        abstract CommandResult runWithStore(JobStore store, Terminal terminal) throws Exception;

        @Override
        public final CommandResult runCommand(Terminal terminal) throws Exception {
            try (KopraClient client = new KopraClient(connection.loadConfig())) {
                return runWithStore(new JobStore(client, connection.getTimeout()), terminal);
            }
        }
    }

    @Command(
            name = "run",
            description = "Run a job until it ends. Repeat the command to resume it, or to retry its failed groups.")
    static final class RunJob extends StoreCommand {
        @Mixin
        DataEncoding encoding = new DataEncoding();

        @Parameters(index = "0", paramLabel = "NAME")
        String name = "";

        @Option(names = "--procedure", required = true, paramLabel = "PROCEDURE")
        String procedure = "";

        @Option(names = "--argument", paramLabel = "ARGUMENT", description = "The argument of each call.")
        String argument = "";

        @Option(
                names = "--group-prefix",
                required = true,
                paramLabel = "PREFIX",
                description = "The groups whose ids start with this.")
        String groupPrefix = "";

        @Option(names = "--rate", paramLabel = "PER_SECOND", description = "Calls. Default: ${DEFAULT-VALUE}.")
        double callsPerSecond = 1_000;

        @Override
        CommandResult runWithStore(JobStore store, Terminal terminal) throws Exception {
            checkArgument(!name.isEmpty() && !procedure.isEmpty(), "NAME and --procedure must not be empty");
            checkArgument(callsPerSecond > 0, "--rate must be positive, but is %s", callsPerSecond);
            JobStore.Task task =
                    new JobStore.Task(procedure, DataEncoding.formatHex(encoding.parseBytes(argument)), groupPrefix);
            Map<String, String> errors;
            try (AdminClient admin = connection.openAdminClient()) {
                ClusterControl control = new ClusterControl(
                        admin, ShardMapReader.fetchShardMap(admin, store.timeout()), store.timeout());
                errors = new JobRunner(store, control).runJob(name, task, callsPerSecond, terminal::printProgress);
            }
            Progress progress = store.readProgress(name).replaceErrors(errors);
            return progress.isFinished()
                    ? describeJob(progress)
                    : describeJob(progress)
                            .withError(
                                    ExitStatus.FAILURE,
                                    new CommandError(
                                            "JOB_FAILED",
                                            "%,d groups have failed; remove the cause, and repeat the command"
                                                    .formatted(
                                                            progress.failures().size())));
        }
    }

    @Command(name = "status", description = "Show a job's progress and its failed groups.")
    static final class ShowStatus extends StoreCommand {
        @Parameters(index = "0", paramLabel = "NAME")
        String name = "";

        @Override
        CommandResult runWithStore(JobStore store, Terminal terminal) {
            return describeJob(store.readProgress(name));
        }
    }

    @Command(name = "list", description = "Show every job's progress.")
    static final class ListJobs extends StoreCommand {
        @Override
        CommandResult runWithStore(JobStore store, Terminal terminal) {
            List<Progress> jobs = store.listJobs();
            return CommandResult.createSuccess(Map.of("jobs", jobs), formatJobs(jobs));
        }
    }

    @Command(name = "delete", description = "Forget a job. A new one with its name calls every group again.")
    static final class DeleteJob extends StoreCommand {
        @Parameters(index = "0", paramLabel = "NAME")
        String name = "";

        @Override
        CommandResult runWithStore(JobStore store, Terminal terminal) {
            store.deleteJob(name);
            return CommandResult.createSuccess(Map.of("deleted_job", name), "Deleted job " + Text.escapeText(name));
        }
    }
}
