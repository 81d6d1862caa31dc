package io.kopra.core.watch;

import io.kopra.core.model.HistoryChain;

/**
 * Locates a committed entry in its group's history.
 *
 * @param position a client position
 * @param previousHistoryId that of the state which the entry changed, or {@link HistoryChain#UNKNOWN_ID}
 */
public record EntryLink(long position, long historyId, long previousHistoryId) {}
