package io.kopra.api;

import com.google.common.base.Ascii;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.OverloadScope;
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

    /** Truncates {@code message}, which may quote a request, and which a group may store. */
    public static RequestError createError(ErrorCode code, String message) {
        return RequestError.newBuilder()
                .setCode(code)
                .setMessage(Ascii.truncate(message, Limits.MAX_ERROR_MESSAGE_CHARS, "..."))
                .build();
    }

    /** Returns the {@code OVERLOADED} error of a node that cannot keep up, whichever group the request is for. */
    public static RequestError createNodeOverloadError(String message) {
        return createError(ErrorCode.OVERLOADED, message).toBuilder()
                .setOverloadScope(OverloadScope.OVERLOAD_SCOPE_NODE)
                .build();
    }

    public final RequestError getError() {
        return error;
    }

    public final ErrorCode getCode() {
        return error.getCode();
    }
}
