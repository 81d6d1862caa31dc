package io.kopra.server.rpc;

import io.grpc.Attributes;
import io.kopra.client.transport.BootId;
import io.kopra.core.clock.SenderClock;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.server.reactor.Flow;
import io.kopra.server.security.Credential;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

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

    /** From this total on, only a connection whose client keeps up gets further responses. */
    static final long MAX_TOTAL_BACKLOG_BYTES = MAX_TOTAL_UNSENT_BYTES / 2;

    private static final long KEEPING_UP_BYTES = 256 << 10;

    /** Random, because other nodes tell connections apart by it too. */
    private final long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);

    private final Channel socket;
    private final Credential credential;
    private final SenderClock clock;
    private final BooleanSupplier trustsLocalClocks;
    private final AtomicLong totalUnsentBytes;
    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicLong unfinishedBytes = new AtomicLong();

    private volatile boolean isLive;
    private volatile boolean isGrpc;

    /** The client runs on this machine, so a pause that this node's clock misses would stop the client's clock too. */
    private volatile boolean isLocal;

    /** Without a boot id, a client in another container of this machine would seem remote. */
    private volatile boolean hasSentBootId;

    ClientConnection(
            Channel socket,
            Credential credential,
            SenderClock clock,
            BooleanSupplier trustsLocalClocks,
            AtomicLong totalUnsentBytes) {
        this.socket = socket;
        this.credential = credential;
        this.clock = clock;
        this.trustsLocalClocks = trustsLocalClocks;
        this.totalUnsentBytes = totalUnsentBytes;
        isLocal = !(socket.remoteAddress() instanceof InetSocketAddress remote) || isOwnAddress(remote.getAddress());
    }

    /** Returns true if in doubt, which costs only round trips. */
    private static boolean isOwnAddress(InetAddress address) {
        try {
            return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
        } catch (SocketException e) {
            return true;
        }
    }

    static ClientConnection getConnection(Attributes callAttributes) {
        return Objects.requireNonNull(callAttributes.get(KEY));
    }

    void markGrpc() {
        isGrpc = true;
    }

    boolean isGrpc() {
        return isGrpc;
    }

    long getId() {
        return id;
    }

    Flow getFlow() {
        return new Flow(credential.getCertificateId(), id);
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

    /** Takes the client's {@link BootId}, which shows a shared machine also across containers and proxies. It is null if absent, and empty on other systems than Linux. */
    void recordBootId(@Nullable String bootId) {
        if (bootId != null && !bootId.isBlank() && bootId.strip().equals(BootId.VALUE)) {
            isLocal = true;
        }
        if (bootId != null) {
            hasSentBootId = true;
        }
    }

    /** Returns the evidence of the client's clock, if that is a second one. Only the socket's thread may call this. */
    ClockEvidence recordTimestamp(long sentNanos) {
        return clock.recordMessage((isLocal || !hasSentBootId) && !trustsLocalClocks.getAsBoolean() ? 0 : sentNanos);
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
        return ownBytes < MAX_UNSENT_BYTES && totalBytes < MAX_TOTAL_BACKLOG_BYTES;
    }

    /** Returns the limit for which {@link #hasRoomFor} has returned false. */
    String describeExceededLimit() {
        return unsentBytes.get() >= MAX_UNSENT_BYTES
                ? "the client has not read the previous ones"
                : "the node is at its limit of unread responses over all connections: totalUnsentBytes="
                        + totalUnsentBytes.get();
    }

    long getUnsentBytes() {
        return unsentBytes.get();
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
