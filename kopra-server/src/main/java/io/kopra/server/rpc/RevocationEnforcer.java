package io.kopra.server.rpc;

import com.google.common.util.concurrent.RateLimiter;
import io.kopra.server.security.Credential;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.logging.Logger;

/** Ends the access of the keys that are revoked, on accepted and dialed sockets. Only the handshake thread calls it. */
final class RevocationEnforcer {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private static final Logger LOGGER = Logger.getLogger(RevocationEnforcer.class.getName());

    /** Calls are refused at once. This delay lets a caller receive the reason. */
    private static final Duration CLOSE_DELAY = Duration.ofSeconds(2);

    private final RateLimiter logRate = RateLimiter.create(1);
    private final Supplier<Set<String>> keyHashReader;

    /** A socket's own thread removes it. */
    private final Map<Channel, Credential> credentialsBySocket = new ConcurrentHashMap<>();

    private final KopraService node;
    private Set<String> revokedKeyHashes = Set.of();
    private volatile long enforcedMapVersion;

    RevocationEnforcer(Supplier<Set<String>> keyHashReader, KopraService node) {
        this.keyHashReader = keyHashReader;
        this.node = node;
    }

    /** Any thread may call this. */
    long getEnforcedMapVersion() {
        return enforcedMapVersion;
    }

    /**
     * Returns false if it has closed {@code socket}. A node that does not run may have missed an unrevocation, so it gives no final
     * refusal, and the caller tries another node.
     */
    boolean tryAddAcceptedSocket(Channel socket, Credential credential) {
        addSocket(socket, credential);
        if (credential.isRevoked() && !node.isRunning()) {
            var _ = socket.close();
            return false;
        }
        return true;
    }

    void addSocket(Channel socket, Credential credential) {
        closeRevokedSockets();
        closeIfRevoked(socket, credential);
        credentialsBySocket.put(socket, credential);
        socket.closeFuture().addListener(_ -> credentialsBySocket.remove(socket));
    }

    void closeRevokedSockets() {
        // The keys are read second, so they are those of this version or a later one.
        long mapVersion = node.getShardMap().getVersion();
        Set<String> keyHashes = keyHashReader.get();
        if (!keyHashes.equals(revokedKeyHashes)) {
            revokedKeyHashes = keyHashes;
            credentialsBySocket.forEach(this::closeIfRevoked);
        }
        enforcedMapVersion = mapVersion;
    }

    /** The close skips the handler of gRPC, which would let the open calls continue. */
    private void closeIfRevoked(Channel socket, Credential credential) {
        if (credential.applyRevocations(revokedKeyHashes)) {
            if (logRate.tryAcquire()) {
                LOGGER.warning("Closing a connection with a revoked key: remoteAddress=%s, %s"
                        .formatted(socket.remoteAddress(), credential.describeCertificate()));
            }
            var _ = socket.eventLoop()
                    .schedule(
                            () -> {
                                ChannelHandlerContext firstHandler =
                                        socket.pipeline().firstContext();
                                if (firstHandler != null) {
                                    var _ = firstHandler.close();
                                }
                            },
                            CLOSE_DELAY.toNanos(),
                            TimeUnit.NANOSECONDS);
        }
    }
}
