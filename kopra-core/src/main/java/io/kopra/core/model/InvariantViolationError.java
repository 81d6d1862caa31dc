package io.kopra.core.model;

/** A state that the protocol must never reach. It stops the process, because continuing could corrupt data. */
public final class InvariantViolationError extends Error {
    public InvariantViolationError(String message) {
        super(message);
    }

    public InvariantViolationError(String message, Throwable cause) {
        super(message, cause);
    }
}
