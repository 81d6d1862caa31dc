package io.kopra.cli.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a proxied connection. Bytes leave in order and without gaps: a cut link holds them, and the end of
 * the stream, until it is healed, as TCP retransmission does. Confined to the connection's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel; timers are never cancelled.
final class DelayPipe extends ChannelInboundHandlerAdapter {
    /** Above the bandwidth-delay product of 1 GB/s over 45 ms. At the limit, the pipe stops reading. */
    private static final int MAX_QUEUED_BYTES = 48 << 20;

    /** The limit while the link is cut, about one socket buffer. */
    private static final int MAX_HELD_BYTES = 256 << 10;

    private static final int MAX_CHUNK_BYTES = 128 << 10;
    private static final WriteBufferWaterMark WRITE_BUFFER_LIMITS = new WriteBufferWaterMark(512 << 10, 1 << 20);

    /** Reading runs this far ahead of a bandwidth cap, so that timer latency does not leave the link idle. */
    private static final long READ_AHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** {@code bytes} is null for the end of the stream. */
    private record Chunk(@Nullable ByteBuf bytes, long dueNanos) {}

    private final Channel source;
    private final LinkState link;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private @Nullable Channel target;
    private long queuedBytes;
    private boolean isDeliveryScheduled;
    private boolean isThrottled;
    private boolean isDiscarded;

    DelayPipe(Channel source, LinkState link) {
        this.source = source;
        this.link = link;
        source.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(256, 2048, MAX_CHUNK_BYTES));
    }

    void attachTarget(Channel target) {
        this.target = target;
        target.config().setWriteBufferWaterMark(WRITE_BUFFER_LIMITS);
        target.closeFuture().addListener(_ -> discardChunks());
        target.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelWritabilityChanged(ChannelHandlerContext context) {
                scheduleDelivery();
            }
        });
        scheduleDelivery();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (isDiscarded) {
            bytes.release();
            return;
        }
        long nowNanos = System.nanoTime();
        long sentNanos = link.reserveBandwidth(bytes.readableBytes(), nowNanos);
        chunks.add(new Chunk(bytes, sentNanos + link.getDelayNanos()));
        queuedBytes += bytes.capacity();
        long throttleNanos = sentNanos - nowNanos - READ_AHEAD_NANOS;
        if (throttleNanos > 0 && !isThrottled) {
            // Each connection has about one chunk waiting for bandwidth, so connections share the link fairly.
            isThrottled = true;
            source.eventLoop().schedule(this::endThrottling, throttleNanos, TimeUnit.NANOSECONDS);
        }
        updateBackpressure();
        scheduleDelivery();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        enqueueEndOfStream();
    }

    /** A reset by a killed process reaches the other side as the end of the stream. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    void enqueueEndOfStream() {
        chunks.add(new Chunk(null, System.nanoTime() + link.getDelayNanos()));
        scheduleDelivery();
    }

    /** Drops what is queued and what arrives later, because the target is closed or will never be connected. */
    void discardChunks() {
        isDiscarded = true;
        for (Chunk chunk : chunks) {
            if (chunk.bytes() != null) {
                chunk.bytes().release();
            }
        }
        chunks.clear();
        queuedBytes = 0;
        updateBackpressure();
    }

    private void endThrottling() {
        isThrottled = false;
        updateBackpressure();
    }

    private void updateBackpressure() {
        source.config().setAutoRead(!isThrottled && queuedBytes < (link.isCut() ? MAX_HELD_BYTES : MAX_QUEUED_BYTES));
    }

    private void scheduleDelivery() {
        Channel channel = target;
        if (isDeliveryScheduled || chunks.isEmpty() || channel == null || !channel.isWritable()) {
            return;
        }
        isDeliveryScheduled = true;
        if (link.isCut()) {
            link.runWhenHealed(source.eventLoop(), () -> deliverDueChunks(channel));
        } else {
            long delayNanos = chunks.getFirst().dueNanos() - System.nanoTime();
            source.eventLoop().schedule(() -> deliverDueChunks(channel), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void deliverDueChunks(Channel channel) {
        long nowNanos = System.nanoTime();
        while (!chunks.isEmpty() && chunks.getFirst().dueNanos() <= nowNanos && !link.isCut() && channel.isWritable()) {
            ByteBuf bytes = chunks.removeFirst().bytes();
            if (bytes == null) {
                channel.write(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            } else {
                queuedBytes -= bytes.capacity();
                channel.write(bytes, channel.voidPromise());
            }
        }
        channel.flush();
        isDeliveryScheduled = false;
        updateBackpressure();
        scheduleDelivery();
    }
}
