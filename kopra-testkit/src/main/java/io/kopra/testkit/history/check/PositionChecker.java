package io.kopra.testkit.history.check;

import io.kopra.testkit.history.Call;
import io.kopra.testkit.history.Event.Read;
import io.kopra.testkit.history.Event.ReadKind;
import io.kopra.testkit.history.Guarantee;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks the positions that the store reported against the order of the data. */
final class PositionChecker {
    /** The group, and the site if only that site's client counts. */
    private record Scope(int group, @Nullable String site) {}

    private final Violations violations;
    private final Map<Integer, List<Observation>> observationsByGroup = new TreeMap<>();

    PositionChecker(Violations violations) {
        this.violations = violations;
    }

    void checkPositions(List<History> histories) {
        for (History history : histories) {
            List<Observation> observations = Observation.listObservations(history);
            observations.forEach(this::addObservation);
            checkMonotonicReads(observations);
        }
        observationsByGroup.values().forEach(this::checkLengths);
    }

    private void addObservation(Observation observation) {
        List<Observation> observations =
                observationsByGroup.computeIfAbsent(observation.call().group(), _ -> new ArrayList<>());
        observations.add(observation);
        if (!(observation.event() instanceof Read)) {
            // An append at a position also fixes the length at the position before it.
            observations.add(new Observation(
                    observation.event(), observation.call(), observation.position() - 1, observation.length() - 1));
        }
    }

    /** One position holds at most one append. */
    private void checkLengths(List<Observation> observations) {
        observations.sort(Comparator.comparingLong(Observation::position));
        for (int index = 1; index < observations.size(); index++) {
            Observation earlier = observations.get(index - 1);
            Observation later = observations.get(index);
            long appendCount = later.length() - earlier.length();
            if (appendCount < 0 || appendCount > later.position() - earlier.position()) {
                violations.addViolation(
                        Guarantee.SERIAL_ORDER,
                        "The positions and lengths of %s and %s contradict each other",
                        earlier.event(),
                        later.event());
            }
        }
    }

    /** A current read is not behind any earlier call, and a snapshot read not behind one of its own client. */
    private void checkMonotonicReads(List<Observation> observations) {
        Deque<Observation> unfinished = observations.stream()
                .sorted(Comparator.comparingLong(
                        observation -> observation.call().endNanos()))
                .collect(Collectors.toCollection(ArrayDeque::new));
        Map<Scope, Observation> newestByScope = new HashMap<>();
        observations.sort(
                Comparator.comparingLong(observation -> observation.call().startNanos()));
        for (Observation observation : observations) {
            Call call = observation.call();
            while (!unfinished.isEmpty() && unfinished.getFirst().call().endNanos() < call.startNanos()) {
                Observation finished = unfinished.removeFirst();
                for (String site : Arrays.asList(null, finished.call().site())) {
                    newestByScope.merge(
                            new Scope(finished.call().group(), site),
                            finished,
                            (first, second) -> first.position() >= second.position() ? first : second);
                }
            }
            if (observation.event() instanceof Read read && read.kind() != ReadKind.AT_LEAST) {
                Observation newest =
                        newestByScope.get(new Scope(call.group(), read.kind().isCurrent() ? null : call.site()));
                if (newest != null && observation.position() < newest.position()) {
                    violations.addViolation(Guarantee.READ_POSITION, "%s is behind %s", read, newest.event());
                }
            }
        }
    }
}
