package io.kopra.server.peer;

import com.google.common.collect.Maps;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.StreamHello;
import io.kopra.client.transport.FrameType;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.MemoryPool;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.environment.Network;
import io.kopra.core.proto.Frame;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.server.reactor.IoThreads;
import io.kopra.server.reactor.Priority;
import io.kopra.server.reactor.Reactor;
import io.kopra.server.security.Credential;
import io.kopra.server.security.Identity.Role;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends frames over one {@link PeerLink} for each address and lane in use, and takes the connections that peers open.
 * Confined to the event loop, except where a method says otherwise.
 */
public final class PeerNetwork implements Network {
    /** The links to an address close when none has carried a frame for between one and two of these. A peer's never do. */
    private static final long IDLE_CHECK_NANOS = Duration.ofMinutes(1).toNanos();

    private record LinkId(String address, Lane lane) {}

    private final Reactor reactor;
    private final IoThreads ioThreads;
    private final PeerDialer dialer;
    private final AddressVerifier verifier;
    private final FrameReceiver receiver;
    private final TrafficCounters counters;
    private final InboundLag inboundLag = new InboundLag();
    private final ByteBudget largeFrameBudget;
    private final UnsentFrames unsentFrames;
    private final Map<LinkId, PeerLink> links = new HashMap<>();
    private final Set<PeerLink> recentlyUsedLinks = new HashSet<>();
    private final List<PeerLink> unflushedLinks = new ArrayList<>();
    private long lastIdleCheckNanos = System.nanoTime();
    private volatile BiConsumer<Channel, Credential> dialedSocketListener = (_, _) -> {};

    public PeerNetwork(
            Reactor reactor,
            IoThreads ioThreads,
            PeerDialer dialer,
            FrameReceiver receiver,
            TrafficCounters counters,
            MemoryPool memory) {
        largeFrameBudget = new ByteBudget(memory.getAccount(MemoryUse.RECEIVED_FRAMES));
        unsentFrames = new UnsentFrames(memory.getAccount(MemoryUse.UNSENT_FRAMES), System::nanoTime);
        this.reactor = reactor;
        this.ioThreads = ioThreads;
        this.dialer = dialer;
        verifier = new AddressVerifier(dialer);
        this.receiver = new FrameReceiver(
                frame -> {
                    inboundLag.recordFrame(frame, reactor.isKeepingUp());
                    receiver.frameHandler().accept(frame);
                },
                receiver.clusterId());
        this.counters = counters;
    }

    /** {@code listener} runs on the handshake thread, before a link sends anything on a socket that it has opened. */
    public void setDialedSocketListener(BiConsumer<Channel, Credential> listener) {
        dialedSocketListener = listener;
    }

    @Override
    public void sendFrame(String address, Lane lane, Frame frame) {
        PeerLink link = getLink(address, lane);
        if (lane == Lane.CONTROL || unsentFrames.tryAdmitFrame(link, frame.getSerializedSize())) {
            link.queueFrame(frame);
        } else {
            counters.droppedFrames.increment();
        }
        if (unflushedLinks.isEmpty()) {
            reactor.runAtPeerFlush(this::flushLinks);
        }
        unflushedLinks.add(link);
    }

    @Override
    public long pollInboundLagNanos() {
        return inboundLag.pollMeanLagNanos();
    }

    @Override
    public long countQueuedBytes(String address, Lane lane) {
        PeerLink link = links.get(new LinkId(address, lane));
        return link == null ? 0 : link.countQueuedBytes();
    }

