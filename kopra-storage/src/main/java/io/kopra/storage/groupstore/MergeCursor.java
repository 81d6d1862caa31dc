package io.kopra.storage.groupstore;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges layers. For each key it yields the row or tombstone of the newest layer, unless a newer range delete hides it. */
final class MergeCursor extends RowCursor {
    private static final int MAX_MEMTABLE_COUNT = 2;

    private final RowCursor[] layers = new RowCursor[MAX_MEMTABLE_COUNT + GroupRoot.MAX_DELTA_COUNT + 1];
    private final List<MemtableRows> memtables;
    private int layerCount;

    /** One bit for each layer that is at the current key. */
    private int currentLayers;

    /** The first of the other layers. Most rows follow one of their own layer, and are compared only with this. */
    private @Nullable RowCursor secondLayer;

    /** {@code memtables} are the newest layers, newest first. */
    MergeCursor(List<MemtableRows> memtables, boolean isReverse) {
        super(isReverse);
        this.memtables = memtables;
        for (MemtableRows rows : memtables) {
            addOlderLayer(rows.openCursor(isReverse));
        }
    }

    /** Closing this cursor closes {@code layer}. */
    void addOlderLayer(RowCursor layer) {
        layers[layerCount++] = layer;
    }

    @Override
    void seekKey(byte[] bound) {
        for (int index = 0; index < layerCount; index++) {
            layers[index].seekKey(bound);
        }
        selectRow(findFirstLayer());
    }

    @Override
    void advanceRow() {
        for (int remaining = currentLayers; remaining != 0; remaining &= remaining - 1) {
            layers[Integer.numberOfTrailingZeros(remaining)].advanceRow();
        }
        RowCursor previous = layers[Integer.numberOfTrailingZeros(currentLayers)];
        boolean isStillFirst =
                Integer.bitCount(currentLayers) == 1 && previous.isValid && compareLayers(previous, secondLayer) < 0;
        selectRow(isStillFirst ? previous : findFirstLayer());
    }

    /** Returns the number of deleted keys that this cursor and its layers have passed. */
    int countSkippedKeys() {
        int count = skippedCount;
        for (int index = 0; index < memtables.size(); index++) {
            count += layers[index].skippedCount;
        }
        return count;
    }

    /** Returns a range that contains {@code key}, and that a memtable has deleted. */
    @Nullable
    KeyRange findDeletedRange(byte[] key) {
        for (MemtableRows rows : memtables) {
            KeyRange range = rows.findDeletedRange(key);
            if (range != null) {
                return range;
            }
        }
        return null;
    }

    private void selectRow(@Nullable RowCursor firstLayer) {
        RowCursor first = firstLayer;
        while (first != null && skipDeletedRange(first)) {
            first = findFirstLayer();
        }
        isValid = first != null;
        if (first != null) {
            buffer = first.buffer;
            keyOffset = first.keyOffset;
            keyBytes = first.keyBytes;
            valueOffset = first.valueOffset;
            valueBytes = first.valueBytes;
            isPointer = first.isPointer;
        }
    }

    private @Nullable RowCursor findFirstLayer() {
        RowCursor first = null;
        secondLayer = null;
        for (int index = 0; index < layerCount; index++) {
            RowCursor layer = layers[index];
            if (!layer.isValid) {
                continue;
            }
            int order = compareLayers(layer, first);
            if (order < 0) {
                secondLayer = first;
                first = layer;
                currentLayers = 1 << index;
            } else if (order == 0) {
                currentLayers |= 1 << index;
            } else if (compareLayers(layer, secondLayer) < 0) {
                secondLayer = layer;
            }
        }
        return first;
    }

    /** Compares the current keys in the order of the scan. Null is last. */
    private int compareLayers(RowCursor left, @Nullable RowCursor right) {
        if (right == null) {
            return -1;
        }
        int order = Keys.compareKeys(
                left.buffer, left.keyOffset, left.keyBytes, right.buffer, right.keyOffset, right.keyBytes);
        return isReverse ? -order : order;
    }

    /** If a newer layer has deleted a range with the key of {@code first}, moves the older layers past that range. */
    private boolean skipDeletedRange(RowCursor first) {
        int newerCount = Math.min(memtables.size(), Integer.numberOfTrailingZeros(currentLayers));
        for (int index = 0; index < newerCount; index++) {
            MemtableRows rows = memtables.get(index);
            KeyRange range = rows.mayHaveDeleted(first) ? rows.findDeletedRange(first.copyKey()) : null;
            if (range != null) {
                byte[] bound = range.getExitBound(isReverse);
                for (int older = index + 1; older < layerCount; older++) {
                    if (layers[older].isBefore(bound)) {
                        layers[older].seekKey(bound);
                    }
                }
                skippedCount++;
                return true;
            }
        }
        return false;
    }

    @Override
    public void close() {
        for (int index = 0; index < layerCount; index++) {
            layers[index].close();
        }
    }
}
