package io.kopra.core.cluster;

import io.kopra.api.proto.Member;
import io.kopra.core.proto.Heartbeat;
import io.kopra.core.proto.StorageStall;
import org.jspecify.annotations.Nullable;

/** A member that shares a shard with this node, and what this node has observed of it. */
public final class Peer {
    private final Member member;

    // Maintained by FailureDetector.
    boolean isSuspected;
    StorageStall storageStall = StorageStall.STORAGE_STALL_NONE;
    boolean isLinked = true;

    @Nullable
    Peer relay;

    boolean isResponsive = true;
    boolean isDisconnected;

    /** From the last frame. */
    boolean hasSkippedPeers;

    boolean hasSentFrame;
    boolean hasSentHeartbeat;

    /** The peer has been unsuspected since its first heartbeat to this process. */
    boolean hasBeenLive;

    int standbyShardCount;
    long lastFrameNanos;
    long lastReplyNanos;
    long lastDirectReplyNanos;
    long minRoundTripNanos = RecentRoundTrips.UNKNOWN;
    long slowLinkUntilNanos = Long.MIN_VALUE;
    final RecentRoundTrips roundTrips = new RecentRoundTrips();
    final RecentRoundTrips directRoundTrips = new RecentRoundTrips();
    long lastUnsuspectedNanos;
    Heartbeat lastHeartbeat = Heartbeat.newBuilder().setIsHealthy(true).build();

    Peer(Member member, long nowNanos) {
        this.member = member;
        lastFrameNanos = nowNanos;
        lastReplyNanos = nowNanos;
        lastDirectReplyNanos = nowNanos;
        lastUnsuspectedNanos = nowNanos;
    }

    public Member getMember() {
        return member;
    }

    public int getMemberId() {
        return member.getMemberId();
    }

    public int getSite() {
        return member.getSite();
    }

    /** Returns whether the peer is silent, or reports that it has no majority or stalled storage. */
    public boolean isSuspected() {
        return isSuspected;
    }

    /** Returns whether the peer is unsuspected, or suspected only for a stuck store that does not stop its votes. */
    boolean canVote() {
        return !isSuspected || storageStall == StorageStall.STORAGE_STALL_VOTING;
    }

    /** Returns whether the peer is unsuspected, or suspected only for its stalled storage. */
    public boolean canRead() {
        return !isSuspected || storageStall != StorageStall.STORAGE_STALL_NONE;
    }

    /** Returns whether the peer is suspected and does not reply either. */
    public boolean isSilent() {
        return isSuspected && !isResponsive;
    }

    /** Returns whether the peer has replied lately. This turns false well before the peer is suspected. */
    public boolean isResponsive() {
        return isResponsive;
    }

    /** Like {@link #isResponsive}, and false while a new peer is only assumed to be. */
    public boolean isKnownResponsive() {
        return isResponsive && hasSentHeartbeat;
    }

    /** Returns whether the peer runs, also if it ignores this node's frames. */
    public boolean isSendingHeartbeats() {
        return hasSentHeartbeat && !isDisconnected;
    }

    /** Returns whether no frame has arrived from the peer for the suspicion time. */
    public boolean isDisconnected() {
        return isDisconnected;
    }

    /** Returns when the last frame arrived, to within a tick, if the peer is disconnected. */
    public long getLastFrameNanos() {
        return lastFrameNanos;
    }

    /** Returns whether the direct link to the peer works, however slowly. */
    public boolean isLinked() {
        return isLinked;
    }

    public long getLastReplyNanos() {
        return lastReplyNanos;
    }

    public Heartbeat getLastHeartbeat() {
        return lastHeartbeat;
    }

    public long getLastUnsuspectedNanos() {
        return lastUnsuspectedNanos;
    }

    /** Returns the shortest recent round trip, direct or through a relay, or 0 if there was none. */
    public int getRoundTripMicros() {
        return roundTrips.getMicros();
    }

    /** Returns the shortest round trip that the direct link has ever had, or 0 if there was none. */
    int getDistanceMicros() {
        return RecentRoundTrips.convertToMicros(minRoundTripNanos);
    }
}
