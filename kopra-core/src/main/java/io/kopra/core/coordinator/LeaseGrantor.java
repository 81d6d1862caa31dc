package io.kopra.core.coordinator;

import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.clock.ConfirmedCountdown;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.BacklogPage;
import io.kopra.core.proto.BacklogRequest;
import io.kopra.core.proto.LeaseReply;
import io.kopra.core.proto.LeaseRequest;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Answers lease requests with the change list and a grant, and remembers how long each grant lasts. */
public final class LeaseGrantor {
    private static final class Holder {
        final ConfirmedCountdown grant;
        /** The grants as a substitute, and the sites that those that have not ended may be for. */
        final ConfirmedCountdown substituteGrant;

        int substitutedSites;
        long lastGrantingReplyId;
        long cursor;
        long backlogCursor;
        boolean isReadingStore;

        /** The ends of the stored lists that the holder has yet to reach, and when it last had nothing that is still unread. */
        @Nullable
        ListEnds awaitedEnds;

        long readThroughNanos = Long.MIN_VALUE;

        Holder(ClusterClocks clocks) {
            grant = clocks.createCountdown();
            substituteGrant = clocks.createCountdown();
        }
    }

    private record ListEnds(long sequence, long backlogSequence, long sampledNanos) {}

    /** The grants to a member that lost its vote in some shard at {@code shardMapVersion}, and may not know it. */
    private record FormerGrant(int site, long shardMapVersion, ConfirmedCountdown countdown) {}

    private final NodeRuntime runtime;
    private final Topology topology;
    private final Messenger messenger;
    private final BatchWriter batches;
    private final ShardTerms terms;
    private final ClusterClocks clocks;
    private final ChangeLog changeLog;
    private final PeerRecords peerRecords;
    private final Map<Integer, Holder> holders = new HashMap<>();
    /** By member id. */
    private final Map<Integer, FormerGrant> formerGrants = new HashMap<>();

    /** The grants that an earlier incarnation may have issued, to any site. */
    private final ConfirmedCountdown earlierGrants;

    /** By member id, the grants under which a member that is not known to have {@link #resetVersion} may serve old reset tokens. */
    private final Map<Integer, ConfirmedCountdown> grantsBeforeReset = new HashMap<>();

    /** The version of the latest shard map that has changed the reset token of a shard of this node. */
    private long resetVersion;

    private long lastReplyId;

    /** {@code maxLeaseNanos} is the longest duration that an earlier incarnation may have just granted. */
    public LeaseGrantor(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            Messenger messenger,
            BatchWriter batches,
            ShardTerms terms,
            ClusterClocks clocks,
            ChangeLog changeLog,
            PeerRecords peerRecords,
            long maxLeaseNanos) {
        this.runtime = runtime;
        this.topology = topology;
        this.messenger = messenger;
        this.batches = batches;
        this.terms = terms;
        this.clocks = clocks;
        this.changeLog = changeLog;
        this.peerRecords = peerRecords;
        earlierGrants = clocks.createCountdown();
        earlierGrants.restartCountdown(maxLeaseNanos);
        lastReplyId = (long) localVoter.incarnation() << 40;
        // No record says when this node adopted its reset tokens, so its earlier grants may precede any of them.
        recordResets(topology.getShardMap(), _ -> 0);
    }

    public void handleRequest(Peer peer, int peerIncarnation, LeaseRequest request) {
        if (terms.mergeTerms(request.getTerms())) {
            // The peer waits for a grant that reports its new term, which must be durable first.
            batches.runAfterSync(() -> handleRequest(peer, peerIncarnation, request));
            return;
        }
        Holder holder = getHolder(peer.getMemberId());
        holder.cursor = request.getCursor();
        holder.backlogCursor = request.getDurableBacklogCursor();
        recordListProgress(peer, holder);
        changeLog.getReaderLists().trimLists(peer.getMemberId(), request.getDurableCursor());
        changeLog.getBacklogLists().trimLists(peer.getMemberId(), holder.backlogCursor);
        if (!holder.isReadingStore) {
            LeaseReply.Builder reply = LeaseReply.newBuilder()
                    .setSentNanos(request.getSentNanos())
                    .setHolderIncarnation(peerIncarnation)
                    .setCursor(request.getCursor());
            continueReply(peer, request, reply);
        }
    }

    /** Adds stored changes to {@code reply} until the page is full or none is left, then sends it. */
    private void continueReply(Peer peer, LeaseRequest request, LeaseReply.Builder reply) {
        if (reply.getCursor() >= changeLog.getReaderLists().getLastSequence(peer.getMemberId())) {
            finishReply(peer, request, reply);
            return;
        }
        Holder holder = getHolder(peer.getMemberId());
        holder.isReadingStore = true;
        changeLog.getReaderLists().readPage(peer.getMemberId(), reply.getCursor(), page -> {
            holder.isReadingStore = false;
            reply.setCursor(page.cursor()).getChangesBuilder().addAllChanges(page.changes());
            if (page.isLast()) {
                continueReply(peer, request, reply);
            } else {
                sendReply(peer, reply.setHasMore(true).setReplyId(++lastReplyId));
            }
        });
    }

