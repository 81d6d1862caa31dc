package io.kopra.server.rpc;

import static io.kopra.server.peer.ServiceDefinitions.bindMethod;

import io.grpc.ServerServiceDefinition;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.runtime.Intervals;
import io.kopra.server.peer.IoThreads;
import io.kopra.server.peer.ServiceDefinitions;
import io.kopra.server.loop.EventLoop;
import io.kopra.server.loop.Priority;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** The data API. */
public final class KopraService {
    private final EventLoop loop;
    private final RequestQueue requests;
    private final Supplier<ShardMap> shardMap;
    private final Intervals intervals;
    private final LongConsumer onConnectionClosed;
    private final AtomicLong unsentBytes = new AtomicLong();

    /** {@code shardMap} is called on any thread, and has version 0 while the node is empty. */
    public KopraService(
            EventLoop loop,
            RequestQueue requests,
            Supplier<ShardMap> shardMap,
            Intervals intervals,
            LongConsumer onConnectionClosed) {
        this.onConnectionClosed = onConnectionClosed;
        this.loop = loop;
        this.requests = requests;
        this.shardMap = shardMap;
        this.intervals = intervals;
    }

    ServerServiceDefinition bindService() {
        return ServiceDefinitions.bindService(
                KopraGrpc.getServiceDescriptor(),
                List.of(
                        bindMethod(KopraGrpc.getExecuteMethod(), (call, _) -> new UnaryCall(call, loop, requests)),
                        bindMethod(KopraGrpc.getWatchMethod(), (call, _) -> new WatchCall(call, loop, requests)),
                        bindMethod(
                                KopraGrpc.getExecuteBatchesMethod(),
                                (call, _) -> new BatchCall(call, loop, requests, shardMap)),
                        bindMethod(KopraGrpc.getGetShardMapMethod(), ServerCalls.asyncUnaryCall(this::getShardMap))));
    }

    ServerTransportFilter createConnectionFilter(IoThreads ioThreads) {
        return ClientConnection.createFilter(
                ioThreads,
                intervals,
                unsentBytes,
                connectionId -> loop.submitEvent(Priority.CLIENT, () -> onConnectionClosed.accept(connectionId)));
    }

    /** Returns the response bytes that wait for clients to read them. */
    public long getUnsentBytes() {
        return unsentBytes.get();
    }

    private void getShardMap(InputStream unusedRequest, StreamObserver<ShardMap> responses) {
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
