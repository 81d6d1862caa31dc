package io.kopra.core.membership.copy;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;

/** Keeps {@link EventCounts.Event#EMPTIED_GROUPS} across restarts, because it tells the operator to restore groups. */
final class EmptiedGroups {
    private EmptiedGroups() {}

    /** Blocks. */
    static void loadCount(NodeRuntime runtime) {
        try (StoreSnapshot snapshot = runtime.environment().storage().acquireSnapshot()) {
            ByteString stored = snapshot.getValue(Table.METADATA, StoreKeys.EMPTIED_GROUP_COUNT);
            if (stored != null) {
                runtime.events().countEvents(EventCounts.Event.EMPTIED_GROUPS, StoreKeys.parseTrailingLong(stored));
            }
        }
    }

    /** The count is durable with the open batch, which must also get the record that empties the group. */
    static void countGroup(NodeRuntime runtime, BatchWriter batches) {
        runtime.countEvent(EventCounts.Event.EMPTIED_GROUPS);
        if (runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            batches.saveMetadata(
                    StoreKeys.EMPTIED_GROUP_COUNT,
                    StoreKeys.encodeLong(runtime.events().getCount(EventCounts.Event.EMPTIED_GROUPS)));
        }
    }
}
