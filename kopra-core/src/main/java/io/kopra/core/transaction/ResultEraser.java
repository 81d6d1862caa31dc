package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.Jobs;
import io.kopra.api.KeyRanges;
import io.kopra.api.RowReader;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.ErasedResult;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.GroupStateOrBuilder;
import io.kopra.core.proto.LastDeletion;
import io.kopra.core.proto.TransactionRecord;

/**
 * Removes the results and error messages from a deleted group's transaction records (journal/group-deletion.md). One
 * entry rewrites a bounded number of records. If more remain, the group's state has the next key, and the deletion's
 * outcome stays unknown until its resends have erased them all.
 */
final class ResultEraser {
    /** A page has up to {@link io.kopra.api.Limits#DEFAULT_PAGE_ROWS} records. */
    static final int MAX_PAGES_PER_ENTRY = 64;

    private ResultEraser() {}

    /** Records that {@code entry} deletes the group, and erases the first records. */
    static void startErasure(EntryBuilder entry) {
        entry.getState()
                .setLastDeletion(LastDeletion.newBuilder()
                        .setPosition(entry.getPosition())
                        .setLogPosition(entry.getContext().logPosition() + 1)
                        .setNextRecordKey(RowSpace.TRANSACTION_IDS.encodeKey(ByteString.EMPTY)));
        continueErasure(entry);
    }

    /** Makes the next {@link #continueErasure} start at the dead letters, and then visit every record again. */
    static void restartErasure(EntryBuilder entry) {
        entry.getState().getLastDeletionBuilder().setNextRecordKey(RowSpace.DEAD_LETTERS.encodeKey(ByteString.EMPTY));
    }

    static boolean isErasing(GroupStateOrBuilder state) {
        return !state.getLastDeletion().getNextRecordKey().isEmpty();
    }

    static void continueErasure(EntryBuilder entry) {
        ByteString nextKey = entry.getState().getLastDeletion().getNextRecordKey();
        for (int pageCount = 0; pageCount < MAX_PAGES_PER_ENTRY && !nextKey.isEmpty(); pageCount++) {
            nextKey = RowSpace.DEAD_LETTERS.containsKey(nextKey)
                    ? eraseOwnDeadLetters(nextKey, entry)
                    : erasePage(nextKey, entry);
        }
        entry.getState().getLastDeletionBuilder().setNextRecordKey(nextKey);
    }

    /** Returns whether the last deletion in {@code state} erases {@code record}, a restored one if {@code isRestored}. */
    static boolean isErasedByDeletion(TransactionRecord record, boolean isRestored, GroupStateOrBuilder state) {
        long deletionPosition = state.getLastDeletion().getPosition();
        return isRestored
                ? state.getLastRestore().getPosition() <= deletionPosition
                : record.getPosition() < deletionPosition;
    }

    /** Like {@link #eraseRecord}, and sets {@code is_result_erased} and {@code erased_result} unless {@code record} is a refusal. */
    static TransactionRecord markErased(TransactionRecord record, ErasedResult erasedResult) {
        return record.hasError()
                ? eraseRecord(record)
                : eraseRecord(record).toBuilder()
                        .setIsResultErased(true)
                        .setErasedResult(erasedResult)
                        .build();
    }

    /** The same for a record that {@code entry} stores. {@code isDeleted} is false if the transaction's effects remain. */
    static TransactionRecord markErased(TransactionRecord record, boolean isDeleted, EntryBuilder entry) {
        if (!entry.storesVersion3Fields()) {
            return markErased(record, ErasedResult.ERASED_RESULT_UNSPECIFIED);
        }
        return markErased(
                record, isDeleted ? ErasedResult.ERASED_RESULT_DELETED : Jobs.classifyResult(record.getResult()));
    }

