package io.kopra.api;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;

/** A request failed with a {@link RequestError}. */
public class KopraException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final RequestError error;

    public KopraException(RequestError error) {
        super(error.getCode() + ": " + error.getMessage());
        this.error = error;
    }

    public KopraException(ErrorCode code, String message) {
        this(createError(code, message));
    }

    public static RequestError createError(ErrorCode code, String message) {
        return RequestError.newBuilder().setCode(code).setMessage(message).build();
    }

    public RequestError getError() {
        return error;
    }

    public ErrorCode getCode() {
        return error.getCode();
    }
}
