package io.kopra.server.rpc;

import io.kopra.api.proto.KopraGrpc;
import io.kopra.client.config.Addresses;
import io.kopra.server.StubServer;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An HTTP/2 connection to a {@link StubServer}, for frames that a gRPC client would not send. */
final class RawConnection {
    private final String address;
    private final Channel socket;

    RawConnection(StubServer server, @Nullable SslContext sslContext) {
        address = server.address;
        InetSocketAddress target = Addresses.parseAddress(address);
        socket = new Bootstrap()
                .group(server.ioThreads.getGroup())
                .channel(EpollSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (sslContext != null) {
                            channel.pipeline()
                                    .addLast(sslContext.newHandler(
                                            channel.alloc(), target.getHostString(), target.getPort()));
                        }
                        channel.pipeline()
                                .addLast(
                                        Http2FrameCodecBuilder.forClient()
                                                .gracefulShutdownTimeoutMillis(0)
                                                .build(),
                                        new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
                    }
                })
                .connect(target.getHostString(), target.getPort())
                .syncUninterruptibly()
                .channel();
    }

    /** Sends the headers of {@code Kopra.Execute}, and returns the stream. */
    Http2StreamChannel startCall(Consumer<Http2Headers> onHeaders) {
        Http2StreamChannel stream = new Http2StreamChannelBootstrap(socket)
                .handler(new SimpleChannelInboundHandler<Http2HeadersFrame>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, Http2HeadersFrame frame) {
                        onHeaders.accept(frame.headers());
                    }
                })
                .open()
                .syncUninterruptibly()
                .getNow();
        Http2Headers headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .authority(address)
                .path("/" + KopraGrpc.getExecuteMethod().getFullMethodName())
                .add("content-type", "application/grpc")
                .add("te", "trailers");
        stream.writeAndFlush(new DefaultHttp2HeadersFrame(headers)).syncUninterruptibly();
        return stream;
    }

    boolean isOpen() {
        return socket.isOpen();
    }

    void closeSocket() {
        socket.close().syncUninterruptibly();
    }
}
