package io.kopra.cli.command;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that names the client configuration, as a picocli mixin. */
final class ConfigOption {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            defaultValue = "${env:KOPRA_CONFIG}",
            description = "The client configuration. Default: KOPRA_CONFIG.")
    @Nullable
    Path configFile;

    Path requireFile() {
        if (configFile == null) {
            throw new IllegalArgumentException("Name the client configuration with --config FILE or KOPRA_CONFIG");
        }
        return configFile;
    }
}
