package io.kopra.core.clock;

import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.core.proto.ClockProbe;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Follows the clocks of the other members, from the timestamp of each frame and the replies to probes. */
public final class ClusterClocks {
    private final class MemberClock {
        final PeerClock peerClock = new PeerClock();
        SenderClock senderClock = createSenderClock();
        ClockEvidence frameEvidence = ClockEvidence.getDefaultInstance();
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final Messenger messenger;
    private final int incarnation;
    private final Map<Integer, MemberClock> clocksByMemberId = new HashMap<>();
    private final WallClocks wallClocks;
    private long nextProbeNanos;
    private boolean isProbeScheduled;

    public ClusterClocks(NodeRuntime runtime, Topology topology, Messenger messenger, int incarnation) {
        this.runtime = runtime;
        this.topology = topology;
        this.messenger = messenger;
        this.incarnation = incarnation;
        wallClocks = new WallClocks(runtime, topology);
    }

    public WallClocks getWallClocks() {
        return wallClocks;
    }

    /** Returns this node's lease time. */
    public long getLeaseNanos() {
        return runtime.environment().clock().getLeaseNanos();
    }

    /** Called before the messages of {@code frame} are handled. */
    public void recordFrame(Frame frame) {
        MemberClock clock = getClock(frame.getSenderMemberId());
        if (frame.getSentNanos() != 0 && clock.peerClock.recordFrame(frame)) {
            clock.senderClock = createSenderClock();
        }
        clock.frameEvidence =
                clock.senderClock.recordMessage(clock.peerClock.isFromLatestRun(frame) ? frame.getSentNanos() : 0);
    }

    /**
     * Returns the evidence for a call in the member's current frame. A member of this site may run on this machine, so
     * its own clock counts only together with {@code relayed}, the evidence from its client.
     */
    public ClockEvidence getForwardedEvidence(int memberId, ClockEvidence relayed) {
        MemberClock clock = getClock(memberId);
        return Objects.requireNonNull(topology.findMember(memberId)).getSite() == topology.getSite()
                ? clock.senderClock.convertEvidence(relayed, clock.frameEvidence)
                : clock.frameEvidence;
    }

    /** Lets measurements start from this moment. Called with each heartbeat. */
    public void sendProbes() {
        wallClocks.updateLastConfirmedMillis();
        nextProbeNanos = runtime.getNowNanos() + runtime.intervals().getLingerNanos();
        ClockProbe.Builder probe =
                ClockProbe.newBuilder().setSentNanos(getLeaseNanos()).setIncarnation(incarnation);
        NodeMessage message = NodeMessage.newBuilder().setClockProbe(probe).build();
        for (Peer peer : topology.getPeers()) {
            if (!peer.isDisconnected()) {
                messenger.sendToMember(peer.getMemberId(), Lane.CONTROL, message);
            }
        }
    }

    /** Sends probes within the linger time, so that a commit does not wait for the next heartbeat. */
    public void requestProbes() {
        if (!isProbeScheduled) {
            isProbeScheduled = true;
            runtime.timers().scheduleAt(Math.max(nextProbeNanos, runtime.getNowNanos() + 1), () -> {
                isProbeScheduled = false;
                sendProbes();
            });
        }
    }

    public void handleProbe(Peer peer, ClockProbe probe) {
        ClockProbe.Builder reply =
                probe.toBuilder().setWallMillis(runtime.environment().clock().getWallMillis());
        messenger.sendToMember(
                peer.getMemberId(),
                Lane.CONTROL,
                NodeMessage.newBuilder().setClockProbeReply(reply).build());
    }

    public void handleProbeReply(Frame frame, ClockProbe probe) {
        PeerClock clock = getClock(frame.getSenderMemberId()).peerClock;
        if (probe.getIncarnation() == incarnation && clock.isFromLatestRun(frame)) {
            clock.recordProbeReply(probe.getSentNanos());
            wallClocks.recordSample(frame.getSenderMemberId(), probe.getWallMillis(), probe.getSentNanos());
        }
    }

    /** Converts a lease time of the sender of {@code frame} to an end time for {@link #measureAtPeerNanos}. */
    public long convertToPeerTime(Frame frame, long leaseNanos) {
        return getClock(frame.getSenderMemberId()).peerClock.convertToPeerTime(frame, leaseNanos);
    }

    /** Returns a lower bound, by the peer's clock, of the time from lease time {@code startNanos} to the peer time. */
    public long measureAtPeerNanos(Peer peer, long startNanos, long peerEndNanos) {
        return getClock(peer.getMemberId()).peerClock.measureNanos(startNanos, peerEndNanos);
    }

    /**
     * Returns the time since lease time {@code startNanos} that the clocks of a majority of the sites, this node's among
     * them, are known to have measured.
     */
    public long measureConfirmedNanos(long startNanos) {
        long[] nanosBySite = new long[topology.getSiteCount()];
        nanosBySite[topology.getSite()] = Long.MAX_VALUE;
        for (Peer peer : topology.getPeers()) {
            PeerClock clock = getClock(peer.getMemberId()).peerClock;
            nanosBySite[peer.getSite()] =
                    Math.max(nanosBySite[peer.getSite()], clock.measureNanos(startNanos, clock.getLatestNanos()));
        }
        Arrays.sort(nanosBySite);
        return Math.min(getLeaseNanos() - startNanos, nanosBySite[nanosBySite.length - topology.getMajority()]);
    }

    /** Returns a countdown that has ended. */
    public ConfirmedCountdown createCountdown() {
        return new ConfirmedCountdown(this, runtime);
    }

    /** Forgets the members that are no longer in the shard map. */
    public void removeFormerMembers() {
        clocksByMemberId.keySet().removeIf(memberId -> topology.findMember(memberId) == null);
        wallClocks.removeFormerMembers();
    }

    /** Forgets the member's clock, so that a run with a lower incarnation can be followed. */
    public void discardClock(int memberId) {
        clocksByMemberId.remove(memberId);
    }

    private MemberClock getClock(int memberId) {
        MemberClock clock = clocksByMemberId.get(memberId);
        if (clock == null) {
            clock = new MemberClock();
            clocksByMemberId.put(memberId, clock);
        }
        return clock;
    }

    private SenderClock createSenderClock() {
        return new SenderClock(runtime.environment().clock(), runtime.intervals());
    }
}
