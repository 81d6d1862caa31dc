package io.kopra.storage.groupstore;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Iterates over a B-tree, or over a delta, which is like a tree of one leaf. It pins the pages of its current path. */
final class TreeCursor extends RowCursor {
    private final PageReader reader;
    private final Access access;
    private final PageRef root;
    private final byte @Nullable [] exitBound;

    /** By level. */
    private final @Nullable Page[] pages;

    private final int[] indexes;

    /** The cursor may end early rather than read a page that lies beyond {@code exitBound}. */
    TreeCursor(PageReader reader, Access access, PageRef root, boolean isReverse, byte @Nullable [] exitBound) {
        super(isReverse);
        this.reader = reader;
        this.access = access;
        this.root = root;
        this.exitBound = exitBound;
        this.pages = new Page[Math.max(0, root.level()) + 1];
        this.indexes = new int[pages.length];
    }

    @Override
    void seekKey(byte[] bound) {
        int level = pages.length - 1;
        Page page = pages[level] == null ? openPage(level, root) : getPage(level);
        for (; level > 0; level--) {
            indexes[level] = Math.max(0, isReverse ? page.findCeiling(bound) - 1 : page.findFloor(bound));
            page = openPage(level - 1, page.getChild(indexes[level]));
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
            Page child = openPage(level - 1, getPage(level).getChild(indexes[level]));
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
