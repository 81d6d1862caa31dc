package io.kopra.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.kopra.api.HistoryIds;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.repository.StoredGroup;
import io.kopra.backup.storage.BackupException;
import org.jspecify.annotations.Nullable;

/** Tells the groups that existed at a backup's cut from those that it holds only for their transaction records. */
final class BackedUpGroups {
    /** Of {@code GroupState.hidden_entry_count}. */
    private static final int HIDDEN_ENTRY_COUNT_FIELD_NUMBER = 72;

    private BackedUpGroups() {}

    /** Returns null unless the group had been written at the cut. It may have been deleted by then. */
    static @Nullable GroupEntry findWrittenGroup(Backup backup, String groupId) {
        GroupEntry entry = backup.findGroup(groupId);
        return entry == null || markIfUnwritten(backup.getRepository(), entry).getIsUnwritten() ? null : entry;
    }

    /** Sets {@code is_unwritten} in an entry of release 0.6.0 whose group had only hidden entries at the cut. */
    static GroupEntry markIfUnwritten(Repository repository, GroupEntry entry) {
        // That release stored the history id that clients see, or none for a group with an entry after the cut.
        if (entry.getIsUnwritten() || entry.getRowCount() > 0 || entry.getHistoryId() != HistoryIds.NONE) {
            return entry;
        }
        StoredGroup stored = new StoredGroup(repository, entry);
        if (stored.getBatchCount() == 0) {
            return entry;
        }
        GroupChunk chunk = stored.readBatch(0);
        long hiddenEntryCount = readHiddenEntryCount(repository, entry, chunk);
        // After an entry that follows the cut, client_position is that of the later state.
        boolean isAtPositionZero =
                chunk.hasCutPosition() ? chunk.getCutPosition() <= hiddenEntryCount : entry.getClientPosition() == 0;
        return entry.toBuilder()
                .setIsUnwritten(hiddenEntryCount > 0 && isAtPositionZero)
                .build();
    }

    private static long readHiddenEntryCount(Repository repository, GroupEntry entry, GroupChunk chunk) {
        try {
            return UnknownFieldSet.parseFrom(chunk.getStoredState())
                    .getField(HIDDEN_ENTRY_COUNT_FIELD_NUMBER)
                    .getVarintList()
                    .stream()
                    .findFirst()
                    .orElse(0L);
        } catch (InvalidProtocolBufferException exception) {
            throw BackupException.createDamageException(
                    repository.store(),
                    "stored_state of group %s is malformed: %s".formatted(entry.getGroupId(), exception.getMessage()));
        }
    }
}
