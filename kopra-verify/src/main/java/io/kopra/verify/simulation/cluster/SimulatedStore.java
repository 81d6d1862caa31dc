package io.kopra.verify.simulation.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.proto.Mutation;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.Effects;
import io.kopra.core.replica.StoreKeys;
import io.kopra.storage.rows.OrderedStore;
import io.kopra.storage.rows.StoreProgress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The ordered store of one machine. A crash keeps a random prefix of the writes that were not flushed. */
public final class SimulatedStore implements OrderedStore {
    private record Version(Map<Table, RowTree> tables, StoreProgress progress) implements StoreSnapshot {
        RowTree getTable(Table table) {
            return tables.getOrDefault(table, RowTree.EMPTY);
        }

        @Override
        public @Nullable ByteString getValue(Table table, ByteString key) {
            return getTable(table).getValue(key);
        }

        @Override
        public void scanRange(Table table, ByteString start, ByteString end, boolean isReverse, RowVisitor visitor) {
            getTable(table).scanRange(start, end, isReverse, visitor);
        }

        @Override
        public void close() {}
    }

    /** Fails a read after {@code close}, which would crash a native store. */
    private final class CheckedSnapshot implements StoreSnapshot {
        private final Version version = versions.getLast();
        private boolean isClosed;

        @Override
        public @Nullable ByteString getValue(Table table, ByteString key) {
            checkOpen();
            return version.getValue(table, key);
        }

        @Override
        public void scanRange(Table table, ByteString start, ByteString end, boolean isReverse, RowVisitor visitor) {
            checkOpen();
            version.scanRange(table, start, end, isReverse, visitor);
        }

        @Override
        public void close() {
            checkOpen();
            isClosed = true;
            openSnapshotCount--;
        }

        private void checkOpen() {
            if (isClosed) {
                throw new Violation("snapshot lifetime", "A store snapshot was used after close");
            }
        }
    }

    /** The flushed version, then each later one. */
    private final List<Version> versions = new ArrayList<>(List.of(new Version(Map.of(), StoreProgress.EMPTY)));

    private int requestedFlushIndex;
    private int openSnapshotCount;

    @Override
    public void applyWrites(List<StoreWrite> writes, StoreProgress progress) throws IOException {
        Map<Table, RowTree> tables = new EnumMap<>(Table.class);
        tables.putAll(versions.getLast().tables);
        Version version = new Version(tables, progress);
        for (StoreWrite write : writes) {
            switch (write) {
                case StoreWrite.Put(Table table, ByteString key, ByteString value) ->
                    tables.put(table, version.getTable(table).putValue(key, value));
                case StoreWrite.Delete(Table table, ByteString key) ->
                    tables.put(table, version.getTable(table).deleteRow(key));
                case StoreWrite.DeleteRange(Table table, ByteString start, ByteString end) ->
                    tables.put(table, version.getTable(table).deleteRange(start, end));
                case StoreWrite.ApplyEffects(ByteString keyPrefix, ByteString effects) ->
                    tables.put(Table.ROWS, applyEffects(version.getTable(Table.ROWS), keyPrefix, effects));
            }
        }
        versions.add(version);
    }

    @Override
    public StoreProgress readFlushedProgress() {
        return versions.getFirst().progress;
    }

    @Override
    public boolean requestFlush() {
        requestedFlushIndex = versions.size() - 1;
        return true;
    }

    @Override
    public StoreSnapshot acquireSnapshot() {
        openSnapshotCount++;
        return new CheckedSnapshot();
    }

    /** Returns the number of snapshots that the running process has not closed. */
    public int getOpenSnapshotCount() {
        return openSnapshotCount;
    }

    /** Changes a row behind the node's back, as a bug or a memory error would. */
    public void putRow(ByteString key, ByteString value) {
        Version latest = versions.getLast();
        Map<Table, RowTree> tables = new HashMap<>(latest.tables);
        tables.put(Table.ROWS, latest.getTable(Table.ROWS).putValue(key, value));
        versions.add(new Version(tables, latest.progress));
    }

    /** Returns whether any header, row or entry of {@code shard} is stored. */
    public boolean containsShard(int shard) {
        boolean[] isFound = {false};
        for (Table table : List.of(Table.HEADERS, Table.ROWS, Table.ENTRIES)) {
            versions.getLast()
                    .scanRange(
                            table,
                            StoreKeys.createShardKey(shard),
                            StoreKeys.createShardKey(shard + 1),
                            false,
                            (_, _) -> {
                                isFound[0] = true;
                                return false;
                            });
        }
        return isFound[0];
    }

    /** Returns an action that puts back the flushed version as it is now. */
    Runnable copyFlushedVersion() {
        Version flushed = versions.getFirst();
        return () -> {
            versions.clear();
            versions.add(flushed);
            requestedFlushIndex = 0;
        };
    }

    void completeRequestedFlush() {
        versions.subList(0, requestedFlushIndex).clear();
        requestedFlushIndex = 0;
    }

    void discardUnflushedWrites(SeededRandom random) {
        Version survivor = random.nextBoolean() ? versions.getFirst() : random.drawElement(versions);
        versions.clear();
        versions.add(survivor);
        requestedFlushIndex = 0;
        openSnapshotCount = 0;
    }

    private static RowTree applyEffects(RowTree initialRows, ByteString keyPrefix, ByteString effects)
            throws InvalidProtocolBufferException {
        RowTree rows = initialRows;
        for (Mutation mutation : Effects.parseFrom(effects).getMutationsList()) {
            rows = switch (mutation.getKindCase()) {
                case PUT ->
                    rows.putValue(
                            keyPrefix.concat(mutation.getPut().getKey()),
                            mutation.getPut().getValue());
                case DELETE -> rows.deleteRow(keyPrefix.concat(mutation.getDelete()));
                case DELETE_RANGE ->
                    rows.deleteRange(
                            keyPrefix.concat(mutation.getDeleteRange().getStart()),
                            keyPrefix.concat(mutation.getDeleteRange().getEnd()));
                case KIND_NOT_SET -> throw new Violation("effects format", "A mutation has no kind");
            };
        }
        return rows;
    }
}