    /** Lists the recent changes and grants, in one step, so that no accept falls between the list and the grant. */
    private void finishReply(Peer peer, LeaseRequest request, LeaseReply.Builder reply) {
        Holder holder = getHolder(peer.getMemberId());
        reply.getChangesBuilder()
                .addAllChanges(changeLog.listRecentChanges(
                        peer, reply.getHolderIncarnation(), request.getSubstitutedSites(), request.getReaderCursor()));
        reply.setReplyId(++lastReplyId)
                .setCursor(changeLog.getSettledSequence())
                .setReaderCursor(changeLog.getLastSequence())
                .setSubstitutedSites(request.getSubstitutedSites());
        // A holder that can send but not receive would otherwise hold up commits with grants that it cannot use.
        // So would one whose round trip exceeds the suspicion time.
        if (request.getAcknowledgedReplyId() >= holder.lastGrantingReplyId
                && !peer.isSilent()
                && !request.getDeclinesGrant()
                && !topology.getGenerationGate().blocksLeases()
                && peerRecords.hasFencedEarlierIncarnations(peer.getMemberId(), reply.getHolderIncarnation())) {
            long grantNanos = runtime.intervals().getGrantNanos();
            holder.lastGrantingReplyId = lastReplyId;
            reply.setGrantNanos(grantNanos)
                    .setGrantedNanos(clocks.getLeaseNanos())
                    .setHasFencedEarlierIncarnations(true)
                    .setShardMapVersion(topology.getShardMap().getVersion());
            holder.grant.restartCountdown(grantNanos);
            if (request.getSubstitutedSites() != 0) {
                holder.substitutedSites |= request.getSubstitutedSites();
                holder.substituteGrant.restartCountdown(grantNanos);
            }
        }
        sendReply(peer, reply);
    }

    private void sendReply(Peer peer, LeaseReply.Builder reply) {
        reply.setBacklogSequence(changeLog.getBacklogLists().getLastSequence(peer.getMemberId()))
                .setSuccessorBacklogSequence(changeLog.getBacklogLists().getSuccessorSequence(peer.getMemberId()))
                .setTerms(terms.getDurableTable());
        NodeMessage message = NodeMessage.newBuilder().setLeaseReply(reply).build();
        runtime.events()
                .countEvents(
                        EventCounts.Event.LISTED_CHANGES, reply.getChanges().getChangesCount());
        messenger.sendToMember(peer.getMemberId(), reply.getHasMore() ? Lane.BULK : Lane.CONTROL, message);
    }

    public void handleBacklogRequest(Peer peer, BacklogRequest request) {
        changeLog.getBacklogLists().readPage(peer.getMemberId(), request.getCursor(), page -> {
            BacklogPage.Builder reply = BacklogPage.newBuilder()
                    .setRequestCursor(request.getCursor())
                    .addAllChanges(page.changes())
                    .setCursor(page.cursor())
                    .setRemainingCount(page.remainingCount());
            runtime.events()
                    .countEvents(
                            EventCounts.Event.LISTED_CHANGES, page.changes().size());
            messenger.sendToMember(
                    peer.getMemberId(),
                    Lane.BULK,
                    NodeMessage.newBuilder().setBacklogPage(reply).build());
        });
    }

    /** Returns how long a grant that this node has issued so far can still be used at {@code site}. */
    public long getGrantLeftNanos(VoterSet voters, int site) {
        long leftNanos = earlierGrants.measureLeftNanos();
        if (!formerGrants.isEmpty()) {
            for (FormerGrant grant : formerGrants.values()) {
                if (grant.site() == site) {
                    leftNanos = Math.max(leftNanos, grant.countdown().measureLeftNanos());
                }
            }
        }
        if (voters.isVoting(site)) {
            leftNanos = Math.max(
                    leftNanos, getHolder(voters.getMemberId(site)).grant.measureLeftNanos());
        }
        return leftNanos;
    }

    /** Returns the successors among {@code recipients} that may hold a grant of this node as substitutes for a reader. */
    public int findSubstituteSites(VoterSet voters, RecipientSites recipients) {
        int substituteSites = 0;
        for (int sites = recipients.successorSites(); sites != 0; sites &= sites - 1) {
            int site = Integer.numberOfTrailingZeros(sites);
            substituteSites |=
                    (findSubstitutedSites(voters, site) & recipients.readerSites()) != 0 ? SiteSets.of(site) : 0;
        }
        return substituteSites;
    }

    /** The grants of an earlier incarnation, and those to a former member, may have been for any site. */
    private int findSubstitutedSites(VoterSet voters, int site) {
        if (earlierGrants.measureLeftNanos() > 0
                || (!formerGrants.isEmpty()
                        && formerGrants.values().stream().anyMatch(grant -> grant.site() == site))) {
            return SiteSets.ALL;
        }
        return voters.isVoting(site) ? getHolder(voters.getMemberId(site)).substitutedSites : 0;
    }

