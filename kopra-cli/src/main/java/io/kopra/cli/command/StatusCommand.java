package io.kopra.cli.command;

import com.google.gson.JsonObject;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.CatchUp;
import io.kopra.cli.admin.ClusterStatus;
import io.kopra.cli.admin.NodeSummary;
import io.kopra.cli.admin.ShardMapReader;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.Json;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the nodes, the remaining fault tolerance, catch-up and queue lag.")
public final class StatusCommand implements KopraCommand {
    private static final Duration CATCH_UP_SAMPLE_INTERVAL = Duration.ofSeconds(1);

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--node-timeout",
            paramLabel = "SECONDS",
            description = "A node that does not answer in this time counts as down. Default: 2.")
    Duration nodeTimeout = ClusterStatus.DEFAULT_NODE_TIMEOUT;

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        try (AdminClient admin = connection.openAdminClient()) {
            ShardMap shardMap = ShardMapReader.fetchShardMap(admin, connection.getTimeout());
            long firstSampleNanos = System.nanoTime();
            ClusterStatus status = ClusterStatus.fetchStatus(admin, shardMap, nodeTimeout);
            CatchUp catchUp = null;
            if (status.laggingGroupCount() > 0) {
                long earlierCount = status.laggingGroupCount();
                Thread.sleep(CATCH_UP_SAMPLE_INTERVAL.minusNanos(System.nanoTime() - firstSampleNanos));
                double elapsedSeconds = (System.nanoTime() - firstSampleNanos) / 1e9;
                status = ClusterStatus.fetchStatus(admin, shardMap, nodeTimeout);
                catchUp = CatchUp.estimateCatchUp(earlierCount, status.laggingGroupCount(), elapsedSeconds);
            }
            JsonObject json = Json.convertToObject(status);
            json.add("catch_up", catchUp == null ? null : Json.convertToObject(catchUp));
            return CommandResult.createSuccess(json, formatStatus(status, catchUp));
        }
    }

    private static String formatStatus(ClusterStatus status, @Nullable CatchUp catchUp) {
        List<String> lines = new ArrayList<>();
        lines.add("Cluster %s, cluster version %d, shard map version %d"
                .formatted(status.clusterId(), status.clusterVersion(), status.shardMapVersion()));
        lines.add("Live nodes:       %d of %d, %s"
                .formatted(
                        status.liveNodeCount(),
                        status.nodeCount(),
                        status.isFullyReplicated() ? "fully replicated" : "not fully replicated"));
        lines.add("Fault tolerance:  "
                + (status.unavailableShardCount() > 0
                        ? "none; %d shards have no majority".formatted(status.unavailableShardCount())
                        : "%d more of %d sites"
                                .formatted(
                                        status.faultTolerance(), status.sites().size())));
        if (status.shardsMissingVotes() + status.shardsMissingRows() > 0) {
            lines.add("Shards:           %d lack a vote, %d lack a copy of their rows"
                    .formatted(status.shardsMissingVotes(), status.shardsMissingRows()));
        }
        if (status.pendingMoveCount() + status.copyingShardCount() + status.backfillGroupCount() > 0) {
            lines.add("Moves:            %d shards to go; copying %d shards, with the rows of %d groups left"
                    .formatted(status.pendingMoveCount(), status.copyingShardCount(), status.backfillGroupCount()));
        }
        lines.add("Lagging groups:   " + status.laggingGroupCount() + formatCatchUp(catchUp));
        lines.add("Queued messages:  "
                + (status.outboxGroupCount() == 0
                        ? "none"
                        : "in %d groups, the oldest for %d ms"
                                .formatted(status.outboxGroupCount(), status.oldestMessageAgeMs()))
                + (status.laggingGroupCount() > 0 ? " (lagging groups are not counted)" : ""));
        lines.add("Dead letters:     "
                + (status.deadLetterCount() == 0
                        ? "none"
                        : "%d in %d groups; see `kopra dead-letter list`"
                                .formatted(status.deadLetterCount(), status.deadLetterGroupCount()))
                + (status.liveNodeCount() < status.nodeCount() ? " (live nodes only)" : ""));
        lines.add("Procedures:       "
                + (status.procedureVersion() == 0 ? "none deployed" : "version " + status.procedureVersion())
                + "; see `kopra procedure list`");
        Long backupAgeSeconds = status.lastBackupAgeSeconds();
        lines.add("Last backup:      "
                + (backupAgeSeconds == null
                        ? "none recorded"
                        : "%d h %d min ago".formatted(backupAgeSeconds / 3600, backupAgeSeconds / 60 % 60)));
        lines.add("");
        lines.add(Text.formatTable(
                List.of("NODE", "SITE", "ADDRESS", "RELEASE", "STATE", "SHARDS", "LAGGING", "PROBLEMS"),
                status.nodes().stream()
                        .map(node -> List.of(
                                node.name(),
                                node.site(),
                                node.address(),
                                node.release(),
                                node.state(),
                                node.shardCount(),
                                node.laggingGroupCount(),
                                String.join("; ", node.problems())))
                        .toList()));
        if (status.isRestoring()) {
            lines.add("Problem: a restore of the cluster is unfinished, so no message is delivered. If its command has"
                    + " stopped, resume it, run it again, or run `kopra backup cancel`");
        }
        status.missingProcedures()
                .forEach((nodeName, names) -> lines.add("Problem: %s lacks procedures that other nodes have: %s"
                        .formatted(nodeName, Text.escapeText(String.join(", ", names)))));
        for (NodeSummary node : status.nodes()) {
            node.divergences()
                    .forEach(group -> lines.add("%s found different rows in group %s at position %d; repaired sites: %s"
                            .formatted(
                                    node.name(),
                                    Text.escapeText(group.groupId()),
                                    group.position(),
                                    group.repairedSites())));
        }
        return String.join("\n", lines);
    }

    private static String formatCatchUp(@Nullable CatchUp catchUp) {
        if (catchUp == null) {
            return "";
        }
        return catchUp.secondsLeft() == null
                ? ", not falling"
                : ", falling by %d a second, about %d s left"
                        .formatted(catchUp.groupsPerSecond(), catchUp.secondsLeft());
    }
}
