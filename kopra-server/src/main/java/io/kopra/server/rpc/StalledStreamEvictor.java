package io.kopra.server.rpc;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.logging.Logger;

/**
 * Frees the node's budget of unsent bytes from gRPC streams whose client has stopped reading, but only while responses are
 * dropped for lack of it. A client that reads nothing from its socket is left to the TCP and keepalive timeouts.
 * Thread-safe.
 */
final class StalledStreamEvictor {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private static final Logger LOGGER = Logger.getLogger(StalledStreamEvictor.class.getName());

    private record Candidate(BlockedStreams streams, long unsentBytes) {}

    private final KopraService service;
    private final Set<BlockedStreams> connections = ConcurrentHashMap.newKeySet();
    private long previousDropCount;

    StalledStreamEvictor(KopraService service) {
        this.service = service;
    }

    void addConnection(BlockedStreams streams) {
        connections.add(streams);
        streams.connection.getSocket().closeFuture().addListener(_ -> connections.remove(streams));
    }

    /** Called once in each {@link #CHECK_INTERVAL}. */
    synchronized void checkConnections() {
        long dropCount = service.getRequests().getDroppedResponseCount();
        boolean hasNewDrops = dropCount != previousDropCount;
        previousDropCount = dropCount;
        long excessBytes = service.getUnsentBytes() - ClientConnection.MAX_TOTAL_BACKLOG_BYTES;
        if (excessBytes < 0) {
            return;
        }
        if (hasNewDrops) {
            evictStreams(excessBytes);
        }
        for (BlockedStreams streams : connections) {
            if (streams.connection.getUnsentBytes() > 0) {
                streams.connection.runOnSocketThread(streams::checkStreams);
            }
        }
    }

    /** Starts with the largest connection, so that few clients are affected. */
    private void evictStreams(long excessBytes) {
        List<Candidate> candidates = connections.stream()
                .filter(BlockedStreams::hasStalledStream)
                .map(streams -> new Candidate(streams, streams.connection.getUnsentBytes()))
                .sorted(Comparator.comparingLong(Candidate::unsentBytes).reversed())
                .toList();
        long freedBytes = 0;
        for (Candidate candidate : candidates) {
            if (freedBytes > excessBytes) {
                break;
            }
            freedBytes += candidate.unsentBytes();
            candidate.streams().connection.runOnSocketThread(() -> resetStreams(candidate));
        }
    }

    private static void resetStreams(Candidate candidate) {
        int streamCount = candidate.streams().resetStalledStreams();
        if (streamCount > 0) {
            LOGGER.warning(
                    "Reset gRPC streams that %s has not read for %d s, because the node drops responses at its limit of unread bytes: streamCount=%d, connectionUnsentBytes=%d"
                            .formatted(
                                    candidate.streams().connection.getSocket().remoteAddress(),
                                    CHECK_INTERVAL
                                            .multipliedBy(BlockedStreams.TIMEOUT_CHECK_COUNT)
                                            .toSeconds(),
                                    streamCount,
                                    candidate.unsentBytes()));
        }
    }
}
