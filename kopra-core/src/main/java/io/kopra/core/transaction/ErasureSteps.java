package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.core.model.HiddenEntries;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.DeadLetterErasure;
import io.kopra.core.proto.DeletionState;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.ResultErasure;
import io.kopra.core.proto.StoredDeadLetter;
import io.kopra.core.proto.TransactionRecord;

/** Evaluates the calls of an {@link io.kopra.core.erasure.ErasureSweeper}.  */
final class ErasureSteps {
    private static final int MAX_PAGES_PER_STEP = 8;
    static final String ERASED_ERROR_TEXT = "The error's text is erased; a replay shows it again";

    private ErasureSteps() {}

    static Evaluation eraseResults(ResultErasure step, EntryBuilder entry) {
        if (step.hasIdleHistoryId()) {
            return IdleIds.expireIds(step.getIdleHistoryId(), entry);
        }
        if (entry.getState().getCut().getEpoch() != 0) {
            return new Evaluation.Answer(entry.getContext()
                    .createResponse()
                    .setError(KopraException.createError(
                            ErrorCode.CONDITION_FAILED, "A running backup would keep the erased results"))
                    .build());
        }
        ResultErasure.Builder nextStep = step.toBuilder();
        if (RowSpace.DEAD_LETTERS.containsKey(step.getStartKey())) {
            return finishStep(
                    nextStep.setStartKey(eraseErrorTexts(step.getStartKey(), entry))
                            .build(),
                    entry);
        }
        if (step.getStartKey().isEmpty()) {
            nextStep.setLastPosition(entry.getContext().getClientPosition())
                    .setLastTransactionMillis(entry.getState().getHighestTransactionMillis());
        }
        // Also after a restore has exchanged the spaces of restored records.
        if (!RowSpace.isTransactionKey(step.getStartKey(), entry.getContext().state())) {
            nextStep.setStartKey(RowSpace.TRANSACTION_IDS.encodeKey(ByteString.EMPTY));
        }
        for (int pageCount = 0;
                pageCount < MAX_PAGES_PER_STEP
                        && !nextStep.getStartKey().isEmpty()
                        && nextStep.getIsErasing() == step.getIsErasing();
                pageCount++) {
            visitPage(nextStep, entry);
        }
        if (nextStep.getStartKey().isEmpty() && entry.getState().getDeadLetterCount() > 0) {
            nextStep.setStartKey(RowSpace.DEAD_LETTERS.encodeKey(ByteString.EMPTY));
        }
        return finishStep(nextStep.build(), entry);
    }

    static Evaluation eraseDeadLetters(DeadLetterErasure step, EntryBuilder entry) {
        // A restore of the cluster may bring the group back.
        boolean isDeleted = entry.getState().getIsDeleted() && entry.getState().getRunningGeneration() == 0;
        for (ByteString id : step.getDeadLetterIdsList()) {
            if (isDeleted && entry.readValue(RowSpace.DEAD_LETTERS, id) != null) {
                Inbox.removeDeadLetter(id, entry);
            }
        }
        DeletionState.Builder deletion = DeletionState.newBuilder().setIsDeleted(isDeleted);
        GroupState state = entry.getContext().state();
        if (state.getRunningGeneration() == 0) {
            deletion.setDeletionBound(findDeletionBound(state));
            if (isDeletedSinceRestore(state)) {
                deletion.setSequencePosition(deletion.getDeletionBound());
            }
        }
        ByteString result = deletion.build().toByteString();
        return entry.hasMutations()
                ? entry.buildAppend(entry.createResponse().setResult(result).build())
                : new Evaluation.Answer(
                        entry.getContext().createResponse().setResult(result).build());
    }

