package io.kopra.cli.command;

import io.kopra.api.proto.DescribeReplicaRequest;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.ClusterStatus;
import io.kopra.cli.admin.GroupDescription;
import io.kopra.cli.admin.ShardMapReader;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "describe", description = "Show a group's size, load, placement and positions, and why it is slow.")
final class GroupDescribeCommand implements KopraCommand {
    private static final long MAX_MEASURED_BYTES = 64 << 20;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Parameters(paramLabel = "GROUP")
    String groupId = "";

    @Option(names = "--checksum", description = "Have each full replica checksum its rows, within --timeout.")
    boolean includesChecksum;

    @Option(names = "--exact-size", description = "Measure all rows, within --timeout. Default: stop at 64 MiB.")
    boolean measuresAllRows;

    @Override
    public CommandResult runCommand(Terminal terminal) throws InterruptedException {
        DescribeReplicaRequest request = DescribeReplicaRequest.newBuilder()
                .setGroupId(groupId)
                .setIncludesChecksum(includesChecksum)
                .setMaxMeasuredBytes(measuresAllRows ? Long.MAX_VALUE : MAX_MEASURED_BYTES)
                .build();
        try (AdminClient admin = connection.openAdminClient()) {
            ShardMap shardMap = ShardMapReader.fetchShardMap(admin, connection.getTimeout());
            GroupDescription group = GroupDescription.fetchDescription(
                    admin,
                    shardMap,
                    request,
                    includesChecksum || measuresAllRows ? connection.getTimeout() : ClusterStatus.DEFAULT_NODE_TIMEOUT);
            return CommandResult.createSuccess(group, formatDescription(group));
        }
    }

    private static String formatPosition(GroupDescription group) {
        if (group.position() == 0 && !group.isKnownEmpty()) {
            return "unknown";
        }
        return group.position() + (group.hasMajority() ? "" : " or later");
    }

    private static String formatPlacement(GroupDescription group) {
        if (group.position() == 0) {
            return group.isKnownEmpty()
                    ? "Nothing has been committed to it."
                    : "The voters that answer cannot tell whether anything has been committed to it.";
        }
        String absentLeader = group.isLeaderKnown() ? "none until the next write" : "unknown";
        return "Home: %s   Leader: %s   Full replicas: %s   Readers: %s"
                .formatted(
                        group.homeSite(),
                        Objects.requireNonNullElse(group.leaderSite(), absentLeader),
                        String.join(",", group.fullSites()),
                        String.join(",", group.readerSites()));
    }

    private static String formatUsage(GroupDescription group) {
        GroupDescription.Size size = group.size();
        String sizeText = size == null
                ? "unknown"
                : "%s%,d bytes in %,d rows"
                        .formatted(size.isLowerBound() ? "at least " : "", size.byteCount(), size.rowCount());
        String bound =
                group.replicas().stream().anyMatch(replica -> replica.commitPosition() == null) ? "at least " : "";
        return "Size: %s   Requests: %s%d/s   Conflicts: %s%d/s"
                .formatted(sizeText, bound, group.requestsPerSecond(), bound, group.conflictsPerSecond());
    }

    private static String formatDescription(GroupDescription group) {
        List<String> lines = new ArrayList<>();
        lines.add("Group %s, shard %d, position %s"
                .formatted(Text.escapeText(group.groupId()), group.shard(), formatPosition(group)));
        if (group.isDeleted()) {
            lines.add("The group is deleted. Messages to it become dead letters until its next write.");
        }
        lines.add(formatPlacement(group));
        lines.add(formatUsage(group));
        lines.add("");
        lines.add(Text.formatTable(
                List.of("SITE", "NODE", "ROLE", "COMMITTED", "ACCEPTED", "STABLE", "WAITING", "OUTBOX", "CHECKSUM"),
                group.replicas().stream()
                        .map(replica -> Arrays.<@Nullable Object>asList(
                                replica.site(),
                                replica.node(),
                                replica.role(),
                                replica.commitPosition(),
                                replica.lastPosition(),
                                replica.stablePosition(),
                                replica.waitingRequestCount(),
                                replica.outboxMessageCount(),
                                replica.checksum()))
                        .toList()));
        group.problems().forEach(problem -> lines.add("Problem: " + Text.escapeText(problem)));
        return String.join("\n", lines);
    }
}
