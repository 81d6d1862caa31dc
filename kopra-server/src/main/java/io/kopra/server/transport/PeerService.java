package io.kopra.server.transport;

import com.google.common.base.Enums;
import com.google.common.base.Throwables;
import com.google.common.io.ByteStreams;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.kopra.core.Node;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.PeerTransportGrpc;
import io.kopra.core.proto.StreamOpened;
import io.kopra.server.loop.EventLoop;
import io.kopra.server.loop.Priority;
import io.kopra.server.security.AccessControl;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Receives frames from peers and queues them for the event loop. */
public final class PeerService {
    /** The request header that holds the name of the stream's {@link Lane}. */
    static final Metadata.Key<String> LANE_HEADER = Metadata.Key.of("kopra-lane", Metadata.ASCII_STRING_MARSHALLER);

    /** A stream is not read while this many of its bytes wait for the event loop. */
    static final long MAX_QUEUED_BYTES_PER_STREAM = 2 << 20;

    /** Added to each frame's size, so that the limit also bounds the number of small frames. */
    private static final int FRAME_OVERHEAD_BYTES = 1024;

    private interface FrameParser {
        Frame parseFrame() throws IOException;
    }

    private final EventLoop loop;
    private final Consumer<Frame> frameHandler;
    private final Supplier<String> clusterId;
    private final TrafficCounters counters;

    /**
     * @param frameHandler called on the event loop
     * @param clusterId called on any thread; empty while the node has no shard map
     */
    public PeerService(
            EventLoop loop, Consumer<Frame> frameHandler, Supplier<String> clusterId, TrafficCounters counters) {
        this.loop = loop;
        this.frameHandler = frameHandler;
        this.clusterId = clusterId;
        this.counters = counters;
    }

    public ServerServiceDefinition bindService() {
        return ServiceDefinitions.bindService(
                PeerTransportGrpc.getServiceDescriptor(),
                List.of(ServiceDefinitions.bindMethod(PeerTransportGrpc.getStreamFramesMethod(), this::startStream)));
    }

    private ServerCall.Listener<InputStream> startStream(ServerCall<InputStream, StreamOpened> call, Metadata headers) {
        String laneName = String.valueOf(headers.get(LANE_HEADER));
        Lane lane = Enums.getIfPresent(Lane.class, laneName).orNull();
        if (lane == null) {
            String description = "Header %s is %s, expected one of %s"
                    .formatted(LANE_HEADER.name(), laneName, List.of(Lane.values()));
            call.close(Status.INVALID_ARGUMENT.withDescription(description), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        call.sendHeaders(new Metadata());
        call.sendMessage(StreamOpened.getDefaultInstance());
        call.request(1);
        return new InboundStream(
                call,
                switch (lane) {
                    case CONTROL -> Priority.CONTROL;
                    case LIVE -> Priority.LIVE;
                    case BULK -> Priority.BULK;
                });
    }

    private @Nullable String findIncompatibility(Frame frame) {
        if (frame.getFormatVersion() != Node.FORMAT_VERSION) {
            return "The sender at %s uses peer format version %d, and this node knows only version %d"
                    .formatted(frame.getSenderAddress(), frame.getFormatVersion(), Node.FORMAT_VERSION);
        }
        String expectedId = clusterId.get();
        if (!expectedId.isEmpty()
                && !frame.getClusterId().isEmpty()
                && !frame.getClusterId().equals(expectedId)) {
            return "The sender at %s belongs to cluster %s, and this node to cluster %s"
                    .formatted(frame.getSenderAddress(), frame.getClusterId(), expectedId);
        }
        return null;
    }

    private final class InboundStream extends ServerCall.Listener<InputStream> {
        private final ServerCall<InputStream, StreamOpened> call;
        private final Priority priority;
        private final AtomicLong queuedBytes = new AtomicLong();
        private boolean isClosed;

        InboundStream(ServerCall<InputStream, StreamOpened> call, Priority priority) {
            this.call = call;
            this.priority = priority;
        }

        @Override
        public void onMessage(InputStream message) {
            Status expiry = AccessControl.checkExpiry(call);
            if (expiry != null) {
                closeStream(expiry);
                return;
            }
            try {
                int byteCount = message.available();
                counters.receivedFrames.increment();
                counters.receivedBytes.add(byteCount);
                queueFrame(prepareFrame(message, byteCount), (long) byteCount + FRAME_OVERHEAD_BYTES);
            } catch (IOException e) {
                refuseMalformedFrame(e);
            }
        }

        /** The event loop decodes a live frame itself, which costs less than fetching its objects from another processor. */
        private Supplier<@Nullable Frame> prepareFrame(InputStream message, int byteCount) throws IOException {
            if (priority == Priority.LIVE) {
                byte[] bytes = new byte[byteCount];
                ByteStreams.readFully(message, bytes);
                return () -> decodeFrame(() -> Frame.parseFrom(bytes));
            }
            Frame frame =
                    decodeFrame(() -> PeerTransportGrpc.getStreamFramesMethod().parseRequest(message));
            return () -> frame;
        }

        /** Closes the stream and returns null if the frame is malformed or incompatible. */
        private @Nullable Frame decodeFrame(FrameParser parser) {
            try {
                Frame frame = parser.parseFrame();
                String incompatibility = findIncompatibility(frame);
                if (incompatibility == null) {
                    return frame;
                }
                closeStream(Status.FAILED_PRECONDITION.withDescription(incompatibility));
            } catch (IOException | StatusRuntimeException e) {
                refuseMalformedFrame(e);
            }
            return null;
        }

        private void refuseMalformedFrame(Exception cause) {
            closeStream(Status.INVALID_ARGUMENT.withDescription(
                    "Malformed frame: " + Throwables.getRootCause(cause).getMessage()));
        }

        @Override
        public void onHalfClose() {
            closeStream(Status.OK);
        }

        /** Requests the next frame now if there is room, and otherwise when the event loop has made room. */
        private void queueFrame(Supplier<@Nullable Frame> frameSource, long weightBytes) {
            boolean hasRoom = queuedBytes.addAndGet(weightBytes) < MAX_QUEUED_BYTES_PER_STREAM;
            loop.submitEvent(priority, () -> {
                Frame frame = frameSource.get();
                if (frame != null) {
                    frameHandler.accept(frame);
                }
                long previousBytes = queuedBytes.getAndAdd(-weightBytes);
                if (previousBytes >= MAX_QUEUED_BYTES_PER_STREAM
                        && previousBytes - weightBytes < MAX_QUEUED_BYTES_PER_STREAM) {
                    call.request(1);
                }
            });
            if (hasRoom) {
                call.request(1);
            }
        }

        /** Called on the I/O thread or the event loop. */
        private synchronized void closeStream(Status status) {
            if (!isClosed) {
                isClosed = true;
                call.close(status, new Metadata());
            }
        }
    }
}
