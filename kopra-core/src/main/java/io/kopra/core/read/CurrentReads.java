package io.kopra.core.read;

import io.kopra.core.catchup.Repairer;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.LeaseHolder;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.Replicator;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.Placement;
import io.kopra.core.proto.PositionQuery;
import io.kopra.core.proto.PositionReply;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.IdleGroup;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.routing.CallStage;
import io.kopra.core.routing.PendingCall;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica is current: when it has every position that was committed before the request arrived.
 *
 * <p>That is so once it has committed a <i>barrier</i>, the highest accept that can have been committed. A reader with
 * leases takes the barrier from its own log and mark. Any other replica asks a majority for the ends of their logs.
 */
public final class CurrentReads {
    private static final class Waiter {
        final PendingCall call;
        final Runnable onCurrent;
        final long startNanos;
        LogId barrier = LogId.getDefaultInstance();
        /** The placement under which the barrier was taken locally, or null if a majority was asked. */
        @Nullable
        Placement localPlacement;
        /** Nonzero while replies are being collected. */
        long queryId;

        long queryEpoch;
        long queryNanos;
        int repliedSites;

        Waiter(PendingCall call, Runnable onCurrent, long startNanos) {
            this.call = call;
            this.onCurrent = onCurrent;
            this.startNanos = startNanos;
        }
    }

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final Messenger messenger;
    private final GroupMessenger groupMessenger;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final LeaseHolder leases;
    private final Replicator replicator;
    private final Repairer repairer;
    private final ActiveGroups<List<Waiter>> waitersByGroup = new ActiveGroups<>();
    private final Map<Long, Waiter> waitersByQuery = new HashMap<>();

