package io.kopra.storage.groupstore;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next roots of groups, for one thread of a checkpoint. New rows usually become one more delta, without a
 * read of a leaf. Deltas of similar size are merged when there are too many, and all are folded into the tree when they are large.
 */
final class GroupWriter {
    /** A tombstone counts as this part of the fold size, because it keeps the space of the row that it hides. */
    private static final int MAX_TOMBSTONE_COUNT = 512;

    private static final int MIN_ROWS_PER_TOMBSTONE = 3;

    /** At most this part of the fold size stays in a delta after a fold. */
    private static final double MAX_RETAINED_FRACTION = 0.5;

    /** A fold rewrites a leaf for changes of at least this fraction of a page. */
    private static final double MIN_LEAF_CHANGE_FRACTION = 0.5;

    /** One leaf gets at most this fraction of the remaining room, so that the leaves with the fewest changes get most of it. */
    private static final double MAX_LEAF_SHARE = 1.0 / 6;

    private record DeltaSize(long sizeBytes, long tombstoneCount) {
        DeltaSize addDeltas(List<PageRef> deltas) {
            DeltaSize sum = this;
            for (PageRef delta : deltas) {
                sum = new DeltaSize(sum.sizeBytes + delta.pageBytes(), sum.tombstoneCount + delta.count());
            }
            return sum;
        }
    }

    private final PageReader reader;
    private final PageWriter writer;
    private final TreeBuilder treeBuilder;
    private final PageBuilder deltaBuilder = new PageBuilder(PageRef.DELTA_LEVEL);
    private final RowCursor noChanges = new MergeCursor(List.of(), false);
    private final int pageBytes;
    private final int foldBytes;
    private final int minLeafWeight;
    private final boolean foldsEagerly;
    private final FoldBudget foldBudget;
    private long retainedWeight;

    GroupWriter(PageReader reader, PageWriter writer, GroupStoreSettings settings, CheckpointOutput output) {
        this.reader = reader;
        this.writer = writer;
        this.treeBuilder = new TreeBuilder(reader, writer, settings.pageBytes());
        this.pageBytes = settings.pageBytes();
        this.foldBytes = settings.foldBytes();
        this.minLeafWeight = (int) (settings.pageBytes() * MIN_LEAF_CHANGE_FRACTION);
        this.foldsEagerly = output.foldsEagerly();
        this.foldBudget = output.foldBudget();
    }

    void freeGroup(GroupRoot root) {
        root.deltas().forEach(writer::freePage);
        if (root.tree() != null) {
            writer.freeSubtree(root.tree());
        }
    }

