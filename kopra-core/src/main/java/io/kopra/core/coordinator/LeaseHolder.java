package io.kopra.core.coordinator;

import com.google.common.collect.Lists;
import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.LeaseReply;
import io.kopra.core.proto.LeaseRequest;
import io.kopra.core.proto.ListedChange;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.PeerRecord;
import io.kopra.core.proto.Placement;
import io.kopra.core.proto.TermTable;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;

/** Requests a lease from each peer, and turns the peer's change list into marks before it uses the grant. */
public final class LeaseHolder {
    /** A long list is processed this many changes in each step, so that live traffic runs in between. */
    private static final int MAX_CHANGES_PER_STEP = 768;

    /** The limit for the pages that follow an outage, once half of the peers grant and no read depends on the rest. */
    private static final int MAX_SPARE_CHANGES_PER_STEP = 64;

    /** A grant is renewed at least so often during its duration, although this node's ticks follow its own lease. */
    private static final int MIN_RENEWALS_PER_GRANT = 4;

    private static final class Grantor {
        /** The duration of the latest grant, or 0. */
        long grantNanos;

        long cursor;
        long readerCursor;
        /** The substituted sites whose groups {@link #readerCursor} covers. */
        int listedSites;

        long lastReplyId;
        /** The lease time at which the request for the current grant left. */
        long requestedNanos;
        /** The peer time at which the current grant started, and that of the reply that is being processed. */
        long grantedPeerNanos;

        long pendingGrantedPeerNanos;
        long usableUntilNanos;
        long shardMapVersion;
        boolean hasFencedEarlierIncarnations;
        TermTable terms = TermTable.getDefaultInstance();
        int substitutedSites;
        long backlogSequence;
        long nextRequestNanos;
        /** The changes of the current reply whose groups are still being loaded, plus one while it is being read. */
        int unprocessedCount;
    }

    private record UnfinishedList(Peer peer, Grantor grantor, int roundTripMicros, LeaseReply reply, int nextIndex) {}

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final FailureDetector detector;
    private final Messenger messenger;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final ShardTerms terms;
    private final ClusterClocks clocks;
    private final PeerRecords peerRecords;
    private final BacklogReader backlog;
    private final Map<Integer, Grantor> grantors = new HashMap<>();
    private final Queue<UnfinishedList> unfinishedLists = new PriorityQueue<>(
            Comparator.comparing((UnfinishedList list) -> list.reply().getHasMore())
                    .thenComparingInt(UnfinishedList::roundTripMicros));

    private int substitutedSites;
    private boolean isDecliningGrants;

