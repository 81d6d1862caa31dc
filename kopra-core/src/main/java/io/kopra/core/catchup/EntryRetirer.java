package io.kopra.core.catchup;

import io.kopra.core.replica.Replica;

/** Drops the entries that a {@link LogStream} has found to be stable. */
public interface EntryRetirer {
    /** {@code historyId} is that of the stream's log at {@code stablePosition}, or {@code HistoryIds.NONE} if it is unknown. */
    void retireEntries(Replica replica, long stablePosition, long historyId);
}
