package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ReplicaLimit;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import io.kopra.core.model.ReplicaLimits;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "site",
        description = "Choose how many of the other sites' groups a site stores.",
        subcommands = {SiteCommand.ListSites.class, SiteCommand.LimitReplicas.class})
public final class SiteCommand {
    private record SiteRow(String name, boolean isWitnessOnly, int replicaLimitPercent) {}

    private record SiteList(List<SiteRow> sites) {}

    private static CommandResult describeSites(ShardMap shardMap) {
        List<SiteRow> sites = IntStream.range(0, shardMap.getSitesCount())
                .mapToObj(site -> new SiteRow(
                        shardMap.getSites(site).getName(),
                        shardMap.getSites(site).getIsWitnessOnly(),
                        ReplicaLimits.getShardPercent(shardMap, site)))
                .toList();
        return CommandResult.createSuccess(
                new SiteList(sites),
                Text.formatTable(
                        List.of("SITE", "WITNESS ONLY", "REPLICA LIMIT"),
                        sites.stream()
                                .map(site -> List.of(
                                        site.name(),
                                        site.isWitnessOnly() ? "yes" : "no",
                                        site.replicaLimitPercent() + "%"))
                                .toList()));
    }

    @Command(name = "list", description = "Show each site and its replica limit.")
    static final class ListSites implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            try (AdminClient client = connection.openAdminClient()) {
                return describeSites(new MembershipAdmin(client, connection.getTimeout())
                        .fetchView()
                        .shardMap());
            }
        }
    }

    @Command(
            name = "limit-replicas",
            description = "Store the third copy of some new groups in the next nearest site instead of SITE.")
    static final class LimitReplicas implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Parameters(index = "0", paramLabel = "SITE")
        String siteName = "";

        @Parameters(
                index = "1",
                paramLabel = "PERCENT",
                description = "The third copies that SITE keeps; 100 removes the limit.")
        int percent;

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            checkArgument(percent >= 0 && percent <= 100, "PERCENT must be from 0 to 100, but is %s", percent);
            try (AdminClient client = connection.openAdminClient()) {
                MembershipAdmin admin = new MembershipAdmin(client, connection.getTimeout());
                View view = admin.fetchView().requireOneBranch();
                List<String> siteNames = view.shardMap().getSitesList().stream()
                        .map(Site::getName)
                        .toList();
                checkArgument(siteNames.contains(siteName), "Unknown site '%s'; the sites are %s", siteName, siteNames);
                ReplicaLimit.Builder limit = ReplicaLimit.newBuilder()
                        .setSite(siteNames.indexOf(siteName))
                        .setShardPercent(percent);
                return describeSites(
                        admin.submitChange(view, MembershipChange.newBuilder().setLimitReplicas(limit)));
            }
        }
    }
}
