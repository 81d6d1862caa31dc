package io.kopra.server.procedure;

/** Fails to format its message. */
public final class UnprintableException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    @Override
    public String getMessage() {
        throw new IllegalStateException("The message cannot be formatted");
    }
}
