package io.kopra.storage.groupstore;

import io.kopra.storage.FileRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One copy-on-write pass over a B-tree: it deletes ranges, then applies rows and tombstones, and shares all other subtrees. */
final class TreeUpdate {
    /** Keeps the changes to a leaf that nothing else rewrites out of the tree, if they are few. */
    interface ChangeFilter {
        /** Returns those of {@code leaves} that should not take their {@code changes}. It leaves the cursor anywhere. */
        List<Subtree> selectLeaves(List<Subtree> leaves, RowCursor changes);

        /** Consumes the changes below {@code end}. */
        void retainChanges(RowCursor changes, byte @Nullable [] end) throws IOException;
    }

    private final PageReader reader;
    private final PageWriter writer;
    private final TreeBuilder builder;
    private final RowCursor changes;
    private final ChangeFilter filter;
    private final RowCursor newerRows;
    private final @Nullable SweepRange sweep;
    private final Set<Long> filteredAddresses = new HashSet<>();
    private final List<KeyRange> deletedRanges;
    private final Set<Long> rewrittenAddresses;
    private int rangeIndex;
    private boolean rewritesInnerPages;

    /**
     * Prepares the pass.
     *
     * @param changes at its first row
     * @param newerRows those that stay in deltas; a leaf that moves loses the rows that they hide
     * @param deletedRanges disjoint and in key order
     * @param rewrittenAddresses the pages that must move, and their ancestors
     */
    TreeUpdate(
            TreeBuilder builder,
            RowCursor changes,
            RowCursor newerRows,
            ChangeFilter filter,
            List<KeyRange> deletedRanges,
            Set<Long> rewrittenAddresses) {
        this.reader = builder.reader;
        this.writer = builder.writer;
        this.builder = builder;
        this.changes = changes;
        this.filter = filter;
        this.newerRows = newerRows;
        this.sweep = writer.getSweep();
        this.deletedRanges = deletedRanges;
        this.rewrittenAddresses = rewrittenAddresses;
    }

    /** Returns the new root, and frees the pages that it does not share. Null is the empty tree. */
    @Nullable
    PageRef updateTree(@Nullable PageRef root) throws IOException {
        builder.setWritesSmallLeaves(false);
        if (root == null) {
            addChanges(null);

        } else {
            rewritesInnerPages = root.isUnbalanced();
            updateSubtree(root, Keys.EMPTY, null);
        }
        return builder.finishTree();
    }

    /** The subtree's keys are at least {@code firstKey}, and below {@code end} unless that is null. */
    private void updateSubtree(PageRef subtree, byte[] firstKey, byte @Nullable [] end) throws IOException {
        KeyRange range = findRangeEndingAbove(firstKey);
        if (range != null
                && end != null
                && Arrays.compareUnsigned(range.start(), firstKey) <= 0
                && Arrays.compareUnsigned(end, range.end()) <= 0) {
            writer.freeSubtree(subtree);
            addChanges(end);
            return;
        }
        boolean isSwept = sweep != null && sweep.includesSubtree(firstKey, end);
        if (sweep != null && isSwept) {
            sweep.countRecord(subtree);
        }
        boolean mustMove = isSwept || rewrittenAddresses.contains(subtree.address());
        if ((range != null && (end == null || Arrays.compareUnsigned(range.start(), end) < 0))
                || (subtree.level() > 0 && (mustMove || !canShareLevel(subtree.level())))
                || (isSwept && subtree.hasFlag(PageRef.IS_LEGACY) && writer.values.convertsLeaves())
                || (changes.isBelow(end) && (mustMove || !tryRetainChanges(subtree, end)))) {
            rewritePage(subtree, end, mustMove);
        } else if (mustMove && !builder.wouldMergePage(subtree)) {
            builder.moveLeaf(subtree, end, newerRows);
        } else {
            builder.addSubtree(firstKey, subtree);
        }
    }

    /** A leaf that is copied anyway takes its changes, so that the rows which they hide never reach a newer segment. */
    private boolean tryRetainChanges(PageRef subtree, byte @Nullable [] end) throws IOException {
        boolean isRetained = filteredAddresses.contains(subtree.address()) && !builder.wouldMergePage(subtree);
        if (isRetained) {
            filter.retainChanges(changes, end);
        }
        return isRetained;
    }

    /** Returns whether the new tree can take an unchanged page of {@code level} next. */
    private boolean canShareLevel(int level) {
        return !rewritesInnerPages && builder.canFlushLevels(level);
    }

    private void rewritePage(PageRef ref, byte @Nullable [] end, boolean mustMove) throws IOException {
        try (Page page = reader.readPage(ref, Access.UNCACHED)) {
            if (ref.level() == 0) {
                writer.startLeaf(ref);
                if (!mustMove && builder.isOversizedLeaf(ref) && tryShareLeaf(ref, page.copyKey(0), end)) {
                    return;
                }
                builder.startLeaf(ref, page);
                mergeLeaf(page, end);
            } else {
                updateChildren(ref, page, end);
            }
            writer.freePage(ref, page);
        }
    }

    /**
     * Adds the changes below {@code key}, the only one of {@code leaf}. If that row survives, also adds the leaf and the
     * other changes below {@code end}, and returns true. A copy would take space that {@link SpaceBudget} does not expect.
     */
    private boolean tryShareLeaf(PageRef leaf, byte[] key, byte @Nullable [] end) throws IOException {
        addChanges(key);
        KeyRange range = findRangeEndingAbove(key);
        if ((range != null && Arrays.compareUnsigned(range.start(), key) <= 0)
                || (changes.isValid && changes.compareKey(key) == 0)) {
            return false;
        }
        builder.addSubtree(key, leaf);
        addChanges(end);
        return true;
    }

