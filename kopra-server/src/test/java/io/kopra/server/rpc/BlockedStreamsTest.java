package io.kopra.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.clock.SenderClock;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.runtime.Intervals;
import io.kopra.server.reactor.SystemClock;
import io.kopra.server.security.Credential;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BlockedStreamsTest {
    private static final int STREAM_ID = 3;

    private final Http2ConnectionHandler client = new Http2ConnectionHandlerBuilder()
            .server(false)
            .frameListener(new Http2FrameAdapter() {
                @Override
                public int onDataRead(
                        ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isLast) {
                    return 0;
                }
            })
            .build();
    private final Http2ConnectionHandler server = new Http2ConnectionHandlerBuilder()
            .server(true)
            .frameListener(new Http2FrameAdapter())
            .build();
    private final EmbeddedChannel clientSocket = new EmbeddedChannel(client);
    private final EmbeddedChannel serverSocket = new EmbeddedChannel(server);
    private BlockedStreams streams;

    @BeforeEach
    void exhaustWindow() {
        SenderClock clock = new SenderClock(SystemClock.INSTANCE, Intervals.fromTiming(Timing.DEFAULT));
        streams = new BlockedStreams(
                new ClientConnection(serverSocket, Credential.INSECURE, clock, () -> false, new AtomicLong()), server);
        server.decoder().frameListener(streams);
        var _ = client.encoder()
                .writeHeaders(
                        clientSocket.pipeline().firstContext(),
                        STREAM_ID,
                        new DefaultHttp2Headers(),
                        0,
                        false,
                        clientSocket.newPromise());
        exchangeFrames();
        ChannelHandlerContext context = serverSocket.pipeline().firstContext();
        var _ = server.encoder()
                .writeHeaders(
                        context, STREAM_ID, new DefaultHttp2Headers().status("200"), 0, false, context.newPromise());
        var _ = server.encoder()
                .writeData(
                        context, STREAM_ID, Unpooled.wrappedBuffer(new byte[1 << 20]), 0, false, context.newPromise());
        serverSocket.flush();
    }

    @Test
    void startsTheTimeoutOnlyWhenTheWindowHasReachedTheClient() {
        for (int index = 0; index < 2 * BlockedStreams.TIMEOUT_CHECK_COUNT; index++) {
            streams.checkStreams();
        }
        exchangeFrames();
        runChecks(BlockedStreams.TIMEOUT_CHECK_COUNT - 1);
        assertThat(streams.resetStalledStreams()).isZero();

        runChecks(1);

        assertThat(streams.hasStalledStream()).isTrue();
        assertThat(streams.resetStalledStreams()).isEqualTo(1);
    }

    @Test
    void restartsTheTimeoutAtEachWindowUpdate() throws Exception {
        for (int index = 0; index < 3; index++) {
            runChecks(BlockedStreams.TIMEOUT_CHECK_COUNT);
            assertThat(streams.resetStalledStreams()).isZero();

            client.decoder()
                    .flowController()
                    .consumeBytes(client.connection().stream(STREAM_ID), Http2CodecUtil.DEFAULT_WINDOW_SIZE);
            exchangeFrames();
        }
    }

    private void runChecks(int checkCount) {
        for (int index = 0; index < checkCount; index++) {
            streams.checkStreams();
            exchangeFrames();
        }
    }

    private void exchangeFrames() {
        clientSocket.flush();
        while (!clientSocket.outboundMessages().isEmpty()
                || !serverSocket.outboundMessages().isEmpty()) {
            transferFrames(clientSocket, serverSocket);
            transferFrames(serverSocket, clientSocket);
        }
    }

    private static void transferFrames(EmbeddedChannel sender, EmbeddedChannel receiver) {
        while (!sender.outboundMessages().isEmpty()) {
            receiver.writeInbound(sender.<ByteBuf>readOutbound());
        }
    }
}
