package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.TimerChanges;
import io.kopra.api.proto.Timer;
import io.kopra.api.proto.TimerChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Checks what each chosen entry does to its group's timers. The {@link QueueChecker} then checks that each fired timer is
 * consumed exactly once.
 */
final class TimerChecker {
    private static final Comparator<Timer> FIRING_ORDER =
            Comparator.comparingLong(Timer::getDueMillis).thenComparing(Timer::getKey, KeyRanges.KEY_ORDER);

    private final LongSupplier majorityMillis;

    /** {@code majorityMillis} gives the highest time that the wall clocks of a majority of the sites have shown so far. */
    TimerChecker(LongSupplier majorityMillis) {
        this.majorityMillis = majorityMillis;
    }

    /** Applies {@code changes} to {@code timers}, and returns for each whether it had an effect. */
    static List<Boolean> applyChanges(NavigableMap<ByteString, Timer> timers, List<TimerChange> changes) {
        List<Boolean> effects = new ArrayList<>();
        for (TimerChange change : changes) {
            ByteString key = TimerChanges.getKey(change);
            Timer previous = timers.get(key);
            boolean isChanged =
                    change.hasSchedule() || (previous != null && (change.hasCancel() || previous.getIsSuspended()));
            if (change.hasSchedule()) {
                timers.put(key, change.getSchedule());
            } else if (change.hasCancel()) {
                timers.remove(key);
            } else if (previous != null) {
                timers.put(key, previous.toBuilder().clearIsSuspended().build());
            }
            effects.add(isChanged);
        }
        return effects;
    }

    /** Checks an entry that must make exactly {@code changes} to {@code baseTimers}. */
    void checkChanges(
            String entryName,
            NavigableMap<ByteString, Timer> baseTimers,
            List<TimerChange> changes,
            GroupVersion version) {
        NavigableMap<ByteString, Timer> expectedTimers = new TreeMap<>(baseTimers);
        applyChanges(expectedTimers, changes);
        requireTrue(
                expectedTimers.equals(version.timers()),
                "timer state",
                "%s leaves %d timers, which are not the expected %d",
                entryName,
                version.timers().size(),
                expectedTimers.size());
    }

    /** Checks an entry that no client or message has caused, and returns the timers that it fires, in order. */
    List<Timer> checkFiring(String entryName, GroupVersion previous, GroupVersion version) {
        List<Timer> firedTimers = previous.timers().values().stream()
                .filter(timer -> !timer.getIsSuspended())
                .sorted(FIRING_ORDER)
                .limit(Math.max(0, previous.timers().size() - version.timers().size()))
                .toList();
        checkChanges(
                entryName,
                previous.timers(),
                firedTimers.stream()
                        .map(timer -> TimerChange.newBuilder()
                                .setCancel(timer.getKey())
                                .build())
                        .toList(),
                version);
        if (!firedTimers.isEmpty()) {
            long earlyMillis = firedTimers.getLast().getDueMillis() - majorityMillis.getAsLong();
            requireTrue(earlyMillis <= 0, "early timer", "%s fires a timer %d ms early", entryName, earlyMillis);
            requireTrue(
                    version.state().getHiddenEntryCount() == previous.state().getHiddenEntryCount(),
                    "timer state",
                    "%s fires a timer and takes no position, so a cancel could still commit",
                    entryName);
        }
        return firedTimers;
    }

    /** Nodes find due groups by their states alone. */
    void checkSummary(String entryName, GroupVersion version) {
        requireTrue(
                version.state().getTimers().getNextDueMillis() == version.findNextDueMillis()
                        && (version.timers().isEmpty() || version.state().hasTimers()),
                "timer state",
                "%s has nextDueMillis=%d, and its earliest pending timer has %d",
                entryName,
                version.state().getTimers().getNextDueMillis(),
                version.findNextDueMillis());
    }
}
