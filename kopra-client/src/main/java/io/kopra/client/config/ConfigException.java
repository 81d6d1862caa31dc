package io.kopra.client.config;

/** A configuration cannot be used. The message names the file and the cause, and the line where there is one. */
public final class ConfigException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    public ConfigException(String message) {
        super(message);
    }

    public ConfigException(String message, Throwable cause) {
        super(message, cause);
    }
}
