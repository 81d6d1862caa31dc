package io.kopra.core.environment;

/** A {@link ReadMode#CACHE_ONLY} read needs the disk. The snapshot stays usable, so a worker can repeat the read. */
public final class CacheMissException extends RuntimeException {
    @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace and no suppressed exceptions.
    public static final CacheMissException INSTANCE = new CacheMissException();

    private CacheMissException() {
        super("The rows are not in memory", null, false, false);
    }
}
