package io.kopra.server.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;

/** Makes a client connect again before its TLS traffic keys have encrypted too much, because BoringSSL never updates them. */
final class TrafficKeyLimit extends ChannelDuplexHandler {
    private final MeteredSocket metered;
    private final long maxBytes;
    private long transferredBytes;

    private TrafficKeyLimit(MeteredSocket metered, long maxBytes) {
        this.metered = metered;
        this.maxBytes = maxBytes;
    }

    /** Does nothing for a socket without TLS. Called on the socket's thread. */
    static void applyLimit(MeteredSocket metered, long maxBytes) {
        if (metered.socket.pipeline().get(SslHandler.class) != null) {
            metered.socket.pipeline().addFirst(new TrafficKeyLimit(metered, maxBytes));
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        countBytes((ByteBuf) message);
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        countBytes((ByteBuf) message);
        var _ = context.write(message, promise);
    }

    /** The open calls of gRPC continue after GOAWAY, for another {@link #maxBytes}. */
    private void countBytes(ByteBuf buffer) {
        long previousMultiple = transferredBytes / maxBytes;
        transferredBytes += buffer.readableBytes();
        long multiple = transferredBytes / maxBytes;
        if (multiple == previousMultiple) {
            return;
        }
        if (multiple == 1 && metered.connection.isGrpc()) {
            // The TLS handler is in the middle of a read or a write.
            metered.socket.eventLoop().execute(() -> GrpcConnections.sendGoAway(metered.connection));
        } else {
            metered.requestRefusal(
                    "Connect again for new TLS traffic keys: transferredBytes=%d".formatted(transferredBytes));
        }
    }
}
