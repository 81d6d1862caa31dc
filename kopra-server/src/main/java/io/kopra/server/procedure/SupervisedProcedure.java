package io.kopra.server.procedure;

import com.google.protobuf.ByteString;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ErrorCode;
import io.kopra.core.transaction.CallControl;
import io.kopra.core.transaction.ControlledProcedure;
import io.kopra.core.transaction.ProcedureAbortedException;
import io.kopra.server.reactor.ClassLoadingActivity;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Runs the calls of one procedure, each in the node's process or in a child process, and records their outcomes. */
final class SupervisedProcedure implements ControlledProcedure, Closeable {
    /** Keeps one procedure from occupying every worker. */
    static final int MAX_CONCURRENT_CALLS = 128;

    /** Where a call that runs in the node gets its procedure. */
    sealed interface Source {}

    record BuiltIn(Procedure procedure) implements Source {}

    record Jars(ProcedureLoader loader) implements Source {}

    private final String name;
    private final Source source;
    private final MemoryLimits memoryLimits;
    private final IsolatedRunner isolatedRunner;
    private final ProcedureMetrics metrics;
    private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALLS);

    /** The calls that ignore interrupts, and may hold their workers for good. They hold no permit, and no call joins them in the node. */
    private final AtomicInteger unstoppableCallCount = new AtomicInteger();

    private final ReadReservation readReservation = new ReadReservation(System::nanoTime);

    /** Null for the node's own procedures: they never exit, and the limits on arguments and reads bound their memory. */
    private final @Nullable Quarantine quarantine;

    SupervisedProcedure(
            String name,
            Source source,
            MemoryLimits memoryLimits,
            IsolatedRunner isolatedRunner,
            ProcedureMetrics metrics,
            Path stateDirectory) {
        this.name = name;
        this.source = source;
        this.memoryLimits = memoryLimits;
        this.isolatedRunner = isolatedRunner;
        this.metrics = metrics;
        quarantine = source instanceof Jars ? new Quarantine(name, stateDirectory, InstantSource.system()) : null;
    }

    void registerGauges() {
        metrics.registerQuarantine(this::isQuarantined);
        metrics.registerRunningCalls(this::countRunningCalls);
    }

    void removeGauges() {
        metrics.removeGauges();
    }

    int countRunningCalls() {
        return MAX_CONCURRENT_CALLS - callPermits.availablePermits() + unstoppableCallCount.get();
    }

    boolean isBuiltIn() {
        return quarantine == null;
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public long getReservedReadBytes() {
        return readReservation.getBytes();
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
        long reservedBytes = readReservation.getBytes();
        RunningCall call = new RunningCall(
                transaction,
                control,
                memoryLimits,
                ClassLoadingActivity.MAX_LOADING_TIME,
                () -> {
                    unstoppableCallCount.incrementAndGet();
                    callPermits.release();
                    recordFault("A cancelled call did not end");
                },
                () -> readReservation.increaseBytes(reservedBytes));
        try {
            boolean mustIsolate = (quarantine != null && (!quarantine.admitCall() || control.isSuspected()))
                    || unstoppableCallCount.get() > 0
                    || argument.size() > memoryLimits.getMaxArgumentBytes();
            if (!mustIsolate && source instanceof BuiltIn(Procedure procedure)) {
                call.startCall(null);
                return Procedures.executeProcedure(procedure, call, argument);
            }
            ProcedureInstances instances =
                    !mustIsolate && source instanceof Jars(ProcedureLoader loader) ? loader.findInstances() : null;
            if (instances != null) {
                call.startCall(instances);
                return Procedures.executeProcedure(instances.getProcedure(name), call, argument);
            }
            metrics.recordIsolatedCall();
            control.markIsolated();
            call.startCall(null);
            return isolatedRunner.runProcedure(name, call, argument, call, this::recordFault);
        } finally {
            finishCall(call);
        }
    }

    private void finishCall(RunningCall call) {
        try {
            call.finishCall();
        } finally {
            if (call.isUnstoppable()) {
                unstoppableCallCount.decrementAndGet();
            } else {
                callPermits.release();
            }
        }
    }

    private void recordFault(String reason) {
        if (quarantine != null) {
            quarantine.recordFault(reason);
        }
    }
}
