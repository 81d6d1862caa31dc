package io.kopra.mailserver.account;

import io.kopra.mailstore.proto.UidInterval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Sets of UIDs, as ascending lists of disjoint intervals. */
public final class UidIntervals {
    private UidIntervals() {}

    public static UidInterval createInterval(long first, long last) {
        return UidInterval.newBuilder().setFirst(first).setLast(last).build();
    }

    public static List<UidInterval> collectUids(LongStream uids) {
        return mergeIntervals(uids.mapToObj(uid -> createInterval(uid, uid)));
    }

    public static List<UidInterval> mergeIntervals(Stream<UidInterval> intervals) {
        List<UidInterval> merged = new ArrayList<>();
        intervals.sorted(Comparator.comparingLong(UidInterval::getFirst)).forEachOrdered(interval -> {
            if (merged.isEmpty() || interval.getFirst() - 1 > merged.getLast().getLast()) {
                merged.add(interval);
            } else if (interval.getLast() > merged.getLast().getLast()) {
                merged.add(createInterval(merged.removeLast().getFirst(), interval.getLast()));
            }
        });
        return merged;
    }

    /** Returns the UIDs of {@code intervals} from {@code first} through {@code last}. */
    public static List<UidInterval> clipIntervals(List<UidInterval> intervals, long first, long last) {
        return intervals.stream()
                .map(interval ->
                        createInterval(Math.max(first, interval.getFirst()), Math.min(last, interval.getLast())))
                .filter(interval -> interval.getFirst() <= interval.getLast())
                .toList();
    }
}
