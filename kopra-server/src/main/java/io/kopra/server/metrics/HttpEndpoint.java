package io.kopra.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kopra.client.config.Addresses;
import io.kopra.client.config.Channels;
import io.kopra.client.transport.FramedStream;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Serves {@code /metrics}, {@code /ready} and {@code /live} over plain HTTP, with one request on each connection. */
public final class HttpEndpoint implements AutoCloseable {
    /** A further connection closes the oldest, so that stalled clients cannot block a probe. */
    static final int MAX_CONNECTIONS = 64;

    private static final int IDLE_TIMEOUT_SECONDS = 30;
    private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final EventLoopGroup thread = Channels.createEventLoops("kopra-http", 1);

    /** A scrape reads the store's statistics, which can block. */
    private final ExecutorService scraper = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_CONNECTIONS),
            Thread.ofPlatform().name("kopra-scrape").daemon().factory(),
            new ThreadPoolExecutor.DiscardOldestPolicy());

    private final SequencedSet<Channel> connections = new LinkedHashSet<>();
    private final NodeMonitor monitor;
    private final Supplier<String> metricsText;

    public HttpEndpoint(String address, NodeMonitor monitor, Supplier<String> metricsText) throws IOException {
        this.monitor = monitor;
        this.metricsText = metricsText;
        InetSocketAddress parsed = Addresses.parseAddress(address);
        ChannelFuture binding = new ServerBootstrap()
                .group(thread)
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel connection) {
                        acceptConnection(connection);
                    }
                })
                .bind(parsed.getHostString(), parsed.getPort())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new IOException(
                    "Cannot listen on the metrics address " + address + ": "
                            + FramedStream.describeFailure(binding.cause()),
                    binding.cause());
        }
    }

    @Override
    public void close() {
        scraper.shutdown();
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void acceptConnection(Channel connection) {
        if (connections.size() == MAX_CONNECTIONS) {
            var _ = connections.removeFirst().close();
        }
        connections.add(connection);
        connection.closeFuture().addListener(_ -> connections.remove(connection));
        connection
                .pipeline()
                .addLast(new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS), new HttpServerCodec(), new RequestHandler());
    }

    private void sendMetrics(Channel connection) {
        try {
            sendText(connection, HttpResponseStatus.OK, metricsText.get());
        } catch (RuntimeException e) {
            sendText(connection, HttpResponseStatus.INTERNAL_SERVER_ERROR, "Cannot read the metrics: " + e + "\n");
        }
    }

    private void sendCheck(Channel connection, String property, boolean isTrue) {
        sendText(
                connection,
                isTrue ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                "%s%s: state=%s\n"
                        .formatted(
                                isTrue ? "" : "not ",
                                property,
                                monitor.getStatus().getState()));
    }

    private static void sendText(Channel connection, HttpResponseStatus status, String text) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
        connection.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<HttpRequest> {
        private boolean hasRequest;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            Channel connection = context.channel();
            if (hasRequest) {
                // The codec keeps state for each pipelined request.
                connection.config().setAutoRead(false);
                return;
            }
            hasRequest = true;
            switch (URI.create(request.uri()).getPath()) {
                case "/metrics" -> scraper.execute(() -> sendMetrics(connection));
                case "/ready" -> sendCheck(connection, "ready", monitor.isReady());
                case "/live" -> sendCheck(connection, "live", monitor.isLive());
                case null, default ->
                    sendText(connection, HttpResponseStatus.NOT_FOUND, "Use /metrics, /ready or /live\n");
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            var _ = context.close();
        }
    }
}
