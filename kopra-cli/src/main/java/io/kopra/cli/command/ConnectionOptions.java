package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.client.AdminClient;
import io.kopra.client.AsyncKopraClient;
import io.kopra.client.ClientConfig;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster, as a picocli mixin. */
public final class ConnectionOptions {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    @Mixin
    ConfigOption configOption = new ConfigOption();

    @Option(names = "--site", paramLabel = "SITE", description = "Where the client is. Default: from --config.")
    @Nullable
    String site;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to retry. Default: 10.")
    @Nullable
    Duration timeout;

    public ClientConfig loadConfig() {
        ClientConfig config = ClientConfig.loadFile(configOption.requireFile());
        if (site == null) {
            return config;
        }
        Set<String> sites = config.seeds().keySet();
        checkArgument(sites.contains(site), "Unknown --site '%s'; the sites are %s", site, sites);
        return config.withSite(site);
    }

    public Duration getTimeout() {
        return Objects.requireNonNullElse(timeout, DEFAULT_TIMEOUT);
    }

    public AsyncKopraClient openClient() {
        return new AsyncKopraClient(loadConfig());
    }

    public AdminClient openAdminClient() {
        return new AdminClient(loadConfig());
    }
}
