package io.kopra.core.execution;

import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Clock;
import io.kopra.core.proto.Call;
import java.time.Duration;

/**
 * Decides which calls may have killed a node: those that repeat an earlier attempt while a node is down or has recently
 * been. That needs no record of the first attempt, which a dying node could not send (journal/procedure-isolation.md).
 */
public final class CrashSuspicion {
    private static final long DURATION_NANOS = Duration.ofMinutes(5).toNanos();

    private final Topology topology;
    private final Clock clock;
    private long endNanos;

    /** {@code isRestart} says that this node has run before. */
    public CrashSuspicion(Topology topology, Clock clock, boolean isRestart) {
        this.topology = topology;
        this.clock = clock;
        endNanos = isRestart ? clock.getMonotonicNanos() + DURATION_NANOS : 0;
    }

    /** Called once per tick. */
    public void observePeers() {
        for (Peer peer : topology.getPeers()) {
            if (peer.isSuspected() || !peer.isResponsive()) {
                endNanos = clock.getMonotonicNanos() + DURATION_NANOS;
            }
        }
    }

    public boolean isSuspected(Call call) {
        if (!call.getRequest().getCommit().getIsResend() && !call.getDelivery().getIsRedelivery()) {
            return false;
        }
        observePeers();
        return clock.getMonotonicNanos() < endNanos;
    }
}
