package io.kopra.core.timer;

import io.kopra.api.Counters;
import io.kopra.api.proto.Response;
import io.kopra.core.catchup.LiveLatency;
import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.clock.WallClocks;
import io.kopra.core.cluster.LoadMonitor;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.paxos.LeaderChoice;
import io.kopra.core.proto.Call;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.TimerIndex;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Submits a {@code TimerFiring} for each due group that this node should lead (journal/timers.md). Every full replica follows
 * the same groups, so a successor needs no recovery. Any number of firings of one timer is safe.
 */
public final class TimerScheduler {
    private static final int CALL_TIMEOUT_MILLIS = 5_000;
    private static final int MAX_RUNNING_ATTEMPTS = 2_048;
    private static final double OVERLOAD_PRESSURE = 3;

    /** Bounds the cost of the groups that wait for another site. */
    private static final int MAX_RECHECKS_PER_STEP = 16;

    /** The limits of the indexed groups that a queue keeps on the heap, which follow the size of the replica cache. */
    private static final int MIN_WINDOW_GROUPS = 2;

    private static final int MAX_WINDOW_GROUPS = 4_096;

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final ReplicaCache replicas;
    private final LeaderChoice leaderChoice;
    private final ClusterClocks clocks;
    private final BiConsumer<Call, Consumer<Response>> callSubmitter;
    private final Intervals intervals;
    private final Map<String, DueGroup> groupsById = new HashMap<>();

    /** By home site. */
    private final List<DueQueue> queues = new ArrayList<>();

    private final FiringPacer pacer = new FiringPacer();

    // As of the last step.
    private long confirmedMillis;
    private long horizonMillis;

    private final Set<DueGroup> runningAttempts = new HashSet<>();
    private int stepCount;
    private long lastStepNanos;
    private long nextStepNanos = Long.MAX_VALUE;
    private long nextProbeNanos;
    private long nextFallbackNanos;

