package io.kopra.core.model;

import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.GroupStateOrBuilder;
import io.kopra.core.proto.HiddenEntry;

/**
 * A hidden entry stores the record of a transaction that wrote nothing. It has a log position and a history id like any
 * entry, but clients go on seeing those of the last visible entry (journal/hidden-entries.md).
 */
public final class HiddenEntries {
    private HiddenEntries() {}

    /** Hides the entry whose state is {@code state}. {@code visibleHistoryId} is what clients see before that entry. */
    public static void hideEntry(GroupState.Builder state, long visibleHistoryId) {
        state.setHiddenEntryCount(state.getHiddenEntryCount() + 1)
                .setLastHiddenEntry(HiddenEntry.newBuilder()
                        .setHistoryId(state.getHistoryId())
                        .setVisibleHistoryId(visibleHistoryId));
    }

    /** Returns whether the entry that led to {@code state} is hidden. */
    public static boolean isHidden(GroupStateOrBuilder state) {
        return state.hasLastHiddenEntry() && state.getLastHiddenEntry().getHistoryId() == state.getHistoryId();
    }

    /** Returns what clients see for {@code historyId}, which is of the entry that led to {@code state} or of the one before. */
    public static long convertToVisibleId(long historyId, GroupStateOrBuilder state) {
        return state.hasLastHiddenEntry() && state.getLastHiddenEntry().getHistoryId() == historyId
                ? state.getLastHiddenEntry().getVisibleHistoryId()
                : historyId;
    }

    /** Returns the history id that clients see of {@code state}, the state after {@code logPosition}. */
    public static long getVisibleHistoryId(long logPosition, GroupStateOrBuilder state) {
        return convertToVisibleId(HistoryChain.getHistoryId(logPosition, state), state);
    }
}
