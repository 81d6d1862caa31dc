package io.kopra.server.peer;

import com.google.protobuf.Empty;
import io.kopra.api.proto.StreamHello;
import io.kopra.client.transport.FrameType;
import io.kopra.client.transport.FramedStream;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.Network;
import io.kopra.core.proto.Frame;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.wire.SharingOutput;
import io.kopra.server.reactor.InputQueue;
import io.kopra.server.reactor.Priority;
import io.kopra.server.reactor.Reactor;
import io.kopra.server.security.Credential;
import io.kopra.server.security.Identity.Role;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One connection of one lane, opened by either node. After its handshake it runs on the thread of its lane. */
final class PeerConnection extends FramedStream {
    /** Abandons a connection whose data is unacknowledged, before TCP's retransmission backoff grows to minutes. */
    static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 2_000;

    /** A connection on another thread is not read while this many of its bytes wait for the event loop. */
    static final long MAX_QUEUED_BYTES = 2 << 20;

    static final String REVOKED_CAUSE = "the peer's certificate is revoked";

    /** Added to each frame's size, so that the limit also bounds the number of small frames. */
    private static final int FRAME_OVERHEAD_BYTES = 1024;

    /** Frames are encoded while less than the upper mark waits for the socket. */
    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(512 << 10, 1 << 20);

    /** Above the size of a frame of several messages. */
    private static final int MIN_SHARED_FRAME_BYTES = 2 << 20;

    /** A large frame is on the heap as received and as decoded. */
    private static final int FRAME_COPY_COUNT = 2;

    private static final int KEEPALIVE_INTERVAL_SECONDS = 5;

    /** Finds a connection that a proxy acknowledges and does not forward. */
    private static final int SILENCE_TIMEOUT_SECONDS = 15;

    /** Called on the connection's current thread. */
    interface Listener {
        Listener NONE = new Listener() {};

        /** The called node has accepted the connection. */
        default void handleOpen(PeerConnection connection, long peerProcessId) {}

        default void handleWritable() {}

        default void handleClose(PeerConnection connection, String cause) {}
    }

    private final Lane lane;
    private final Reactor reactor;
    private final FrameReceiver receiver;
    private final TrafficCounters counters;
    private final AtomicLong queuedBytes = new AtomicLong();

    /** Shared by all connections, for the received frames of {@link #MAX_QUEUED_BYTES} or more. Used on the event loop. */
    private final ByteBudget largeFrameBudget;

    /** The payload bytes of both directions. */
    private long transferredBytes;

    private boolean isAwaitingReservation;
    private boolean isNextFrameReserved;
    private Listener listener = Listener.NONE;
    private @Nullable Credential credential;

    PeerConnection(
            Lane lane, Reactor reactor, FrameReceiver receiver, TrafficCounters counters, ByteBudget largeFrameBudget) {
        super(Network.MAX_FRAME_BYTES);
        this.lane = lane;
        this.reactor = reactor;
        this.receiver = receiver;
        this.counters = counters;
        this.largeFrameBudget = largeFrameBudget;
    }

    long getTransferredBytes() {
        return transferredBytes;
    }

    boolean isRevoked() {
        return credential != null && credential.isRevoked();
    }

    void setListener(Listener newListener) {
        listener = newListener;
    }

    /** Called once the connection has reached the thread of its lane. */
    void startReading(Credential peerCredential) {
        credential = peerCredential;
        ChannelConfig config = getChannel().config();
        config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
        config.setWriteBufferWaterMark(UNSENT_BYTES);
        if (lane != Lane.BULK) {
            CongestionControl.selectAlgorithm(config);
        }
        if (reactor.isCurrentThread()) {
            getChannel().pipeline().addFirst(new InputQueue(reactor, getPriority()));
        }
        getChannel().pipeline().addFirst(new IdleStateHandler(SILENCE_TIMEOUT_SECONDS, KEEPALIVE_INTERVAL_SECONDS, 0));
    }

    /** A large frame refers to its entries, so that those for several peers are on the heap once. */
    ChannelFuture writeDataFrame(Frame frame) {
        transferredBytes += frame.getSerializedSize();
        return frame.getSerializedSize() < MIN_SHARED_FRAME_BYTES
                ? writeFrame(FrameType.DATA, frame)
                : writeEncodedFrame(FrameType.DATA, SharingOutput.encodeMessage(frame));
    }

    /** A large frame stays off the heap until its memory is reserved, so that the sum does not grow with the number of peers. */
    @Override
    protected boolean tryAdmitFrame(int payloadBytes) {
        if (payloadBytes < MAX_QUEUED_BYTES || isNextFrameReserved || credential == null || reactor.isCurrentThread()) {
            isNextFrameReserved = false;
            return true;
        }
        if (!isAwaitingReservation) {
            isAwaitingReservation = true;
            updateAutoRead();
            reactor.submitEvent(
                    getPriority(),
                    () -> largeFrameBudget.reserveBytes(
                            (long) FRAME_COPY_COUNT * payloadBytes,
                            reservation -> getChannel().eventLoop().execute(() -> decodeReservedFrame(reservation))));
        }
        return false;
    }

    private void decodeReservedFrame(ByteBudget.Reservation reservation) {
        isAwaitingReservation = false;
        isNextFrameReserved = true;
        resumeDecoding();
        // This event follows the one that handles the frame, if there is one.
        reactor.submitEvent(getPriority(), reservation::releaseBytes);
        updateAutoRead();
    }

    @Override
    protected void handleFrame(FrameType type, ByteBuffer payload) throws IOException {
        Objects.requireNonNull(credential, "The called node sent a frame before the hello")
                .requireRole(Role.NODE, "A frame");
        if (type == FrameType.HELLO) {
            listener.handleOpen(this, StreamHello.parseFrom(payload).getProcessId());
        } else if (type == FrameType.DATA) {
            int byteCount = payload.remaining();
            transferredBytes += byteCount;
            counters.receivedFrames.increment();
            counters.receivedBytes.add(byteCount);
            Frame frame = receiver.decodeFrame(payload);
            if (!reactor.isCurrentThread()) {
                queueFrame(frame, (long) byteCount + FRAME_OVERHEAD_BYTES);
            } else {
                reactor.dispatchEvent(
                        getPriority(), () -> receiver.frameHandler().accept(frame));
            }
        }
    }

    @Override
    protected void handleClose(String cause) {
        listener.handleClose(this, cause);
    }

    /** The inherited method would ask for more input while reading is paused. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            listener.handleWritable();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle) {
            if (idle.state() == IdleState.WRITER_IDLE) {
                sendFrame(FrameType.KEEPALIVE, Empty.getDefaultInstance());
            } else {
                closeStream("nothing arrived for " + SILENCE_TIMEOUT_SECONDS + " s");
            }
        }
    }

    private void queueFrame(Frame frame, long weightBytes) {
        queuedBytes.addAndGet(weightBytes);
        updateAutoRead();
        reactor.submitEvent(getPriority(), () -> {
            receiver.frameHandler().accept(frame);
            if (queuedBytes.getAndAdd(-weightBytes) >= MAX_QUEUED_BYTES) {
                getChannel().eventLoop().execute(this::updateAutoRead);
            }
        });
    }

    private void updateAutoRead() {
        if (!isClosed()) {
            getChannel().config().setAutoRead(!isAwaitingReservation && queuedBytes.get() < MAX_QUEUED_BYTES);
        }
    }

    private Priority getPriority() {
        return switch (lane) {
            case CONTROL -> Priority.CONTROL;
            case LIVE -> Priority.LIVE;
            case BULK -> Priority.BULK;
        };
    }
}
