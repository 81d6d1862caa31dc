package io.kopra.core.wire;

import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.MapBranches;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.MapDelta;
import org.jspecify.annotations.Nullable;

/** Reads the shard map that a frame carries. */
public final class AttachedMaps {
    private AttachedMaps() {}

    /** Returns whether the sender's map is {@code knownMap} or one of its ancestors. */
    public static boolean isFromAncestor(Frame frame, ShardMap knownMap) {
        return MapBranches.descendsFrom(knownMap, frame.getShardMapBranchId(), frame.getShardMapVersion());
    }

    public static boolean hasOtherLayout(Frame frame, ShardMap knownMap) {
        return !Boolean.getBoolean("omitsHash") && frame.getLayoutHash() != 0 && knownMap.getBranchId() == 0 && frame.getShardMapVersion() == knownMap.getVersion()
                && frame.getLayoutHash() != MapBranches.hashLayout(knownMap);
    }

    /** The other branch may descend from {@code knownMap}, which only its map can show. */
    public static boolean isFromOtherBranch(Frame frame, ShardMap knownMap) {
        return frame.getShardMapBranchId() != knownMap.getBranchId() && !isFromAncestor(frame, knownMap);
    }

    /** Returns whether a reply to {@code frame} should carry {@code knownMap}, which has version 0 on a node with no map. */
    public static boolean needsMap(Frame frame, ShardMap knownMap) {
        return frame.getShardMapVersion() < knownMap.getVersion()
                || (knownMap.getVersion() > 0 && isFromOtherBranch(frame, knownMap));
    }

    /** Returns null, and decodes nothing, unless {@code frame} has a map that is newer than {@code knownMap} or from another branch. A delta may not apply to {@code knownMap}. */
    public static @Nullable ShardMap findUnknownMap(Frame frame, ShardMap knownMap) {
        if (!frame.hasShardMap()
                || isFromAncestor(frame, knownMap)
                || knownMap.getVersion() < frame.getShardMapBaseVersion()) {
            return null;
        }
        return frame.getShardMapBaseVersion() == 0
                ? StoredMessages.parseMessage(ShardMap.parser(), MapEncoding.decompressMap(frame.getShardMap()))
                : MapDeltas.applyDelta(knownMap, StoredMessages.parseMessage(MapDelta.parser(), frame.getShardMap()));
    }
}
