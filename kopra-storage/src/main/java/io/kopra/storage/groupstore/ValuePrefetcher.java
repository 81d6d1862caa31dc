package io.kopra.storage.groupstore;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Loads the pages and values of several keys into the cache. The searches advance together, so they take as many serial reads as one. */
final class ValuePrefetcher {
    /** A larger value would evict more than its read costs. */
    private static final int MAX_VALUE_BYTES = 16 << 10;

    private final PageReader reader;
    private final GroupRoot root;
    private final List<Search> searches = new ArrayList<>();

    ValuePrefetcher(PageReader reader, GroupRoot root) {
        this.reader = reader;
        this.root = root;
    }

    void addKey(byte[] key) {
        Search search = new Search(key);
        if (!search.skipLoadedPages()) {
            searches.add(search);
        }
    }

    /** Takes one step of each search, and returns whether any has a further one. */
    boolean readNextPages() {
        Set<PageRef> pages = new LinkedHashSet<>();
        searches.forEach(search -> search.addLikelyPages(pages));
        reader.readAhead(List.copyOf(pages));
        searches.removeIf(search -> {
            search.readNextPage();
            return search.skipLoadedPages();
        });
        return !searches.isEmpty();
    }

    private final class Search {
        private final byte[] key;
        /** The pages that may have the key, newest first; or its value. */
        private final Deque<PageRef> pendingRefs = new ArrayDeque<>();

        Search(byte[] key) {
            this.key = key;
            long keyHash = KeyFilter.hashKey(key, 0, key.length);
            for (PageRef top : root.listTopPages()) {
                if (KeyFilter.mayContainKey(top.keyFilter(), keyHash)) {
                    pendingRefs.add(top);
                }
            }
        }

        /** The newest delta has the rows that every commit changes, so it probably ends a search that its filter matches. */
        void addLikelyPages(Set<PageRef> pages) {
            PageRef next = pendingRefs.getFirst();
            if (next.level() == PageRef.DELTA_LEVEL && next.equals(root.deltas().getFirst())) {
                pages.add(next);
            } else {
                pages.addAll(pendingRefs);
            }
        }

        /** Returns whether the search has ended. */
        boolean skipLoadedPages() {
            while (!pendingRefs.isEmpty() && !reader.needsDiskRead(pendingRefs.getFirst())) {
                readNextPage();
            }
            return pendingRefs.isEmpty();
        }

        void readNextPage() {
            PageRef ref = pendingRefs.removeFirst();
            if (ref.level() == PageRef.VALUE_LEVEL) {
                reader.readContent(ref, Access.BLOCKING).close();
                return;
            }
            try (Page page = reader.readPage(ref, Access.BLOCKING)) {
                if (ref.level() > 0) {
                    int floorIndex = page.findFloor(key);
                    if (floorIndex >= 0) {
                        pendingRefs.addFirst(page.getChild(floorIndex));
                    }
                    return;
                }
                int index = page.searchKey(key);
                if (index >= 0) {
                    pendingRefs.clear();
                    PageRef pointer = page.findPointer(index);
                    if (pointer != null && pointer.pageBytes() <= MAX_VALUE_BYTES) {
                        pendingRefs.add(pointer);
                    }
                }
            }
        }
    }
}
