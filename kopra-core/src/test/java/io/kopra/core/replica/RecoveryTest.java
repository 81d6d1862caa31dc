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
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.WalBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecoveryTest {
    private static final String GROUP_ID = "group";
    private static final long STORED_POSITION = 7;
    private static final NodeSettings.Capacity CAPACITY = NodeSettings.Capacity.computeForHeap(1 << 20);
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

    @Test
    void storesALongRetainedLogDuringTheReplay() {
        WalBatch learned = WalBatch.newBuilder()
                .addFormat1Records(GroupRecord.newBuilder()
                        .setGroupId(GROUP_ID)
                        .addAllLearnedEntries(Collections.nCopies(1_000, Entry.getDefaultInstance())))
                .build();
        OneGroupStorage storage =
                new OneGroupStorage(Stream.generate(() -> learned).limit(200).toArray(WalBatch[]::new));

        Replica replica = Recovery.recoverState(storage, CAPACITY)
                .dirtyReplicas()
                .iterator()
                .next();

        long heapEntryCount = replica.getLastPosition() + 1 - replica.getFirstHeapPosition();
        assertThat(heapEntryCount * BatchWriter.ENTRY_OVERHEAD_BYTES).isLessThan(CAPACITY.maxBufferedBytes());
        assertThat(storage.puts).filteredOn(put -> put.table() == Table.ROWS).hasSize((int) (200_000 - heapEntryCount));
    }

    @Test
    void storesAPromiseWithoutLoadingTheTail() {
        OneGroupStorage storage = new OneGroupStorage(PROMISE);
        storage.header = GroupHeader.newBuilder()
                .setLastPosition(STORED_POSITION)
                .build()
                .toByteString();

        // The storage has no entry, so a load of the tail would throw.
        assertThat(recoverCommitPositions(storage)).isEmpty();

        GroupHeader header = StoredMessages.parseMessage(
                GroupHeader.parser(), storage.puts.getLast().value());
        assertThat(header.getPromisedBallot().getRound()).isEqualTo(1);
        assertThat(header.getLastPosition()).isEqualTo(STORED_POSITION);
    }

    private static List<Long> recoverCommitPositions(Storage storage) {
        return Recovery.recoverState(storage, CAPACITY).dirtyReplicas().stream()
                .map(Replica::getCommitPosition)
                .toList();
    }

    /** Stores one header in one shard, and prefetches every batch before it replays the first. */
    private static final class OneGroupStorage implements Storage, StoreSnapshot {
        private final List<WalBatch> batches;
        private final List<StoreWrite.Put> puts = new ArrayList<>();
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
                for (StoreWrite write : replayer.replayBatch(++sequence, batch)) {
                    if (write instanceof StoreWrite.DeleteRange) {
                        header = null;
                    } else if (write instanceof StoreWrite.Put put) {
                        puts.add(put);
                    }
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
