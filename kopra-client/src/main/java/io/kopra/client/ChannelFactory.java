package io.kopra.client;

import io.kopra.client.config.Channels;
import io.kopra.client.config.ConfigException;
import io.kopra.client.config.TlsFiles;
import io.kopra.client.transport.FramedStream;
import io.kopra.client.transport.StreamDialer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates channels to nodes, and owns the event loops that run them. */
final class ChannelFactory {
    private static final System.Logger LOGGER = System.getLogger(ChannelFactory.class.getName());

    /** After the channels are shut down, the loop runs until it has had no task for this long. */
    private static final long SHUTDOWN_QUIET_MILLIS = 200;

    private static final long SHUTDOWN_TIMEOUT_MILLIS = 5_000;

    private final ClientConfig config;
    private final EventLoopGroup eventLoops;
    private final RevokedNodeKeys revokedKeys = new RevokedNodeKeys();
    private @Nullable SslContext sslContext;
    private List<Long> tlsModificationTimes = List.of();
    private String lastWarning = "";

    ChannelFactory(ClientConfig config, String threadName, int threadCount) {
        this.config = config;
        loadTlsFilesIfChanged();
        eventLoops = Channels.createEventLoops(threadName, threadCount);
    }

    EventLoop getEventLoop() {
        return eventLoops.next();
    }

    RevokedNodeKeys getRevokedKeys() {
        return revokedKeys;
    }

    /** Names plaintext, because a node that expects TLS closes such a connection without a reason. */
    String describeNode(String nodeAddress) {
        return "Node " + nodeAddress + (config.tls() == null ? " (connecting without TLS)" : "");
    }

    /** A new channel uses renewed TLS files. Calls must not be concurrent. */
    NodeChannel openChannel(String nodeAddress) {
        reloadTlsFiles();
        SslContext context = sslContext;
        return NodeChannel.openChannel(
                config.getDialAddress(nodeAddress),
                dialAddress -> Channels.createChannelBuilder(nodeAddress, dialAddress, context, eventLoops)
                        .build());
    }

    /** Like {@link #openChannel}; see {@link StreamDialer#connectStream}. */
    void connectStream(FramedStream stream, String nodeAddress, Runnable onConnected) {
        reloadTlsFiles();
        new StreamDialer(getEventLoop(), sslContext, StreamDialer.HANDSHAKE_TIMEOUT_MILLIS)
                .connectStream(stream, nodeAddress, config.getDialAddress(nodeAddress), () -> {
                    revokedKeys.closeIfRevoked(stream);
                    if (!stream.isClosed()) {
                        onConnected.run();
                    }
                });
    }

    /** Does not wait for the thread, which is a daemon. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void stopEventLoop() {
        eventLoops.shutdownGracefully(SHUTDOWN_QUIET_MILLIS, SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void reloadTlsFiles() {
        try {
            loadTlsFilesIfChanged();
            lastWarning = "";
        } catch (ConfigException exception) {
            String warning = "Keeping the previous TLS files: " + exception.getMessage();
            if (!warning.equals(lastWarning)) {
                lastWarning = warning;
                LOGGER.log(System.Logger.Level.WARNING, warning);
            }
        }
    }

    private void loadTlsFilesIfChanged() {
        TlsFiles tls = config.tls();
        if (tls == null) {
            return;
        }
        List<Long> modificationTimes = Stream.of(tls.ca(), tls.certificate(), tls.key())
                .map(path -> path.toFile().lastModified())
                .toList();
        if (!modificationTimes.equals(tlsModificationTimes)) {
            sslContext = tls.createClientContext();
            tlsModificationTimes = modificationTimes;
        }
    }
}
