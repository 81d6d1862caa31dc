package io.kopra.testkit.history;

import static java.util.Objects.requireNonNull;

/**
 * One call of the client at {@code site}. The times are from the monotonic clock of one recorder.
 *
 * @param group the index of the group in the workload
 */
public record Call(int group, String site, long startNanos, long endNanos) {
    public Call {
        requireNonNull(site, "site");
    }

    @Override
    public String toString() {
        return "group %d at site %s from %.3f s to %.3f s".formatted(group, site, startNanos / 1e9, endNanos / 1e9);
    }
}
