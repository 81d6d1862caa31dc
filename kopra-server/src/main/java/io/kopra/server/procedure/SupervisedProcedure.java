package io.kopra.server.procedure;

import com.google.protobuf.ByteString;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ErrorCode;
import io.kopra.core.transaction.CallControl;
import io.kopra.core.transaction.ControlledProcedure;
import io.kopra.core.transaction.ProcedureAbortedException;
import java.util.concurrent.Semaphore;

/** Runs the calls of one procedure, each in the node's process or in a child process, and records their outcomes. */
final class SupervisedProcedure implements ControlledProcedure {
    /** Keeps one procedure from occupying every worker. A call that ignores interrupts can hold its worker for good. */
    static final int MAX_CONCURRENT_CALLS = 128;

    private final Procedure delegate;
    private final MemoryLimits memoryLimits;
    private final IsolatedRunner isolatedRunner;
    private final ProcedureMetrics metrics;
    private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALLS);

    /** The node's own procedures never exit, and the limits on arguments and reads bound their memory. */
    private final boolean isBuiltIn;

    SupervisedProcedure(
            Procedure delegate, MemoryLimits memoryLimits, IsolatedRunner isolatedRunner, ProcedureMetrics metrics) {
        this.delegate = delegate;
        this.memoryLimits = memoryLimits;
        this.isolatedRunner = isolatedRunner;
        this.metrics = metrics;
        isBuiltIn = !(delegate.getClass().getClassLoader() instanceof InstrumentingClassLoader);
        metrics.registerRunningCalls(() -> MAX_CONCURRENT_CALLS - callPermits.availablePermits());
    }

    @Override
    public String getName() {
        return delegate.getName();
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
            call.startCall();
            if ((control.isSuspected() && !isBuiltIn) || argument.size() > memoryLimits.getMaxArgumentBytes()) {
                metrics.recordIsolatedCall();
                return isolatedRunner.runProcedure(getName(), call, argument);
            }
            return delegate.execute(call, argument);
        } finally {
            callPermits.release();
            call.finishCall();
        }
    }
}
