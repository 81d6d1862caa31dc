package io.kopra.server.peer;

import io.kopra.api.proto.StreamHello;
import io.kopra.client.transport.FrameType;
import io.kopra.client.transport.FramedStream;
import io.kopra.client.transport.StreamDialer;
import io.kopra.core.environment.Lane;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a calling node is the process that this node reaches at the caller's address. A copy of a host has the same
 * certificate, cluster id and member id, so nothing else tells it from the original. Thread-safe.
 */
final class AddressVerifier {
    private static final Logger LOGGER = Logger.getLogger(AddressVerifier.class.getName());

    private final long processId = new SecureRandom().nextLong();
    private final PeerDialer dialer;
    private final Map<String, Long> ownerIdsByAddress = new ConcurrentHashMap<>();
    private final Map<String, Long> loggedCopyIdsByAddress = new ConcurrentHashMap<>();

    AddressVerifier(PeerDialer dialer) {
        this.dialer = dialer;
    }

    long getProcessId() {
        return processId;
    }

    /** Notes that the process {@code ownerId} has answered on a connection that this node opened to {@code address}. */
    void recordOwner(String address, long ownerId) {
        ownerIdsByAddress.put(address, ownerId);
    }

    /** Returns whether {@code candidateId} is the process that has last answered at {@code address}. */
    boolean isOwner(String address, long candidateId) {
        return Objects.equals(ownerIdsByAddress.get(address), candidateId);
    }

    /** Passes null or the reason for a refusal to {@code onResult}, on {@code thread}, which is the current one. */
    void verifyCaller(StreamHello hello, EventLoop thread, Consumer<@Nullable String> onResult) {
        String address = hello.getCallerAddress();
        if (address.isEmpty() || isOwner(address, hello.getProcessId())) {
            onResult.accept(null);
        } else {
            new Probe(hello, thread, onResult).connectProbe(thread);
        }
    }

    /** A connection that only reads the hello of the caller's address. It names no caller address, so it causes no probe in return. */
    private final class Probe extends FramedStream {
        private static final int MAX_HELLO_BYTES = 64 << 10;

        private final String address;
        private final long callerId;
        private final Consumer<@Nullable String> onResult;
        private final Future<?> timeout;
        private @Nullable Long ownerId;

        Probe(StreamHello hello, EventLoop thread, Consumer<@Nullable String> onResult) {
            super(MAX_HELLO_BYTES);
            address = hello.getCallerAddress();
            callerId = hello.getProcessId();
            this.onResult = onResult;
            timeout = thread.schedule(
                    () -> closeStream("no answer within " + StreamDialer.HANDSHAKE_TIMEOUT_MILLIS + " ms"),
                    StreamDialer.HANDSHAKE_TIMEOUT_MILLIS,
                    TimeUnit.MILLISECONDS);
        }

        void connectProbe(EventLoop thread) {
            try {
                dialer.connectPeer(
                        this,
                        address,
                        thread,
                        (_, _) -> sendFrame(
                                FrameType.HELLO,
                                PeerProtocol.createHello(Lane.BULK)
                                        .setCalledAddress(address)
                                        .build()));
            } catch (IllegalArgumentException e) {
                closeStream("invalid address: " + e.getMessage());
            }
        }

        @Override
        protected void handleFrame(FrameType type, ByteBuffer payload) throws IOException {
            if (type == FrameType.HELLO) {
                ownerId = StreamHello.parseFrom(payload).getProcessId();
                recordOwner(address, ownerId);
                closeStream("the probe is answered");
            }
        }

        @Override
        protected void handleClose(String cause) {
            timeout.cancel(false);
            if (ownerId == null) {
                onResult.accept("The called node cannot reach the caller's address %s: %s".formatted(address, cause));
            } else if (ownerId == callerId) {
                onResult.accept(null);
            } else {
                String refusal =
                        "The caller is a copy of the node at %s, where another process answers".formatted(address);
                if (!Objects.equals(loggedCopyIdsByAddress.put(address, callerId), callerId)) {
                    LOGGER.warning("Refused a peer connection. " + refusal);
                }
                onResult.accept(refusal);
            }
        }
    }
}
