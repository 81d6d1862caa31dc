package io.kopra.testkit.history.check;

import io.kopra.testkit.history.Event.Failure;
import io.kopra.testkit.history.Guarantee;
import java.util.List;
import java.util.Map;

/**
 * The result of checking histories.
 *
 * @param operationCount reads, writes and placement changes, failed ones included
 * @param eventCounts what the checks had to work on, such as {@code unknown_write} and {@code delivered_message}
 * @param violations the first few of each guarantee
 */
public record HistoryReport(
        long violationCount,
        long operationCount,
        long faultCount,
        Map<String, Long> faultCounts,
        Map<String, Long> eventCounts,
        Map<Guarantee, Long> violationCounts,
        List<Failure> violations) {}
