package io.kopra.storage.groupstore;

import com.google.common.hash.PrimitiveSink;
import io.kopra.core.environment.CacheMissException;
import io.kopra.core.environment.GroupRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one group of a {@link GroupSnapshot}: its rows in the memtables, over its root, which is found when it is needed. */
final class GroupReader implements GroupRows {
    private final GroupSnapshot snapshot;
    private final PageReader reader;
    private final GroupKey group;
    private final Access access;
    private final ReadGate gate;

    /** Newest first. */
    private final List<MemtableRows> layers;

    private @Nullable GroupRoot root;

    /** Closing the reader exits {@code gate}. */
    GroupReader(GroupSnapshot snapshot, PageReader reader, GroupKey group, Access access, ReadGate gate) {
        this.snapshot = snapshot;
        this.reader = switch (access) {
            case CACHE_ONLY -> reader;
            case BLOCKING -> reader.copyReader();
            case UNCACHED -> snapshot.takeScanReader();
        };
        this.group = group;
        this.access = access;
        this.gate = gate;
        this.layers = snapshot.listGroupLayers(group);
    }

    @Override
    public void readValue(byte[] key, ValueSink sink) {
        gate.recordProgress();
        for (int index = 0; index < layers.size(); index++) {
            MemtableRows rows = layers.get(index);
            int value = rows.findValue(key);
            if (value != 0) {
                int valueBytes = ValueRef.getValueBytes(rows.buffer, value);
                if (valueBytes != RowCursor.TOMBSTONE) {
                    sink.acceptValue(rows.buffer, ValueRef.getValueOffset(rows.buffer, value), valueBytes);
                }
                return;
            }
            if (rows.findDeletedRange(key) != null) {
                return;
            }
        }
        reader.readValue(getRoot(), key, access, sink);
    }

    @Override
    public void prefetchValues(List<byte[]> keys) {
        if (access != Access.BLOCKING || keys.size() < 2) {
            return;
        }
        ValuePrefetcher prefetcher = new ValuePrefetcher(reader, getRoot());
        for (byte[] key : keys) {
            if (!isInMemtable(key)) {
                prefetcher.addKey(key);
            }
        }
        while (prefetcher.readNextPages()) {
            gate.recordProgress();
        }
    }

    private boolean isInMemtable(byte[] key) {
        for (MemtableRows rows : layers) {
            if (rows.findValue(key) != 0 || rows.findDeletedRange(key) != null) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void scanRows(byte[] start, byte[] end, boolean isReverse, RowSink sink) {
        KeyRange range = new KeyRange(start, end);
        byte[] exitBound = range.getExitBound(isReverse);
        GroupScan scan = new GroupScan(reader, access, layers, getRoot(), isReverse, exitBound);
        try (MergeCursor cursor = scan.openCursor()) {
            cursor.seekKey(range.getEntryBound(isReverse));
            while (cursor.isBefore(exitBound)
                    && (cursor.isPointer ? scan.passSeparatedRow(cursor, sink) : cursor.passRow(sink))) {
                if (access == Access.CACHE_ONLY && cursor.skippedCount > RowCursor.FREE_SKIP_COUNT) {
                    throw CacheMissException.INSTANCE;
                }
                gate.recordProgress();
                cursor.advanceRow();
            }
            snapshot.addSkippedKeys(cursor);
        }
    }

    @Override
    public void describeVersion(byte[] start, byte[] end, PrimitiveSink sink) {
        new RangeVersion(reader, new KeyRange(start, end), sink).describeRows(layers, getRoot());
    }

    private GroupRoot getRoot() {
        if (root == null) {
            root = snapshot.readRoot(group, access);
            // The event loop has prefetched the pages together with those of its other requests.
            if (access != Access.CACHE_ONLY) {
                reader.prefetchPages(root);
            }
        }
        return root;
    }

    @Override
    public void close() {
        gate.exitGate();
        if (access == Access.UNCACHED) {
            snapshot.returnScanReader(reader);
        }
    }
}
