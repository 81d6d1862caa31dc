package io.kopra.server.peer;

import io.kopra.client.transport.FrameType;
import io.kopra.client.transport.StreamDialer;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.Frame;
import io.kopra.server.reactor.IoThreads;
import io.kopra.server.security.Credential;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * One lane to one peer: a bounded queue of frames, and the connection that carries them. While the peer's own connection
 * takes frames in return, the link sends on that. Confined to the lane's thread, except where a method says otherwise.
 */
final class PeerLink implements UnsentFrames.Link {
    private static final Logger LOGGER = Logger.getLogger(PeerLink.class.getName());
    private static final long RECONNECT_INTERVAL_MILLIS = 250;
    private static final long CHECK_INTERVAL_MILLIS = 5_000;

    /** A connection is replaced this long before one of its certificates expires, in case that was renewed. */
    private static final long RENEWAL_MARGIN_MILLIS = 10_000;

    /** A new connection has proved itself after this time, and a replaced one has delivered its last frames. */
    private static final long OVERLAP_MILLIS = 1_000;

    private final String address;
    private final Lane lane;
    private final PeerNetwork network;
    private final EventLoop thread;
    private final TrafficCounters counters;
    private final Queue<Frame> queuedFrames = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();

    /** The size of the bulk frames that have left the queue, and wait for the socket. */
    private final AtomicLong writingBytes = new AtomicLong();

    private volatile @Nullable PeerConnection dialedConnection;
    private volatile @Nullable PeerConnection acceptedConnection;

    /** An attempt is running, or the interval after a failed one. */
    private boolean isDialing;

    private boolean isClosed;
    private @Nullable String loggedFailure;

    PeerLink(String address, Lane lane, PeerNetwork network, EventLoop thread, TrafficCounters counters) {
        this.address = address;
        this.lane = lane;
        this.network = network;
        this.thread = thread;
        this.counters = counters;
    }

    /** A frame is dropped if this many bytes are queued before it, so a frame of any size passes a short queue. */
    private long getMaxQueuedBytes() {
        return lane == Lane.CONTROL ? 4 << 20 : 16 << 20;
    }

    /** Queues or drops {@code frame}. Called on the event loop. */
    void queueFrame(Frame frame) {
        if (queuedBytes.get() >= getMaxQueuedBytes()) {
            counters.droppedFrames.increment();
        } else {
            queuedBytes.addAndGet(frame.getSerializedSize());
            queuedFrames.add(frame);
        }
    }

    /** Any thread may call this. */
    @Override
    public long countQueuedBytes() {
        return queuedBytes.get() + writingBytes.get();
    }

    /** Any thread may call this. */
    @Override
    public boolean isConnected() {
        return dialedConnection != null || acceptedConnection != null;
    }

    /** Called on the event loop. A partly sent frame ends with its connection, and the next frame opens a new one. */
    @Override
    public void discardFrames() {
        while (pollFrame() != null) {
            counters.droppedFrames.increment();
        }
        if (writingBytes.get() > 0) {
            submitTask(() -> closeConnection(acceptedConnection == null ? dialedConnection : acceptedConnection));
        }
    }

    /** Sends the queued frames, or starts to. Any thread may call this. */
    void flushFrames() {
        if (thread.inEventLoop()) {
            sendQueuedFrames();
        } else {
            submitTask(this::sendQueuedFrames);
        }
    }

    /** Sends on {@code connection}, which the peer has opened, until it ends or a newer one replaces it. */
    void requestAdoption(PeerConnection connection, long peerProcessId) {
        submitTask(() -> {
            if (!connection.isClosed()) {
                adoptConnection(connection);
                repeatWhileOpen(connection, () -> {
                    if (!network.getVerifier().isOwner(address, peerProcessId)) {
                        connection.closeStream("another process answers at " + address);
                    }
                });
            }
        });
    }

    private void adoptConnection(PeerConnection connection) {
        acceptedConnection = connection;
        connection.setListener(new PeerConnection.Listener() {
            @Override
            public void handleWritable() {
                submitTask(PeerLink.this::sendQueuedFrames);
            }

            @Override
            public void handleClose(PeerConnection closedConnection, String cause) {
                if (closedConnection.equals(acceptedConnection)) {
                    acceptedConnection = null;
                    submitTask(PeerLink.this::sendQueuedFrames);
                }
            }
        });
        sendQueuedFrames();
    }

    /** Any thread may call this. */
    void requestClose() {
        submitTask(() -> {
            isClosed = true;
            closeConnection(dialedConnection);
            closeConnection(acceptedConnection);
        });
    }

    private void sendQueuedFrames() {
        if (isClosed || network.isStopped() || queuedFrames.isEmpty()) {
            return;
        }
        PeerConnection connection = acceptedConnection == null ? dialedConnection : acceptedConnection;
        if (connection == null) {
            dialPeer();
            return;
        }
        if (connection.isRevoked()) {
            connection.closeStream(PeerConnection.REVOKED_CAUSE);
            return;
        }
        for (Frame frame; connection.getChannel().isWritable() && (frame = pollFrame()) != null; ) {
            int frameBytes = lane == Lane.BULK ? frame.getSerializedSize() : 0;
            writingBytes.addAndGet(frameBytes);
            ChannelFuture write = connection.writeDataFrame(frame);
            if (frameBytes > 0) {
                write.addListener(_ -> writingBytes.addAndGet(-frameBytes));
            }
            counters.sentFrames.increment();
            counters.sentBytes.add(frame.getSerializedSize());
        }
        connection.getChannel().flush();
    }

