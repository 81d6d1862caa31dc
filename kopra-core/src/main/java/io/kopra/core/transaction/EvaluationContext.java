package io.kopra.core.transaction;

import io.kopra.api.RowReader;
import io.kopra.core.model.ClientPositions;
import io.kopra.core.proto.GroupState;

/**
 * The end of a group's log, against which a write is evaluated.
 *
 * @param logPosition the last position; an appended entry takes the next one
 * @param shardOffset see {@link ClientPositions#computeBaseOffset}
 * @param rows every row space at {@code logPosition}
 */
public record EvaluationContext(
        long logPosition, long shardOffset, GroupState state, RowReader rows, long wallMillis, ActionScope action) {
    /** What the procedure or conditional write of one call runs with. {@code meteredRows} limits what it reads. */
    public record ActionScope(RowReader meteredRows, CallControl control) {}

    public EvaluationContext(long logPosition, long shardOffset, GroupState state, RowReader rows, long wallMillis) {
        this(logPosition, shardOffset, state, rows, wallMillis, new ActionScope(rows, new CallControl(false)));
    }

    public EvaluationContext withAction(RowReader meteredRows, CallControl control) {
        return new EvaluationContext(
                logPosition, shardOffset, state, rows, wallMillis, new ActionScope(meteredRows, control));
    }

    /** Returns {@code logPosition} as requests, responses and procedures name it. */
    public long getClientPosition() {
        return ClientPositions.computePosition(logPosition, shardOffset, state);
    }

    /** Returns the context after an entry with {@code nextState}, whose effects {@code rows} already has. */
    public EvaluationContext createSuccessor(GroupState nextState) {
        return new EvaluationContext(logPosition + 1, shardOffset, nextState, rows, wallMillis, action);
    }
}
