package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.ReadVersion;
import io.kopra.api.RowReader;
import io.kopra.api.proto.Response;
import io.kopra.core.model.ClientPositions;
import io.kopra.core.model.HiddenEntries;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Delivery;
import io.kopra.core.proto.GroupState;

/**
 * The end of a group's log, against which a write is evaluated.
 *
 * @param logPosition the last position; an appended entry takes the next one
 * @param rows every row space at {@code logPosition}
 * @param majorityMillis a time that the wall clocks of a majority of the sites have shown, or 0 if none is known
 */
public record EvaluationContext(
        long logPosition,
        Proposer proposer,
        GroupState state,
        RowReader rows,
        long wallMillis,
        long majorityMillis,
        ActionScope action) {
    /**
     * What the leader contributes to positions, history ids and reset tokens.
     *
     * @param hash see {@link HistoryChain#computeEntryId}
     * @param shardOffset see {@link ClientPositions#computeBaseOffset}
     * @param shardResetToken the shard's part of the reset token
     * @param startNanos the monotonic time of the evaluation, which a restored snapshot of memory does not repeat. With the
     *     same {@code hash} and transaction id, a procedure may compute other rows.
     */
    public record Proposer(long hash, long shardOffset, long shardResetToken, long startNanos) {}

    /** What the procedure or conditional write of one call runs with. {@code meteredRows} limits what it reads. */
    public record ActionScope(RowReader meteredRows, CallControl control) {}

    public EvaluationContext(
            long logPosition,
            Proposer proposer,
            GroupState state,
            RowReader rows,
            long wallMillis,
            long majorityMillis) {
        this(
                logPosition,
                proposer,
                state,
                rows,
                wallMillis,
                majorityMillis,
                new ActionScope(rows, new CallControl(false)));
    }

    public EvaluationContext withAction(RowReader meteredRows, CallControl control) {
        return new EvaluationContext(
                logPosition, proposer, state, rows, wallMillis, majorityMillis, new ActionScope(meteredRows, control));
    }

    /** Returns {@code logPosition} as requests, responses and procedures name it. */
    public long getClientPosition() {
        return ClientPositions.computePosition(logPosition, proposer.shardOffset(), state);
    }

    /** Returns the history id that the next entry continues. */
    public long getHistoryId() {
        return HistoryChain.getHistoryId(logPosition, state);
    }

    /** Returns the history id that clients see with {@link #getClientPosition}. */
    long getVisibleHistoryId() {
        return HiddenEntries.getVisibleHistoryId(logPosition, state);
    }

    ReadVersion getReadVersion() {
        return ClientPositions.computeVersion(logPosition, proposer.shardOffset(), proposer.shardResetToken(), state);
    }

    /** Returns a response with the position and history id of the end of the log. */
    Response.Builder createResponse() {
        return Response.newBuilder().setPosition(getClientPosition()).setHistoryId(getVisibleHistoryId());
    }

    /** Returns the history id of the entry that {@code call} would append. */
    long computeEntryId(Call call) {
        Delivery delivery = call.getDelivery();
        long writeHash = call.hasDelivery()
                ? HistoryChain.mixValue(
                        HistoryChain.hashBytes(ByteString.copyFromUtf8(delivery.getSenderGroupId())),
                        HistoryChain.hashBytes(delivery.getSequence().toByteString()))
                : HistoryChain.hashBytes(call.getRequest().getCommit().getTransactionId());
        return HistoryChain.computeEntryId(getHistoryId(), proposer.hash(), writeHash + proposer.startNanos());
    }

    /** Returns the context after an entry with {@code nextState}, whose effects {@code rows} already has. */
    public EvaluationContext createSuccessor(GroupState nextState) {
        return new EvaluationContext(logPosition + 1, proposer, nextState, rows, wallMillis, majorityMillis, action);
    }
}
