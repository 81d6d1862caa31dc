package io.kopra.core.membership.startup;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.FallbackState;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Objects;

/** This node's stored vote in a fallback for the shard map. */
public final class FallbackStates {
    private FallbackStates() {}

    /** Returns the default instance unless the vote is for the system shard's epoch in {@code shardMap}. Blocks. */
    public static FallbackState loadState(NodeRuntime runtime, ShardMap shardMap) {
        try (StoreSnapshot snapshot = runtime.environment().storage().acquireSnapshot()) {
            ByteString stored = snapshot.getValue(Table.METADATA, StoreKeys.MAP_FALLBACK);
            FallbackState state = StoredMessages.parseMessage(
                    FallbackState.parser(), Objects.requireNonNullElse(stored, ByteString.EMPTY));
            return state.getEpoch() == ShardRecords.getSystemShard(shardMap).getEpoch()
                    ? state
                    : FallbackState.getDefaultInstance();
        }
    }
}
