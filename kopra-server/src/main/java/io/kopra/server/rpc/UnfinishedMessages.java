package io.kopra.server.rpc;

import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of messages that clients have begun to send and not finished. gRPC buffers each message whole, and
 * limits neither their number nor their age. A stream that would pass a limit ends with {@code RESOURCE_EXHAUSTED}.
 */
final class UnfinishedMessages extends ServerStreamTracer.Factory {
    /** Over all connections. The buffers are direct memory, whose default limit is the heap size. */
    static final long MAX_TOTAL_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 4, 64 << 20, 256 << 20);

    static final long MAX_CONNECTION_BYTES = MAX_TOTAL_BYTES / 2;

    /** A connection may always hold this much, so that other clients cannot stop its batches of small requests. */
    private static final long RESERVED_CONNECTION_BYTES = 1 << 20;

    private final AtomicLong totalBytes = new AtomicLong();

    long getTotalBytes() {
        return totalBytes.get();
    }

    /** Counts {@code byteCount}, which may be negative. Returns why its stream must end, or null. */
    @Nullable
    String addBytes(ClientConnection connection, long byteCount) {
        long connectionBytes = connection.addUnfinishedBytes(byteCount);
        long nodeBytes = totalBytes.addAndGet(byteCount);
        boolean isAboveLimit = connectionBytes > MAX_CONNECTION_BYTES
                || (connectionBytes > RESERVED_CONNECTION_BYTES && nodeBytes > MAX_TOTAL_BYTES);
        return isAboveLimit
                ? "Unfinished messages hold %d bytes of this connection's limit of %d, and %d of the node's %d"
                        .formatted(connectionBytes, MAX_CONNECTION_BYTES, nodeBytes, MAX_TOTAL_BYTES)
                : null;
    }

    @Override
    public ServerStreamTracer newServerStreamTracer(String fullMethodName, Metadata headers) {
        return new MessageTracer();
    }

    /** Runs on its connection's I/O thread. */
    private final class MessageTracer extends ServerStreamTracer {
        /** Null before the call starts and after it ends, when gRPC buffers nothing more for it. */
        private @Nullable ClientConnection connection;

        private long messageBytes;

        @Override
        public void serverCallStarted(ServerCallInfo<?, ?> call) {
            connection = ClientConnection.getConnection(call.getAttributes());
        }

        @Override
        public void inboundWireSize(long byteCount) {
            if (connection == null) {
                return;
            }
            messageBytes += byteCount;
            String refusal = addBytes(connection, byteCount);
            if (refusal != null) {
                releaseMessage();
                // gRPC resets the stream and frees its buffers, as it does for a message above the size limit.
                throw Status.RESOURCE_EXHAUSTED.withDescription(refusal).asRuntimeException();
            }
        }

        @Override
        public void inboundMessageRead(int sequenceNumber, long wireBytes, long uncompressedBytes) {
            releaseMessage();
        }

        @Override
        public void streamClosed(Status status) {
            releaseMessage();
            connection = null;
        }

        private void releaseMessage() {
            if (connection != null) {
                String _ = addBytes(connection, -messageBytes);
                messageBytes = 0;
            }
        }
    }
}
