package io.kopra.core.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.core.environment.ThreadClock;
import io.kopra.core.execution.JobQueue;
import io.kopra.core.execution.LargeJobException;
import io.kopra.core.execution.LargeWrites;
import io.kopra.core.execution.MeteredReader;
import io.kopra.core.model.GroupExistence;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.Placement;
import io.kopra.core.replica.RowOverlay;
import io.kopra.core.replica.RowView;
import io.kopra.core.routing.PendingCall;
import io.kopra.core.transaction.CallControl;
import io.kopra.core.transaction.Evaluation;
import io.kopra.core.transaction.EvaluationContext;
import io.kopra.core.transaction.Evaluator;
import io.kopra.core.transaction.IsolationRequiredException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a run of one group's writes on a worker, each against the effects of those before it. The event loop may
 * abandon the job while a procedure runs, and keep the results before that one.
 */
final class EvaluationJob {
    /** {@code entry} is null if the write appends nothing. */
    record Result(Response response, @Nullable Entry entry) {}

    /**
     * A write to evaluate.
     *
     * @param extendedCall the call, with the delivery receipts that ride on it
     * @param refusal set if the leader has already decided against the write
     * @param isSuspected see {@link CallControl#isSuspected}
     */
    record Input(
            PendingCall call, Call extendedCall, @Nullable RequestError refusal, boolean isSuspected) {}

    /** {@code isStalled} says that the node is at fault, and not the write. */
    record OverdueInput(int index, boolean isStalled) {}

    private final Evaluator evaluator;
    private final List<Input> inputs;
    private final RowView rows;
    private final RowOverlay overlay;
    private final EvaluationContext start;
    private final long maxBytes;
    private final JobQueue.Permit largeJobPermit;

    /** Is {@link #largeJobPermit} if the job starts with a procedure or a delivery. */
    private final JobQueue.Permit procedurePermit;

    private final boolean hasStartedWithPermit;
    private final long initialPermitBytes;
    private final Result[] results;

    private @Nullable ThreadClock workerClock;

    /** Publishes {@link #results} and {@link #workerClock}. -1 until the job starts. */
    private volatile int resultCount = -1;

    private volatile boolean isAbandoned;

    /** A slow job ends after its current call, so that its results commit and calls past their deadline are dropped. */
    private volatile boolean isEndingEarly;

    private volatile @Nullable CallControl runningCall;
    private WriteQueue.@Nullable LargeCall largeCall;
    private long finalPermitBytes;

    /** Replaces the placement of an entry that leaves the group written. It is set before the job is submitted. */
    @Nullable
    Placement creationPlacement;

    // Used by the event loop only.
    boolean isFinished;
    private @Nullable EvaluationTimer timer;
    private int timedIndex;

    /** {@code start.rows()} is {@code rows}, which lies under {@code overlay}. The job stops at {@code maxBytes} of entries. */
    EvaluationJob(
            Evaluator evaluator,
            List<Input> inputs,
            RowView rows,
            RowOverlay overlay,
            EvaluationContext start,
            long maxBytes,
            JobQueue.Permit largeJobPermit,
            JobQueue.Permit procedurePermit) {
        this.evaluator = evaluator;
        this.inputs = inputs;
        this.rows = rows;
        this.overlay = overlay;
        this.start = start;
        this.maxBytes = maxBytes;
        this.largeJobPermit = largeJobPermit;
        this.procedurePermit = procedurePermit;
        hasStartedWithPermit = largeJobPermit.isHeld();
        initialPermitBytes = largeJobPermit.getCoveredBytes();
        results = new Result[inputs.size()];
    }

    /** Any number of groups may run a job without a permit, so such a job ends once it is no longer small. */
    private long getByteLimit() {
        return hasStartedWithPermit ? maxBytes : Math.min(maxBytes, MeteredReader.SMALL_JOB_BYTES);
    }

    EvaluationJob evaluateCalls(ThreadClock workerClock) {
        this.workerClock = workerClock;
        try (rows) {
            EvaluationContext context = start;
            long byteCount = 0;
            resultCount = 0;
            for (int index = 0; index < results.length && byteCount < getByteLimit() && !isAbandoned; index++) {
                // A procedure may block, so it does not run while the job holds the permit of other writes.
                if (index > 0
                        && largeJobPermit.isHeld()
                        && !selectPermit(inputs.get(index)).equals(largeJobPermit)) {
                    break;
                }
                Result result = evaluateCall(inputs.get(index), context);
                Entry entry = result.entry();
                if (entry != null) {
                    overlay.addEffects(entry.getEffects());
                    byteCount += entry.getSerializedSize();
                    context = context.createSuccessor(entry.getState());
                } else {
                    // A small resend can have a recorded result of 1 MiB.
                    byteCount += result.response().getResult().size();
                }
                results[index] = result;
                resultCount = index + 1;
                if (isEndingEarly) {
                    break;
                }
            }
        } catch (LargeJobException _) {
            // attemptCall has set largeCall.
        }
        finalPermitBytes = Math.max(largeJobPermit.getCoveredBytes(), procedurePermit.getCoveredBytes());
        runningCall = null;
        return this;
    }

    private Result evaluateCall(Input input, EvaluationContext context) {
        try {
            return attemptCall(input, context, input.isSuspected());
        } catch (IsolationRequiredException _) {
            return attemptCall(input, context, true);
        }
    }

