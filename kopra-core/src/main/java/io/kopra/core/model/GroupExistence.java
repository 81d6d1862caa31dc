package io.kopra.core.model;

import io.kopra.api.HistoryIds;
import io.kopra.core.proto.GroupStateOrBuilder;

/**
 * A group exists from its first write until its deletion. Before that write, its log can have entries and its state a
 * placement: the records of transactions that changed nothing need both (journal/hidden-entries.md).
 */
public final class GroupExistence {
    private GroupExistence() {}

    /** Returns whether no entry up to {@code state} has written the group, or a restore of the cluster has undone them all. */
    public static boolean isUnwritten(GroupStateOrBuilder state) {
        if (HiddenEntries.isHidden(state) && state.getLastHiddenEntry().getVisibleHistoryId() == HistoryIds.NONE) {
            return true;
        }
        // The states of data formats 1 to 6 have a placement and no history id.
        boolean hasEntry = Placements.isAssigned(state.getPlacement()) || state.getHistoryId() != HistoryIds.NONE;
        return !hasEntry || state.getIsUnwritten();
    }

    /** Returns whether the group is unwritten or deleted. Only a deleted group makes dead letters of its messages. */
    public static boolean isAbsent(GroupStateOrBuilder state) {
        return state.getIsDeleted() || isUnwritten(state);
    }
}
