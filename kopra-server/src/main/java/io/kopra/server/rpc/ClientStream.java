package io.kopra.server.rpc;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.api.proto.StreamHello;
import io.kopra.client.transport.ClientProtocol;
import io.kopra.client.transport.FrameType;
import io.kopra.client.transport.FramedStream;
import io.kopra.core.model.SupportedVersions;
import io.kopra.server.reactor.InputQueue;
import io.kopra.server.reactor.IoThreads;
import io.kopra.server.security.Identity.Role;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The node's end of a client's framed stream. It runs on the event loop or the live thread. A stream
 * for large requests runs on an I/O thread, and one that receives many large responses moves there for good.
 */
final class ClientStream extends FramedStream {
    /** Encoding, encrypting and writing this much takes the event loop a few milliseconds. */
    static final long MAX_LARGE_BYTES_PER_WINDOW = 4 << 20;

    private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
    private static final long KEEPALIVE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
    private static final int LARGE_RESPONSE_BYTES = 64 << 10;

    /** {@link ResponseSink} drops only large responses, so small ones need a limit too. */
    private static final long MAX_BUFFERED_BYTES = 3 * ClientConnection.MAX_UNSENT_BYTES;

    private final ClientConnection connection;
    private final KopraService service;
    private final UnfinishedMessages unfinishedMessages;
    private final EventLoop ioThread;
    private final BatchSession session;

    /** Null unless the stream is on the event loop. */
    private @Nullable InputQueue input;

    /** Null unless the stream is moving to the I/O thread. */
    private @Nullable List<Runnable> heldWrites;

    private long countedUnfinishedBytes;
    private boolean hasUnfinishedFrame;
    private long keepaliveDueNanos;
    private long windowStartNanos = System.nanoTime();
    private long windowLargeBytes;

    /** {@code input} is null unless the stream runs on the event loop. */
    ClientStream(
            ClientConnection connection,
            KopraService service,
            UnfinishedMessages unfinishedMessages,
            @Nullable InputQueue input,
            EventLoop ioThread) {
        super(!connection.isLive() ? Limits.MAX_WIRE_MESSAGE_BYTES : ClientProtocol.MAX_BATCH_BYTES);
        this.connection = connection;
        this.service = service;
        this.unfinishedMessages = unfinishedMessages;
        this.input = input;
        this.ioThread = ioThread;
        session = service.createSession(connection, this::sendBatch);
    }

    /** Answers the client's hello, once the socket has reached its thread. */
    void startServing() {
        // After this many writes, Netty would continue in a task, which a moving socket would leave behind.
        getChannel().config().setWriteSpinCount(Integer.MAX_VALUE);
        sendFrame(
                FrameType.HELLO,
                StreamHello.newBuilder()
                        .setVersion(ClientProtocol.VERSION)
                        .setHighestClusterVersion(SupportedVersions.BUILD.highest())
                        .build());
    }

    /** Returns the bytes that were read from the socket and not yet decrypted. */
    long getQueuedBytes() {
        return input == null ? 0 : input.getQueuedBytes();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        super.channelRead(context, message);
        String refusal = countUnfinishedBytes(isClosed() ? 0 : getUnfinishedBytes());
        if (refusal != null) {
            refuseStream(ErrorCode.OVERLOADED, refusal);
        } else {
            sendKeepaliveIfDue();
        }
    }

    /** The client's probe is behind the frame that is arriving, so on a slow link it would take this node for silent. */
    private void sendKeepaliveIfDue() {
        long nowNanos = System.nanoTime();
        if (isClosed() || actualReadableBytes() == 0) {
            hasUnfinishedFrame = false;
        } else if (!hasUnfinishedFrame) {
            hasUnfinishedFrame = true;
            keepaliveDueNanos = nowNanos + KEEPALIVE_INTERVAL_NANOS;
        } else if (nowNanos - keepaliveDueNanos >= 0) {
            keepaliveDueNanos = nowNanos + KEEPALIVE_INTERVAL_NANOS;
            sendMessage(FrameType.KEEPALIVE, Empty.getDefaultInstance(), 0);
        }
    }

    @Override
    protected void handleFrame(FrameType type, ByteBuffer payload) {
        connection.getCredential().requireRole(Role.CLIENT, "A request");
        switch (type) {
            case DATA ->
                session.executeBatch(
                        RequestDecoder.readBatch(payload, ClientProtocol.MAX_BATCH_REQUESTS),
                        input == null ? System.nanoTime() : input.getArrivalNanos());
            case SHARD_MAP ->
                sendMessage(type, service.getShardMap(), service.getShardMap().getSerializedSize());
            case HELLO, KEEPALIVE, ERROR ->
                throw new KopraException(ErrorCode.INVALID_REQUEST, "A client's stream takes no " + type + " frame");
        }
    }

    @Override
    protected void handleClose(String cause) {
        session.close();
        String _ = countUnfinishedBytes(0);
        runHeldWrites();
    }

    /** Returns why the stream must end, or null. */
    private @Nullable String countUnfinishedBytes(long byteCount) {
        long addedBytes = byteCount - countedUnfinishedBytes;
        countedUnfinishedBytes = byteCount;
        return addedBytes == 0 ? null : unfinishedMessages.addBytes(connection, addedBytes);
    }

    private void sendBatch(ResponseBatch batch) {
        long largeBytes = 0;
        for (Response response : batch.getResponsesList()) {
            largeBytes += response.getSerializedSize() >= LARGE_RESPONSE_BYTES ? response.getSerializedSize() : 0;
        }
        sendMessage(FrameType.DATA, batch, largeBytes);
    }

    private void sendMessage(FrameType type, MessageLite message, long largeBytes) {
        if (connection.getBufferedBytes() > MAX_BUFFERED_BYTES) {
            closeStream("the client does not read its responses");
        }
        if (isClosed()) {
            return;
        }
        if (largeBytes > 0 && connection.isLive()) {
            countLargeBytes(largeBytes);
        }
        int byteCount = ClientConnection.MESSAGE_OVERHEAD_BYTES + message.getSerializedSize();
        connection.addUnsentBytes(byteCount);
        Runnable write = () -> {
            writeFrame(type, message).addListener(_ -> connection.addUnsentBytes(-byteCount));
            getChannel().flush();
        };
        if (heldWrites == null) {
            write.run();
        } else {
            heldWrites.add(write);
        }
    }

    private void countLargeBytes(long byteCount) {
        if (System.nanoTime() - windowStartNanos >= WINDOW_NANOS) {
            windowStartNanos = System.nanoTime();
            windowLargeBytes = 0;
        }
        windowLargeBytes += byteCount;
        if (windowLargeBytes > MAX_LARGE_BYTES_PER_WINDOW) {
            connection.setLive(false);
            heldWrites = new ArrayList<>();
            // The caller may be in the middle of a read.
            getChannel().eventLoop().execute(this::moveToIoThread);
        }
    }

    private void moveToIoThread() {
        if (getChannel().isOpen()) {
            if (input != null) {
                getChannel().pipeline().remove(input);
                input = null;
            }
            IoThreads.moveChannel(getChannel(), ioThread, this::runHeldWrites);
        }
    }

    private void runHeldWrites() {
        List<Runnable> writes = heldWrites;
        heldWrites = null;
        if (writes != null) {
            writes.forEach(Runnable::run);
        }
    }
}
