package io.kopra.api;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;
import java.util.regex.Pattern;

/**
 * Thrown by a {@link Procedure} to refuse a call for a reason of the application, such as an insufficient balance. The
 * writes are discarded, and the caller gets {@code CONDITION_FAILED} with {@link RequestError#getRefusalCode}. Any other
 * exception counts as a bug: the caller gets {@code PROCEDURE_FAILED}, and the node logs the stack trace.
 */
public final class ProcedureRefusedException extends KopraException {
    public static final int MAX_MESSAGE_CHARS = 1_000;

    private static final long serialVersionUID = 1L;
    private static final Pattern REFUSAL_CODE_PATTERN = Pattern.compile("[A-Za-z0-9_.-]{1,64}");

    /**
     * @param refusalCode 1 to 64 ASCII letters, digits, underscores, dots or hyphens
     * @param message truncated to {@link #MAX_MESSAGE_CHARS}
     */
    public ProcedureRefusedException(String refusalCode, String message) {
        super(createRefusal(refusalCode, message));
    }

    private ProcedureRefusedException(RequestError error) {
        super(error);
    }

    /** Returns a refusal for a temporary reason, such as a full quota. A later call with the same id executes again. */
    public static ProcedureRefusedException createRetryable(String refusalCode, String message) {
        return new ProcedureRefusedException(createRefusal(refusalCode, message).toBuilder()
                .setIsRetryable(true)
                .build());
    }

    private static RequestError createRefusal(String refusalCode, String message) {
        if (!REFUSAL_CODE_PATTERN.matcher(refusalCode).matches()) {
            throw new IllegalArgumentException(
                    "refusalCode must match " + REFUSAL_CODE_PATTERN + ", but is '" + refusalCode + "'");
        }
        return RequestError.newBuilder()
                .setCode(ErrorCode.CONDITION_FAILED)
                .setRefusalCode(refusalCode)
                .setMessage(message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARS)))
                .build();
    }
}
