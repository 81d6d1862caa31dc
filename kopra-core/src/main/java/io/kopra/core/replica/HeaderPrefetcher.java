package io.kopra.core.replica;

import io.kopra.api.Shards;
import io.kopra.core.environment.Storage;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.WalBatch;

/** Reads the stored headers that the replay of a batch will need. It has no state, so any thread may use it. */
record HeaderPrefetcher(Storage storage, int shardCount) {
    void readHeaders(WalBatch batch) {
        try (StoreSnapshot snapshot = storage.acquireSnapshot()) {
            for (GroupRecord record : batch.getGroupRecordsList()) {
                // Any other record usually follows one of these closely.
                if (record.hasAccepted() || record.hasPromisedBallot() || record.hasMark()) {
                    int shard = Shards.computeShard(record.getGroupId(), shardCount);
                    snapshot.getValue(Table.HEADERS, StoreKeys.createGroupKey(shard, record.getGroupId()));
                }
            }
        }
    }
}
