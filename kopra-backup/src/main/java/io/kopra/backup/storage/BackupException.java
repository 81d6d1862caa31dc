package io.kopra.backup.storage;

/** An expected failure of a backup or restore, other than a failed request or I/O operation. */
public final class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final String code;

    /** {@code code} is the error code of the command, such as {@code INVALID_BACKUP}. */
    public BackupException(String code, String message) {
        super(message);
        this.code = code;
    }

    public static BackupException createDamageException(Object location, String problem) {
        return new BackupException("INVALID_BACKUP", location + " is damaged: " + problem);
    }

    public String getCode() {
        return code;
    }
}
