package io.kopra.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.KopraGrpc;
import io.kopra.junit.TestPorts;
import io.kopra.server.StubServer;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.concurrent.FastThreadLocal;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test's thread is the I/O thread. A poll lasts until the test runs the channel's tasks, at any machine speed. */
class UnaryCallShedderTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private StubServer server;
    private Http2ConnectionHandler http2;
    private UnaryCallShedder shedder;
    private int admittedCount;
    private int streamCount;

    @BeforeEach
    void createShedder() throws Exception {
        server = new StubServer(TestPorts.reserveAddress(), null);
        http2 = new Http2ConnectionHandlerBuilder()
                .server(true)
                .gracefulShutdownTimeoutMillis(0)
                .frameListener(new AdmittedCallCounter())
                .build();
        channel.pipeline().addLast(http2);
        http2.connection().remote().maxActiveStreams(Integer.MAX_VALUE);
        shedder = new UnaryCallShedder(http2, server.requests, 1, () -> false);
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        channel.finishAndReleaseAll();
        FastThreadLocal.removeAll();
        server.close();
    }

    @Test
    void admitsTheMinimumCallCountDespiteAPause() throws Exception {
        assertThat(runPausedPoll(UnaryCallShedder.MIN_CALLS_PER_POLL)).isZero();
    }

    @Test
    void admitsASmallBurstDespiteAPause() throws Exception {
        assertThat(runPausedPoll(500)).as("calls that an idle node refused").isZero();
    }

    @Test
    void refusesCallsOnceEveryPollHasBeenSlowForLong() throws Exception {
        int refusedCount = 0;
        for (long nanos = 0; nanos <= UnaryCallShedder.OVERLOAD_NANOS; nanos += 2 * UnaryCallShedder.MAX_POLL_NANOS) {
            refusedCount = runPausedPoll(500);
        }
        assertThat(refusedCount).isEqualTo(500 - UnaryCallShedder.MIN_CALLS_PER_POLL);
    }

    /** Reads {@code callCount} calls in one poll that pauses after the first, and returns the number refused. */
    private int runPausedPoll(int callCount) throws Http2Exception, InterruptedException {
        admittedCount = 0;
        readCall();
        Thread.sleep(Duration.ofNanos(2 * UnaryCallShedder.MAX_POLL_NANOS));
        for (int callIndex = 1; callIndex < callCount; callIndex++) {
            readCall();
        }
        channel.runPendingTasks();
        return callCount - admittedCount;
    }

    private void readCall() throws Http2Exception {
        int streamId = 2 * streamCount++ + 1;
        http2.connection().remote().createStream(streamId, false);
        Http2Headers headers = new DefaultHttp2Headers()
                .path("/" + KopraGrpc.getExecuteMethod().getFullMethodName());
        shedder.onHeadersRead(channel.pipeline().context(http2), streamId, headers, 0, (short) 16, false, 0, false);
    }

    private final class AdmittedCallCounter extends Http2FrameAdapter {
        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int dependency,
                short weight,
                boolean isExclusive,
                int padding,
                boolean isLast) {
            admittedCount++;
        }
    }
}
