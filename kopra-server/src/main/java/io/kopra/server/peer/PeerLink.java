package io.kopra.server.peer;

import com.google.common.base.Throwables;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.PeerTransportGrpc;
import io.netty.channel.EventLoop;
import java.io.InputStream;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * One lane to one peer. The event loop queues frames, and the link's I/O thread does everything else. Each connection
 * attempt uses a new channel, because gRPC's own reconnection backs off for up to two minutes. While a stream of the
 * peer takes frames in return, the link sends on that, and its own connection stays idle.
 */
final class PeerLink {
    private static final Logger LOGGER = Logger.getLogger(PeerLink.class.getName());

    private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(250);

    /** Covers the handshake with a peer that has just started on a busy machine. */
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(5);

    /** Frames are passed on while gRPC holds less than this. */
    static final int MAX_UNSENT_BYTES = 1 << 20;

    private record QueuedFrame(InputStream bytes, int byteCount) {}

    private final String address;
    private final Lane lane;
    private final EventLoop ioThread;
    private final PeerDialer dialer;
    private final FrameReceiver receiver;
    private final TrafficCounters counters;
    private final long maxQueuedBytes;
    private final Queue<QueuedFrame> queuedFrames = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();

    private @Nullable Connection connection;
    private @Nullable AcceptedStream returnStream;
    private boolean isRetryPending;
    private boolean isClosed;
    private Status.Code lastLoggedCode = Status.Code.OK;

    PeerLink(
            String address,
            Lane lane,
            EventLoop ioThread,
            PeerDialer dialer,
            FrameReceiver receiver,
            TrafficCounters counters) {
        this.address = address;
        this.lane = lane;
        this.ioThread = ioThread;
        this.dialer = dialer;
        this.receiver = receiver;
        this.counters = counters;
        this.maxQueuedBytes = getMaxQueuedBytes(lane);
    }

    /** A frame is dropped if this many bytes are queued before it, so a frame of any size passes a short queue. */
    static long getMaxQueuedBytes(Lane lane) {
        return switch (lane) {
            case CONTROL -> 4 << 20;
            case LIVE, BULK -> 16 << 20;
        };
    }

    /** Queues or drops {@code frame}. Called on the event loop. */
    void queueFrame(Frame frame) {
        if (queuedBytes.get() >= maxQueuedBytes) {
            counters.droppedFrames.increment();
            return;
        }
        queuedBytes.addAndGet(frame.getSerializedSize());
        // A live frame is small, and its objects are still in this processor's cache. Others are encoded when sent.
        InputStream bytes = lane == Lane.LIVE
                ? new EncodedFrame(frame)
                : PeerTransportGrpc.getStreamFramesMethod().streamRequest(frame);
        queuedFrames.add(new QueuedFrame(bytes, frame.getSerializedSize()));
    }

    /** Starts to send the queued frames. Any thread may call this. */
    void requestFlush() {
        ioThread.execute(this::sendQueuedFrames);
    }

    /** Sends on {@code stream} until it ends or a newer one replaces it. Any thread may call this. */
    void adoptStream(AcceptedStream stream) {
        stream.attachLink(this);
        ioThread.execute(() -> {
            returnStream = stream;
            sendQueuedFrames();
        });
    }

    /** Any thread may call this. */
    void requestClose() {
        ioThread.execute(() -> {
            isClosed = true;
            closeConnection();
            if (returnStream != null) {
                returnStream.closeStream(Status.OK);
            }
        });
    }

    private void sendQueuedFrames() {
        if (returnStream != null && returnStream.isOpen()) {
            sendWhileReady(returnStream::isReady, returnStream::sendFrame);
            return;
        }
        if (connection == null && !isRetryPending && !isClosed && !queuedFrames.isEmpty()) {
            openConnection();
        }
        if (connection != null) {
            sendWhileReady(connection.call::isReady, connection.call::sendMessage);
        }
    }

