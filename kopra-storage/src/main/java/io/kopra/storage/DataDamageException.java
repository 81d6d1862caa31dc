package io.kopra.storage;

/**
 * Data that was durable is corrupt or missing. The node may have lost votes, so the host must stop using the storage,
 * set its data aside, and rejoin as a new member.
 */
public class DataDamageException extends RuntimeException {
    public DataDamageException(String message) {
        super(message);
    }

    public DataDamageException(String message, Throwable cause) {
        super(message, cause);
    }
}
