package io.kopra.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.GroupHeader;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The store has logs as release 0.2.0 wrote them: in the shard log, whatever the group's id. */
class InterleavedRunsTest implements StoreSnapshot {
    private static final int ENTRY_COUNT = 1_000;
    private static final long SEQUENCE = 5;

    private final Map<Table, NavigableMap<ByteString, ByteString>> tables = new EnumMap<>(Table.class);

    @ParameterizedTest
    @EnumSource(names = {"BEHIND", "TAIL", "RETAINED"})
    void trimKeepsTheEntriesOfTheLongerId(WorkKind kind) {
        storeLog("group", SEQUENCE, WorkKind.RETAINED);
        List<ByteString> expectedKeys = storeLog("group\0", SEQUENCE, kind);

        trimLog("group");

        assertThat(getTable(Table.ROWS).keySet()).containsExactlyElementsOf(expectedKeys);
    }

    @Test
    void trimKeepsTheEntriesOfTheShorterId() {
        List<ByteString> expectedKeys = storeLog("group", SEQUENCE, WorkKind.RETAINED);
        storeLog("group\0", SEQUENCE, WorkKind.RETAINED);

        trimLog("group\0");

        assertThat(getTable(Table.ROWS).keySet()).containsExactlyElementsOf(expectedKeys);
    }

    @Test
    void runOfAnotherBatchIsDeletedAsOneRange() {
        storeLog("group", SEQUENCE + 1, WorkKind.RETAINED);
        List<ByteString> expectedKeys = storeLog("group\0", SEQUENCE, WorkKind.RETAINED);

        assertThat(trimLog("group")).hasSize(1);
        assertThat(getTable(Table.ROWS).keySet()).containsExactlyElementsOf(expectedKeys);
    }

    /** Returns the keys of the entries. */
    private List<ByteString> storeLog(String groupId, long sequence, WorkKind kind) {
        ByteString groupKey = StoreKeys.createGroupKey(0, groupId);
        GroupHeader header = GroupHeader.newBuilder()
                .setSequence(sequence)
                .setLastPosition(ENTRY_COUNT)
                .setCommitPosition(ENTRY_COUNT)
                .addEntryRuns(ENTRY_COUNT - 1)
                .addEntryRuns(0)
                .build();
        getTable(Table.HEADERS).put(groupKey, header.toByteString());
        getTable(Table.METADATA).put(StoreKeys.createWorkKey(kind, groupKey), ByteString.EMPTY);
        List<ByteString> keys = LongStream.rangeClosed(1, ENTRY_COUNT)
                .mapToObj(position -> StoreKeys.createShardLogKey(groupKey, sequence, position))
                .toList();
        keys.forEach(key -> getTable(Table.ROWS).put(key, ByteString.EMPTY));
        return keys;
    }

    private List<StoreWrite> trimLog(String groupId) {
        ByteString groupKey = StoreKeys.createGroupKey(0, groupId);
        List<StoreWrite> writes = new ArrayList<>();
        StoredEntries.fromHeader(ReplicaCodec.loadHeader(this, groupKey))
                .addDeletes(groupKey, 0, ENTRY_COUNT, InterleavedRuns.loadRuns(this), writes);
        for (StoreWrite write : writes) {
            if (write instanceof StoreWrite.Delete(Table table, ByteString key)) {
                getTable(table).remove(key);
            } else if (write instanceof StoreWrite.DeleteRange range) {
                getTable(range.table()).subMap(range.start(), range.end()).clear();
            }
        }
        return writes;
    }

    private NavigableMap<ByteString, ByteString> getTable(Table table) {
        return tables.computeIfAbsent(table, _ -> new TreeMap<>(ByteString.unsignedLexicographicalComparator()));
    }

    @Override
    public @Nullable ByteString getValue(Table table, ByteString key) {
        return getTable(table).get(key);
    }

    @Override
    public void scanRange(Table table, ByteString start, ByteString end, boolean isReverse, RowVisitor visitor) {
        getTable(table).subMap(start, end).forEach(visitor::visitRow);
    }

    @Override
    public GroupRows openGroup(byte[] groupKey, ReadMode mode) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
