package io.kopra.server.reactor;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * The first handler of a socket on the {@link Reactor}. A poll only copies bytes into this queue. Each read is decrypted,
 * decoded and executed by an event of the socket's {@link Priority}, so no number of clients delays a heartbeat. A socket
 * has one event at a time, so sockets of one priority take turns.
 */
public final class InputQueue extends ChannelDuplexHandler {
    /** While the sockets of one priority hold this much, each is read only when its own queue is empty. */
    static final long MAX_PRIORITY_BYTES = 16 << 20;

    private static final int READ_OVERHEAD_BYTES = 256;

    private record SocketRead(ByteBuf bytes, long arrivalNanos) {}

    private final Reactor reactor;
    private final Priority priority;
    private final Executor executor;
    private final Queue<SocketRead> reads = new ArrayDeque<>(2);
    private long queuedBytes;
    private long arrivalNanos;

    public InputQueue(Reactor reactor, Priority priority) {
        this(reactor, priority, event -> reactor.submitEvent(priority, event));
    }

    /** Creates the queue of a client's socket. */
    public InputQueue(Reactor reactor, Flow flow) {
        this(reactor, Priority.CLIENT, event -> reactor.submitClientEvent(flow, () -> 1, event));
    }

    private InputQueue(Reactor reactor, Priority priority, Executor executor) {
        this.executor = executor;
        this.reactor = reactor;
        this.priority = priority;
    }

    /** Returns the {@link System#nanoTime} at which the bytes that are being handled were read from the socket. */
    public long getArrivalNanos() {
        return arrivalNanos;
    }

    public long getQueuedBytes() {
        return queuedBytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (reads.isEmpty()) {
            submitEvent(context);
        }
        reads.add(new SocketRead(bytes, System.nanoTime()));
        if (countBytes(bytes, 1) >= MAX_PRIORITY_BYTES) {
            context.channel().config().setAutoRead(false);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    /** A decoder asks for more input after each part of a frame, which must not bypass the limit. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (context.channel().config().isAutoRead()) {
            context.read();
        }
    }

    /** A peer's last frames still count. A client that has left has no use for its requests. */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
        while (priority == Priority.CLIENT && !reads.isEmpty()) {
            removeRead().release();
        }
        deliverAllReads(context);
        context.fireChannelInactive();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        deliverAllReads(context);
    }

    private void submitEvent(ChannelHandlerContext context) {
        executor.execute(() -> {
            if (reads.size() > 1) {
                submitEvent(context);
            }
            if (!reads.isEmpty()) {
                deliverRead(context);
            }
        });
    }

    private void deliverAllReads(ChannelHandlerContext context) {
        while (!reads.isEmpty()) {
            deliverRead(context);
        }
    }

    private void deliverRead(ChannelHandlerContext context) {
        context.fireChannelRead(removeRead());
        context.fireChannelReadComplete();
        if (reads.isEmpty()
                && !context.channel().config().isAutoRead()
                && context.channel().isActive()) {
            context.channel().config().setAutoRead(true);
        }
    }

    private ByteBuf removeRead() {
        SocketRead read = reads.remove();
        arrivalNanos = read.arrivalNanos();
        long _ = countBytes(read.bytes(), -1);
        return read.bytes();
    }

    /** Returns the total of the priority. */
    private long countBytes(ByteBuf bytes, long sign) {
        long byteCount = sign * (bytes.capacity() + READ_OVERHEAD_BYTES);
        queuedBytes += byteCount;
        return reactor.addInputBytes(priority, byteCount);
    }
}
