package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueueMessage;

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
