package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.BufferedTransaction;
import io.kopra.api.Counters;
import io.kopra.api.HistoryIds;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.Mutations;
import io.kopra.api.ReadVersion;
import io.kopra.api.RowReader;
import io.kopra.api.TimerReader;
import io.kopra.api.proto.Condition;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ConditionalWriteResult;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Step;
import io.kopra.api.proto.TemplatePart;
import java.util.List;

/** The built-in procedure that executes a validated {@link ConditionalWrite}. */
final class ConditionalWrites {
    private ConditionalWrites() {}

    /** Throws {@link KopraException} to refuse the write. */
    static ActionResult executeWrite(
            ConditionalWrite write,
            String groupId,
            long position,
            long wallMillis,
            RowReader userRows,
            TimerReader timers) {
        int falseConditionIndex = findFalseCondition(write.getConditionsList(), userRows);
        boolean isConditionTrue = falseConditionIndex < 0;
        if (!isConditionTrue && write.getElseStepsCount() == 0) {
            throw new KopraException(
                    ErrorCode.CONDITION_FAILED,
                    "Condition " + falseConditionIndex + " ("
                            + write.getConditions(falseConditionIndex).getKindCase() + ") is false");
        }
        BufferedTransaction transaction =
                new BufferedTransaction(groupId, () -> new ReadVersion(position, HistoryIds.NONE, 0), userRows, timers);
        ConditionalWriteResult.Builder result =
                ConditionalWriteResult.newBuilder().setIsConditionTrue(isConditionTrue);
        if (write.getReturnsWallMillis()) {
            result.setWallMillis(wallMillis);
        }
        for (Step step : isConditionTrue ? write.getStepsList() : write.getElseStepsList()) {
            switch (step.getKindCase()) {
                case MUTATION -> transaction.applyMutation(step.getMutation());
                case ADD ->
                    result.addNumbers(transaction.addLong(
                            Key.fromBytes(step.getAdd().getKey()), step.getAdd().getDelta()));
                case TEMPLATE_PUT ->
                    transaction.applyMutation(Mutations.createPut(
                            expandTemplate(step.getTemplatePut().getKeyList(), result),
                            expandTemplate(step.getTemplatePut().getValueList(), result)));
                case ENQUEUE -> transaction.enqueueMessage(step.getEnqueue());
                case TIMER_CHANGE -> result.addIsTimerChanged(transaction.applyTimerChange(step.getTimerChange()));
                case KIND_NOT_SET -> throw new IllegalArgumentException("step has no kind");
            }
        }
        return new ActionResult(transaction.getWrites(), result.build().toByteString());
    }

    /** Returns the index of the first false condition, or -1. */
    private static int findFalseCondition(List<Condition> conditions, RowReader rows) {
        for (int index = 0; index < conditions.size(); index++) {
            if (!evaluateCondition(conditions.get(index), rows)) {
                return index;
            }
        }
        return -1;
    }

    private static boolean evaluateCondition(Condition condition, RowReader rows) {
        return switch (condition.getKindCase()) {
            case ROW_EQUALS ->
                condition
                        .getRowEquals()
                        .getValue()
                        .equals(rows.getValue(condition.getRowEquals().getKey()));
            case ROW_ABSENT -> rows.getValue(condition.getRowAbsent()) == null;
            case RANGE_EMPTY -> {
                Scan firstRowScan = Scan.newBuilder()
                        .setRange(condition.getRangeEmpty())
                        .setLimit(1)
                        .build();
                yield rows.scanRows(firstRowScan).getRowsCount() == 0;
            }
            case KIND_NOT_SET -> throw new IllegalArgumentException("condition has no kind");
        };
    }

    private static ByteString expandTemplate(List<TemplatePart> parts, ConditionalWriteResult.Builder result) {
        ByteString expansion = ByteString.EMPTY;
        for (TemplatePart part : parts) {
            expansion = expansion.concat(
                    switch (part.getKindCase()) {
                        case LITERAL -> part.getLiteral();
                        case NUMBER_AS_COUNTER -> Counters.encodeCounter(result.getNumbers(part.getNumberAsCounter()));
                        case NUMBER_AS_TUPLE_ELEMENT ->
                            Key.encodeLongElement(result.getNumbers(part.getNumberAsTupleElement()));
                        case KIND_NOT_SET -> throw new IllegalArgumentException("template part has no kind");
                    });
        }
        return expansion;
    }
}
