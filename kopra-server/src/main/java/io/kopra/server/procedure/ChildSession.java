package io.kopra.server.procedure;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.kopra.api.BufferedTransaction;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.Procedure;
import io.kopra.api.ReadVersion;
import io.kopra.api.RowReader;
import io.kopra.api.TimerChanges;
import io.kopra.api.TimerReader;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Timer;
import io.kopra.core.execution.MeteredReader;
import io.kopra.core.proto.IsolatedCall;
import io.kopra.core.proto.IsolatedEvent;
import io.kopra.core.proto.IsolatedFailure;
import io.kopra.core.proto.IsolatedResult;
import io.kopra.core.transaction.ThrowableTexts;
import io.kopra.core.write.EvaluationTimer;
import io.kopra.server.reactor.SystemThreadClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the calls of one connection in a child process, one at a time. They read their rows from the node. */
final class ChildSession implements RowReader, TimerReader {
    private static final int MAX_FAILURE_CHARS = 64 << 10;

    private final CallConnection connection;
    private final Runnable exitProcess;
    private volatile @Nullable EvaluationTimer timer;
    private volatile @Nullable SystemThreadClock threadClock;

    /** The node has asked whether the process still times its calls. Guarded by this. */
    private boolean isProbed;

    /** Set once the node has ended the current call at a read. */
    private @Nullable KopraException readFailure;

    ChildSession(CallConnection connection, Runnable exitProcess) {
        this.connection = connection;
        this.exitProcess = exitProcess;
    }

    boolean isRunningCall() {
        return timer != null;
    }

    /** Returns whether the call has loaded or initialized a class in this tick. */
    boolean isInitializingClass() {
        EvaluationTimer runningTimer = timer;
        return runningTimer != null
                && (runningTimer.hasLoadedClasses()
                        || RunningCall.isInitializingClass(
                                Objects.requireNonNull(threadClock).thread()));
    }

    /** Returns when the node closes the connection. */
    void runCalls(Map<String, Procedure> procedures, Runnable onCall) {
        StackReserve.prepareThread();
        try (connection) {
            while (true) {
                IsolatedCall call = connection.receiveMessage(IsolatedCall.parser());
                if (!call.hasCall()) {
                    synchronized (this) {
                        isProbed = true;
                    }
                    continue;
                }
                onCall.run();
                Procedure procedure = procedures.get(call.getCall().getName());
                connection.sendMessage(
                        procedure == null
                                ? createAbort(ErrorCode.OVERLOADED, "The child process lacks the procedure")
                                : executeCall(procedure, call));
            }
        } catch (IOException _) {
            // The last call has failed, or the node has cancelled it.
        }
    }

    private IsolatedEvent executeCall(Procedure procedure, IsolatedCall call) {
        IsolatedEvent.Builder event = IsolatedEvent.newBuilder();
        ReadVersion version = new ReadVersion(call.getPosition(), call.getHistoryId(), call.getResetToken());
        BufferedTransaction transaction = new BufferedTransaction(call.getGroupId(), () -> version, this, this);
        threadClock = SystemThreadClock.getCurrentClock();
        timer = new EvaluationTimer(threadClock, true);
        try {
            ByteString value = Objects.requireNonNull(
                    Procedures.executeProcedure(
                            procedure, transaction, call.getCall().getArgument()),
                    "The procedure returned null");
            Limits.checkLimit("Procedure result size in bytes", value.size(), Limits.MAX_RESULT_BYTES);
            event.setResult(IsolatedResult.newBuilder()
                    .setWrites(transaction.getWrites())
                    .setValue(value));
            long resultBytes = transaction.estimateWriteBytes() + value.size();
            if (resultBytes > MeteredReader.SMALL_JOB_BYTES) {
                // An interrupt that the procedure has left pending would close the connection.
                boolean _ = Thread.interrupted();
                sendEvent(IsolatedEvent.newBuilder().setResultBytes(resultBytes).build());
            }
        } catch (Throwable throwable) {
            IsolatedFailure.Builder failure = event.getFailureBuilder()
                    .setDescription(ThrowableTexts.formatThrowable(throwable, Throwable::toString, MAX_FAILURE_CHARS))
                    .setStackTrace(ThrowableTexts.formatThrowable(
                            throwable, Throwables::getStackTraceAsString, MAX_FAILURE_CHARS));
            if (throwable instanceof KopraException exception) {
                failure.setError(exception.getError());
            }
        }
        // An abort that followed the result would reach the connection's next call.
        synchronized (this) {
            timer = null;
        }
        boolean _ = Thread.interrupted();
        return event.build();
    }

