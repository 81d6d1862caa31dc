package io.kopra.testkit.simulation.workload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.Mutations;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Step;
import io.kopra.api.proto.TimerChange;
import io.kopra.api.proto.Writes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one transaction or queued message does to a group: it applies {@code mutations}, appends its id to the group's
 * {@link Ledger}, enqueues {@code sends} and makes {@code timerChanges}. Every form of write has these same semantics.
 *
 * @param id unique in the run
 * @param guardKey the action fails, with no effect, while this row exists
 * @param paddingBytes the bytes that follow the id in the ledger row
 * @param durationNanos how long it runs as a procedure
 */
public record Action(
        long id,
        @Nullable Key guardKey,
        List<Mutation> mutations,
        List<Send> sends,
        List<TimerChange> timerChanges,
        int paddingBytes,
        long durationNanos) {
    /** A queued message, as a procedure call or else as a conditional write. */
    public record Send(List<String> receiverGroupIds, Action action, boolean isProcedureCall) {
        public QueueMessage encodeMessage() {
            QueueMessage.Builder message = QueueMessage.newBuilder().addAllReceiverGroupIds(receiverGroupIds);
            return isProcedureCall
                    ? message.setProcedureCall(action.encodeProcedureCall()).build()
                    : message.setConditionalWrite(action.encodeConditionalWrite())
                            .build();
        }
    }

    /** Returns the id of the action that {@code message} carries. */
    public static long decodeActionId(QueueMessage message) {
        return Ledger.decodeActionId(
                message.hasProcedureCall()
                        ? message.getProcedureCall().getArgument()
                        : message.getConditionalWrite()
                                .getStepsList()
                                .getLast()
                                .getTemplatePut()
                                .getValue(0)
                                .getLiteral());
    }

    /** Returns all row changes, given that the action takes ledger number {@code number}. */
    public List<Mutation> computeMutations(long number) {
        List<Mutation> allMutations = new ArrayList<>(mutations);
        allMutations.add(Mutations.createPut(Ledger.COUNT_KEY.bytes(), Counters.encodeCounter(number)));
        allMutations.add(Mutations.createPut(Ledger.createRowKey(number), encodeLedgerRow()));
        return allMutations;
    }

    /** Returns the writes of an optimistic transaction that read a ledger of {@code number - 1} rows. */
    public Writes encodeWrites(long number) {
        return Writes.newBuilder()
                .addAllMutations(computeMutations(number))
                .addAllMessages(sends.stream().map(Send::encodeMessage).toList())
                .addAllTimerChanges(timerChanges)
                .build();
    }

    public ProcedureCall encodeProcedureCall() {
        return ProcedureCall.newBuilder()
                .setName(ActionRegistry.PROCEDURE_NAME)
                .setArgument(Counters.encodeCounter(id))
                .build();
    }

    public ConditionalWrite encodeConditionalWrite() {
        ConditionalWriteBuilder builder = new ConditionalWriteBuilder();
        if (guardKey != null) {
            builder.requireAbsent(guardKey);
        }
        sends.forEach(send -> builder.enqueueMessage(send.encodeMessage()));
        timerChanges.forEach(builder::changeTimer);
        ConditionalWrite.Builder write = builder
                .addLong(Ledger.COUNT_KEY, 1)
                .putNumberedRow(Ledger.ROW_PREFIX, 0, encodeLedgerRow())
                .build()
                .toBuilder();
        mutations
                .reversed()
                .forEach(mutation -> write.addSteps(0, Step.newBuilder().setMutation(mutation)));
        return write.build();
    }

    private ByteString encodeLedgerRow() {
        return UnsafeByteOperations.unsafeWrap(
                ByteBuffer.allocate(Long.BYTES + paddingBytes).putLong(id).array());
    }
}
