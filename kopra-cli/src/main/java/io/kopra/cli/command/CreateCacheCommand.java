package io.kopra.cli.command;

import io.kopra.cli.cluster.AotCache;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "create-cache", description = "Make this installation's commands start twice as fast.")
public final class CreateCacheCommand implements KopraCommand {
    @Option(
            names = "--nodes",
            description = "Create the nodes' cache instead, so that they compile less after a start or a site outage.")
    boolean isForNodes;

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        terminal.printProgress(
                "Training on a temporary local cluster, for about " + (isForNodes ? "3 minutes" : "20 s"));
        Path file = (isForNodes ? AotCache.NODES : AotCache.COMMANDS).createFile();
        return CommandResult.createSuccess(Map.of("file", file.toString()), "Created " + file);
    }
}
