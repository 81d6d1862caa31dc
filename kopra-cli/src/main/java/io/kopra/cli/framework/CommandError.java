package io.kopra.cli.framework;

import io.kopra.api.proto.RequestError;

/** The {@code error} object of the JSON output. {@code refusalCode} is that of a procedure, or is empty. */
public record CommandError(String code, String message, String refusalCode) {
    public CommandError(String code, String message) {
        this(code, message, "");
    }

    public static CommandError fromRequestError(RequestError error) {
        return new CommandError(error.getCode().name(), error.getMessage(), error.getRefusalCode());
    }

    @Override
    public String toString() {
        return code + (refusalCode.isEmpty() ? "" : " (" + refusalCode + ")") + ": " + message;
    }
}
