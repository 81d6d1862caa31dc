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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void trimOfALongLogTakesOneWriteForEachRun() {
        for (int run = 0; run < 3; run++) {
            acceptEntries(replica.getLastPosition() + 1, 5_000, 8);
            replica.applyProgress(replica.getLastPosition(), 0, this);
            writeBackAndReload();
        }

        replica.applyProgress(15_000, 14_000, this);

        assertThat(writeBackAndReload()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\0", "\0\0", "\0\0\0\0\0\0\0\5x", "\0x"})
    void trimKeepsTheEntriesOfAGroupWithALongerId(String idSuffix) {
        ByteString otherKey = StoreKeys.createGroupKey(0, "group" + idSuffix);
        StoreWrite.Put otherPut = (StoreWrite.Put) StoredEntries.NO_RUNS
                .appendRun("group" + idSuffix, 70_000, List.of(createEntry(8)), 1)
                .createPut(otherKey, 70_000, createEntry(8));
        acceptEntries(1, 1_000, 8);
        writeBackAndReload();

        replica.applyProgress(1_000, 1_000, this);

        assertThat(writeBackAndReload())
                .filteredOn(StoreWrite.DeleteRange.class::isInstance)
                .singleElement()
                .matches(range ->
                        !containsKey((StoreWrite.DeleteRange) range, new StoredKey(otherPut.table(), otherPut.key())));
    }

    private static boolean containsKey(StoreWrite.DeleteRange range, StoredKey stored) {
        Comparator<ByteString> keyOrder = ByteString.unsignedLexicographicalComparator();
        return stored.table() == range.table()
                && keyOrder.compare(stored.key(), range.start()) >= 0
                && keyOrder.compare(stored.key(), range.end()) < 0;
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

    private List<StoreWrite> writeBackAndReload() {
        List<StoreWrite> writes = new ArrayList<>();
        replica.lastSequence++;
        ReplicaCodec.storeLog(replica, InterleavedRuns.NONE, writes);
        for (StoreWrite write : writes) {
            if (write instanceof StoreWrite.Put(Table table, ByteString key, ByteString value)
                    && table != Table.METADATA) {
                assertThat(table == Table.ROWS ? value.size() : 0).isLessThanOrEqualTo(Limits.MAX_VALUE_BYTES);
                store.put(new StoredKey(table, key), value);
            } else if (write instanceof StoreWrite.Delete(Table table, ByteString key)) {
                store.remove(new StoredKey(table, key));
            } else if (write instanceof StoreWrite.DeleteRange range) {
                store.keySet().removeIf(stored -> containsKey(range, stored));
            }
        }
        List<Entry> expectedEntries = expectedLog.subList((int) replica.getStablePosition(), expectedLog.size());
        assertThat(store).hasSameSizeAs(expectedEntries);
        assertThat(ReplicaCodec.createHeader(replica, replica.lastSequence).getSerializedSize())
                .isLessThan(160);

        replica = ReplicaCodec.loadWithoutTail(this, "group", 0, 0);
        ReplicaCodec.loadTail(this, replica);
        List<Entry> entries = replica.getStoredEntries()
                .loadEntries(
                        this,
                        replica.getGroupKey(),
                        replica.getStablePosition() + 1,
                        replica.getLastPosition(),
                        Long.MAX_VALUE);
        assertThat(entries).isEqualTo(expectedEntries);
        return writes;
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
