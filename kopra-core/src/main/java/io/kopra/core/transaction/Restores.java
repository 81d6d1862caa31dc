package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.GroupState;

/**
 * The commits of a restore (journal/backup.md). Chunks fill the group's unused user row space, and the last one
 * exchanges the two spaces, so the switch has a constant size. The first row of {@link RowSpace#RESTORE} names the next
 * chunk; the staging space is empty whenever that row is absent.
 */
final class Restores {
    private static final ByteString PROGRESS_KEY = ByteString.EMPTY;
    private static final ByteString COMPLETE = Counters.encodeCounter(Long.MAX_VALUE);

    private Restores() {}

    /** Returns the index of the next chunk as a counter, or {@link #COMPLETE}. */
    static ByteString applyChunk(CommitRequest commit, String groupId, Authority authority, EntryBuilder entry) {
        RestoreChunk chunk = commit.getRestoreChunk();
        if (chunk.getDiscardsStagedRows()) {
            if (entry.readValue(RowSpace.RESTORE, PROGRESS_KEY) != null) {
                // Without this first mutation, a watch would report the deletion of the staging space.
                entry.addMutation(RowSpace.RESTORE.createPut(PROGRESS_KEY, COMPLETE));
                discardStagedRows(entry);
            }
            return COMPLETE;
        }
        GroupState state = entry.getContext().state();
        if (chunk.getGeneration() != 0) {
            ClusterRestores.checkChunk(chunk, authority, state);
        }
        if (chunk.getAddsRecordsOnly()) {
            if (entry.getContext().getClientPosition() == 0) {
                RestoredTransactions.addInitialRecords(chunk, authority, entry);
            }
            return chunk.getIsLast() ? COMPLETE : Counters.encodeCounter(chunk.getChunkIndex() + 1);
        }
        if (chunk.getRestoreId() != 0
                && chunk.getRestoreId() == state.getLastRestore().getRestoreId()) {
            return COMPLETE;
        }
        ByteString progress = entry.readValue(RowSpace.RESTORE, PROGRESS_KEY);
        if (progress != null
                && progress.startsWith(Counters.encodeCounter(chunk.getRestoreId()))
                && KeyRanges.compareKeys(progress, encodeProgress(chunk, chunk.getChunkIndex())) > 0) {
            return progress.substring(Long.BYTES);
        }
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
        if (chunk.getChunkIndex() == 0) {
            entry.getState().setStagingStartPosition(entry.getPosition());
        }
        for (Row row : chunk.getRowsList()) {
            entry.addMutation(stagingSpace.createPut(row.getKey(), row.getValue()));
        }
        RestoredTransactions.stageRecords(chunk, authority, entry);
        RestoredTimers.stageTimers(chunk, groupId, authority, entry);
        if (chunk.getIsLast()) {
            switchSpaces(chunk, groupId, entry);
            if (!chunk.hasStoredState()) {
                RestoredTransactions.expireGeneratedIds(new TransactionId(commit.getTransactionId()), entry);
            }
        }
        if (chunk.getGeneration() != 0) {
            ClusterRestores.restoreQueues(chunk, entry);
        } else if (chunk.getIsLast()) {
            StagedMessages.discardMessages(entry);
        }
        return chunk.getIsLast() ? COMPLETE : Counters.encodeCounter(chunk.getChunkIndex() + 1);
    }

    /** Returns whether {@code commit} only prepares or abandons a restore, and so does not create its group. */
    static boolean precedesSwitch(CommitRequest commit) {
        RestoreChunk chunk = commit.getRestoreChunk();
        return commit.getSetPlacement().getIsForRestore()
                || (commit.hasRestoreChunk() && (!chunk.getIsLast() || chunk.getDiscardsStagedRows()));
    }

    /** Returns whether {@code chunk}, once applied, has returned the group to a state before its first write. */
    static boolean undoesAllWrites(RestoreChunk chunk) {
        return chunk.getIsUnwritten()
                && chunk.getIsLast()
                && chunk.getGeneration() != 0
                && !chunk.getDiscardsStagedRows();
    }

    private static void switchSpaces(RestoreChunk lastChunk, String groupId, EntryBuilder entry) {
        entry.addMutation(RowSpace.getUserSpace(entry.getContext().state()).createRangeDelete(KeyRanges.ALL_KEYS));
        ValueIndexBuilder.resetForRestore(lastChunk, entry);
        RestoredTimers.switchTimers(entry);
        GroupState.Builder state = entry.getState();
        state.setUsesAlternateRows(!state.getUsesAlternateRows()).setIsDeleted(lastChunk.getIsDeleted());
        if (lastChunk.getIsDeleted()) {
            if (lastChunk.getGeneration() == 0) {
                Inbox.deleteDeadLetters(entry);
                Inbox.discardOwnMessages(groupId, entry);
            }
            ResultEraser.startErasure(entry);
        }
        RestoredTransactions.switchRecords(lastChunk, entry);
        entry.changeResetToken();
        state.clearStagingStartPosition().getLastRestoreBuilder().setRestoreId(lastChunk.getRestoreId());
    }

    private static void clearStagingSpaces(EntryBuilder entry) {
        GroupState state = entry.getContext().state();
        entry.addMutation(RowSpace.getStagingSpace(state).createRangeDelete(KeyRanges.ALL_KEYS));
        entry.addMutation(RowSpace.getStagingIdSpace(state).createRangeDelete(KeyRanges.ALL_KEYS));
        RestoredTimers.discardStagedTimers(entry);
        StagedMessages.discardMessages(entry);
    }

    /** Ends an unfinished restore, if there is one. */
    static void discardStagedRows(EntryBuilder entry) {
        if (entry.readValue(RowSpace.RESTORE, PROGRESS_KEY) != null) {
            clearStagingSpaces(entry);
            entry.addMutation(RowSpace.RESTORE.createDelete(PROGRESS_KEY));
            entry.getState().clearStagingStartPosition();
        }
    }

    private static ByteString encodeProgress(RestoreChunk chunk, long nextChunkIndex) {
        return Counters.encodeCounter(chunk.getRestoreId()).concat(Counters.encodeCounter(nextChunkIndex));
    }
}
