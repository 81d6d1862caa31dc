package io.kopra.server.procedure;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Timer;
import io.kopra.core.execution.LargeJobException;
import io.kopra.core.transaction.CallControl;
import io.kopra.core.transaction.IsolationRequiredException;
import io.kopra.core.transaction.ProcedureAbortedException;
import io.kopra.core.write.EvaluationTimer;
import io.kopra.server.reactor.ClassLoadingActivity;
import io.kopra.server.reactor.SystemThreadClock;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call in progress on its worker thread. A call that must stop is interrupted, and gets an {@link Error} from its next use
 * of the transaction and its next checkpoint. Either discards the {@link ProcedureInstances} in which it runs.
 */
final class RunningCall implements Transaction, IsolatedRunner.AttemptListener {
    private static final ThreadLocal<@Nullable RunningCall> CURRENT_CALL = new ThreadLocal<>();
    private static final long INTERRUPT_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    /** A call that outlasts this many interrupts is in code with no checkpoint, and may hold its thread for good. */
    private static final int MAX_IGNORED_INTERRUPTS = 8;

    /** A cancelled call of a jar may use this much more time of its own, because stopping it discards its class loader. */
    private static final long GRACE_NANOS = Duration.ofSeconds(1).toNanos();

    /** Bounds that grace period for a call that loads classes, waits for the node or runs in a child process. */
    private static final long MAX_GRACE_NANOS = ClassLoadingActivity.MAX_LOADING_TIME.toNanos();

    /** A call that allocates less does not count toward {@link MemoryLimits}. */
    private static final long UNCOUNTED_BYTES = 512 << 10;

    /** Each of a call's first iterations is checked, because a buffer that doubles fills any heap in about 30. */
    private static final int INITIAL_CHECKED_ITERATIONS = 64;

    private static final int ITERATIONS_PER_CHECK = 16;
    private static final int ITERATIONS_PER_STACK_CHECK = 1 << 16;

    /** An Error, so that a procedure's handlers of exceptions let it pass. */
    private static final class CallStoppedError extends Error {
        private static final long serialVersionUID = 1L;

        CallStoppedError() {
            super("The node has stopped this call");
        }
    }

    private final Thread thread = Thread.currentThread();
    private final Transaction transaction;
    private final CallControl control;
    private final MemoryLimits memoryLimits;
    private final Duration maxInitializerTime;
    private final Runnable onUnstoppable;
    private final Runnable onCriticalRefusal;
    private final ClassLoadingActivity classLoading = ClassLoadingActivity.getCurrentActivity();
    private final AtomicBoolean hasInterrupter = new AtomicBoolean();

    /** Null unless the call runs the code of a jar in this process. */
    private volatile @Nullable ProcedureInstances instances;

    /** The call is cancelled, and its grace period has ended. */
    private volatile boolean isCancellationDue;

    /** The call has spent {@link #maxInitializerTime} in static initializers since it should have stopped. */
    private volatile boolean isInitializerOverdue;

    private long iterationCount;
    private long nextCheckIteration;
    private long entryCount;
    private long nextCheckEntry;
    private long nextStackCheckBytes;
    private long nextStackCheckEntry;
    private long initialAllocatedBytes;
    private long countedBytes;

    /** Replaces the outcome of the call, whatever the procedure has caught. */
    private @Nullable RuntimeException restartCause;

    // Guarded by this.
    private boolean isUnstoppable;
    private int runningReadCount;
    private boolean isFinished;
    private @Nullable SystemThreadClock threadClock;
    private @Nullable EvaluationTimer graceTimer;
    private long elapsedGraceNanos;
    private boolean isRunningInChild;

    /**
     * The caller must call {@link #finishCall} on the same thread. {@code onUnstoppable} runs on another thread if the call
     * ignores its cancellation. {@code onCriticalRefusal} runs if a read is refused for memory in a critical section.
     * The static initializers of a jar may delay a stop by {@code maxInitializerTime}.
     */
    RunningCall(
            Transaction transaction,
            CallControl control,
            MemoryLimits memoryLimits,
            Duration maxInitializerTime,
            Runnable onUnstoppable,
            Runnable onCriticalRefusal) {
        this.transaction = transaction;
        this.control = control;
        this.memoryLimits = memoryLimits;
        this.maxInitializerTime = maxInitializerTime;
        this.onUnstoppable = onUnstoppable;
        this.onCriticalRefusal = onCriticalRefusal;
    }

