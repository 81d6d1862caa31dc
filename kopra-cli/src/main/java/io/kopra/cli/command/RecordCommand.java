package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.cli.campaign.RecoveryCheck;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.testkit.history.HistoryFile;
import io.kopra.testkit.history.record.Groups;
import io.kopra.testkit.history.record.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "record",
        description =
                "Load an existing cluster and record every call, for `verify history`. Recorders with one seed share their groups, so a new run needs a new seed.")
final class RecordCommand implements KopraCommand {
    @Mixin
    ConfigOption configOption = new ConfigOption();

    @Option(
            names = "--site",
            paramLabel = "SITE",
            split = ",",
            description = "Sites to act as a client of. Default: all.")
    List<String> sites = new ArrayList<>();

    @Option(names = "--output", paramLabel = "FILE", required = true, description = "The history to create.")
    Path outputFile = Path.of("");

    @Option(
            names = "--check-replicas",
            description =
                    "After the load, also require full replication and equal replicas. It needs an admin certificate.")
    boolean checksReplicas;

    @Mixin
    RecordingOptions recording = new RecordingOptions();

    @Override
    public CommandResult runCommand(Terminal terminal) throws IOException, InterruptedException {
        recording.checkValues();
        ClientConfig config = ClientConfig.loadFile(configOption.requireFile());
        Set<String> knownSites = config.seeds().keySet();
        checkArgument(knownSites.containsAll(sites), "Unknown --site in %s; the sites are %s", sites, knownSites);
        try (HistoryFile history = new HistoryFile(outputFile, recording.seed);
                Recorder recorder = new Recorder(
                        config, List.copyOf(sites.isEmpty() ? knownSites : new TreeSet<>(sites)), history)) {
            recorder.runWorkload(recording.duration, recording.operationsPerSecond, terminal::printProgress);
            if (checksReplicas) {
                try (AdminClient admin = new AdminClient(config)) {
                    RecoveryCheck.createForExistingCluster(admin, history, terminal::printProgress)
                            .awaitRecovery(recording.recoveryTimeout, Groups.GROUP_COUNT);
                }
            }
            terminal.printProgress("Reading every group");
            recorder.finishHistory(recording.recoveryTimeout, Groups.GROUP_COUNT);
        }
        return CommandResult.createSuccess(
                Map.of("history_file", outputFile.toString()),
                "Wrote %s. Check it with `kopra verify history`.".formatted(outputFile));
    }
}
