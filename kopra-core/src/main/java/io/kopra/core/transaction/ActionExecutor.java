package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.ResolveDeadLetter;
import io.kopra.api.proto.Writes;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.StoredDeadLetter;

/**
 * Adds the effects of a validated action to an entry. Each method returns the action's result, or throws {@link
 * KopraException} to refuse it, after which the entry must be discarded.
 */
final class ActionExecutor {
    private final ProcedureRunner procedureRunner;

    ActionExecutor(ActiveProcedures procedures) {
        this.procedureRunner = new ProcedureRunner(procedures);
    }

    ByteString executeCommit(CommitRequest commit, String groupId, Authority authority, EntryBuilder entry) {
        return switch (commit.getActionCase()) {
            case WRITES ->
                applyResult(new ActionResult(commit.getWrites(), ByteString.EMPTY), groupId, authority, entry);
            case PROCEDURE_CALL -> callProcedure(commit.getProcedureCall(), groupId, authority, entry);
            case CONDITIONAL_WRITE -> executeConditionalWrite(commit.getConditionalWrite(), groupId, authority, entry);
            case DELETE_GROUP -> deleteGroup(groupId, entry);
            case RESOLVE_DEAD_LETTER -> resolveDeadLetter(commit.getResolveDeadLetter(), groupId, authority, entry);
            case RESTORE_CHUNK -> Restores.applyChunk(commit, groupId, authority, entry);
            // The state that the entry starts from already has the new placement.
            case SET_PLACEMENT -> ByteString.EMPTY;
            case ACTION_NOT_SET -> throw new IllegalArgumentException("commit has no action");
        };
    }

    ByteString executeMessage(QueueMessage message, String groupId, Authority authority, EntryBuilder entry) {
        // An earlier release or a restore may have queued the message.
        Authorities.checkWritable(groupId);
        Authorities.checkAccess(authority, groupId);
        return switch (message.getActionCase()) {
            case PROCEDURE_CALL -> callProcedure(message.getProcedureCall(), groupId, authority, entry);
            case CONDITIONAL_WRITE -> executeConditionalWrite(message.getConditionalWrite(), groupId, authority, entry);
            case ACTION_NOT_SET -> throw new IllegalArgumentException("message has no action");
        };
    }

    private ByteString callProcedure(ProcedureCall call, String groupId, Authority authority, EntryBuilder entry) {
        return applyResult(
                procedureRunner.runProcedure(
                        call,
                        groupId,
                        entry.getContext().getReadVersion(),
                        entry.getUserRows(),
                        entry.getTimers(),
                        entry.getContext().action().control()),
                groupId,
                authority,
                entry);
    }

    private static ByteString executeConditionalWrite(
            ConditionalWrite write, String groupId, Authority authority, EntryBuilder entry) {
        long position = entry.getContext().getClientPosition();
        long wallMillis = entry.getContext().wallMillis();
        return applyResult(
                ConditionalWrites.executeWrite(
                        write, groupId, position, wallMillis, entry.getUserRows(), entry.getTimers()),
                groupId,
                authority,
                entry);
    }

    private static ByteString deleteGroup(String groupId, EntryBuilder entry) {
        entry.addMutation(RowSpace.getUserSpace(entry.getContext().state()).createRangeDelete(KeyRanges.ALL_KEYS));
        ValueIndex.resetIndex(/* hasValues= */ false, entry);
        Restores.discardStagedRows(entry);
        TimerEditor.deleteAllTimers(entry);
        entry.getState().setIsDeleted(true);
        entry.changeResetToken();
        Inbox.deleteDeadLetters(entry);
        Inbox.discardOwnMessages(groupId, entry);
        ResultEraser.startErasure(entry);
        return ByteString.EMPTY;
    }

    private ByteString resolveDeadLetter(
            ResolveDeadLetter request, String groupId, Authority callerAuthority, EntryBuilder entry) {
        ByteString encodedLetter = Inbox.removeDeadLetter(request.getDeadLetterId(), entry);
        if (request.getIsDiscarded()) {
            return ByteString.EMPTY;
        }
        StoredDeadLetter deadLetter = Inbox.decodeDeadLetter(encodedLetter, entry);
        Authority authority = Authorities.computeReplayAuthority(callerAuthority, deadLetter.getAuthority(), groupId);
        return executeMessage(deadLetter.getDeadLetter().getMessage(), groupId, authority, entry);
    }

    private static ByteString applyResult(
            ActionResult actionResult, String groupId, Authority authority, EntryBuilder entry) {
        applyWrites(actionResult.writes(), authority, entry);
        if (actionResult.writes().getTimerChangesCount() > 0) {
            TimerEditor.applyChanges(actionResult.writes().getTimerChangesList(), groupId, authority, entry);
        }
        return actionResult.result();
    }

    static void applyWrites(Writes writes, Authority authority, EntryBuilder entry) {
        for (int index = 0; index < writes.getMutationsCount(); index++) {
            entry.addUserMutation(writes.getMutations(index));
        }
        for (int index = 0; index < writes.getMessagesCount(); index++) {
            Authorities.checkReceivers(writes.getMessages(index), authority);
            Outbox.enqueueMessage(writes.getMessages(index), index, authority, entry);
        }
        if (writes.getMutationsCount() > 0 || writes.getMessagesCount() > 0) {
            entry.getState().setIsDeleted(false);
        }
    }
}
