package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds B-trees from left to right, out of rows and existing subtrees. Every inner page but the last of its level gets at
 * least two children, whatever the length of the keys, so the height is logarithmic in the number of leaves.
 */
final class TreeBuilder {
    private static final int MIN_CHILD_COUNT = 2;

    final PageReader reader;
    final PageWriter writer;
    private final int pageBytes;
    /** Only holds a row. */
    private final RowCursor copiedRow = new MergeCursor(List.of(), false);

    /** By level, the entries that are in no page yet. Those of a lower level follow those of a higher one. */
    private final List<PageBuilder> levels = new ArrayList<>();

    private boolean writesSmallLeaves;
    private boolean convertsLeaf;

    TreeBuilder(PageReader reader, PageWriter writer, int pageBytes) {
        this.reader = reader;
        this.writer = writer;
        this.pageBytes = pageBytes;
    }

    /** A scattered change rewrites a whole leaf, so leaves that get such changes are half as large as those that are only appended to. */
    void setWritesSmallLeaves(boolean value) {
        writesSmallLeaves = value;
    }

    private int getTargetBytes(int level) {
        return level == 0 && writesSmallLeaves ? pageBytes / 2 : pageBytes;
    }

    private int getMaxBytes(int level) {
        return getTargetBytes(level) * 3 / 2;
    }

    void addRow(RowCursor row) throws IOException {
        writer.values.addRow(row, getLevel(0));
        splitLevel(0);
    }

    void addRow(ByteString key, ByteString value) throws IOException {
        copiedRow.buffer = key.concat(value).asReadOnlyByteBuffer().slice();
        copiedRow.keyOffset = 0;
        copiedRow.keyBytes = key.size();
        copiedRow.valueOffset = key.size();
        copiedRow.valueBytes = value.size();
        copiedRow.isPointer = false;
        addRow(copiedRow);
    }

    /** Must precede {@link #addRows} of each leaf. */
    void startLeaf(PageRef ref, Page leaf) {
        convertsLeaf = writer.values.shouldConvertLeaf(ref, leaf);
    }

    /** Also separates the large values that a leaf has from a legacy one, unless that takes too much space. */
    void addRows(Page leaf, int startIndex, int endIndex) throws IOException {
        int runStart = startIndex;
        for (int index = startIndex; convertsLeaf && index < endIndex; index++) {
            if (writer.values.separatesValue(0, leaf.getInlineBytes(index))) {
                getLevel(0).addEntries(leaf, runStart, index);
                leaf.loadRow(index, copiedRow);
                addRow(copiedRow);
                runStart = index + 1;
            }
        }
        getLevel(0).addEntries(leaf, runStart, endIndex);
        splitLevel(0);
    }

    /** Adds a copy of a leaf, whose keys are below {@code end}, without the rows that {@code newerRows} hide. */
    void moveLeaf(PageRef ref, byte @Nullable [] end, RowCursor newerRows) throws IOException {
        flushLevel(0);
        PageBuilder pending = getLevel(0);
        writer.startLeaf(ref);
        writer.setMovingLeaf(true);
        try (Page leaf = reader.readPage(ref, Access.UNCACHED)) {
            int runStart = 0;
            for (newerRows.seekKey(leaf.copyKey(0)); newerRows.isBelow(end); newerRows.advanceRow()) {
                int hiddenIndex = leaf.searchKey(newerRows.copyKey());
                if (hiddenIndex >= 0) {
                    pending.addEntries(leaf, runStart, hiddenIndex);
                    runStart = hiddenIndex + 1;
                }
            }
            writer.freePage(ref, leaf);
            boolean isUnchanged = runStart == 0;
            if (isUnchanged && !ref.hasFlag(PageRef.HAS_POINTERS)) {
                PageRef copy = writer.copyLeaf(ref, leaf.copyKey(0));
                writer.moveCacheEntry(ref, copy.address());
                writer.setMovingLeaf(false);
                addChild(leaf.copyKey(0), copy);
                return;
            }
            pending.addEntries(leaf, runStart, leaf.getEntryCount());
            if (pending.getEntryCount() == 0) {
                // A group with deltas must have a tree. They hide this row too.
                pending.addRow(ByteString.copyFrom(leaf.copyKey(0)), ByteString.EMPTY);
            }
            byte[] firstKey = pending.copyFirstKey();
            PageRef copy = pending.writePage(pending.getEntryCount(), writer);
            writer.setMovingLeaf(false);
            addChild(firstKey, isUnchanged ? copy.inheritOrigin(ref) : copy);
        }
    }

