package io.kopra.testkit.history.check;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.kopra.api.HistoryIds;
import io.kopra.testkit.history.Call;
import io.kopra.testkit.history.Event;
import io.kopra.testkit.history.Guarantee;

/** Checks that each group's positions and history ids correspond one to one, across all recorders. */
final class HistoryIdChecker {
    private final Violations violations;

    /** By group and position. */
    private final Table<Integer, Long, Long> historyIds = HashBasedTable.create();

    /** By group and history id. */
    private final Table<Integer, Long, Long> positions = HashBasedTable.create();

    HistoryIdChecker(Violations violations) {
        this.violations = violations;
    }

    void checkHistoryIds(History history) {
        for (Event event : history.events()) {
            switch (event) {
                case Event.Write write ->
                    checkPair(
                            write.call(),
                            write.result().position(),
                            write.result().historyId());
                case Event.PlacementChange change ->
                    checkPair(
                            change.call(),
                            change.result().position(),
                            change.result().historyId());
                case Event.Read read
                when read.state() != null ->
                    checkPair(read.call(), read.state().position(), read.state().historyId());
                case Event.WatchedChange change -> checkPair(change.call(), change.position(), change.historyId());
                default -> {}
            }
        }
    }

    /** Failed calls, position 0 and the histories of release 0.5.0 have no id. */
    private void checkPair(Call call, long position, long historyId) {
        if (historyId == HistoryIds.NONE) {
            return;
        }
        long expectedId = historyIds.row(call.group()).computeIfAbsent(position, _ -> historyId);
        long expectedPosition = positions.row(call.group()).computeIfAbsent(historyId, _ -> position);
        if (historyId != expectedId || position != expectedPosition) {
            violations.addViolation(
                    Guarantee.HISTORY_ID,
                    "%s returned %s, and another call returned %s",
                    call,
                    HistoryIds.formatPosition(position, historyId),
                    historyId != expectedId
                            ? HistoryIds.formatPosition(position, expectedId)
                            : HistoryIds.formatPosition(expectedPosition, historyId));
        }
    }
}
