package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.server.NodeProcess;
import io.kopra.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "start", description = "Run one node in the foreground.")
public final class StartCommand implements KopraCommand {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The node's configuration.")
    Path configFile = Path.of("");

    @Option(names = "--insecure", description = "Confirm a configuration that has `insecure: true`.")
    boolean allowsInsecure;

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        NodeConfig config = NodeConfig.loadFile(configFile);
        checkArgument(
                allowsInsecure == (config.network().tls() == null),
                "--insecure and `insecure: true` in %s require each other; without TLS, anyone who reaches the port has full access",
                configFile);
        NodeProcess.run(config);
        return CommandResult.createSuccess(Map.of("node_name", config.nodeName()), "");
    }
}
