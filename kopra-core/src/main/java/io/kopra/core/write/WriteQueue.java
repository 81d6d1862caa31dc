package io.kopra.core.write;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.core.execution.JobQueue;
import io.kopra.core.execution.MeteredReader;
import io.kopra.core.proto.Ballot;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.RowOverlay;
import io.kopra.core.routing.PendingCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The writes of one group at its leader, in each stage from arrival to response. */
final class WriteQueue implements ActiveGroups.Prefetchable {
    /** A response that waits for {@code position} to commit. {@code hasEntry} says that the entry there is its own. */
    record Reply(PendingCall call, Response response, long position, boolean hasEntry) {}

    /**
     * A call that turned out to read or write too much for a small job, and the size for which it needs a permit.
     *
     * @param hasOutgrownPermit the call was refused while it held a part of a permit, so many such calls may restart together
     */
    record LargeCall(PendingCall call, long byteCount, boolean hasOutgrownPermit) {}

    final ArrayDeque<PendingCall> waitingCalls = new ArrayDeque<>(2);
    final ArrayDeque<Reply> replies = new ArrayDeque<>(2);

    /** The ballot in which the job, overlay, replies and turns were made; null until this node leads. */
    @Nullable
    Ballot ballot;

    @Nullable
    EvaluationJob job;
    /** Ends at the end of the log, and is kept between jobs so that a long tail is decoded once. */
    @Nullable
    RowOverlay overlay;

    @Nullable
    CommitReservationQueue turns;

    @Nullable
    LargeCall largeCall;
    /** The call that waits in the node's queue of large writes. */
    @Nullable
    PendingCall permitWaiter;
    /** Set from the grant until the next job takes it. */
    JobQueue.@Nullable Permit grantedPermit;

    boolean needsLargePermit(PendingCall call) {
        return !call.isDone() && computePermitBytes(call) > 0;
    }

    /** Returns the size for which {@code call} needs a permit before it starts, or 0. */
    long computePermitBytes(PendingCall call) {
        long carriedBytes = (long) call.getCall().getSerializedSize()
                + call.getCall().getExpansionBytes()
                + call.getCall().getDelivery().getExpansionBytes();
        return Math.max(
                carriedBytes > MeteredReader.SMALL_JOB_BYTES ? carriedBytes : 0,
                largeCall != null && call.equals(largeCall.call()) ? largeCall.byteCount() : 0);
    }

    @Override
    public long prefetchState() {
        Reply reply = replies.peek();
        return waitingCalls.size()
                + (reply == null
                        ? 0
                        : reply.call().getShard() + reply.response().getPosition());
    }

    /** Drops the calls that have timed out, which no longer count against the node's admitted bytes. */
    void removeFinishedCalls() {
        waitingCalls.removeIf(PendingCall::isDone);
        replies.removeIf(reply -> reply.call().isDone());
        largeCall = largeCall == null || largeCall.call().isDone() ? null : largeCall;
        permitWaiter = permitWaiter == null || permitWaiter.isDone() ? null : permitWaiter;
    }

    boolean isIdle() {
        return waitingCalls.isEmpty() && replies.isEmpty() && job == null && (turns == null || turns.isIdle());
    }

    /** Puts {@code inputs} back at the front of the queue, in order. */
    void requeueInputs(List<EvaluationJob.Input> inputs) {
        for (EvaluationJob.Input input : inputs.reversed()) {
            input.call().setMayTakeEffect(false);
            waitingCalls.addFirst(input.call());
        }
    }

    /** Ends every stage, after leadership is lost. Writes that are in the log have an unknown outcome; others move on. */
    void abandonWrites() {
        List<PendingCall> unproposed = new ArrayList<>();
        for (Reply reply : replies) {
            if (reply.hasEntry()) {
                reply.call()
                        .sendError(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "The leader changed before position %d committed".formatted(reply.position()));
            } else {
                unproposed.add(reply.call());
            }
        }
        if (turns != null) {
            turns.getWaiters().forEach(waiter -> unproposed.add(waiter.call()));
        }
        if (job != null) {
            PendingCall runningCall = job.findRunningProcedureCall();
            job.abandonJob();
            requeueInputs(job.getInputs());
            if (runningCall != null) {
                // It may be what disabled this node, so the next leader must get it as a resend.
                runningCall.sendError(ErrorCode.OUTCOME_UNKNOWN, "The leader changed while the procedure ran");
            }
        }
        unproposed.addAll(waitingCalls);
        unproposed.forEach(PendingCall::routeAgain);
    }
}