    private void sendWhileReady(BooleanSupplier isReady, Consumer<InputStream> sendMessage) {
        for (QueuedFrame frame; isReady.getAsBoolean() && (frame = pollFrame()) != null; ) {
            sendMessage.accept(frame.bytes());
            counters.sentFrames.increment();
            counters.sentBytes.add(frame.byteCount());
        }
    }

    private @Nullable QueuedFrame pollFrame() {
        QueuedFrame frame = queuedFrames.poll();
        if (frame != null) {
            queuedBytes.addAndGet(-frame.byteCount());
        }
        return frame;
    }

    private void openConnection() {
        ManagedChannel channel;
        try {
            channel = dialer.createChannel(address, ioThread);
        } catch (IllegalArgumentException | IllegalStateException e) {
            recordFailure(
                    Status.INVALID_ARGUMENT.withDescription("Invalid address").withCause(e));
            return;
        }
        Connection attempt = new Connection(channel);
        connection = attempt;
        attempt.call.start(attempt, dialer.createHeaders(address, lane));
        attempt.call.request(1);
        runAfterDelay(OPEN_TIMEOUT, () -> {
            if (connection == attempt && attempt.reader == null) {
                recordFailure(Status.DEADLINE_EXCEEDED.withDescription("No handshake within " + OPEN_TIMEOUT));
            }
        });
    }

    /** Drops the frames that waited for this attempt. Those that arrive from now on wait for the next. */
    private void recordFailure(Status status) {
        closeConnection();
        counters.failedConnections.increment();
        while (pollFrame() != null) {
            counters.droppedFrames.increment();
        }
        if (status.getCode() != lastLoggedCode) {
            lastLoggedCode = status.getCode();
            String cause = status.getCause() == null ? "" : ": " + Throwables.getRootCause(status.getCause());
            logEvent(Level.WARNING, "failed: " + status.getCode() + ": " + status.getDescription() + cause);
        }
        isRetryPending = true;
        runAfterDelay(RECONNECT_INTERVAL, () -> {
            isRetryPending = false;
            sendQueuedFrames();
        });
    }

    private void closeConnection() {
        Connection closedConnection = connection;
        connection = null;
        if (closedConnection != null) {
            closedConnection.channel.shutdownNow();
        }
    }

    private void logEvent(Level level, String event) {
        LOGGER.log(level, "The " + lane + " connection to " + address + " " + event);
    }

    private void runAfterDelay(Duration delay, Runnable task) {
        var _ = ioThread.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** One attempt. A failed name lookup calls the listener on another thread, so each callback moves to the link's. */
    private final class Connection extends ClientCall.Listener<InputStream> implements FrameReceiver.Source {
        private final ManagedChannel channel;
        private final ClientCall<InputStream, InputStream> call;

        /** Null until the peer has confirmed the stream. */
        private FrameReceiver.@Nullable Reader reader;

        Connection(ManagedChannel channel) {
            this.channel = channel;
            this.call = channel.newCall(PeerService.METHOD, CallOptions.DEFAULT.withOnReadyThreshold(MAX_UNSENT_BYTES));
        }

        @Override
        public void requestFrame() {
            call.request(1);
        }

        @Override
        public void closeStream(Status status) {
            runIfCurrent(() -> recordFailure(status));
        }

        /** Unlike the other callbacks, this one always runs on the link's I/O thread. */
        @Override
        public void onMessage(InputStream message) {
            if (reader != null) {
                reader.readFrame(message);
                return;
            }
            reader = receiver.startReading(this, lane, dialer.authenticateCallee(call.getAttributes()));
            runIfCurrent(() -> {
                // After a refusal, the stream opens and is refused again at each attempt.
                if (lastLoggedCode != Status.Code.OK && lastLoggedCode != Status.Code.FAILED_PRECONDITION) {
                    lastLoggedCode = Status.Code.OK;
                    logEvent(Level.INFO, "is open again");
                }
            });
        }

        @Override
        public void onReady() {
            runIfCurrent(PeerLink.this::sendQueuedFrames);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            closeStream(status);
        }

        private void runIfCurrent(Runnable task) {
            ioThread.execute(() -> {
                if (connection == this) {
                    task.run();
                }
            });
        }
    }
}
