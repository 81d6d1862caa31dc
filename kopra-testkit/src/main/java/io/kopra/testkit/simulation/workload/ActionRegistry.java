package io.kopra.testkit.simulation.workload;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.Procedure;
import io.kopra.api.TimerChanges;
import io.kopra.api.Transaction;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Timer;
import io.kopra.api.proto.TimerChange;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The actions of a run by id, and the procedure that executes one. The last 8 bytes of a transaction id are such an id. */
public final class ActionRegistry implements Procedure {
    static final String PROCEDURE_NAME = "execute-action";

    private final LongConsumer delayProcedure;
    private final Map<Long, Action> actions = new HashMap<>();
    private long lastId;

    /** {@code delayProcedure} makes the running procedure take that many nanoseconds. */
    public ActionRegistry(LongConsumer delayProcedure) {
        this.delayProcedure = delayProcedure;
    }

    public static TransactionId encodeTransactionId(long creationTimeMillis, long id) {
        return new TransactionId(
                Counters.encodeCounter(creationTimeMillis << Short.SIZE).concat(Counters.encodeCounter(id)));
    }

    public static long decodeId(ByteString transactionId) {
        return Counters.decodeCounter(transactionId.substring(transactionId.size() - Long.BYTES));
    }

    /** Returns an id for a commit that is not an action, such as a placement change. */
    public long allocateId() {
        return ++lastId;
    }

    public Action createAction(
            @Nullable Key guardKey,
            List<Mutation> mutations,
            List<Action.Send> sends,
            int paddingBytes,
            long durationNanos) {
        return registerAction(
                new Action(allocateId(), guardKey, mutations, sends, List.of(), paddingBytes, durationNanos));
    }

    /** Returns an action that appends to the ledger and makes {@code changes}. */
    public Action createTimerAction(TimerChange... changes) {
        return registerAction(new Action(allocateId(), null, List.of(), List.of(), List.of(changes), 0, 0));
    }

    /** {@code action} must have its id from {@link #allocateId}. */
    Action registerAction(Action action) {
        actions.put(action.id(), action);
        return action;
    }

    /** Returns an action that appends to the ledger and enqueues {@code sends}. */
    public Action createAction(Action.Send... sends) {
        return createAction(null, List.of(), List.of(sends), 0, 0);
    }

    public @Nullable Action findAction(long id) {
        return actions.get(id);
    }

    @Override
    public String getName() {
        return PROCEDURE_NAME;
    }

    /** Tests the guard last, so that a failure has writes to discard. */
    @Override
    public ByteString execute(Transaction transaction, ByteString argument) {
        Action action = requireNonNull(findAction(Counters.decodeCounter(argument)));
        delayProcedure.accept(action.durationNanos());
        boolean isBlocked = action.guardKey() != null && transaction.getValue(action.guardKey()) != null;
        long number = transaction.getLong(Ledger.COUNT_KEY) + 1;
        for (Mutation mutation : action.computeMutations(number)) {
            switch (mutation.getKindCase()) {
                case PUT ->
                    transaction.putValue(
                            Key.fromBytes(mutation.getPut().getKey()),
                            mutation.getPut().getValue());
                case DELETE -> transaction.deleteRow(Key.fromBytes(mutation.getDelete()));
                default -> transaction.deleteRange(mutation.getDeleteRange());
            }
        }
        action.sends().forEach(send -> transaction.enqueueMessage(send.encodeMessage()));
        action.timerChanges().forEach(change -> applyTimerChange(change, transaction));
        if (isBlocked) {
            throw new IllegalStateException("The guard row exists");
        }
        return Counters.encodeCounter(number);
    }

    private static void applyTimerChange(TimerChange change, Transaction transaction) {
        Key timerKey = Key.fromBytes(TimerChanges.getKey(change));
        if (change.hasSchedule()) {
            Timer timer = change.getSchedule();
            transaction.scheduleMessage(timerKey, Instant.ofEpochMilli(timer.getDueMillis()), timer.getMessage());
        } else if (change.hasCancel()) {
            transaction.cancelCall(timerKey);
        } else {
            transaction.resumeCall(timerKey);
        }
    }
}