    /**
     * Returns a root that has {@code writes}, and no page in a victim.
     *
     * @param victimKeys the first keys of the group's tree pages in the victims, live or not
     */
    GroupRoot updateGroup(
            GroupKey group, GroupRoot root, @Nullable MemtableRows writes, @Nullable MemtableRows victimKeys)
            throws IOException {
        PageRef tree = root.tree();
        List<PageRef> deltas = root.deltas();
        Set<Long> victimPaths = victimKeys == null || tree == null ? Set.of() : findVictimPaths(tree, victimKeys);
        boolean hasVictimDelta = Iterables.any(deltas, writer::isVictim);
        boolean hasVictim = hasVictimDelta || !victimPaths.isEmpty();
        if (writes == null && !hasVictim) {
            return root;
        }
        List<KeyRange> deletedRanges = writes == null ? List.of() : writes.listDeletedRanges();
        DeltaSize added = measureWrites(writes);
        DeltaSize total = added.addDeltas(deltas);
        int mergedCount = hasVictimDelta ? deltas.size() : countMergedDeltas(deltas, added);
        boolean isVictimFold = foldsEagerly && hasVictim && (deltas.isEmpty() || foldBudget.tryStartFold());
        long previousLeafBytes = writer.getLeafBytes();
        boolean isCompleteFold = tree == null
                || isVictimFold
                || (foldsEagerly && writes != null && total.tombstoneCount() > 0)
                // A moved page is young again, and a log's deleted entries may be the rows of a deleted group.
                || (group.isShardLog() && hasVictim && total.tombstoneCount() > 0)
                || total.tombstoneCount() * MIN_ROWS_PER_TOMBSTONE >= tree.count();
        // A delta is not worth writing if one more like it would cause a fold.
        boolean isNearlyFull = computeWeight(total) + added.sizeBytes() >= foldBytes;
        // A delta has no range tombstones, so a range delete is applied to all deltas and the tree at once.
        boolean isFold = isCompleteFold || !deletedRanges.isEmpty() || isNearlyFull;
        isFold = isFold || (tree != null && writes != null && hidesLargeRow(tree, writes));
        if (tree != null && tree.level() == 0) {
            boolean mergesAll = mergedCount > 0 && mergedCount == deltas.size();
            isFold |= hasVictim || (mergesAll && tree.pageBytes() <= 2 * total.sizeBytes());
            // A read of an evicted group takes a file read for each page. The leaf is in memory now, and is small.
            isFold |= tree.pageBytes() + total.sizeBytes() <= pageBytes
                    && reader.cache.isFull()
                    && reader.cache.wasUsed(tree.address());
            isCompleteFold = isFold;
        }
        List<PageRef> mergedDeltas = isFold ? deltas : deltas.subList(0, mergedCount);

        writer.startGroup(group, writes != null, root);
        retainedWeight = 0;
        try (MergeCursor changes = new MergeCursor(writes == null ? List.of() : List.of(writes), false)) {
            for (PageRef delta : mergedDeltas) {
                changes.addOlderLayer(new TreeCursor(reader, Access.UNCACHED, delta, false, null));
                writer.freePage(delta);
            }
            changes.seekKey(Keys.EMPTY);
            if (isFold || !victimPaths.isEmpty()) {
                TreeUpdate.ChangeFilter filter = isCompleteFold ? TreeUpdate.ChangeFilter.NONE : this::tryRetainChanges;
                tree = new TreeUpdate(treeBuilder, isFold ? changes : noChanges, filter, deletedRanges, victimPaths)
                        .updateTree(tree);
            }
            if (isVictimFold && !deltas.isEmpty()) {
                foldBudget.countLeafBytes(writer.getLeafBytes() - previousLeafBytes);
            }
            return new GroupRoot(prependDelta(changes, deltas.subList(mergedDeltas.size(), deltas.size())), tree);
        }
    }

    /** Returns whether a write replaces or deletes a row that fills its leaf. It reads only inner pages. */
    private boolean hidesLargeRow(PageRef tree, MemtableRows writes) {
        if (tree.level() == 0) {
            return hasOneLargeRow(tree);
        }
        RowCursor changes = writes.openCursor(false);
        changes.seekKey(Keys.EMPTY);
        return hidesLargeRow(tree, null, changes);
    }

