package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.Counters;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.Positions;
import io.kopra.api.RequestValidator;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ImportRows;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.OutboxMessage;
import io.kopra.core.proto.StoredDeadLetter;

/**
 * The commits of a restore (journal/backup.md). Chunks fill the group's unused user row space, and the last one
 * exchanges the two spaces, so the switch has a constant size. The only row of {@link RowSpace#RESTORE} names the next
 * chunk; the staging space is empty whenever that row is absent.
 */
final class Restores {
    private static final ByteString PROGRESS_KEY = ByteString.EMPTY;

    private Restores() {}

    static ByteString applyChunk(RestoreChunk chunk, EntryBuilder entry) {
        GroupState state = entry.getContext().state();
        ByteString progress = entry.readValue(RowSpace.RESTORE, PROGRESS_KEY);
        if (chunk.getChunkIndex() != 0
                && !encodeProgress(chunk, chunk.getChunkIndex()).equals(progress)) {
            throw new KopraException(
                    ErrorCode.CONDITION_FAILED,
                    "The group does not expect chunk %d of this restore: another restore or a delete has intervened"
                            .formatted(chunk.getChunkIndex()));
        }
        // Watches recognize the entries of a restore by this first mutation.
        entry.addMutation(
                chunk.getIsLast()
                        ? RowSpace.RESTORE.createDelete(PROGRESS_KEY)
                        : RowSpace.RESTORE.createPut(PROGRESS_KEY, encodeProgress(chunk, chunk.getChunkIndex() + 1)));
        RowSpace stagingSpace = RowSpace.getStagingSpace(state);
        if (chunk.getChunkIndex() == 0 && progress != null) {
            clearStagingSpaces(entry);
        }
        for (Row row : chunk.getRowsList()) {
            entry.addMutation(stagingSpace.createPut(row.getKey(), row.getValue()));
        }
        RestoredTransactions.stageRecords(chunk, entry);
        if (chunk.getIsLast()) {
            switchSpaces(chunk, entry);
        }
        return ByteString.EMPTY;
    }

    private static void switchSpaces(RestoreChunk lastChunk, EntryBuilder entry) {
        entry.addMutation(RowSpace.getUserSpace(entry.getContext().state()).createRangeDelete(KeyRanges.ALL_KEYS));
        GroupState.Builder state = entry.getState();
        state.setUsesAlternateRows(!state.getUsesAlternateRows())
                .setIsDeleted(lastChunk.getIsDeleted())
                .setPositionOffset(state.getPositionOffset()
                        + Positions.computeJump(entry.getPosition(), lastChunk.getMinPosition()));
        if (lastChunk.getIsDeleted()) {
            ResultEraser.startErasure(entry);
        }
        RestoredTransactions.switchRecords(lastChunk, entry);
    }

    private static void clearStagingSpaces(EntryBuilder entry) {
        GroupState state = entry.getContext().state();
        entry.addMutation(RowSpace.getStagingSpace(state).createRangeDelete(KeyRanges.ALL_KEYS));
        entry.addMutation(RowSpace.getStagingIdSpace(state).createRangeDelete(KeyRanges.ALL_KEYS));
    }

    /** Ends an unfinished restore, if there is one. */
    static void discardStagedRows(EntryBuilder entry) {
        if (entry.readValue(RowSpace.RESTORE, PROGRESS_KEY) != null) {
            clearStagingSpaces(entry);
            entry.addMutation(RowSpace.RESTORE.createDelete(PROGRESS_KEY));
        }
    }

    /** Messages and dead letters get new sequences, and keep the authority of their first sender. */
    static ByteString importRows(ImportRows request, Authority callerAuthority, EntryBuilder entry) {
        if (!callerAuthority.getIsPrivileged()
                || !callerAuthority.getGroupPrefix().isEmpty()) {
            throw new KopraException(ErrorCode.PERMISSION_DENIED, "ImportRows requires an admin certificate");
        }
        Limits.checkLimit("Imported row count", request.getRowsCount(), Limits.MAX_MESSAGES);
        for (int index = 0; index < request.getRowsCount(); index++) {
            try {
                importRow(request.getRows(index), index, entry);
            } catch (InvalidProtocolBufferException exception) {
                throw new KopraException(ErrorCode.INVALID_REQUEST, "Imported row " + index + " is malformed");
            }
            long receiverCount = entry.getState().getOutboxMessageCount()
                    - entry.getContext().state().getOutboxMessageCount();
            Limits.checkLimit("Message count", receiverCount, Limits.MAX_MESSAGES);
        }
        return ByteString.EMPTY;
    }

    private static void importRow(Row row, int index, EntryBuilder entry) throws InvalidProtocolBufferException {
        if (RowSpace.OUTBOX_MESSAGES.containsKey(row.getKey())) {
            OutboxMessage message = OutboxMessage.parseFrom(row.getValue());
            RequestValidator.validateMessage(message.getMessage());
            Outbox.enqueueMessage(message.getMessage(), index, message.getAuthority(), entry);
        } else if (RowSpace.DEAD_LETTERS.containsKey(row.getKey())) {
            StoredDeadLetter deadLetter = StoredDeadLetter.parseFrom(row.getValue());
            RequestValidator.validateMessage(deadLetter.getDeadLetter().getMessage());
            Inbox.storeDeadLetter(deadLetter, index, entry);
        } else {
            throw new KopraException(ErrorCode.INVALID_REQUEST, "Imported row " + index + " has an unsupported key");
        }
    }

    private static ByteString encodeProgress(RestoreChunk chunk, long nextChunkIndex) {
        return Counters.encodeCounter(chunk.getRestoreId()).concat(Counters.encodeCounter(nextChunkIndex));
    }
}
