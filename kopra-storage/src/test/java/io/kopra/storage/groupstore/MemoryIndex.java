package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot.RowVisitor;
import io.kopra.storage.DiskFullException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;

/** An index of sorted maps, with injected failures. A crash keeps a random prefix of the unflushed batches. */
final class MemoryIndex implements IndexStore {
    private record Version(Map<IndexTable, NavigableMap<ByteString, ByteString>> tables, StoreProgress progress)
            implements View {
        @Override
        public ByteString getValue(IndexTable table, byte[] key) {
            return tables.get(table).get(ByteString.copyFrom(key));
        }

        @Override
        public void scanRange(IndexTable table, KeyRange range, boolean isReverse, RowVisitor visitor) {
            NavigableMap<ByteString, ByteString> rows = selectRange(tables.get(table), range);
            for (Map.Entry<ByteString, ByteString> row : (isReverse ? rows.descendingMap() : rows).entrySet()) {
                if (!visitor.visitRow(row.getKey(), row.getValue())) {
                    return;
                }
            }
        }

        @Override
        public void close() {}
    }

    /** The flushed version, then each later one. */
    private List<Version> versions = new ArrayList<>(
            List.of(new Version(StoreModel.copyTables(IndexTable.class, Map.of()), StoreProgress.EMPTY)));

    boolean refusesCommits;
    boolean refusesFlushes;

    void discardUnflushedBatches(SplittableRandom random) {
        versions = new ArrayList<>(List.of(versions.get(random.nextInt(versions.size()))));
    }

    @Override
    public Batch startBatch() {
        Map<IndexTable, NavigableMap<ByteString, ByteString>> tables =
                StoreModel.copyTables(IndexTable.class, versions.getLast().tables);
        return new Batch() {
            @Override
            public void writeValue(IndexTable table, byte[] key, byte[] value) {
                tables.get(table)
                        .compute(ByteString.copyFrom(key), (_, _) -> value == null ? null : ByteString.copyFrom(value));
            }

            @Override
            public void deleteRange(IndexTable table, KeyRange range) {
                selectRange(tables.get(table), range).clear();
            }

            @Override
            public void commitBatch(StoreProgress progress) throws DiskFullException {
                if (refusesCommits) {
                    throw new DiskFullException("Injected full disk");
                }
                versions.add(new Version(tables, progress));
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public boolean flushBatches() {
        if (!refusesFlushes) {
            versions = new ArrayList<>(List.of(versions.getLast()));
        }
        return !refusesFlushes;
    }

    @Override
    public StoreProgress readProgress() {
        return versions.getLast().progress;
    }

    @Override
    public View openView() {
        return versions.getLast();
    }

    @Override
    public void close() {}

    private static NavigableMap<ByteString, ByteString> selectRange(
            NavigableMap<ByteString, ByteString> rows, KeyRange range) {
        return StoreModel.selectRange(rows, ByteString.copyFrom(range.start()), ByteString.copyFrom(range.end()));
    }
}