    /** Consumes the changes below {@code end}, unless it returns true. */
    private boolean hidesLargeRow(PageRef innerPage, byte @Nullable [] end, RowCursor changes) {
        reader.segments.countStep();
        // The next checkpoint will probably need the page again, so it enters the cache.
        try (Page page = reader.readPage(innerPage, Access.BLOCKING)) {
            while (changes.isBelow(end)) {
                int found = page.searchKey(changes.copyKey());
                if (innerPage.level() == 1) {
                    if (found >= 0 && hasOneLargeRow(page.getChild(found))) {
                        return true;
                    }
                    changes.advanceRow();
                } else {
                    int index = found >= 0 ? found : Math.max(0, ~found - 1);
                    byte[] childEnd = index + 1 == page.getEntryCount() ? end : page.copyKey(index + 1);
                    if (hidesLargeRow(page.getChild(index), childEnd, changes)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private boolean hasOneLargeRow(PageRef leaf) {
        return leaf.count() == 1 && leaf.pageBytes() >= minLeafWeight;
    }

    /** Keeps changes that are too few to be worth the rewriting of their leaf, for the delta that follows the fold. */
    private boolean tryRetainChanges(PageRef leaf, byte[] leafKey, RowCursor changes, byte @Nullable [] end) {
        double maxWeight =
                Math.min(minLeafWeight, (foldBytes * MAX_RETAINED_FRACTION - retainedWeight) * MAX_LEAF_SHARE);
        byte[] firstKey = changes.copyKey();
        int previousCount = deltaBuilder.getEntryCount();
        long weight = 0;
        for (; changes.isBelow(end); changes.advanceRow()) {
            weight += computeWeight(new DeltaSize(measureRow(changes), changes.isTombstone() ? 1 : 0));
            if (weight >= maxWeight || (hasOneLargeRow(leaf) && Arrays.equals(changes.copyKey(), leafKey))) {
                deltaBuilder.truncateEntries(previousCount);
                changes.seekKey(firstKey);
                return false;
            }
            deltaBuilder.addRow(changes);
        }
        retainedWeight += weight;
        return true;
    }

    private List<PageRef> prependDelta(RowCursor changes, List<PageRef> olderDeltas) throws IOException {
        for (; changes.isValid; changes.advanceRow()) {
            deltaBuilder.addRow(changes);
        }
        List<PageRef> deltas = new ArrayList<>(olderDeltas.size() + 1);
        if (deltaBuilder.getEntryCount() > 0) {
            deltas.add(deltaBuilder.writePage(deltaBuilder.getEntryCount(), writer));
        }
        deltas.addAll(olderDeltas);
        return deltas;
    }

    /** Stops counting at the fold size. */
    private DeltaSize measureWrites(@Nullable MemtableRows writes) {
        RowCursor cursor = writes == null ? noChanges : writes.openCursor(false);
        cursor.seekKey(Keys.EMPTY);
        long sizeBytes = 0;
        int tombstoneCount = 0;
        for (; cursor.isValid && sizeBytes < foldBytes; cursor.advanceRow()) {
            sizeBytes += measureRow(cursor);
            tombstoneCount += cursor.isTombstone() ? 1 : 0;
        }
        return new DeltaSize(sizeBytes, tombstoneCount);
    }

    private static int measureRow(RowCursor row) {
        return PageBuilder.ENTRY_OVERHEAD_BYTES + row.keyBytes + Math.max(0, row.valueBytes);
    }

    private long computeWeight(DeltaSize size) {
        return size.sizeBytes() + size.tombstoneCount() * foldBytes / MAX_TOMBSTONE_COUNT;
    }

    private static int countMergedDeltas(List<PageRef> deltas, DeltaSize added) {
        if (deltas.size() < GroupRoot.MAX_DELTA_COUNT || added.sizeBytes() == 0) {
            return 0;
        }
        int count = 0;
        long mergedBytes = added.sizeBytes();
        do {
            mergedBytes += deltas.get(count++).pageBytes();
        } while (count < deltas.size() && deltas.get(count).pageBytes() <= mergedBytes);
        return count;
    }

    /** Returns the addresses of the tree's pages that are in a victim, and of their ancestors. */
    private Set<Long> findVictimPaths(PageRef tree, MemtableRows victimKeys) {
        Set<Long> addresses = new HashSet<>();
        if (SegmentSummary.hasOmittedKeys(victimKeys)) {
            collectAllVictimPaths(tree, addresses);
            return addresses;
        }
        RowCursor keys = victimKeys.openCursor(false);
        keys.seekKey(Keys.EMPTY);
        collectVictimPaths(tree, null, keys, addresses);
        return addresses;
    }

    /** Reads every inner page, and returns whether {@code ref} was added. */
    private boolean collectAllVictimPaths(PageRef ref, Set<Long> addresses) {
        boolean isOnPath = writer.isVictim(ref);
        if (ref.level() > 0) {
            try (Page page = reader.readPage(ref, Access.UNCACHED)) {
                for (int index = 0; index < page.getEntryCount(); index++) {
                    isOnPath |= collectAllVictimPaths(page.getChild(index), addresses);
                }
            }
        }
        return isOnPath && addresses.add(ref.address());
    }

    /** Consumes the keys below {@code end}, or all if that is null, and returns whether {@code ref} was added. */
    private boolean collectVictimPaths(PageRef ref, byte @Nullable [] end, RowCursor keys, Set<Long> addresses) {
        boolean isOnPath = writer.isVictim(ref);
        if (ref.level() == 0) {
            while (keys.isBelow(end)) {
                keys.advanceRow();
            }
        } else if (keys.isBelow(end)) {
            try (Page page = reader.readPage(ref, Access.UNCACHED)) {
                while (keys.isBelow(end)) {
                    int index = Math.max(0, page.findFloor(keys.copyKey()));
                    byte[] childEnd = index + 1 == page.getEntryCount() ? end : page.copyKey(index + 1);
                    isOnPath |= collectVictimPaths(page.getChild(index), childEnd, keys, addresses);
                }
            }
        }
        return isOnPath && addresses.add(ref.address());
    }
}
