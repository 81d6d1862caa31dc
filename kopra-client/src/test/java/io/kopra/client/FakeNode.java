package io.kopra.client;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.kopra.api.Limits;
import io.kopra.api.proto.GetShardMapRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.api.proto.ShardMap;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A scripted gRPC node on loopback. */
final class FakeNode extends KopraGrpc.KopraImplBase implements AutoCloseable {
    /** A handler returns this to end the stream instead of responding. */
    static final Response BREAK_STREAM = Response.newBuilder().setPosition(-1).build();

    final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    final Queue<String> clusterIds = new ConcurrentLinkedQueue<>();
    final AtomicInteger batchCount = new AtomicInteger();

    /** Returns null to leave a request unanswered. */
    volatile Function<Request, Response> handler = request -> Response.getDefaultInstance();

    volatile ShardMap shardMap = ShardMap.getDefaultInstance();

    /** Receives requests, and sends nothing. */
    volatile boolean isSilent;

    private final Server server;
    private final String address;

    FakeNode() throws IOException {
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(this)
                .maxInboundMessageSize(Limits.MAX_WIRE_MESSAGE_BYTES)
                .build()
                .start();
        address = "127.0.0.1:" + server.getPort();
    }

    String getAddress() {
        return address;
    }

    @Override
    public void getShardMap(GetShardMapRequest request, StreamObserver<ShardMap> responses) {
        responses.onNext(shardMap);
        responses.onCompleted();
    }

    @Override
    public StreamObserver<RequestBatch> executeBatches(StreamObserver<ResponseBatch> responses) {
        ((ServerCallStreamObserver<ResponseBatch>) responses).setOnCancelHandler(() -> {});
        return new StreamObserver<>() {
            private boolean isBroken;

            @Override
            public void onNext(RequestBatch batch) {
                if (isBroken) {
                    return;
                }
                batchCount.incrementAndGet();
                clusterIds.add(batch.getClusterId());
                requests.addAll(batch.getRequestsList());
                ResponseBatch.Builder answer = ResponseBatch.newBuilder().setShardMapVersion(shardMap.getVersion());
                for (Request request : batch.getRequestsList()) {
                    Response response = handler.apply(request);
                    isBroken |= BREAK_STREAM.equals(response);
                    if (response != null) {
                        answer.addResponses(response.toBuilder().setRequestId(request.getRequestId()));
                    }
                }
                if (isBroken) {
                    responses.onCompleted();
                } else if (!isSilent) {
                    responses.onNext(answer.build());
                }
            }

            @Override
            public void onError(Throwable failure) {}

            @Override
            public void onCompleted() {}
        };
    }

    @Override
    public void close() {
        try {
            server.shutdownNow().awaitTermination();
        } catch (InterruptedException exception) {
            throw new AssertionError(exception);
        }
    }
}
