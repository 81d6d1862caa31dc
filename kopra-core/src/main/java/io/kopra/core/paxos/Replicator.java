package io.kopra.core.paxos;

import com.google.common.primitives.Ints;
import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.ReplyQueue;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.LeaseGrantor;
import io.kopra.core.coordinator.RecipientSites;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.Placement;
import io.kopra.core.proto.StorageStall;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.Committed;
import io.kopra.core.wire.StableNotice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of the protocol: sends entries, commits them, and tells the voters what they may drop. An ordinary
 * proposal joins those of other groups in {@link BatchLeader}. Any other gives its group a {@link Replication}.
 */
public final class Replicator {
    /** A busy group stops waiting for a slow voter once it is this many positions ahead of it. */
    private static final int MAX_UNSETTLED_ENTRIES = 256;

    /** A group with a longer tail has many entries in each proposal, and gains nothing from a batch. */
    private static final int MAX_BATCHED_TAIL_ENTRIES = 16;

    private record ResendKey(String groupId, Ballot ballot, long firstPosition) {}

    /** The state of a leader from its first uncommitted entry until every live voter has the last one. */
    private static final class Replication {
        final Ballot ballot;
        long adoptedPosition;
        VoteTally votes;
        long epoch;
        long settledPosition;
        long tailBytes;
        long progressNanos;
        long wakeNanos;
        /** The entry whose time to a majority is being measured, or 0. */
        long timedPosition;

        /** The last entry that was proposed with no tail, or 0, and when. */
        long sampledPosition;

        long timedNanos;
        /** The witnesses that get no messages. Once empty, it stays so. */
        int skippedSites;

        boolean isHedgeScheduled;
        /** Stays BULK after a large message, so that later ones do not overtake it. */
        Lane lane = Lane.LIVE;

        Replication(Replica replica, VoterSet voters, long knownPosition, long nowNanos) {
            ballot = replica.getPromisedBallot();
            adoptedPosition = replica.getLastPosition();
            votes = new VoteTally(voters.getSiteCount(), knownPosition);
            epoch = voters.getEpoch();
            settledPosition = knownPosition;
            progressNanos = nowNanos;
        }
    }

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final Messenger messenger;
    private final GroupMessenger groupMessenger;
    private final BatchWriter batches;
    private final Acceptor acceptor;
    private final Retention retention;
    private final Learner learner;
    private final LeaseGrantor grantor;
    private final ClusterClocks clocks;
    private final WriteWindow window;
    private final WitnessSkipping skipping;
    private final ReplicaLog replicaLog;
    private final BatchLeader batchLeader;
    private final Accepts accepts;
    private final ActiveGroups<Replication> replications = new ActiveGroups<>();

