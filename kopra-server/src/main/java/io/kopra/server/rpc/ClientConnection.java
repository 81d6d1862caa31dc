package io.kopra.server.rpc;

import io.grpc.Attributes;
import io.kopra.core.clock.SenderClock;
import io.kopra.server.security.Credential;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A client's connection, with gRPC or a framed stream. It counts the response bytes that wait for the client to read them,
 * and the bytes of its unfinished requests. Thread-safe.
 */
final class ClientConnection {
    static final Attributes.Key<ClientConnection> KEY = Attributes.Key.create("kopra-connection");
    static final long MAX_UNSENT_BYTES = 32 << 20;

    /** The objects that a message takes while it waits in gRPC or Netty, roughly. */
    static final int MESSAGE_OVERHEAD_BYTES = 256;

    /** Over all connections. The second half is for those whose client keeps up. */
    private static final long MAX_TOTAL_UNSENT_BYTES = 128 << 20;

    private static final long KEEPING_UP_BYTES = 256 << 10;

    /** Random, because other nodes tell connections apart by it too. */
    private final long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);

    private final Channel socket;
    private final Credential credential;
    private final SenderClock clock;
    private final AtomicLong totalUnsentBytes;
    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicLong unfinishedBytes = new AtomicLong();

    private volatile boolean isLive;

    ClientConnection(Channel socket, Credential credential, SenderClock clock, AtomicLong totalUnsentBytes) {
        this.socket = socket;
        this.credential = credential;
        this.clock = clock;
        this.totalUnsentBytes = totalUnsentBytes;
    }

    static ClientConnection getConnection(Attributes callAttributes) {
        return Objects.requireNonNull(callAttributes.get(KEY));
    }

    long getId() {
        return id;
    }

    /** Returns whether this is a framed stream of small requests and responses. */
    boolean isLive() {
        return isLive;
    }

    void setLive(boolean isLive) {
        this.isLive = isLive;
    }

    Channel getSocket() {
        return socket;
    }

    Credential getCredential() {
        return credential;
    }

    /** Returns the client's clock, which only the socket's thread may use. */
    SenderClock getClock() {
        return clock;
    }

    /** Runs {@code task} at once if the caller is on the socket's thread. */
    void runOnSocketThread(Runnable task) {
        EventLoop thread = socket.eventLoop();
        if (thread.inEventLoop()) {
            task.run();
        } else {
            thread.execute(task);
        }
    }

    boolean hasRoomFor(int responseBytes) {
        long ownBytes = unsentBytes.get();
        long totalBytes = totalUnsentBytes.get();
        if (ownBytes < KEEPING_UP_BYTES) {
            return responseBytes < KEEPING_UP_BYTES || totalBytes < MAX_TOTAL_UNSENT_BYTES;
        }
        return ownBytes < MAX_UNSENT_BYTES && totalBytes < MAX_TOTAL_UNSENT_BYTES / 2;
    }

    long getBufferedBytes() {
        return unsentBytes.get() + unfinishedBytes.get();
    }

    /** Returns the new count. */
    long addUnfinishedBytes(long byteCount) {
        return unfinishedBytes.addAndGet(byteCount);
    }

    void addUnsentBytes(long byteCount) {
        unsentBytes.addAndGet(byteCount);
        totalUnsentBytes.addAndGet(byteCount);
    }
}
