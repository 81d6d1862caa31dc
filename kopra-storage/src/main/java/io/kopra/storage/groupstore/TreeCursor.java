package io.kopra.storage.groupstore;

import io.kopra.api.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Iterates over a B-tree, or over a delta, which is like a tree of one leaf. It pins the pages of its current path. */
final class TreeCursor extends RowCursor {
    /** A scan does not know its limit. This covers a typical page of a list, wherever in its leaf that starts. */
    private static final int FIRST_REQUEST_ROW_COUNT = 50;

    private static final int FIRST_BACKGROUND_ROW_COUNT = 8 * Limits.DEFAULT_PAGE_ROWS;
    private static final int MAX_BYTES_PER_ROW = Limits.MAX_PAGE_BYTES / Limits.DEFAULT_PAGE_ROWS;
    private static final int READ_AHEAD_GROWTH_FACTOR = 4;

    private final PageReader reader;
    private final Access access;
    private final PageRef root;
    private final byte @Nullable [] exitBound;

    /** By level. */
    private final @Nullable Page[] pages;

    private final int[] indexes;
    /** The rows that the next miss reads beyond its own leaf. */
    private long readAheadRowCount;

    /** The cursor may end early rather than read a page that lies beyond {@code exitBound}. */
    TreeCursor(PageReader reader, Access access, PageRef root, boolean isReverse, byte @Nullable [] exitBound) {
        super(isReverse);
        this.reader = reader;
        this.access = access;
        this.root = root;
        this.exitBound = exitBound;
        this.pages = new Page[Math.max(0, root.level()) + 1];
        this.indexes = new int[pages.length];
        this.readAheadRowCount = access == Access.BLOCKING ? FIRST_REQUEST_ROW_COUNT : FIRST_BACKGROUND_ROW_COUNT;
    }

    @Override
    void seekKey(byte[] bound) {
        int level = pages.length - 1;
        Page page = pages[level] == null ? openPage(level, root) : getPage(level);
        for (; level > 0; level--) {
            indexes[level] = Math.max(0, isReverse ? page.findCeiling(bound) - 1 : page.findFloor(bound));
            page = openChild(level);
        }
        indexes[0] = page.findCeiling(bound) - (isReverse ? 1 : 0);
        loadRow();
    }

    @Override
    void advanceRow() {
        indexes[0] += isReverse ? -1 : 1;
        loadRow();
    }

    private void loadRow() {
        isValid = hasEntry(0) || moveToFollowingLeaf();
        if (isValid) {
            getPage(0).loadRow(indexes[0], this);
        }
    }

    private boolean moveToFollowingLeaf() {
        int level = 0;
        do {
            if (++level == pages.length) {
                return false;
            }
            indexes[level] += isReverse ? -1 : 1;
        } while (!hasEntry(level));
        if (exitBound != null
                && (isReverse
                        ? getPage(0).compareKey(0, exitBound) <= 0
                        : getPage(level).compareKey(indexes[level], exitBound) >= 0)) {
            return false;
        }
        for (; level > 0; level--) {
            Page child = openChild(level);
            indexes[level - 1] = isReverse ? child.getEntryCount() - 1 : 0;
        }
        return true;
    }

    private boolean hasEntry(int level) {
        return indexes[level] >= 0 && indexes[level] < getPage(level).getEntryCount();
    }

    private Page getPage(int level) {
        return Objects.requireNonNull(pages[level]);
    }

    private Page openChild(int level) {
        PageRef child = getPage(level).getChild(indexes[level]);
        if (level == 1 && access != Access.CACHE_ONLY && reader.needsDiskRead(child)) {
            readLeavesAhead(getPage(level), child);
        }
        return openPage(level - 1, child);
    }

    private void readLeavesAhead(Page parent, PageRef firstLeaf) {
        List<PageRef> leaves = new ArrayList<>(List.of(firstLeaf));
        long rowCount = 0;
        long pageBytes = 0;
        int step = isReverse ? -1 : 1;
        for (int index = indexes[1] + step;
                index >= 0
                        && index < parent.getEntryCount()
                        && rowCount < readAheadRowCount
                        && pageBytes < Math.min(Limits.MAX_PAGE_BYTES, readAheadRowCount * MAX_BYTES_PER_ROW);
                index += step) {
            if (exitBound != null
                    && (isReverse
                            ? parent.compareKey(index + 1, exitBound) <= 0
                            : parent.compareKey(index, exitBound) >= 0)) {
                break;
            }
            leaves.add(parent.getChild(index));
            rowCount += leaves.getLast().count();
            pageBytes += leaves.getLast().pageBytes();
        }
        reader.readAhead(leaves);
        readAheadRowCount = Math.max(readAheadRowCount, READ_AHEAD_GROWTH_FACTOR * rowCount);
    }

    private Page openPage(int level, PageRef ref) {
        closePage(level);
        Page page = reader.readPage(ref, access);
        pages[level] = page;
        return page;
    }

    private void closePage(int level) {
        Page page = pages[level];
        if (page != null) {
            pages[level] = null;
            page.close();
        }
    }

    @Override
    public void close() {
        for (int level = 0; level < pages.length; level++) {
            closePage(level);
        }
    }
}
