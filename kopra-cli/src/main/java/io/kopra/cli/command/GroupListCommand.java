package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import io.kopra.cli.admin.GroupLister;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List the groups. It needs a majority of every shard's voters.")
final class GroupListCommand implements KopraCommand {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only ids that start with this.")
    String prefix = "";

    @Option(
            names = "--lost-rows",
            description = "Only groups that recover or force-start has emptied or set back since their last restore.")
    boolean listsLostRows;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after N groups. Default: ${DEFAULT-VALUE}.")
    int maxGroupCount = 100_000;

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        checkArgument(maxGroupCount > 0, "--limit must be positive, but is %s", maxGroupCount);
        Set<String> groupIds = new TreeSet<>();
        try (AdminClient admin = connection.openAdminClient();
                KopraClient client = new KopraClient(connection.loadConfig())) {
            GroupLister lister = GroupLister.createLister(admin, connection.getTimeout());
            Iterator<String> existingIds = listsLostRows
                    ? Iterators.filter(lister.listLostRowsGroupIds(), groupId -> groupId.startsWith(prefix))
                    : lister.listExistingGroupIds(client, prefix);
            while (groupIds.size() <= maxGroupCount && existingIds.hasNext()) {
                groupIds.add(existingIds.next());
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
}
