package io.kopra.core.transaction;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;

/** The node did not run a procedure to its end. The call is answered with the error, and nothing is recorded. */
public final class ProcedureAbortedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final RequestError error;

    public ProcedureAbortedException(ErrorCode code, String message) {
        super(message, null, false, false);
        error = KopraException.createError(code, message);
    }

    public RequestError getError() {
        return error;
    }
}