    /** Returns {@code DeletionState.deletion_bound}. */
    static long findDeletionBound(GroupState state) {
        if (isDeletedSinceRestore(state)) {
            return Math.max(
                    1,
                    OutboxKeys.computeSequencePosition(
                            state, state.getLastDeletion().getLogPosition()));
        }
        // A restore before cluster version 3 has not recorded whether its backup followed a deletion.
        return state.hasLastRestore() && !state.getLastRestore().hasDeletionBound()
                ? 1
                : state.getLastRestore().getDeletionBound();
    }

    /** A restore undoes a deletion, unless it restores a deleted group. */
    private static boolean isDeletedSinceRestore(GroupState state) {
        return state.hasLastDeletion()
                && state.getLastDeletion().getPosition()
                        >= state.getLastRestore().getPosition();
    }

    /** A handler's error may quote a row. Returns the stored key of the next page of dead letters, or an empty key. */
    private static ByteString eraseErrorTexts(ByteString startKey, EntryBuilder entry) {
        QueryResult page = ResultEraser.scanPage(RowSpace.DEAD_LETTERS, startKey, entry);
        for (Row row : page.getRowsList()) {
            StoredDeadLetter.Builder letter = Inbox.decodeDeadLetter(row.getValue(), entry).toBuilder();
            RequestError error = letter.getDeadLetter().getError();
            RequestError erasedError = KopraException.createError(error.getCode(), ERASED_ERROR_TEXT);
            if (!error.equals(Evaluator.RECEIVER_DELETED) && !error.equals(erasedError)) {
                letter.getDeadLetterBuilder().setError(erasedError);
                entry.addMutation(RowSpace.DEAD_LETTERS.createPut(
                        row.getKey(), letter.build().toByteString()));
            }
        }
        return page.getHasMore() ? ResultEraser.encodeNextKey(RowSpace.DEAD_LETTERS, page) : ByteString.EMPTY;
    }

    private static void visitPage(ResultErasure.Builder step, EntryBuilder entry) {
        RowSpace restoredSpace = RowSpace.getRestoredIdSpace(entry.getState());
        boolean isRestored = restoredSpace.containsKey(step.getStartKey());
        RowSpace space = isRestored ? restoredSpace : RowSpace.TRANSACTION_IDS;
        QueryResult page = ResultEraser.scanPage(space, step.getStartKey(), entry);
        for (Row row : page.getRowsList()) {
            TransactionRecord record = StoredMessages.parseMessage(TransactionRecord.parser(), row.getValue());
            if (ResultEraser.eraseRecord(record).equals(record)
                    || (!isRestored && isAfterFirstStep(new TransactionId(row.getKey()), record, step))) {
                continue;
            }
            if (!step.getIsErasing()) {
                step.setIsErasing(true);
                return;
            }
            entry.addMutation(space.createPut(
                    row.getKey(),
                    ResultEraser.markErased(record, /* isDeleted= */ false, entry)
                            .toByteString()));
        }
        if (page.getHasMore()) {
            step.setStartKey(ResultEraser.encodeNextKey(space, page));
        } else {
            step.setStartKey(
                    isRestored || !entry.getState().hasLastRestore()
                            ? ByteString.EMPTY
                            : restoredSpace.encodeKey(ByteString.EMPTY));
        }
    }

    /** A transaction without writes has the position of its predecessor, so only its id shows that it is later. */
    private static boolean isAfterFirstStep(TransactionId id, TransactionRecord record, ResultErasure.Builder step) {
        return record.getPosition() > step.getLastPosition()
                || (!id.isNamed() && id.getCreationTimeMillis() > step.getLastTransactionMillis());
    }

    /** No transaction reads these rows, so the entry takes no client position. */
    private static Evaluation finishStep(ResultErasure result, EntryBuilder entry) {
        Response response = entry.getContext()
                .createResponse()
                .setResult(result.toByteString())
                .build();
        if (!entry.hasMutations()) {
            return new Evaluation.Answer(response);
        }
        HiddenEntries.hideEntry(entry.getState(), entry.getContext().getVisibleHistoryId());
        return entry.buildAppend(response);
    }
}
