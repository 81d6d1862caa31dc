package io.kopra.server.peer;

import io.kopra.api.proto.StreamHello;
import io.kopra.client.config.Addresses;
import io.kopra.client.transport.FramedStream;
import io.kopra.client.transport.HostResolver;
import io.kopra.client.transport.StreamDialer;
import io.kopra.core.environment.Lane;
import io.kopra.server.security.Credential;
import io.kopra.server.security.NodeTls;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Connects to peers.
 *
 * @param ownAddress the address of this node in the shard map
 * @param tls null for plaintext
 * @param dialAddresses where to connect instead of a peer's address. The certificate must still name the peer's host.
 * @param maxConnectionBytes a connection that has carried this much is replaced, which replaces its TLS keys
 */
public record PeerDialer(
        String ownAddress, @Nullable NodeTls tls, Map<String, String> dialAddresses, long maxConnectionBytes) {
    /** Below the kernel's first SYN retransmission at 1 s, so that a healed partition is noticed sooner. */
    private static final int CONNECT_TIMEOUT_MILLIS = 600;

    /** RFC 8446, section 5.5, limits an AES-GCM key to about 390 GB, and Netty never updates a key. */
    private static final long MAX_CONNECTION_BYTES = 64L << 30;

    public PeerDialer(String ownAddress, @Nullable NodeTls tls, Map<String, String> dialAddresses) {
        this(ownAddress, tls, dialAddresses, MAX_CONNECTION_BYTES);
    }

    interface ConnectListener {
        /** {@code expiryMillis} is when the first of the two nodes' certificates expires. */
        void handleConnected(Credential peerCredential, long expiryMillis);
    }

    /** Calls {@code listener} or closes {@code connection}, on {@code handshakeThread}. */
    void connectPeer(FramedStream connection, String address, EventLoop handshakeThread, ConnectListener listener) {
        NodeTls.Contexts contexts = tls == null ? null : tls.getContexts();
        new StreamDialer(handshakeThread, contexts == null ? null : contexts.client(), CONNECT_TIMEOUT_MILLIS)
                .connectStream(connection, address, dialAddresses.getOrDefault(address, address), () -> {
                    if (contexts == null) {
                        listener.handleConnected(Credential.INSECURE, Long.MAX_VALUE);
                        return;
                    }
                    SslHandler handler = connection.getChannel().pipeline().get(SslHandler.class);
                    Credential credential =
                            Credential.readFromSession(handler.engine().getSession());
                    listener.handleConnected(
                            credential,
                            Math.min(
                                    credential.getExpiryMillis(),
                                    contexts.certificateExpiry().toEpochMilli()));
                });
    }

    /** Runs {@code onMoved}, on any thread, if the host of {@code address} no longer resolves to {@code ipAddress}. */
    void checkResolution(String address, InetAddress ipAddress, Runnable onMoved) {
        var _ = HostResolver.getResolver(Addresses.parseAddress(dialAddresses.getOrDefault(address, address)))
                .resolveHost()
                .thenAccept(ipAddresses -> {
                    if (!ipAddresses.isEmpty() && !ipAddresses.contains(ipAddress)) {
                        onMoved.run();
                    }
                });
    }

    /**
     * Two peers share one live connection, so that TCP's acknowledgements travel with frames and need no packets of their
     * own. The one with the lower address opens it (journal/peer-connections.md).
     */
    StreamHello createHello(String address, Lane lane, long processId) {
        boolean isShared = lane == Lane.LIVE && ownAddress.compareTo(address) < 0;
        return PeerProtocol.createHello(lane)
                .setCallerAddress(ownAddress)
                .setCalledAddress(address)
                .setProcessId(processId)
                .setReturnAddress(isShared ? ownAddress : "")
                .build();
    }
}
