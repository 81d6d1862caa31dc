package io.kopra.cli.framework;

import io.kopra.api.proto.RequestError;

/** The {@code error} object of the JSON output. */
public record CommandError(String code, String message) {
    public static CommandError fromRequestError(RequestError error) {
        return new CommandError(error.getCode().name(), error.getMessage());
    }

    @Override
    public String toString() {
        return code + ": " + message;
    }
}