    static @Nullable RunningCall findCurrentCall() {
        return CURRENT_CALL.get();
    }

    /** {@code instances} are those in which the call will run, or null for a built-in procedure and for a child process. */
    void startCall(@Nullable ProcedureInstances instances) {
        StackReserve.prepareThread();
        CURRENT_CALL.set(this);
        if (instances != null) {
            synchronized (this) {
                threadClock = SystemThreadClock.getCurrentClock();
            }
            this.instances = instances;
            instances.addCall(this);
        }
        control.setCancellationHandler(this::startInterrupter);
        if (control.isCancelled() || isDiscarded()) {
            throw new CallStoppedError();
        }
    }

    /** Returns whether {@code onUnstoppable} has run. That is final after {@link #finishCall}. */
    synchronized boolean isUnstoppable() {
        return isUnstoppable;
    }

    /** Throws if the outcome of the procedure must be discarded. */
    void finishCall() {
        synchronized (this) {
            isFinished = true;
        }
        boolean _ = Thread.interrupted();
        CURRENT_CALL.set(null);
        if (instances != null) {
            instances.removeCall(this);
            instances.publishDiscard();
        }
        if (countedBytes > 0) {
            memoryLimits.releaseCall(countedBytes);
        }
        if (control.isCancelled()) {
            throw new ProcedureAbortedException(ErrorCode.PROCEDURE_TIMEOUT, "The call was cancelled");
        }
        if (restartCause != null) {
            throw restartCause;
        }
        if (isDiscarded()) {
            // The call may have seen what a stopped call has left.
            throw new IsolationRequiredException();
        }
    }

    @Override
    public void reserveWriteBytes(long byteCount) {
        control.reserveWriteBytes(byteCount);
    }

    /** A cancelled call must not take its turn in a process, since its retry waits behind it. */
    @Override
    public synchronized void startAttempt() {
        if (control.isCancelled()) {
            throw new CallStoppedError();
        }
        forgetReads();
        isRunningInChild = true;
    }

    @Override
    public void forgetReads() {
        control.forgetReads();
    }

    @Override
    public synchronized void finishAttempt() {
        isRunningInChild = false;
    }

    @Override
    public void recordCriticalRefusal() {
        onCriticalRefusal.run();
    }

    void countIteration() {
        if (++iterationCount >= nextCheckIteration) {
            nextCheckIteration =
                    iterationCount + (iterationCount < INITIAL_CHECKED_ITERATIONS ? 1 : ITERATIONS_PER_CHECK);
            checkLimits(0);
        }
    }

    /**
     * Stops a recursion, or a callback of a loop in the JDK. After each stop it lets some methods start, so that {@code finally}
     * blocks can run (journal/bugs/recursive_allocation_ends_node.md).
     */
    void countMethodEntry() {
        if (++entryCount < nextCheckEntry) {
            return;
        }
        // The interval varies, so that the checks do not all fall on one helper of a regular recursion.
        nextCheckEntry = entryCount
                + (entryCount < INITIAL_CHECKED_ITERATIONS ? 1 : ITERATIONS_PER_CHECK + Long.bitCount(entryCount));
        long allocatedBytes = countAllocations(0);
        if (!isStopped()) {
            postponeEntryStop(allocatedBytes);
        } else if (allocatedBytes >= nextStackCheckBytes || entryCount >= nextStackCheckEntry) {
            boolean isInitializingClass = isInProtectedInitializer();
            postponeEntryStop(classLoading.getOtherAllocatedBytes());
            if (!isInitializingClass) {
                throw stopCall();
            }
        }
    }

    private void postponeEntryStop(long allocatedBytes) {
        nextStackCheckBytes = allocatedBytes + UNCOUNTED_BYTES;
        nextStackCheckEntry = entryCount + ITERATIONS_PER_STACK_CHECK;
    }

