package io.kopra.server.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;

/** A socket that gRPC serves, whose open calls and unrequested input hold memory. */
final class MeteredGrpcSocket extends MeteredSocket {
    /** An open call has about 1 KiB of objects, and gRPC may retain a header of up to 8 KiB for it. */
    static final int BYTES_PER_CALL = 10 << 10;

    private static final int BYTES_PER_SMALL_FRAME = 256;

    /** A scan waits for this much input for each stream and frame that it visits, so its cost follows the input. */
    private static final int SCAN_INTERVAL_BYTES = 16;

    private final Http2ConnectionHandler http2;
    private final DataFrameCopier frames;

    /** Input that gRPC buffers because its call has not asked for a message: up to a flow-control window a stream. */
    private long unrequestedBytes;

    private long bytesSinceScan;

    MeteredGrpcSocket(ClientConnection connection) {
        super(connection);
        http2 = socket.pipeline().get(Http2ConnectionHandler.class);
        frames = new DataFrameCopier(http2.decoder().frameListener());
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        http2.decoder().frameListener(frames);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        frames.releaseAllFrames();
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
    long getProtocolBytes() {
        return (long) BYTES_PER_CALL * http2.connection().numActiveStreams()
                + (long) BYTES_PER_SMALL_FRAME * frames.getSmallFrameCount()
                + unrequestedBytes
                + (socket.isActive() ? socket.bytesBeforeWritable() : 0);
    }

    /** A gRPC client reports {@code reason} as {@code RESOURCE_EXHAUSTED}. */
    @Override
    void refuseConnection(String reason) {
        ChannelHandlerContext context = socket.pipeline().context(http2);
        var _ = http2.goAway(
                context,
                http2.connection().remote().lastStreamCreated(),
                Http2Error.ENHANCE_YOUR_CALM.code(),
                ByteBufUtil.writeAscii(context.alloc(), reason),
                context.newPromise());
        context.flush();
        // From here, the close skips the handlers of gRPC and TLS, which would wait for the client.
        var _ = socket.pipeline().firstContext().close();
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
