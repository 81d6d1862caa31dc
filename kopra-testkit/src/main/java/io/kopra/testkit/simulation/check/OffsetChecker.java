package io.kopra.testkit.simulation.check;

import io.kopra.api.Positions;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.testkit.simulation.cluster.Violation;

/**
 * Checks that a position from before a jump is refused after it, and turns client positions into the log positions that
 * the other checks use. Every offset in a simulation is a multiple of {@link #OFFSET_UNIT}, and no log is that long.
 */
public final class OffsetChecker {
    /** See {@link Positions#chooseExtraJump}. */
    private static final long OFFSET_UNIT = 1_000_000;

    private OffsetChecker() {}

    public static long removeOffset(long position) {
        return position % OFFSET_UNIT;
    }

    /** Returns whether {@code response} refuses a position of another offset, which needs no further check. */
    static boolean checkResponse(Request request, Response response) {
        long position = switch (request.getOperationCase()) {
            case READ -> request.getRead().getPosition();
            case WATCH -> request.getWatch().getAfterPosition();
            default -> request.getCommit().getBasePosition();
        };
        if (position == 0
                || response.getPosition() == 0
                || position / OFFSET_UNIT == response.getPosition() / OFFSET_UNIT) {
            return false;
        }
        Violation.requireTrue(
                response.hasError()
                        || request.getRead().getConsistency() == Consistency.AT_LEAST
                        || request.getWatch().getIsPositionsOnly(),
                "reused position",
                "Request %d on %s names position %d, and succeeded at position %d",
                request.getRequestId(),
                request.getGroupId(),
                position,
                response.getPosition());
        return true;
    }

    static Request removeOffsets(Request request) {
        Request.Builder builder = request.toBuilder();
        if (request.hasRead()) {
            builder.getReadBuilder().setPosition(removeOffset(request.getRead().getPosition()));
        } else if (request.hasWatch()) {
            builder.getWatchBuilder()
                    .setAfterPosition(removeOffset(request.getWatch().getAfterPosition()));
        } else if (request.getCommit().hasBasePosition()) {
            builder.getCommitBuilder()
                    .setBasePosition(removeOffset(request.getCommit().getBasePosition()));
        }
        return builder.build();
    }

    static Response removeOffsets(Response response) {
        Response.Builder builder = response.toBuilder().setPosition(removeOffset(response.getPosition()));
        builder.getChangesBuilderList().forEach(change -> change.setPosition(removeOffset(change.getPosition())));
        return builder.build();
    }
}
