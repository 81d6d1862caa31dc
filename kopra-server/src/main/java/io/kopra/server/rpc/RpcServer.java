package io.kopra.server.rpc;

import static io.kopra.server.rpc.GrpcConnections.requireRole;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.protobuf.Empty;
import io.grpc.BindableService;
import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionService;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.client.config.Addresses;
import io.kopra.client.config.Channels;
import io.kopra.core.environment.Network;
import io.kopra.server.peer.PeerNetwork;
import io.kopra.server.peer.PeerProtocol;
import io.kopra.server.reactor.IoThreads;
import io.kopra.server.security.Identity.Role;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node's one port, for gRPC and framed streams. gRPC's handlers run on the I/O threads and never block. */
public final class RpcServer {
    /** Allows one connection to carry 100,000 watch streams. */
    private static final int MAX_CALLS_PER_CONNECTION = 1 << 17;

    /** Finds the connections of hosts that have disappeared. */
    private static final int KEEPALIVE_SECONDS = 30;

    private static final int MIN_CLIENT_KEEPALIVE_SECONDS = 1;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

    /** The services of one node. */
    public record Services(
            KopraService kopra, BindableService admin, PeerNetwork peers, Supplier<Set<String>> revokedKeyHashes) {
        /** Returns a refusal if a client has called another member. Any other address may be an alias or a load balancer. */
        @Nullable
        String findMisdirection(@Nullable String calledAddress) {
            return calledAddress != null
                            && kopra.getShardMap().getMembersList().stream()
                                    .anyMatch(member -> member.getAddress().equals(calledAddress))
                    ? peers.findAddressMismatch(calledAddress)
                    : null;
        }
    }

    private final HealthStatusManager health = new HealthStatusManager();
    private final UnfinishedMessages unfinishedMessages = new UnfinishedMessages();
    private final ConnectionLimiter connectionLimiter;
    private final ConnectionAcceptor acceptor;
    private final GrpcConnections grpcConnections;
    private final Server server;
    private final StalledStreamEvictor evictor;
    private final Future<?> evictionTimer;
    private final RevocationEnforcer revocations;
    private final Future<?> revocationTimer;

