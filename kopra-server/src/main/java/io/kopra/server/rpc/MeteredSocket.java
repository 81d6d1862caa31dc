package io.kopra.server.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Measures the memory that one client connection holds, after each read and flush. It is the first handler of the
 * socket, and runs on its I/O thread, except where a method says otherwise.
 */
final class MeteredSocket extends ChannelDuplexHandler {
    /** An open call has about 1 KiB of objects, and gRPC may retain a header of up to 8 KiB for it. */
    static final int BYTES_PER_CALL = 10 << 10;

    private static final int BYTES_PER_SMALL_FRAME = 256;

    /** A scan waits for this much input for each stream and frame that it visits, so its cost follows the input. */
    private static final int SCAN_INTERVAL_BYTES = 16;

    private static final long CLOSED = -1;

    private final Channel socket;
    private final Http2ConnectionHandler http2;
    private final DataFrameCopier frames;
    private final ClientConnection connection;
    private final LongConsumer onBytesChanged;
    private final AtomicLong reportedBytes = new AtomicLong();

    /** Input that gRPC buffers because its call has not asked for a message: up to a flow-control window a stream. */
    private long unrequestedBytes;

    private long bytesSinceScan;

    /** {@code onBytesChanged} receives each difference from the previous measurement. */
    MeteredSocket(Channel socket, ClientConnection connection, LongConsumer onBytesChanged) {
        this.socket = socket;
        this.connection = connection;
        this.onBytesChanged = onBytesChanged;
        http2 = socket.pipeline().get(Http2ConnectionHandler.class);
        frames = new DataFrameCopier(http2.decoder().frameListener());
        http2.decoder().frameListener(frames);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Http2Exception {
        bytesSinceScan += ((ByteBuf) message).readableBytes();
        context.fireChannelRead(message);
        if (bytesSinceScan / SCAN_INTERVAL_BYTES
                >= http2.connection().numActiveStreams() + frames.getSmallFrameCount()) {
            scanBuffers();
        }
        measureBytes();
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        measureBytes();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        frames.releaseAllFrames();
    }

    void measureBytes() {
        long byteCount = (long) BYTES_PER_CALL * http2.connection().numActiveStreams()
                + (long) BYTES_PER_SMALL_FRAME * frames.getSmallFrameCount()
                + unrequestedBytes
                + connection.getBufferedBytes()
                + (socket.isActive() ? socket.bytesBeforeWritable() : 0);
        long previousBytes = reportedBytes.get();
        if (previousBytes != CLOSED
                && previousBytes != byteCount
                && reportedBytes.compareAndSet(previousBytes, byteCount)) {
            onBytesChanged.accept(byteCount - previousBytes);
        }
    }

    /** Returns the last measurement. Called on any thread. */
    long getBytes() {
        return reportedBytes.get();
    }

    /** Returns the last measurement, or 0 if this has been called before. Called on any thread. */
    long stopMeasuring() {
        return Math.max(0, reportedBytes.getAndSet(CLOSED));
    }

    boolean isClosed() {
        return reportedBytes.get() == CLOSED;
    }

    SocketAddress getRemoteAddress() {
        return socket.remoteAddress();
    }

    /** A gRPC client that still reads reports {@code reason} as {@code RESOURCE_EXHAUSTED}. Called on any thread. */
    void closeWithReason(String reason) {
        socket.eventLoop().execute(() -> {
            if (socket.isActive()) {
                ChannelHandlerContext context = socket.pipeline().context(http2);
                var _ = http2.goAway(
                        context,
                        http2.connection().remote().lastStreamCreated(),
                        Http2Error.ENHANCE_YOUR_CALM.code(),
                        ByteBufUtil.writeAscii(context.alloc(), reason),
                        context.newPromise());
                context.flush();
                // From here, the close skips the handlers of gRPC and TLS, which would wait for the client.
                var _ = socket.pipeline().context(this).close();
            }
        });
    }

    private void scanBuffers() throws Http2Exception {
        frames.releaseConsumedFrames();
        bytesSinceScan = 0;
        unrequestedBytes = 0;
        http2.connection().forEachActiveStream(stream -> {
            unrequestedBytes += http2.decoder().flowController().unconsumedBytes(stream);
            return true;
        });
    }
}
