package io.kopra.core.membership;

import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.MapBranches;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.AttachedMaps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the nodes that stay on another branch of the shard map than this one, for its status. */
public final class BranchMonitor {
    /** Two maps without a conflict are reconciled within one exchange, which takes less than this. */
    private static final int MIN_CONFLICT_LEASES = 2;

    /** Exceeds the longest interval between two notices of a node that no controller probes. */
    private static final int EXPIRY_LEASES = MemberMonitor.IDLE_PROBE_LEASES + 3;

    private record Observation(long branchId, long version, long firstNanos, long lastNanos) {}

    private final NodeRuntime runtime;
    private final Map<String, Observation> observationsByAddress = new TreeMap<>();

    public BranchMonitor(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    public void recordFrame(Frame frame, ShardMap shardMap) {
        if (!AttachedMaps.isFromOtherBranch(frame, shardMap)
                || frame.getSenderMemberId() == ShardRecords.NO_MEMBER
                || !frame.getClusterId().equals(shardMap.getClusterId())) {
            if (!observationsByAddress.isEmpty()) {
                observationsByAddress.remove(frame.getSenderAddress());
            }
            return;
        }
        removeObsoleteObservations(shardMap);
        long nowNanos = runtime.getNowNanos();
        observationsByAddress.compute(
                frame.getSenderAddress(),
                (_, previous) -> new Observation(
                        frame.getShardMapBranchId(),
                        frame.getShardMapVersion(),
                        previous == null ? nowNanos : previous.firstNanos(),
                        nowNanos));
    }

    public List<String> listConflictingAddresses(ShardMap shardMap) {
        removeObsoleteObservations(shardMap);
        return observationsByAddress.entrySet().stream()
                .filter(entry -> entry.getValue().lastNanos() - entry.getValue().firstNanos()
                        >= MIN_CONFLICT_LEASES * runtime.intervals().leaseNanos())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Called when an operator has selected a branch. A conflict that remains is observed again. */
    public void clearObservations() {
        observationsByAddress.clear();
    }

    private void removeObsoleteObservations(ShardMap shardMap) {
        long minNanos =
                runtime.getNowNanos() - EXPIRY_LEASES * runtime.intervals().leaseNanos();
        observationsByAddress
                .values()
                .removeIf(observation -> observation.lastNanos() < minNanos
                        || MapBranches.descendsFrom(shardMap, observation.branchId(), observation.version()));
    }
}
