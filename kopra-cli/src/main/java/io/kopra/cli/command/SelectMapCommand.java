package io.kopra.cli.command;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.client.AdminClient;
import io.kopra.core.model.ShardRecords;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "select-map",
        description = {
            "End a conflict between two branches of the shard map. Commits of the other branch may be lost.",
            "Without --accept-data-loss it only says what is at risk."
        })
final class SelectMapCommand implements KopraCommand {
    private record Selection(List<String> changedAddresses) {}

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Parameters(paramLabel = "ADDRESS", description = "A node whose shard map is to be kept.")
    String address = "";

    @Option(names = "--accept-data-loss", description = "Discard the other branch.")
    boolean acceptsDataLoss;

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        try (AdminClient client = connection.openAdminClient()) {
            MembershipAdmin admin = new MembershipAdmin(client, connection.getTimeout());
            ShardMap selected = admin.fetchShardMap(address);
            client.requireCluster(selected.getClusterId());
            List<String> addresses = admin.listConflictingAddresses(selected);
            if (addresses.isEmpty()) {
                return CommandResult.createSuccess(
                        new Selection(addresses), "No node that answers has a conflicting shard map");
            }
            if (!acceptsDataLoss) {
                throw new CommandException("CONFIRMATION_REQUIRED", describeRisk(selected, addresses));
            }
            admin.selectMap(selected, addresses);
            return CommandResult.createSuccess(
                    new Selection(addresses), "The nodes at %s have left their branch".formatted(addresses));
        }
    }

    private static String describeRisk(ShardMap selected, List<String> addresses) {
        Set<Integer> discardedIds = selected.getMembersList().stream()
                .filter(member -> addresses.contains(member.getAddress()))
                .map(Member::getMemberId)
                .collect(Collectors.toSet());
        return """
                Nothing was changed. The selected map has the nodes %s. The nodes at %s have a conflicting one, whose changes are undone:
                - a node that is no member of the selected map, or could commit without its voters, sets its data aside;
                - any other deletes the shards that the selected map does not give it;
                - commits that only those copies have are lost.
                %d of %d shards have a majority of their voters among those nodes, and %d all of them. If those set their data aside,
                such a shard needs `kopra node recover`, and a group whose full replicas are all among them comes back empty.
                %s
                A node that `force-start` or `recover` has given up in that branch must start empty. To go on, add --accept-data-loss.""".formatted(
                selected.getMembersList().stream().map(Member::getNodeName).toList(),
                addresses,
                selected.getShardsList().stream()
                        .filter(shard -> ShardRecords.countSources(shard, discardedIds::contains)
                                >= ShardRecords.getMajority(shard))
                        .count(),
                selected.getShardsCount(),
                selected.getShardsList().stream()
                        .filter(shard -> ShardRecords.streamSourceIds(shard).allMatch(discardedIds::contains))
                        .count(),
                NodeCommand.describeRevertedSettings(selected));
    }
}
