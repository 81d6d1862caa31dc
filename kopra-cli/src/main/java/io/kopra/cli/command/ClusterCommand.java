package io.kopra.cli.command;

import io.kopra.cli.cluster.ClusterOptions;
import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.cluster.LocalNode;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Run a local cluster, and inject faults.",
        subcommands = {
            ClusterCommand.Start.class, ClusterCommand.Stop.class, ClusterCommand.Kill.class,
                    ClusterCommand.Restart.class,
            ClusterCommand.Pause.class, ClusterCommand.Resume.class, ClusterCommand.Partition.class,
                    ClusterCommand.Heal.class,
            ClusterCommand.AddNode.class
        })
public final class ClusterCommand {
    /** {@code pid} is null if the node is not running. */
    record NodeDescription(
            String name,
            String site,
            String address,
            @Nullable Long pid,
            String logFile) {}

    abstract static class DirectoryCommand implements KopraCommand {
        @Option(names = "--directory", paramLabel = "DIR", required = true, description = "Holds the whole cluster.")
        Path directory = Path.of("");

        LocalCluster getCluster() {
            return new LocalCluster(directory);
        }

        List<NodeDescription> describeNodes(List<LocalNode> nodes) throws IOException {
            LocalCluster cluster = getCluster();
            List<NodeDescription> descriptions = new ArrayList<>();
            for (LocalNode node : nodes) {
                descriptions.add(new NodeDescription(
                        node.name(),
                        node.site(),
                        cluster.getAddress(node),
                        cluster.findPid(node.name()).orElse(null),
                        cluster.getLogFile(node.name()).toString()));
            }
            return descriptions;
        }

        CommandResult reportNodes(String action, List<LocalNode> nodes) throws IOException {
            return CommandResult.createSuccess(
                    Map.of("nodes", describeNodes(nodes)),
                    action + " " + nodes.stream().map(LocalNode::name).collect(Collectors.joining(" ")));
        }
    }

    abstract static class TargetCommand extends DirectoryCommand {
        @Parameters(arity = "1..*", paramLabel = "TARGET", description = "A site, such as a, or a node, such as a1.")
        List<String> targets = List.of();
    }

    @Command(name = "start", description = "Create or reopen the cluster, and return when it is ready.")
    static final class Start extends DirectoryCommand {
        @Mixin
        ClusterOptions options = new ClusterOptions();

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            LocalCluster cluster = getCluster();
            terminal.printProgress("Starting the cluster in " + cluster.getDirectory());
            options.fillsMachine = true;
            cluster.startCluster(options);
            List<NodeDescription> nodes = describeNodes(cluster.getNodes());
            return CommandResult.createSuccess(
                    Map.of("config", cluster.getClientConfigFile().toString(), "nodes", nodes),
                    "The cluster is ready. Nodes: %d. To connect:%n  export KOPRA_CONFIG=%s"
                            .formatted(nodes.size(), Text.quoteForShell(cluster.getClientConfigFile())));
        }
    }

    @Command(name = "stop", description = "Stop every process. The data stays.")
    static final class Stop extends DirectoryCommand {
        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            getCluster().stopCluster();
            return reportNodes("Stopped", getCluster().getNodes());
        }
    }

    @Command(name = "kill", description = "Send SIGKILL to nodes.")
    static final class Kill extends TargetCommand {
        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            return reportNodes("Killed", getCluster().killNodes(targets));
        }
    }

    @Command(
            name = "restart",
            description = "Kill nodes if they run, and start them with this build. It does not wait until they vote.")
    static final class Restart extends TargetCommand {
        @Option(names = "--graceful", description = "Stop them with SIGTERM, as a service manager does.")
        boolean isGraceful;

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            if (isGraceful) {
                getCluster().stopNodes(targets);
            }
            return reportNodes("Started", getCluster().restartNodes(targets));
        }
    }

    @Command(name = "pause", description = "Send SIGSTOP to nodes.")
    static final class Pause extends TargetCommand {
        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            return reportNodes("Paused", getCluster().pauseNodes(targets));
        }
    }

    @Command(name = "resume", description = "Send SIGCONT to nodes.")
    static final class Resume extends TargetCommand {
        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            return reportNodes("Resumed", getCluster().resumeNodes(targets));
        }
    }

    @Command(name = "partition", description = "Replace the partition. Sites on no side reach every site.")
    static final class Partition extends DirectoryCommand {
        @Parameters(arity = "2..*", paramLabel = "SIDE", description = "Sites, such as a,b.")
        List<String> sides = List.of();

        @Option(names = "--one-way", description = "Lose only what a side sends to the sides after it.")
        boolean isOneWay;

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            List<List<String>> sites =
                    sides.stream().map(side -> List.of(side.split(",", -1))).toList();
            getCluster().partitionSites(sites, isOneWay);
            return CommandResult.createSuccess(
                    Map.of("sides", sites, "is_one_way", isOneWay),
                    "Partitioned " + String.join(isOneWay ? " -/-> " : " | ", sides));
        }
    }

    @Command(name = "heal", description = "End the partition.")
    static final class Heal extends DirectoryCommand {
        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            getCluster().healPartition();
            return CommandResult.createSuccess(Map.of("sides", List.of()), "Healed");
        }
    }

    @Command(name = "add-node", description = "Start an empty node that is not yet a member.")
    static final class AddNode extends DirectoryCommand {
        @Parameters(paramLabel = "SITE")
        String site = "";

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            NodeDescription node =
                    describeNodes(List.of(getCluster().addNode(site))).getFirst();
            return CommandResult.createSuccess(node, "Started %s at %s".formatted(node.name(), node.address()));
        }
    }
}