    public LeaseHolder(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            FailureDetector detector,
            Messenger messenger,
            BatchWriter batches,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            ShardTerms terms,
            ClusterClocks clocks,
            PeerRecords peerRecords,
            BacklogReader backlog) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.detector = detector;
        this.messenger = messenger;
        this.batches = batches;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.terms = terms;
        this.clocks = clocks;
        this.peerRecords = peerRecords;
        this.backlog = backlog;
    }

    /**
     * Returns whether grants from a majority of {@code voters}, this node included, were valid when a request was sent, by
     * this node's clock and by the sender's. The replica then knows of every commit that was acknowledged before that.
     * That requires this site to be a reader in {@code placement}, or its successor with grants as a reader's substitute.
     */
    public boolean coversRequest(VoterSet voters, Placement placement, ClockEvidence evidence) {
        if (!isReaderOrSuccessor(placement) || topology.getGenerationGate().isGenerationRequired()) {
            return false;
        }
        int grantCount = 0;
        for (int site = 0; site < voters.getSiteCount(); site++) {
            Peer peer = voters.findPeer(site);
            if (voters.isVoting(site)
                    && (peer == null || coversRequest(peer, voters.getEpoch(), placement, evidence))
                    && ++grantCount == voters.getMajority()) {
                return true;
            }
        }
        return false;
    }

    private boolean coversRequest(Peer peer, long epoch, Placement placement, ClockEvidence evidence) {
        Grantor grantor = getGrantor(peer);
        // An anchor that arrived after the lease request may have arrived after a pause that this node's clock missed.
        if (evidence.getReceivedNanos() == 0
                || evidence.getReceivedNanos() >= grantor.usableUntilNanos
                || evidence.getAnchorNanos() >= grantor.requestedNanos
                || grantor.shardMapVersion < epoch
                || !hasListedChanges(peer, grantor, placement)) {
            return false;
        }
        long excessNanos = evidence.getAnchorAgeNanos() - (grantor.usableUntilNanos - grantor.requestedNanos);
        // For an idle sender's old anchor, the grantor's clock tells how much of its age had passed before the grant.
        return excessNanos < 0
                || excessNanos
                        < runtime.intervals()
                                .subtractDriftMargin(clocks.measureAtPeerNanos(
                                        peer, evidence.getAnchorNanos(), grantor.grantedPeerNanos));
    }

    /** Returns whether a majority of {@code voters} grants, by this node's clock alone. No read may rely on that. */
    public boolean hasMajorityGrant(VoterSet voters) {
        return hasMajorityGrant(voters, _ -> true);
    }

    /**
     * Like {@link #hasMajorityGrant}, and counts only the grantors that refuse this node's earlier incarnations and the
     * terms below that of {@code ballot}, and have listed all that they accepted from those for the replica's group.
     */
    public boolean hasFencingMajorityGrant(VoterSet voters, Replica replica, Ballot ballot) {
        Placement placement = replica.getPlacement();
        Predicate<TermTable> hasTerm = table ->
                ShardTerms.findTerm(table, replica.getShard(), Ballots.getOriginSite(ballot)) >= ballot.getTerm();
        return isReaderOrSuccessor(placement)
                && hasTerm.test(terms.getDurableTable())
                && hasMajorityGrant(voters, peer -> {
                    Grantor grantor = getGrantor(peer);
                    return grantor.hasFencedEarlierIncarnations
                            && hasTerm.test(grantor.terms)
                            && hasListedChanges(peer, grantor, placement);
                });
    }

    private boolean isReaderOrSuccessor(Placement placement) {
        return SiteSets.contains(placement.getReaderSites() | placement.getSuccessorSites(), topology.getSite());
    }

    /** Returns whether the marks cover what the peer accepted before its grant, in a group that this site reads or succeeds in. */
    private boolean hasListedChanges(Peer peer, Grantor grantor, Placement placement) {
        return SiteSets.contains(placement.getReaderSites(), topology.getSite())
                || ((placement.getReaderSites() & grantor.substitutedSites) != 0
                        && backlog.hasProcessedBacklog(peer, grantor.backlogSequence));
    }

    /** Returns the sites as whose substitute this node requests its leases. */
    public int getSubstitutedSites() {
        return substitutedSites;
    }

    void setDecliningGrants(boolean isDeclining) {
        isDecliningGrants = isDeclining;
    }

    void setSubstitutedSites(int sites) {
        substitutedSites = sites;
    }

    private boolean hasMajorityGrant(VoterSet voters, Predicate<Peer> filter) {
        long nowNanos = clocks.getLeaseNanos();
        int grantingSites = voters.selectSites(peer -> {
            Grantor grantor = getGrantor(peer);
            return nowNanos < grantor.usableUntilNanos
                    && grantor.shardMapVersion >= voters.getEpoch()
                    && filter.test(peer);
        });
        return SiteSets.countSites(grantingSites) >= voters.getMajority();
    }

    /** Returns whether the marks also cover what this node has missed of the groups that it does not read locally. */
    public boolean hasProcessedLists(VoterSet voters) {
        return hasMajorityGrant(voters) && backlog.countUnprocessedChanges() == 0;
    }

    /** Returns whether more changes are unread than the late votes of a busy cluster cause. */
    boolean hasLongBacklog() {
        return backlog.countUnprocessedChanges() > MAX_CHANGES_PER_STEP;
    }

    public boolean hasGrant(Peer peer) {
        return clocks.getLeaseNanos() < getGrantor(peer).usableUntilNanos;
    }

    /** Called with each heartbeat. */
    public void requestLeases() {
        for (Peer peer : topology.getPeers()) {
            if (runtime.getNowNanos() >= getGrantor(peer).nextRequestNanos) {
                requestLease(peer);
            }
        }
    }

    private void requestLease(Peer peer) {
        Grantor grantor = getGrantor(peer);
        // A node that cannot write cannot confirm entries either, so its leases must lapse for commits to go on.
        if (grantor.unprocessedCount > 0 || batches.isStalled() || batches.isBacklogged() || detector.isResigning()) {
            return;
        }
        long nowNanos = runtime.getNowNanos();
        grantor.nextRequestNanos = nowNanos + runtime.intervals().getRetryNanos();
        PeerRecord durable = peerRecords.getDurableRecord(peer.getMemberId());
        LeaseRequest.Builder request = LeaseRequest.newBuilder()
                .setSentNanos(clocks.getLeaseNanos())
                .setDurableCursor(durable.getCursor())
                .setDurableBacklogCursor(durable.getBacklogCursor())
                .setCursor(grantor.cursor)
                .setReaderCursor((substitutedSites & ~grantor.listedSites) == 0 ? grantor.readerCursor : 0)
                .setSubstitutedSites(substitutedSites)
                .setDeclinesGrant(isDecliningGrants)
                .setTerms(terms.getTable())
                .setAcknowledgedReplyId(grantor.lastReplyId);
        messenger.sendToMember(
                peer.getMemberId(),
                Lane.CONTROL,
                NodeMessage.newBuilder().setLeaseRequest(request).build());
    }

    public void handleReply(Peer peer, LeaseReply reply, Frame frame) {
        Grantor grantor = getGrantor(peer);
        if (reply.getHolderIncarnation() != localVoter.incarnation() || grantor.unprocessedCount > 0) {
            return;
        }
        // A request is repeated while its page is late. Each copy of the page would then request all later pages again.
        if (reply.getHasMore() && reply.getCursor() <= grantor.cursor) {
            return;
        }
        terms.mergeTerms(reply.getTerms());
        grantor.lastReplyId = Math.max(grantor.lastReplyId, reply.getReplyId());
        backlog.recordBacklog(peer, reply.getBacklogSequence());
        grantor.pendingGrantedPeerNanos = clocks.convertToPeerTime(frame, reply.getGrantedNanos());
        grantor.unprocessedCount = 1;
        boolean isStepScheduled = !unfinishedLists.isEmpty();
        processStep(new UnfinishedList(peer, grantor, peer.getRoundTripMicros(), reply, 0));
        if (!isStepScheduled && !unfinishedLists.isEmpty()) {
            runtime.timers().scheduleAfter(runtime.intervals().getStepNanos(), this::resumeLists);
        }
    }

    /** Continues the list of the nearest grantor, so that a majority grants long before the others have been read. */
    private void resumeLists() {
        processStep(unfinishedLists.remove());
        if (!unfinishedLists.isEmpty()) {
            runtime.timers().scheduleAfter(runtime.intervals().getStepNanos(), this::resumeLists);
        }
    }

    private void processStep(UnfinishedList list) {
        Grantor grantor = list.grantor();
        LeaseReply reply = list.reply();
        List<ListedChange> changes = reply.getChanges().getChangesList();
        int maxIndex = Math.min(changes.size(), list.nextIndex() + getStepLimit(reply));
        if (reply.getHasMore()) {
            replicas.prefetchGroups(
                    Lists.transform(changes.subList(list.nextIndex(), maxIndex), ListedChange::getGroupId));
        }
        // The count alone would allow a long pause while this code is not yet compiled.
        long deadlineNanos =
                reply.getHasMore() ? runtime.getNowNanos() + runtime.intervals().getStepNanos() : Long.MAX_VALUE;
        int endIndex = list.nextIndex();
        while (endIndex < maxIndex && (endIndex == list.nextIndex() || runtime.getNowNanos() < deadlineNanos)) {
            ListedChange change = changes.get(endIndex++);
            if (topology.findVoters(topology.computeShard(change.getGroupId())) != null) {
                grantor.unprocessedCount++;
                replicas.withReplica(change.getGroupId(), replica -> {
                    replicaLog.logListedAccept(replica, change.getMark());
                    if (reply.getHasMore()) {
                        replicas.indexOverdueWork(replica);
                    }
                    finishChange(list.peer(), grantor, reply);
                });
            }
        }
        if (endIndex == changes.size()) {
            finishChange(list.peer(), grantor, reply);
        } else {
            unfinishedLists.add(new UnfinishedList(list.peer(), grantor, list.roundTripMicros(), reply, endIndex));
        }
    }

    private int getStepLimit(LeaseReply reply) {
        Collection<Peer> peers = topology.getPeers();
        boolean isSpare =
                reply.getHasMore() && 2 * peers.stream().filter(this::hasGrant).count() >= peers.size();
        return isSpare ? MAX_SPARE_CHANGES_PER_STEP : MAX_CHANGES_PER_STEP;
    }

    private void finishChange(Peer peer, Grantor grantor, LeaseReply reply) {
        if (--grantor.unprocessedCount > 0 || !grantor.equals(grantors.get(peer.getMemberId()))) {
            return;
        }
        grantor.cursor = Math.max(grantor.cursor, reply.getCursor());
        if (reply.getReaderCursor() >= grantor.readerCursor) {
            grantor.readerCursor = reply.getReaderCursor();
            grantor.listedSites = reply.getSubstitutedSites();
        }
        grantor.nextRequestNanos = 0;
        peerRecords.advanceCursor(peer.getMemberId(), grantor.cursor);
        if (reply.getGrantNanos() > 0) {
            grantor.grantNanos = reply.getGrantNanos();
        }
        long usableUntilNanos = reply.getSentNanos() + runtime.intervals().subtractDriftMargin(reply.getGrantNanos());
        if (reply.getGrantNanos() > 0 && usableUntilNanos > grantor.usableUntilNanos) {
            grantor.requestedNanos = reply.getSentNanos();
            grantor.grantedPeerNanos = grantor.pendingGrantedPeerNanos;
            grantor.usableUntilNanos = usableUntilNanos;
            grantor.shardMapVersion = reply.getShardMapVersion();
            grantor.hasFencedEarlierIncarnations = reply.getHasFencedEarlierIncarnations();
            grantor.terms = reply.getTerms();
            grantor.substitutedSites = reply.getSubstitutedSites();
            grantor.backlogSequence = reply.getSuccessorBacklogSequence();
            scheduleRenewalIfShort(peer, grantor);
        }
        if (reply.getHasMore()) {
            requestLease(peer);
        }
    }

    /** An idle node requests its leases in every second tick. That is too rare for a grantor with a shorter lease duration. */
    private void scheduleRenewalIfShort(Peer peer, Grantor grantor) {
        long delayNanos = grantor.grantNanos / MIN_RENEWALS_PER_GRANT;
        if (delayNanos < 2 * runtime.intervals().getTickNanos()) {
            long requestedNanos = grantor.requestedNanos;
            runtime.timers().scheduleAfter(delayNanos, () -> {
                if (grantor.requestedNanos == requestedNanos && peer.equals(topology.findPeer(peer.getMemberId()))) {
                    requestLease(peer);
                }
            });
        }
    }

    /** Returns whether each peer has granted to this process, most recently for at most {@code maxGrantNanos}. */
    boolean areLatestGrantsWithin(long maxGrantNanos) {
        return topology.getPeers().stream()
                .mapToLong(peer -> getGrantor(peer).grantNanos)
                .allMatch(grantNanos -> grantNanos > 0 && grantNanos <= maxGrantNanos);
    }

    /** Drops the member's grant and cursors, so that its change lists are read from their start. */
    public void discardGrantor(int memberId) {
        grantors.remove(memberId);
        backlog.discardSource(memberId);
    }

    private Grantor getGrantor(Peer peer) {
        Grantor grantor = grantors.get(peer.getMemberId());
        if (grantor == null) {
            grantor = new Grantor();
            grantor.cursor = peerRecords.getDurableRecord(peer.getMemberId()).getCursor();
            grantors.put(peer.getMemberId(), grantor);
        }
        return grantor;
    }
}
