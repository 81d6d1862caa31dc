package io.kopra.client.transport;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One end of a connection that carries length-prefixed frames. It is the last handler of its channel, and confined to its thread. */
public abstract class FramedStream extends ByteToMessageDecoder {
    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    private static final String CLOSED_CAUSE = "the connection was closed";

    /** Netty begins the message of a failed system call with its name, as in "finishConnect(..) failed with error(-111): ". */
    private static final Pattern SYSTEM_CALL_PREFIX = Pattern.compile("^\\w+\\(\\.\\.\\) failed[^:]*: ");

    private final int maxPayloadBytes;
    private @Nullable Channel channel;
    private boolean isClosed;
    private @Nullable Runnable connectFailureHandler;

    protected FramedStream(int maxPayloadBytes) {
        this.maxPayloadBytes = maxPayloadBytes;
    }

    /**
     * Handles a frame of any type but {@link FrameType#ERROR}. {@code payload} has an array, which is reused after this
     * call. An {@link IOException} or {@link KopraException} ends the stream, and is reported to the other end.
     */
    protected abstract void handleFrame(FrameType type, ByteBuffer payload) throws IOException;

    /** Called once, also if the connection never opened. */
    protected abstract void handleClose(String cause);

    /** Returns whether a complete frame may be copied to the heap now. If not, it waits for {@link #resumeDecoding}. */
    protected boolean tryAdmitFrame(int payloadBytes) {
        return true;
    }

    /** Handles the frames that have waited since {@link #tryAdmitFrame} returned false. */
    protected final void resumeDecoding() {
        if (!isClosed) {
            try {
                channelRead(getChannel().pipeline().context(this), Unpooled.EMPTY_BUFFER);
            } catch (Exception failure) {
                closeStream(describeFailure(failure));
            }
        }
    }

    /** Handles the error with which the other end closes the stream. */
    protected void handleError(RequestError error) {
        closeStream(error.getMessage());
    }

    public static String describeFailure(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        return cause instanceof ClosedChannelException
                ? CLOSED_CAUSE
                : SYSTEM_CALL_PREFIX
                        .matcher(Objects.requireNonNullElse(cause.getMessage(), cause.toString()))
                        .replaceFirst("");
    }

    /** {@code handler} runs if the stream closes before the other end has sent its hello. */
    final void setConnectFailureHandler(Runnable handler) {
        connectFailureHandler = handler;
    }

    public final Channel getChannel() {
        return Objects.requireNonNull(channel);
    }

    public final boolean isClosed() {
        return isClosed;
    }

    /** Encodes a frame, which leaves with the channel's next flush. */
    public final ChannelFuture writeFrame(FrameType type, MessageLite message) {
        int payloadBytes = message.getSerializedSize();
        // Protobuf encodes fastest into an array.
        ByteBuf frame = getChannel().alloc().heapBuffer(HEADER_BYTES + payloadBytes);
        frame.writeByte(type.getCode()).writeInt(payloadBytes).writerIndex(HEADER_BYTES + payloadBytes);
        try {
            message.writeTo(
                    CodedOutputStream.newInstance(frame.array(), frame.arrayOffset() + HEADER_BYTES, payloadBytes));
        } catch (IOException e) {
            throw new UncheckedIOException("A message is larger than its size of " + payloadBytes + " bytes", e);
        }
        return getChannel().write(frame);
    }

    /** Like {@link #writeFrame}, for an encoded message, which is not copied. */
    protected final ChannelFuture writeEncodedFrame(FrameType type, ByteString payload) {
        ByteBuf header = Unpooled.buffer(HEADER_BYTES).writeByte(type.getCode()).writeInt(payload.size());
        ByteBuf content =
                Unpooled.wrappedBuffer(payload.asReadOnlyByteBufferList().toArray(ByteBuffer[]::new));
        return getChannel().write(Unpooled.wrappedBuffer(header, content));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
    public final void sendFrame(FrameType type, MessageLite message) {
        writeFrame(type, message);
        getChannel().flush();
    }

    /** Closes the stream, and tells the other end why if it still reads. */
    public final void refuseStream(ErrorCode code, String message) {
        if (!isClosed) {
            sendFrame(FrameType.ERROR, KopraException.createError(code, message));
            closeStream(message);
        }
    }

    /** Discards what the socket has not yet taken. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public final void closeStream(String cause) {
        if (isClosed) {
            return;
        }
        isClosed = true;
        if (connectFailureHandler != null) {
            connectFailureHandler.run();
        }
        if (channel != null && channel.isOpen()) {
            // Skips the TLS handler, which would wait for the other end to read.
            channel.pipeline().firstContext().close();
        }
        handleClose(cause);
    }

    /** Returns the memory that the start of the next frame holds. */
    public final int getUnfinishedBytes() {
        return internalBuffer().capacity();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        closeStream(CLOSED_CAUSE);
    }

    /** Netty reports no {@code channelInactive} if the channel closes while its move to another thread is queued. */
    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (!context.channel().isOpen()) {
            closeStream(CLOSED_CAUSE);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        closeStream(describeFailure(failure));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unusedOutput) {
        if (isClosed) {
            input.skipBytes(input.readableBytes());
            return;
        }
        if (input.readableBytes() < HEADER_BYTES) {
            return;
        }
        FrameType type = FrameType.findType(input.getByte(input.readerIndex()));
        long payloadBytes = input.getUnsignedInt(input.readerIndex() + 1);
        if (type == null) {
            closeStream("it does not use framed streams, so it runs an older release of Kopra or another program");
        } else if (payloadBytes > maxPayloadBytes) {
            refuseStream(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A frame has %d bytes, above the stream's limit of %d".formatted(payloadBytes, maxPayloadBytes));
        } else if (input.readableBytes() >= HEADER_BYTES + payloadBytes && tryAdmitFrame((int) payloadBytes)) {
            readFrame(type, input.skipBytes(HEADER_BYTES), (int) payloadBytes);
        }
    }

    private void readFrame(FrameType type, ByteBuf input, int payloadBytes) {
        ByteBuf copy = getChannel().alloc().heapBuffer(payloadBytes).writeBytes(input, payloadBytes);
        try {
            ByteBuffer payload = ByteBuffer.wrap(copy.array(), copy.arrayOffset(), payloadBytes);
            if (type == FrameType.ERROR) {
                handleError(RequestError.parseFrom(payload));
            } else {
                connectFailureHandler = null;
                handleFrame(type, payload);
            }
        } catch (IOException e) {
            refuseStream(ErrorCode.INVALID_REQUEST, "Malformed " + type + " frame: " + e.getMessage());
        } catch (KopraException e) {
            refuseStream(e.getCode(), e.getError().getMessage());
        } finally {
            copy.release();
        }
    }
}
