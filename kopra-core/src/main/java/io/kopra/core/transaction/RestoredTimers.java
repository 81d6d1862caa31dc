package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.KopraException;
import io.kopra.api.RequestValidator;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.StoredTimer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The timers' part of a restore. They are staged and switched with the user rows. The restore of a whole cluster also undoes
 * their calls, so they stay pending. After any other restore a receiver may have had the call, so they are suspended.
 */
final class RestoredTimers {
    private RestoredTimers() {}

    /** Throws {@link KopraException} if a timer of {@code chunk} is malformed or repeats a key, or if the restore omits the timers. */
    static void stageTimers(RestoreChunk chunk, String groupId, Authority callerAuthority, EntryBuilder entry) {
        TimerRows layout = TimerRows.getStagingRows(entry.getContext().state());
        boolean hasEarlierTimers = entry.getState().hasStagedTimers();
        Map<ByteString, StoredTimer> chunkTimers = new HashMap<>();
        for (Row row : chunk.getTimerRowsList()) {
            StoredTimer timer = parseTimer(row, chunk.getGeneration() == 0, groupId, callerAuthority);
            if (chunkTimers.containsKey(row.getKey())
                    || (hasEarlierTimers && entry.readValue(layout.timerSpace(), row.getKey()) != null)) {
                throw new KopraException(ErrorCode.INVALID_REQUEST, "timer_rows has a key more than once");
            }
            stageTimer(row.getKey(), timer, layout, entry);
            chunkTimers.put(row.getKey(), timer);
        }
        for (Row row : chunk.getFiredTimerRowsList()) {
            // A suspended timer is one row, so it can replace another suspended one.
            if (entry.getState().getStagedTimers().getNextDueMillis() != 0) {
                throw new KopraException(ErrorCode.INVALID_REQUEST, "fired_timer_rows follows a pending timer");
            }
            StoredTimer timer = parseTimer(row, /* mustSuspend= */ true, groupId, callerAuthority);
            stageTimer(row.getKey(), timer, layout, entry);
            chunkTimers.put(row.getKey(), timer);
        }
        if (chunk.getIsLast() && !entry.getState().hasStagedTimers()) {
            checkBackupHasNoPendingTimer(chunk);
        } else if (chunk.getIsLast() && chunk.getGeneration() == 0) {
            removeQueuedTimers(chunkTimers, layout, entry);
        }
    }

    private static void stageTimer(ByteString timerKey, StoredTimer timer, TimerRows layout, EntryBuilder entry) {
        layout.createPuts(timerKey, timer).forEach(entry::addMutation);
        TimerEditor.summarizeTimer(timer, entry.getState().getStagedTimersBuilder());
    }

    /** The restore keeps the outbox, so a receiver whose call waits there is removed from the timer. No read of {@code entry} shows {@code chunkTimers}. */
    private static void removeQueuedTimers(
            Map<ByteString, StoredTimer> chunkTimers, TimerRows layout, EntryBuilder entry) {
        FiredTimers.findQueuedTimers(entry).asMap().forEach((queued, queuedReceiverIds) -> {
            ByteString timerKey = queued.getKey();
            StoredTimer timer = chunkTimers.containsKey(timerKey)
                    ? chunkTimers.get(timerKey)
                    : layout.readStoredTimer(timerKey, entry.getContext().rows());
            if (timer == null || !timer.getIsSuspended() || timer.getDueMillis() != queued.getDueMillis()) {
                return;
            }
            QueueMessage message = TimerRows.parseMessage(timer);
            List<String> receiverIds = new ArrayList<>(
                    message.getReceiverGroupIdsCount() == 0
                            ? List.of(queued.getGroupId())
                            : message.getReceiverGroupIdsList());
            if (!receiverIds.removeAll(queuedReceiverIds)) {
                return;
            }
            StoredTimer narrowed = timer.toBuilder()
                    .setMessage(message.toBuilder()
                            .clearReceiverGroupIds()
                            .addAllReceiverGroupIds(receiverIds)
                            .build()
                            .toByteString())
                    .build();
            (receiverIds.isEmpty() ? layout.createDeletes(timerKey, timer) : layout.createPuts(timerKey, narrowed))
                    .forEach(entry::addMutation);
        });
    }

    /** The {@code kopra} command of release 0.5.0 sends no {@code timer_rows}, even if its backup has some. */
    private static void checkBackupHasNoPendingTimer(RestoreChunk lastChunk) {
        GroupState backupState =
                RestoredTransactions.parseInput(GroupState.parser(), lastChunk.getStoredState(), "stored_state");
        if (backupState.getTimers().getNextDueMillis() != 0) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "stored_state has a pending timer, but no chunk has timer_rows; restore with the command of the node's release");
        }
    }

    private static StoredTimer parseTimer(Row row, boolean mustSuspend, String groupId, Authority callerAuthority) {
        try {
            StoredTimer.Builder timer = StoredTimer.newBuilder().mergeFrom(row.getValue());
            timer.setAuthority(Authorities.limitAuthority(timer.getAuthority(), callerAuthority));
            QueueMessage message = QueueMessage.parseFrom(timer.getMessage());
            boolean isSuspended = mustSuspend || timer.getIsSuspended();
            RequestValidator.validateTimer(TimerRows.convertTimer(
                    row.getKey(), timer.clearIsSuspended().build(), message));
            if (!isSuspended) {
                TimerEditor.checkReceivers(message, groupId, timer.getAuthority());
            }
            return timer.setIsSuspended(isSuspended).build();
        } catch (InvalidProtocolBufferException exception) {
            throw new KopraException(ErrorCode.INVALID_REQUEST, "timer_rows is malformed: " + exception.getMessage());
        }
    }

    /** Replaces the group's timers by the staged ones. */
    static void switchTimers(EntryBuilder entry) {
        TimerEditor.deleteAllTimers(entry);
        GroupState.Builder state = entry.getState();
        if (state.hasStagedTimers()) {
            state.setTimers(state.getStagedTimers()).clearStagedTimers();
        }
    }

    static void discardStagedTimers(EntryBuilder entry) {
        if (entry.getState().hasStagedTimers()) {
            TimerEditor.deleteRows(TimerRows.getStagingRows(entry.getContext().state()), entry);
            entry.getState().clearStagedTimers();
        }
    }
}
