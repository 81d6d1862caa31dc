package io.kopra.backup.storage;

import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

    /** Returns the result of {@code reader}, or null if what it reads is damaged. Any other failure is thrown. */
    public static <T> @Nullable T findIntact(Supplier<@Nullable T> reader) {
        try {
            return reader.get();
        } catch (BackupException exception) {
            if (exception.isDamage()) {
                return null;
            }
            throw exception;
        }
    }

    /** Like {@link #findIntact}, but also null after an I/O error. The caller must not take null to mean "absent". */
    public static <T> @Nullable T findReadable(Supplier<@Nullable T> reader) {
        try {
            return findIntact(reader);
        } catch (UncheckedIOException _) {
            return null;
        }
    }

    /** Returns whether stored bytes are invalid, as opposed to unavailable. */
    public boolean isDamage() {
        return code.equals("INVALID_BACKUP");
    }

    public String getCode() {
        return code;
    }
}
