package io.kopra.storage.groupstore;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.CacheLines;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies store writes to a memtable, in windows whose cache misses overlap. */
final class MemtableWriter {
    private static final int WINDOW_WRITE_COUNT = 32;
    private static final int TYPICAL_MUTATION_COUNT = 3;

    private final Memtable memtable;
    private final MutationList mutations = new MutationList();

    MemtableWriter(Memtable memtable) {
        this.memtable = memtable;
    }

    void applyWrites(List<StoreWrite> writes) {
        Lists.partition(writes, WINDOW_WRITE_COUNT).forEach(this::applyWindow);
    }

    private void applyWindow(List<StoreWrite> writes) {
        prefetchBytes(writes);
        List<GroupKey> groups = new ArrayList<>(writes.size());
        for (StoreWrite write : writes) {
            if (write instanceof StoreWrite.ApplyEffects effects) {
                groups.add(new GroupKey(effects.keyPrefix().toByteArray()));
            } else if (write instanceof StoreWrite.Put put && put.table() == Table.HEADERS) {
                groups.add(new GroupKey(put.key().toByteArray()));
            }
        }
        memtable.prefetchGroups(groups, TYPICAL_MUTATION_COUNT);
        Iterator<GroupKey> group = groups.iterator();
        for (StoreWrite write : writes) {
            switch (write) {
                case StoreWrite.ApplyEffects effects -> applyEffects(group.next(), effects.effects());
                case StoreWrite.Put put
                when put.table() == Table.HEADERS -> memtable.writeHeader(group.next(), put.value());
                case StoreWrite.Put(Table table, ByteString key, ByteString value) -> writeValue(table, key, value);
                case StoreWrite.Delete(Table table, ByteString key) -> writeValue(table, key, null);
                case StoreWrite.DeleteRange(Table table, ByteString start, ByteString end) ->
                    deleteRange(table, start, end);
            }
        }
    }

    /** Another thread has created the writes, so none of their bytes are in this processor's cache. */
    private static void prefetchBytes(List<StoreWrite> writes) {
        int sum = 0;
        for (StoreWrite write : writes) {
            if (write instanceof StoreWrite.ApplyEffects effects) {
                sum += loadEnds(effects.keyPrefix()) + loadEnds(effects.effects());
            } else if (write instanceof StoreWrite.Put put) {
                sum += loadEnds(put.key()) + loadEnds(put.value());
            }
        }
        CacheLines.retainLoad(sum);
    }

    private static int loadEnds(ByteString bytes) {
        return bytes.isEmpty() ? 0 : bytes.byteAt(0) + bytes.byteAt(bytes.size() - 1);
    }

    private void applyEffects(GroupKey group, ByteString effects) {
        if (!effects.isEmpty()) {
            mutations.parseEffects(effects);
            memtable.writeEffects(group, effects, mutations);
        }
    }

    private void writeValue(Table table, ByteString key, @Nullable ByteString value) {
        if (table == Table.HEADERS) {
            memtable.writeHeader(new GroupKey(key.toByteArray()), value);
        } else if (table == Table.ROWS) {
            memtable.writeRow(new GroupKey(GroupKey.extractGroupKey(key).toByteArray()), copyRowKey(key), value);
        } else {
            memtable.writeValue(IndexTable.fromTable(table), key.toByteArray(), value);
        }
    }

    private void deleteRange(Table table, ByteString start, ByteString end) {
        if (table == Table.ROWS && (GroupKey.hasGroupKey(start) || GroupKey.hasGroupKey(end))) {
            memtable.deleteRows(
                    new GroupKey(GroupKey.extractSharedGroupKey(start, end).toByteArray()),
                    new KeyRange(copyRowKey(start), copyRowKey(end)));
        } else {
            memtable.deleteRange(
                    table == Table.ROWS ? IndexTable.GROUPS : IndexTable.fromTable(table),
                    new KeyRange(start.toByteArray(), end.toByteArray()));
        }
    }

    private static byte[] copyRowKey(ByteString key) {
        return key.substring(GroupKey.extractGroupKey(key).size()).toByteArray();
    }
}
