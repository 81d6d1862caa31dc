package io.kopra.storage.groupstore;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next roots of groups, for one thread of a checkpoint. New rows usually become one more delta, without a
 * read of a leaf. Deltas of similar size are merged when there are too many, and all are folded into the tree when they are large.
 */
final class GroupWriter {
    /** A tombstone counts as this part of the fold size, because it keeps the space of the row that it hides. A pointer counts as a tombstone, because it may hide a value that is far larger than itself. */
    private static final int MAX_TOMBSTONE_COUNT = 512;

    private static final int MIN_ROWS_PER_TOMBSTONE = 3;

    /** At most this part of the fold size stays in a delta after a fold. Every scan reads that delta, and a large one displaces many pages from the cache. */
    private static final double MAX_RETAINED_FRACTION = 0.125;

    /** A fold rewrites a leaf for changes of at least this fraction of a page. */
    private static final double MIN_LEAF_CHANGE_FRACTION = 0.5;

    /** One leaf gets at most this fraction of the remaining room, so that the leaves with the fewest changes get most of it. */
    private static final double MAX_LEAF_SHARE = 1.0 / 6;

    private record DeltaSize(long sizeBytes, long tombstoneCount, long rowCount) {
        /** Leaves {@code rowCount} unchanged, because a reference does not have it. */
        DeltaSize addDeltas(List<PageRef> deltas) {
            DeltaSize sum = this;
            for (PageRef delta : deltas) {
                sum = new DeltaSize(sum.sizeBytes + delta.pageBytes(), sum.tombstoneCount + delta.count(), rowCount);
            }
            return sum;
        }
    }

    private record WeighedLeaf(Subtree leaf, long weight) {}

    private final PageReader reader;
    private final PageWriter writer;
    private final TreeBuilder treeBuilder;
    private final PageBuilder deltaBuilder = new PageBuilder(PageRef.DELTA_LEVEL);
    private final GroupStoreSettings settings;
    private final MergeCursor noChanges = new MergeCursor(List.of(), false);
    private final int pageBytes;
    private final int foldBytes;
    private final int minLeafWeight;
    private final boolean foldsEagerly;
    private final Victims victims;

    GroupWriter(PageReader reader, PageWriter writer, GroupStoreSettings settings, CheckpointOutput output) {
        this.reader = reader;
        this.settings = settings;
        this.writer = writer;
        this.treeBuilder = new TreeBuilder(reader, writer, settings.pageBytes());
        this.pageBytes = settings.pageBytes();
        this.foldBytes = settings.foldBytes();
        this.minLeafWeight = (int) (settings.pageBytes() * MIN_LEAF_CHANGE_FRACTION);
        this.foldsEagerly = output.foldsEagerly();
        this.victims = output.victims();
    }

    /** Frees all pages and values under {@code roots}. */
    void freeGroups(List<GroupRoot> roots) {
        List<PageRef> pages =
                roots.stream().flatMap(root -> root.listTopPages().stream()).toList();
        reader.readAhead(pages.stream().filter(PageWriter::hasReferences).toList());
        pages.forEach(writer::freeSubtree);
    }

    /**
     * Plans an update without reading a page, except a delta with very many rows.
     *
     * @param victimKeys the keys of the group's pages and values in the victims, live or not
     */
    Update planUpdate(
            GroupKey group, GroupRoot root, @Nullable MemtableRows writes, @Nullable MemtableRows victimKeys) {
        return new Update(group, root, writes, victimKeys);
    }

    /** Reads the deltas and the top pages that {@code updates} need together. */
    void readAhead(List<Update> updates) {
        List<PageRef> pages = new ArrayList<>();
        updates.forEach(update -> update.addNeededPages(pages));
        reader.readAhead(pages);
    }

    long getBuiltPageBytes() {
        return writer.getBuiltPageBytes();
    }

    /** Returns the deltas that {@link #hasTombstone} may read, because their counts include pointers. */
    static List<PageRef> listPointerDeltas(GroupRoot root) {
        return root.deltas().stream()
                .filter(delta -> delta.hasFlag(PageRef.HAS_POINTERS))
                .toList();
    }

    boolean hasTombstone(PageRef delta) {
        if (!delta.hasFlag(PageRef.HAS_POINTERS)) {
            return delta.count() > 0;
        }
        try (Page page = reader.readPage(delta, Access.UNCACHED)) {
            return delta.count() > page.listPointers().size();
        }
    }

    /** The change of one group. */
    final class Update implements TreeUpdate.ChangeFilter {
        final GroupKey group;
        final GroupRoot root;
        private final @Nullable MemtableRows writes;
        private final @Nullable MemtableRows victimKeys;
        private final List<KeyRange> deletedRanges;
        /** The number of deltas that the new one replaces, unless all are folded. */
        private int mergedCount;

