package io.kopra.server.rpc;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.util.concurrent.RateLimiter;
import io.kopra.server.security.Identity.Role;
import io.netty.channel.Channel;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Logger;

/**
 * Enforces {@link ConnectionLimits}. Beyond their number, it closes a connection of the certificate that has the most. It closes the largest one beyond their
 * bytes. Thread-safe.
 */
final class ConnectionLimiter {
    private static final Logger LOGGER = Logger.getLogger(ConnectionLimiter.class.getName());

    private final ConnectionLimits limits;
    private final SequencedSet<Channel> handshakes = new LinkedHashSet<>();
    private final Set<MeteredSocket> clientSockets = new HashSet<>();
    private final SetMultimap<Long, MeteredSocket> clientSocketsByCertificate = LinkedHashMultimap.create();
    private final AtomicLong totalBytes = new AtomicLong();
    private final RateLimiter logRate = RateLimiter.create(1);
    private int socketCount;

    ConnectionLimiter(ConnectionLimits limits) {
        this.limits = limits;
    }

    long getTotalBytes() {
        return totalBytes.get();
    }

    /** Returns whether {@code metered} should start no further call, so that no connection needs to be closed. */
    boolean isMemoryLow(MeteredSocket metered) {
        long halfBytes = limits.maxBytes() / 2;
        return totalBytes.get() > halfBytes && metered.getBytes() > halfBytes / limits.maxClientCount();
    }

    /** A connection has no role yet, so at the limit the oldest handshake ends, and a new peer can still connect. */
    synchronized void startHandshake(Channel channel) {
        if (handshakes.size() >= limits.maxHandshakeCount()) {
            // This skips the handlers of gRPC and TLS, which would keep the descriptor while they wait for the client.
            var _ = handshakes.removeFirst().pipeline().firstContext().close();
        }
        handshakes.add(channel);
        channel.closeFuture().addListener(_ -> endHandshake(channel));
    }

    synchronized void endHandshake(Channel channel) {
        handshakes.remove(channel);
    }

    /** Returns false if {@code metered} is refused, and about to close. Called on the socket's thread. */
    synchronized boolean admitSocket(MeteredSocket metered) {
        endHandshake(metered.socket);
        boolean isClient = metered.connection.getCredential().checkRole(Role.ADMIN, "An unmetered connection") != null;
        if (socketCount >= limits.maxSocketCount()) {
            closeSocket(metered, "The node is at its limit of %d connections".formatted(limits.maxSocketCount()));
            return false;
        }
        if (isClient && clientSockets.size() >= limits.maxClientCount() && !tryMakeRoom(metered)) {
            closeSocket(
                    metered, "The node is at its limit of %d client connections".formatted(limits.maxClientCount()));
            return false;
        }
        socketCount++;
        TrafficKeyLimit.applyLimit(metered, limits.maxTransferredBytes());
        if (isClient) {
            clientSockets.add(metered);
            clientSocketsByCertificate.put(getCertificateId(metered), metered);
            metered.startMeasuring(this::addBytes);
        }
        metered.socket.closeFuture().addListener(_ -> releaseSocket(metered));
        return true;
    }

    /** Closes the newest connection of the certificate with the most, if that still has no fewer than the one of {@code metered} then. */
    private boolean tryMakeRoom(MeteredSocket metered) {
        int ownCount = clientSocketsByCertificate.get(getCertificateId(metered)).size();
        Collection<MeteredSocket> largestShare = clientSocketsByCertificate.asMap().values().stream()
                .max(Comparator.comparingInt(Collection::size))
                .orElse(List.of());
        if (largestShare.size() <= ownCount + 1) {
            return false;
        }
        closeSocket(
                Iterables.getLast(largestShare),
                "The node is at its limit of %d client connections, and this certificate has the most: %d"
                        .formatted(limits.maxClientCount(), largestShare.size()));
        return true;
    }

    private static long getCertificateId(MeteredSocket metered) {
        return metered.connection.getCredential().getCertificateId();
    }

    private synchronized void releaseSocket(MeteredSocket metered) {
        socketCount--;
        stopMeasuring(metered);
    }

    private void stopMeasuring(MeteredSocket metered) {
        long byteCount = metered.stopMeasuring();
        if (clientSockets.remove(metered)) {
            clientSocketsByCertificate.remove(getCertificateId(metered), metered);
            totalBytes.addAndGet(-byteCount);
        }
    }

    private void addBytes(long byteCount) {
        if (totalBytes.addAndGet(byteCount) > limits.maxBytes() && byteCount > 0) {
            closeLargestSockets();
        }
    }

    private synchronized void closeLargestSockets() {
        while (totalBytes.get() > limits.maxBytes() && !clientSockets.isEmpty()) {
            MeteredSocket largest = Collections.max(clientSockets, Comparator.comparingLong(MeteredSocket::getBytes));
            closeSocket(
                    largest,
                    "Client connections hold %d bytes, above the node's limit of %d, and this one holds the most: %d"
                            .formatted(totalBytes.get(), limits.maxBytes(), largest.getBytes()));
        }
    }

    private void closeSocket(MeteredSocket metered, String reason) {
        if (logRate.tryAcquire()) {
            LOGGER.warning("Closing the connection from %s: %s".formatted(metered.socket.remoteAddress(), reason));
        }
        stopMeasuring(metered);
        metered.requestRefusal(reason);
    }
}