    /**
     * Takes over {@code channel}, whose caller has sent {@code hello}. Called on the channel's thread.
     *
     * @throws KopraException if the caller is not a node of this protocol version
     */
    public void acceptConnection(Channel channel, Credential credential, Lane lane, StreamHello hello) {
        credential.requireRole(Role.NODE, "A peer connection");
        if (hello.getVersion() != Network.PROTOCOL_VERSION) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST, PeerProtocol.describeVersionConflict(hello.getVersion()));
        }
        String mismatch = findAddressMismatch(hello.getCalledAddress());
        if (mismatch != null) {
            throw new KopraException(ErrorCode.UNAVAILABLE, mismatch);
        }
        PeerConnection connection = createConnection(lane);
        channel.pipeline().addLast(connection);
        verifier.verifyCaller(hello, channel.eventLoop(), refusal -> {
            if (refusal != null) {
                connection.refuseStream(ErrorCode.PERMISSION_DENIED, refusal);
            } else if (!connection.isClosed()) {
                openConnection(connection, credential, lane, hello);
            }
        });
    }

    /** Returns a refusal unless {@code calledAddress} is empty or this node's address. Any thread may call this. */
    public @Nullable String findAddressMismatch(String calledAddress) {
        return calledAddress.isEmpty() || calledAddress.equals(dialer.ownAddress())
                ? null
                : "The connection to %s has reached the node at %s. Check the DNS records and dial_addresses"
                        .formatted(calledAddress, dialer.ownAddress());
    }

    private void openConnection(PeerConnection connection, Credential credential, Lane lane, StreamHello hello) {
        IoThreads.moveChannel(connection.getChannel(), chooseThread(lane), () -> {
            connection.startReading(credential);
            connection.sendFrame(
                    FrameType.HELLO,
                    PeerProtocol.createHello(lane)
                            .setProcessId(verifier.getProcessId())
                            .build());
            if (lane == Lane.LIVE && !hello.getReturnAddress().isEmpty()) {
                reactor.dispatchEvent(
                        Priority.CONTROL,
                        () -> getLink(hello.getReturnAddress(), lane)
                                .requestAdoption(connection, hello.getProcessId()));
            }
        });
    }

    /** Closes every link. Called after the event loop has ended. */
    public void closeLinks() {
        links.values().forEach(PeerLink::requestClose);
        links.clear();
    }

    /** Closes the links to the addresses that have been sent no frame since the previous call. */
    void closeIdleLinks() {
        lastIdleCheckNanos = System.nanoTime();
        Set<String> usedAddresses = new HashSet<>();
        links.forEach((id, link) -> {
            if (recentlyUsedLinks.contains(link) || link.countQueuedBytes() > 0) {
                usedAddresses.add(id.address());
            }
        });
        Map<LinkId, PeerLink> idleLinks = Maps.filterKeys(links, id -> !usedAddresses.contains(id.address()));
        idleLinks.values().forEach(PeerLink::requestClose);
        idleLinks.clear();
        recentlyUsedLinks.clear();
    }

    /** A link calls this and the next five methods on its own thread. */
    PeerConnection createConnection(Lane lane) {
        return new PeerConnection(lane, reactor, receiver, counters, largeFrameBudget);
    }

    void connectPeer(PeerConnection connection, String address, PeerDialer.ConnectListener listener) {
        dialer.connectPeer(connection, address, ioThreads.getHandshakeThread(), (credential, expiryMillis) -> {
            dialedSocketListener.accept(connection.getChannel(), credential);
            if (credential.isRevoked()) {
                connection.closeStream(PeerConnection.REVOKED_CAUSE);
            } else {
                listener.handleConnected(credential, expiryMillis);
            }
        });
    }

    StreamHello createHello(String address, Lane lane) {
        return dialer.createHello(address, lane, verifier.getProcessId());
    }

    PeerDialer getDialer() {
        return dialer;
    }

    AddressVerifier getVerifier() {
        return verifier;
    }

    boolean isStopped() {
        return reactor.isStopped();
    }

    PeerLink getLink(String address, Lane lane) {
        return links.computeIfAbsent(
                new LinkId(address, lane), _ -> new PeerLink(address, lane, this, chooseThread(lane), counters));
    }

    private EventLoop chooseThread(Lane lane) {
        return switch (lane) {
            case CONTROL -> reactor.getEventLoop();
            case LIVE -> Objects.requireNonNullElse(ioThreads.findLiveThread(), reactor.getEventLoop());
            case BULK -> ioThreads.getGroup().next();
        };
    }

    private void flushLinks() {
        unflushedLinks.forEach(PeerLink::flushFrames);
        recentlyUsedLinks.addAll(unflushedLinks);
        unflushedLinks.clear();
        unsentFrames.updateAccount();
        if (System.nanoTime() - lastIdleCheckNanos >= IDLE_CHECK_NANOS) {
            closeIdleLinks();
        }
    }
}
