package io.kopra.cli.command;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.MembershipChange;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.cli.admin.UpgradeStatus;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        description = "Follow and finalize a rolling upgrade.",
        subcommands = {UpgradeCommand.ShowStatus.class, UpgradeCommand.FinalizeUpgrade.class})
public final class UpgradeCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private static CommandResult describeUpgrade(View view) {
        UpgradeStatus status = UpgradeStatus.summarizeView(view);
        String table = Text.formatTable(
                List.of("NODE", "SITE", "RELEASE", "HIGHEST VERSION", "USES VERSION"),
                status.nodes().stream()
                        .map(node -> List.of(
                                node.name(),
                                node.site(),
                                Objects.toString(node.release(), "unreachable"),
                                Objects.toString(node.highestClusterVersion(), "-"),
                                Objects.toString(node.clusterVersion(), "-")))
                        .toList());
        return CommandResult.createSuccess(
                status,
                "%s%n%nThe cluster version is %d. %s"
                        .formatted(table.stripTrailing(), status.clusterVersion(), status.describeNextStep()));
    }

    @Command(name = "status", description = "Show the cluster version, and each node's release.")
    static final class ShowStatus implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            try (AdminClient client = connection.openAdminClient()) {
                return describeUpgrade(new MembershipAdmin(client, connection.getTimeout()).fetchView());
            }
        }
    }

    @Command(
            name = "finalize",
            description =
                    "Raise the cluster version, which enables the new release's features. No node can be rolled back afterwards.")
    static final class FinalizeUpgrade implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            try (AdminClient client = connection.openAdminClient()) {
                MembershipAdmin admin = new MembershipAdmin(client, connection.getTimeout());
                View view = admin.fetchView().requireOneBranch();
                UpgradeStatus status = UpgradeStatus.summarizeView(view);
                if (status.targetVersion() == status.clusterVersion()
                        && !status.outdatedNodes().isEmpty()) {
                    throw new KopraException(ErrorCode.INVALID_REQUEST, status.describeNextStep());
                }
                if (status.targetVersion() > status.clusterVersion()) {
                    admin.submitChange(
                            view, MembershipChange.newBuilder().setFinalizeUpgrade(status.createFinalization(view)));
                }
                return describeUpgrade(awaitVersion(admin, status.targetVersion()));
            }
        }

        /** A leader refuses the new features until it has the version. */
        private View awaitVersion(MembershipAdmin admin, int version) throws InterruptedException {
            long deadlineNanos = System.nanoTime() + connection.getTimeout().toNanos();
            while (true) {
                View view = admin.fetchView();
                List<String> laggingNames = view.shardMap().getMembersList().stream()
                        .filter(member ->
                                view.isRunning(member) && view.getStatus(member).getClusterVersion() < version)
                        .map(member -> member.getNodeName())
                        .toList();
                if (laggingNames.isEmpty()) {
                    return view;
                }
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw new KopraException(
                            ErrorCode.UNAVAILABLE,
                            "The upgrade is finalized, but %s have not received cluster version %d yet"
                                    .formatted(laggingNames, version));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }
}
