package io.kopra.server.peer;

import io.kopra.core.environment.Lane;
import io.kopra.core.environment.Network;
import io.kopra.core.proto.Frame;
import io.kopra.server.loop.EventLoop;
import io.kopra.server.loop.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sends frames over one {@link PeerLink} for each address and lane in use. Confined to the event loop. */
public final class PeerNetwork implements Network {
    /** A link closes when it has carried no frame for between one and two of these. */
    private static final long IDLE_CHECK_NANOS = Duration.ofMinutes(30).toNanos();

    private record LinkId(String address, Lane lane) {}

    private final EventLoop loop;
    private final IoThreads ioThreads;
    private final PeerDialer dialer;
    private final FrameReceiver receiver;
    private final TrafficCounters counters;
    private final Map<LinkId, PeerLink> links = new HashMap<>();
    private final Set<PeerLink> recentlyUsedLinks = new HashSet<>();
    private final List<PeerLink> unflushedLinks = new ArrayList<>();
    private long lastIdleCheckNanos = System.nanoTime();

    public PeerNetwork(
            EventLoop loop, IoThreads ioThreads, PeerDialer dialer, FrameReceiver receiver, TrafficCounters counters) {
        this.loop = loop;
        this.ioThreads = ioThreads;
        this.dialer = dialer;
        this.receiver = receiver;
        this.counters = counters;
    }

    @Override
    public void sendFrame(String address, Lane lane, Frame frame) {
        PeerLink link = getLink(address, lane);
        link.queueFrame(frame);
        if (unflushedLinks.isEmpty()) {
            loop.runAfterIteration(this::flushLinks);
        }
        unflushedLinks.add(link);
    }

    /** Sends the lane's frames for {@code address} on {@code stream}. Any thread may call this. */
    void adoptStream(String address, Lane lane, AcceptedStream stream) {
        loop.submitEvent(Priority.CONTROL, () -> getLink(address, lane).adoptStream(stream));
    }

    private PeerLink getLink(String address, Lane lane) {
        return links.computeIfAbsent(
                new LinkId(address, lane),
                _ -> new PeerLink(address, lane, ioThreads.getGroup().next(), dialer, receiver, counters));
    }

    /** Closes every link. Called after the event loop has ended. */
    public void closeLinks() {
        links.values().forEach(PeerLink::requestClose);
        links.clear();
    }

    private void flushLinks() {
        unflushedLinks.forEach(PeerLink::requestFlush);
        recentlyUsedLinks.addAll(unflushedLinks);
        unflushedLinks.clear();
        if (System.nanoTime() - lastIdleCheckNanos >= IDLE_CHECK_NANOS) {
            closeIdleLinks();
        }
    }

    /** Closes the links that have carried no frame since the previous call. */
    void closeIdleLinks() {
        lastIdleCheckNanos = System.nanoTime();
        links.values().stream()
                .filter(link -> !recentlyUsedLinks.contains(link))
                .forEach(PeerLink::requestClose);
        links.values().retainAll(recentlyUsedLinks);
        recentlyUsedLinks.clear();
    }
}