    /**
     * Tells the node whether the call is still within {@code timeout}, and returns true if the process must exit to end
     * it. Called once per tick.
     *
     * @param isInitializingClass some call is loading or initializing classes, which would start again in every new process
     */
    synchronized boolean abortIfOverdue(Duration tick, Duration timeout, boolean isInitializingClass) {
        if (isProbed) {
            isProbed = false;
            sendEvent(IsolatedEvent.getDefaultInstance());
        }
        EvaluationTimer runningTimer = timer;
        if (runningTimer == null) {
            return false;
        }
        if (isInitializingClass) {
            // Without events the node sees a stall. It then answers OVERLOADED, and serves this call's reads until it
            // ends.
            runningTimer.skipTick();
            return false;
        }
        IsolatedEvent event = switch (runningTimer.sampleWorker(tick.toNanos(), timeout.toNanos())) {
            case RUNNING -> IsolatedEvent.getDefaultInstance();
            case TIMED_OUT ->
                createAbort(
                        ErrorCode.PROCEDURE_TIMEOUT,
                        "The procedure ran for over %d ms in a child process".formatted(timeout.toMillis()));
            case STALLED -> createAbort(ErrorCode.OVERLOADED, "The call made no progress in a child process");
        };
        sendEvent(event);
        return event.hasAbort();
    }

    private void sendEvent(IsolatedEvent event) {
        try {
            connection.sendMessage(event);
        } catch (IOException _) {
            // The node has cancelled the call, which still runs until it ends or is overdue.
        }
    }

    private static IsolatedEvent createAbort(ErrorCode code, String message) {
        return IsolatedEvent.newBuilder()
                .setAbort(KopraException.createError(code, message))
                .build();
    }

    @Override
    public @Nullable ByteString getValue(ByteString key) {
        return getValues(List.of(key)).getFirst();
    }

    @Override
    public List<@Nullable ByteString> getValues(List<ByteString> keys) {
        List<@Nullable ByteString> values = new ArrayList<>(keys.size());
        for (List<ByteString> chunk : Lists.partition(keys, Limits.MAX_QUERIES)) {
            ReadRequest.Builder read = ReadRequest.newBuilder();
            chunk.forEach(key -> read.addQueries(Query.newBuilder().setGet(key)));
            for (QueryResult result : executeRead(read)) {
                values.add(result.hasValue() ? result.getValue() : null);
            }
        }
        return values;
    }

    @Override
    public QueryResult scanRows(Scan scan) {
        return executeRead(
                        ReadRequest.newBuilder().addQueries(Query.newBuilder().setScan(scan)))
                .getFirst();
    }

    @Override
    public @Nullable Timer getTimer(ByteString timerKey) {
        return TimerChanges.extractTimer(executeRead(
                        ReadRequest.newBuilder().addQueries(Query.newBuilder().setGetTimer(timerKey)))
                .getFirst());
    }

    private List<QueryResult> executeRead(ReadRequest.Builder read) {
        StackReserve.checkFreeStack();
        // An interrupt that the procedure has left pending would close the connection.
        boolean _ = Thread.interrupted();
        if (readFailure != null) {
            throw stopCall(readFailure);
        }
        try {
            connection.sendMessage(IsolatedEvent.newBuilder().setRead(read).build());
            Response response = connection.receiveMessage(Response.parser());
            if (response.hasError()) {
                readFailure = new KopraException(response.getError());
                throw stopCall(readFailure);
            }
            return response.getResultsList();
        } catch (IOException e) {
            // The node has stopped the call. An exception could leave the procedure's objects half updated for later
            // calls.
            exitProcess.run();
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Answers a failed read with an abort if the process exits, and else with a failure. The node then closes the connection, so
     * the session runs no further call.
     */
    private KopraException stopCall(KopraException failure) {
        ProcedureThreadLocal.discardValuesAfterCall();
        if (CriticalSections.isInCriticalSection()) {
            sendEvent(createAbort(ErrorCode.OVERLOADED, "A read has failed in a critical section"));
            exitProcess.run();
        }
        sendEvent(IsolatedEvent.newBuilder()
                .setFailure(IsolatedFailure.getDefaultInstance())
                .build());
        return failure;
    }
}
