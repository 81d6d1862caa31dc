package io.kopra.cli.command;

import io.kopra.api.Shards;
import io.kopra.cli.admin.ClusterInitializer;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import java.nio.file.Path;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = {
            "Create a cluster from started, empty nodes.",
            "The seeds of --config must list every node. Repeating the command is safe."
        })
public final class InitCommand implements KopraCommand {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--witness-only",
            paramLabel = "SITE",
            split = ",",
            description = "Sites that vote but hold no rows.")
    Set<String> witnessOnlySites = Set.of();

    @Option(names = "--shards", paramLabel = "N", description = "Fixed for the cluster's life. Default: 4096.")
    int shardCount = Shards.DEFAULT_SHARD_COUNT;

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        ClientConfig config = connection.loadConfig();
        var layout = new ClusterInitializer.Layout(config.seeds(), witnessOnlySites, shardCount);
        Path progressFile = Path.of(connection.configOption.requireFile() + ".init.json");
        try (AdminClient admin = new AdminClient(config)) {
            ClusterInitializer.Result result =
                    new ClusterInitializer(admin, layout, progressFile, connection.getTimeout()).initializeCluster();
            return CommandResult.createSuccess(
                    result,
                    result.initializedNodeCount() == 0
                            ? "Cluster %s is already initialized; nothing was changed".formatted(result.clusterId())
                            : "Initialized cluster %s with %d nodes".formatted(result.clusterId(), result.nodeCount()));
        }
    }
}