    /**
     * Returns whether the pending entries up to {@code level} can become pages with enough children. Otherwise, the caller
     * must add the children of the next page of that level, instead of the page.
     */
    boolean canFlushLevels(int level) {
        boolean hasLowerEntries = getLevel(0).getEntryCount() > 0;
        for (int inner = 1; inner <= level; inner++) {
            int childCount = getLevel(inner).getEntryCount() + (hasLowerEntries ? 1 : 0);
            hasLowerEntries = childCount > 0;
            if (hasLowerEntries && childCount < MIN_CHILD_COUNT) {
                return false;
            }
        }
        return true;
    }

    /** Adds a subtree. Its top page is merged with the preceding entries if those are too few for a page. */
    void addSubtree(byte[] firstKey, PageRef subtree) throws IOException {
        int level = subtree.level();
        for (int lower = 0; lower < level; lower++) {
            flushLevel(lower);
        }
        PageBuilder pending = getLevel(level);
        if (wouldMergePage(subtree)) {
            try (Page page = reader.readPage(subtree, Access.UNCACHED)) {
                if (level == 0) {
                    startLeaf(subtree, page);
                    addRows(page, 0, page.getEntryCount());
                } else {
                    pending.addEntries(page, 0, page.getEntryCount());
                }
                writer.freePage(subtree, page);
            }
        } else {
            flushLevel(level);
            addChild(firstKey, subtree);
        }
    }

    /** Returns whether {@code page} would be copied into a new page, with the pending entries of its level. */
    boolean wouldMergePage(PageRef page) {
        PageBuilder pending = getLevel(page.level());
        int pendingBytes = pending.measurePage(pending.getEntryCount());
        return pending.getEntryCount() > 0
                && pendingBytes < getTargetBytes(page.level()) / 4
                && pendingBytes + page.pageBytes() <= getMaxBytes(page.level());
    }

    /** Returns whether {@code leaf} has one row that is too large to share a page with any other. */
    boolean isOversizedLeaf(PageRef leaf) {
        return leaf.count() == 1 && leaf.pageBytes() > getMaxBytes(1);
    }

    /** Adds a run of the children of {@code parent}, which has {@code level}.  */
    void addChildren(Page parent, int level, int startIndex, int endIndex) throws IOException {
        for (int lower = 0; lower < level; lower++) {
            flushLevel(lower);
        }
        getLevel(level).addEntries(parent, startIndex, endIndex);
        splitLevel(level);
    }

    /** Returns the root, or null if nothing was added. The builder is then ready for the next tree. */
    @Nullable
    PageRef finishTree() throws IOException {
        for (int level = 0; level < levels.size(); level++) {
            PageBuilder pending = levels.get(level);
            if (pending.getEntryCount() > 0 && isEmptyAbove(level)) {
                return level > 0 && pending.getEntryCount() == 1
                        ? pending.removeOnlyChild()
                        : pending.writePage(pending.getEntryCount(), writer);
            }
            flushLevel(level);
        }
        return null;
    }

    private boolean isEmptyAbove(int level) {
        for (int higher = level + 1; higher < levels.size(); higher++) {
            if (levels.get(higher).getEntryCount() > 0) {
                return false;
            }
        }
        return true;
    }

    /** Splits only well above the target size, so that the remainder is no small page. A large row gets its own leaf. */
    private void splitLevel(int level) throws IOException {
        PageBuilder pending = getLevel(level);
        int minCount = level == 0 ? 1 : MIN_CHILD_COUNT;
        while (pending.getEntryCount() >= 2 * minCount
                && pending.measurePage(pending.getEntryCount()) > getMaxBytes(level)) {
            int count = minCount;
            while (count + minCount < pending.getEntryCount()
                    && pending.measurePage(count + 1) <= getTargetBytes(level)) {
                count++;
            }
            addChild(pending.copyFirstKey(), pending.writePage(count, writer));
        }
    }

    private void flushLevel(int level) throws IOException {
        PageBuilder pending = getLevel(level);
        if (pending.getEntryCount() > 0) {
            addChild(pending.copyFirstKey(), pending.writePage(pending.getEntryCount(), writer));
        }
    }

    private void addChild(byte[] firstKey, PageRef child) throws IOException {
        getLevel(child.level() + 1).addChild(firstKey, child);
        splitLevel(child.level() + 1);
    }

    private PageBuilder getLevel(int level) {
        while (levels.size() <= level) {
            levels.add(new PageBuilder(levels.size()));
        }
        return levels.get(level);
    }
}
