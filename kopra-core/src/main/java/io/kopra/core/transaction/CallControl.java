package io.kopra.core.transaction;

import org.jspecify.annotations.Nullable;

/** What the leader tells a {@link ControlledProcedure} about one call. Thread-safe. */
public final class CallControl {
    private final boolean isSuspected;
    private volatile boolean isCancelled;
    private volatile @Nullable Runnable cancellationHandler;

    public CallControl(boolean isSuspected) {
        this.isSuspected = isSuspected;
    }

    /** Returns whether an earlier attempt of the call may have killed a node, or nearly did. */
    public boolean isSuspected() {
        return isSuspected;
    }

    public boolean isCancelled() {
        return isCancelled;
    }

    /** {@code handler} runs on the event loop. The caller must check {@link #isCancelled} afterwards. */
    public void setCancellationHandler(Runnable handler) {
        cancellationHandler = handler;
    }

    /** Says that the result of the call will be discarded. */
    public void cancelCall() {
        isCancelled = true;
        Runnable handler = cancellationHandler;
        if (handler != null) {
            handler.run();
        }
    }
}
