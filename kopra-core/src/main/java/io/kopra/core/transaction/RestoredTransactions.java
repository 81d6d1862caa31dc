package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.LastRestore;
import io.kopra.core.proto.TransactionRecord;
import io.kopra.core.proto.UndoPolicy;
import org.jspecify.annotations.Nullable;

/**
 * Transaction ids across a restore (journal/restored-ids.md). The backup's records are staged and switched with its
 * rows, so they name exactly the transactions whose effects those rows contain. The group's own records from before the
 * restore stay in place: a refusal remains valid, and a commit that the backup lacks has been undone.
 */
final class RestoredTransactions {
    private static final RequestError UNDONE =
            KopraException.createError(ErrorCode.TRANSACTION_UNDONE, "A restore of the group undid the transaction");

    private static final RequestError NOT_IN_BACKUP = KopraException.createError(
            ErrorCode.TRANSACTION_ID_TOO_OLD, "The group was restored from a backup without generated transaction ids");

    private RestoredTransactions() {}

    /**
     * Returns what a resend gets from {@code record}, a row of {@link RowSpace#TRANSACTION_IDS} whose id the last restored
     * backup lacks. Returns null if the id may execute again.
     */
    static @Nullable TransactionRecord applyUndoPolicy(TransactionId id, TransactionRecord record, GroupState state) {
        LastRestore restore = state.getLastRestore();
        UndoPolicy policy = record.getUndoPolicy();
        if (record.getPosition() >= restore.getPosition()
                || record.hasError()
                || policy == UndoPolicy.UNDO_POLICY_KEEP) {
            return record;
        }
        if (!id.isNamed()) {
            return createRefusal(restore.getHasGeneratedIds() ? UNDONE : NOT_IN_BACKUP, record.getPosition());
        }
        boolean hasSurvivingMessages =
                policy != UndoPolicy.UNDO_POLICY_EXECUTE && record.getPosition() >= restore.getClusterRestorePosition();
        return hasSurvivingMessages ? createRefusal(UNDONE, record.getPosition()) : null;
    }

    /** Stages the records of {@code chunk}. Throws {@code INVALID_REQUEST} if one is malformed. */
    static void stageRecords(RestoreChunk chunk, EntryBuilder entry) {
        GroupState backupState = parseInput(GroupState.parser(), chunk.getStoredState(), "stored_state");
        for (Row row : chunk.getTransactionRowsList()) {
            if (!RowSpace.isTransactionKey(row.getKey(), backupState)) {
                throw new KopraException(ErrorCode.INVALID_REQUEST, "transaction_rows has a key of another row space");
            }
            TransactionId id = new TransactionId(RowSpace.decodeKey(row.getKey()));
            TransactionRecord record = parseInput(TransactionRecord.parser(), row.getValue(), "transaction_rows");
            // The copied group's own restored records follow in key order, and overwrite these.
            if (RowSpace.TRANSACTION_IDS.containsKey(row.getKey())) {
                record = applyUndoPolicy(id, record, backupState);
            }
            if (record != null) {
                stageRecord(id, chunk.getIsDeleted() ? ResultEraser.eraseRecord(record) : record, entry);
            }
        }
    }

    private static void stageRecord(TransactionId id, TransactionRecord record, EntryBuilder entry) {
        EvaluationContext context = entry.getContext();
        entry.addMutation(RowSpace.getStagingIdSpace(context.state()).createPut(id.bytes(), record.toByteString()));
        // The next restore deletes the restored records, after which this id must still not execute.
        if (id.isNamed()
                && record.getUndoPolicy() == UndoPolicy.UNDO_POLICY_REFUSE
                && TransactionRecords.findRecord(id, context) == null) {
            TransactionRecord refusal =
                    createRefusal(record.hasError() ? record.getError() : UNDONE, context.getClientPosition());
            entry.addMutation(RowSpace.TRANSACTION_IDS.createPut(id.bytes(), refusal.toByteString()));
        }
    }

    /** Marks every earlier record as from before a restore. {@code entry} has already exchanged the row spaces. */
    static void switchRecords(RestoreChunk lastChunk, EntryBuilder entry) {
        GroupState backupState = parseInput(GroupState.parser(), lastChunk.getStoredState(), "stored_state");
        GroupState.Builder state = entry.getState();
        if (state.hasLastRestore()) {
            entry.addMutation(RowSpace.getStagingIdSpace(state).createRangeDelete(KeyRanges.ALL_KEYS));
        }
        LastRestore.Builder restore = state.getLastRestoreBuilder()
                .setPosition(entry.getPosition())
                .setHasGeneratedIds(lastChunk.hasStoredState());
        if (lastChunk.getIsClusterRestore()) {
            restore.setClusterRestorePosition(entry.getPosition());
        }
        state.setHighestTransactionMillis(
                Math.max(state.getHighestTransactionMillis(), backupState.getHighestTransactionMillis()));
        // The restored rows contain the effects of the ids that the copied group had forgotten.
        TransactionRecords.deleteRecordsBefore(
                Math.min(
                        backupState.getTransactionFloorMillis(),
                        entry.getContext().wallMillis()),
                entry);
    }

    private static TransactionRecord createRefusal(RequestError error, long position) {
        return TransactionRecord.newBuilder()
                .setError(error)
                .setPosition(position)
                .build();
    }

    private static <T> T parseInput(Parser<T> parser, ByteString bytes, String fieldName) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new KopraException(ErrorCode.INVALID_REQUEST, fieldName + " is malformed: " + exception.getMessage());
        }
    }
}
