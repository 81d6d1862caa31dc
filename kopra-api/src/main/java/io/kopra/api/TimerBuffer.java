package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Timer;
import io.kopra.api.proto.TimerChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The net timer changes of a transaction, one for each key, over the timers that it started from. The receivers of replaced
 * schedules are kept too, because only the leader can check the caller's permissions. It enforces no limits.
 */
final class TimerBuffer implements TimerReader {
    private final TimerReader base;
    private final Map<ByteString, TimerChange> changes = new LinkedHashMap<>();

    /** Each has only a key, a due time and receivers, and the key's entry in {@link #changes} replaces it. */
    private final List<TimerChange> replacedSchedules = new ArrayList<>();

    private final Set<String> replacedReceiverIds = new HashSet<>();
    private long byteCount;
    private long messageCount;
    private long fieldCount;

    TimerBuffer(TimerReader base) {
        this.base = base;
    }

    @Override
    public @Nullable Timer getTimer(ByteString timerKey) {
        TimerChange change = changes.getOrDefault(timerKey, TimerChange.getDefaultInstance());
        return switch (change.getKindCase()) {
            case SCHEDULE -> change.getSchedule();
            case CANCEL -> null;
            case RESUME -> {
                Timer timer = base.getTimer(timerKey);
                yield timer == null
                        ? null
                        : timer.toBuilder().clearIsSuspended().build();
            }
            case KIND_NOT_SET -> base.getTimer(timerKey);
        };
    }

    /** Returns false, and records nothing, for a cancel that finds no timer and a resume that finds no suspended one. */
    boolean applyChange(TimerChange change) {
        ByteString timerKey = TimerChanges.getKey(change);
        if (!change.hasSchedule()) {
            Timer timer = getTimer(timerKey);
            if (timer == null || (change.hasResume() && !timer.getIsSuspended())) {
                return false;
            }
        }
        TimerChange replaced = changes.put(timerKey, change);
        if (replaced != null) {
            addTotals(replaced, -1);
            keepReceivers(replaced.getSchedule(), change.getSchedule());
        }
        addTotals(change, 1);
        return true;
    }

    private void keepReceivers(Timer replaced, Timer replacement) {
        Set<String> remainingIds = Set.copyOf(replacement.getMessage().getReceiverGroupIdsList());
        QueueMessage.Builder message = QueueMessage.newBuilder();
        for (String receiverId : replaced.getMessage().getReceiverGroupIdsList()) {
            if (!remainingIds.contains(receiverId) && replacedReceiverIds.add(receiverId)) {
                message.addReceiverGroupIds(receiverId);
            }
        }
        if (message.getReceiverGroupIdsCount() > 0) {
            message.setConditionalWrite(ConditionalWrite.getDefaultInstance());
            TimerChange schedule = TimerChange.newBuilder()
                    .setSchedule(replaced.toBuilder().setMessage(message))
                    .build();
            replacedSchedules.add(schedule);
            addTotals(schedule, 1);
        }
    }

    private void addTotals(TimerChange change, long sign) {
        ConditionalWrite write = change.getSchedule().getMessage().getConditionalWrite();
        byteCount += sign * change.getSerializedSize();
        messageCount += sign * TimerChanges.countMessages(change);
        fieldCount += sign * EncodedFields.countFields(write.toByteString(), ConditionalWrite.getDescriptor());
    }

    Collection<TimerChange> getChanges() {
        return replacedSchedules.isEmpty()
                ? changes.values()
                : Stream.concat(replacedSchedules.stream(), changes.values().stream())
                        .toList();
    }

    long getByteCount() {
        return byteCount;
    }

    long getMessageCount() {
        return messageCount;
    }

    /** Returns the Protobuf fields of the scheduled conditional writes. */
    long getFieldCount() {
        return fieldCount;
    }
}