    public CurrentReads(
            NodeRuntime runtime,
            LocalVoter localVoter,
            Messenger messenger,
            GroupMessenger groupMessenger,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            LeaseHolder leases,
            Replicator replicator,
            Repairer repairer) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.messenger = messenger;
        this.groupMessenger = groupMessenger;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.leases = leases;
        this.replicator = replicator;
        this.repairer = repairer;
    }

    /** Returns whether the replica may take the barrier for {@code call} from its own log and mark. */
    public boolean canReadLocally(Replica replica, VoterSet voters, PendingCall call) {
        return replica.hasRows()
                && canReadLocally(
                        replica.getPlacement(), voters, call.getOrigin().clockEvidence());
    }

    private boolean canReadLocally(Placement placement, VoterSet voters, ClockEvidence evidence) {
        return runtime.settings().readPolicy() != NodeSettings.ReadPolicy.QUORUM
                && !localVoter.topology().getGenerationGate().blocksLeases()
                && leases.coversRequest(voters, placement, evidence);
    }

    /** Returns whether the replica is already current for a request with {@code evidence}. */
    boolean isCurrent(Replica replica, VoterSet voters, ClockEvidence evidence) {
        return replica.hasRows()
                && canReadLocally(replica.getPlacement(), voters, evidence)
                && (replica.isFullyCommitted()
                        || getLocalBarrier(replica).getPosition() <= replica.getCommitPosition());
    }

    /** The replica of an idle group has rows, and {@link Replica#isFullyCommitted}. */
    boolean isCurrent(IdleGroup group, VoterSet voters, ClockEvidence evidence) {
        return canReadLocally(group.placement(), voters, evidence);
    }

    private LogId getLocalBarrier(Replica replica) {
        // A leader's own uncommitted entries have not been acknowledged, so it need not wait for them.
        return localVoter.isLeading(replica) && replica.getMark() == null
                ? Ballots.createMark(replica.getAcceptedBallot(), replicator.getReadPosition(replica))
                : replica.getHighestKnownAccept();
    }

    /** Returns whether grants that permitted a local read under {@code previous} also do under {@code current}. */
    private boolean isStillLocalReader(Placement previous, Placement current) {
        return SiteSets.contains(current.getReaderSites(), localVoter.getSite())
                || (current.getReaderSites() == previous.getReaderSites()
                        && SiteSets.contains(current.getSuccessorSites(), localVoter.getSite()));
    }

    /** Runs {@code onCurrent} when the replica is current for {@code call}, which may be at once. */
    public void awaitCurrent(Replica replica, VoterSet voters, PendingCall call, Runnable onCurrent) {
        if (isCurrent(replica, voters, call.getOrigin().clockEvidence())) {
            countLocalRead(recordLocalRead(replica));
            onCurrent.run();
            return;
        }
        LogId barrier = canReadLocally(replica, voters, call) ? getLocalBarrier(replica) : null;
        call.enterStage(CallStage.CONFIRMING_POSITION);
        Waiter waiter = new Waiter(call, onCurrent, runtime.getNowNanos());
        List<Waiter> waiters = waitersByGroup.findState(replica);
        if (waiters == null) {
            waiters = new ArrayList<>();
            waitersByGroup.putState(replica, waiters);
        }
        waiters.add(waiter);
        if (barrier == null) {
            startQuery(replica, voters, waiter);
        } else {
            waiter.barrier = barrier;
            waiter.localPlacement = replica.getPlacement();
            repairIfStuck(replica, waiter);
        }
    }

    /** Returns whether this site is a follower. Its next vote then tells the leader to keep it as a reader. */
    boolean recordLocalRead(Replica replica) {
        boolean isAtFollower = replica.getPromisedBallot().getSite() != localVoter.getSite();
        if (isAtFollower) {
            replica.getActivity().hasServedRead = true;
        }
        return isAtFollower;
    }

    /** Like {@link #recordLocalRead(Replica)}, for a group that has no replica on the heap. */
    boolean recordLocalRead(String groupId, IdleGroup group) {
        boolean isAtFollower = group.ballotSite() != localVoter.getSite();
        Replica replica = isAtFollower && SiteSets.contains(group.placement().getReaderSites(), localVoter.getSite())
                ? replicas.findReplica(groupId)
                : null;
        return replica == null ? isAtFollower : recordLocalRead(replica);
    }

    void countLocalRead(boolean isAtFollower) {
        runtime.countEvent(EventCounts.Event.LOCAL_READS);
        runtime.events().countEvents(EventCounts.Event.FOLLOWER_LOCAL_READS, isAtFollower ? 1 : 0);
    }

    private void startQuery(Replica replica, VoterSet voters, Waiter waiter) {
        waitersByQuery.remove(waiter.queryId);
        waiter.localPlacement = null;
        waiter.barrier = LogId.getDefaultInstance();
        waiter.queryId = runtime.requestIds().allocateUnorderedId(runtime.getNowNanos());
        waiter.queryEpoch = voters.getEpoch();
        waiter.repliedSites = 0;
        waitersByQuery.put(waiter.queryId, waiter);
        runtime.countEvent(EventCounts.Event.QUORUM_READS);
        sendQuery(replica, voters, waiter);
    }

    private void sendQuery(Replica replica, VoterSet voters, Waiter waiter) {
        waiter.queryNanos = runtime.getNowNanos();
        GroupMessage query = replica.createMessage()
                .setPositionQuery(PositionQuery.newBuilder().setQueryId(waiter.queryId))
                .build();
        messenger.sendToSites(voters, ~waiter.repliedSites, Lane.LIVE, query);
    }

    public void handleQuery(Replica replica, int site, PositionQuery query) {
        PositionReply.Builder reply =
                PositionReply.newBuilder().setQueryId(query.getQueryId()).setLogEnd(replica.getLogEnd());
        groupMessenger.sendMessage(
                replica, site, replica.createMessage().setPositionReply(reply).build());
    }

    public void handleReply(Replica replica, VoterSet voters, int site, PositionReply reply) {
        Waiter waiter = waitersByQuery.get(reply.getQueryId());
        if (waiter == null || waiter.queryEpoch != voters.getEpoch()) {
            return;
        }
        waiter.repliedSites |= SiteSets.of(site);
        waiter.barrier = Ballots.selectHigherMark(waiter.barrier, reply.getLogEnd());
        if (SiteSets.countSites(waiter.repliedSites) >= voters.getMajority()) {
            waitersByQuery.remove(waiter.queryId);
            waiter.queryId = 0;
            replicaLog.logMarkIfBehind(replica, waiter.barrier);
            replicas.markChanged(replica);
            repairIfStuck(replica, waiter);
        }
    }

    /** Starts a repair if the barrier is not simply an entry that its live leader is about to commit. */
    private void repairIfStuck(Replica replica, Waiter waiter) {
        VoterSet voters = localVoter.getVoters(replica);
        int leaderSite = replica.getPromisedBallot().getSite();
        boolean isLeaderAbsent = leaderSite == localVoter.getSite()
                ? !localVoter.isLeading(replica)
                : !SiteSets.contains(voters.getLiveSites(), leaderSite);
        boolean isOverdue =
                runtime.getNowNanos() - waiter.startNanos >= runtime.intervals().getTickNanos();
        if (waiter.barrier.getPosition() > replica.getCommitPosition()
                && (replica.getMark() != null || isLeaderAbsent || isOverdue)) {
            repairer.repairReplica(replica);
        }
    }

    /** Releases the waiters whose barrier the replica has reached. */
    public void advanceWaiters(Replica replica) {
        List<Waiter> waiters = waitersByGroup.findState(replica);
        if (waiters == null) {
            return;
        }
        List<Runnable> actions = new ArrayList<>();
        waiters.removeIf(waiter -> {
            boolean isFinished = advanceWaiter(replica, waiter, actions);
            if (isFinished) {
                waitersByQuery.remove(waiter.queryId);
            }
            return isFinished;
        });
        if (waiters.isEmpty()) {
            waitersByGroup.removeState(replica);
        }
        actions.forEach(Runnable::run);
    }

    /** Returns whether the waiter is finished, and then adds what must follow to {@code actions}. */
    private boolean advanceWaiter(Replica replica, Waiter waiter, List<Runnable> actions) {
        VoterSet voters = localVoter.findVoters(replica);
        if (waiter.call.isDone()) {
            return true;
        }
        if (voters == null
                || !replica.hasRows()
                || localVoter.topology().getGenerationGate().blocksGroup(replica.getGroupId())) {
            return actions.add(waiter.call::routeAgain);
        }
        if (waiter.queryId != 0) {
            if (waiter.queryEpoch != voters.getEpoch()) {
                startQuery(replica, voters, waiter);
            }
            return false;
        }
        // A higher ballot has adopted everything that was committed, so no position beyond its log was.
        if (Ballots.isHigher(replica.getAcceptedBallot(), waiter.barrier.getBallot())) {
            waiter.barrier = Ballots.createMark(
                    replica.getAcceptedBallot(), Math.min(waiter.barrier.getPosition(), replica.getLastPosition()));
        }
        if (waiter.barrier.getPosition() > replica.getCommitPosition()
                && waiter.call.getRequest().hasRead()
                && repairer.lacksSpaceToCatchUp(replica)) {
            return actions.add(waiter.call::routeAgain);
        }
        if (waiter.barrier.getPosition() > replica.getCommitPosition()) {
            return false;
        }
        if (waiter.localPlacement != null) {
            // Commits after this position have not waited for this site unless it is a reader or a substitute here.
            if (!isStillLocalReader(waiter.localPlacement, replica.getPlacement())) {
                startQuery(replica, voters, waiter);
                return false;
            }
            countLocalRead(recordLocalRead(replica));
        }
        return actions.add(waiter.onCurrent);
    }

    /** Called once per tick. */
    public void retryWaiters() {
        waitersByGroup.visitStates((replica, waiters) -> {
            advanceWaiters(replica);
            for (Waiter waiter : waiters) {
                if (waiter.queryId == 0) {
                    repairIfStuck(replica, waiter);
                } else if (runtime.getNowNanos() - waiter.queryNanos
                        >= runtime.intervals().getRetryNanos()) {
                    sendQuery(replica, localVoter.getVoters(replica), waiter);
                }
            }
        });
    }
}
