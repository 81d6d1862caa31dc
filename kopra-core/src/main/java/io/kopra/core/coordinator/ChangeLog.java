package io.kopra.core.coordinator;

import com.google.common.collect.Streams;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.ListedChange;
import io.kopra.core.proto.LogId;
import io.kopra.core.replica.Activity;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.ChangeListKind;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.RecoveredState;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.runtime.TicketQueue;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The accepts of this node, as each peer must hear of them.
 *
 * <p>A <i>recent</i> accept is listed only to the sites that read its group, whose leases depend on it. After the settle
 * time it is dropped for the peers that the leader reported as holding it, and moves to a stored list for each other
 * peer. So a healthy cluster lists almost nothing, and after an outage a peer's lists hold just what it missed.
 *
 * <p>Only a reader's stored list precedes its grants. The rest is its <i>backlog</i>, most of which only the leader
 * keeps: see {@link #findDelegatedSites}.
 */
public final class ChangeLog {

    private final NodeRuntime runtime;
    private final Topology topology;
    private final BatchWriter batches;
    private final TicketQueue<RecentAccept> recentAccepts = new TicketQueue<>();
    private final StoredLists readerLists;
    private final StoredLists backlogLists;
    private final ListedGroups listedGroups;
    private long settledSequence;

    /** The batch of the latest accept, also if that has left {@link #recentAccepts}. */
    private long lastSequence;

    private long lastLoggedNanos;
    private boolean isSettling;

    public ChangeLog(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            BatchWriter batches,
            RecoveredState recovered) {
        this.runtime = runtime;
        this.topology = topology;
        this.batches = batches;
        for (RecoveredState.LoggedAccept accept : recovered.unsettledAccepts()) {
            int shard = topology.computeShard(accept.groupId());
            LogId logEnd = accept.logEnd();
            appendAccept(
                    new RecentAccept(
                            accept.groupId(),
                            shard,
                            logEnd.getBallot(),
                            logEnd.getPosition(),
                            RecipientSites.EVERY_PEER),
                    accept.sequence(),
                    0);
        }
        RecentAccept oldest = recentAccepts.peekFirst();
        settledSequence = oldest == null ? recovered.lastSequence() : oldest.sequence - 1;
        lastSequence = Math.max(lastSequence, settledSequence);
        readerLists = new StoredLists(runtime, batches, ChangeListKind.READER, settledSequence);
        backlogLists = new StoredLists(runtime, batches, ChangeListKind.BACKLOG, settledSequence);
        listedGroups = new ListedGroups(runtime, topology, localVoter);
    }

    /** Lists an accept of the batch that has just been synced, before it is acknowledged. Returns its ticket in the list. */
    public long addAccept(
            Replica replica, Ballot ballot, long position, boolean hasEntries, RecipientSites recipients) {
        RecentAccept accept = new RecentAccept(replica.getGroupId(), replica.getShard(), ballot, position, recipients);
        accept.exemptSites = findDelegatedSites(replica, ballot, hasEntries)
                & ~recipients.readerSites()
                & ~recipients.successorSites();
        accept.replica = replica;
        return appendSyncedAccept(accept);
    }

    /** Must be called from a sync action. */
    private long appendSyncedAccept(RecentAccept accept) {
        long sequence = batches.getSyncedSequence();
        if (sequence <= getListedSequence()) {
            throw new InvariantViolationError("Group %s is listed in batch %d, which a cursor may have passed"
                    .formatted(accept.groupId, sequence));
        }
        return appendAccept(accept, sequence, runtime.getNowNanos());
    }

    private long appendAccept(RecentAccept accept, long sequence, long loggedNanos) {
        accept.sequence = sequence;
        accept.loggedNanos = loggedNanos;
        lastLoggedNanos = loggedNanos;
        lastSequence = sequence;
        return recentAccepts.addElement(accept);
    }

    /** Notes that {@code exemptSites} need not hear of the accept with {@code ticket}, and drops it if that is every peer. */
    public void recordHeldAccept(long ticket, int exemptSites) {
        if ((getPeerSites() & ~exemptSites) == 0) {
            recentAccepts.removeElement(ticket);
            return;
        }
        RecentAccept accept = recentAccepts.findElement(ticket);
        if (accept != null) {
            accept.exemptSites |= exemptSites;
            if (findMissingSites(accept) == 0) {
                recentAccepts.removeElement(ticket);
            }
        }
    }

    /** Notes the leader's report that {@code heldSites} hold {@code accept}, and drops it if no other site needs it. */
    public void recordHeldAccept(Replica replica, LogId accept, int heldSites) {
        Activity activity = replica.getActivity();
        activity.heldAccept = accept;
        activity.heldSites = heldSites;
        RecentAccept latest = recentAccepts.findElement(activity.acceptTicket);
        if (latest != null && findMissingSites(latest) == 0) {
            recentAccepts.removeElement(activity.acceptTicket);
        }
    }

    /**
     * Returns the sites that a follower leaves to the leader's list, unless they are readers: the full sites, if each is
     * needed for the entry to become stable. Should the leader fail, this node retains the entry until they have applied
     * it, and its queries about that mark the group there. The leader leaves such a site to an earlier change of its
     * own, if the site is sure to mark that one. So does every voter if the entry can become stable without that site.
     */
    private int findDelegatedSites(Replica replica, Ballot ballot, boolean hasEntries) {
        int rowSites = Placements.getRowSites(replica.getLatestPlacement());
        boolean isFollower = ballot.getSite() != topology.getSite();
        if (isFollower && SiteSets.countSites(rowSites) <= topology.getMajority()) {
            return rowSites;
        }
        // An accept without entries ends at a position that the site may have, and so would not be marked.
        // The leader may notice a disconnection later than a follower, and send its entries until then.
        return hasEntries
                ? listedGroups.addGroup(
                        replica, rowSites, isFollower ? 2 * runtime.intervals().leaseNanos() : 0)
                : 0;
    }

    /** Lists the log of a replica that this node has copied, to all but {@code heldSites}. A crash may lose that. */
    public void addCopiedGroup(Replica replica, int heldSites) {
        LogId logEnd = replica.getLogEnd();
        RecentAccept accept = new RecentAccept(
                replica.getGroupId(),
                replica.getShard(),
                logEnd.getBallot(),
                logEnd.getPosition(),
                RecipientSites.EVERY_PEER);
        accept.exemptSites = heldSites;
        batches.runAfterLazySync(() -> appendSyncedAccept(accept));
    }

    /** Returns whether everything that batches through {@code sequence} had to list is in the stored lists. */
    public boolean isSettledThrough(long sequence) {
        return getNeededSequence() > sequence;
    }

    /** Returns the first WAL batch from which recovery must rebuild the recent accepts. */
    public long getNeededSequence() {
        RecentAccept oldest = recentAccepts.peekFirst();
        return oldest == null ? getListedSequence() + 1 : oldest.sequence;
    }

    /** Returns the sequence through which every accept is stored or needs no listing. */
    long getSettledSequence() {
        return settledSequence;
    }

    /** Returns the highest cursor: every accept through this sequence has been listed, and no later one will have it. */
    long getLastSequence() {
        return Math.min(lastSequence, getListedSequence());
    }

    /**
     * Returns the last batch that can list no more accepts. A batch lists them in several sync actions, and a caller may
     * run between two of those. They have all run once the batch is written, or the next one is synced.
     */
    private long getListedSequence() {
        return Math.max(batches.getWrittenSequence(), batches.getSyncedSequence() - 1);
    }

    /** Settles the accepts that every connected peer holds, or that are older than the settle time. Called once per tick. */
    public void persistOverdueAccepts() {
        listedGroups.releaseIfUnused();
        long sequence = isSettling ? 0 : findSettleableSequence();
        if (sequence <= settledSequence) {
            return;
        }

        for (RecentAccept accept : recentAccepts) {
            if (accept.sequence > sequence) {
                break;
            }
            VoterSet voters = topology.findVoters(accept.shard);
            for (int sites = findMissingSites(accept); voters != null && sites != 0; sites &= sites - 1) {
                Peer peer = Objects.requireNonNull(voters.findPeer(Integer.numberOfTrailingZeros(sites)));
                addStoredChange(voters, peer, accept, sequence);
            }
        }
        storeLists(sequence);
    }

    /**
     * A connected successor gets its changes with its grants, so that it can substitute at once. One that is disconnected
     * or on standby gets them in its backlog, so that they do not delay the leases for its own groups when it returns.
     */
    private void addStoredChange(VoterSet voters, Peer peer, RecentAccept accept, long sequence) {
        boolean isSuccessor = SiteSets.contains(accept.recipients.successorSites(), peer.getSite());
        if (SiteSets.contains(accept.recipients.readerSites(), peer.getSite())
                || (isSuccessor
                        && peer.isResponsive()
                        && !SiteSets.contains(voters.getStandbySites(accept.shard), peer.getSite()))) {
            readerLists.addChange(peer.getMemberId(), accept.toListedChange());
            return;
        }
        backlogLists.addChange(peer.getMemberId(), accept.toListedChange());
        if (isSuccessor) {
            backlogLists.setSuccessorSequence(peer.getMemberId(), sequence);
        }
    }

    /** Returns the last batch before the first accept that a peer may still come to hold. */
    private long findSettleableSequence() {
        long cutoffNanos = runtime.getNowNanos() - runtime.intervals().getAcceptTimeoutNanos();
        for (RecentAccept accept : recentAccepts) {
            if (accept.loggedNanos > cutoffNanos && isMissedByConnectedPeer(accept)) {
                return accept.sequence - 1;
            }
        }
        return getLastSequence();
    }

    /** Leaders send nothing to a standby site that is no reader, so it counts as disconnected. */
    private boolean isMissedByConnectedPeer(RecentAccept accept) {
        VoterSet voters = topology.findVoters(accept.shard);
        int connectedSites = voters == null
                ? SiteSets.ALL
                : voters.selectMemberSites(peer -> !peer.isDisconnected())
                        & ~(voters.getStandbySites(accept.shard) & ~accept.recipients.readerSites());
        return (findMissingSites(accept) & connectedSites) != 0;
    }

    private int findMissingSites(RecentAccept accept) {
        return accept.findMissingSites(getPeerSites());
    }

    private int getPeerSites() {
        return SiteSets.remove(SiteSets.of(topology.getSiteCount()) - 1, topology.getSite());
    }

    private void storeLists(long sequence) {
        readerLists.saveLists(sequence);
        backlogLists.saveLists(sequence);
        batches.saveSettledSequence(sequence);
        isSettling = true;
        batches.runAfterWrite(() -> {
            isSettling = false;
            settledSequence = sequence;

            for (RecentAccept oldest; (oldest = recentAccepts.peekFirst()) != null && oldest.sequence <= sequence; ) {
                recentAccepts.removeFirst();
            }
        });
    }

    /** Returns the recent accepts after {@code cursor} that the peer needs before it may use a new grant. */
    Collection<ListedChange> listRecentChanges(Peer peer, int peerIncarnation, int substitutedSites, long cursor) {
        Map<String, ListedChange> changes = new LinkedHashMap<>();
        for (RecentAccept accept : recentAccepts.reversed()) {
            if (accept.sequence <= cursor) {
                break;
            }
            Ballot ballot = accept.ballot;
            boolean isProposer =
                    ballot.getMemberId() == peer.getMemberId() && ballot.getIncarnation() == peerIncarnation;
            if (accept.recipients.isLocalReader(peer.getSite(), substitutedSites)
                    && !isProposer
                    && isMissedBy(peer, accept)) {
                changes.merge(accept.groupId, accept.toListedChange(), RecentAccept::selectHigherChange);
            }
        }
        return changes.values();
    }

    private boolean isMissedBy(Peer peer, RecentAccept accept) {
        VoterSet voters = topology.findVoters(accept.shard);
        return voters != null
                && voters.getMemberId(peer.getSite()) == peer.getMemberId()
                && SiteSets.contains(findMissingSites(accept), peer.getSite());
    }

    /** Returns whether an accept is so recent that the peers need not have it yet. */
    boolean hasAcceptInFlight() {
        return lastLoggedNanos != 0
                && runtime.getNowNanos() - lastLoggedNanos < runtime.intervals().getRetryNanos();
    }

    /** Returns whether the peer lacks a recent accept that it should have had by now. */
    boolean hasOverdueAccept(Peer peer) {
        long cutoffNanos = runtime.getNowNanos() - runtime.intervals().getRetryNanos();
        return Streams.stream(recentAccepts)
                .takeWhile(accept -> accept.loggedNanos < cutoffNanos)
                .anyMatch(accept -> isMissedBy(peer, accept));
    }

    StoredLists getReaderLists() {
        return readerLists;
    }

    StoredLists getBacklogLists() {
        return backlogLists;
    }
}
