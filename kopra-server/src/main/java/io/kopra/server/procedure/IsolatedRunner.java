package io.kopra.server.procedure;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.TimerChanges;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Timer;
import io.kopra.api.proto.TimerChange;
import io.kopra.api.proto.Writes;
import io.kopra.core.execution.LargeJobException;
import io.kopra.core.proto.IsolatedCall;
import io.kopra.core.proto.IsolatedEvent;
import io.kopra.core.proto.IsolatedFailure;
import io.kopra.core.transaction.ProcedureAbortedException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs calls in a child process, and serves their reads. Calls share one process. If that exits, each of its calls is
 * repeated alone in a second one, and fails only if it also ends a process that has run nothing else. Thread-safe.
 */
final class IsolatedRunner {
    /** Each may need a new process, so a call behind more of them would be abandoned before its turn. */
    private static final int MAX_EXCLUSIVE_WAITERS = 8;

    private static final int MAX_FATAL_CALL_HASHES = 10_000;
    private static final int SUPERVISION_INTERVAL_SECONDS = 30;

    /** Exceeds the pause of a full collection of a child's heap on a busy machine. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(15);

    /** Follows the attempts of one call in child processes. */
    interface AttemptListener {
        /** Gets the size of a large result before it is received, and may throw to end the call. */
        void reserveWriteBytes(long byteCount);

        /** Precedes the sending of the call to a process, and may throw to end the call. */
        default void startAttempt() {}

        /** Precedes the copying of the result's writes, which reads each cancelled timer again. */
        default void forgetReads() {}

        default void finishAttempt() {}

        /** Says that the process exits because a read was refused for memory in a critical section. */
        default void recordCriticalRefusal() {}
    }

    /** The throwable of a procedure in a child process. */
    private static final class ChildException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        private final IsolatedFailure failure;

        ChildException(IsolatedFailure failure) {
            this.failure = failure;
        }

        @Override
        @SuppressWarnings("OverrideThrowableToString") // The caller sees the original class name, not this one.
        public String toString() {
            return failure.getDescription();
        }

