package io.kopra.server.rpc;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.kopra.server.security.Credential;
import io.kopra.server.security.Identity.Role;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Attaches its {@link ClientConnection} to each gRPC transport, and checks each call against that connection's certificate
 * and limits. gRPC itself knows neither the certificate nor, in its API, the socket. Thread-safe.
 */
final class GrpcConnections extends ServerTransportFilter {
    private static final Attributes.Key<MeteredSocket> SOCKET = Attributes.Key.create("kopra-metered-socket");
    private static final Metadata.Key<String> BOOT_ID =
            Metadata.Key.of("kopra-boot-id", Metadata.ASCII_STRING_MARSHALLER);

    /** A client is told to reconnect this long before its certificate expires, in case that was renewed. */
    private static final long RENEWAL_MARGIN_MILLIS = 10_000;

    private record Endpoints(
            @Nullable SocketAddress localAddress, @Nullable SocketAddress remoteAddress) {}

    private final KopraService service;
    private final ConnectionLimiter limiter;
    private final StalledStreamEvictor evictor;
    private final Map<Endpoints, ClientConnection> connections = new ConcurrentHashMap<>();
    private volatile boolean isDraining;

    GrpcConnections(KopraService service, ConnectionLimiter limiter, StalledStreamEvictor evictor) {
        this.service = service;
        this.limiter = limiter;
        this.evictor = evictor;
    }

    /** Returns {@code definition}, refusing callers that lack {@code role}. */
    static ServerServiceDefinition requireRole(Role role, ServerServiceDefinition definition) {
        return ServerInterceptors.intercept(definition, new CallGuard(role));
    }

    /** Sends GOAWAY on every connection, and refuses new ones. */
    void drainConnections() {
        isDraining = true;
        connections.values().forEach(GrpcConnections::sendGoAway);
    }

    /** gRPC's handler turns the close into a graceful shutdown, in which the open calls continue. */
    static void sendGoAway(ClientConnection connection) {
        var _ = connection.getSocket().close();
    }

    private static void scheduleRenewal(ClientConnection connection) {
        long validMillis = connection.getCredential().getExpiryMillis() - System.currentTimeMillis();
        long delayMillis = validMillis > RENEWAL_MARGIN_MILLIS ? validMillis - RENEWAL_MARGIN_MILLIS : validMillis;
        Future<?> timer = connection
                .getSocket()
                .eventLoop()
                .schedule(() -> sendGoAway(connection), delayMillis, TimeUnit.MILLISECONDS);
        connection.getSocket().closeFuture().addListener(_ -> timer.cancel(false));
    }

    /** Called before gRPC gets {@code socket}. Returns false if the node is stopping. */
    boolean tryAddSocket(Channel socket, Credential credential) {
        Endpoints endpoints = new Endpoints(socket.localAddress(), socket.remoteAddress());
        ClientConnection connection = service.openConnection(socket, credential);
        connection.markGrpc();
        connections.put(endpoints, connection);
        socket.closeFuture().addListener(_ -> connections.remove(endpoints, connection));
        return !isDraining;
    }

    @Override
    public Attributes transportReady(Attributes attributes) {
        ClientConnection connection = connections.get(new Endpoints(
                attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR), attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
        if (connection == null) {
            // The socket has closed.
            return attributes;
        }
        MeteredSocket socket = new MeteredGrpcSocket(connection);
        if (limiter.admitSocket(socket)) {
            Http2ConnectionHandler http2 = connection.getSocket().pipeline().get(Http2ConnectionHandler.class);
            http2.decoder()
                    .frameListener(new UnaryCallShedder(
                            http2,
                            service.getRequests(),
                            connection.getCredential().getCertificateId(),
                            () -> limiter.isMemoryLow(socket)));
            BlockedStreams blockedStreams = new BlockedStreams(connection, http2);
            http2.decoder().frameListener(blockedStreams);
            evictor.addConnection(blockedStreams);
            scheduleRenewal(connection);
        }
        return attributes.toBuilder()
                .set(ClientConnection.KEY, connection)
                .set(SOCKET, socket)
                .build();
    }

    private record CallGuard(Role requiredRole) implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            Status refusal = checkCall(call);
            if (refusal != null) {
                call.close(refusal, new Metadata());
                return new ServerCall.Listener<>() {};
            }
            ClientConnection.getConnection(call.getAttributes()).recordBootId(headers.get(BOOT_ID));
            return next.startCall(call, headers);
        }

        /** One read can hold thousands of calls, and gRPC starts them even after their connection has closed. */
        private @Nullable Status checkCall(ServerCall<?, ?> call) {
            MeteredSocket socket = call.getAttributes().get(SOCKET);
            if (socket == null) {
                return Status.UNAVAILABLE;
            }
            socket.measureBytes();
            return socket.isClosed()
                    ? Status.RESOURCE_EXHAUSTED
                    : socket.connection
                            .getCredential()
                            .checkRole(requiredRole, call.getMethodDescriptor().getFullMethodName());
        }
    }
}