    public Replicator(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            Messenger messenger,
            GroupMessenger groupMessenger,
            BatchWriter batches,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            VoteSender votes,
            Acceptor acceptor,
            Retention retention,
            Learner learner,
            LeaseGrantor grantor,
            ClusterClocks clocks) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.messenger = messenger;
        this.groupMessenger = groupMessenger;
        this.batches = batches;
        this.acceptor = acceptor;
        this.retention = retention;
        this.learner = learner;
        this.grantor = grantor;
        this.clocks = clocks;
        window = new WriteWindow(runtime.intervals(), runtime.events());
        accepts = new Accepts(topology.getSiteCount());
        skipping = new WitnessSkipping(runtime, topology);
        this.replicaLog = replicaLog;
        batchLeader = new BatchLeader(
                runtime,
                groupMessenger,
                batches,
                replicas,
                clocks,
                votes,
                retention,
                window,
                skipping,
                this::replicateSeparately);
    }

    public BatchLeader getBatchLeader() {
        return batchLeader;
    }

    public WriteWindow getWriteWindow() {
        return window;
    }

    /** Starts to lead in the promised ballot, by proposing {@code adoptedTail} after the commit position. */
    void startLeading(Replica replica, VoterSet voters, List<Entry> adoptedTail, boolean expectsWrite) {
        long firstPosition = replica.getCommitPosition() + 1;
        RecipientSites recipients = Accepts.computeRecipients(replica, replica.getCommitPosition(), adoptedTail, 0);
        acceptor.acceptEntries(replica, replica.getPromisedBallot(), firstPosition, adoptedTail, recipients);
        Replication replication = startReplication(replica, voters, VoteTally.NO_POSITION);
        // With no tail to commit, the first write announces the ballot. If there is none, the retry does.
        if (!adoptedTail.isEmpty() || !expectsWrite) {
            sendAccept(replica, replication, getFollowerSites() & ~findOmittedSites(replica), firstPosition);
        }
    }

    /** Appends {@code entries} to the log of a group that this node leads. */
    public void proposeEntries(Replica replica, List<Entry> entries) {
        if (!tryProposeInBatch(replica, entries)) {
            proposeSeparately(replica, entries);
        }
    }

    private boolean tryProposeInBatch(Replica replica, List<Entry> entries) {
        Replication replication = findReplication(replica);
        // A new leader's replication has only its ballot to announce, which the batch then does.
        boolean isAnnouncing = replication != null
                && !replica.hasTail()
                && replication.settledPosition == VoteTally.NO_POSITION
                && replication.adoptedPosition == replica.getLastPosition();
        if ((replication != null && !isAnnouncing)
                || !isOrdinaryProposal(replica, entries)
                || (!replica.hasOpenProposals() && findLaggingSites(replica) != 0)) {
            return false;
        }
        VoterSet voters = localVoter.getVoters(replica);
        // A witness that was skipped would have to fetch the retained entries, and knows the leader from its Prepare or
        // term.
        boolean reachesAllVoters = isAnnouncing && replica.getStablePosition() == replica.getCommitPosition();
        int skippedSites = reachesAllVoters ? 0 : skipping.chooseSkippedSites(replica, voters, entries);
        if (!batchLeader.canExtendTail(replica, skippedSites)) {
            return false;
        }
        replications.removeState(replica);

        Placement placement = replica.getPlacement();
        RecipientSites sites =
                new RecipientSites(placement.getReaderSites(), placement.getSuccessorSites(), skippedSites);
        Accept accept = accepts.createAccept(
                replica,
                replica.getLastPosition() + 1,
                entries,
                sites,
                !voters.hasWritableMajority(runtime.isDiskFull()));
        replicaLog.logAccept(replica, accept);
        batchLeader.sendProposal(
                replica,
                new BatchLeader.Recipients(
                        voters,
                        sites,
                        placement.getFullSites(),
                        voters.getStandbyPeerSites(replica.getShard()),
                        findOmittedSites(replica)),
                accept);
        return true;
    }

    /** Returns whether {@code entries} are few and small, and keep a placement in which only full sites have rows. */
    private boolean isOrdinaryProposal(Replica replica, List<Entry> entries) {
        Placement placement = replica.getPlacement();
        if (replica.getLastPosition() - replica.getCommitPosition() + entries.size() > MAX_BATCHED_TAIL_ENTRIES
                || placement.getPromotedSites() != 0
                || !SiteSets.contains(placement.getFullSites(), localVoter.getSite())) {
            return false;
        }
        int payloadBytes = 0;
        for (Entry entry : entries) {
            if (!entry.getState().getPlacement().equals(placement)) {
                return false;
            }
            payloadBytes += entry.getEffects().size();
        }
        return Messenger.selectLane(payloadBytes) == Lane.LIVE;
    }

    private void proposeSeparately(Replica replica, List<Entry> entries) {
        boolean isIdle = !replica.hasTail() && findReplication(replica) == null;
        Replication replication = resumeReplication(replica);
        long firstPosition = replica.getLastPosition() + 1;
        int laggingSites = isIdle ? findLaggingSites(replica) : 0;
        // A site fetches a long log at its own pace, so this entry must expect to commit without it.
        boolean lacksLongLog = laggingSites != 0
                && replica.getCommitPosition() - replica.getStablePosition() > Learner.MAX_UNPACED_ENTRIES;
        if (isIdle || replication.skippedSites != 0) {
            int skippedSites =
                    lacksLongLog ? 0 : skipping.chooseSkippedSites(replica, localVoter.getVoters(replica), entries);
            if (isIdle) {
                replication.skippedSites = skippedSites;
            } else if ((replication.skippedSites & ~skippedSites) != 0) {
                includeWitnesses(replica, replication);
            }
        }
        if (!replica.hasTail()) {
            replication.progressNanos = runtime.getNowNanos();
            replication.timedNanos = replication.progressNanos;
            replication.timedPosition = lacksLongLog ? 0 : firstPosition;
            replication.sampledPosition = replication.timedPosition;
        }
        RecipientSites recipients =
                Accepts.computeRecipients(replica, replica.getLastPosition(), entries, replication.skippedSites);
        acceptor.acceptEntries(replica, replication.ballot, firstPosition, entries, recipients);
        replication.tailBytes += Accepts.countBytes(entries);
        int pushedSites = lacksLongLog || laggingSites == 0
                ? 0
                : laggingSites & localVoter.getVoters(replica).getWritableSites(false);
        int excludedSites = replication.skippedSites | pushedSites | findOmittedSites(replica);
        sendAccept(replica, replication, getFollowerSites() & ~excludedSites, firstPosition);
        for (int sites = pushedSites; sites != 0; sites &= sites - 1) {
            sendRetainedLog(replica, replication, Integer.numberOfTrailingZeros(sites));
        }
        scheduleHedge(replica, replication);
    }

    /** Returns the full sites that are catching up, if the group retains entries that they probably lack. */
    private int findLaggingSites(Replica replica) {
        if (replica.getStablePosition() == replica.getCommitPosition()) {
            return 0;
        }
        VoterSet voters = localVoter.getVoters(replica);
        int rowSites = Placements.getRowSites(replica.getPlacement());
        // While a full site is absent, the entries are retained for that one, whatever the lists of the others hold.
        int absentSites = ~voters.getLiveSites() | voters.getStandbyPeerSites(replica.getShard());
        return (rowSites & absentSites) != 0 ? 0 : rowSites & ~grantor.findCaughtUpSites(voters);
    }

    /** Returns the standby sites that get no message about the group before a retry, because no commit waits for them. */
    private int findOmittedSites(Replica replica) {
        Placement placement = replica.getPlacement();
        VoterSet voters = localVoter.getVoters(replica);
        int sites = voters.getStandbyPeerSites(replica.getShard()) & ~placement.getReaderSites();
        return sites == 0
                ? 0
                : sites
                        & ~grantor.findSubstituteSites(
                                voters,
                                new RecipientSites(placement.getReaderSites(), placement.getSuccessorSites(), 0));
    }

    /** Sends the retained entries and then the tail, which saves the round trip in which {@code site} would ask. */
    private void sendRetainedLog(Replica replica, Replication replication, int site) {
        learner.sendCommittedEntries(replica, site, replica.getStablePosition(), false, lane -> {
            if (replication.equals(findReplication(replica))) {
                replication.lane = lane == Lane.BULK ? lane : replication.lane;
                sendAccept(replica, replication, SiteSets.of(site), replica.getCommitPosition() + 1);
            }
        });
    }

    /** Arranges to include the witnesses if the full sites are slow to accept the present tail. */
    private void scheduleHedge(Replica replica, Replication replication) {
        if (replication.skippedSites == 0 || replication.isHedgeScheduled || !replica.hasTail()) {
            return;
        }
        replication.isHedgeScheduled = true;
        long position = replica.getLastPosition();
        int fullSites = ~replication.skippedSites;
        VoterSet voters = localVoter.getVoters(replica);
        long delayNanos =
                skipping.computeHedgeDelayNanos(voters, fullSites, voters.getStandbyPeerSites(replica.getShard()));
        runtime.timers().scheduleAfter(delayNanos, () -> {
            replication.isHedgeScheduled = false;
            if (!replica.hasTail() || !replication.equals(findReplication(replica))) {
                return;
            }
            if (replication.votes.getMajorityPosition() < position) {
                hedgeLateVotes(replica, replication, fullSites & ~replication.votes.getAcceptedSites(position));
            }
            scheduleHedge(replica, replication);
        });
    }

    private void hedgeLateVotes(Replica replica, Replication replication, int lateSites) {
        if (replication.skippedSites != 0) {
            runtime.countEvent(EventCounts.Event.HEDGES);
            skipping.markLate(localVoter.getVoters(replica), lateSites);
            includeWitnesses(replica, replication);
        }
    }

    /** Sends the tail to the witnesses that were left out of it. */
    private void includeWitnesses(Replica replica, Replication replication) {
        int witnesses = replication.skippedSites;
        replication.skippedSites = 0;
        if (witnesses != 0 && replica.hasTail()) {
            sendAccept(replica, replication, witnesses, replica.getCommitPosition() + 1);
        }
    }

    /** Sends {@code site} the log from {@code firstPosition}, after whatever was last sent on {@code lane}. A large one waits for the link. */
    public void resendEntries(Replica replica, int site, long firstPosition, Lane lane) {
        long byteCount = Accepts.countBytes(replica.copyEntriesFrom(firstPosition));
        if (Messenger.selectLane(Ints.saturatedCast(byteCount)) == Lane.LIVE) {
            sendEntries(replica, site, firstPosition, lane);
            return;
        }
        Ballot ballot = resumeReplication(replica).ballot;
        ReplyQueue queue = messenger.getReplyQueues().liveLarge();
        ResendKey key = new ResendKey(replica.getGroupId(), ballot, firstPosition);
        groupMessenger.queueReply(queue, replica, site, key, byteCount, 0, permit -> {
            boolean isCurrent = localVoter.isLeading(replica)
                    && Ballots.isSame(ballot, replica.getPromisedBallot())
                    && firstPosition > replica.getCommitPosition();
            if (isCurrent) {
                sendEntries(replica, site, firstPosition, lane);
            }
            permit.finishReply(isCurrent ? byteCount : 0);
        });
    }

    private void sendEntries(Replica replica, int site, long firstPosition, Lane lane) {
        Replication replication = resumeReplication(replica);
        if (SiteSets.contains(replication.skippedSites, site)) {
            replication.skippedSites = 0;
        }
        Accept accept = createAccept(replica, firstPosition, 0);
        groupMessenger.sendMessage(replica, site, lane == Lane.BULK || replication.lane == Lane.BULK, accept);
    }

    /** Keeps a busy group's next entries from overtaking the large message that has just closed a voter's gap. */
    public void keepOnBulkLane(Replica replica) {
        if (replica.hasTail() && localVoter.isLeading(replica)) {
            resumeReplication(replica).lane = Lane.BULK;
        }
    }

    /** Makes sure that the tail of a group that this node leads is being replicated. */
    public void resumeTail(Replica replica) {
        resumeReplication(replica);
    }

    private Replication resumeReplication(Replica replica) {
        Replication replication = findReplication(replica);
        if (replication != null) {
            return replication;
        }
        long knownPosition = replica.hasTail() ? VoteTally.NO_POSITION : replica.getCommitPosition();
        return startReplication(replica, localVoter.getVoters(replica), knownPosition);
    }

    private Replication startReplication(Replica replica, VoterSet voters, long knownPosition) {
        Replication replication = new Replication(replica, voters, knownPosition, runtime.getNowNanos());
        if (replica.hasTail()) {
            replication.tailBytes = Accepts.countBytes(replica.copyEntriesFrom(replica.getCommitPosition() + 1));
        }
        replications.putState(replica, replication);
        BatchLeader.DetachedTail tail = batchLeader.detachTail(replica, replication.votes);
        if (tail != null) {
            replication.adoptedPosition = replica.getCommitPosition();
            replication.epoch = tail.epoch();
            replication.skippedSites = tail.skippedSites();
            replication.progressNanos = tail.sentNanos();
            discardVotesOfOldEpoch(replica, replication, voters);
            scheduleHedge(replica, replication);
        }
        return replication;
    }

    /** See {@link BatchLeader.Fallback}. */
    private void replicateSeparately(Replica replica, int lateSites) {
        Replication replication = resumeReplication(replica);
        if (lateSites != 0) {
            hedgeLateVotes(replica, replication, lateSites);
        }
        advanceReplication(replica);
    }

    /** Returns the group's replication, after dropping it if leadership is lost, or its votes if the epoch is over. */
    private @Nullable Replication findReplication(Replica replica) {
        Replication replication = replications.findState(replica);
        if (replication == null) {
            return null;
        }
        if (!localVoter.isLeading(replica) || !Ballots.isSame(replication.ballot, replica.getPromisedBallot())) {
            replications.removeState(replica);
            return null;
        }
        discardVotesOfOldEpoch(replica, replication, localVoter.getVoters(replica));
        return replication;
    }

    private void discardVotesOfOldEpoch(Replica replica, Replication replication, VoterSet voters) {
        if (replication.epoch != voters.getEpoch()) {
            replication.epoch = voters.getEpoch();
            replication.votes = new VoteTally(voters.getSiteCount(), VoteTally.NO_POSITION);
            requestMissingVotes(replica, replication);
        }
    }

    public boolean isReplicating(Replica replica) {
        return replica.hasOpenProposals() || findReplication(replica) != null;
    }

    /** Returns the position that a leader must have committed before it serves a current read. */
    public long getReadPosition(Replica replica) {
        if (!replica.hasTail() || replica.getTailBatchId() != Accept.NO_BATCH) {
            return replica.getCommitPosition();
        }
        return Math.max(replica.getCommitPosition(), resumeReplication(replica).adoptedPosition);
    }

    public long getTailBytes(Replica replica) {
        if (!replica.hasTail()) {
            return 0;
        }
        return replica.getTailBatchId() == Accept.NO_BATCH
                ? resumeReplication(replica).tailBytes
                : Accepts.countBytes(replica.copyEntriesFrom(replica.getCommitPosition() + 1));
    }

    private void sendAccept(Replica replica, Replication replication, int sites, long firstPosition) {
        Accept accept = createAccept(replica, firstPosition, replication.skippedSites);
        if (Messenger.selectLane(accept.getPayloadBytes()) == Lane.BULK) {
            replication.lane = Lane.BULK;
        }
        messenger.sendToSites(localVoter.getVoters(replica), sites, replication.lane, accept);
    }

    private Accept createAccept(Replica replica, long firstPosition, int skippedSites) {
        return accepts.createAccept(
                replica,
                firstPosition,
                replica.copyEntriesFrom(firstPosition),
                Accepts.computeRecipients(replica, replica.getLastPosition(), List.of(), skippedSites),
                !localVoter.getVoters(replica).hasWritableMajority(runtime.isDiskFull()));
    }

    public void handleAccepted(Replica replica, int site, Accepted accepted) {
        if (accepted.position() > replica.getLastPosition()
                && Ballots.isSame(accepted.ballot(), replica.getAcceptedBallot())) {
            // The voter has committed entries that this leader's election has missed, so its vote is not for this tail.
            replicaLog.reportForkSuspicion(replica);
            return;
        }
        if (accepted.isMark() && batchLeader.tryRecordReceipt(replica, site, accepted)) {
            return;
        }
        // Any other receipt, or a vote that is not in the proposal's batch, takes the proposal out of that.
        boolean isForTail = accepted.position() > replica.getCommitPosition()
                && Ballots.isSame(accepted.ballot(), replica.getPromisedBallot())
                && localVoter.isLeading(replica);
        Replication replication = isForTail ? resumeReplication(replica) : findReplication(replica);
        if (replication != null && Ballots.isSame(replication.ballot, accepted.ballot())) {
            replication.votes.recordAccepted(
                    site, accepted, accepted.grantLeftMicros().isEmpty() ? 0 : clocks.getLeaseNanos());
            if (accepted.position() == replication.sampledPosition && accepted.position() > 0) {
                skipping.recordVoteDelay(
                        localVoter.getVoters(replica), site, runtime.getNowNanos() - replication.timedNanos);
            }
            if (replication.timedPosition != 0
                    && replication.votes.getMajorityPosition() >= replication.timedPosition) {
                long roundTripNanos =
                        localVoter.getVoters(replica).getRoundTripMicros(localVoter.getSite(), site) * 1000L;
                window.recordDelay(runtime.getNowNanos() - replication.timedNanos - roundTripNanos, 1);
                replication.timedPosition = 0;
            }
            advanceReplication(replica);
        }
    }

    /** Commits and settles what the votes and reports now allow. Returns false if the group is not being replicated. */
    public boolean advanceReplication(Replica replica) {
        Replication replication = findReplication(replica);
        if (replication == null) {
            return false;
        }
        commitEntries(replica, replication);
        VoterSet voters = localVoter.getVoters(replica);
        int liveSites =
                voters.getLiveSites() & ~replication.skippedSites & ~voters.getStandbyPeerSites(replica.getShard());
        long[] appliedPositions = retention.getAppliedPositions(replica, voters);
        long position = replica.getCommitPosition();
        for (int site = 0; site < appliedPositions.length; site++) {
            if (SiteSets.contains(liveSites, site)) {
                position = Math.min(position, replication.votes.getAcceptedPosition(site));
                if (Placements.isRowSite(replica.getPlacement(), site)) {
                    position = Math.min(position, Math.max(appliedPositions[site], replica.getStablePosition()));
                }
            }
        }
        if (position > replication.settledPosition) {
            settleEntries(replica, replication, position);
        }
        return true;
    }

    private void commitEntries(Replica replica, Replication replication) {
        long majorityPosition = Math.min(replication.votes.getMajorityPosition(), replica.getLastPosition());
        long position = replica.getCommitPosition();
        int otherReaders = 0;
        for (; position < majorityPosition; position++) {
            Placement placement = replica.getStateAt(position).getPlacement();
            int readerSites = replication.votes.findLocalReaders(placement);
            if (replication.votes.findUnconfirmedReaders(position + 1, readerSites) != 0) {
                if (!pollLeaseEnd(replica, replication, position + 1, placement)) {
                    break;
                }
                runtime.countEvent(EventCounts.Event.LEASE_WAITS);
            }
            replication.tailBytes -= replica.getEntry(position + 1).getSerializedSize();
            otherReaders |= readerSites & getFollowerSites();
        }
        if (position == replica.getCommitPosition()) {
            return;
        }
        runtime.events().countEvents(EventCounts.Event.COMMITS, position - replica.getCommitPosition());
        retention.logProgress(replica, position, 0);
        retention.reportApplied(replica, localVoter.getSite());
        replication.votes.discardReportsThrough(position);
        replication.progressNanos = runtime.getNowNanos();
        // Reads at a reader wait for this notice. Witnesses take it from the StableNotice message instead.
        Committed notice = new Committed(replica.getGroupId(), replication.ballot, position);
        int rowSites = Placements.getRowSites(replica.getPlacement());
        messenger.sendToSites(localVoter.getVoters(replica), otherReaders, Lane.LIVE, notice);
        groupMessenger.sendLazily(
                replica, rowSites & getFollowerSites() & ~otherReaders & ~findOmittedSites(replica), notice);
    }

    /**
     * Returns whether the leases under which the readers of {@code placement} could miss {@code position} have ended, and otherwise
     * schedules the next check. This node's clock only says when to ask: the clocks of a majority decide.
     */
    private boolean pollLeaseEnd(Replica replica, Replication replication, long position, Placement placement) {
        int readerSites =
                replication.votes.findUnconfirmedReaders(position, replication.votes.findLocalReaders(placement));
        long leaseNanos = clocks.getLeaseNanos();
        long waitNanos = replication.votes.computeLeaseWaitNanos(position, placement, start -> leaseNanos - start);
        if (waitNanos == Long.MAX_VALUE) {
            return false;
        }
        if (waitNanos == 0
                && replication.votes.computeLeaseWaitNanos(position, placement, clocks::measureConfirmedNanos) == 0) {
            return true;
        }
        if (waitNanos == 0 || (readerSites & ~localVoter.getVoters(replica).getResponsiveSites()) != 0) {
            clocks.requestProbes();
        }
        long nowNanos = runtime.getNowNanos();
        long pollNanos = runtime.intervals().getLingerNanos();
        long wakeNanos = nowNanos + (waitNanos == 0 ? pollNanos : waitNanos);
        if (wakeNanos + pollNanos < replication.wakeNanos || replication.wakeNanos <= nowNanos) {
            replication.wakeNanos = wakeNanos;
            runtime.timers().scheduleAt(wakeNanos, () -> advanceReplication(replica));
        }
        return false;
    }

    private void settleEntries(Replica replica, Replication replication, long position) {
        long stablePosition = retention.computeStablePosition(replica, localVoter.getVoters(replica));
        LogId held = null;
        // A resumed tally only assumes that every site has the position at which it started.
        if (position > replication.settledPosition) {
            held = Ballots.createMark(replication.ballot, position);
            replication.settledPosition = position;
        }
        groupMessenger.sendLazily(
                replica,
                ~replication.skippedSites & ~findOmittedSites(replica),
                new StableNotice(
                        replica.getGroupId(), stablePosition, replication.votes.getAcceptedSites(position), held));
        if (position == replica.getLastPosition()) {
            replications.removeState(replica);
        }
    }

    /** Retries the groups that have made no progress, and stops waiting for slow voters. Called once per tick. */
    public void retryReplications() {
        batchLeader.expireBatches();
        long nowNanos = runtime.getNowNanos();
        replications.visitStates((replica, replication) -> {
            if (!advanceReplication(replica) || replications.findState(replica) == null) {
                return;
            }
            boolean isOverdue =
                    nowNanos - replication.progressNanos >= runtime.intervals().getRetryNanos();
            boolean isAnnounced = replication.votes.getMajorityPosition() >= replica.getCommitPosition();
            if (isOverdue && (replica.hasTail() || !isAnnounced)) {
                requestMissingVotes(replica, replication);
            } else if (isOverdue || replica.getCommitPosition() - replication.settledPosition > MAX_UNSETTLED_ENTRIES) {
                settleEntries(replica, replication, replica.getCommitPosition());
            }
        });
    }

    /** Sends an Accept with no entries. A voter acknowledges it again, or finds its gap and fetches what it lacks. */
    private void requestMissingVotes(Replica replica, Replication replication) {
        replication.progressNanos = runtime.getNowNanos();
        replication.skippedSites = 0;
        long nextPosition = replica.getLastPosition() + 1;
        int missingSites = ~replication.votes.getAcceptedSites(replica.getLastPosition());
        if (SiteSets.contains(missingSites, localVoter.getSite())
                && batches.getStorageStall() != StorageStall.STORAGE_STALL_READ_ONLY) {
            acceptor.acceptEntries(
                    replica,
                    replication.ballot,
                    nextPosition,
                    List.of(),
                    Accepts.computeRecipients(replica, replica.getLastPosition(), List.of(), 0));
        }
        int liveFollowers = localVoter.getVoters(replica).getAcceptingSites() & getFollowerSites();
        sendAccept(replica, replication, missingSites & liveFollowers, nextPosition);
    }

    private int getFollowerSites() {
        return ~SiteSets.of(localVoter.getSite());
    }
}