    private JobQueue.Permit selectPermit(Input input) {
        return LargeWrites.usesProcedurePermit(input.call().getCall()) ? procedurePermit : largeJobPermit;
    }

    private Result attemptCall(Input input, EvaluationContext logEnd, boolean isSuspected) {
        MeteredReader meteredRows = new MeteredReader(rows, selectPermit(input));
        CallControl control = new CallControl(isSuspected, rows::close, meteredRows::reserveWriteBytes);
        control.setReadResetter(meteredRows::forgetReads);
        runningCall = control;
        if (isAbandoned) {
            control.cancelCall();
        }
        EvaluationContext context = logEnd.withAction(meteredRows, control);
        Call call = input.extendedCall();
        Evaluation evaluation;
        try {
            evaluation = input.refusal() == null
                    ? evaluator.evaluateCall(call, context)
                    : evaluator.refuseCall(call, context, input.refusal());
        } catch (LargeJobException exception) {
            // A call that has outgrown a part of a permit waits for twice its size, which bounds its restarts.
            largeCall = new WriteQueue.LargeCall(
                    input.call(), (hasStartedWithPermit ? 2 : 1) * meteredRows.getRefusedBytes(), hasStartedWithPermit);
            throw exception;
        }
        if (evaluation instanceof Evaluation.Append(Response response, ByteString effects, GroupState state)) {
            evaluation = new Evaluation.Append(response, effects, state.toBuilder()
                    .setRowDigest(logEnd.state().getRowDigest() + io.kopra.core.replica.RowDigests.computeChange(rows, effects)).build());
        }
        return switch (evaluation) {
            case Evaluation.Append(Response response, ByteString effects, GroupState state) ->
                new Result(
                        response,
                        Entry.newBuilder()
                                .setState(
                                        creationPlacement == null || GroupExistence.isUnwritten(state)
                                                ? state
                                                : state.toBuilder()
                                                        .setPlacement(creationPlacement)
                                                        .build())
                                .setEffects(effects)
                                .setPreviousHistoryId(logEnd.getHistoryId())
                                .build());
            case Evaluation.Answer(Response response) -> new Result(response, null);
        };
    }

    /** Returns whether the job costs less than its hand-off to a worker. */
    boolean isShort() {
        return inputs.size() == 1 && Evaluator.isShort(inputs.getFirst().extendedCall(), start);
    }

    boolean isLarge() {
        return hasStartedWithPermit;
    }

    List<Input> getInputs() {
        return inputs;
    }

    /** Returns the call that ended the finished job because it needs a permit for large jobs, or null. */
    WriteQueue.@Nullable LargeCall getLargeCall() {
        return largeCall;
    }

    /** Returns the call whose procedure is running now, or null. */
    @Nullable
    PendingCall findRunningProcedureCall() {
        int index = resultCount;
        return runningCall != null
                        && index >= 0
                        && index < results.length
                        && Evaluator.mayRunProcedure(inputs.get(index).extendedCall())
                ? inputs.get(index).call()
                : null;
    }

    /**
     * Returns the size of the largest entry of the finished job. Returns 0 if the job has held all its units from the start: the
     * permits bound the sum of such jobs, so their entries need no second admission. They do not bound jobs that take the same units in turn.
     */
    int measureUnreservedEntry(boolean hasOutgrownEarlierPermit) {
        if (hasStartedWithPermit && !hasOutgrownEarlierPermit && finalPermitBytes <= initialPermitBytes) {
            return 0;
        }
        int maxEntryBytes = 0;
        for (int index = 0; index < resultCount; index++) {
            Entry entry = results[index].entry();
            maxEntryBytes = Math.max(maxEntryBytes, entry == null ? 0 : entry.getSerializedSize());
        }
        return maxEntryBytes;
    }

    /** Returns the size that the permits of the finished job covered at its end. */
    long getFinalPermitBytes() {
        return finalPermitBytes;
    }

    void releasePermit() {
        largeJobPermit.close();
        procedurePermit.close();
    }

    /** Returns the results so far, which are those of a prefix of the inputs. */
    List<Result> getResults() {
        return Arrays.asList(results).subList(0, Math.max(0, resultCount));
    }

    /** Times the input that is being evaluated, and returns it if it must be abandoned. Called once per tick. */
    @Nullable
    OverdueInput findOverdueInput(long tickNanos, long timeoutNanos) {
        int index = resultCount;
        if (index < 0 || index == results.length) {
            return null;
        }
        isEndingEarly = timer != null;
        if (timer == null || index != timedIndex) {
            timer = new EvaluationTimer(
                    requireNonNull(workerClock),
                    Evaluator.mayRunProcedure(inputs.get(index).extendedCall()));
            timedIndex = index;
            return null;
        }
        CallControl control = runningCall;
        // The node's time for a child process's reads is not the procedure's.
        timer.setTimeoutEnabled(control == null || !control.isIsolated());
        EvaluationTimer.Status status = timer.sampleWorker(tickNanos, timeoutNanos);
        return status == EvaluationTimer.Status.RUNNING
                ? null
                : new OverdueInput(index, status == EvaluationTimer.Status.STALLED);
    }

    void abandonJob() {
        isAbandoned = true;
        CallControl control = runningCall;
        if (control != null) {
            control.cancelCall();
        }
    }
}