    /** Sets {@link #restartCause} if the call exceeds the memory limit, and returns the thread's allocations so far. */
    private long countAllocations(long requestedBytes) {
        long allocatedBytes = classLoading.getOtherAllocatedBytes();
        initialAllocatedBytes = initialAllocatedBytes == 0 ? allocatedBytes : initialAllocatedBytes;
        long addedBytes = allocatedBytes - initialAllocatedBytes + requestedBytes - countedBytes;
        if (addedBytes > UNCOUNTED_BYTES && restartCause == null && !classLoading.isLoading()) {
            if (memoryLimits.addAllocatedBytes(countedBytes, addedBytes)) {
                countedBytes += addedBytes;
            } else {
                restartCause = new IsolationRequiredException();
            }
        }
        return allocatedBytes;
    }

    /** Stops the call if it is cancelled, or must not allocate {@code requestedBytes} more in this process. */
    void checkLimits(long requestedBytes) {
        long _ = countAllocations(requestedBytes);
        if (isStopped() && isInProtectedInitializer()) {
            nextCheckIteration = iterationCount + ITERATIONS_PER_STACK_CHECK;
        } else {
            checkNotStopped();
        }
    }

    private boolean isStopped() {
        return restartCause != null || isCancellationDue || isDiscarded();
    }

    private boolean isDiscarded() {
        return instances != null && instances.isDiscarded();
    }

    private void checkNotStopped() {
        if (isStopped()) {
            throw stopCall();
        }
    }

    private CallStoppedError stopCall() {
        postponeEntryStop(classLoading.getOtherAllocatedBytes());
        discardInstances(isCancellationDue ? "A cancelled call was stopped" : "A call was stopped for its memory");
        return new CallStoppedError();
    }

    private void discardInstances(String reason) {
        if (instances != null) {
            instances.markDiscarded(reason);
        }
    }

