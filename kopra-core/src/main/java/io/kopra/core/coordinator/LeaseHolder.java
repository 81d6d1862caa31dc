package io.kopra.core.coordinator;

import io.kopra.core.NodeContext;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.LeaseReply;
import io.kopra.core.proto.LeaseRequest;
import io.kopra.core.proto.ListedChange;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.runtime.SiteSets;
import java.util.HashMap;
import java.util.Map;

/** Requests a lease from each peer, and turns the peer's change list into marks before it uses the grant. */
public final class LeaseHolder {
    private static final class Grantor {
        long cursor;
        long readerCursor;
        long lastReplyId;
        long usableUntilNanos;
        long shardMapVersion;
        long nextRequestNanos;
        /** The changes of the current reply whose groups are still being loaded, plus one while it is being read. */
        int unprocessedCount;
    }

    private final NodeContext context;
    private final PeerRecords peerRecords;
    private final Map<Integer, Grantor> grantors = new HashMap<>();

    public LeaseHolder(NodeContext context, PeerRecords peerRecords) {
        this.context = context;
        this.peerRecords = peerRecords;
    }

    /** Returns whether this node holds usable grants from a majority of {@code voters}, itself included. */
    public boolean hasMajorityGrant(VoterSet voters) {
        long nowNanos = getLeaseNanos();
        int grantingSites = voters.selectSites(peer -> {
            Grantor grantor = getGrantor(peer);
            return nowNanos < grantor.usableUntilNanos && grantor.shardMapVersion >= voters.getEpoch();
        });
        return SiteSets.countSites(grantingSites) >= voters.getMajority();
    }

    public boolean hasGrant(Peer peer) {
        return getLeaseNanos() < getGrantor(peer).usableUntilNanos;
    }

    private long getLeaseNanos() {
        return context.runtime().environment().clock().getLeaseNanos();
    }

    /** Called once per tick. */
    public void requestLeases() {
        for (Peer peer : context.topology().getPeers()) {
            if (context.getNowNanos() >= getGrantor(peer).nextRequestNanos) {
                requestLease(peer);
            }
        }
    }

    private void requestLease(Peer peer) {
        Grantor grantor = getGrantor(peer);
        // A node that cannot write cannot confirm entries either, so its leases must lapse for commits to go on.
        if (grantor.unprocessedCount > 0
                || context.batches().isStalled()
                || context.batches().isBacklogged()) {
            return;
        }
        long nowNanos = context.getNowNanos();
        grantor.nextRequestNanos = nowNanos + context.getIntervals().getRetryNanos();
        LeaseRequest.Builder request = LeaseRequest.newBuilder()
                .setSentNanos(getLeaseNanos())
                .setDurableCursor(peerRecords.getDurableCursor(peer.getMemberId()))
                .setCursor(grantor.cursor)
                .setReaderCursor(grantor.readerCursor)
                .setAcknowledgedReplyId(grantor.lastReplyId);
        context.messenger()
                .sendToMember(
                        peer.getMemberId(),
                        Lane.CONTROL,
                        NodeMessage.newBuilder().setLeaseRequest(request).build());
    }

    public void handleReply(Peer peer, LeaseReply reply) {
        Grantor grantor = getGrantor(peer);
        if (reply.getHolderIncarnation() != context.incarnation() || grantor.unprocessedCount > 0) {
            return;
        }
        grantor.lastReplyId = Math.max(grantor.lastReplyId, reply.getReplyId());
        grantor.unprocessedCount = 1;
        for (ListedChange change : reply.getChanges().getChangesList()) {
            if (context.topology().findVoters(context.topology().computeShard(change.getGroupId())) != null) {
                grantor.unprocessedCount++;
                context.replicas().withReplica(change.getGroupId(), replica -> {
                    context.replicas().logMarkIfBehind(replica, change.getMark());
                    finishChange(peer, grantor, reply);
                });
            }
        }
        finishChange(peer, grantor, reply);
    }

    private void finishChange(Peer peer, Grantor grantor, LeaseReply reply) {
        if (--grantor.unprocessedCount > 0) {
            return;
        }
        grantor.cursor = Math.max(grantor.cursor, reply.getCursor());
        grantor.readerCursor = Math.max(grantor.readerCursor, reply.getReaderCursor());
        grantor.nextRequestNanos = 0;
        peerRecords.advanceCursor(peer.getMemberId(), grantor.cursor);
        long usableUntilNanos = reply.getSentNanos()
                + (long) (reply.getGrantNanos() * (1 - context.getIntervals().driftMargin()));
        if (reply.getGrantNanos() > 0 && usableUntilNanos > grantor.usableUntilNanos) {
            grantor.usableUntilNanos = usableUntilNanos;
            grantor.shardMapVersion = reply.getShardMapVersion();
        }
        if (reply.getHasMore()) {
            requestLease(peer);
        }
    }

    private Grantor getGrantor(Peer peer) {
        Grantor grantor = grantors.get(peer.getMemberId());
        if (grantor == null) {
            grantor = new Grantor();
            grantor.cursor = peerRecords.getDurableCursor(peer.getMemberId());
            grantors.put(peer.getMemberId(), grantor);
        }
        return grantor;
    }
}
