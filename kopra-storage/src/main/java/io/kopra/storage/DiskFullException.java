package io.kopra.storage;

import java.io.IOException;

/** An operation found no free disk space or file descriptor. It had no effect, and may be repeated. */
public final class DiskFullException extends IOException {
    public DiskFullException(String message) {
        super(message);
    }

    public DiskFullException(String message, Throwable cause) {
        super(message, cause);
    }
}