        private boolean isFold;
        private boolean isCompleteFold;
        private long retainedWeight;

        private Update(
                GroupKey group, GroupRoot root, @Nullable MemtableRows writes, @Nullable MemtableRows victimKeys) {
            this.group = group;
            this.root = root;
            this.writes = writes;
            this.victimKeys = victimKeys;
            deletedRanges = writes == null ? List.of() : writes.listDeletedRanges();
            if (writes != null) {
                planWrites(measureWrites(writes));
            }
        }

        private void planWrites(DeltaSize added) {
            PageRef tree = root.tree();
            DeltaSize total = added.addDeltas(root.deltas());
            mergedCount = countMergedDeltas(root.deltas(), added);
            isCompleteFold = tree == null
                    || (foldsEagerly && (total.tombstoneCount() > 0 || root.hasFlag(PageRef.HAS_POINTERS)))
                    || total.tombstoneCount() * MIN_ROWS_PER_TOMBSTONE >= tree.count();
            // A delta is not worth writing if one more like it would cause a fold.
            boolean isNearlyFull = computeWeight(total) + added.sizeBytes() >= foldBytes;
            // A delta has no range tombstones, so a range delete is applied to all deltas and the tree at once.
            isFold = isCompleteFold || !deletedRanges.isEmpty() || isNearlyFull || mayHideTooManyValues(added);
            if (tree != null && tree.level() == 0) {
                boolean mergesAll =
                        mergedCount > 0 && mergedCount == root.deltas().size();
                isFold |= mergesAll && tree.pageBytes() <= 2 * total.sizeBytes();
                // A read of an evicted group takes a file read for each page. The leaf is in memory now, and is small.
                isFold |= tree.pageBytes() + total.sizeBytes() <= pageBytes
                        && reader.cache.isFull()
                        && reader.cache.wasUsed(tree.address());
            }
        }

        /** Any row of a delta may replace a pointer, and then keeps the space of that value like a tombstone. */
        private boolean mayHideTooManyValues(DeltaSize added) {
            return root.hasFlag(PageRef.HAS_POINTERS)
                    && added.rowCount()
                                    + root.deltas().stream()
                                            .mapToLong(GroupWriter.this::countRows)
                                            .sum()
                            > MAX_TOMBSTONE_COUNT;
        }

        private long computeLeafWeight(DeltaSize size) {
            long hiddenValueCount = root.hasFlag(PageRef.HAS_POINTERS) ? size.rowCount() : 0;
            return Math.max(computeWeight(size), hiddenValueCount * foldBytes / MAX_TOMBSTONE_COUNT);
        }

        private void addNeededPages(List<PageRef> pages) {
            PageRef tree = root.tree();
            int neededCount =
                    isFold ? root.deltas().size() : Math.max(mergedCount, countDeltasThrough(victims::containsRecord));
            for (int index = 0; index < root.deltas().size(); index++) {
                if (index < neededCount || mayHaveHiddenLargeValue(root.deltas().get(index))) {
                    pages.add(root.deltas().get(index));
                }
            }
            if (tree != null
                    && (isFold
                            || mayHaveHiddenLargeValue(tree)
                            || victims.containsRecord(tree)
                            || (tree.level() > 0 && victimKeys != null))) {
                pages.add(tree);
            }
        }

        private boolean mayHaveHiddenLargeValue(PageRef ref) {
            return writes != null && PageFinder.mayHaveHiddenLargeValue(ref, writes);
        }

        /** Makes {@link #writeGroup} leave no delta. */
        void requireCompleteFold() {
            isCompleteFold = true;
        }

        /** Returns a root that has the writes, and no record in a victim or in {@code sweep}. */
        GroupRoot writeGroup(@Nullable SweepRange sweep) throws IOException {
            PageRef tree = root.tree();
            List<PageRef> deltas = root.deltas();
            isCompleteFold |= sweep != null;
            Set<Long> rewrittenAddresses = findRewrittenPages();
            boolean rewritesTree = tree != null && rewrittenAddresses.contains(tree.address());
            isFold |= isCompleteFold || (tree != null && rewritesTree && tree.level() == 0);
            mergedCount = isFold
                    ? deltas.size()
                    : Math.max(
                            mergedCount,
                            countDeltasThrough(delta ->
                                    victims.containsRecord(delta) || rewrittenAddresses.contains(delta.address())));
            if (writes == null && !isFold && !rewritesTree && mergedCount == 0) {
                return root;
            }
            if (isFold || rewritesTree) {
                reader.readAhead(root.listTopPages());
            }

            writer.startGroup(group, writes != null, root, sweep);
            try (MergeCursor changes = openChanges(mergedCount);
                    MergeCursor newerRows = rewritesTree && !isFold ? openChanges(deltas.size()) : noChanges) {
                deltas.subList(0, mergedCount).forEach(writer::freeSubtree);
                changes.seekKey(Keys.EMPTY);
                if (isFold || rewritesTree) {
                    tree = new TreeUpdate(
                                    treeBuilder,
                                    isFold ? changes : noChanges,
                                    newerRows,
                                    this,
                                    deletedRanges,
                                    rewrittenAddresses)
                            .updateTree(tree);
                }
                retainChanges(changes, null);
            }
            return new GroupRoot(prependDelta(deltas.subList(mergedCount, deltas.size())), tree);
        }

