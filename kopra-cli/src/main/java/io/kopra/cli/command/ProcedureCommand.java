package io.kopra.cli.command;

import com.google.common.collect.Lists;
import io.kopra.api.Limits;
import io.kopra.api.ProcedureVersions;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ProcedureState;
import io.kopra.cli.admin.AdminViews;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.cli.admin.ProcedureDeployer;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import io.kopra.server.procedure.JarStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "procedure",
        description = "Deploy procedures to a running cluster, or roll them back.",
        subcommands = {
            ProcedureCommand.Deploy.class,
            ProcedureCommand.ListVersions.class,
            ProcedureCommand.Rollback.class
        })
public final class ProcedureCommand {
    private record Activation(int activeVersion, int previousVersion, List<String> procedures) {}

    private record VersionRow(int version, String deployedAt, List<String> jarNames, List<String> jarHashes) {}

    /** {@code pendingNodes} are down, or do not run the active version yet. */
    private record Listing(
            int activeVersion, List<String> procedures, List<String> pendingNodes, List<VersionRow> versions) {}

    abstract static class ActivatingCommand implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Option(names = "--allow-removal", description = "Activate the version even if it lacks an active procedure.")
        boolean allowsRemoval;

        abstract ProcedureState createNextState(ProcedureDeployer deployer) throws IOException;

        /** Returns how to go on after an attempt to activate {@code next} whose outcome is unknown. */
        String createRepeatAdvice(ProcedureState next) {
            return MembershipAdmin.SAFE_REPEAT_ADVICE;
        }

        @Override
        public final CommandResult runCommand(Terminal terminal) throws Exception {
            try (AdminClient admin = connection.openAdminClient();
                    KopraClient client = new KopraClient(connection.openClient())) {
                ProcedureDeployer deployer = new ProcedureDeployer(admin, client, connection.getTimeout());
                int previousNumber = deployer.getState().getActiveNumber();
                ProcedureState next = createNextState(deployer);
                terminal.printProgress("Activating version %d. If this command is interrupted, %s"
                        .formatted(next.getActiveNumber(), createRepeatAdvice(next)));
                List<String> names = deployer.activateState(next, allowsRemoval, createRepeatAdvice(next));
                return CommandResult.createSuccess(
                        new Activation(next.getActiveNumber(), previousNumber, names),
                        "Version %d %s active%nProcedures: %s"
                                .formatted(
                                        next.getActiveNumber(),
                                        next.getActiveNumber() == previousNumber ? "was already" : "is",
                                        Text.escapeText(String.join(", ", names))));
            }
        }
    }

    @Command(name = "deploy", description = "Store jars in the cluster, and replace the active procedures with theirs.")
    static final class Deploy extends ActivatingCommand {
        @Parameters(
                arity = "1..*",
                paramLabel = "JAR",
                description = "The procedures and their libraries, in class path order.")
        List<Path> jars = List.of();

        @Override
        ProcedureState createNextState(ProcedureDeployer deployer) throws IOException {
            Limits.checkLimit("Jar count", jars.size(), ProcedureVersions.MAX_JAR_COUNT);
            Limits.checkLimit(
                    "Size of the jars in bytes",
                    jars.stream().mapToLong(jar -> jar.toFile().length()).sum(),
                    JarStore.MAX_VERSION_BYTES);
            for (Path jar : jars) {
                try {
                    new JarFile(jar.toFile()).close();
                } catch (IOException e) {
                    throw new CommandException("INVALID_JAR", "Cannot read the jar %s: %s".formatted(jar, e));
                }
            }
            return deployer.uploadVersion(jars);
        }
    }

    @Command(name = "rollback", description = "Activate the version that the active one replaced.")
    static final class Rollback extends ActivatingCommand {
        @Option(
                names = "--to",
                paramLabel = "VERSION",
                description = "Activate this version instead. 0 is each node's procedure_jars.")
        @Nullable
        Integer targetNumber;

        @Override
        ProcedureState createNextState(ProcedureDeployer deployer) {
            ProcedureState state = deployer.getState();
            if (targetNumber == null && state.getActiveNumber() == 0) {
                throw new CommandException("NOT_FOUND", "No deployed version is active");
            }
            int number = Objects.requireNonNullElse(
                    targetNumber, ProcedureVersions.getActiveVersion(state).getPreviousNumber());
            if (ProcedureVersions.findVersion(state, number).isEmpty()) {
                throw new CommandException(
                        "NOT_FOUND", "The cluster has no version %d; see `kopra procedure list`".formatted(number));
            }
            return ProcedureVersions.activateVersion(state, number);
        }

        /** Without {@code --to}, a repeat would start from the version that the first command has activated. */
        @Override
        String createRepeatAdvice(ProcedureState next) {
            return "repeat it only with --to " + next.getActiveNumber();
        }
    }

    @Command(name = "list", description = "Show the deployed versions, and the procedures of the active one.")
    static final class ListVersions implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            try (AdminClient admin = connection.openAdminClient()) {
                Listing listing =
                        createListing(AdminViews.fetchView(new MembershipAdmin(admin, connection.getTimeout())));
                return CommandResult.createSuccess(listing, formatListing(listing));
            }
        }

        private static Listing createListing(View view) {
            ProcedureState state = view.shardMap().getProcedures();
            Set<String> names = new TreeSet<>();
            List<String> pendingNodes = new ArrayList<>();
            for (Member member : view.shardMap().getMembersList()) {
                NodeStatus status = view.getStatus(member);
                if (view.isRunning(member)
                        && status.getProcedureVersion() == state.getActiveNumber()
                        && status.getProcedureNamesCount() > 0) {
                    names.addAll(status.getProcedureNamesList());
                } else {
                    pendingNodes.add(member.getNodeName());
                }
            }
            return new Listing(
                    state.getActiveNumber(),
                    List.copyOf(names),
                    pendingNodes,
                    state.getVersionsList().stream()
                            .map(version -> new VersionRow(
                                    version.getNumber(),
                                    Instant.ofEpochMilli(version.getDeployedMillis())
                                            .toString(),
                                    List.copyOf(version.getJarNamesList()),
                                    List.copyOf(version.getJarHashesList())))
                            .toList());
        }

        private static String formatListing(Listing listing) {
            return "Active version:  %s%nProcedures:      %s%nPending nodes:   %s%n%n%s"
                    .formatted(
                            listing.activeVersion() == 0 ? "0 (each node's procedure_jars)" : listing.activeVersion(),
                            Text.escapeText(String.join(", ", listing.procedures())),
                            listing.pendingNodes().isEmpty() ? "none" : String.join(", ", listing.pendingNodes()),
                            Text.formatTable(
                                    List.of("VERSION", "DEPLOYED", "JARS", "SHA-256"),
                                    listing.versions().stream()
                                            .map(row -> List.of(
                                                    String.valueOf(row.version()),
                                                    row.deployedAt(),
                                                    String.join(" ", row.jarNames()),
                                                    String.join(
                                                            " ",
                                                            Lists.transform(
                                                                    row.jarHashes(), hash -> hash.substring(0, 12)))))
                                            .toList()));
        }
    }
}
