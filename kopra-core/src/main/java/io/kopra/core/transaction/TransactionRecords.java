package io.kopra.core.transaction;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.HistoryIds;
import io.kopra.api.KeyRanges;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErasedResult;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.RowQuotes;
import io.kopra.core.proto.TransactionRecord;
import io.kopra.core.proto.UndoPolicy;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The record of each transaction id that a group has executed (journal/transaction-ids.md).
 *
 * <p>Safety uses no clock: an id at or above the group's floor has its row if it was executed, and an id below the
 * floor never executes. (A backup without ids has a {@linkplain RestoredTransactions#expireGeneratedIds bound} of its own.)
 * Clocks decide only when the floor rises. It rises to a value that was computed at its previous
 * rise from the lowest of the leader's, the client's and a majority's clock, so no single step of them expires an id early.
 */
final class TransactionRecords {
    private static final int FLOOR_RISES_PER_WINDOW = 4;

    private final long windowMillis;

    /** The floor rises only after this many ids, so that a rarely written group seldom pays for a range delete. */
    private final int minIdsPerFloorRise;

    TransactionRecords(Duration deduplicationWindow, int minIdsPerFloorRise) {
        this.minIdsPerFloorRise = minIdsPerFloorRise;
        this.windowMillis = deduplicationWindow.toMillis();
    }

    /** Returns whether {@code id} is newer than every id that the group has stored, and so has no row. */
    static boolean isNewest(TransactionId id, GroupState state) {
        return !id.isNamed() && id.getCreationTimeMillis() > state.getHighestTransactionMillis();
    }

    /** Returns the first response of {@code id} or a refusal of its age, or null if {@code id} may execute. */
    @Nullable
    Response findResponse(TransactionId id, boolean isResend, EvaluationContext context) {
        if (id.isNamed()) {
            return readResponse(id, context);
        }
        GroupState state = context.state();
        long creationMillis = id.getCreationTimeMillis();
        if (creationMillis < state.getTransactionFloorMillis()) {
            return createTooOldResponse(creationMillis, context);
        }
        Response firstResponse = isNewest(id, state) ? null : readResponse(id, context);
        // The next rise would delete the row of such an id at once. A first copy can still be given a new id.
        boolean expiresEarly = creationMillis
                < Math.min(state.getNextTransactionFloorMillis(), isFloorAhead(context) ? Long.MAX_VALUE : context.wallMillis() - windowMillis);
        boolean mayBeInRestoredRows = creationMillis < state.getLastRestore().getUnrecordedIdsEndMillis();
        return firstResponse == null && (mayBeInRestoredRows || (expiresEarly && !isResend))
                ? createTooOldResponse(creationMillis, context)
                : firstResponse;
    }

    /** Adds the row of {@code commit} to {@code entry}, which has its effects, and occasionally a delete of expired rows. */
    void recordResponse(CommitRequest commit, Response response, EntryBuilder entry) {
        TransactionId id = new TransactionId(commit.getTransactionId());
        TransactionRecord.Builder record = TransactionRecord.newBuilder()
                .setPosition(response.getPosition())
                .setHistoryId(response.getHistoryId())
                .setResult(response.getResult());
        if (response.hasError()) {
            record.setError(response.getError());
        } else {
            record.setUndoPolicy(chooseUndoPolicy(id, commit, entry));
        }
        RowQuotes quotes =
                entry.getQuotedRows() == null ? null : entry.getQuotedRows().findQuotes(record);
        if (quotes != null) {
            record.setQuotes(quotes);
            entry.getState().setHasRowQuotes(true);
        }
        if (!id.isNamed()) {
            GroupState.Builder state = entry.getState();
            long creationMillis = id.getCreationTimeMillis();
            state.setHighestTransactionMillis(Math.max(state.getHighestTransactionMillis(), creationMillis));
            raiseFloor(creationMillis, entry);
        }
        entry.addMutation(
                RowSpace.TRANSACTION_IDS.createPut(id.bytes(), record.build().toByteString()));
    }

    private static UndoPolicy chooseUndoPolicy(TransactionId id, CommitRequest commit, EntryBuilder entry) {
        if (commit.hasRestoreChunk()) {
            return commit.getRestoreChunk().getIsLast() ? UndoPolicy.UNDO_POLICY_REFUSE : UndoPolicy.UNDO_POLICY_KEEP;
        }
        if (commit.hasSetPlacement()) {
            return UndoPolicy.UNDO_POLICY_KEEP;
        }
        return id.isNamed() && !entry.hasMessages() ? UndoPolicy.UNDO_POLICY_EXECUTE : UndoPolicy.UNDO_POLICY_REFUSE;
    }

    /** Raises the floor to {@code floorMillis}, unless it is there already. */
    static void deleteRecordsBefore(long floorMillis, EntryBuilder entry) {
        GroupState.Builder state = entry.getState();
        if (floorMillis > state.getTransactionFloorMillis()) {
            KeyRange range =
                    KeyRanges.createRange(encodeTime(state.getTransactionFloorMillis()), encodeTime(floorMillis));
            entry.addMutation(RowSpace.TRANSACTION_IDS.createRangeDelete(range));
            if (state.hasLastRestore()) {
                entry.addMutation(RowSpace.getRestoredIdSpace(state)
                        .createRangeDelete(range.toBuilder().clearStart().build()));
            }
            state.setTransactionFloorMillis(floorMillis);
        }
    }

    private void raiseFloor(long creationMillis, EntryBuilder entry) {
        GroupState.Builder state = entry.getState();
        if (state.getRecentTransactionCount() < minIdsPerFloorRise) {
            state.setRecentTransactionCount(state.getRecentTransactionCount() + 1);
            return;
        }
        if (isFloorAhead(entry.getContext())) {
            raiseFloorByRunningTime(entry);
            return;
        }
        long wallMillis = entry.getContext().wallMillis();
        long expiryMillis = Math.max(
                0, Longs.min(wallMillis, creationMillis, entry.getContext().majorityMillis()) - windowMillis);
        long nextFloorMillis = state.getNextTransactionFloorMillis();
        if (nextFloorMillis > wallMillis - windowMillis) {
            // The clock that computed the next floor was ahead of this one.
            state.setNextTransactionFloorMillis(expiryMillis);
        } else if (expiryMillis - nextFloorMillis >= windowMillis / FLOOR_RISES_PER_WINDOW) {
            deleteRecordsBefore(nextFloorMillis, entry);
            state.setNextTransactionFloorMillis(expiryMillis).setRecentTransactionCount(0);
        }
    }

    private static boolean isFloorAhead(EvaluationContext context) {
        return context.state().getTransactionFloorMillis() > context.wallMillis();
    }

    /** The floor rises by half of the leader's monotonic time, so that real time still reaches it. */
    private void raiseFloorByRunningTime(EntryBuilder entry) {
        GroupState.Builder state = entry.getState();
        EvaluationContext.Proposer proposer = entry.getContext().proposer();
        long elapsedMillis = (proposer.startNanos() - state.getNextFloorNanos()) / 1_000_000;
        if (state.getFloorProposerHash() == proposer.hash() && elapsedMillis >= 0) {
            if (elapsedMillis < windowMillis) {
                return;
            }
            deleteRecordsBefore(state.getNextTransactionFloorMillis(), entry);
            state.setNextTransactionFloorMillis(Math.min(
                    state.getHighestTransactionMillis() + 1, state.getTransactionFloorMillis() + elapsedMillis / 2));
        }
        state.setFloorProposerHash(proposer.hash()).setNextFloorNanos(proposer.startNanos()).setRecentTransactionCount(0);
    }

    private static @Nullable Response readResponse(TransactionId id, EvaluationContext context) {
        TransactionRecord record = findRecord(id, context);
        if (record == null) {
            return null;
        }
        Response.Builder response = Response.newBuilder()
                .setPosition(record.getPosition())
                .setHistoryId(
                        record.getHistoryId() == HistoryIds.NONE && record.getPosition() != 0
                                ? HistoryChain.UNKNOWN_ID
                                : record.getHistoryId())
                .setResult(record.getResult())
                .setIsResultErased(record.getIsResultErased());
        return (record.hasError() ? response.setError(record.getError()) : response).build();
    }

    /** Returns the outcome of {@code id} after the group's restores and deletions, or null if it has none. */
    static @Nullable TransactionRecord findRecord(TransactionId id, EvaluationContext context) {
        GroupState state = context.state();
        long restorePosition = state.getLastRestore().getPosition();
        TransactionRecord record = readRecord(RowSpace.TRANSACTION_IDS, id, context);
        if (restorePosition > (record == null ? 0 : record.getPosition())) {
            TransactionRecord restored = readRecord(RowSpace.getRestoredIdSpace(state), id, context);
            if (restored != null) {
                // Clients take PERMISSION_DENIED as final only above position 0.
                long minPosition = restored.getError().getCode() == ErrorCode.PERMISSION_DENIED ? 1 : 0;
                // The backup of another group can have positions that this one has not reached.
                return applyDeletion(restored, /* isRestored= */ true, state).toBuilder()
                        .setPosition(Math.clamp(restored.getPosition(), minPosition, restorePosition))
                        .build();
            }
        }
        if (record != null) {
            record = RestoredTransactions.applyUndoPolicy(
                    id, applyDeletion(record, /* isRestored= */ false, state), state);
        }
        return record != null ? record : RestoredTransactions.findMarkerRefusal(id, context);
    }

    private static TransactionRecord applyDeletion(TransactionRecord record, boolean isRestored, GroupState state) {
        return ResultEraser.isErasedByDeletion(record, isRestored, state)
                ? ResultEraser.markErased(record, ErasedResult.ERASED_RESULT_DELETED)
                : record;
    }

    private static @Nullable TransactionRecord readRecord(RowSpace space, TransactionId id, EvaluationContext context) {
        ByteString value = context.rows().getValue(space.encodeKey(id.bytes()));
        return value == null ? null : StoredMessages.parseMessage(TransactionRecord.parser(), value);
    }

    /** The suggested time is recent, because an id at the floor itself would expire at the next rise. */
    private static Response createTooOldResponse(long creationMillis, EvaluationContext context) {
        GroupState state = context.state();
        long suggestedMillis = Math.max(
                Math.max(
                        state.getTransactionFloorMillis(),
                        state.getLastRestore().getUnrecordedIdsEndMillis()),
                isFloorAhead(context) ? state.getNextTransactionFloorMillis() : Math.min(context.wallMillis(), state.getHighestTransactionMillis()));
        return context.createResponse()
                .setError(RequestError.newBuilder()
                        .setCode(ErrorCode.TRANSACTION_ID_TOO_OLD)
                        .setMessage("The transaction id's creation time, %d ms, is before the deduplication window"
                                .formatted(creationMillis))
                        .setMinTransactionTimeMillis(suggestedMillis))
                .build();
    }

    /** Returns a key at or below every id of that creation time, and above every older id. */
    private static ByteString encodeTime(long creationMillis) {
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(Long.BYTES)
                .putLong(creationMillis << Short.SIZE)
                .array());
    }
}