        @Override
        public void printStackTrace(PrintWriter writer) {
            writer.print(failure.getStackTrace());
        }
    }

    private final ChildProcess.Settings settings;
    private final ReentrantLock exclusiveLock = new ReentrantLock(true);

    /** The names and arguments that have ended a process. They stay out of the shared one, so other calls keep running. */
    private final Set<Integer> fatalCallHashes = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(MAX_FATAL_CALL_HASHES)
            .expireAfterWrite(Duration.ofMinutes(1))
            .<Integer, Boolean>build()
            .asMap());

    private final ScheduledExecutorService supervisor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("kopra-child-supervisor").daemon().factory());

    private volatile @Nullable String problem;
    private @Nullable ChildProcess sharedProcess;
    private @Nullable ChildProcess exclusiveProcess;

    IsolatedRunner(ChildProcess.Settings settings) {
        this.settings = settings;
    }

    /** {@code onFatalCall} gets the reason if the call fails because it ends its process. */
    ByteString runProcedure(
            String name,
            Transaction transaction,
            ByteString argument,
            AttemptListener listener,
            Consumer<String> onFatalCall) {
        IsolatedCall call = IsolatedCall.newBuilder()
                .setCall(ProcedureCall.newBuilder().setName(name).setArgument(argument))
                .setGroupId(transaction.getGroupId())
                .setPosition(transaction.getPosition())
                .setHistoryId(transaction.getHistoryId())
                .setResetToken(transaction.getResetToken())
                .build();
        int callHash = Objects.hash(name, argument);
        try {
            ByteString result = fatalCallHashes.contains(callHash)
                    ? null
                    : tryRunCall(getSharedProcess(), call, transaction, listener);
            return result != null
                    ? result
                    : runCallAlone(call, transaction, listener, reason -> {
                        fatalCallHashes.add(callHash);
                        onFatalCall.accept(reason);
                    });
        } catch (IOException | InterruptedException e) {
            throw new ProcedureAbortedException(
                    ErrorCode.OVERLOADED, "Cannot run procedure '%s' in a child process: %s".formatted(name, e));
        }
    }

    /**
     * Keeps the shared process running from now on. It is first needed during an outage, when an update of the JDK may
     * have made a start impossible.
     */
    void startSupervision() {
        var _ = supervisor.scheduleWithFixedDelay(
                () -> checkSharedProcess(Installation.AT_START), 0, SUPERVISION_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    ChildProcess.Settings getSettings() {
        return settings;
    }

    /**
     * Returns the names of the jars' procedures. Throws {@link IOException} with the cause unless a child process loads them
     * within {@code timeout}.
     */
    Set<String> awaitSharedProcess(Duration timeout) throws IOException, InterruptedException {
        ChildProcess process = getSharedProcess();
        process.awaitStart(timeout);
        return process.getJarProcedureNames();
    }

    void checkSharedProcess(Installation installation) {
        try {
            for (ChildProcess process : listProcesses()) {
                process.stopIfUnresponsive(PROBE_TIMEOUT);
            }
            getSharedProcess().awaitStart();
            problem = installation.findProblem().orElse(null);
        } catch (IOException | InterruptedException e) {
            problem = "cannot start a child process for procedures: " + e.getMessage();
        }
    }

    Optional<String> findProblem() {
        return Optional.ofNullable(problem);
    }

    synchronized void stopProcesses() {
        supervisor.shutdown();
        listProcesses().forEach(ChildProcess::stopProcess);
    }

    private synchronized List<ChildProcess> listProcesses() {
        return Stream.of(sharedProcess, exclusiveProcess)
                .filter(Objects::nonNull)
                .toList();
    }

    private synchronized ChildProcess getSharedProcess() throws IOException {
        if (supervisor.isShutdown()) {
            throw new IOException("The node is stopping");
        }
        if (sharedProcess == null || !sharedProcess.isAlive()) {
            sharedProcess = new ChildProcess(
                    settings, /* isResident= */ !settings.jars().isEmpty());
        }
        return sharedProcess;
    }

    private synchronized ChildProcess getExclusiveProcess() throws IOException {
        if (exclusiveProcess == null || !exclusiveProcess.isAlive()) {
            exclusiveProcess = new ChildProcess(settings, /* isResident= */ false);
        }
        return exclusiveProcess;
    }

    private ByteString runCallAlone(
            IsolatedCall call, Transaction transaction, AttemptListener listener, Consumer<String> onFatalCall)
            throws IOException, InterruptedException {
        if (exclusiveLock.getQueueLength() >= MAX_EXCLUSIVE_WAITERS) {
            throw new IOException(MAX_EXCLUSIVE_WAITERS + " calls already wait to run alone");
        }
        exclusiveLock.lockInterruptibly();
        try {
            ChildProcess process;
            boolean isFirstCall;
            int signalCount = 0;
            do {
                // A process outlives the cancelled call that started it, so a slow start is not repeated.
                process = getExclusiveProcess();
                process.awaitStart();
                isFirstCall = process.claimFirstCall();
                ByteString result = tryRunCall(process, call, transaction, listener);
                if (result != null) {
                    return result;
                }
                // A service manager signals all of a node's processes, which is no fault of the call.
            } while (!isFirstCall || (process.hasTerminationStatus() && ++signalCount == 1));
            onFatalCall.accept("A call ended its child process with status " + process.getExitStatus());
            throw process.hasExhaustedHeap()
                    ? new KopraException(
                            ErrorCode.LIMIT_EXCEEDED,
                            "The call's heap is above the limit of " + settings.heapMib() + " MiB")
                    : new IllegalStateException("The call ended its process: status=" + process.getExitStatus());
        } finally {
            exclusiveLock.unlock();
        }
    }

    /** Returns null, with {@code transaction} unchanged, if {@code process} has exited. */
    private static @Nullable ByteString tryRunCall(
            ChildProcess process, IsolatedCall call, Transaction transaction, AttemptListener listener)
            throws IOException, InterruptedException {
        process.awaitStart();
        CallConnection connection = null;
        boolean hasResult = false;
        try {
            listener.startAttempt();
            connection = process.acquireConnection();
            connection.sendMessage(call);
            while (true) {
                IsolatedEvent event = connection.receiveMessage(IsolatedEvent.parser());
                switch (event.getKindCase()) {
                    case KIND_NOT_SET -> {}
                    case READ -> serveRead(event.getRead(), transaction, connection, listener);
                    case FAILURE -> throw decodeFailure(event.getFailure());
                    case ABORT ->
                        throw new ProcedureAbortedException(
                                event.getAbort().getCode(), event.getAbort().getMessage());
                    case RESULT_BYTES -> listener.reserveWriteBytes(event.getResultBytes());
                    case RESULT -> {
                        hasResult = true;
                        listener.forgetReads();
                        applyWrites(event.getResult().getWrites(), transaction);
                        return event.getResult().getValue();
                    }
                }
            }
        } catch (IOException e) {
            if (process.awaitExit() && !process.isStopped()) {
                return null;
            }
            throw e;
        } finally {
            listener.finishAttempt();
            if (connection != null) {
                process.releaseConnection(connection, hasResult);
            }
        }
    }

    private static void serveRead(
            ReadRequest read, Transaction transaction, CallConnection connection, AttemptListener listener)
            throws IOException {
        Response.Builder response = Response.newBuilder();
        try {
            read.getQueriesList().forEach(query -> response.addResults(executeQuery(query, transaction)));
        } catch (RuntimeException failure) {
            // The child would exit if the connection closed without a response.
            try {
                connection.sendMessage(Response.newBuilder()
                        .setError(KopraException.createError(ErrorCode.UNAVAILABLE, "A read has ended the call"))
                        .build());
                if (failure instanceof LargeJobException
                        && receiveNonEmptyEvent(connection).hasAbort()) {
                    listener.recordCriticalRefusal();
                }
            } catch (IOException _) {
                // The outcome of the call is the read's failure, whatever has happened to the child.
            }
            throw failure;
        }
        connection.sendMessage(response.build());
    }

    private static IsolatedEvent receiveNonEmptyEvent(CallConnection connection) throws IOException {
        IsolatedEvent event;
        do {
            event = connection.receiveMessage(IsolatedEvent.parser());
        } while (event.getKindCase() == IsolatedEvent.KindCase.KIND_NOT_SET);
        return event;
    }

    private static QueryResult executeQuery(Query query, Transaction transaction) {
        if (query.hasScan()) {
            return transaction.scanPage(query.getScan());
        }
        if (query.hasGetTimer()) {
            return TimerChanges.createResult(transaction.getTimer(new Key(query.getGetTimer())));
        }
        ByteString value = transaction.getValue(new Key(query.getGet()));
        return value == null
                ? QueryResult.getDefaultInstance()
                : QueryResult.newBuilder().setValue(value).build();
    }

    private static void applyWrites(Writes writes, Transaction transaction) {
        for (Mutation mutation : writes.getMutationsList()) {
            switch (mutation.getKindCase()) {
                case PUT ->
                    transaction.putValue(
                            new Key(mutation.getPut().getKey()),
                            mutation.getPut().getValue());
                case DELETE -> transaction.deleteRow(new Key(mutation.getDelete()));
                case DELETE_RANGE -> transaction.deleteRange(mutation.getDeleteRange());
                case KIND_NOT_SET -> throw new IllegalArgumentException("mutation has no kind");
            }
        }
        writes.getMessagesList().forEach(transaction::enqueueMessage);
        for (TimerChange change : writes.getTimerChangesList()) {
            Key timerKey = new Key(TimerChanges.getKey(change));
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

    private static RuntimeException decodeFailure(IsolatedFailure failure) {
        RequestError error = failure.getError();
        if (!error.getRefusalCode().isEmpty()) {
            return error.getIsRetryable()
                    ? ProcedureRefusedException.createRetryable(error.getRefusalCode(), error.getMessage())
                    : new ProcedureRefusedException(error.getRefusalCode(), error.getMessage());
        }
        return error.getCode() == ErrorCode.LIMIT_EXCEEDED ? new KopraException(error) : new ChildException(failure);
    }
}