    private @Nullable Frame pollFrame() {
        Frame frame = queuedFrames.poll();
        if (frame != null) {
            queuedBytes.addAndGet(-frame.getSerializedSize());
        }
        return frame;
    }

    private void dialPeer() {
        if (isDialing || isClosed) {
            return;
        }
        isDialing = true;
        Attempt attempt = new Attempt(network.createConnection(lane));
        attempt.connection.setListener(attempt);
        try {
            network.connectPeer(attempt.connection, address, attempt);
        } catch (IllegalArgumentException e) {
            attempt.connection.closeStream("invalid address: " + e.getMessage());
        }
    }

    /** Drops the frames that waited for the connection. Those that arrive from now on wait for the next. */
    private void recordFailure(String cause) {
        counters.failedConnections.increment();
        while (acceptedConnection == null && dialedConnection == null && pollFrame() != null) {
            counters.droppedFrames.increment();
        }
        if (!cause.equals(loggedFailure)) {
            loggedFailure = cause;
            logEvent(Level.WARNING, "failed: " + cause);
        }
    }

    private void delayNextAttempt() {
        isDialing = true;
        var _ = thread.schedule(
                () -> {
                    isDialing = false;
                    if (dialedConnection == null) {
                        sendQueuedFrames();
                    } else {
                        dialPeer();
                    }
                },
                RECONNECT_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    private void repeatWhileOpen(PeerConnection connection, Runnable check) {
        Future<?> timer = thread.scheduleWithFixedDelay(
                check, CHECK_INTERVAL_MILLIS, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        connection.getChannel().closeFuture().addListener(_ -> timer.cancel(false));
    }

    private static void closeConnection(@Nullable PeerConnection connection) {
        if (connection != null) {
            connection.closeStream("the link no longer uses the connection");
        }
    }

    private void submitTask(Runnable task) {
        try {
            thread.execute(task);
        } catch (RejectedExecutionException _) {
            // The thread has stopped, and closed its connections.
        }
    }

    private void logEvent(Level level, String event) {
        LOGGER.log(level, "The " + lane + " connection to " + address + " " + event);
    }

    /** A connection that this node opens, from its start on the handshake thread to its end. */
    private final class Attempt implements PeerDialer.ConnectListener, PeerConnection.Listener {
        private final PeerConnection connection;
        private long expiryMillis;
        private boolean hasOpened;

        Attempt(PeerConnection connection) {
            this.connection = connection;
        }

        @Override
        public void handleConnected(Credential peerCredential, long certificateExpiryMillis) {
            IoThreads.moveChannel(connection.getChannel(), thread, () -> {
                expiryMillis = certificateExpiryMillis;
                connection.startReading(peerCredential);
                connection.sendFrame(FrameType.HELLO, network.createHello(address, lane));
                scheduleWhileOpen(StreamDialer.HANDSHAKE_TIMEOUT_MILLIS, () -> {
                    if (!hasOpened) {
                        connection.closeStream("no answer within " + StreamDialer.HANDSHAKE_TIMEOUT_MILLIS + " ms");
                    }
                });
            });
        }

        @Override
        public void handleOpen(PeerConnection openedConnection, long peerProcessId) {
            network.getVerifier().recordOwner(address, peerProcessId);
            PeerConnection replacedConnection = dialedConnection;
            hasOpened = true;
            isDialing = false;
            dialedConnection = connection;
            if (isClosed) {
                closeConnection(connection);
                return;
            }
            var _ = thread.schedule(() -> closeConnection(replacedConnection), OVERLAP_MILLIS, TimeUnit.MILLISECONDS);
            scheduleWhileOpen(OVERLAP_MILLIS, this::logRecovery);
            repeatWhileOpen(connection, this::replaceIfOutdated);
            scheduleWhileOpen(
                    Math.max(expiryMillis - RENEWAL_MARGIN_MILLIS - System.currentTimeMillis(), OVERLAP_MILLIS),
                    PeerLink.this::dialPeer);
            sendQueuedFrames();
        }

        @Override
        public void handleWritable() {
            submitTask(PeerLink.this::sendQueuedFrames);
        }

        @Override
        public void handleClose(PeerConnection closedConnection, String cause) {
            submitTask(() -> {
                boolean wasCurrent = connection.equals(dialedConnection);
                if (wasCurrent) {
                    dialedConnection = null;
                }
                if (isClosed || network.isStopped() || (hasOpened && !wasCurrent)) {
                    return;
                }
                recordFailure(cause);
                if (!hasOpened || !isDialing) {
                    delayNextAttempt();
                }
            });
        }

        /** The connection stays in use until its replacement is open. */
        private void replaceIfOutdated() {
            if (connection.getTransferredBytes() >= network.getDialer().maxConnectionBytes()) {
                replaceIfCurrent();
            } else if (connection.getChannel().remoteAddress() instanceof InetSocketAddress remote) {
                network.getDialer()
                        .checkResolution(address, remote.getAddress(), () -> submitTask(this::replaceIfCurrent));
            }
        }

        private void replaceIfCurrent() {
            if (connection.equals(dialedConnection)) {
                dialPeer();
            }
        }

        private void logRecovery() {
            if (loggedFailure != null) {
                loggedFailure = null;
                logEvent(Level.INFO, "is open again");
            }
        }

        private void scheduleWhileOpen(long delayMillis, Runnable task) {
            Future<?> timer = thread.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
            connection.getChannel().closeFuture().addListener(_ -> timer.cancel(false));
        }
    }
}
