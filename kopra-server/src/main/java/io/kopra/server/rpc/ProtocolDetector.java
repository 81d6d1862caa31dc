package io.kopra.server.rpc;

import io.kopra.api.proto.StreamHello;
import io.kopra.client.transport.FrameType;
import io.kopra.client.transport.FramedStream;
import io.kopra.server.security.Credential;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells gRPC from a framed stream by the first byte after the TLS handshake, and passes the socket on. */
final class ProtocolDetector extends FramedStream {
    private static final int MAX_HELLO_BYTES = 1 << 10;
    private static final int TIMEOUT_SECONDS = 20;

    /** Called on the handshake thread. Each method moves the socket to another thread. */
    interface Listener {
        void acceptGrpc(Channel socket, Credential credential);

        /** Throws {@link io.kopra.api.KopraException} to refuse the stream. */
        void acceptStream(Channel socket, Credential credential, StreamHello hello);
    }

    private final @Nullable SslHandler tls;
    private final Listener listener;
    private @Nullable Future<?> timeout;
    private boolean isDetected;

    /** {@code tls} is null for plaintext. */
    ProtocolDetector(@Nullable SslHandler tls, Listener listener) {
        super(MAX_HELLO_BYTES);
        this.tls = tls;
        this.listener = listener;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        super.handlerAdded(context);
        timeout = context.executor()
                .schedule(() -> closeStream("the caller sent nothing"), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /**
     * The socket has reached its thread, where gRPC adds its handlers in this event. Removing this one gives the next the
     * bytes that have arrived meanwhile.
     */
    @Override
    public void channelRegistered(ChannelHandlerContext context) {
        context.fireChannelRegistered();
        if (isDetected && !context.isRemoved()) {
            context.pipeline().remove(this);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unusedOutput) {
        if (isDetected) {
            return;
        }
        if (isClosed() || input.getByte(input.readerIndex()) == FrameType.HELLO.getCode()) {
            super.decode(context, input, unusedOutput);
        } else {
            isDetected = true;
            cancelTimeout();
            listener.acceptGrpc(getChannel(), readCredential());
        }
    }

    @Override
    protected void handleFrame(FrameType type, ByteBuffer payload) throws IOException {
        listener.acceptStream(getChannel(), readCredential(), StreamHello.parseFrom(payload));
        cancelTimeout();
        isDetected = true;
    }

    @Override
    protected void handleClose(String cause) {
        cancelTimeout();
    }

    private Credential readCredential() {
        return tls == null
                ? Credential.INSECURE
                : Credential.readFromSession(tls.engine().getSession());
    }

    private void cancelTimeout() {
        if (timeout != null) {
            timeout.cancel(false);
        }
    }
}