        private Set<Long> findRewrittenPages() {
            Set<Long> addresses = new HashSet<>();
            if (victimKeys != null) {
                PageFinder.findVictimPages(reader, root, victimKeys, victims, addresses);
            }
            if (writes != null && !isCompleteFold && root.hasFlag(PageRef.HAS_LARGE_VALUE)) {
                PageFinder.findHiddenLargeValues(reader, root, writes, addresses);
            }
            return addresses;
        }

        /** Returns the number of deltas through the oldest that {@code isSelected}. A delta moves with all newer ones, which may hide its rows. */
        private int countDeltasThrough(Predicate<PageRef> isSelected) {
            int count = root.deltas().size();
            while (count > 0 && !isSelected.test(root.deltas().get(count - 1))) {
                count--;
            }
            return count;
        }

        private MergeCursor openChanges(int deltaCount) {
            MergeCursor changes = new MergeCursor(writes == null ? List.of() : List.of(writes), false);
            for (int index = 0; index < deltaCount; index++) {
                changes.addOlderLayer(
                        new TreeCursor(reader, Access.UNCACHED, root.deltas().get(index), false, null));
            }
            return changes;
        }

        @Override
        public List<Subtree> selectLeaves(List<Subtree> leaves, RowCursor changes) {
            if (isCompleteFold) {
                return List.of();
            }
            List<WeighedLeaf> candidates = new ArrayList<>();
            for (Subtree leaf : leaves) {
                changes.seekKey(leaf.startKey());
                candidates.add(
                        new WeighedLeaf(leaf, computeLeafWeight(measureRows(changes, leaf.end(), minLeafWeight))));
            }
            candidates.sort(Comparator.comparingLong(WeighedLeaf::weight));
            List<Subtree> selected = new ArrayList<>();
            for (WeighedLeaf candidate : candidates) {
                if (candidate.weight()
                        < Math.min(
                                minLeafWeight, (foldBytes * MAX_RETAINED_FRACTION - retainedWeight) * MAX_LEAF_SHARE)) {
                    retainedWeight += candidate.weight();
                    selected.add(candidate.leaf());
                }
            }
            return selected;
        }

        @Override
        public void retainChanges(RowCursor changes, byte @Nullable [] end) throws IOException {
            for (; changes.isBelow(end); changes.advanceRow()) {
                writer.values.addRow(changes, deltaBuilder);
            }
        }

        private DeltaSize measureWrites(MemtableRows rows) {
            RowCursor cursor = rows.openCursor(false);
            cursor.seekKey(Keys.EMPTY);
            return measureRows(cursor, null, foldBytes);
        }

        /** Returns the size that the {@code rows} below {@code end} take in a delta. It stops counting at {@code maxBytes}. */
        private DeltaSize measureRows(RowCursor rows, byte @Nullable [] end, int maxBytes) {
            long sizeBytes = 0;
            int tombstoneCount = 0;
            int rowCount = 0;
            for (; rows.isBelow(end) && sizeBytes < maxBytes; rows.advanceRow()) {
                boolean isPointer = rows.isPointer
                        || (settings.separatesValue(rows.keyBytes, rows.valueBytes) && !group.isShardLog());
                sizeBytes += PageBuilder.ENTRY_OVERHEAD_BYTES
                        + rows.keyBytes
                        + (isPointer ? PageRef.POINTER_BYTES : Math.max(0, rows.valueBytes));
                tombstoneCount += isPointer || rows.isTombstone() ? 1 : 0;
                rowCount++;
            }
            return new DeltaSize(sizeBytes, tombstoneCount, rowCount);
        }
    }

    private int countRows(PageRef delta) {
        return KeyFilter.findKeyCount(delta.keyFilter()).orElseGet(() -> {
            try (Page page = reader.readPage(delta, Access.UNCACHED)) {
                return page.getEntryCount();
            }
        });
    }

    private List<PageRef> prependDelta(List<PageRef> olderDeltas) throws IOException {
        List<PageRef> deltas = new ArrayList<>(olderDeltas.size() + 1);
        if (deltaBuilder.getEntryCount() > 0) {
            deltas.add(deltaBuilder.writePage(deltaBuilder.getEntryCount(), writer));
        }
        deltas.addAll(olderDeltas);
        return deltas;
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
}
