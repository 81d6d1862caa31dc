package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.gson.JsonObject;
import io.kopra.cli.campaign.Campaign;
import io.kopra.cli.campaign.LeaderKills;
import io.kopra.cli.cluster.ClusterOptions;
import io.kopra.cli.cluster.OwnedCluster;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.Json;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.testkit.history.HistoryFile;
import io.kopra.testkit.history.check.HistoryChecker;
import io.kopra.testkit.history.check.HistoryReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "faults",
        description = "Start a local cluster, inject faults under load, and check what its clients saw.")
final class FaultsCommand implements KopraCommand {
    private static final int NODE_MEMORY_MIB = 768;

    @Mixin
    RecordingOptions recording = new RecordingOptions();

    @Option(names = "--sites", paramLabel = "N", description = "3 or 5. Default: ${DEFAULT-VALUE}.")
    int siteCount = 5;

    @Option(names = "--nodes-per-site", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int nodesPerSite = 1;

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description =
                    "A new directory for the cluster, its logs and the history. Default: a temporary one, which is kept only after a failure.")
    @Nullable
    Path directory;

    @Option(
            names = "--half-accepted",
            paramLabel = "N",
            description =
                    "Instead of the usual faults and --duration, kill leaders until N positions have been left half-accepted. They must be resolved within 30 s of the last kill.")
    @Nullable
    Long halfAcceptedCount;

    private LeaderKills.@Nullable Summary killSummary;

    @Override
    public CommandResult runCommand(Terminal terminal) throws IOException, InterruptedException {
        recording.checkValues();
        checkArgument(siteCount == 3 || siteCount == 5, "--sites must be 3 or 5, but is %s", siteCount);
        checkArgument(directory == null || !Files.exists(directory), "--directory %s already exists", directory);
        checkArgument(
                halfAcceptedCount == null || halfAcceptedCount > 0,
                "--half-accepted must be positive, but is %s",
                halfAcceptedCount);
        Path root = directory == null ? Files.createTempDirectory("kopra-faults-") : directory;
        boolean isKept = directory != null;
        try {
            HistoryReport report = runCampaign(root, terminal);
            isKept |= report.violationCount() > 0;
            return addKillSummary(HistoryCommand.describeReport(report));
        } catch (IOException | IllegalStateException e) {
            isKept = true;
            throw e;
        } finally {
            if (isKept) {
                terminal.printProgress("The history and the nodes' logs are in " + root);
            } else {
                MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    private CommandResult addKillSummary(CommandResult result) {
        if (killSummary == null) {
            return result;
        }
        JsonObject json = result.json().deepCopy();
        json.add("leader_kills", Json.convertToObject(killSummary));
        String text =
                "%,d kills left %,d positions half-accepted. New leaders adopted %,d entries. All were resolved %.1f s after the last kill.%n"
                        .formatted(
                                killSummary.killCount(),
                                killSummary.halfAcceptedCount(),
                                killSummary.adoptedCount(),
                                killSummary.resolutionSeconds());
        return new CommandResult(result.exitStatus(), json, text + result.text(), result.error());
    }

    private HistoryReport runCampaign(Path root, Terminal terminal) throws IOException, InterruptedException {
        ClusterOptions options = new ClusterOptions();
        options.trustsLocalClocks = true;
        options.siteCount = siteCount;
        options.nodesPerSite = nodesPerSite;
        options.nodeMemoryMib = NODE_MEMORY_MIB;
        options.roundTripMillis = Campaign.drawRoundTrips(recording.seed, siteCount);
        // Nodes restart too often for the optimizing compiler to repay its CPU time.
        options.javaOptions = List.of("-XX:TieredStopAtLevel=1");
        terminal.printProgress(
                "Starting a cluster in %s, with the round trips %s".formatted(root, options.roundTripMillis));
        Path historyFile = root.resolve("history.jsonl");
        try (OwnedCluster owner = OwnedCluster.startCluster(root, options);
                HistoryFile history = new HistoryFile(historyFile, recording.seed)) {
            if (halfAcceptedCount == null) {
                new Campaign(owner.getCluster(), history, terminal::printProgress)
                        .runCampaign(recording.duration, recording.operationsPerSecond, recording.recoveryTimeout);
            } else {
                killSummary = new LeaderKills(owner.getCluster(), history, terminal::printProgress)
                        .runKills(halfAcceptedCount, recording.operationsPerSecond, recording.recoveryTimeout);
            }
        }
        return HistoryChecker.checkFiles(List.of(historyFile));
    }
}
