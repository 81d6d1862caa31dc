package io.kopra.testkit.simulation.cluster;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot.RowVisitor;
import io.kopra.storage.groupstore.IndexStore;
import io.kopra.storage.groupstore.IndexTable;
import io.kopra.storage.groupstore.KeyRange;
import io.kopra.storage.groupstore.StoreProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stands in for RocksDB. A crash keeps a random prefix of the batches that were not flushed. */
final class SimulatedIndex implements IndexStore {
    private record Version(Map<IndexTable, RowTree> tables, StoreProgress progress) implements View {
        @Override
        public @Nullable ByteString getValue(IndexTable table, byte[] key) {
            return getTable(tables, table).getValue(ByteString.copyFrom(key));
        }

        @Override
        public void scanRange(IndexTable table, KeyRange range, boolean isReverse, RowVisitor visitor) {
            getTable(tables, table)
                    .scanRange(
                            ByteString.copyFrom(range.start()), ByteString.copyFrom(range.end()), isReverse, visitor);
        }

        @Override
        public void close() {}
    }

    private final class SimulatedBatch implements Batch {
        private final Map<IndexTable, RowTree> tables = new HashMap<>(versions.getLast().tables);

        @Override
        public void writeValue(IndexTable table, byte[] key, byte @Nullable [] value) {
            RowTree rows = getTable(tables, table);
            tables.put(
                    table,
                    value == null
                            ? rows.deleteRow(ByteString.copyFrom(key))
                            : rows.putValue(ByteString.copyFrom(key), ByteString.copyFrom(value)));
        }

        @Override
        public void deleteRange(IndexTable table, KeyRange range) {
            tables.put(
                    table,
                    getTable(tables, table)
                            .deleteRange(ByteString.copyFrom(range.start()), ByteString.copyFrom(range.end())));
        }

        @Override
        public void commitBatch(StoreProgress progress) {
            versions.add(new Version(tables, progress));
        }

        @Override
        public void close() {}
    }

    /** The flushed version, then each later one. */
    private final List<Version> versions = new ArrayList<>(List.of(new Version(Map.of(), StoreProgress.EMPTY)));

    private boolean isStalled = true;

    /** While stalled, the index refuses to flush. */
    void setStalled(boolean isStalled) {
        this.isStalled = isStalled;
    }

    /** Returns an action that puts back the flushed version as it is now. */
    Runnable copyFlushedVersion() {
        Version flushed = versions.getFirst();
        return () -> resetToVersion(flushed);
    }

    void discardUnflushedBatches(SeededRandom random) {
        resetToVersion(random.nextBoolean() ? versions.getFirst() : random.drawElement(versions));
    }

    @Override
    public Batch startBatch() {
        return new SimulatedBatch();
    }

    @Override
    public boolean flushBatches() {
        if (!isStalled) {
            resetToVersion(versions.getLast());
        }
        return !isStalled;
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

    private void resetToVersion(Version version) {
        versions.clear();
        versions.add(version);
    }

    private static RowTree getTable(Map<IndexTable, RowTree> tables, IndexTable table) {
        return tables.getOrDefault(table, RowTree.EMPTY);
    }
}
