package io.kopra.core.transaction;

import io.kopra.api.proto.Response;
import io.kopra.core.model.HiddenEntries;
import io.kopra.core.proto.GroupState;
import java.time.Duration;

/**
 * Expires the generated ids of a group that no later commit expires, because their results may quote deleted rows. Only a
 * group with {@code has_row_quotes} pays for that entry. That flag implies cluster version 3.
 */
public final class IdleIds {
    private static final long MIN_AGE_MILLIS = Duration.ofDays(1).toMillis();

    private IdleIds() {}

    /** Returns whether {@code state} has generated ids, of which the newest was created a day before {@code wallMillis}. */
    public static boolean areExpirable(GroupState state, long wallMillis) {
        long highestMillis = state.getHighestTransactionMillis();
        return state.getHasRowQuotes()
                && highestMillis > 0
                && highestMillis >= state.getTransactionFloorMillis()
                && highestMillis < wallMillis - MIN_AGE_MILLIS;
    }

    /** Raises the floor above every stored id, unless the group has had an entry since {@code idleHistoryId}. */
    static Evaluation expireIds(long idleHistoryId, EntryBuilder entry) {
        EvaluationContext context = entry.getContext();
        GroupState state = context.state();
        Response response = context.createResponse().build();
        if (state.getHistoryId() != idleHistoryId
                || state.getCut().getEpoch() != 0
                || !areExpirable(state, Math.min(context.wallMillis(), context.majorityMillis()))) {
            return new Evaluation.Answer(response);
        }
        TransactionRecords.deleteRecordsBefore(state.getHighestTransactionMillis() + 1, entry);
        // No transaction reads these rows, so the entry takes no client position.
        HiddenEntries.hideEntry(entry.getState(), context.getVisibleHistoryId());
        return entry.buildAppend(response);
    }
}
