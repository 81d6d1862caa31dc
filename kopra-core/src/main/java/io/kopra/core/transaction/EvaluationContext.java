package io.kopra.core.transaction;

import io.kopra.api.RowReader;
import io.kopra.core.proto.GroupState;

/**
 * The end of a group's log, against which a write is evaluated.
 *
 * @param position the last position; an appended entry takes the next one
 * @param rows every row space at {@code position}
 */
public record EvaluationContext(long position, GroupState state, RowReader rows, long wallMillis) {}
