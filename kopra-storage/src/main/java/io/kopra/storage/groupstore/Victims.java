package io.kopra.storage.groupstore;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * The segments that one checkpoint cleans. A small value moves only with the page that points to it, so the values of one
 * segment can cost many times its size. Past a budget for those pages, the rest waits for a later checkpoint.
 */
final class Victims {
    private final Set<Integer> numbers;
    private final AtomicLong remainingPageBytes;

    Victims(List<Segment> segments, long maxPointerPageBytes) {
        numbers = segments.stream().map(segment -> segment.number).collect(Collectors.toSet());
        remainingPageBytes = new AtomicLong(maxPointerPageBytes);
    }

    boolean containsRecord(PageRef ref) {
        return !numbers.isEmpty() && numbers.contains(ref.getSegmentNumber());
    }

    boolean hasBudget() {
        return remainingPageBytes.get() > 0;
    }

    /** Returns whether {@code page} points to a value in a victim, and then counts it against the budget. */
    boolean chargePointerPage(PageRef ref, Page page) {
        boolean hasVictim = Iterables.any(page.listPointers(), this::containsRecord);
        remainingPageBytes.addAndGet(hasVictim ? -ref.storedBytes() : 0);
        return hasVictim;
    }

    /** Returns the segments that must have no live record at the end of the checkpoint. */
    Set<Integer> listEmptiedNumbers() {
        return hasBudget() ? numbers : Set.of();
    }
}
