package io.kopra.server.transport;

import com.google.common.base.Throwables;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.PeerTransportGrpc;
import io.kopra.core.proto.StreamOpened;
import io.netty.channel.EventLoop;
import java.io.InputStream;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * One lane to one peer. The event loop queues frames, and the link's I/O thread does everything else. Each connection
 * attempt uses a new channel, because gRPC's own reconnection backs off for up to two minutes.
 */
final class PeerLink {
    private static final Logger LOGGER = Logger.getLogger(PeerLink.class.getName());

    private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(250);

    /** Covers the handshake with a peer that has just started on a busy machine. */
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(5);

    /** Frames are passed on while gRPC holds less than this. */
    private static final int MAX_UNSENT_BYTES = 1 << 20;

    private static final MethodDescriptor<InputStream, StreamOpened> METHOD =
            ServiceDefinitions.withEncodedRequests(PeerTransportGrpc.getStreamFramesMethod());

    private record QueuedFrame(InputStream bytes, int byteCount) {}

    private final String address;
    private final Lane lane;
    private final EventLoop ioThread;
    private final PeerDialer dialer;
    private final TrafficCounters counters;
    private final long maxQueuedBytes;
    private final Queue<QueuedFrame> queuedFrames = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();

    private @Nullable Connection connection;
    private boolean isRetryPending;
    private boolean isClosed;
    private Status.Code lastLoggedCode = Status.Code.OK;

    PeerLink(String address, Lane lane, EventLoop ioThread, PeerDialer dialer, TrafficCounters counters) {
        this.address = address;
        this.lane = lane;
        this.ioThread = ioThread;
        this.dialer = dialer;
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

    /** Any thread may call this. */
    void requestClose() {
        ioThread.execute(() -> {
            isClosed = true;
            closeConnection();
        });
    }

    private void sendQueuedFrames() {
        if (connection == null && !isRetryPending && !isClosed && !queuedFrames.isEmpty()) {
            openConnection();
        }
        for (QueuedFrame frame; connection != null && connection.call.isReady() && (frame = pollFrame()) != null; ) {
            connection.call.sendMessage(frame.bytes());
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
        Metadata headers = new Metadata();
        headers.put(PeerService.LANE_HEADER, lane.name());
        attempt.call.start(attempt, headers);
        attempt.call.request(1);
        runAfterDelay(OPEN_TIMEOUT, () -> {
            if (connection == attempt && !attempt.isOpened) {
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
    private final class Connection extends ClientCall.Listener<StreamOpened> {
        private final ManagedChannel channel;
        private final ClientCall<InputStream, StreamOpened> call;
        private boolean isOpened;

        Connection(ManagedChannel channel) {
            this.channel = channel;
            this.call = channel.newCall(METHOD, CallOptions.DEFAULT.withOnReadyThreshold(MAX_UNSENT_BYTES));
        }

        @Override
        public void onMessage(StreamOpened message) {
            runIfCurrent(() -> {
                isOpened = true;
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
            runIfCurrent(() -> recordFailure(status));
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
