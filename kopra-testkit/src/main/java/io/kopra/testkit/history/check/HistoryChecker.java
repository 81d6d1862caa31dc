package io.kopra.testkit.history.check;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.testkit.history.Event;
import io.kopra.testkit.history.Event.End;
import io.kopra.testkit.history.Event.Failure;
import io.kopra.testkit.history.Event.Fault;
import io.kopra.testkit.history.Event.Outage;
import io.kopra.testkit.history.Event.PlacementChange;
import io.kopra.testkit.history.Event.Read;
import io.kopra.testkit.history.Event.ReadKind;
import io.kopra.testkit.history.Event.Start;
import io.kopra.testkit.history.Event.WatchedChange;
import io.kopra.testkit.history.Event.Write;
import io.kopra.testkit.history.Guarantee;
import io.kopra.testkit.history.HistoryFile;
import io.kopra.testkit.history.ListEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Runs every check on the histories of all recorders that used one seed on one cluster. */
public final class HistoryChecker {
    private HistoryChecker() {}

    public static HistoryReport checkFiles(List<Path> files) throws IOException {
        List<History> histories = new ArrayList<>();
        for (Path file : files) {
            histories.add(new History(HistoryFile.readEvents(file)));
        }
        return checkHistories(histories);
    }

    public static HistoryReport checkHistories(List<History> histories) {
        List<Start> starts = histories.stream().map(History::start).toList();
        checkArgument(
                starts.stream().map(Start::seed).distinct().count() == 1
                        && Set.copyOf(starts).size() == starts.size(),
                "The histories must have one seed and different recorders, but have %s",
                starts);
        Violations violations = new Violations();
        for (History history : histories) {
            history.getEvents(Failure.class)
                    .forEach(failure -> violations.addViolation(failure.guarantee(), "%s", failure.message()));
        }
        Map<Integer, FinalList> lists = findFinalLists(histories, violations);
        new WriteChecker(histories, lists, violations).checkWrites();
        new RealTimeChecker(histories, lists, violations).checkOrder();
        histories.forEach(new ReadChecker(lists, violations)::checkReads);
        new PositionChecker(violations).checkPositions(histories);
        histories.forEach(new HistoryIdChecker(violations)::checkHistoryIds);
        long deliveryCount = new QueueChecker(lists, violations).checkMessages();
        return createReport(histories, deliveryCount, violations);
    }

    private static Map<Integer, FinalList> findFinalLists(List<History> histories, Violations violations) {
        Map<Integer, List<ListEntry>> longestLists = new HashMap<>();
        Set<Integer> groups = new TreeSet<>();
        for (History history : histories) {
            history.getEvents(Write.class)
                    .forEach(write -> groups.add(write.call().group()));
            for (Read read : history.getEvents(Read.class)) {
                groups.add(read.call().group());
                if (read.kind() == ReadKind.FINAL && read.state() != null) {
                    longestLists.merge(
                            read.call().group(),
                            read.state().listSuffix(),
                            (first, second) -> first.size() > second.size() ? first : second);
                }
            }
        }
        Map<Integer, FinalList> lists = new TreeMap<>();
        for (int group : groups) {
            List<ListEntry> entries = longestLists.get(group);
            if (entries == null) {
                violations.addViolation(Guarantee.RECOVERY, "No history has a final read of group %d", group);
            } else {
                lists.put(group, new FinalList(group, entries, violations));
            }
        }
        return lists;
    }

    private static HistoryReport createReport(List<History> histories, long deliveryCount, Violations violations) {
        Map<String, Long> faultCounts = new TreeMap<>();
        Map<String, Long> eventCounts = new TreeMap<>(Map.of("delivered_message", deliveryCount));
        long operationCount = 0;
        for (History history : histories) {
            for (Event event : history.events()) {
                String name = switch (event) {
                    case Write write -> write.result().outcome() + (write.isResend() ? "_resend" : "_write");
                    case Read read ->
                        (read.state() == null ? "failed" : read.kind().name()) + "_read";
                    case PlacementChange _ -> "placement_change";
                    case WatchedChange _ -> "watched_change";
                    case Outage _ -> "outage";
                    case Fault _, Failure _, Start _, End _ -> null;
                };
                if (name != null) {
                    eventCounts.merge(name.toLowerCase(Locale.ROOT), 1L, Long::sum);
                }
                if (event instanceof Write || event instanceof Read || event instanceof PlacementChange) {
                    operationCount++;
                } else if (event instanceof Fault fault) {
                    faultCounts.merge(fault.kind(), 1L, Long::sum);
                }
            }
        }
        return new HistoryReport(
                sumCounts(violations.getCounts()),
                operationCount,
                sumCounts(faultCounts),
                faultCounts,
                eventCounts,
                violations.getCounts(),
                violations.getExamples());
    }

    private static long sumCounts(Map<?, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }
}
