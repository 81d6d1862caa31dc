package io.kopra.server.procedure;

import com.google.protobuf.ByteString;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ErrorCode;
import io.kopra.core.transaction.CallControl;
import io.kopra.core.transaction.ControlledProcedure;
import io.kopra.core.transaction.ProcedureAbortedException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Runs the calls of one procedure, each in the node's process or in a child process, and records their outcomes. */
final class SupervisedProcedure implements ControlledProcedure, Closeable {
    /** Keeps one procedure from occupying every worker. A call that ignores interrupts can hold its worker for good. */
    static final int MAX_CONCURRENT_CALLS = 128;

    private final Procedure delegate;
    private final MemoryLimits memoryLimits;
    private final IsolatedRunner isolatedRunner;
    private final ProcedureMetrics metrics;
    private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALLS);

    /** Null for the node's own procedures: they never exit, and the limits on arguments and reads bound their memory. */
    private final @Nullable Quarantine quarantine;

    SupervisedProcedure(
            Procedure delegate,
            MemoryLimits memoryLimits,
            IsolatedRunner isolatedRunner,
            ProcedureMetrics metrics,
            Path stateDirectory) {
        this.delegate = delegate;
        this.memoryLimits = memoryLimits;
        this.isolatedRunner = isolatedRunner;
        this.metrics = metrics;
        quarantine = delegate.getClass().getClassLoader() instanceof InstrumentingClassLoader
                ? new Quarantine(delegate.getName(), stateDirectory, InstantSource.system())
                : null;
    }

    void registerGauges() {
        metrics.registerQuarantine(this::isQuarantined);
        metrics.registerRunningCalls(this::countRunningCalls);
    }

    void removeGauges() {
        metrics.removeGauges();
    }

    int countRunningCalls() {
        return MAX_CONCURRENT_CALLS - callPermits.availablePermits();
    }

    boolean isBuiltIn() {
        return quarantine == null;
    }

    @Override
    public String getName() {
        return delegate.getName();
    }

    @Override
    public boolean isQuarantined() {
        return quarantine != null && quarantine.isActive();
    }

    /** A call that is still running may be what is stopping the node. */
    @Override
    public void close() throws IOException {
        if (quarantine != null && countRunningCalls() == 0) {
            quarantine.recordCleanStop();
        }
    }

    @Override
    public ByteString executeCall(Transaction transaction, ByteString argument, CallControl control) {
        long startNanos = System.nanoTime();
        try {
            ByteString result = executeWithinLimits(transaction, argument, control);
            metrics.recordReturn(System.nanoTime() - startNanos);
            return result;
        } catch (Throwable failure) {
            metrics.recordThrowable(failure, transaction.getGroupId(), System.nanoTime() - startNanos);
            throw failure;
        }
    }

    private ByteString executeWithinLimits(Transaction transaction, ByteString argument, CallControl control) {
        if (!callPermits.tryAcquire()) {
            throw new ProcedureAbortedException(
                    ErrorCode.OVERLOADED,
                    "%d earlier calls of procedure '%s' have not returned".formatted(MAX_CONCURRENT_CALLS, getName()));
        }
        RunningCall call = new RunningCall(transaction, control, memoryLimits);
        try {
            call.startCall(() -> recordFault("A cancelled call did not end"));
            if ((quarantine != null && (!quarantine.admitCall() || control.isSuspected()))
                    || argument.size() > memoryLimits.getMaxArgumentBytes()) {
                metrics.recordIsolatedCall();
                control.markIsolated();
                return isolatedRunner.runProcedure(
                        getName(), call, argument, control::reserveWriteBytes, this::recordFault);
            }
            return Procedures.executeProcedure(delegate, call, argument);
        } finally {
            callPermits.release();
            call.finishCall();
        }
    }

    private void recordFault(String reason) {
        if (quarantine != null) {
            quarantine.recordFault(reason);
        }
    }
}
