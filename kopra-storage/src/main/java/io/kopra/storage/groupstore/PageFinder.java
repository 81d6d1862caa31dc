package io.kopra.storage.groupstore;

import com.google.common.collect.Lists;
import io.kopra.storage.FileRange;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the pages of a group that a checkpoint must rewrite, along the paths to some keys. It reads the children of a page together. */
abstract class PageFinder {
    final RowCursor keys;
    private final PageReader reader;
    private final Set<Long> addresses;
    private final boolean visitsAllPaths;

    private PageFinder(PageReader reader, MemtableRows keys, boolean visitsAllPaths, Set<Long> addresses) {
        this.reader = reader;
        this.keys = keys.openCursor(false);
        this.visitsAllPaths = visitsAllPaths;
        this.addresses = addresses;
    }

    /** Adds to {@code addresses} the pages that are in a victim or point to a value there, and their ancestors. */
    static void findVictimPages(
            PageReader reader, GroupRoot root, MemtableRows victimKeys, Victims victims, Set<Long> addresses) {
        boolean hasValueKeys = SegmentSummary.hasValueKeys(victimKeys);
        new PageFinder(reader, victimKeys, SegmentSummary.hasOmittedKeys(victimKeys), addresses) {
            @Override
            boolean matchesRef(PageRef ref) {
                return victims.containsRecord(ref);
            }

            @Override
            boolean needsPage(PageRef ref) {
                return ref.level() > 0
                        || (hasValueKeys
                                && ref.hasFlag(PageRef.HAS_POINTERS)
                                && !matchesRef(ref)
                                && victims.hasBudget());
            }

            @Override
            boolean matchesRows(Subtree subtree, Page page) {
                return victims.chargePointerPage(subtree.ref(), page);
            }
        }.searchRoot(root);
    }

    /** Adds to {@code addresses} the pages with a large value that one of {@code writes} hides, and their ancestors. */
    static void findHiddenLargeValues(PageReader reader, GroupRoot root, MemtableRows writes, Set<Long> addresses) {
        new PageFinder(reader, writes, false, addresses) {
            @Override
            boolean matchesRef(PageRef ref) {
                return false;
            }

            @Override
            boolean needsPage(PageRef ref) {
                return mayHaveHiddenLargeValue(ref, writes);
            }

            @Override
            boolean matchesRows(Subtree subtree, Page page) {
                for (keys.seekKey(subtree.startKey()); keys.isBelow(subtree.end()); keys.advanceRow()) {
                    int index = page.searchKey(keys.copyKey());
                    PageRef pointer = index < 0 ? null : page.findPointer(index);
                    if (index >= 0
                            && (pointer == null ? page.getInlineBytes(index) : pointer.pageBytes())
                                    >= PageRef.LARGE_VALUE_BYTES) {
                        return true;
                    }
                }
                return false;
            }
        }.searchRoot(root);
    }

    /** Reads no page. */
    static boolean mayHaveHiddenLargeValue(PageRef ref, MemtableRows writes) {
        if (!ref.hasFlag(PageRef.HAS_LARGE_VALUE)) {
            return false;
        }
        RowCursor cursor = writes.openCursor(false);
        cursor.seekKey(Keys.EMPTY);
        while (cursor.isValid
                && !KeyFilter.mayContainKey(ref.keyFilter(), KeyFilter.hashKey(cursor.copyKey(), 0, cursor.keyBytes))) {
            cursor.advanceRow();
        }
        return cursor.isValid;
    }

    abstract boolean matchesRef(PageRef ref);

    /** Returns whether the search must read the page. */
    abstract boolean needsPage(PageRef ref);

    /** {@code page} is a leaf or a delta. */
    abstract boolean matchesRows(Subtree subtree, Page page);

    final void searchRoot(GroupRoot root) {
        for (PageRef top : root.listTopPages()) {
            boolean _ = searchSubtree(new Subtree(top, 0, Keys.EMPTY, null));
        }
    }

    private boolean searchSubtree(Subtree subtree) {
        PageRef ref = subtree.ref();
        boolean isMatch = matchesRef(ref);
        if (needsPage(ref)) {
            try (Page page = reader.readPage(ref, Access.UNCACHED)) {
                isMatch |= ref.level() > 0 ? searchChildren(subtree, page) : matchesRows(subtree, page);
            }
        }
        if (isMatch) {
            addresses.add(ref.address());
        }
        return isMatch;
    }

    private boolean searchChildren(Subtree parent, Page page) {
        keys.seekKey(parent.startKey());
        List<Subtree> children = visitsAllPaths
                ? IntStream.range(0, page.getEntryCount())
                        .mapToObj(index -> Subtree.createChild(page, index, Keys.EMPTY, parent.end()))
                        .toList()
                : Subtree.listChildren(page, keys, parent.end());
        boolean hasMatch = false;
        for (List<Subtree> batch : Lists.partition(children, FileRange.MAX_BATCH_SIZE)) {
            reader.readAhead(
                    batch.stream().map(Subtree::ref).filter(this::needsPage).toList());
            for (Subtree child : batch) {
                hasMatch |= searchSubtree(child);
            }
        }
        return hasMatch;
    }
}
