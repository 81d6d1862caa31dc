package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.EncodedFields;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.RowReader;
import io.kopra.api.TimerChanges;
import io.kopra.api.WriteBuffer;
import io.kopra.api.proto.FiredTimer;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.TimerChange;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.StoredTimer;
import io.kopra.core.proto.TimerState;
import java.util.List;
import java.util.function.Predicate;

/**
 * Adds the timer changes of one entry to it (journal/timers.md). A timer fires by moving to the outbox in one entry, with a new
 * sequence, so the queue makes its call exactly once. That entry takes a position, so a cancel that read the timer becomes stale.
 */
final class TimerEditor {
    /** These end a firing entry, which so usually needs no permit for a large job. */
    static final int MAX_FIRED_MESSAGES = 512;

    private static final int MAX_FIRED_BYTES = 128 << 10;

    private final EntryBuilder entry;
    private final String groupId;
    private final TimerRows layout;
    private final TimerState.Builder state;
    private final WriteBuffer buffer = new WriteBuffer();

    /** All row spaces, with the changes so far. */
    private final RowReader rows;

    private boolean hasRemovedEarliestTimer;

    private TimerEditor(String groupId, EntryBuilder entry) {
        this.entry = entry;
        this.groupId = groupId;
        layout = TimerRows.getLiveRows(entry.getState());
        state = entry.getState().getTimers().toBuilder();
        rows = buffer.readThrough(entry.getContext().rows());
    }

    /** Throws {@code PERMISSION_DENIED} if a timer may not use one of its receivers. */
    static void applyChanges(List<TimerChange> changes, String groupId, Authority authority, EntryBuilder entry) {
        TimerEditor editor = new TimerEditor(groupId, entry);
        changes.forEach(change -> editor.applyChange(change, authority));
        editor.finishEntry();
    }

    /** Evaluates a {@code TimerFiring}. */
    static Evaluation fireDueTimers(Call call, EntryBuilder entry, Predicate<Authority> isKeyRevoked) {
        EvaluationContext context = entry.getContext();
        long confirmedMillis = call.getTimerFiring().getConfirmedMillis();
        long dueMillis = context.state().getTimers().getNextDueMillis();
        if (dueMillis == 0 || dueMillis > confirmedMillis) {
            return new Evaluation.Answer(context.createResponse()
                    .setResult(Counters.encodeCounter(0))
                    .build());
        }
        TimerEditor editor = new TimerEditor(call.getRequest().getGroupId(), entry);
        int firedCount = editor.moveToOutbox(confirmedMillis, isKeyRevoked);
        editor.finishEntry();
        Outbox.applyReceipts(call.getDeliveryReceiptsList(), entry);
        return entry.buildAppend(entry.createResponse()
                .setResult(Counters.encodeCounter(firedCount))
                .build());
    }

    /** Deletes the timers that {@code entry} started from. */
    static void deleteAllTimers(EntryBuilder entry) {
        if (entry.getState().hasTimers()) {
            deleteRows(TimerRows.getLiveRows(entry.getContext().state()), entry);
            entry.getState().clearTimers();
        }
    }

    static void deleteRows(TimerRows layout, EntryBuilder entry) {
        entry.addMutation(layout.timerSpace().createRangeDelete(KeyRanges.ALL_KEYS));
        entry.addMutation(layout.dueSpace().createRangeDelete(KeyRanges.ALL_KEYS));
    }

    /** A firing cannot be refused, so this must pass before a timer is stored as pending. */
    static void checkReceivers(QueueMessage message, String groupId, Authority authority) {
        Authorities.checkReceivers(addDefaultReceiver(message, groupId), authority);
    }

    /** Accounts for {@code timer} in the summary of its space. */
    static void summarizeTimer(StoredTimer timer, TimerState.Builder state) {
        if (timer.getIsSuspended()) {
            state.setMayHaveSuspendedTimers(true);
        } else if (state.getNextDueMillis() == 0 || timer.getDueMillis() < state.getNextDueMillis()) {
            state.setNextDueMillis(timer.getDueMillis());
        }
    }

    private static QueueMessage addDefaultReceiver(QueueMessage message, String groupId) {
        return message.getReceiverGroupIdsCount() > 0
                ? message
                : message.toBuilder().addReceiverGroupIds(groupId).build();
    }

    private void applyChange(TimerChange change, Authority authority) {
        ByteString timerKey = TimerChanges.getKey(change);
        StoredTimer previous =
                entry.getState().hasTimers() || !buffer.isEmpty() ? layout.readStoredTimer(timerKey, rows) : null;
        if (change.hasResume()) {
            if (previous != null && previous.getIsSuspended()) {
                // Release 0.6.0 has stored the authority of any client's chunk, so the caller's own also limits the
                // timer.
                Authority sharedAuthority =
                        Authorities.intersectAuthorities(authority, previous.getAuthority(), groupId);
                entry.reserveBytes(previous.getSerializedSize());
                Limits.checkLimit(
                        "Size in bytes of the resumed timers", buffer.getByteCount(), Limits.MAX_TRANSACTION_BYTES);
                addTimer(timerKey, previous.getDueMillis(), TimerRows.parseMessage(previous), sharedAuthority);
            }
            return;
        }
        if (previous != null) {
            removeTimer(timerKey, previous);
        }
        if (change.hasSchedule()) {
            addTimer(
                    timerKey,
                    change.getSchedule().getDueMillis(),
                    change.getSchedule().getMessage(),
                    authority);
        }
    }

