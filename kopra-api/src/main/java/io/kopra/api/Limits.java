package io.kopra.api;

/** The size limits of requests. A request past a limit is refused with {@code LIMIT_EXCEEDED}. */
public final class Limits {
    public static final int MAX_GROUP_ID_BYTES = 256;
    public static final int MAX_KEY_BYTES = 4 << 10;
    public static final int MAX_VALUE_BYTES = 1 << 20;
    public static final int MAX_TRANSACTION_BYTES = 16 << 20;
    public static final int MAX_MUTATIONS = 100_000;
    public static final int MAX_MESSAGES = 10_000;

    /** A page of a scan ends at this size. */
    public static final int MAX_PAGE_BYTES = 1 << 20;

    /** The row limit of a scan that names none. */
    public static final int DEFAULT_PAGE_ROWS = 1_000;

    private Limits() {}
}
