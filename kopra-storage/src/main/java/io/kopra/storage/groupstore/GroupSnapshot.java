package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreSnapshot.RowVisitor;
import io.kopra.core.environment.Table;
import io.kopra.core.model.InvariantViolationError;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the memtables of one {@link Generation}, as they were at one moment, over its checkpoint. */
final class GroupSnapshot implements StoreSnapshot {
    private final Generations generations;
    private final RootIndex roots;
    private final PageReader reader;
    private final Generation generation;
    private final int activeLimit;
    private volatile boolean isClosed;
    /** A background scan opens its group again for each page of rows, and continues with what it has read ahead. */
    private @Nullable PageReader idleScanReader;

    GroupSnapshot(Generations generations, RootIndex roots, PageReader reader) {
        this.generations = generations;
        this.roots = roots;
        this.reader = reader;
        this.generation = generations.acquireGeneration();
        this.activeLimit = generation.active().getPublishedBytes();
    }

    @Override
    public GroupRows openGroup(byte[] groupKey, ReadMode mode) {
        GroupKey group = new GroupKey(groupKey);
        ReadGate gate = beginRead();
        try {
            roots.prefetchBucket(group);
            return new GroupReader(this, reader, group, Access.fromMode(mode), gate);
        } catch (RuntimeException | Error e) {
            gate.exitGate();
            throw e;
        }
    }

    /** Each stage loads what the next one needs to compute its addresses. */
    @Override
    public void prefetchGroups(List<byte[]> groupKeys) {
        List<GroupKey> groups = new ArrayList<>(groupKeys.size());
        for (byte[] groupKey : groupKeys) {
            groups.add(new GroupKey(groupKey));
        }
        ReadGate gate = beginRead();
        try {
            generation.active().prefetchGroups(groups, 1);
            if (generation.frozen() != null) {
                generation.frozen().prefetchGroups(groups, 1);
            }
            roots.prefetchRoots(groups);
            roots.prefetchPages(groups);
        } finally {
            gate.exitGate();
        }
    }

    @Override
    public @Nullable ByteString getValue(Table table, ByteString key) {
        if (table == Table.ROWS) {
            ByteString groupKey = GroupKey.extractGroupKey(key);
            return getRow(groupKey, key.substring(groupKey.size()), ReadMode.BLOCKING);
        }
        IndexTable indexTable = IndexTable.fromTable(table);
        ReadGate gate = beginRead();
        try {
            byte[] keyBytes = key.toByteArray();
            List<MemtableRows> layers = listTableLayers(indexTable);
            return getLayeredValue(
                    layers, keyBytes, _ -> generation.checkpoint().view().getValue(indexTable, keyBytes));
        } finally {
            gate.exitGate();
        }
    }

    @Override
    public void scanRange(Table table, ByteString start, ByteString end, boolean isReverse, RowVisitor visitor) {
        if (table == Table.ROWS) {
            ByteString groupKey = GroupKey.extractSharedGroupKey(start, end);
            scanRows(
                    groupKey,
                    start.substring(groupKey.size()),
                    end.substring(groupKey.size()),
                    isReverse,
                    ReadMode.BLOCKING,
                    (key, value) -> visitor.visitRow(groupKey.concat(key), value));
            return;
        }
        IndexTable indexTable = IndexTable.fromTable(table);
        KeyRange range = new KeyRange(start.toByteArray(), end.toByteArray());
        ReadGate gate = beginRead();
        try (MergeCursor writes = new MergeCursor(
                listTableLayers(indexTable).stream()
                        .map(rows -> rows.limitToRange(range))
                        .toList(),
                isReverse)) {
            new TableScan(writes, visitor).scanRange(generation.checkpoint().view(), indexTable, range);
            addSkippedKeys(writes);
        } finally {
            gate.exitGate();
        }
    }

    @Override
    public void close() {
        if (isClosed) {
            throw new InvariantViolationError("A snapshot was closed more often than it was acquired");
        }
        isClosed = true;
        generation.referenceCount().decrementAndGet();
    }

    private ReadGate beginRead() {
        ReadGate gate = generations.beginRead();
        if (isClosed) {
            gate.exitGate();
            throw new InvariantViolationError("Read from a closed snapshot");
        }
        return gate;
    }

    synchronized PageReader takeScanReader() {
        PageReader idle = idleScanReader;
        idleScanReader = null;
        return idle == null ? reader.copyReader() : idle;
    }

    synchronized void returnScanReader(PageReader scanReader) {
        scanReader.trimReadAhead();
        idleScanReader = scanReader;
    }

    void addSkippedKeys(MergeCursor cursor) {
        generation.active().addSkippedKeys(cursor.countSkippedKeys());
    }

    GroupRoot readRoot(GroupKey group, Access access) {
        Memtable frozen = generation.frozen();
        return generation.active().isGroupDeleted(group, activeLimit)
                        || (frozen != null && frozen.isGroupDeleted(group, frozen.getPublishedBytes()))
                ? GroupRoot.EMPTY
                : roots.readRoot(group, generation.checkpoint(), access);
    }

    private static @Nullable ByteString getLayeredValue(
            List<MemtableRows> layers, byte[] key, Function<byte[], @Nullable ByteString> checkpointReader) {
        for (MemtableRows rows : layers) {
            int value = rows.findValue(key);
            if (value != 0) {
                return rows.copyValue(value);
            }
            if (rows.findDeletedRange(key) != null) {
                return null;
            }
        }
        return checkpointReader.apply(key);
    }

    /** Returns the group's rows in the memtables, newest first. */
    List<MemtableRows> listGroupLayers(GroupKey group) {
        Memtable frozen = generation.frozen();
        MemtableRows activeRows = generation.active().findRows(group, activeLimit);
        MemtableRows frozenRows = frozen == null || generation.active().isGroupDeleted(group, activeLimit)
                ? null
                : frozen.findRows(group, frozen.getPublishedBytes());
        if (frozenRows == null) {
            return activeRows == null ? List.of() : List.of(activeRows);
        }
        return activeRows == null ? List.of(frozenRows) : List.of(activeRows, frozenRows);
    }

    private List<MemtableRows> listTableLayers(IndexTable table) {
        MemtableRows active = generation.active().getTable(table, activeLimit);
        Memtable frozen = generation.frozen();
        return frozen == null ? List.of(active) : List.of(active, frozen.getTable(table, frozen.getPublishedBytes()));
    }
}
