package io.kopra.core.watch;

import io.kopra.api.HistoryIds;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import io.kopra.core.catchup.Repairer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.LeaseHolder;
import io.kopra.core.model.HiddenEntries;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.Placement;
import io.kopra.core.read.CurrentReads;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.routing.CallTable;
import io.kopra.core.routing.PendingCall;
import io.kopra.core.runtime.NodeRuntime;
import java.time.Duration;
import java.util.function.Consumer;

/** Serves watch requests from this node's full replicas. */
public final class WatchService {
    /** The limit is otherwise half of the cache's capacity in groups, which follows the heap size. */
    private static final int MIN_WATCH_LIMIT = 1_000;

    private static final long QUOTA_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    private static final String NO_MAJORITY_MESSAGE = "The node cannot reach a majority of the group's voters";
    private static final Response CATCHING_UP =
            PendingCall.createErrorResponse(ErrorCode.UNAVAILABLE, "The replica is catching up");

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final LeaseHolder leases;
    private final CurrentReads currentReads;
    private final Repairer repairer;
    private final ChangeHistory history;
    private final WatchRegistry registry;
    private long quotaResetNanos;
    private long checkedMapVersion;

    public WatchService(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            ReplicaLog replicaLog,
            LeaseHolder leases,
            CurrentReads currentReads,
            Repairer repairer) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.leases = leases;
        this.currentReads = currentReads;
        this.repairer = repairer;
        NodeSettings.Capacity capacity = runtime.settings().capacity();
        history = new ChangeHistory(
                capacity.watchHistoryBytes(), runtime.environment().random());
        registry = new WatchRegistry(history, Math.max(MIN_WATCH_LIMIT, capacity.maxCachedGroups() / 2));
        replicaLog.addCommitListener((replica, entry) -> {
            if (!HiddenEntries.isHidden(entry.getState())) {
                replica.setHistoryOffset(registry.handleCommit(
                        replica.getGroupId(),
                        createLink(replica, entry),
                        replica.getHistoryOffset(),
                        entry.getEffects()));
            }
        });
    }

    /** {@code entry} is at the replica's commit position. */
    private EntryLink createLink(Replica replica, Entry entry) {
        long logPosition = replica.getCommitPosition();
        boolean lacksPreviousId = logPosition > 1 && entry.getPreviousHistoryId() == HistoryIds.NONE;
        return new EntryLink(
                localVoter.getClientPosition(replica),
                HistoryChain.getHistoryId(logPosition, entry.getState()),
                lacksPreviousId
                        ? HistoryChain.UNKNOWN_ID
                        : HiddenEntries.convertToVisibleId(entry.getPreviousHistoryId(), entry.getState()));
    }

    public void serveWatch(Replica replica, VoterSet voters, PendingCall call) {
        if (!voters.hasLiveMajority()) {
            CallTable.failWithoutMajority(call, voters);
            return;
        }
        WatchRequest request = call.getRequest().getWatch();
        long position = localVoter.getClientPosition(replica);
        if (request.getIsPositionsOnly() && request.getAfterPosition() <= position && replica.hasRows()) {
            startWatch(replica, voters, call);
            return;
        }
        if (repairer.lacksSpaceToCatchUp(replica)) {
            call.sendResponse(CATCHING_UP);
            return;
        }
        // A replica that lags may lack after_position, or the deletion of the rows that it would deliver.
        currentReads.awaitCurrent(replica, voters, call, () -> startWatch(replica, voters, call));
        // A full disk may never reach after_position.
        if (!call.isDone() && (request.getAfterPosition() <= position || runtime.isDiskFull())) {
            limitConfirmationTime(
                    call,
                    replica.hasRows()
                            && localVoter
                                    .getReadVersion(replica)
                                    .matchesPosition(request.getAfterPosition(), request.getHistoryId())
                            && !isBehind(replica, replica.getCommitPosition())
                            && leases.hasProcessedLists(voters));
        }
    }

    /** Answers a watch that still waits for a current replica after one lease duration, so that its client can move on. */
    private void limitConfirmationTime(PendingCall call, boolean mayReportNoChange) {
        long dueNanos = runtime.getNowNanos() + runtime.intervals().leaseNanos();
        Response response = CATCHING_UP;
        if (mayReportNoChange) {
            dueNanos = Math.min(
                    dueNanos,
                    call.getOrigin().deadlineNanos() - runtime.intervals().getTickNanos());
            response = Response.newBuilder()
                    .setPosition(call.getRequest().getWatch().getAfterPosition())
                    .setHistoryId(call.getRequest().getWatch().getHistoryId())
                    .build();
        }
        Response dueResponse = response;
        runtime.timers().scheduleAt(dueNanos, () -> call.sendResponse(dueResponse));
    }

    private void startWatch(Replica replica, VoterSet voters, PendingCall call) {
        if (call.isDone()) {
            return;
        }
        WatchRequest request = call.getRequest().getWatch();
        long afterPosition = request.getAfterPosition();
        long position = localVoter.getClientPosition(replica);
        if (afterPosition > position) {
            call.sendError(
                    ErrorCode.POSITION_TOO_OLD,
                    "after_position is %d, but the group is at position %d".formatted(afterPosition, position));
            return;
        }
        long offset = position - replica.getCommitPosition();
        long firstPosition = offset + replica.getState().getHiddenEntryCount() + 1;
        long deletionPosition = replica.getState().getLastDeletion().getPosition();
        if (!request.getIsPositionsOnly() && Math.max(afterPosition + 1, firstPosition) < deletionPosition) {
            call.sendError(ErrorCode.POSITION_TOO_OLD, "The group was deleted at position " + deletionPosition);
            return;
        }
        if (afterPosition == position && (prefersRowSite(replica, call) || mayMissEntries(replica))) {
            // The replica has committed this site's demotion since the call was routed, so it may get no further entry.
            call.routeAgain();
            return;
        }
        long deadlineNanos = call.getOrigin().deadlineNanos();
        Consumer<Response> onResponse = call.detachCall();
        if (isBehind(replica, afterPosition - offset) || !leases.hasProcessedLists(voters)) {
            // Here, "no change" would hide commits for as long as the replica stays behind.
            deadlineNanos = Math.min(
                    deadlineNanos, runtime.getNowNanos() + runtime.intervals().leaseNanos());
            onResponse = requireProgress(afterPosition, onResponse);
        }
        WatchRegistry.LogEnd logEnd = new WatchRegistry.LogEnd(
                firstPosition, position, localVoter.getReadVersion(replica).historyId(), replica.getHistoryOffset());
        registry.addWatch(
                replica.getGroupId(), call.getCall().getCertificateId(), request, logEnd, deadlineNanos, onResponse);
        repairIfBehind(replica);
    }

    /** Sends what the replica's watches have collected, and repairs it ahead of unwatched groups. */
    public void advanceWatches(Replica replica) {
        if (registry.isWatched(replica.getGroupId())) {
            long position = localVoter.getClientPosition(replica);
            if (replica.hasRows()) {
                registry.handleCommitPosition(
                        replica.getGroupId(),
                        position,
                        localVoter.getReadVersion(replica).historyId());
            } else {
                // The state, and so the history id, may be that of a later position.
                registry.failWatchesBelow(replica.getGroupId(), position, CATCHING_UP.getError());
            }
            if (mayMissEntries(replica)) {
                // A hidden entry can change the placement too, and leaves the position as it was.
                registry.failUnansweredWatches(replica.getGroupId(), CATCHING_UP.getError());
            }
            repairIfBehind(replica);
            registry.sendResponses(runtime.getNowNanos());
        }
    }

    /** Called once per tick. It visits the watches that do not time out only after a new map, or without a majority. */
    public void expireWatches() {
        registry.advanceTick();
        if (runtime.getNowNanos() >= quotaResetNanos) {
            quotaResetNanos = runtime.getNowNanos() + QUOTA_INTERVAL_NANOS;
            history.resetQuotas();
        }
        if (registry.getWatchCount() == 0) {
            return;
        }
        if (topology.getShardMap().getVersion() != checkedMapVersion) {
            checkedMapVersion = topology.getShardMap().getVersion();
            registry.failWatches(
                    groupId -> topology.findVotersIfVoting(topology.computeShard(groupId)) == null,
                    ErrorCode.UNAVAILABLE,
                    "The group's shard has moved to another node");
        }
        if (!topology.listVoterSets().stream().allMatch(VoterSet::hasLiveMajority)) {
            registry.failWatches(
                    groupId -> {
                        VoterSet voters = topology.findVotersIfVoting(topology.computeShard(groupId));
                        return voters != null && !voters.hasLiveMajority();
                    },
                    ErrorCode.NO_MAJORITY,
                    NO_MAJORITY_MESSAGE);
        }
        // Responding before the deadline lets the caller tell an idle group from a dead node.
        registry.sendResponses(runtime.getNowNanos() + runtime.intervals().getTickNanos());
    }

    /** Returns whether this site is no row site, does not lead the group, and has not got {@code call} from a row site. */
    public boolean prefersRowSite(Replica replica, PendingCall call) {
        int rowSites = Placements.getRowSites(replica.getPlacement());
        return Placements.isAssigned(replica.getPlacement())
                && !SiteSets.contains(rowSites, topology.getSite())
                && !localVoter.isLeading(replica)
                && (rowSites & call.getDeclinedSites()) == 0;
    }

    /** Only a site with rows gets every entry. A demoted one does until the new full sites have the rows. */
    private boolean mayMissEntries(Replica replica) {
        Placement placement = replica.getPlacement();
        return Placements.isAssigned(placement)
                && !Placements.isRowSite(placement, topology.getSite())
                && !(replica.hasRows() && replica.isChangingRowSites());
    }

    private void repairIfBehind(Replica replica) {
        if (isBehind(replica, replica.getCommitPosition()) && !runtime.isDiskFull()) {
            repairer.repairReplica(replica);
        }
    }

    private static boolean isBehind(Replica replica, long logPosition) {
        LogId mark = replica.getMark();
        return mark != null && mark.getPosition() > logPosition;
    }

    private static Consumer<Response> requireProgress(long afterPosition, Consumer<Response> onResponse) {
        return response -> onResponse.accept(
                response.hasError() || response.getPosition() > afterPosition ? response : CATCHING_UP);
    }
}
