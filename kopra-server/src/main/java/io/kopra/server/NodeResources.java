package io.kopra.server;

import com.google.common.io.Closer;
import io.kopra.client.config.TlsFiles;
import io.kopra.core.wire.Compression;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.config.NodeMembers;
import io.kopra.server.metrics.HttpEndpoint;
import io.kopra.server.metrics.NodeMetrics;
import io.kopra.server.metrics.NodeMonitor;
import io.kopra.server.metrics.ProcessUsage;
import io.kopra.server.metrics.RequestMetrics;
import io.kopra.server.procedure.Procedures;
import io.kopra.server.reactor.IoThreads;
import io.kopra.server.security.NodeTls;
import io.kopra.storage.DataDirectory;
import io.kopra.storage.StorageStatistics;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a node holds for the life of its process, across {@link NodeInstance}s. */
final class NodeResources implements Closeable {
    private final Closer closer = Closer.create();
    private final NodeMonitor monitor = new NodeMonitor();
    private final ProcessUsage usage = new ProcessUsage();
    private final @Nullable NodeTls tls;
    private final Procedures procedures;
    private final DataDirectory dataDirectory;
    private final IoThreads ioThreads;
    private final RequestMetrics requestMetrics;
    private final List<String> siblingAddresses;

    NodeResources(NodeConfig config, Supplier<Optional<StorageStatistics>> storageStatistics) throws IOException {
        Compression.loadLibrary();
        siblingAddresses = NodeMembers.listSiblingAddresses(config);
        TlsFiles tlsFiles = config.network().tls();
        tls = tlsFiles == null ? null : new NodeTls(tlsFiles, config.network().address());
        dataDirectory = closer.register(DataDirectory.open(config.storage().dataDirectory()));
        dataDirectory.setSharingMemberCount(Math.max(1, config.members().count()));
        try {
            String metricsAddress = config.network().metricsAddress();
            MeterRegistry registry = new CompositeMeterRegistry();
            if (metricsAddress != null) {
                NodeMetrics metrics = new NodeMetrics(monitor, storageStatistics, tls);
                closer.register(metrics::close);
                closer.register(new HttpEndpoint(metricsAddress, monitor, metrics::scrapeMetrics)::close);
                registry = metrics.getRegistry();
            }
            requestMetrics = new RequestMetrics(registry);
            procedures = closer.register(new Procedures(
                    config.procedureJars(),
                    config.protocol().timing().procedureTimeout(),
                    dataDirectory.getOpenPath().resolve("procedures"),
                    registry));
            ioThreads = new IoThreads(config.network().ioThreadCount());
            closer.register(ioThreads::close);
        } catch (IOException | RuntimeException e) {
            closer.close();
            throw e;
        }
    }

    List<String> getSiblingAddresses() {
        return siblingAddresses;
    }

    NodeMonitor getMonitor() {
        return monitor;
    }

    ProcessUsage getUsage() {
        return usage;
    }

    @Nullable
    NodeTls getTls() {
        return tls;
    }

    Procedures getProcedures() {
        return procedures;
    }

    DataDirectory getDataDirectory() {
        return dataDirectory;
    }

    IoThreads getIoThreads() {
        return ioThreads;
    }

    RequestMetrics getRequestMetrics() {
        return requestMetrics;
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
