package io.kopra.core.transaction;

/** A call was stopped because it endangered the node. It has had no effect, and restarts as a suspected call. */
public final class IsolationRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public IsolationRequiredException() {
        super("The call must run outside the node's process", null, false, false);
    }
}
