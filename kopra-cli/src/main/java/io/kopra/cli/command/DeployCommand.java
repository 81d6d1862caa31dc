package io.kopra.cli.command;

import io.kopra.cli.deploy.Deployment;
import io.kopra.cli.deploy.HostsFile;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "deploy",
        description = "Prepare a deployment on several hosts.",
        subcommands = DeployCommand.Render.class)
public final class DeployCommand {
    @Command(
            name = "render",
            description = {
                "Write each node's configuration and certificate, and client.yaml.",
                "Run it again after adding nodes to the hosts file; it keeps the CA and the existing nodes."
            })
    static final class Render implements KopraCommand {
        @Option(names = "--hosts", paramLabel = "FILE", required = true, description = "See deploy/hosts.yaml.")
        Path hostsFile = Path.of("");

        @Option(names = "--output", paramLabel = "DIR", required = true, description = "Will hold private keys.")
        Path outputDirectory = Path.of("");

        @Override
        public CommandResult runCommand(Terminal terminal) throws IOException {
            HostsFile hosts = HostsFile.loadFile(hostsFile);
            Deployment deployment = new Deployment(outputDirectory);
            deployment.renderFiles(hosts);
            return CommandResult.createSuccess(
                    Map.of("config", deployment.getClientConfigFile().toString(), "nodes", hosts.nodes()),
                    """
                    %s

                    Copy %s to /etc/kopra on each node's host, and run there:
                      kopra start --config /etc/kopra/node.yaml
                    For a new cluster, then run once:
                      kopra init --config %s\
                    """.formatted(
                                    Text.formatTable(
                                            List.of("NODE", "SITE", "ADDRESS"),
                                            hosts.nodes().stream()
                                                    .map(node -> List.of(node.name(), node.site(), node.address()))
                                                    .toList()),
                                    deployment.getNodeDirectory("NODE"),
                                    deployment.getClientConfigFile()));
        }
    }
}
