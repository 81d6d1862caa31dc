package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.cli.console.ConsoleServer;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "console", description = "Serve a read-only status page on loopback, until Ctrl-C.")
public final class ConsoleCommand implements KopraCommand {
    private static final int MAX_PORT = 65_535;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "Default: " + ConsoleServer.DEFAULT_PORT + ", or a free port if that is in use.")
    @Nullable
    Integer port;

    @Override
    public CommandResult runCommand(Terminal terminal) throws IOException, InterruptedException {
        checkArgument(
                port == null || (port >= 0 && port <= MAX_PORT),
                "--port must be from 0 to %s, but is %s",
                MAX_PORT,
                port);
        try (ConsoleServer server = ConsoleServer.startServer(connection.loadConfig(), port, connection.getTimeout())) {
            terminal.printLine("Console: " + server.getUri());
            try {
                new CountDownLatch(1).await();
            } catch (InterruptedException _) {
                terminal.printProgress("Stopping the console");
            }
            return CommandResult.createSuccess(Map.of("url", server.getUri().toString()), "");
        }
    }
}
