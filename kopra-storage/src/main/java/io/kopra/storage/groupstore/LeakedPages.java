package io.kopra.storage.groupstore;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Frees the pages that count as live although no tree has them. Release 0.2.0 left those when it deleted a tree of more than 127
 * levels. They show when a victim keeps live bytes, which would otherwise mean that cleaning has missed a page.
 */
final class LeakedPages {
    private final PageReader reader;

    /** For each victim with remaining live bytes, the size of its pages that the scanned trees have. */
    private final Map<Segment, Integer> reachableBytes = new HashMap<>();

    private LeakedPages(PageReader reader) {
        this.reader = reader;
    }

    /** Called after a checkpoint has moved its victims' pages. If one has live bytes left, it reads every inner page of the store. */
    static void freeLeakedPages(PageReader reader, Checkpoint previous, Set<Integer> victimNumbers) {
        LeakedPages scan = new LeakedPages(reader);
        for (Segment segment : reader.segments.getLiveSegments()) {
            if (victimNumbers.contains(segment.number) && segment.freedBytes.get() < segment.usage.liveBytes()) {
                scan.reachableBytes.put(segment, 0);
            }
        }
        if (scan.reachableBytes.isEmpty()) {
            return;
        }
        previous.view().scanRange(IndexTable.GROUPS, new KeyRange(Keys.EMPTY, RootIndex.END_KEY), false, (_, value) -> {
            GroupRoot root = GroupRoot.decodeRoot(value.toByteArray());
            root.deltas().forEach(scan::countSubtree);
            if (root.tree() != null) {
                scan.countSubtree(root.tree());
            }
            return true;
        });
        // A victim with a reachable page that has not moved keeps its count, and so fails the checkpoint.
        scan.reachableBytes.forEach(
                (victim, byteCount) -> victim.freedBytes.compareAndSet(byteCount, victim.usage.liveBytes()));
    }

    private void countSubtree(PageRef ref) {
        reachableBytes.computeIfPresent(
                reader.segments.getSegment(ref), (_, byteCount) -> byteCount + ref.storedBytes());
        if (ref.level() <= 0 && ref.hasFlag(PageRef.HAS_POINTERS)) {
            try (Page page = reader.readPage(ref, Access.UNCACHED)) {
                page.listPointers().forEach(this::countSubtree);
            }
        } else if (ref.level() > 0) {
            try (Page page = reader.readPage(ref, Access.UNCACHED)) {
                for (int index = 0; index < page.getEntryCount(); index++) {
                    countSubtree(page.getChild(index));
                }
            }
        }
    }
}
