package io.kopra.cli.framework;

import io.kopra.api.proto.RequestError;

/**
 * The {@code error} object of the JSON output.
 *
 * @param refusalCode that of a procedure, or empty
 * @param isRetryable the transaction id does not remember this refusal
 */
public record CommandError(String code, String message, String refusalCode, boolean isRetryable) {
    public CommandError(String code, String message) {
        this(code, message, "", false);
    }

    public static CommandError fromRequestError(RequestError error) {
        return new CommandError(
                error.getCode().name(), error.getMessage(), error.getRefusalCode(), error.getIsRetryable());
    }

    @Override
    public String toString() {
        return code + (refusalCode.isEmpty() ? "" : " (" + refusalCode + ")") + ": " + message;
    }
}
