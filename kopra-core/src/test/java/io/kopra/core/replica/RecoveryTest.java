package io.kopra.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.Storage;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.WalBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryTest {
    private static final String GROUP_ID = "group";
    private static final long STORED_POSITION = 7;
    private static final WalBatch PROMISE = WalBatch.newBuilder()
            .addFormat1Records(GroupRecord.newBuilder()
                    .setGroupId(GROUP_ID)
                    .setPromisedBallot(Ballot.newBuilder().setRound(1)))
            .build();

    @Test
    void readsEachHeaderOnce() {
        OneGroupStorage storage = new OneGroupStorage(PROMISE, PROMISE);

        assertThat(recoverCommitPositions(storage)).containsExactly(STORED_POSITION);
        assertThat(storage.headerReadCount).isEqualTo(1);
    }

    @Test
    void ignoresAPrefetchedHeaderOfAShardThatTheReplayHasDeleted() {
        WalBatch drop = WalBatch.newBuilder().addDroppedShards(0).build();

        assertThat(recoverCommitPositions(new OneGroupStorage(PROMISE, drop, PROMISE)))
                .containsExactly(0L);
    }

    private static List<Long> recoverCommitPositions(Storage storage) {
        return Recovery.recoverState(storage, NodeSettings.Capacity.computeForHeap(1 << 20)).dirtyReplicas().stream()
                .map(Replica::getCommitPosition)
                .toList();
    }

    /** Stores one header in one shard, and prefetches every batch before it replays the first. */
    private static final class OneGroupStorage implements Storage, StoreSnapshot {
        private final List<WalBatch> batches;
        private ByteString header = GroupHeader.newBuilder()
                .setLastPosition(STORED_POSITION)
                .setCommitPosition(STORED_POSITION)
                .setStablePosition(STORED_POSITION)
                .build()
                .toByteString();
        private int headerReadCount;

        OneGroupStorage(WalBatch... batches) {
            this.batches = List.of(batches);
        }

        @Override
        public long replayWal(BatchReplayer replayer) {
            batches.forEach(replayer::prefetchBatch);
            long sequence = 0;
            for (WalBatch batch : batches) {
                if (replayer.replayBatch(++sequence, batch).stream()
                        .anyMatch(StoreWrite.DeleteRange.class::isInstance)) {
                    header = null;
                }
            }
            return sequence;
        }

        @Override
        public ByteString getValue(Table table, ByteString key) {
            if (table == Table.HEADERS) {
                headerReadCount++;
                return header;
            }
            return key.equals(StoreKeys.NODE_RECORD)
                    ? NodeRecord.newBuilder().setShardCount(1).build().toByteString()
                    : null;
        }

        @Override
        public GroupRows openGroup(byte[] groupKey, ReadMode mode) {
            throw new AssertionError("Recovery reads no rows");
        }

        @Override
        public void scanRange(Table table, ByteString start, ByteString end, boolean isReverse, RowVisitor visitor) {}

        @Override
        public StoreSnapshot acquireSnapshot() {
            return this;
        }

        @Override
        public void submitBatch(StorageBatch batch, Runnable onSynced, Runnable onWritten) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isDiskFull() {
            return false;
        }

        @Override
        public void close() {}
    }
}
