package io.kopra.core.environment;

/** Thrown on the event loop. The host must stop using the node, and start a new one on the same storage. */
public final class RestartException extends RuntimeException {
    public RestartException(String reason) {
        super(reason);
    }
}
