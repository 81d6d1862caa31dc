package io.kopra.core.transaction;

/** Thrown instead of starting a procedure. The call is answered with {@code OVERLOADED}, and nothing is recorded. */
public final class ProcedureBusyException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public ProcedureBusyException(String message) {
        super(message);
    }
}