    /** Also finds the initializers of the JDK and of the node, whose classes would stay unusable after an exception. */
    static boolean isInitializingClass(Thread thread) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("<clinit>"));
    }

    /** An overdue initializer of a jar is stopped like other code, since its class is discarded. */
    private boolean isInProtectedInitializer() {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame ->
                        frame.getMethodName().equals("<clinit>") && !(isInitializerOverdue && isJarFrame(frame)));
    }

    /** The JDK's classes have a named module, and the node's have a named class loader. */
    private boolean isJarFrame(StackTraceElement frame) {
        return instances != null && frame.getModuleName() == null && frame.getClassLoaderName() == null;
    }

    /** Called when the call is cancelled, or its {@link #instances} are discarded. */
    void startInterrupter() {
        if (!hasInterrupter.getAndSet(true)) {
            Thread.ofPlatform().name("kopra-canceller").daemon().start(this::interruptUntilFinished);
        }
    }

    private void interruptUntilFinished() {
        int interruptCount = 0;
        int discardInterruptCount = 0;
        long initializerNanos = 0;
        while (true) {
            boolean isInitializingClass = isInProtectedInitializer();
            initializerNanos += isInitializingClass ? INTERRUPT_INTERVAL_NANOS : 0;
            isInitializerOverdue = initializerNanos > maxInitializerTime.toNanos();
            synchronized (this) {
                if (isFinished) {
                    return;
                }
                if (control.isCancelled() && !isCancellationDue) {
                    isCancellationDue = isDiscarded() || isInitializerOverdue || hasGraceEnded();
                }
                if (runningReadCount == 0 && isCancellationDue) {
                    // A snapshot keeps deleted rows on disk.
                    control.releaseSnapshot();
                }
                // Each interrupt costs a blocked thread CPU time, which would hide its stall from the leader for good.
                boolean mustRestart = isDiscarded() && discardInterruptCount < MAX_IGNORED_INTERRUPTS;
                if (runningReadCount == 0 && (isCancellationDue || mustRestart) && !isInitializingClass) {
                    discardInterruptCount++;
                    discardInstances("A cancelled call was interrupted");
                    thread.interrupt();
                    if (isCancellationDue && interruptCount++ == MAX_IGNORED_INTERRUPTS) {
                        isUnstoppable = true;
                        onUnstoppable.run();
                    }
                }
            }
            if (instances != null) {
                instances.publishDiscard();
            }
            LockSupport.parkNanos(INTERRUPT_INTERVAL_NANOS);
        }
    }

    /** Accounts for one interval of the cancelled call's grace period. */
    private synchronized boolean hasGraceEnded() {
        elapsedGraceNanos += INTERRUPT_INTERVAL_NANOS;
        if (elapsedGraceNanos > MAX_GRACE_NANOS) {
            return true;
        }
        if (threadClock == null) {
            // A child process applies the timeout itself, and exits if a call's reads are not served.
            return !isRunningInChild;
        }
        if (graceTimer == null) {
            graceTimer = new EvaluationTimer(threadClock, /* runsProcedure= */ true);
            return false;
        }
        return graceTimer.sampleWorker(INTERRUPT_INTERVAL_NANOS, GRACE_NANOS) == EvaluationTimer.Status.TIMED_OUT;
    }

    /** An interrupt would close the file channel that the store is reading, also one that the procedure has caused. */
    private <T extends @Nullable Object> T readRows(Supplier<T> read) {
        StackReserve.checkFreeStack();
        addRunningReads(1);
        boolean _ = Thread.interrupted();
        try {
            checkNotStopped();
            return read.get();
        } catch (LargeJobException e) {
            restartCause = e;
            ProcedureThreadLocal.discardValuesAfterCall();
            // This is routine under load, and any read may throw. Only shared state that is being changed is at risk.
            if (instances != null && CriticalSections.isInCriticalSection()) {
                discardInstances("A call had to wait for memory while it held a lock");
                recordCriticalRefusal();
            }
            throw e;
        } finally {
            addRunningReads(-1);
        }
    }

    private synchronized void addRunningReads(int readCount) {
        runningReadCount += readCount;
    }

    private Transaction getOpenTransaction() {
        checkNotStopped();
        return transaction;
    }

    @Override
    public String getGroupId() {
        return getOpenTransaction().getGroupId();
    }

    @Override
    public long getPosition() {
        return getOpenTransaction().getPosition();
    }

    @Override
    public long getHistoryId() {
        return getOpenTransaction().getHistoryId();
    }

    @Override
    public long getResetToken() {
        return getOpenTransaction().getResetToken();
    }

    @Override
    public @Nullable ByteString getValue(Key key) {
        return this.<@Nullable ByteString>readRows(() -> transaction.getValue(key));
    }

    @Override
    public List<@Nullable ByteString> getValues(List<Key> keys) {
        return this.<List<@Nullable ByteString>>readRows(() -> transaction.getValues(keys));
    }

    @Override
    public QueryResult scanPage(Scan scan) {
        return readRows(() -> transaction.scanPage(scan));
    }

    @Override
    public void putValue(Key key, ByteString value) {
        getOpenTransaction().putValue(key, value);
    }

    @Override
    public void deleteRow(Key key) {
        getOpenTransaction().deleteRow(key);
    }

    @Override
    public void deleteRange(KeyRange range) {
        getOpenTransaction().deleteRange(range);
    }

    @Override
    public void enqueueMessage(QueueMessage message) {
        getOpenTransaction().enqueueMessage(message);
    }

    @Override
    public @Nullable Timer getTimer(Key timerKey) {
        return this.<@Nullable Timer>readRows(() -> transaction.getTimer(timerKey));
    }

    @Override
    public void scheduleMessage(Key timerKey, Instant dueTime, QueueMessage message) {
        getOpenTransaction().scheduleMessage(timerKey, dueTime, message);
    }

    @Override
    public boolean cancelCall(Key timerKey) {
        return readRows(() -> transaction.cancelCall(timerKey));
    }

    @Override
    public boolean resumeCall(Key timerKey) {
        return readRows(() -> transaction.resumeCall(timerKey));
    }
}
