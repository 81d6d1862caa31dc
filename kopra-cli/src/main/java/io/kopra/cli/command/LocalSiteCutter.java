package io.kopra.cli.command;

import io.kopra.bench.SiteCutter;
import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.framework.Terminal;
import java.io.IOException;
import java.io.InterruptedIOException;
import org.jspecify.annotations.Nullable;

/** Cuts the sites of a local cluster for the {@code outage} workload. Closing it heals a cut that is left. */
final class LocalSiteCutter implements SiteCutter, AutoCloseable {
    private final LocalCluster cluster;
    private final Terminal terminal;
    private volatile @Nullable String cutSiteName;

    LocalSiteCutter(LocalCluster cluster, Terminal terminal) {
        this.cluster = cluster;
        this.terminal = terminal;
    }

    @Override
    public void cutSite(String siteName) throws IOException {
        try {
            cutSiteName = siteName;
            cluster.isolateSite(siteName);
            terminal.printProgress("--- Site %s is cut off ---".formatted(siteName));
        } catch (InterruptedException e) {
            throw new InterruptedIOException("Interrupted while cutting off site " + siteName);
        }
    }

    @Override
    public void healSite(String siteName) throws IOException {
        try {
            cluster.healPartition();
            cutSiteName = null;
            terminal.printProgress("--- Site %s is connected again ---".formatted(siteName));
        } catch (InterruptedException e) {
            throw new InterruptedIOException("Interrupted while healing site " + siteName);
        }
    }

    @Override
    public void close() throws IOException {
        String siteName = cutSiteName;
        if (siteName != null) {
            healSite(siteName);
        }
    }
}
