package io.kopra.server.procedure;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.kopra.api.BufferedTransaction;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.Procedure;
import io.kopra.api.RowReader;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Scan;
import io.kopra.core.proto.IsolatedCall;
import io.kopra.core.proto.IsolatedEvent;
import io.kopra.core.proto.IsolatedFailure;
import io.kopra.core.proto.IsolatedResult;
import io.kopra.core.write.EvaluationTimer;
import io.kopra.server.reactor.SystemThreadClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the calls of one connection in a child process, one at a time. They read their rows from the node. */
final class ChildSession implements RowReader {
    private static final int MAX_FAILURE_CHARS = 64 << 10;

    private final CallConnection connection;
    private volatile @Nullable EvaluationTimer timer;

    ChildSession(CallConnection connection) {
        this.connection = connection;
    }

    boolean isRunningCall() {
        return timer != null;
    }

    /** Returns when the node closes the connection. */
    void runCalls(Map<String, Procedure> procedures, Runnable onCall) {
        try (connection) {
            while (true) {
                IsolatedCall call = connection.receiveMessage(IsolatedCall.parser());
                onCall.run();
                Procedure procedure = procedures.get(call.getCall().getName());
                connection.sendMessage(
                        procedure == null
                                ? createAbort(
                                        ErrorCode.OVERLOADED, "The procedure jars have changed since the node started")
                                : executeCall(procedure, call));
            }
        } catch (IOException _) {
            // The last call has failed, or the node has cancelled it.
        }
    }

    private IsolatedEvent executeCall(Procedure procedure, IsolatedCall call) {
        IsolatedEvent.Builder event = IsolatedEvent.newBuilder();
        BufferedTransaction transaction = new BufferedTransaction(call.getGroupId(), call.getPosition(), this);
        timer = new EvaluationTimer(new SystemThreadClock(Thread.currentThread()), true);
        try {
            ByteString value = Objects.requireNonNull(
                    procedure.execute(transaction, call.getCall().getArgument()), "The procedure returned null");
            Limits.checkLimit("Procedure result size in bytes", value.size(), Limits.MAX_RESULT_BYTES);
            event.setResult(IsolatedResult.newBuilder()
                    .setWrites(transaction.getWrites())
                    .setValue(value));
        } catch (Throwable throwable) {
            IsolatedFailure.Builder failure = event.getFailureBuilder()
                    .setDescription(Ascii.truncate(throwable.toString(), MAX_FAILURE_CHARS, ""))
                    .setStackTrace(Ascii.truncate(Throwables.getStackTraceAsString(throwable), MAX_FAILURE_CHARS, ""));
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

    /** Tells the node whether the call is still within {@code timeout}, and returns true if not. Called once per tick. */
    synchronized boolean abortIfOverdue(Duration tick, Duration timeout) {
        EvaluationTimer runningTimer = timer;
        if (runningTimer == null) {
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
        try {
            connection.sendMessage(event);
        } catch (IOException _) {
            // The node has cancelled the call, which still runs until it ends or is overdue.
        }
        return event.hasAbort();
    }

    private static IsolatedEvent createAbort(ErrorCode code, String message) {
        return IsolatedEvent.newBuilder()
                .setAbort(KopraException.createError(code, message))
                .build();
    }

    @Override
    public @Nullable ByteString getValue(ByteString key) {
        QueryResult result = executeQuery(Query.newBuilder().setGet(key));
        return result.hasValue() ? result.getValue() : null;
    }

    @Override
    public QueryResult scanRows(Scan scan) {
        return executeQuery(Query.newBuilder().setScan(scan));
    }

    private QueryResult executeQuery(Query.Builder query) {
        // An interrupt that the procedure has left pending would close the connection.
        boolean _ = Thread.interrupted();
        try {
            connection.sendMessage(IsolatedEvent.newBuilder().setQuery(query).build());
            return connection.receiveMessage(QueryResult.parser());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
