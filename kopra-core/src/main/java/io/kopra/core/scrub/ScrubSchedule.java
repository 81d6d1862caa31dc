package io.kopra.core.scrub;

import com.google.protobuf.ByteString;
import io.kopra.core.cluster.Topology;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Yields each stored group once per scrub interval. Group keys are ordered by shard and then by a uniform hash, so a
 * cursor that moves through the key space at a steady rate yields groups at a steady rate, whatever their number.
 */
final class ScrubSchedule {
    private static final int PAGE_GROUPS = 256;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final ReplicaCache replicas;
    private final long intervalNanos;
    private final ArrayDeque<String> dueGroupIds = new ArrayDeque<>();
    private long passStartNanos;
    private long passNanos;

    /** The duration of a pass that is to replace the current one, or 0. */
    private long requestedPassNanos;

    private @Nullable Runnable onRequestedPassEnd;
    private ByteString nextKey;
    private long nextScanNanos;
    private boolean isScanning;

    ScrubSchedule(NodeRuntime runtime, Topology topology, ReplicaCache replicas) {
        this.runtime = runtime;
        this.topology = topology;
        this.replicas = replicas;
        Duration interval = runtime.settings().timing().scrubInterval();
        intervalNanos = interval.toNanos();
        passNanos = intervalNanos;
        // The wall clock sets the phase, so that a restart continues the pass without any saved state.
        long wallMillis = runtime.environment().clock().getWallMillis();
        passStartNanos =
                runtime.getNowNanos() - Math.floorMod(wallMillis, Math.max(1, interval.toMillis())) * 1_000_000;
        nextKey = computeDueKey();
        nextScanNanos = runtime.getNowNanos() + runtime.intervals().leaseNanos();
    }

    /** Returns the next group that is due, or null if there is none or its page is still being read. */
    @Nullable
    String pollGroupId() {
        if (dueGroupIds.isEmpty() && !isScanning && runtime.getNowNanos() >= nextScanNanos) {
            isScanning = true;
            if (requestedPassNanos != 0 || nextKey.equals(StoreKeys.GROUP_END)) {
                startPass();
            } else {
                scanHeaders(nextKey, computeDueKey());
            }
        }
        return dueGroupIds.poll();
    }

    /** Replaces the current pass by one of at most {@code duration}, and runs {@code onEnd} after its last group. */
    void requestPass(Duration duration, Runnable onEnd) {
        requestedPassNanos = Math.min(
                intervalNanos,
                Math.max(
                        TimeUnit.NANOSECONDS.convert(duration),
                        runtime.intervals().leaseNanos()));
        onRequestedPassEnd = onEnd;
    }

    private void startPass() {
        if (requestedPassNanos == 0 && onRequestedPassEnd != null) {
            onRequestedPassEnd.run();
            onRequestedPassEnd = null;
        }
        passNanos = requestedPassNanos == 0 ? intervalNanos : requestedPassNanos;
        requestedPassNanos = 0;
        passStartNanos = runtime.getNowNanos();
        nextKey = ByteString.EMPTY;
        // On an idle node, a group may never have had its header written.
        replicas.storeAllReplicas(() -> isScanning = false);
    }

    private void scanHeaders(ByteString startKey, ByteString dueKey) {
        ByteString endKey = Collections.max(List.of(startKey, dueKey), ByteString.unsignedLexicographicalComparator());
        runtime.queryStore(snapshot -> StoreKeys.readGroupKeys(snapshot, startKey, endKey, PAGE_GROUPS), keys -> {
            isScanning = false;
            keys.forEach(key -> dueGroupIds.add(StoreKeys.parseGroupId(key)));
            if (keys.size() == PAGE_GROUPS) {
                nextKey = StoreKeys.createSuccessorKey(keys.getLast());
            } else {
                nextKey = endKey;
                nextScanNanos = runtime.getNowNanos() + runtime.intervals().leaseNanos();
            }
        });
    }

    /** Returns the key below which every group of this pass is due. */
    private ByteString computeDueKey() {
        int[] shards = IntStream.range(0, topology.getShardMap().getShardsCount())
                .filter(shard -> topology.findVoters(shard) != null)
                .toArray();
        double progress = (double) (runtime.getNowNanos() - passStartNanos) / passNanos;
        if (progress >= 1) {
            return StoreKeys.GROUP_END;
        }
        double shardProgress = progress * shards.length;
        return shards.length == 0
                ? ByteString.EMPTY
                : StoreKeys.createHashKey(shards[(int) shardProgress], (int) (long) (shardProgress % 1 * (1L << 32)));
    }
}
