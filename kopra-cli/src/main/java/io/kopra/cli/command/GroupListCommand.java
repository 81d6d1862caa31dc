package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.api.Shards;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.ClusterStatus;
import io.kopra.cli.admin.NodeSummary;
import io.kopra.cli.admin.ShardMapReader;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List the groups. It needs a majority of every shard's voters.")
final class GroupListCommand implements KopraCommand {
    private static final int PAGE_SIZE = 1_000;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only ids that start with this.")
    String prefix = "";

    @Option(names = "--limit", paramLabel = "N", description = "Stop after N groups. Default: ${DEFAULT-VALUE}.")
    int maxGroupCount = 100_000;

    private final TreeSet<String> groupIds = new TreeSet<>();

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        checkArgument(maxGroupCount > 0, "--limit must be positive, but is %s", maxGroupCount);
        try (AdminClient admin = connection.openAdminClient()) {
            ShardMap shardMap = ShardMapReader.fetchShardMap(admin, connection.getTimeout());
            ClusterStatus status = ClusterStatus.fetchStatus(admin, shardMap, ClusterStatus.DEFAULT_NODE_TIMEOUT);
            if (status.unavailableShardCount() > 0) {
                throw new CommandException(
                        "NO_MAJORITY",
                        "The list would be incomplete: %d shards have no majority"
                                .formatted(status.unavailableShardCount()));
            }
            // One site may lag, but every group is on a majority, so the union over the voting nodes is complete.
            for (NodeSummary node : status.nodes()) {
                if (node.isVoting()) {
                    collectGroups(admin, node.address());
                }
            }
        }
        boolean hasMore = groupIds.size() > maxGroupCount;
        if (hasMore) {
            terminal.printProgress("The list stops at --limit " + maxGroupCount);
        }
        List<String> listedIds = groupIds.stream().limit(maxGroupCount).toList();
        return CommandResult.createSuccess(
                Map.of("groups", listedIds, "has_more", hasMore),
                listedIds.stream().map(Text::escapeText).collect(Collectors.joining("\n")));
    }

    private void collectGroups(AdminClient admin, String address) throws InterruptedException, ExecutionException {
        ListGroupsRequest.Builder request = ListGroupsRequest.newBuilder().setLimit(PAGE_SIZE);
        while (groupIds.size() <= maxGroupCount) {
            ListGroupsResponse page = admin.listGroups(address, request.build(), connection.getTimeout())
                    .get();
            page.getGroupIdsList().stream()
                    .filter(id -> id.startsWith(prefix) && !id.startsWith(Shards.SYSTEM_GROUP_PREFIX))
                    .forEach(groupIds::add);
            if (page.getNextPageToken().isEmpty()) {
                return;
            }
            request.setPageToken(page.getNextPageToken());
        }
    }
}
