package io.kopra.server.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the memory of the DATA frames that gRPC buffers measurable. A frame is a slice that would retain its whole read
 * buffer, so gRPC gets a copy. A small frame's objects outweigh its bytes, so those frames are counted.
 */
final class DataFrameCopier extends Http2FrameListenerDecorator {
    private static final int SMALL_FRAME_BYTES = 1 << 10;

    /** Each holds one reference of this class, and one of gRPC until that has consumed it. */
    private final List<ByteBuf> smallFrames = new ArrayList<>();

    DataFrameCopier(Http2FrameListener listener) {
        super(listener);
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isLast)
            throws Http2Exception {
        ByteBuf copy = data.copy();
        try {
            return super.onDataRead(context, streamId, copy, padding, isLast);
        } finally {
            if (copy.refCnt() > 1 && copy.capacity() < SMALL_FRAME_BYTES) {
                smallFrames.add(copy);
            } else {
                copy.release();
            }
        }
    }

    /** Includes the frames that gRPC has consumed since {@link #releaseConsumedFrames}. */
    int getSmallFrameCount() {
        return smallFrames.size();
    }

    void releaseConsumedFrames() {
        smallFrames.removeIf(frame -> frame.refCnt() == 1 && frame.release());
    }

    void releaseAllFrames() {
        smallFrames.forEach(ByteBuf::release);
        smallFrames.clear();
    }
}
