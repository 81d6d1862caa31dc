package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.cli.cluster.AotTraining;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(name = "create-cache", description = "Make this installation's commands start twice as fast.")
public final class CreateCacheCommand implements KopraCommand {
    /** The launcher sets it to a path whose name identifies the JDK and the jars. */
    private static final String CACHE_FILE_PROPERTY = "kopra.cacheFile";

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        String cacheFile = System.getProperty(CACHE_FILE_PROPERTY);
        checkArgument(cacheFile != null, "The property %s is not set; use the launcher bin/kopra", CACHE_FILE_PROPERTY);
        terminal.printProgress("Running the common commands against a temporary node");
        AotTraining.createCache(Path.of(cacheFile));
        return CommandResult.createSuccess(Map.of("file", cacheFile), "Created " + cacheFile);
    }
}
