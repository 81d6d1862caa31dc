package io.kopra.core.cluster;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.Frame;
import io.kopra.core.wire.MapDeltas;
import io.kopra.core.wire.MapEncoding;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Attaches this node's shard map to frames, as a delta from a map that it has just replaced (journal/map-distribution.md).
 * The bases expire, so a node that cannot apply a delta soon gets the whole map.
 */
final class RecentMaps {
    private static final int MAX_BASE_COUNT = 8;

    private record Base(ShardMap shardMap, long replacedNanos) {}

    private final NavigableMap<Long, Base> basesByVersion = new TreeMap<>();

    /** Version 0 has the whole map. */
    private final Map<Long, ByteString> encodingsByBaseVersion = new HashMap<>();

    private ShardMap current;

    RecentMaps(ShardMap current) {
        this.current = current;
    }

    void addMap(ShardMap next, long nowNanos) {
        if (next.getVersion() > current.getVersion()) {
            basesByVersion.put(current.getVersion(), new Base(current, nowNanos));
        }
        if (basesByVersion.size() > MAX_BASE_COUNT) {
            basesByVersion.pollFirstEntry();
        }
        encodingsByBaseVersion.clear();
        current = next;
    }

    void removeBasesReplacedBefore(long minNanos) {
        basesByVersion.values().removeIf(base -> base.replacedNanos() < minNanos);
    }

    boolean hasBase(long branchId, long version) {
        Base base = basesByVersion.get(version);
        return base != null && base.shardMap().getBranchId() == branchId;
    }

    /** Attaches the changes since the oldest base with at least {@code minVersion}, or nothing if there is no such base. */
    void attachDelta(Frame.Builder frame, long minVersion) {
        Map.Entry<Long, Base> base = basesByVersion.ceilingEntry(minVersion);
        if (base != null) {
            frame.setShardMapBaseVersion(base.getKey())
                    .setShardMap(encodingsByBaseVersion.computeIfAbsent(
                            base.getKey(),
                            _ -> MapDeltas.computeDelta(base.getValue().shardMap(), current)
                                    .toByteString()));
        }
    }

    void attachWholeMap(Frame.Builder frame) {
        frame.setShardMap(encodingsByBaseVersion.computeIfAbsent(0L, _ -> MapEncoding.encodeMap(current)));
    }
}