    /** Listens at once. {@code sslContext} is null for plaintext, where every caller has every permission. */
    public RpcServer(
            String listenAddress,
            @Nullable Supplier<SslContext> sslContext,
            IoThreads ioThreads,
            Services services,
            ConnectionLimits limits)
            throws IOException {
        setServing(false);
        InetSocketAddress address = Addresses.parseAddress(listenAddress);
        connectionLimiter = new ConnectionLimiter(limits);
        evictor = new StalledStreamEvictor(services.kopra());
        grpcConnections = new GrpcConnections(services.kopra(), connectionLimiter, evictor);
        revocations = new RevocationEnforcer(services.revokedKeyHashes(), services.kopra());
        services.peers().setDialedSocketListener(revocations::addSocket);
        acceptor = new ConnectionAcceptor(
                sslContext,
                connectionLimiter,
                grpcConnections,
                new StreamAcceptor(services, ioThreads, connectionLimiter, unfinishedMessages),
                revocations);
        server = NettyServerBuilder.forAddress(new InetSocketAddress(address.getHostString(), address.getPort()))
                .channelFactory(acceptor::createServerSocket)
                .bossEventLoopGroup(ioThreads.getHandshakeThread())
                .workerEventLoopGroup(ioThreads.getGroup())
                .directExecutor()
                .flowControlWindow(Channels.FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(Network.MAX_FRAME_BYTES)
                .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
                // Size limits are checked before decoding, which needs each message's uncompressed size.
                .decompressorRegistry(DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, false))
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveTime(MIN_CLIENT_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .addStreamTracerFactory(unfinishedMessages)
                .addStreamTracerFactory(new AuxiliaryCalls())
                .intercept(AuxiliaryCalls::interceptCall)
                .addTransportFilter(grpcConnections)
                .addService(requireRole(Role.CLIENT, services.kopra().bindService()))
                .addService(requireRole(Role.CLIENT, health.getHealthService().bindService()))
                .addService(requireRole(
                        Role.CLIENT, ProtoReflectionServiceV1.newInstance().bindService()))
                .addService(requireRole(Role.CLIENT, createAlphaReflectionService()))
                .addService(requireRole(Role.ADMIN, bindAdminService(services)))
                .addService(requireRole(Role.NODE, createPeerRefusal()))
                .build();
        try {
            server.start();
        } catch (IOException e) {
            throw new IOException(
                    "Cannot listen on " + listenAddress + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
        revocationTimer = ioThreads
                .getHandshakeThread()
                .scheduleWithFixedDelay(
                        revocations::closeRevokedSockets,
                        0,
                        RevocationEnforcer.CHECK_INTERVAL.toNanos(),
                        TimeUnit.NANOSECONDS);
        long intervalNanos = StalledStreamEvictor.CHECK_INTERVAL.toNanos();
        evictionTimer = ioThreads
                .getHandshakeThread()
                .scheduleWithFixedDelay(evictor::checkConnections, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    }

    /** An admin call acts on one node of one cluster, so no other node may answer it. */
    private static ServerServiceDefinition bindAdminService(Services services) {
        return ServerInterceptors.intercept(services.admin(), new AdminAuditLog(), new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                String expectedId = Strings.nullToEmpty(headers.get(Channels.CLUSTER_ID_HEADER));
                String ownId = services.kopra().getShardMap().getClusterId();
                if (!expectedId.isEmpty() && !ownId.isEmpty() && !ownId.equals(expectedId)) {
                    Metadata trailers = new Metadata();
                    trailers.put(Channels.CLUSTER_ID_HEADER, ownId);
                    call.close(Status.UNAVAILABLE.withDescription("The node belongs to cluster " + ownId), trailers);
                    return new ServerCall.Listener<>() {};
                }
                String refusal = services.findMisdirection(call.getAuthority());
                if (refusal == null) {
                    return next.startCall(call, headers);
                }
                call.close(Status.UNAVAILABLE.withDescription(refusal), new Metadata());
                GrpcConnections.sendGoAway(ClientConnection.getConnection(call.getAttributes()));
                return new ServerCall.Listener<>() {};
            }
        });
    }

    @SuppressWarnings("deprecation") // Python's reflection client knows only v1alpha.
    private static ServerServiceDefinition createAlphaReflectionService() {
        return ProtoReflectionService.newInstance().bindService();
    }

    /** Nodes of peer protocol version 1 call this method, and log the status with which it ends. */
    private static ServerServiceDefinition createPeerRefusal() {
        String serviceName = "kopra.internal.PeerTransport";
        var marshaller = ProtoUtils.marshaller(Empty.getDefaultInstance());
        var method = MethodDescriptor.newBuilder(marshaller, marshaller)
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .setFullMethodName(serviceName + "/StreamFrames")
                .build();
        return ServerServiceDefinition.builder(serviceName)
                .addMethod(method, (call, _) -> {
                    call.close(
                            Status.FAILED_PRECONDITION.withDescription(PeerProtocol.describeVersionConflict(1)),
                            new Metadata());
                    return new ServerCall.Listener<>() {};
                })
                .build();
    }

    /** Sets what the gRPC health service reports. */
    public void setServing(boolean isServing) {
        ServingStatus status = isServing ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
        health.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
        health.setStatus(KopraGrpc.SERVICE_NAME, status);
    }

    /** Returns the bytes of the messages that clients have begun to send and not finished. */
    public long getUnfinishedBytes() {
        return unfinishedMessages.getTotalBytes();
    }

    /** Returns the bytes that count toward {@link ConnectionLimits#maxBytes}. */
    public long getConnectionBytes() {
        return connectionLimiter.getTotalBytes();
    }

    StalledStreamEvictor getEvictor() {
        return evictor;
    }

    /** Makes gRPC clients use another node for their next calls. The port stays open for peers. */
    public void drainGrpcConnections() {
        grpcConnections.drainConnections();
    }

    /** Returns the version of the newest shard map whose revoked keys every connection refuses. */
    public long getRevocationMapVersion() {
        return revocations.getEnforcedMapVersion();
    }

    public long getFailedHandshakeCount() {
        return acceptor.getFailedHandshakeCount();
    }

    /** Closes the port and every connection. */
    public void stop() throws InterruptedException {
        evictionTimer.cancel(false);
        revocationTimer.cancel(false);
        server.shutdownNow().awaitTermination(STOP_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        acceptor.closeSockets();
    }
}
