package io.kopra.client;

import io.kopra.api.TimerChanges;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Timer;
import java.util.List;

/** Pending and suspended timers, in key order. If {@code hasMore}, others may follow the last one. */
public record TimerPage(List<Timer> timers, boolean hasMore) {
    /** Parses the result of a {@code scan_timers} query. */
    public static TimerPage parsePage(QueryResult page) {
        return new TimerPage(
                page.getRowsList().stream()
                        .map(row -> TimerChanges.parseTimer(row.getValue()))
                        .toList(),
                page.getHasMore());
    }
}
