package io.kopra.testkit.history.check;

import io.kopra.testkit.history.Call;
import io.kopra.testkit.history.Event;
import io.kopra.testkit.history.Event.Read;
import io.kopra.testkit.history.Event.Write;
import io.kopra.testkit.history.Guarantee;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks linearizability: that there is one timeline on which each append commits at one instant, and every recorder's
 * calls keep their order. It uses the data only, and compares times only within one recorder.
 *
 * <p>The start of a write or of a current read says that an index was not committed yet. The end of any successful call
 * says that an index was. The checker replays each recorder's bounds in time order, and lets an end pass only after
 * all starts, of any recorder, that precede its index. If every recorder is blocked, the bounds form a cycle.
 */
final class RealTimeChecker {
    private record Bound(int recorder, long timeNanos, boolean isEnd, int group, long index, Event event) {}

    private final Violations violations;
    private final List<Deque<Bound>> boundsByRecorder = new ArrayList<>();

    /** By group, the starts that the replay has not passed, lowest index first. */
    private final Map<Integer, NavigableSet<Bound>> pendingStarts = new HashMap<>();

    RealTimeChecker(List<History> histories, Map<Integer, FinalList> lists, Violations violations) {
        this.violations = violations;
        for (History history : histories) {
            List<Bound> bounds = listBounds(boundsByRecorder.size(), history, lists);
            bounds.sort(Comparator.comparingLong(Bound::timeNanos).thenComparing(Bound::isEnd));
            bounds.stream()
                    .filter(bound -> !bound.isEnd())
                    .forEach(bound -> getStarts(bound).add(bound));
            boundsByRecorder.add(new ArrayDeque<>(bounds));
        }
    }

    void checkOrder() {
        while (boundsByRecorder.stream().anyMatch(bounds -> !bounds.isEmpty())) {
            boolean hasAdvanced = false;
            for (Deque<Bound> bounds : boundsByRecorder) {
                while (!bounds.isEmpty() && findBlockingStart(bounds.getFirst()) == null) {
                    Bound bound = bounds.removeFirst();
                    if (!bound.isEnd()) {
                        getStarts(bound).remove(bound);
                    }
                    hasAdvanced = true;
                }
            }
            if (!hasAdvanced) {
                reportCycle();
            }
        }
    }

    private static List<Bound> listBounds(int recorder, History history, Map<Integer, FinalList> lists) {
        List<Bound> bounds = new ArrayList<>();
        for (Observation observation : Observation.listObservations(history)) {
            Call call = observation.call();
            bounds.add(new Bound(
                    recorder, call.endNanos(), true, call.group(), observation.length(), observation.event()));
            if (observation.event() instanceof Read read && read.kind().isCurrent()) {
                bounds.add(new Bound(recorder, call.startNanos(), false, call.group(), observation.length() + 1, read));
            }
        }
        for (Write write : history.getEvents(Write.class)) {
            FinalList list = lists.get(write.call().group());
            int index = list == null || write.isResend() ? 0 : list.findIndex(write.token());
            if (index != 0) {
                bounds.add(new Bound(
                        recorder, write.call().startNanos(), false, write.call().group(), index, write));
            }
        }
        return bounds;
    }

    private NavigableSet<Bound> getStarts(Bound bound) {
        return pendingStarts.computeIfAbsent(
                bound.group(),
                _ -> new TreeSet<>(Comparator.comparingLong(Bound::index)
                        .thenComparingInt(Bound::recorder)
                        .thenComparingLong(Bound::timeNanos)));
    }

    private @Nullable Bound findBlockingStart(Bound bound) {
        NavigableSet<Bound> starts = getStarts(bound);
        return bound.isEnd() && !starts.isEmpty() && starts.first().index() <= bound.index() ? starts.first() : null;
    }

    /** Follows the blocked recorders until one repeats, and drops one start of that cycle. */
    private void reportCycle() {
        List<Bound> ends = new ArrayList<>();
        Bound end = boundsByRecorder.stream()
                .filter(bounds -> !bounds.isEmpty())
                .findFirst()
                .orElseThrow()
                .getFirst();
        while (!ends.contains(end)) {
            ends.add(end);
            end = boundsByRecorder.get(getStarts(end).first().recorder()).getFirst();
        }
        String cycle = ends.subList(ends.indexOf(end), ends.size()).stream()
                .map(bound -> "%s precedes %s in the list"
                        .formatted(getStarts(bound).first().event(), bound.event()))
                .collect(Collectors.joining("; "));
        violations.addViolation(
                Guarantee.REAL_TIME_ORDER, "The order of the data contradicts the order of the calls: %s", cycle);
        getStarts(end).removeFirst();
    }
}