    public TimerScheduler(
            NodeRuntime runtime,
            LocalVoter localVoter,
            ReplicaCache replicas,
            LeaderChoice leaderChoice,
            ClusterClocks clocks,
            BiConsumer<Call, Consumer<Response>> callSubmitter) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.replicas = replicas;
        this.leaderChoice = leaderChoice;
        this.clocks = clocks;
        this.callSubmitter = callSubmitter;
        intervals = runtime.intervals();
        replicas.setTimerIndexListener(this::handleStoredKey);
    }

    /** Follows a change of the replica's earliest timer. */
    public void handleChangedReplica(Replica replica) {
        if (replica.pollTimerChange()) {
            trackReplica(replica);
        }
    }

    public void runTick(LoadMonitor load, LiveLatency latency) {
        pacer.updateRate(intervals.getTickNanos(), () -> computePressure(load, latency));
        getQueue(localVoter.topology().getSiteCount() - 1);
        if (!queues.stream().allMatch(DueQueue::isEmpty)) {
            scheduleStep(0);
        }
    }

    /**
     * Without clients, the late writes are the timers' own, so only an overload counts. With clients it counts too, because {@code
     * latency} is relative to the recent past, and misses an overload that follows a slow period.
     */
    private static double computePressure(LoadMonitor load, LiveLatency latency) {
        boolean isOverloaded = load.countLateTicks(2) == 2 || load.countSaturatedTicks(2) > 0;
        return Math.max(isOverloaded ? OVERLOAD_PRESSURE : 0, load.hasClientTraffic() ? latency.pollPressure() : 0);
    }

    /** Returns for how long the oldest timer of this node's groups has been due, whichever site should fire it, or 0. */
    public long computeOverdueMillis() {
        long oldestMillis =
                queues.stream().mapToLong(DueQueue::findOldestDueMillis).min().orElse(TimerIndex.MAX_DUE_MILLIS);
        for (DueGroup group : runningAttempts) {
            oldestMillis = Math.min(oldestMillis, group.getDueMillis());
        }
        long majorityMillis = clocks.getWallClocks().computeConfirmedMillis();
        long nowMillis = majorityMillis == WallClocks.UNKNOWN_MILLIS
                ? runtime.environment().clock().getWallMillis()
                : majorityMillis;
        return Math.max(0, nowMillis - oldestMillis);
    }

    private DueQueue getQueue(int homeSite) {
        while (queues.size() <= homeSite) {
            int windowGroupCount = Math.clamp(
                    runtime.settings().capacity().maxCachedGroups() / 4, MIN_WINDOW_GROUPS, MAX_WINDOW_GROUPS);
            queues.add(new DueQueue(runtime, queues.size(), windowGroupCount, groupsById));
        }
        return queues.get(homeSite);
    }

    private DueQueue getQueue(DueGroup group) {
        return getQueue(TimerIndex.getHomeSite(group.prefix));
    }

    private void trackReplica(Replica replica) {
        DueGroup previous = groupsById.get(replica.getGroupId());
        if (previous != null && previous.prefix == replica.getTimerPrefix()) {
            return;
        }
        if (previous != null) {
            getQueue(previous).removeGroup(previous);
        }
        if (replica.getTimerPrefix() == TimerIndex.NO_PREFIX) {
            return;
        }
        DueGroup group = new DueGroup(replica.getGroupId(), replica.getGroupKey(), replica.getTimerPrefix());
        getQueue(group).addGroup(group);
        if (replica.getStoredTimerPrefix() == group.prefix) {
            getQueue(group).markIndexed(group, horizonMillis);
        }
        if (group.getDueMillis() <= horizonMillis || groupsById.size() == 1) {
            scheduleStep(0);
        }
    }

    /** Called when the store has the key that {@code replica} had at a write-back. */
    private void handleStoredKey(Replica replica, long prefix) {
        DueQueue queue = getQueue(TimerIndex.getHomeSite(prefix));
        DueGroup group = groupsById.get(replica.getGroupId());
        if (group != null && group.prefix == prefix && replica.getStoredTimerPrefix() == prefix) {
            queue.markIndexed(group, horizonMillis);
        } else {
            queue.rewindCursor(TimerIndex.createKey(prefix, replica.getGroupKey()));
        }
    }

    /** Steps are at least 10 ms apart by default, so that their firings share batches. */
    private void scheduleStep(long delayNanos) {
        long stepNanos = Math.max(runtime.getNowNanos() + delayNanos, lastStepNanos + intervals.getLingerNanos() / 2);
        if (stepNanos < nextStepNanos) {
            nextStepNanos = stepNanos;
            runtime.timers().scheduleAt(stepNanos, () -> {
                if (nextStepNanos == stepNanos) {
                    nextStepNanos = Long.MAX_VALUE;
                    runStep();
                }
            });
        }
    }

    private void runStep() {
        lastStepNanos = runtime.getNowNanos();
        WallClocks wallClocks = clocks.getWallClocks();
        confirmedMillis = wallClocks.computeConfirmedMillis();
        if (confirmedMillis == WallClocks.UNKNOWN_MILLIS) {
            // No timer fires without a majority's time, but computeOverdueMillis needs the due groups on the heap.
            long wallMillis = runtime.environment().clock().getWallMillis();
            queues.forEach(queue -> queue.readPageIfNeeded(wallMillis, wallMillis, () -> {}));
            return;
        }
        long estimatedMillis = wallClocks.estimateMillis();
        long lookaheadMillis = TimeUnit.NANOSECONDS.toMillis(intervals.getRetryNanos());
        horizonMillis = estimatedMillis + 2 * lookaheadMillis;
        pacer.refillTokens(lastStepNanos);
        stepCount++;
        long nextDueMillis = TimerIndex.MAX_DUE_MILLIS;
        for (int index = 0; index < queues.size(); index++) {
            // The queues take turns at having the first claim to the tokens.
            DueQueue queue = queues.get(Math.floorMod(stepCount + index, queues.size()));
            startAttempts(queue);
            queue.readPageIfNeeded(estimatedMillis + lookaheadMillis, horizonMillis, () -> scheduleStep(0));
            nextDueMillis = Math.min(nextDueMillis, queue.getNextDueMillis());
            if (queue.hasWaitingGroups()) {
                scheduleStep(0);
            }
        }
        if (nextDueMillis <= horizonMillis) {
            scheduleStep(TimeUnit.MILLISECONDS.toNanos(Math.max(0, nextDueMillis - estimatedMillis)));
        }
        if (nextDueMillis > confirmedMillis && nextDueMillis <= estimatedMillis && lastStepNanos >= nextProbeNanos) {
            nextProbeNanos = lastStepNanos + intervals.getTickNanos() / 2;
            clocks.requestProbes();
        }
    }

    private void startAttempts(DueQueue queue) {
        DueGroup group;
        for (int count = 0;
                (count < MAX_RECHECKS_PER_STEP || queue.isFiringWaitingGroups)
                        && queue.hasWaitingGroups()
                        && canStartAttempt()
                        && (group = queue.pollWaitingGroup(lastStepNanos)) != null;
                count++) {
            startAttempt(group);
        }
        while (queue.getNextDueMillis() <= confirmedMillis
                && canStartAttempt()
                && (group = queue.pollDueGroup(confirmedMillis)) != null) {
            startAttempt(group);
        }
    }

    private boolean canStartAttempt() {
        return pacer.permitsAttempt(runningAttempts.size() < MAX_RUNNING_ATTEMPTS && !replicas.isBacklogged());
    }

    private void startAttempt(DueGroup group) {
        runningAttempts.add(group);
        pacer.chargeAttempt();
        replicas.withReplica(group.groupId, replica -> {
            boolean isFiring = isTracked(group) && refreshGroup(group, replica) && shouldFire(group, replica);
            if (group.firstAttemptNanos == 0) {
                group.firstAttemptNanos = runtime.getNowNanos();
            } else if (isTracked(group)) {
                getQueue(group).isFiringWaitingGroups = isFiring;
            }
            if (isFiring) {
                submitFiring(group);
            } else {
                pacer.refundUnusedAttempt();
                finishAttempt(group, intervals.getTickNanos() / 2);
            }
        });
    }

    private boolean isTracked(DueGroup group) {
        return group.equals(groupsById.get(group.groupId));
    }

    /** Returns whether {@code group} still describes {@code replica}, and replaces it otherwise. */
    private boolean refreshGroup(DueGroup group, Replica replica) {
        if (group.prefix == replica.getTimerPrefix()) {
            return true;
        }
        if (group.prefix != replica.getStoredTimerPrefix()) {
            // The deletion of a shard leaves its keys, because they are not ordered by shard.
            replicas.deleteTimerKey(group.createIndexKey());
        }
        trackReplica(replica);
        return false;
    }

    private boolean shouldFire(DueGroup group, Replica replica) {
        VoterSet voters = localVoter.findVoters(replica);
        if (voters == null || !voters.hasLiveMajority() || group.getDueMillis() > confirmedMillis) {
            return false;
        }
        if (localVoter.isLeading(replica)
                || leaderChoice.chooseLeaderSite(replica, voters, 0) == localVoter.getSite()) {
            return true;
        }
        // Each voter may expect another to lead. These calls are rare, so they do not bypass the leader's pacing.
        if (isStuck(group) && runtime.getNowNanos() >= nextFallbackNanos) {
            nextFallbackNanos = runtime.getNowNanos() + intervals.getTickNanos() / 2;
            return true;
        }
        return false;
    }

    private boolean isStuck(DueGroup group) {
        return group.firstAttemptNanos != 0 && runtime.getNowNanos() - group.firstAttemptNanos > intervals.leaseNanos();
    }

    private void submitFiring(DueGroup group) {
        Call.Builder call = Call.newBuilder().setIsPrivileged(true);
        call.getRequestBuilder().setGroupId(group.groupId).setTimeoutMillis(CALL_TIMEOUT_MILLIS);
        call.getTimerFiringBuilder().setConfirmedMillis(confirmedMillis);
        callSubmitter.accept(call.build(), response -> {
            long firedCount = response.hasError() ? 0 : Counters.decodeCounter(response.getResult());
            runtime.events().countEvents(EventCounts.Event.FIRED_TIMERS, firedCount);
            pacer.chargeFurtherTimers(firedCount);
            finishAttempt(group, firedCount > 0 ? 0 : intervals.getTickNanos());
        });
    }

    /** The group is still tracked if the attempt has left timers with its due time. */
    private void finishAttempt(DueGroup group, long retryDelayNanos) {
        runningAttempts.remove(group);
        if (isTracked(group)) {
            group.nextAttemptNanos = runtime.getNowNanos() + retryDelayNanos;
            getQueue(group).deferGroup(group, retryDelayNanos > 0 && isStuck(group), confirmedMillis);
            scheduleStep(retryDelayNanos);
        }
    }
}
