package io.kopra.core.wire;

import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Frame;
import org.jspecify.annotations.Nullable;

/** Reads the shard map that a frame carries. */
public final class AttachedMaps {
    private AttachedMaps() {}

    /** Returns null, and decodes nothing, unless {@code frame} has a map that is newer than {@code knownMap}. */
    public static @Nullable ShardMap findNewerMap(Frame frame, ShardMap knownMap) {
        return frame.hasShardMap() && frame.getShardMapVersion() > knownMap.getVersion()
                ? StoredMessages.parseMessage(ShardMap.parser(), frame.getShardMap())
                : null;
    }
}
