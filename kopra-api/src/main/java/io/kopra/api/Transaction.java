package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Timer;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes of one group that commit atomically. Reads see the transaction's own writes. A write past one of
 * the {@link Limits} throws {@link KopraException}. The same code runs in a client and in a {@link Procedure}.
 */
public interface Transaction extends ReadTransaction {
    void putValue(Key key, ByteString value);

    void deleteRow(Key key);

    void deleteRange(KeyRange range);

    /** Queues a message, which each receiver applies exactly once, or keeps as a dead letter, if this transaction commits. */
    void enqueueMessage(QueueMessage message);

    /** Queues a call of a procedure on another group. */
    default void enqueueCall(String receiverGroupId, String procedureName, ByteString argument) {
        QueueMessage.Builder message = QueueMessage.newBuilder().addReceiverGroupIds(receiverGroupId);
        message.getProcedureCallBuilder().setName(procedureName).setArgument(argument);
        enqueueMessage(message.build());
    }

    /**
     * Sets a timer that queues {@code message} at {@code dueTime}, with this caller's permissions. It replaces any timer with
     * the same key. A message without a receiver goes to this group. Timers and rows have separate keys. The commit is refused
     * if the caller may not use a receiver, also if this transaction replaces or cancels the timer afterwards.
     */
    void scheduleMessage(Key timerKey, Instant dueTime, QueueMessage message);

    /** Sets a timer that calls a procedure on this group, exactly once and not before {@code dueTime}. */
    default void scheduleCall(Key timerKey, Instant dueTime, String procedureName, ByteString argument) {
        QueueMessage.Builder message = QueueMessage.newBuilder();
        message.getProcedureCallBuilder().setName(procedureName).setArgument(argument);
        scheduleMessage(timerKey, dueTime, message.build());
    }

    /** Sets a timer in this group that calls a procedure on another one. */
    default void scheduleCall(
            Key timerKey, Instant dueTime, String receiverGroupId, String procedureName, ByteString argument) {
        QueueMessage.Builder message = QueueMessage.newBuilder().addReceiverGroupIds(receiverGroupId);
        message.getProcedureCallBuilder().setName(procedureName).setArgument(argument);
        scheduleMessage(timerKey, dueTime, message.build());
    }

    /** Sets a timer that applies {@code write} to this group. */
    default void scheduleWrite(Key timerKey, Instant dueTime, ConditionalWrite write) {
        scheduleMessage(
                timerKey,
                dueTime,
                QueueMessage.newBuilder().setConditionalWrite(write).build());
    }

    /**
     * Removes a timer. Returns true if that prevents its call, once this transaction commits. Returns false if there is no
     * such timer. It may then have fired, and its call may still be on its way.
     */
    boolean cancelCall(Key timerKey);

    /**
     * Makes a timer pending that the restore of this group has suspended, and returns false if there is none. Its call may
     * already have run before the restore.
     */
    boolean resumeCall(Key timerKey);

    /** Returns the pending or suspended timer with {@code timerKey}, or null if it has fired, was cancelled or never existed. */
    @Nullable
    Timer getTimer(Key timerKey);

    /** Writes a counter: see {@link Counters}. */
    default void putLong(Key key, long value) {
        putValue(key, Counters.encodeCounter(value));
    }

    /** Adds to a counter and returns its new value. Overflow throws {@code INVALID_REQUEST}. */
    default long addLong(Key key, long delta) {
        long sum = Counters.addDelta(getLong(key), delta);
        putLong(key, sum);
        return sum;
    }
}
