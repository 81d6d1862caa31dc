package io.kopra.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.kopra.api.HistoryIds;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.Response;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.repository.StoredGroup;
import io.kopra.backup.storage.BackupException;
import org.jspecify.annotations.Nullable;

/** Tells the groups that existed at a backup's cut from those that it holds only for their transaction records. */
final class BackedUpGroups {
    // Of GroupState.
    private static final int TRANSACTION_FLOOR_FIELD_NUMBER = 5;
    private static final int LAST_RESTORE_FIELD_NUMBER = 14;
    private static final int HIDDEN_ENTRY_COUNT_FIELD_NUMBER = 72;

    private BackedUpGroups() {}

    /** Returns null unless the group had been written at the cut. It may have been deleted by then. */
    static @Nullable GroupEntry findWrittenGroup(Backup backup, String groupId) {
        GroupEntry entry = backup.findGroup(groupId);
        return entry == null || markIfUnwritten(backup.getRepository(), entry).getIsUnwritten() ? null : entry;
    }

    /** Sets {@code is_unwritten} in the entry of a group that release 0.6.0 has created without a write. */
    static GroupEntry markIfUnwritten(Repository repository, GroupEntry entry) {
        if (entry.getIsUnwritten() || entry.getRowCount() > 0) {
            return entry;
        }
        StoredGroup stored = new StoredGroup(repository, entry);
        if (stored.getBatchCount() == 0) {
            return entry;
        }
        GroupChunk chunk = stored.readBatch(0);
        UnknownFieldSet state = parseFields(repository, entry, chunk.getStoredState());
        long hiddenEntryCount = state.getField(HIDDEN_ENTRY_COUNT_FIELD_NUMBER).getVarintList().stream()
                .findFirst()
                .orElse(0L);
        // After an entry that follows the cut, client_position is that of the later state.
        boolean isAtPositionZero =
                chunk.hasCutPosition() ? chunk.getCutPosition() <= hiddenEntryCount : entry.getClientPosition() == 0;
        // That release stored the history id that clients see, or none for a group with an entry after the cut.
        boolean hasOnlyHiddenEntries = isAtPositionZero && entry.getHistoryId() == HistoryIds.NONE;
        // A commit's write leaves a record above position 0. A delivery, a restore and the expiry of records leave
        // other traces.
        boolean hasNoWrite = stored.getBatchCount() == 1
                && chunk.getTransactionRowsCount() > 0
                && !state.hasField(TRANSACTION_FLOOR_FIELD_NUMBER)
                && !state.hasField(LAST_RESTORE_FIELD_NUMBER)
                && chunk.hasStoredState()
                && !chunk.getIsDeleted()
                && !chunk.getUsesQueues()
                && chunk.getTimerRowsCount() == 0
                && chunk.getTransactionRowsList().stream()
                        .noneMatch(row -> mayHaveWritten(parseFields(repository, entry, row.getValue())));
        return entry.toBuilder()
                .setIsUnwritten((hiddenEntryCount > 0 && hasOnlyHiddenEntries) || hasNoWrite)
                .build();
    }

    /** A record has the field numbers of a response. */
    private static boolean mayHaveWritten(UnknownFieldSet record) {
        return record.hasField(Response.POSITION_FIELD_NUMBER) && !record.hasField(Response.ERROR_FIELD_NUMBER);
    }

    private static UnknownFieldSet parseFields(Repository repository, GroupEntry entry, ByteString message) {
        try {
            return UnknownFieldSet.parseFrom(message);
        } catch (InvalidProtocolBufferException exception) {
            throw BackupException.createDamageException(
                    repository.store(),
                    "the state or a transaction record of group %s is malformed: %s"
                            .formatted(entry.getGroupId(), exception.getMessage()));
        }
    }
}
