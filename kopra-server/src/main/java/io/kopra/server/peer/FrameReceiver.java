package io.kopra.server.peer;

import com.google.common.base.Throwables;
import com.google.common.io.ByteStreams;
import io.grpc.Attributes;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.kopra.core.Node;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.PeerTransportGrpc;
import io.kopra.server.loop.EventLoop;
import io.kopra.server.loop.Priority;
import io.kopra.server.security.AccessControl;
import io.kopra.server.security.Identity.Role;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks the frames that arrive on a node's streams, and queues them for the event loop. */
public final class FrameReceiver {
    /** A stream is not read while this many of its bytes wait for the event loop. */
    static final long MAX_QUEUED_BYTES_PER_STREAM = 2 << 20;

    /** Added to each frame's size, so that the limit also bounds the number of small frames. */
    private static final int FRAME_OVERHEAD_BYTES = 1024;

    /** The receiving side of a gRPC call. Its methods are called on the call's I/O thread and on the event loop. */
    interface Source {
        void requestFrame();

        void closeStream(Status status);
    }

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
    public FrameReceiver(
            EventLoop loop, Consumer<Frame> frameHandler, Supplier<String> clusterId, TrafficCounters counters) {
        this.loop = loop;
        this.frameHandler = frameHandler;
        this.clusterId = clusterId;
        this.counters = counters;
    }

    /** Requests the first frame of {@code source}. {@code attributes} are those that {@link AccessControl} returned. */
    Reader startReading(Source source, Lane lane, Attributes attributes) {
        Priority priority = switch (lane) {
            case CONTROL -> Priority.CONTROL;
            case LIVE -> Priority.LIVE;
            case BULK -> Priority.BULK;
        };
        source.requestFrame();
        return new Reader(source, priority, attributes);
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

    /** Reads one stream. */
    final class Reader {
        private final Source source;
        private final Priority priority;
        private final Attributes attributes;
        private final AtomicLong queuedBytes = new AtomicLong();

        private Reader(Source source, Priority priority, Attributes attributes) {
            this.source = source;
            this.priority = priority;
            this.attributes = attributes;
        }

        /** Called on the stream's I/O thread. */
        void readFrame(InputStream message) {
            Status refusal = AccessControl.checkRole(attributes, Role.NODE, "A frame");
            if (refusal != null) {
                source.closeStream(refusal);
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
                source.closeStream(Status.FAILED_PRECONDITION.withDescription(incompatibility));
            } catch (IOException | StatusRuntimeException e) {
                refuseMalformedFrame(e);
            }
            return null;
        }

        private void refuseMalformedFrame(Exception cause) {
            source.closeStream(Status.INVALID_ARGUMENT.withDescription(
                    "Malformed frame: " + Throwables.getRootCause(cause).getMessage()));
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
                    source.requestFrame();
                }
            });
            if (hasRoom) {
                source.requestFrame();
            }
        }
    }
}
