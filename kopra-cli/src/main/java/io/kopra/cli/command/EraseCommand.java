package io.kopra.cli.command;

import io.kopra.api.KopraException;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.EraseDeletedDataRequest;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.BackupCreator;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.storage.BackupException;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "erase-deleted",
        description = {
            "Rewrite the files of every node without deleted data, one site at a time.",
            "--timeout does not limit that."
        })
final class EraseCommand implements KopraCommand {
    private static final Duration NODE_TIMEOUT = Duration.ofDays(2);

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        try (AdminClient admin = connection.openAdminClient();
                KopraClient client = new KopraClient(connection.loadConfig())) {
            ShardMap shardMap = new MembershipAdmin(admin, connection.getTimeout())
                    .fetchView()
                    .shardMap();
            List<String> failures = new ArrayList<>();
            try {
                BackupCreator.releaseEndedBackups(
                        new ClusterControl(admin, shardMap, connection.getTimeout()), client, terminal::printProgress);
            } catch (BackupException | KopraException exception) {
                failures.add(exception.getMessage());
            }
            for (int site = 0; site < shardMap.getSitesCount(); site++) {
                terminal.printProgress("Erasing in site "
                        + Text.escapeText(shardMap.getSites(site).getName()));
                failures.addAll(eraseSite(admin, shardMap, site));
            }
            failures.addAll(describeKeptShards(shardMap));
            if (!failures.isEmpty()) {
                throw new CommandException(
                        "UNAVAILABLE",
                        "Deleted data may remain. Repeat the command when every node runs, and no backup does. "
                                + String.join("; ", failures));
            }
            return CommandResult.createSuccess(
                    Map.of("node_count", shardMap.getMembersCount()), "Erased the deleted data of every node");
        }
    }

    /** No deletion reaches the shards that a member keeps after its release from them. */
    static List<String> describeKeptShards(ShardMap shardMap) {
        return shardMap.getMembersList().stream()
                .filter(Member::getKeepsRecoveredData)
                .map(member -> "Node " + member.getNodeName()
                        + " keeps its copy of the recovered shards until it is removed. Delete its set-aside/ then")
                .toList();
    }

    /** Returns the failures. */
    private static List<String> eraseSite(AdminClient admin, ShardMap shardMap, int site) {
        List<Member> members = shardMap.getMembersList().stream()
                .filter(member -> member.getSite() == site)
                .toList();
        return admin
                .callMembers(
                        members,
                        address -> admin.callMethod(
                                address,
                                AdminGrpc.getEraseDeletedDataMethod(),
                                EraseDeletedDataRequest.getDefaultInstance(),
                                NODE_TIMEOUT))
                .stream()
                .map(AdminClient.NodeResult::failure)
                .filter(Objects::nonNull)
                .toList();
    }
}