    private void addTimer(ByteString timerKey, long dueMillis, QueueMessage message, Authority authority) {
        checkReceivers(message, groupId, authority);
        StoredTimer timer = StoredTimer.newBuilder()
                .setDueMillis(dueMillis)
                .setMessage(message.toByteString())
                .setAuthority(authority)
                .build();
        layout.createPuts(timerKey, timer).forEach(buffer::applyMutation);
        summarizeTimer(timer, state);
        entry.getState().setIsDeleted(false);
        entry.markTimerScheduled();
    }

    private void removeTimer(ByteString timerKey, StoredTimer timer) {
        layout.createDeletes(timerKey, timer).forEach(buffer::applyMutation);
        hasRemovedEarliestTimer |= !timer.getIsSuspended() && timer.getDueMillis() == state.getNextDueMillis();
    }

    /** Enqueues the first timers that are due at {@code confirmedMillis}, by due time and then by key, and returns their count. It suspends those of a revoked key instead. */
    private int moveToOutbox(long confirmedMillis, Predicate<Authority> isKeyRevoked) {
        int firedCount = 0;
        int messageCount = 0;
        long byteCount = 0;
        for (Row dueRow : scanDueRows(MAX_FIRED_MESSAGES)) {
            long dueMillis = TimerRows.decodeDueMillis(dueRow.getKey());
            if (dueMillis > confirmedMillis || messageCount >= MAX_FIRED_MESSAGES || byteCount >= MAX_FIRED_BYTES) {
                break;
            }
            ByteString timerKey = TimerRows.decodeTimerKey(dueRow.getKey());
            StoredTimer timer = layout.readStoredTimer(timerKey, rows);
            if (timer == null || timer.getIsSuspended() || timer.getDueMillis() != dueMillis) {
                throw new InvariantViolationError(
                        "A due time has no pending timer: groupId=%s, dueMillis=%d".formatted(groupId, dueMillis));
            }
            long fieldCount = EncodedFields.countFields(timer.getMessage(), QueueMessage.getDescriptor());
            entry.reserveBytes(timer.getMessage().size() + fieldCount * EncodedFields.HEAP_BYTES_PER_FIELD);
            QueueMessage scheduledMessage = TimerRows.parseMessage(timer);
            QueueMessage message = addDefaultReceiver(scheduledMessage, groupId);
            removeTimer(timerKey, timer);
            if (isKeyRevoked.test(timer.getAuthority())) {
                StoredTimer suspendedTimer =
                        timer.toBuilder().setIsSuspended(true).build();
                layout.createPuts(timerKey, suspendedTimer).forEach(buffer::applyMutation);
                summarizeTimer(suspendedTimer, state);
            } else {
                FiredTimer firedTimer = FiredTimer.newBuilder()
                        .setKey(timerKey)
                        .setDueMillis(dueMillis)
                        .setGroupId(groupId)
                        .setHasDefaultReceiver(scheduledMessage.getReceiverGroupIdsCount() == 0)
                        .build();
                Outbox.enqueueMessage(
                        message,
                        firedCount++,
                        timer.getAuthority(),
                        entry.storesVersion3Fields() ? firedTimer : null,
                        entry);
            }
            messageCount += message.getReceiverGroupIdsCount();
            byteCount += timer.getSerializedSize();
        }
        return firedCount;
    }

    /** Starts at {@code next_due_millis}, which is at or below every due time, and so skips the tombstones of fired timers. */
    private List<Row> scanDueRows(int maxRowCount) {
        Scan scan = Scan.newBuilder()
                .setRange(KeyRanges.createRange(
                        TimerRows.encodeDueKey(state.getNextDueMillis(), ByteString.EMPTY), ByteString.EMPTY))
                .setLimit(maxRowCount)
                .build();
        return new RowSpaceReader(layout.dueSpace(), rows).scanRows(scan).getRowsList();
    }

    private void finishEntry() {
        if (hasRemovedEarliestTimer) {
            List<Row> dueRows = scanDueRows(1);
            state.setNextDueMillis(
                    dueRows.isEmpty()
                            ? 0
                            : TimerRows.decodeDueMillis(dueRows.getFirst().getKey()));
        }
        for (Mutation mutation : buffer.getMutations()) {
            entry.addMutation(mutation);
        }
        if (state.getNextDueMillis() == 0 && !state.getMayHaveSuspendedTimers()) {
            entry.getState().clearTimers();
        } else {
            entry.getState().setTimers(state);
        }
    }
}