    /** Returns what the record of {@code transactionId} retains of its erased result. The id may be empty. */
    static ErasedResult findErasedResult(ByteString transactionId, GroupState state, RowReader rows) {
        // The lookup of a record uses only the state and the rows of its context.
        TransactionRecord record = transactionId.isEmpty()
                ? null
                : TransactionRecords.findRecord(
                        new TransactionId(transactionId),
                        new EvaluationContext(0, new EvaluationContext.Proposer(0, 0, 0, 0), state, rows, 0, 0));
        return record == null ? ErasedResult.ERASED_RESULT_UNSPECIFIED : record.getErasedResult();
    }

    /** Returns the part of {@code record} that deduplication needs. */
    static TransactionRecord eraseRecord(TransactionRecord record) {
        TransactionRecord.Builder erased = record.toBuilder().clearResult().clearQuotes();
        if (record.hasError()) {
            erased.setError(RequestError.newBuilder()
                    .setCodeValue(record.getError().getCodeValue())
                    .setIsRetryable(record.getError().getIsRetryable()));
        }
        return erased.build();
    }

    private static ByteString eraseOwnDeadLetters(ByteString startKey, EntryBuilder entry) {
        QueryResult page = scanPage(RowSpace.DEAD_LETTERS, startKey, entry);
        for (Row row : page.getRowsList()) {
            if (Inbox.isOwnMessageOfDeletedGroup(
                    Inbox.decodeDeadLetter(row.getValue(), entry).getDeadLetter())) {
                Inbox.removeDeadLetter(row.getKey(), entry);
            }
        }
        return page.getHasMore()
                ? encodeNextKey(RowSpace.DEAD_LETTERS, page)
                : RowSpace.TRANSACTION_IDS.encodeKey(ByteString.EMPTY);
    }

    static QueryResult scanPage(RowSpace space, ByteString startKey, EntryBuilder entry) {
        QueryResult page = new RowSpaceReader(space, entry.getContext().rows())
                .scanRows(Scan.newBuilder()
                        .setRange(KeyRanges.createRange(RowSpace.decodeKey(startKey), ByteString.EMPTY))
                        .build());
        entry.reserveBytes(page.getSerializedSize());
        return page;
    }

    static ByteString encodeNextKey(RowSpace space, QueryResult page) {
        return space.encodeKey(
                KeyRanges.computeSuccessor(page.getRowsList().getLast().getKey()));
    }

    /** Returns the stored key at which the next page starts, or an empty key after the last page. */
    private static ByteString erasePage(ByteString startKey, EntryBuilder entry) {
        GroupState.Builder state = entry.getState();
        long deletionPosition = state.getLastDeletion().getPosition();
        RowSpace restoredSpace = RowSpace.getRestoredIdSpace(state);
        boolean isRestored = !RowSpace.TRANSACTION_IDS.containsKey(startKey);
        if (isRestored && !restoredSpace.containsKey(startKey)) {
            // Release 0.2.0 has damaged the key, or a restore has exchanged the spaces.
            return RowSpace.TRANSACTION_IDS.encodeKey(ByteString.EMPTY);
        }
        if (isRestored && (!state.hasLastRestore() || state.getLastRestore().getPosition() > deletionPosition)) {
            return ByteString.EMPTY;
        }
        RowSpace space = isRestored ? restoredSpace : RowSpace.TRANSACTION_IDS;
        QueryResult page = scanPage(space, startKey, entry);
        for (Row row : page.getRowsList()) {
            TransactionRecord record = StoredMessages.parseMessage(TransactionRecord.parser(), row.getValue());
            TransactionRecord erased = eraseRecord(record);
            if (isErasedByDeletion(record, isRestored, state) && !erased.equals(record)) {
                entry.addMutation(space.createPut(row.getKey(), erased.toByteString()));
            }
        }
        if (page.getHasMore()) {
            return encodeNextKey(space, page);
        }
        return isRestored ? ByteString.EMPTY : restoredSpace.encodeKey(ByteString.EMPTY);
    }
}
