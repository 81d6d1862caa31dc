package io.kopra.cli.console;

import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpServer;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Serves the read-only console of one cluster on loopback. */
public final class ConsoleServer implements AutoCloseable {
    public static final int DEFAULT_PORT = 7380;

    private static final String LOOPBACK_ADDRESS = "127.0.0.1";

    private final Closer resources;
    private final URI uri;

    private ConsoleServer(Closer resources, URI uri) {
        this.resources = resources;
        this.uri = uri;
    }

    /**
     * Returns once the cluster has answered.
     *
     * @param config needs an admin certificate
     * @param port 0 for a free one; null for {@link #DEFAULT_PORT}, or a free one while another console has that
     */
    public static ConsoleServer startServer(ClientConfig config, @Nullable Integer port, Duration timeout)
            throws IOException, InterruptedException {
        Closer resources = Closer.create();
        try {
            AdminClient admin = new AdminClient(config);
            resources.register(admin::close);
            ClusterPoller poller = ClusterPoller.startPoller(admin, config.site(), timeout);
            resources.register(poller::close);
            ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
            resources.register(executor::close);
            HttpServer server = port == null ? bindDefaultPort() : bindServer(port);
            resources.register(() -> server.stop(0));
            String pathPrefix = "/" + UUID.randomUUID() + "/";
            server.createContext("/", new ConsoleHandler(poller, pathPrefix));
            server.setExecutor(executor);
            server.start();
            return new ConsoleServer(
                    resources,
                    URI.create("http://%s:%s%s"
                            .formatted(LOOPBACK_ADDRESS, server.getAddress().getPort(), pathPrefix)));
        } catch (IOException | InterruptedException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    public URI getUri() {
        return uri;
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    private static HttpServer bindDefaultPort() throws IOException {
        try {
            return bindServer(DEFAULT_PORT);
        } catch (IOException _) {
            return bindServer(0);
        }
    }

    private static HttpServer bindServer(int port) throws IOException {
        try {
            return HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK_ADDRESS), port), 0);
        } catch (BindException e) {
            throw new IOException("Cannot listen on %s:%d: %s".formatted(LOOPBACK_ADDRESS, port, e.getMessage()), e);
        }
    }
}
