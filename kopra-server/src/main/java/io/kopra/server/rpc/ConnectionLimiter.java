package io.kopra.server.rpc;

import com.google.common.util.concurrent.RateLimiter;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.kopra.server.peer.AcceptedSockets;
import io.kopra.server.security.AccessControl;
import io.kopra.server.security.Identity.Role;
import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Logger;

/**
 * Enforces {@link ConnectionLimits}. It refuses a connection beyond their number, and closes the largest one beyond their
 * bytes. Its filter must follow those of {@link AccessControl} and {@link ClientConnection}. Thread-safe.
 */
final class ConnectionLimiter extends ServerTransportFilter implements ServerInterceptor {
    private static final Logger LOGGER = Logger.getLogger(ConnectionLimiter.class.getName());
    private static final Attributes.Key<MeteredSocket> SOCKET = Attributes.Key.create("kopra-metered-socket");

    private final ConnectionLimits limits;
    private final AcceptedSockets acceptedSockets;
    private final SequencedSet<Channel> handshakes = new LinkedHashSet<>();
    private final Set<MeteredSocket> sockets = new HashSet<>();
    private final AtomicLong totalBytes = new AtomicLong();
    private final RateLimiter logRate = RateLimiter.create(1);

    ConnectionLimiter(ConnectionLimits limits, AcceptedSockets acceptedSockets) {
        this.limits = limits;
        this.acceptedSockets = acceptedSockets;
    }

    long getTotalBytes() {
        return totalBytes.get();
    }

    /** A connection has no role yet, so at the limit the oldest handshake ends, and a new peer can still connect. */
    synchronized void startHandshake(Channel channel) {
        if (handshakes.size() >= limits.maxConnectionCount()) {
            var _ = handshakes.removeFirst().close();
        }
        handshakes.add(channel);
        channel.closeFuture().addListener(_ -> endHandshake(channel));
    }

    @Override
    public Attributes transportReady(Attributes attributes) {
        Channel channel = acceptedSockets.findSocket(attributes);
        if (channel == null) {
            return attributes;
        }
        endHandshake(channel);
        if (AccessControl.checkRole(attributes, Role.ADMIN, "An unlimited connection") == null) {
            return attributes;
        }
        MeteredSocket socket = new MeteredSocket(channel, ClientConnection.getConnection(attributes), this::addBytes);
        channel.pipeline().addFirst(socket);
        admitSocket(socket);
        channel.closeFuture().addListener(_ -> removeSocket(socket));
        return attributes.toBuilder().set(SOCKET, socket).build();
    }

    /** One read can hold thousands of calls, and gRPC starts them even after their connection has closed. */
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        MeteredSocket socket = call.getAttributes().get(SOCKET);
        if (socket != null) {
            socket.measureBytes();
            if (socket.isClosed()) {
                call.close(Status.RESOURCE_EXHAUSTED, new Metadata());
                return new ServerCall.Listener<>() {};
            }
        }
        return next.startCall(call, headers);
    }

    private synchronized void endHandshake(Channel channel) {
        handshakes.remove(channel);
    }

    private synchronized void admitSocket(MeteredSocket socket) {
        sockets.add(socket);
        if (sockets.size() > limits.maxConnectionCount()) {
            closeSocket(
                    socket, "The node is at its limit of %d client connections".formatted(limits.maxConnectionCount()));
        }
    }

    private synchronized void removeSocket(MeteredSocket socket) {
        sockets.remove(socket);
        totalBytes.addAndGet(-socket.stopMeasuring());
    }

    private void addBytes(long byteCount) {
        if (totalBytes.addAndGet(byteCount) > limits.maxBytes() && byteCount > 0) {
            closeLargestSockets();
        }
    }

    private synchronized void closeLargestSockets() {
        while (totalBytes.get() > limits.maxBytes() && !sockets.isEmpty()) {
            MeteredSocket largest = Collections.max(sockets, Comparator.comparingLong(MeteredSocket::getBytes));
            closeSocket(
                    largest,
                    "Client connections hold %d bytes, above the node's limit of %d, and this one holds the most: %d"
                            .formatted(totalBytes.get(), limits.maxBytes(), largest.getBytes()));
        }
    }

    private void closeSocket(MeteredSocket socket, String reason) {
        if (logRate.tryAcquire()) {
            LOGGER.warning("Closing the connection from %s: %s".formatted(socket.getRemoteAddress(), reason));
        }
        removeSocket(socket);
        socket.closeWithReason(reason);
    }
}
