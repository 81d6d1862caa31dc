package io.kopra.core.fork;

import io.kopra.api.HistoryIds;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.HistoryPoints;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.Learner;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Fetch;
import io.kopra.core.proto.ForkMessage;
import io.kopra.core.proto.ForkRejection;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.HistoryPoint;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.Skip;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.Activity;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.Applied;
import io.kopra.core.wire.Committed;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.core.wire.StableNotice;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Drops the messages between replicas whose committed histories conflict, so that no entry is applied to the other side's
 * rows, and ends the fork. A replica with rows rejects each conflicting one that is lower in {@link
 * HistoryPoints#PRIORITY_ORDER}. That one saves its data, resets its log, and catches up. The highest replica is never rejected.
 *
 * <p>Only a rejection discards data, and it is always a reply. A rolled-back node stops at the first frame of a peer that has
 * seen its lost votes, so it cannot reject that peer and then set the last rows aside.
 */
public final class ForkResolver {
    /** A replica stops its probes when it has seen no conflict for this many lease durations. */
    private static final int CONFLICT_TIMEOUT_LEASES = 3;

    /** Each is pinned in the cache. The background repair and the scrubber repeat the messages of other groups. */
    private static final int MAX_PROBING_GROUPS = 4096;

    /** Learns of each site that this node starts to reject. */
    public interface RejectionListener {
        void recordRejection(Replica replica, int rejectedSite);
    }

    private static final class Conflict {
        long expiryNanos;
        long nextProbeNanos;
        int rejectedSites;

        /** Until then this replica is rejected, and neither serves nor defends its history, although its save may not have started. */
        long rejectedUntilNanos = Long.MIN_VALUE;
    }

    private final NodeRuntime runtime;
    private final GroupMessenger groupMessenger;
    private final ReplicaLog replicaLog;
    private final Learner learner;
    private final ReplicaSaver saver;
    private final RejectionListener rejectionListener;
    private final ActiveGroups<Conflict> conflicts = new ActiveGroups<>();

    public ForkResolver(
            NodeRuntime runtime,
            GroupMessenger groupMessenger,
            ReplicaLog replicaLog,
            Learner learner,
            ReplicaSaver saver,
            RejectionListener rejectionListener) {
        this.runtime = runtime;
        this.groupMessenger = groupMessenger;
        this.replicaLog = replicaLog;
        this.learner = learner;
        this.saver = saver;
        this.rejectionListener = rejectionListener;
        replicaLog.setForkSuspicionListener(this::probeVoters);
    }

    /** Returns whether the other roles may handle {@code message}, which is from the voter of {@code site}. */
    public boolean admitMessage(Replica replica, int site, ReplicaMessage message) {
        if (saver.isSavingFork(replica)) {
            return false;
        }
        Conflict conflict = conflicts.findState(replica);
        boolean isRejected = conflict != null && runtime.getNowNanos() < conflict.rejectedUntilNanos;
        if (site == groupMessenger.localVoter().getSite()) {
            return !isRejected;
        }
        if (!(message instanceof ControlMessage(GroupMessage content))) {
            return !isRejected && admitWithoutHistory(replica, site, message);
        }
        if (!showsConflict(replica, content)) {
            recordComparison(replica, site);
            if (content.hasFork()) {
                answerProbe(replica, site, content);
            }
            return !isRejected;
        }
        handleConflict(replica, site, content);
        return false;
    }

    /**
     * A stable notice or an empty accept of another ballot has no history id, and would make a witness trim entries that may be
     * the only copy of its side. It counts only after a comparison with its sender. The witness's own query replaces a dropped notice.
     */
    private boolean admitWithoutHistory(Replica replica, int site, ReplicaMessage message) {
        // Earlier releases answer no probe for the system group.
        if (!isRetainingWitness(replica)
                || (ShardRecords.isSystemGroup(replica.getGroupId())
                        && !runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7))) {
            return true;
        }
        if (mayFollowRecovery(replica, message)) {
            learner.fetchEntries(replica, site);
            return false;
        }
        Ballot ballot = switch (message) {
            case Accept accept -> accept.entries().isEmpty() ? accept.ballot() : replica.getAcceptedBallot();
            case StableNotice notice ->
                notice.held() == null ? null : notice.held().getBallot();
            case Accepted _, Applied _, Committed _, ControlMessage _ -> replica.getAcceptedBallot();
        };
        if ((ballot != null && Ballots.isSame(ballot, replica.getAcceptedBallot()))
                || SiteSets.contains(getComparedSites(replica), site)) {
            return true;
        }
        if (message instanceof Accept) {
            // The comparison is on the heap, and must last until the leader repeats its accept.
            replica.addPin();
            runtime.timers().scheduleAfter(runtime.intervals().leaseNanos(), replica::removePin);
            sendMessage(replica, SiteSets.of(site), ForkMessage.newBuilder().setIsProbe(true));
        }
        return false;
    }

    /**
     * Returns whether the replica may trim for a catch-up stream's {@code notice}. A witness must have {@code historyId} at the
     * stable position, which shows that its committed entries are of the same history. Its own query replaces a dropped notice.
     */
    public boolean admitStreamNotice(Replica replica, StableNotice notice, long historyId) {
        if (!isRetainingWitness(replica)) {
            return true;
        }
        // Earlier releases send no history id.
        if (!runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            return !mayFollowRecovery(replica, notice);
        }
        long position = notice.stablePosition();
        return position >= replica.getCommitPosition()
                && position <= replica.getLastPosition()
                && !replica.hasConflictingTail()
                && HistoryChain.getHistoryId(position, replica.getStateAt(position)) == historyId;
    }

    /**
     * Returns whether {@code message} is from a longer log of a later generation. A recovery may have given up this witness's entries,
     * and only the state that a fetch brings shows that.
     */
    private boolean mayFollowRecovery(Replica replica, ReplicaMessage message) {
        long position = switch (message) {
            case Applied applied -> Math.max(applied.position(), applied.stablePosition());
            case StableNotice notice -> notice.stablePosition();
            case Accept _, Accepted _, Committed _, ControlMessage _ -> 0;
        };
        return position > replica.getLastPosition()
                && replica.getState().getShardGeneration()
                        != ShardRecords.getGeneration(groupMessenger
                                .localVoter()
                                .topology()
                                .getShardMap()
                                .getShards(replica.getShard()));
    }

    private static boolean isRetainingWitness(Replica replica) {
        return !replica.hasRows() && replica.getStablePosition() < replica.getCommitPosition();
    }

    private static int getComparedSites(Replica replica) {
        Activity activity = replica.findActivity();
        return activity != null && activity.comparedPosition == replica.getCommitPosition()
                ? activity.comparedSites
                : 0;
    }

    private static void recordComparison(Replica replica, int site) {
        if (isRetainingWitness(replica)) {
            int sites = getComparedSites(replica) | SiteSets.of(site);
            replica.getActivity().comparedSites = sites;
            replica.getActivity().comparedPosition = replica.getCommitPosition();
        }
    }

    private static boolean showsConflict(Replica replica, GroupMessage message) {
        HistoryPoint ownPoint = replica.createHistoryPoint();
        long conflictingId = message.getFork().getConflictingHistoryId();
        return HistoryPoints.areInConflict(ownPoint, message.getHistoryPoint())
                || (conflictingId != HistoryIds.NONE && conflictingId == ownPoint.getHistoryId())
                || replica.conflictsWithEntries(
                        message.getLearn().getFirstPosition(),
                        message.getLearn().getEntriesList());
    }

    /** Equal outages hide a conflict between logs of different lengths. The entry that follows the shorter one shows it. */
    private void answerProbe(Replica replica, int site, GroupMessage message) {
        long senderPosition = message.getHistoryPoint().getPosition();
        if (senderPosition > replica.getCommitPosition()
                && replica.createHistoryPoint().getHistoryId() != HistoryIds.NONE
                && learner.tryAdmitOptionalFetch(replica)) {
            learner.fetchEntries(replica, site);
        }
        if (message.getFork().getIsProbe()) {
            sendMessage(replica, SiteSets.of(site), ForkMessage.newBuilder());
        }
    }

    private void handleConflict(Replica replica, int site, GroupMessage message) {
        Conflict conflict = Objects.requireNonNullElseGet(conflicts.findState(replica), Conflict::new);
        if (conflicts.getGroupCount() < MAX_PROBING_GROUPS) {
            conflicts.putState(replica, conflict);
        }
        conflict.expiryNanos = runtime.getNowNanos()
                + CONFLICT_TIMEOUT_LEASES * runtime.intervals().leaseNanos();
        runtime.countEvent(EventCounts.Event.HISTORY_CONFLICTS);
        // The positions that the other side has reported as applied are not positions of this log.
        replica.getActivity().appliedPositions = null;

        HistoryPoint senderPoint = message.getHistoryPoint();
        ForkMessage.Builder reply = ForkMessage.newBuilder().setConflictingHistoryId(senderPoint.getHistoryId());
        boolean isRejected = runtime.getNowNanos() < conflict.rejectedUntilNanos;
        if (replica.hasRows() && HistoryPoints.PRIORITY_ORDER.compare(replica.createHistoryPoint(), senderPoint) > 0) {
            if (!isRejected) {
                sendRejection(replica, site, conflict, reply);
            }
        } else if (message.getFork().hasRejection()) {
            conflict.rejectedUntilNanos = conflict.expiryNanos;
            if (!isRejected) {
                // The mark's ballot deposes this node, and its position holds back current reads of the rejected rows.
                replicaLog.logMarkIfBehind(replica, createMark(replica, replica.getLastPosition() + 1));
            }
            handleRejection(replica, site, message.getFork().getRejection());
        } else if (senderPoint.getHasRows() && message.getFork().getConflictingHistoryId() == HistoryIds.NONE) {
            sendMessage(replica, SiteSets.of(site), reply);
        }
    }

    private void sendRejection(Replica replica, int site, Conflict conflict, ForkMessage.Builder reply) {
        if (!SiteSets.contains(conflict.rejectedSites, site)) {
            conflict.rejectedSites |= SiteSets.of(site);
            rejectionListener.recordRejection(replica, site);
        }
        reply.getRejectionBuilder()
                .setStableState(Skip.newBuilder()
                        .setPosition(replica.getStablePosition())
                        .setState(replica.getState()))
                .setCommitPosition(replica.getCommitPosition());
        sendMessage(replica, SiteSets.of(site), reply);
    }

    private void handleRejection(Replica replica, int site, ForkRejection rejection) {
        long savedHistoryId = replica.getLastHistoryId();
        BooleanSupplier discarder = () -> {
            boolean isUnchanged = replica.getLastHistoryId() == savedHistoryId;
            if (isUnchanged) {
                resetLog(replica, site, rejection);
            }
            return isUnchanged;
        };
        // Otherwise the next probe gets another rejection.
        if (saver.canStartForkSave(replica)) {
            saver.startForkSave(replica, discarder);
        }
    }

    private void resetLog(Replica replica, int keptSite, ForkRejection rejection) {
        conflicts.removeState(replica);
        replica.getActivity().appliedPositions = null;
        replicaLog.logRecord(
                replica,
                GroupRecord.newBuilder()
                        .setReset(rejection.getStableState())
                        .setMark(createMark(replica, rejection.getCommitPosition())));
        learner.sendFetch(replica, keptSite, Fetch.newBuilder());
    }

    private LogId createMark(Replica replica, long position) {
        return Ballots.createMark(
                groupMessenger
                        .localVoter()
                        .createBallot(replica.getPromisedBallot().getRound() + 1, 0),
                position);
    }

    public void runTick() {
        conflicts.visitStates((replica, conflict) -> {
            if (runtime.getNowNanos() >= conflict.expiryNanos) {
                conflicts.removeState(replica);
            } else if (runtime.getNowNanos() >= conflict.nextProbeNanos) {
                conflict.nextProbeNanos =
                        runtime.getNowNanos() + runtime.intervals().getRetryNanos();
                probeVoters(replica);
            }
        });
    }

    private void probeVoters(Replica replica) {
        sendMessage(
                replica,
                SiteSets.remove(SiteSets.ALL, groupMessenger.localVoter().getSite()),
                ForkMessage.newBuilder().setIsProbe(true));
    }

    private void sendMessage(Replica replica, int sites, ForkMessage.Builder message) {
        groupMessenger.sendLazily(
                replica, sites, replica.createMessage().setFork(message).build());
    }
}