    private void updateChildren(PageRef ref, Page page, byte @Nullable [] end) throws IOException {
        BitSet rewrittenChildren = findRewrittenChildren(ref, page, end);
        BitSet affectedChildren = addChangedChildren(ref, page, end, rewrittenChildren);
        int lastIndex = page.getEntryCount() - 1;
        affectedChildren.set(lastIndex);
        for (int index = 0; index <= lastIndex; ) {
            PageRef child = page.getChild(index);
            if (rewrittenChildren.get(index) && reader.needsDiskRead(child)) {
                readChildrenAhead(page, rewrittenChildren, index);
            }
            // The first child of an unchanged run may have to absorb the small remainder of the child before it.
            int runEndIndex = affectedChildren.nextSetBit(index);
            updateSubtree(child, page.copyKey(index), index == lastIndex ? end : page.copyKey(index + 1));
            if (++index < runEndIndex && canShareLevel(ref.level() - 1)) {
                builder.addChildren(page, ref.level(), index, runEndIndex);
                index = runEndIndex;
            }
        }
    }

    private void readChildrenAhead(Page page, BitSet children, int startIndex) {
        reader.readAhead(IntStream.iterate(startIndex, index -> index >= 0, index -> children.nextSetBit(index + 1))
                .limit(FileRange.MAX_BATCH_SIZE)
                .mapToObj(page::getChild)
                .toList());
    }

    /** Returns the children that will be read because they move. */
    private BitSet findRewrittenChildren(PageRef ref, Page page, byte @Nullable [] end) {
        BitSet children = new BitSet();
        if (sweep != null && sweep.includesSubtree(page.copyKey(0), end)) {
            children.set(Math.max(0, page.findFloor(sweep.startKey)), page.getEntryCount());
        }
        if (rewrittenAddresses.contains(ref.address())) {
            for (int index = 0; index < page.getEntryCount(); index++) {
                if (rewrittenAddresses.contains(page.getChild(index).address())) {
                    children.set(index);
                }
            }
        }
        return children;
    }

    /** Adds the children that deletes and changes will read to {@code rewrittenChildren}, and returns all that are affected at all. */
    private BitSet addChangedChildren(PageRef ref, Page page, byte @Nullable [] end, BitSet rewrittenChildren) {
        BitSet affectedChildren = (BitSet) rewrittenChildren.clone();
        for (KeyRange range : deletedRanges.subList(rangeIndex, deletedRanges.size())) {
            if (end != null && Arrays.compareUnsigned(range.start(), end) >= 0) {
                break;
            }
            int firstIndex = Math.max(0, page.findFloor(range.start()));
            int lastIndex = page.findCeiling(range.end()) - 1;
            for (int index = firstIndex; index <= lastIndex; index++) {
                affectedChildren.set(index);
                if (index == firstIndex || index == lastIndex || PageWriter.hasReferences(page.getChild(index))) {
                    rewrittenChildren.set(index);
                }
            }
        }
        if (changes.isBelow(end)) {
            byte[] firstKey = changes.copyKey();
            List<Subtree> changed = Subtree.listChildren(page, changes, end);
            changed.removeIf(child -> affectedChildren.get(child.index()));
            for (Subtree child : changed) {
                affectedChildren.set(child.index());
                rewrittenChildren.set(child.index());
            }
            for (Subtree leaf : ref.level() == 1 ? filter.selectLeaves(changed, changes) : List.<Subtree>of()) {
                filteredAddresses.add(leaf.ref().address());
                rewrittenChildren.clear(leaf.index());
            }
            changes.seekKey(firstKey);
        }
        return affectedChildren;
    }

    private void mergeLeaf(Page leaf, byte @Nullable [] end) throws IOException {
        builder.setWritesSmallLeaves(
                changes.isValid && changes.compareKey(leaf.copyKey(leaf.getEntryCount() - 1)) <= 0);
        int index = 0;
        while (index < leaf.getEntryCount() && changes.isBelow(end)) {
            int found = leaf.searchKey(changes.copyKey());
            addSurvivingRows(leaf, index, found < 0 ? ~found : found);
            index = found < 0 ? ~found : found + 1;
            addChange();
        }
        addSurvivingRows(leaf, index, leaf.getEntryCount());
        addChanges(end);
    }

    private void addSurvivingRows(Page leaf, int startIndex, int endIndex) throws IOException {
        for (int index = startIndex; index < endIndex; ) {
            KeyRange range = rangeIndex == deletedRanges.size() ? null : findRangeEndingAbove(leaf.copyKey(index));
            if (range == null) {
                builder.addRows(leaf, index, endIndex);
                return;
            }
            builder.addRows(leaf, index, Math.clamp(leaf.findCeiling(range.start()), index, endIndex));
            index = leaf.findCeiling(range.end());
        }
    }

    /** The keys of successive calls must not descend. */
    private @Nullable KeyRange findRangeEndingAbove(byte[] key) {
        for (; rangeIndex < deletedRanges.size(); rangeIndex++) {
            if (Arrays.compareUnsigned(deletedRanges.get(rangeIndex).end(), key) > 0) {
                return deletedRanges.get(rangeIndex);
            }
        }
        return null;
    }

    private void addChanges(byte @Nullable [] end) throws IOException {
        while (changes.isBelow(end)) {
            addChange();
        }
    }

    private void addChange() throws IOException {
        if (!changes.isTombstone()) {
            builder.addRow(changes);
        }
        changes.advanceRow();
    }
}
