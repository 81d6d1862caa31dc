package io.kopra.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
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
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    @Test
    void evictsReplicasAboveTheLimitAndLoadsThemAgainWithTheirChanges() {
        int groupCount = 4 * CAPACITY.maxCachedGroups();
        List<WalBatch> batches = new ArrayList<>();
        for (int index = 0; index < 2 * groupCount; index++) {
            GroupRecord.Builder record = GroupRecord.newBuilder().setGroupId("group-" + index % groupCount);
            if (index < groupCount) {
                record.setPromisedBallot(Ballot.newBuilder().setRound(1));
            } else {
                record.addLearnedEntries(Entry.getDefaultInstance());
            }
            batches.add(WalBatch.newBuilder().addFormat1Records(record).build());
        }
        OneGroupStorage storage = new OneGroupStorage(batches.toArray(WalBatch[]::new));

        Collection<Replica> replicas = Recovery.recoverState(storage, CAPACITY).dirtyReplicas();

        assertThat(replicas.size()).isBetween(1, CAPACITY.maxCachedGroups());
        replicas.forEach(replica -> storage.writtenHeaders.put(
                replica.getGroupKey(),
                ReplicaCodec.createHeader(replica, replica.lastSequence).toByteString()));
        assertThat(storage.writtenHeaders.values()).hasSize(groupCount).allSatisfy(encodedHeader -> {
            GroupHeader header = StoredMessages.parseMessage(GroupHeader.parser(), encodedHeader);
            assertThat(header.getPromisedBallot().getRound()).isEqualTo(1);
            assertThat(header.getCommitPosition()).isEqualTo(STORED_POSITION + 1);
        });
    }

    @Test
    void usesNoPrefetchedCopyOfAnEvictedReplica() {
        WalBatch.Builder promises = PROMISE.toBuilder();
        for (int index = 0; index < CAPACITY.maxCachedGroups(); index++) {
            promises.addFormat1Records(
                    GroupRecord.newBuilder().setGroupId("group-" + index).setStablePosition(STORED_POSITION));
        }
        WalBatch learned = WalBatch.newBuilder()
                .addFormat1Records(
                        GroupRecord.newBuilder().setGroupId(GROUP_ID).addLearnedEntries(Entry.getDefaultInstance()))
                .build();
        OneGroupStorage storage = new OneGroupStorage(learned, promises.build(), learned);

        // The first batch loads the group itself. The prefetch of the second has the stored state, without that entry.
        storage.prefetchedSequence = 2;
        Replica replica =
                Iterables.getLast(Recovery.recoverState(storage, CAPACITY).dirtyReplicas());

        assertThat(replica.getGroupId()).isEqualTo(GROUP_ID);
        assertThat(replica.getCommitPosition()).isEqualTo(STORED_POSITION + 2);
    }

    @Test
    void storesLargeRetainedEntriesDuringTheReplay() {
        Entry entry = Entry.newBuilder()
                .setEffects(ByteString.copyFrom(new byte[500_000]))
                .build();
        WalBatch learned = WalBatch.newBuilder()
                .addFormat1Records(GroupRecord.newBuilder().setGroupId(GROUP_ID).addLearnedEntries(entry))
                .build();
        OneGroupStorage storage =
                new OneGroupStorage(Stream.generate(() -> learned).limit(200).toArray(WalBatch[]::new));

        Replica replica = Iterables.getOnlyElement(
                Recovery.recoverState(storage, CAPACITY).dirtyReplicas());

        long heapEntryCount = replica.getLastPosition() + 1 - replica.getFirstHeapPosition();
        assertThat(heapEntryCount * entry.getSerializedSize()).isLessThan(CAPACITY.maxBufferedBytes());
    }

    private static List<Long> recoverCommitPositions(Storage storage) {
        return Recovery.recoverState(storage, CAPACITY).dirtyReplicas().stream()
                .map(Replica::getCommitPosition)
                .toList();
    }

    /** Has one shard, in which every group starts with the same header. It prefetches all batches at once. */
    private static final class OneGroupStorage implements Storage, StoreSnapshot {
        private final List<WalBatch> batches;
        private final List<StoreWrite.Put> puts = new ArrayList<>();
        private ByteString header = GroupHeader.newBuilder()
                .setLastPosition(STORED_POSITION)
                .setCommitPosition(STORED_POSITION)
                .setStablePosition(STORED_POSITION)
                .build()
                .toByteString();
        private final Map<ByteString, ByteString> writtenHeaders = new HashMap<>();
        private int headerReadCount;

        /** The prefetching precedes the replay of this batch. */
        private int prefetchedSequence = 1;

        OneGroupStorage(WalBatch... batches) {
            this.batches = List.of(batches);
        }

        @Override
        public long replayWal(BatchReplayer replayer) {
            long sequence = 0;
            for (WalBatch batch : batches) {
                if (sequence + 1 == prefetchedSequence) {
                    batches.forEach(replayer::prefetchBatch);
                }
                for (StoreWrite write : replayer.replayBatch(++sequence, batch)) {
                    if (write instanceof StoreWrite.DeleteRange) {
                        header = null;
                    } else if (write instanceof StoreWrite.Put put) {
                        puts.add(put);
                        if (put.table() == Table.HEADERS) {
                            writtenHeaders.put(put.key(), put.value());
                        }
                    }
                }
            }
            return sequence;
        }

        @Override
        public ByteString getValue(Table table, ByteString key) {
            if (table == Table.HEADERS) {
                headerReadCount++;
                return writtenHeaders.getOrDefault(key, header);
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
