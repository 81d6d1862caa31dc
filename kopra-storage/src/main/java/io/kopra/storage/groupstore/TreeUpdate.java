package io.kopra.storage.groupstore;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One copy-on-write pass over a B-tree: it deletes ranges, then applies rows and tombstones, and shares all other subtrees. */
final class TreeUpdate {
    /** Decides about the changes to a leaf that nothing else rewrites. */
    interface ChangeFilter {
        ChangeFilter NONE = (_, _, _, _) -> false;

        /** Either consumes the changes below {@code end} and returns true, or leaves the cursor where it is. */
        boolean tryRetainChanges(PageRef leaf, byte[] firstKey, RowCursor changes, byte @Nullable [] end);
    }

    private final PageReader reader;
    private final PageWriter writer;
    private final TreeBuilder builder;
    private final RowCursor changes;
    private final ChangeFilter filter;
    private final List<KeyRange> deletedRanges;
    private final Set<Long> rewrittenAddresses;
    private int rangeIndex;
    private boolean rewritesInnerPages;

    /**
     * Prepares the pass.
     *
     * @param changes at its first row
     * @param deletedRanges disjoint and in key order
     * @param rewrittenAddresses the pages that must move, and their ancestors
     */
    TreeUpdate(
            TreeBuilder builder,
            RowCursor changes,
            ChangeFilter filter,
            List<KeyRange> deletedRanges,
            Set<Long> rewrittenAddresses) {
        this.reader = builder.reader;
        this.writer = builder.writer;
        this.builder = builder;
        this.changes = changes;
        this.filter = filter;
        this.deletedRanges = deletedRanges;
        this.rewrittenAddresses = rewrittenAddresses;
    }

    /** Returns the new root, and frees the pages that it does not share. Null is the empty tree. */
    @Nullable
    PageRef updateTree(@Nullable PageRef root) throws IOException {
        if (root == null) {
            addChanges(null);
        } else if (root.level() == 0 && writer.isVictim(root)) {
            moveRootLeaf(root);
        } else {
            rewritesInnerPages = root.isUnbalanced();
            updateSubtree(root, Keys.EMPTY, null);
        }
        return builder.finishTree();
    }

    /** A moved page is listed with its first key, which no parent has in this case. Only a changed one is compressed again. */
    private void moveRootLeaf(PageRef root) throws IOException {
        reader.segments.getSegment(root).readAhead(root.getOffset(), root.storedBytes());
        if (changes.isValid) {
            rewritePage(root, null);
            return;
        }
        try (Page page = reader.readPage(root, Access.UNCACHED)) {
            updateSubtree(root, page.copyKey(0), null);
        }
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
        } else if ((range != null && (end == null || Arrays.compareUnsigned(range.start(), end) < 0))
                || (subtree.level() > 0
                        && (rewrittenAddresses.contains(subtree.address()) || !canShareLevel(subtree.level())))
                || (changes.isBelow(end) && !tryRetainChanges(subtree, firstKey, end))) {
            rewritePage(subtree, end);
        } else {
            builder.addSubtree(firstKey, subtree);
        }
    }

    /** A leaf that is copied anyway takes its changes, so that the rows which they hide never reach a newer segment. */
    private boolean tryRetainChanges(PageRef subtree, byte[] firstKey, byte @Nullable [] end) {
        return subtree.level() == 0
                && !builder.wouldMergePage(subtree)
                && filter.tryRetainChanges(subtree, firstKey, changes, end);
    }

    /** Returns whether the new tree can take an unchanged page of {@code level} next. */
    private boolean canShareLevel(int level) {
        return !rewritesInnerPages && builder.canFlushLevels(level);
    }

    private void rewritePage(PageRef ref, byte @Nullable [] end) throws IOException {
        try (Page page = reader.readPage(ref, Access.UNCACHED)) {
            if (ref.level() == 0) {
                writer.startLeaf(ref);
                if (builder.isOversizedLeaf(ref) && tryShareLeaf(ref, page.copyKey(0), end)) {
                    return;
                }
                mergeLeaf(page, end);
            } else {
                updateChildren(ref, page, end);
            }
        }
        writer.freePage(ref);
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
        int lastIndex = page.getEntryCount() - 1;
        for (int index = 0; index < lastIndex; ) {
            // The first child of an unchanged run may have to absorb the small remainder of the child before it.
            int runEndIndex = findAffectedChild(ref, page, index);
            updateSubtree(page.getChild(index), page.copyKey(index), page.copyKey(index + 1));
            if (++index < runEndIndex && canShareLevel(ref.level() - 1)) {
                builder.addChildren(page, ref.level(), index, runEndIndex);
                index = runEndIndex;
            }
        }
        updateSubtree(page.getChild(lastIndex), page.copyKey(lastIndex), end);
    }

    /** Returns an index, at most the last, below which no child from {@code startIndex} on changes or moves. */
    private int findAffectedChild(PageRef ref, Page page, int startIndex) {
        int affectedIndex = changes.isValid ? page.findFloor(changes.copyKey()) : page.getEntryCount() - 1;
        if (affectedIndex > startIndex + 1 && rangeIndex < deletedRanges.size()) {
            affectedIndex = Math.min(
                    affectedIndex, page.findFloor(deletedRanges.get(rangeIndex).start()));
        }
        if (rewrittenAddresses.contains(ref.address())) {
            for (int index = startIndex; index < affectedIndex; index++) {
                if (rewrittenAddresses.contains(page.getChild(index).address())) {
                    return index;
                }
            }
        }
        return affectedIndex;
    }

    private void mergeLeaf(Page leaf, byte @Nullable [] end) throws IOException {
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
