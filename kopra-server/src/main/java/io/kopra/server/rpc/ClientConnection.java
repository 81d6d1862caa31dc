package io.kopra.server.rpc;

import io.grpc.Attributes;
import io.grpc.ServerTransportFilter;
import io.kopra.core.clock.SenderClock;
import io.kopra.core.runtime.Intervals;
import io.kopra.server.peer.IoThreads;
import io.kopra.server.loop.SystemClock;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the response bytes that wait for one connection's client to read them, and the bytes of its unfinished
 * requests. Thread-safe.
 */
final class ClientConnection {
    static final long MAX_UNSENT_BYTES = 32 << 20;

    /** Over all connections. The second half is for those whose client keeps up. */
    private static final long MAX_TOTAL_UNSENT_BYTES = 128 << 20;

    private static final long KEEPING_UP_BYTES = 256 << 10;
    private static final Attributes.Key<ClientConnection> KEY = Attributes.Key.create("kopra-connection");

    /** Random, because other nodes tell connections apart by it too. */
    private final long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);

    private final Executor ioThread;
    private final SenderClock clock;
    private final AtomicLong totalUnsentBytes;
    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicLong unfinishedBytes = new AtomicLong();

    private ClientConnection(Executor ioThread, SenderClock clock, AtomicLong totalUnsentBytes) {
        this.ioThread = ioThread;
        this.clock = clock;
        this.totalUnsentBytes = totalUnsentBytes;
    }

    /** Returns a filter that attaches an instance to each connection of a server. */
    static ServerTransportFilter createFilter(
            IoThreads ioThreads, Intervals intervals, AtomicLong totalUnsentBytes, LongConsumer onClosed) {
        return new ServerTransportFilter() {
            @Override
            public Attributes transportReady(Attributes attributes) {
                return attributes.toBuilder()
                        .set(
                                KEY,
                                new ClientConnection(
                                        ioThreads.getCurrentThread(),
                                        new SenderClock(SystemClock.INSTANCE, intervals),
                                        totalUnsentBytes))
                        .build();
            }

            @Override
            public void transportTerminated(@Nullable Attributes attributes) {
                ClientConnection connection = attributes == null ? null : attributes.get(KEY);
                if (connection != null) {
                    onClosed.accept(connection.id);
                }
            }
        };
    }

    static ClientConnection getConnection(Attributes callAttributes) {
        return Objects.requireNonNull(callAttributes.get(KEY));
    }

    long getId() {
        return id;
    }

    /** Returns the client's clock, which only the connection's I/O thread may use. */
    SenderClock getClock() {
        return clock;
    }

    void runOnIoThread(Runnable task) {
        ioThread.execute(task);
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
