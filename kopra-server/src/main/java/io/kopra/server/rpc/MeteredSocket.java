package io.kopra.server.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Measures the memory that one client connection holds, after each read and flush. It is the first handler of the socket,
 * and runs on its thread, except where a method says otherwise.
 */
abstract class MeteredSocket extends ChannelDuplexHandler {
    private static final long CLOSED = -1;

    final ClientConnection connection;
    final Channel socket;
    private final AtomicLong reportedBytes = new AtomicLong();
    private LongConsumer onBytesChanged = _ -> {};

    MeteredSocket(ClientConnection connection) {
        this.connection = connection;
        socket = connection.getSocket();
    }

    /** Returns what the connection holds beside {@link ClientConnection#getBufferedBytes}. */
    abstract long getProtocolBytes();

    /** Tells a client that still reads {@code reason}, and closes the socket without waiting for it. */
    abstract void refuseConnection(String reason);

    /** {@code listener} receives each difference from the previous measurement. */
    final void startMeasuring(LongConsumer listener) {
        onBytesChanged = listener;
        socket.pipeline().addFirst(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        context.fireChannelRead(message);
        measureBytes();
    }

    @Override
    public final void flush(ChannelHandlerContext context) {
        context.flush();
        measureBytes();
    }

    final void measureBytes() {
        long byteCount = getProtocolBytes() + connection.getBufferedBytes();
        long previousBytes = reportedBytes.get();
        if (previousBytes != CLOSED
                && previousBytes != byteCount
                && reportedBytes.compareAndSet(previousBytes, byteCount)) {
            onBytesChanged.accept(byteCount - previousBytes);
        }
    }

    /** Returns the last measurement. Called on any thread. */
    final long getBytes() {
        return reportedBytes.get();
    }

    /** Returns the last measurement, or 0 if this has been called before. Called on any thread. */
    final long stopMeasuring() {
        return Math.max(0, reportedBytes.getAndSet(CLOSED));
    }

    final boolean isClosed() {
        return reportedBytes.get() == CLOSED;
    }

    /** Runs {@link #refuseConnection} on the socket's thread, which may change meanwhile. Called on any thread. */
    final void requestRefusal(String reason) {
        socket.eventLoop().execute(() -> {
            if (!socket.eventLoop().inEventLoop()) {
                requestRefusal(reason);
            } else if (socket.isActive()) {
                refuseConnection(reason);
            }
        });
    }
}
