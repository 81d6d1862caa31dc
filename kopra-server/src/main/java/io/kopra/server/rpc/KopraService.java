package io.kopra.server.rpc;

import static io.kopra.server.rpc.ServiceDefinitions.bindMethod;

import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.kopra.api.proto.GetShardMapRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.clock.SenderClock;
import io.kopra.core.runtime.Intervals;
import io.kopra.server.reactor.Reactor;
import io.kopra.server.reactor.SystemClock;
import io.kopra.server.security.Credential;
import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** The data API, for gRPC calls and framed streams. */
public final class KopraService {
    private final Reactor reactor;
    private final RequestQueue requests;
    private final Supplier<ShardMap> shardMap;
    private final BooleanSupplier isRunning;
    private final Supplier<Redirect> redirect;
    private final Intervals intervals;
    private final BooleanSupplier trustsLocalClocks;
    private final LongConsumer onConnectionClosed;
    private final AtomicLong unsentBytes = new AtomicLong();

    /** The suppliers are called on any thread. The shard map has version 0 while the node is empty. */
    public KopraService(
            Reactor reactor,
            RequestQueue requests,
            Supplier<ShardMap> shardMap,
            BooleanSupplier isRunning,
            Supplier<Redirect> redirect,
            Intervals intervals,
            BooleanSupplier trustsLocalClocks,
            LongConsumer onConnectionClosed) {
        this.onConnectionClosed = onConnectionClosed;
        this.reactor = reactor;
        this.requests = requests;
        this.shardMap = shardMap;
        this.isRunning = isRunning;
        this.redirect = redirect;
        this.intervals = intervals;
        this.trustsLocalClocks = trustsLocalClocks;
    }

    ServerServiceDefinition bindService() {
        return ServiceDefinitions.bindService(
                KopraGrpc.getServiceDescriptor(),
                List.of(
                        bindMethod(KopraGrpc.getExecuteMethod(), (call, _) -> new UnaryCall(call, reactor, requests)),
                        bindMethod(KopraGrpc.getWatchMethod(), (call, _) -> new WatchCall(call, reactor, requests)),
                        bindMethod(KopraGrpc.getExecuteBatchesMethod(), (call, _) -> new BatchCall(call, this)),
                        bindMethod(
                                KopraGrpc.getGetShardMapMethod(),
                                GetShardMapRequest.parser(),
                                ServerCalls.asyncUnaryCall(this::sendShardMap))));
    }

    ClientConnection openConnection(Channel socket, Credential credential) {
        ClientConnection connection = new ClientConnection(
                socket, credential, new SenderClock(SystemClock.INSTANCE, intervals), trustsLocalClocks, unsentBytes);
        socket.closeFuture()
                .addListener(_ -> reactor.submitClientEvent(
                        connection.getFlow(), () -> 1, () -> onConnectionClosed.accept(connection.getId())));
        return connection;
    }

    BatchSession createSession(ClientConnection connection, Consumer<ResponseBatch> sender) {
        return new BatchSession(reactor, requests, shardMap, isRunning, redirect, connection, sender);
    }

    RequestQueue getRequests() {
        return requests;
    }

    Reactor getReactor() {
        return reactor;
    }

    boolean isRunning() {
        return isRunning.getAsBoolean();
    }

    ShardMap getShardMap() {
        return shardMap.get();
    }

    /** Returns the response bytes that wait for clients to read them. */
    public long getUnsentBytes() {
        return unsentBytes.get();
    }

    private void sendShardMap(GetShardMapRequest request, StreamObserver<ShardMap> responses) {
        if (request.getRequiresRunningNode() && !isRunning.getAsBoolean()) {
            responses.onError(Status.UNAVAILABLE
                    .withDescription("The node is not running")
                    .asException());
            return;
        }
        ShardMap map = shardMap.get();
        if (map.getVersion() == 0) {
            responses.onError(Status.UNAVAILABLE
                    .withDescription("The node is empty: it waits for `kopra init`, or to join its cluster")
                    .asException());
            return;
        }
        responses.onNext(map);
        responses.onCompleted();
    }
}
