package io.kopra.core.erasure;

import com.google.protobuf.ByteString;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.fork.SavedCopies;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.Retention;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Visits each group that this node stores, and waits until every voter has applied and trimmed the log that this node had
 * at the visit. A majority has logged each acknowledged deletion. So once a pass has ended on every node, with no change
 * of the voters, no store has a value that was deleted before the passes began (journal/erasure-barrier.md).
 */
public final class ErasureBarrier {
    /** The next page is read when fewer groups than this are pending. */
    private static final int PAGE_GROUPS = 256;

    /** A pass fails if no group completes for this many lease durations. */
    private static final int TIMEOUT_LEASES = 30;

    private static final class PendingGroup {
        /** The end of the log at the visit. It decreases if an uncommitted tail is truncated. */
        long position;

        int awaitedSites;
        long nextQueryNanos;

        PendingGroup(long position, int awaitedSites) {
            this.position = position;
            this.awaitedSites = awaitedSites;
        }
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final GroupMessenger groupMessenger;
    private final ReplicaCache replicas;
    private final Retention retention;
    private final SavedCopies savedCopies;
    private final ActiveGroups<PendingGroup> pendingGroups = new ActiveGroups<>();

    /** The callers that wait for the next pass, since the running one may have visited a group before their deletions. */
    private final List<Consumer<@Nullable String>> queuedCallers = new ArrayList<>();

    /** Empty unless a pass is running. */
    private List<Consumer<@Nullable String>> passCallers = List.of();

    /** The header key at which the next page starts, or {@link StoreKeys#GROUP_END} after the last page. */
    private ByteString nextKey = StoreKeys.GROUP_END;

    private int activeReadCount;
    private long deadlineNanos;
    private @Nullable String failure;

    public ErasureBarrier(
            NodeRuntime runtime,
            GroupMessenger groupMessenger,
            ReplicaCache replicas,
            Retention retention,
            SavedCopies savedCopies) {
        this.runtime = runtime;
        this.topology = groupMessenger.localVoter().topology();
        this.groupMessenger = groupMessenger;
        this.replicas = replicas;
        this.retention = retention;
        this.savedCopies = savedCopies;
    }

    /** Passes null, or the reason for a failure, to {@code onFinished} after a pass that starts after this call. */
    public void requestPass(Consumer<@Nullable String> onFinished) {
        queuedCallers.add(onFinished);
    }

    public void handleReply(Replica replica, int site, long position) {
        PendingGroup group = pendingGroups.findState(replica);
        if (group != null && position >= group.position) {
            group.awaitedSites = SiteSets.remove(group.awaitedSites, site);
            advanceGroup(replica, group);
        }
    }

    public void runTick() {
        if (passCallers.isEmpty()) {
            if (!queuedCallers.isEmpty()) {
                startPass();
            }
            return;
        }
        pendingGroups.visitStates(this::advanceGroup);
        if (activeReadCount > 0) {
            return;
        }
        boolean hasNextPage = !nextKey.equals(StoreKeys.GROUP_END);
        if (failure != null || (!hasNextPage && pendingGroups.getGroupCount() == 0)) {
            finishPass();
        } else if (hasNextPage && pendingGroups.getGroupCount() < PAGE_GROUPS) {
            readPage(nextKey);
        }
    }

    private void startPass() {
        passCallers = List.copyOf(queuedCallers);
        queuedCallers.clear();
        failure = null;
        activeReadCount++;
        replicas.storeAllReplicas(() -> {
            activeReadCount--;
            readPage(ByteString.EMPTY);
        });
    }

    private void finishPass() {
        pendingGroups.visitStates((replica, _) -> pendingGroups.removeState(replica));
        savedCopies.deleteDiscardedTails();
        String reason = failure == null ? savedCopies.describeErasureBlocker() : failure;
        passCallers.forEach(caller -> caller.accept(reason));
        passCallers = List.of();
    }

    private void readPage(ByteString startKey) {
        activeReadCount++;
        runtime.queryStore(
                snapshot -> StoreKeys.readGroupKeys(snapshot, startKey, StoreKeys.GROUP_END, PAGE_GROUPS), keys -> {
                    activeReadCount--;
                    nextKey = keys.size() < PAGE_GROUPS
                            ? StoreKeys.GROUP_END
                            : StoreKeys.createSuccessorKey(keys.getLast());
                    keys.forEach(key -> visitGroup(StoreKeys.parseGroupId(key)));
                });
    }

    private void visitGroup(String groupId) {
        activeReadCount++;
        replicas.withReplica(groupId, replica -> {
            activeReadCount--;
            extendDeadline();
            PendingGroup group = new PendingGroup(replica.getLastPosition(), SiteSets.of(topology.getSiteCount()) - 1);
            pendingGroups.putState(replica, group);
            advanceGroup(replica, group);
        });
    }

    private void advanceGroup(Replica replica, PendingGroup group) {
        VoterSet voters = topology.findVotersIfVoting(replica.getShard());
        group.position = Math.min(group.position, replica.getLastPosition());
        if (voters == null) {
            failure = "The node stores shard %d, in which it does not vote, so no deletion reaches those rows"
                    .formatted(replica.getShard());
        } else if (group.awaitedSites == 0) {
            pendingGroups.removeState(replica);
            extendDeadline();
        } else if ((group.awaitedSites & ~voters.getReadableSites()) != 0) {
            failure = "Sites %s have no reachable voter in shard %d"
                    .formatted(
                            topology.listSiteNames(group.awaitedSites & ~voters.getReadableSites()),
                            replica.getShard());
        } else if (runtime.getNowNanos() >= deadlineNanos) {
            failure = describeTimeout(replica, group);
        } else if (runtime.getNowNanos() >= group.nextQueryNanos) {
            sendQuery(replica, group);
        }
    }

    private void sendQuery(Replica replica, PendingGroup group) {
        group.nextQueryNanos = runtime.getNowNanos() + runtime.intervals().getAcceptTimeoutNanos();
        if (replica.getStablePosition() < group.position) {
            retention.queryApplied(replica);
        } else {
            groupMessenger.sendLazily(
                    replica,
                    group.awaitedSites,
                    replica.createMessage().setErasureQuery(group.position).build());
        }
    }

    private String describeTimeout(Replica replica, PendingGroup group) {
        return replica.getStablePosition() < group.position && !replica.needsRows()
                ? "The node keeps log entries of group %s, because a full replica has not applied them"
                        .formatted(replica.getGroupId())
                : "Sites %s are still catching up in group %s"
                        .formatted(
                                topology.listSiteNames(
                                        replica.needsRows() ? SiteSets.of(topology.getSite()) : group.awaitedSites),
                                replica.getGroupId());
    }

    private void extendDeadline() {
        deadlineNanos =
                runtime.getNowNanos() + TIMEOUT_LEASES * runtime.intervals().leaseNanos();
    }
}
