package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.CacheMissException;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.StoreSnapshot;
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

    GroupSnapshot(Generations generations, RootIndex roots, PageReader reader) {
        this.generations = generations;
        this.roots = roots;
        this.reader = reader;
        this.generation = generations.acquireGeneration();
        this.activeLimit = generation.active().getPublishedBytes();
    }

    @Override
    public @Nullable ByteString getRow(ByteString groupKey, ByteString key, ReadMode mode) {
        ReadGate gate = beginRead();
        try {
            GroupKey group = new GroupKey(groupKey.toByteArray());
            Access access = Access.fromMode(mode);
            List<MemtableRows> layers = new ArrayList<>(2);
            boolean isDeleted = collectGroupLayers(group, layers);
            return getLayeredValue(
                    layers,
                    key.toByteArray(),
                    keyBytes -> reader.getRow(readRoot(group, isDeleted, access), keyBytes, access));
        } finally {
            gate.exitGate();
        }
    }

    @Override
    public void scanRows(
            ByteString groupKey,
            ByteString start,
            ByteString end,
            boolean isReverse,
            ReadMode mode,
            RowVisitor visitor) {
        KeyRange range = new KeyRange(start.toByteArray(), end.toByteArray());
        byte[] exitBound = range.getExitBound(isReverse);
        ReadGate gate = beginRead();
        try {
            GroupKey group = new GroupKey(groupKey.toByteArray());
            Access access = Access.fromMode(mode);
            List<MemtableRows> layers = new ArrayList<>(2);
            GroupRoot root = readRoot(group, collectGroupLayers(group, layers), access);
            try (MergeCursor cursor = new MergeCursor(layers, isReverse)) {
                for (PageRef delta : root.deltas()) {
                    cursor.addOlderLayer(new TreeCursor(reader, access, delta, isReverse, exitBound));
                }
                if (root.tree() != null) {
                    cursor.addOlderLayer(new TreeCursor(reader, access, root.tree(), isReverse, exitBound));
                }
                cursor.seekKey(range.getEntryBound(isReverse));
                while (cursor.isBefore(exitBound) && cursor.visitRow(visitor)) {
                    if (access == Access.CACHE_ONLY && cursor.skippedCount > RowCursor.FREE_SKIP_COUNT) {
                        throw CacheMissException.INSTANCE;
                    }
                    cursor.advanceRow();
                }
                generation.active().addSkippedKeys(cursor.countSkippedKeys());
            }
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
            List<MemtableRows> layers = table == Table.HEADERS && !mayChangeHeader(new GroupKey(keyBytes))
                    ? List.of()
                    : listTableLayers(indexTable);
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
        ReadGate gate = beginRead();
        try (MergeCursor writes = new MergeCursor(listTableLayers(indexTable), isReverse)) {
            new TableScan(writes, visitor)
                    .scanRange(
                            generation.checkpoint().view(),
                            indexTable,
                            new KeyRange(start.toByteArray(), end.toByteArray()));
            generation.active().addSkippedKeys(writes.countSkippedKeys());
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

    private GroupRoot readRoot(GroupKey group, boolean isDeleted, Access access) {
        return isDeleted ? GroupRoot.EMPTY : roots.readRoot(group, generation.checkpoint(), access);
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

    /** Adds the group's lists, newest first, and returns whether the group was deleted after the checkpoint. */
    private boolean collectGroupLayers(GroupKey group, List<MemtableRows> layers) {
        Memtable frozen = generation.frozen();
        return collectGroupLayer(generation.active(), activeLimit, group, layers)
                || (frozen != null && collectGroupLayer(frozen, frozen.getPublishedBytes(), group, layers));
    }

    private static boolean collectGroupLayer(Memtable memtable, int limit, GroupKey group, List<MemtableRows> layers) {
        int head = memtable.findGroupHead(group);
        if (head != 0) {
            layers.add(memtable.getRows(head, limit));
        }
        return memtable.getTable(IndexTable.GROUPS, limit).findDeletedRange(group.bytes()) != null;
    }

    private boolean mayChangeHeader(GroupKey group) {
        Memtable frozen = generation.frozen();
        return generation.active().mayChangeHeader(group) || (frozen != null && frozen.mayChangeHeader(group));
    }

    private List<MemtableRows> listTableLayers(IndexTable table) {
        MemtableRows active = generation.active().getTable(table, activeLimit);
        Memtable frozen = generation.frozen();
        return frozen == null ? List.of(active) : List.of(active, frozen.getTable(table, frozen.getPublishedBytes()));
    }
}
