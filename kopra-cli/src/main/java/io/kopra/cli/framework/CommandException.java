package io.kopra.cli.framework;

/** An expected failure of a command. It is reported with its code and message, and without a stack trace. */
public final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final String code;

    public CommandException(String code, String message) {
        super(message);
        this.code = code;
    }

    public CommandError getError() {
        return new CommandError(code, String.valueOf(getMessage()));
    }
}
