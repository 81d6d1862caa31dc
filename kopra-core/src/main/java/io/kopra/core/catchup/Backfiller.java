package io.kopra.core.catchup;

import io.kopra.core.cluster.Topology;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.WorkKind;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transfer.RowFetcher;
import java.util.ArrayList;
import java.util.List;

/** Passes the groups that a join or a learner has copied without rows to the {@link RowFetcher}: first those that are written. */
public final class Backfiller {
    private static final int MAX_LOADED_GROUPS = 256;
    /** How far the transfers of written groups may exceed the capacity for bulk transfers. */
    private static final int MAX_EXTRA_TRANSFERS = 128;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final ReplicaCache replicas;
    private final ReplicaLog replicaLog;
    private final RowFetcher fetcher;
    private final WorkIndexScan scan;
    private boolean isStepPending;

    public Backfiller(
            NodeRuntime runtime, Topology topology, ReplicaCache replicas, ReplicaLog replicaLog, RowFetcher fetcher) {
        this.runtime = runtime;
        this.topology = topology;
        this.replicas = replicas;
        this.replicaLog = replicaLog;
        this.fetcher = fetcher;
        scan = new WorkIndexScan(runtime, WorkKind.BACKFILL);
    }

    /** Every voter retains a written group's entries until this replica has its rows. */
    public void handleChangedReplica(Replica replica) {
        if (!replica.isBackfilling() || replica.getStablePosition() == replica.getCommitPosition()) {
            return;
        }
        if (runtime.isDiskFull()) {
            fetcher.dropOutdatedRows(replica);
        } else if (fetcher.countFreeBulkTransfers() > -MAX_EXTRA_TRANSFERS) {
            fetcher.startTransfer(replica);
        }
    }

    public void runTick() {
        if (replicaLog.getBackfills().getGroupCount() > 0
                && !scan.isActive()
                && replicaLog.getBackfills().streamShards().anyMatch(fetcher::canFetchShard)) {
            scan.recordAddedKey();
            boolean _ = scan.tryStartPass();
        }
        if (!isStepPending) {
            runStep();
        }
    }

    private void runStep() {
        isStepPending = scan.isActive() && !runtime.isDiskFull();
        if (!isStepPending) {
            return;
        }
        List<String> groupIds = new ArrayList<>();
        int maxCount = fetcher.countFreeBulkTransfers() < MAX_LOADED_GROUPS / 2
                ? 0
                : Math.min(MAX_LOADED_GROUPS, fetcher.countFreeBulkTransfers());
        for (String groupId; groupIds.size() < maxCount && (groupId = scan.pollGroupId()) != null; ) {
            if (fetcher.canFetchShard(topology.computeShard(groupId))) {
                groupIds.add(groupId);
            }
        }
        long delayNanos = groupIds.isEmpty() ? runtime.intervals().getLingerNanos() : 0;
        replicas.withReplicas(groupIds, loaded -> {
            for (Replica replica : loaded) {
                fetcher.startBulkTransfer(replica);
                replicas.updateWorkIndex(replica);
            }
            runtime.timers().scheduleAfter(delayNanos, this::runStep);
        });
    }
}
