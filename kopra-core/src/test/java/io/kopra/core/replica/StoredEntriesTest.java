package io.kopra.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StoredEntriesTest implements Replica.Effector, StoreSnapshot {
    private record StoredKey(Table table, ByteString key) {}

    private final Map<StoredKey, ByteString> store = new HashMap<>();
    private final Random random = new Random(1);

    /** From position 1 on. */
    private final List<Entry> expectedLog = new ArrayList<>();

    private Replica replica = new Replica("group", 0, 0);

    @Test
    void storeHasExactlyTheRetainedEntriesAfterEachWriteBack() {
        for (int step = 0; step < 2_000; step++) {
            if (random.nextBoolean()) {
                long firstPosition = random.nextLong(replica.getCommitPosition(), replica.getLastPosition() + 1) + 1;
                acceptEntries(firstPosition, random.nextInt(4), random.nextInt(300) == 0 ? Limits.MAX_VALUE_BYTES : 8);
            }
            long commitPosition = random.nextLong(replica.getCommitPosition(), replica.getLastPosition() + 1);
            replica.applyProgress(
                    commitPosition,
                    random.nextInt(step < 1_000 ? 20 : 200) == 0 ? commitPosition - random.nextInt(6) : 0,
                    this);
            writeBackAndReload();
        }
    }

    @Test
    void logOfFormat1ContinuesInTheShardLog() {
        expectedLog.add(createEntry(8));
        store.put(
                new StoredKey(Table.ENTRIES, StoreKeys.createEntryKey(replica.getGroupKey(), 1)),
                expectedLog.getFirst().toByteString());
        replica = ReplicaCodec.decodeReplica(
                GroupHeader.newBuilder().setLastPosition(1).setCommitPosition(1).build(), "group", 0, 0);

        acceptEntries(2, 1, 8);
        writeBackAndReload();
        assertThat(store.keySet()).extracting(StoredKey::table).containsExactlyInAnyOrder(Table.ENTRIES, Table.ROWS);

        replica.applyProgress(2, 2, this);
        writeBackAndReload();
        assertThat(store).isEmpty();
    }

    private void acceptEntries(long firstPosition, int entryCount, int effectsBytes) {
        List<Entry> entries = Stream.generate(() -> createEntry(effectsBytes))
                .limit(entryCount)
                .toList();
        replica.applyAccept(
                Ballot.newBuilder()
                        .setRound(replica.getPromisedBallot().getRound() + 1)
                        .build(),
                firstPosition,
                entries);
        expectedLog.subList((int) firstPosition - 1, expectedLog.size()).clear();
        expectedLog.addAll(entries);
    }

    private Entry createEntry(int effectsBytes) {
        byte[] effects = new byte[effectsBytes];
        random.nextBytes(effects);
        return Entry.newBuilder().setEffects(ByteString.copyFrom(effects)).build();
    }

    private void writeBackAndReload() {
        List<StoreWrite> writes = new ArrayList<>();
        replica.lastSequence++;
        ReplicaCodec.storeLog(replica, writes);
        for (StoreWrite write : writes) {
            if (write instanceof StoreWrite.Put(Table table, ByteString key, ByteString value)
                    && table != Table.METADATA) {
                assertThat(table == Table.ROWS ? value.size() : 0).isLessThanOrEqualTo(Limits.MAX_VALUE_BYTES);
                store.put(new StoredKey(table, key), value);
            } else if (write instanceof StoreWrite.Delete(Table table, ByteString key)) {
                store.remove(new StoredKey(table, key));
            }
        }
        List<Entry> expectedEntries = expectedLog.subList((int) replica.getStablePosition(), expectedLog.size());
        assertThat(store).hasSameSizeAs(expectedEntries);
        assertThat(ReplicaCodec.createHeader(replica, replica.lastSequence).getSerializedSize())
                .isLessThan(160);

        replica = ReplicaCodec.loadReplica(this, "group", 0, 0);
        List<Entry> entries = replica.getStoredEntries()
                .loadEntries(
                        this,
                        replica.getGroupKey(),
                        replica.getStablePosition() + 1,
                        replica.getLastPosition(),
                        Long.MAX_VALUE);
        assertThat(entries).isEqualTo(expectedEntries);
    }

    @Override
    public @Nullable ByteString getValue(Table table, ByteString key) {
        return table == Table.HEADERS
                ? ReplicaCodec.createHeader(replica, replica.lastSequence).toByteString()
                : store.get(new StoredKey(table, key));
    }

    @Override
    public GroupRows openGroup(byte[] groupKey, ReadMode mode) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void scanRange(Table table, ByteString start, ByteString end, boolean isReverse, RowVisitor visitor) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}

    @Override
    public void applyEffects(Replica target, ByteString effects) {}

    @Override
    public void handleCommit(Replica target, Entry entry) {}
}
