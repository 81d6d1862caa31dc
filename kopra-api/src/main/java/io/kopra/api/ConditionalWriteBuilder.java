package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Add;
import io.kopra.api.proto.Condition;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Step;
import io.kopra.api.proto.TemplatePart;
import io.kopra.api.proto.TemplatePut;
import io.kopra.api.proto.TimerChange;
import java.util.List;

/**
 * Builds a {@link ConditionalWrite}. Each {@link #addLong} of a branch yields one number; they are indexed from 0.
 *
 * <pre>{@code
 * new ConditionalWriteBuilder()
 *         .requireAbsent(Key.fromElements("closed"))
 *         .addLong(Key.fromElements("last-order"), 1)
 *         .putNumberedRow(Key.fromElements("order"), 0, orderBytes)
 *         .build();
 * }</pre>
 */
public final class ConditionalWriteBuilder {
    private final ConditionalWrite.Builder write = ConditionalWrite.newBuilder();
    private boolean isElseBranch;

    public ConditionalWriteBuilder requireValue(Key key, ByteString expectedValue) {
        write.addConditions(Condition.newBuilder().setRowEquals(Mutations.createRow(key.bytes(), expectedValue)));
        return this;
    }

    public ConditionalWriteBuilder requireAbsent(Key key) {
        write.addConditions(Condition.newBuilder().setRowAbsent(key.bytes()));
        return this;
    }

    public ConditionalWriteBuilder requireEmptyRange(KeyRange range) {
        write.addConditions(Condition.newBuilder().setRangeEmpty(range));
        return this;
    }

    /** Makes the following steps those that run if a condition is false. */
    public ConditionalWriteBuilder beginElseBranch() {
        isElseBranch = true;
        return this;
    }

    public ConditionalWriteBuilder putValue(Key key, ByteString value) {
        return addStep(Step.newBuilder().setMutation(Mutations.createPut(key.bytes(), value)));
    }

    public ConditionalWriteBuilder deleteRow(Key key) {
        return addStep(Step.newBuilder().setMutation(Mutations.createDelete(key.bytes())));
    }

    public ConditionalWriteBuilder deleteRange(KeyRange range) {
        return addStep(Step.newBuilder().setMutation(Mutations.createDeleteRange(range)));
    }

    /** Adds to a counter. Its new value is the next number. */
    public ConditionalWriteBuilder addLong(Key key, long delta) {
        return addStep(
                Step.newBuilder().setAdd(Add.newBuilder().setKey(key.bytes()).setDelta(delta)));
    }

    /** Puts a row whose key is the tuple {@code prefix} extended by the number with index {@code numberIndex}. */
    public ConditionalWriteBuilder putNumberedRow(Key prefix, int numberIndex, ByteString value) {
        return putTemplate(
                List.of(createLiteralPart(prefix.bytes()), createTupleElementPart(numberIndex)),
                List.of(createLiteralPart(value)));
    }

    /** Puts a row whose key and value are each the concatenation of their parts. */
    public ConditionalWriteBuilder putTemplate(List<TemplatePart> keyParts, List<TemplatePart> valueParts) {
        return addStep(Step.newBuilder()
                .setTemplatePut(TemplatePut.newBuilder().addAllKey(keyParts).addAllValue(valueParts)));
    }

    public ConditionalWriteBuilder enqueueMessage(QueueMessage message) {
        return addStep(Step.newBuilder().setEnqueue(message));
    }

    /** Adds one of {@link TimerChanges}. The result's {@code is_timer_changed} tells whether it had an effect. */
    public ConditionalWriteBuilder changeTimer(TimerChange change) {
        return addStep(Step.newBuilder().setTimerChange(change));
    }

    public ConditionalWrite build() {
        return write.build();
    }

    public static TemplatePart createLiteralPart(ByteString bytes) {
        return TemplatePart.newBuilder().setLiteral(bytes).build();
    }

    public static TemplatePart createCounterPart(int numberIndex) {
        return TemplatePart.newBuilder().setNumberAsCounter(numberIndex).build();
    }

    public static TemplatePart createTupleElementPart(int numberIndex) {
        return TemplatePart.newBuilder().setNumberAsTupleElement(numberIndex).build();
    }

    private ConditionalWriteBuilder addStep(Step.Builder step) {
        if (isElseBranch) {
            write.addElseSteps(step);
        } else {
            write.addSteps(step);
        }
        return this;
    }
}
