package io.kopra.core.transaction;

import io.kopra.core.execution.LargeJobException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** What the leader tells a {@link ControlledProcedure} about one call. Thread-safe. */
public final class CallControl {
    private final boolean isSuspected;
    private final Runnable snapshotReleaser;
    private final LongConsumer writeReserver;
    private volatile Runnable readResetter = () -> {};
    private volatile boolean isCancelled;
    private volatile boolean isIsolated;
    private volatile @Nullable Runnable cancellationHandler;

    public CallControl(boolean isSuspected) {
        this(isSuspected, () -> {});
    }

    public CallControl(boolean isSuspected, Runnable snapshotReleaser) {
        this(isSuspected, snapshotReleaser, _ -> {});
    }

    /** {@code writeReserver} implements {@link #reserveWriteBytes}. */
    public CallControl(boolean isSuspected, Runnable snapshotReleaser, LongConsumer writeReserver) {
        this.isSuspected = isSuspected;
        this.snapshotReleaser = snapshotReleaser;
        this.writeReserver = writeReserver;
    }

    /**
     * Precedes the copying of the call's writes and result, and reads that must not be refused. Throws {@link LargeJobException}
     * if the call must wait for memory.
     */
    public void reserveWriteBytes(long byteCount) {
        writeReserver.accept(byteCount);
    }

    /** Returns whether the call is likely to kill the node, or could thereby stop a majority. */
    public boolean isSuspected() {
        return isSuspected;
    }

    /** Says that the call runs in a child process, which applies the timeout. */
    public void markIsolated() {
        isIsolated = true;
    }

    public boolean isIsolated() {
        return isIsolated;
    }

    public boolean isCancelled() {
        return isCancelled;
    }

    /** {@code handler} runs on the event loop. The caller must check {@link #isCancelled} afterwards. */
    public void setCancellationHandler(Runnable handler) {
        cancellationHandler = handler;
    }

    /**
     * Releases the store snapshot of a cancelled call, which may never return. The caller ensures that no read is in
     * progress or follows, and that the call does not end meanwhile.
     */
    public void releaseSnapshot() {
        snapshotReleaser.run();
    }

    /** Says that the result of the call will be discarded. */
    public void cancelCall() {
        isCancelled = true;
        Runnable handler = cancellationHandler;
        if (handler != null) {
            handler.run();
        }
    }

    public void setReadResetter(Runnable readResetter) {
        this.readResetter = readResetter;
    }

    /** Precedes each attempt in a child process, so that the limit on reads counts only that attempt. */
    public void forgetReads() {
        readResetter.run();
    }
}