    /** Records which grants a majority's clocks have seen end. Called once per tick. */
    public void expireGrants() {
        earlierGrants.measureLeftNanos();
        for (Holder holder : holders.values()) {
            holder.grant.measureLeftNanos();
            if (holder.substituteGrant.measureLeftNanos() == 0) {
                holder.substitutedSites = 0;
            }
        }
        formerGrants.values().removeIf(grant -> grant.countdown().measureLeftNanos() == 0);
        confirmResetsIfSafe();
    }

    /** Counts the grants to each member that was a voter in {@code previous}, and is not now, as grants to its site. */
    public void handleNewMap(ShardMap previous) {
        ShardMap current = topology.getShardMap();
        recordResets(previous, Shard::getResetToken);
        for (int shard = 0; shard < current.getShardsCount(); shard++) {
            for (int site = 0; site < current.getSitesCount(); site++) {
                int voterId = ShardRecords.getVoterId(previous.getShards(shard), site);
                Holder holder = holders.get(voterId);
                if (holder != null && voterId != ShardRecords.getVoterId(current.getShards(shard), site)) {
                    formerGrants.put(
                            voterId, new FormerGrant(site, current.getVersion(), holder.grant.copyCountdown()));
                }
            }
        }
    }

    /** A current read with a new reset token needs a majority that has confirmed it, which intersects that of any older lease. */
    private void recordResets(ShardMap previous, ToLongFunction<Shard> getPreviousToken) {
        ShardMap current = topology.getShardMap();
        Set<Integer> holderIds = new TreeSet<>();
        for (int shard = 0; shard < current.getShardsCount(); shard++) {
            if (topology.findVoters(shard) != null
                    && getPreviousToken.applyAsLong(previous.getShards(shard))
                            != current.getShards(shard).getResetToken()) {
                topology.getGenerationGate().addUnconfirmedReset(shard, current.getShardsCount());
                holderIds.addAll(previous.getShards(shard).getMemberIdsList());
                resetVersion = current.getVersion();
            }
        }
        holderIds.remove(topology.getMemberId());
        for (int memberId : holderIds) {
            ConfirmedCountdown grant = getHolder(memberId).grant;
            grantsBeforeReset.put(
                    memberId,
                    (grant.measureLeftNanos() > earlierGrants.measureLeftNanos() ? grant : earlierGrants)
                            .copyCountdown());
        }
        confirmResetsIfSafe();
    }

    /** A node with no shard has no peer whose clock could end a countdown. It waits for a lease before it votes again. */
    private void confirmResetsIfSafe() {
        grantsBeforeReset
                .values()
                .removeIf(grant ->
                        grant.measureLeftNanos() == 0 || topology.getPeers().isEmpty());
        if (grantsBeforeReset.isEmpty()) {
            topology.getGenerationGate().confirmResets();
        }
    }

    /** A former voter that knows of its replacement serves no more reads there, so a planned move waits for no lease. */
    public void recordAdoptedMap(int memberId, long shardMapVersion) {
        FormerGrant grant = formerGrants.get(memberId);
        if (grant != null && shardMapVersion >= grant.shardMapVersion()) {
            formerGrants.remove(memberId);
        }
        if (shardMapVersion >= resetVersion && grantsBeforeReset.remove(memberId) != null) {
            confirmResetsIfSafe();
        }
    }

    private void recordListProgress(Peer peer, Holder holder) {
        ListEnds ends = holder.awaitedEnds;
        if (ends == null || (holder.cursor >= ends.sequence() && holder.backlogCursor >= ends.backlogSequence())) {
            holder.readThroughNanos = ends == null ? Long.MIN_VALUE : ends.sampledNanos();
            holder.awaitedEnds = new ListEnds(
                    changeLog.getReaderLists().getLastSequence(peer.getMemberId()),
                    changeLog.getBacklogLists().getLastSequence(peer.getMemberId()),
                    runtime.getNowNanos());
        }
    }

    /**
     * Returns whether the peer may lack an accept that it should have had by now, and has not been told. Under load the lists
     * are never empty, because they also name accepts whose votes were merely late. The peer then only has to keep up with them.
     */
    public boolean hasChangeBacklog(Peer peer) {
        long cutoffNanos = runtime.getNowNanos() - 2 * runtime.intervals().leaseNanos();
        if (changeLog.hasAcceptInFlight() && getHolder(peer.getMemberId()).readThroughNanos > cutoffNanos) {
            return false;
        }
        return hasUnreadLists(peer) || changeLog.hasOverdueAccept(peer);
    }

    /** Returns the live sites that have processed all their stored lists at this node. */
    public int findCaughtUpSites(VoterSet voters) {
        return voters.selectSites(peer -> !peer.isSuspected() && !hasUnreadLists(peer));
    }

    private boolean hasUnreadLists(Peer peer) {
        Holder holder = getHolder(peer.getMemberId());
        return holder.cursor < changeLog.getReaderLists().getLastSequence(peer.getMemberId())
                || holder.backlogCursor < changeLog.getBacklogLists().getLastSequence(peer.getMemberId());
    }

    private Holder getHolder(int memberId) {
        Holder holder = holders.get(memberId);
        if (holder == null) {
            holder = new Holder(clocks);
            holders.put(memberId, holder);
        }
        return holder;
    }
}
