package io.kopra.core.cluster;

import io.kopra.core.proto.Heartbeat;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Chooses the third node through which frames reach a peer whose direct link is down or slow. */
final class RelayChoice {
    /** A link is slow if its round trip exceeds twice that through the relay by this much. */
    private static final int SLOW_LINK_MARGIN_MICROS = 50_000;

    /** A link with too little bandwidth is fast again as soon as it is bypassed. */
    private static final int MIN_BYPASS_LEASES = 10;

    private RelayChoice() {}

    /** Returns null if frames for {@code receiver} should take the direct link. */
    static @Nullable Peer chooseRelay(NodeRuntime runtime, Collection<Peer> peers, Peer receiver) {
        int directMicros = receiver.directRoundTrips.getMicros();
        long nowNanos = runtime.getNowNanos();
        // A relay costs the third node CPU time, so a link that has always been slow stays in use.
        boolean hasSlowedDown = directMicros > receiver.getDistanceMicros() + SLOW_LINK_MARGIN_MICROS;
        if (receiver.isLinked && !hasSlowedDown && nowNanos >= receiver.slowLinkUntilNanos) {
            return null;
        }
        Peer relay = null;
        long relayMicros = Integer.MAX_VALUE;
        for (Peer peer : peers) {
            Heartbeat heartbeat = peer.lastHeartbeat;
            int index = heartbeat.getLinkedMemberIdsList().indexOf(receiver.getMemberId());
            if (peer.isLinked && index >= 0) {
                long micros = (long) peer.directRoundTrips.getMicros() + heartbeat.getLinkRoundTripMicros(index);
                if (micros < relayMicros) {
                    relay = peer;
                    relayMicros = micros;
                }
            }
        }
        if (hasSlowedDown && directMicros > 2 * relayMicros + SLOW_LINK_MARGIN_MICROS) {
            receiver.slowLinkUntilNanos =
                    nowNanos + MIN_BYPASS_LEASES * runtime.intervals().leaseNanos();
        }
        return receiver.isLinked && nowNanos >= receiver.slowLinkUntilNanos ? null : relay;
    }
}
