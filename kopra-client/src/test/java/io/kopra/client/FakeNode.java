package io.kopra.client;

import io.kopra.api.Limits;
import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.StreamHello;
import io.kopra.api.proto.StreamKind;
import io.kopra.client.transport.FrameType;
import io.kopra.client.transport.FramedStream;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A scripted node on loopback. */
final class FakeNode implements AutoCloseable {
    /** A handler returns this to end the stream instead of responding. */
    static final Response BREAK_STREAM = Response.newBuilder().setPosition(-1).build();

    final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    final Queue<String> clusterIds = new ConcurrentLinkedQueue<>();
    final AtomicInteger batchCount = new AtomicInteger();

    /** Returns null to leave a request unanswered. */
    volatile Function<Request, Response> handler = request -> Response.getDefaultInstance();

    volatile ShardMap shardMap = ShardMap.getDefaultInstance();
    volatile Redirect redirect = Redirect.getDefaultInstance();

    /** Receives requests, and sends nothing. */
    volatile boolean isSilent;

    /** Responses wait this long, while probes are answered. */
    volatile long responseDelayMillis;

    volatile boolean delaysProbes;

    /** Reported to new connections. Release 0.5.0 reports 0. */
    volatile int highestClusterVersion;

    /** The next connection for large requests passes nothing after its hello. */
    final AtomicBoolean dropsNextBulkStream = new AtomicBoolean();

    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final String address;

    FakeNode() {
        Channel serverSocket = new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new NodeStream());
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        address = "127.0.0.1:" + ((InetSocketAddress) serverSocket.localAddress()).getPort();
    }

    String getAddress() {
        return address;
    }

    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private final class NodeStream extends FramedStream {
        private boolean isDropped;

        NodeStream() {
            super(Limits.MAX_WIRE_MESSAGE_BYTES);
        }

        @Override
        protected void handleFrame(FrameType type, ByteBuffer payload) throws IOException {
            if (type == FrameType.HELLO) {
                StreamHello hello = StreamHello.parseFrom(payload);
                isDropped =
                        hello.getKind() == StreamKind.STREAM_KIND_CLIENT_BULK && dropsNextBulkStream.getAndSet(false);
                sendFrame(
                        type,
                        hello.toBuilder()
                                .setHighestClusterVersion(highestClusterVersion)
                                .build());
            } else if (type != FrameType.DATA) {
                sendFrame(type, shardMap);
            } else if (!isDropped) {
                executeBatch(RequestBatch.parseFrom(payload));
            }
        }

        @Override
        protected void handleClose(String cause) {}

        private void executeBatch(RequestBatch batch) {
            batchCount.incrementAndGet();
            clusterIds.add(batch.getClusterId());
            requests.addAll(batch.getRequestsList());
            ResponseBatch.Builder answer = ResponseBatch.newBuilder()
                    .setShardMapVersion(shardMap.getVersion())
                    .setRedirect(redirect);
            boolean isBroken = false;
            for (Request request : batch.getRequestsList()) {
                Response response = handler.apply(request);
                isBroken |= BREAK_STREAM.equals(response);
                if (response != null) {
                    answer.addResponses(response.toBuilder().setRequestId(request.getRequestId()));
                }
            }
            if (isBroken) {
                closeStream("scripted");
            } else if (responseDelayMillis > 0 && (delaysProbes || answer.getResponsesCount() > 0)) {
                var unused = eventLoop.schedule(
                        () -> sendFrame(FrameType.DATA, answer.build()), responseDelayMillis, TimeUnit.MILLISECONDS);
            } else if (!isSilent) {
                sendFrame(FrameType.DATA, answer.build());
            }
        }
    }
}
