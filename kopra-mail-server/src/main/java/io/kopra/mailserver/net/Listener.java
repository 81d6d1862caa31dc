package io.kopra.mailserver.net;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLContext;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Accepts connections, and serves each on a virtual thread. They require TLS unless it listens on a loopback address. */
public final class Listener implements AutoCloseable {
    private static final Logger LOGGER = Logger.getLogger(Listener.class.getName());

    /** Further connections are closed at once. */
    private static final int MAX_CONNECTIONS = 10_000;

    private static final int BACKLOG = 1_024;
    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofSeconds(1);

    private final ServerSocket serverSocket;
    private final @Nullable SSLContext tlsContext;
    private final Handler handler;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

    /** A protocol. */
    public interface Handler {
        void serveConnection(Connection connection) throws IOException;
    }

    private Listener(ServerSocket serverSocket, @Nullable SSLContext tlsContext, Handler handler) {
        this.serverSocket = serverSocket;
        this.tlsContext = tlsContext;
        this.handler = handler;
    }

    public static Listener startListener(InetSocketAddress address, @Nullable SSLContext tlsContext, Handler handler)
            throws IOException {
        try {
            Listener listener = new Listener(
                    new ServerSocket(address.getPort(), BACKLOG, address.getAddress()), tlsContext, handler);
            Thread.ofVirtual().name("mail-listener").start(listener::acceptConnections);
            return listener;
        } catch (IOException exception) {
            throw new IOException(
                    "Cannot listen on %s:%d: %s"
                            .formatted(address.getHostString(), address.getPort(), exception.getMessage()),
                    exception);
        }
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) serverSocket.getLocalSocketAddress();
    }

    @Override
    public void close() {
        IOUtils.closeQuietly(serverSocket);
        sockets.forEach(IOUtils::closeQuietly);
    }

    private void acceptConnections() {
        while (!serverSocket.isClosed()) {
            try {
                Socket socket = serverSocket.accept();
                sockets.add(socket);
                Thread.ofVirtual().name("mail-connection").start(() -> serveSocket(socket));
            } catch (IOException exception) {
                if (!serverSocket.isClosed()) {
                    LOGGER.warning("Cannot accept a connection on " + getAddress() + ": " + exception.getMessage());
                    Uninterruptibles.sleepUninterruptibly(ACCEPT_RETRY_DELAY);
                }
            }
        }
    }

    private void serveSocket(Socket socket) {
        try (socket;
                Connection connection = new Connection(
                        socket, tlsContext, !serverSocket.getInetAddress().isLoopbackAddress())) {
            if (sockets.size() <= MAX_CONNECTIONS && !serverSocket.isClosed()) {
                handler.serveConnection(connection);
            }
        } catch (IOException | UncheckedIOException exception) {
            LOGGER.log(Level.FINE, "The connection from " + socket.getRemoteSocketAddress() + " ended", exception);
        } catch (RuntimeException exception) {
            LOGGER.log(Level.SEVERE, "The connection from " + socket.getRemoteSocketAddress() + " failed", exception);
        } finally {
            sockets.remove(socket);
        }
    }
}
