package io.kopra.api;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import java.time.Duration;
import java.time.Instant;

/** The size limits of requests. A request past a limit is refused with {@code LIMIT_EXCEEDED}. */
public final class Limits {
    public static final int MAX_GROUP_ID_BYTES = 256;
    public static final int MAX_KEY_BYTES = 4 << 10;
    public static final int MAX_VALUE_BYTES = 1 << 20;

    /** The sum of a transaction's keys, values, range bounds, encoded messages and timer changes. */
    public static final int MAX_TRANSACTION_BYTES = 16 << 20;

    public static final int MAX_MUTATIONS = 100_000;

    /** The Protobuf fields of a request, or of a procedure's conditional writes: ten for each of the most mutations. */
    public static final int MAX_FIELDS = 10 * MAX_MUTATIONS;

    /** A message counts once for each receiver, and so does a scheduled one. Any other change of a timer counts once. */
    public static final int MAX_MESSAGES = 10_000;

    /** The nesting depth of messages whose conditional writes enqueue further messages. */
    public static final int MAX_MESSAGE_DEPTH = 8;

    public static final int MAX_PROCEDURE_NAME_BYTES = 256;

    public static final int MAX_TIMER_KEY_BYTES = 1 << 10;

    /** The encoded message of a timer. */
    public static final int MAX_TIMER_MESSAGE_BYTES = 256 << 10;

    /** The last millisecond of the year 9999. */
    public static final Instant MAX_DUE_TIME = Instant.ofEpochMilli(253_402_300_799_999L);

    /** The return value of a procedure. */
    public static final int MAX_RESULT_BYTES = 1 << 20;

    /** A longer error message is truncated. */
    public static final int MAX_ERROR_MESSAGE_CHARS = 16 << 10;

    /** Of a row of {@code RestoreChunk.transaction_rows}, which has a result or an error. */
    public static final int MAX_TRANSACTION_RECORD_BYTES = MAX_RESULT_BYTES + (64 << 10);

    /** The queries of one read request. */
    public static final int MAX_QUERIES = 1_000;

    /** The sum of the keys and values that one read request returns. */
    public static final int MAX_READ_BYTES = 16 << 20;

    /**
     * The rows that one read request, procedure call or conditional write reads. Each counts as its key and value plus
     * {@link #ROW_OVERHEAD_BYTES}.
     */
    public static final int MAX_READ_MEMORY_BYTES = 64 << 20;

    /** The memory that a node's objects take for one row. */
    public static final int ROW_OVERHEAD_BYTES = 200;

    /** An encoded request, response or batch: the largest transaction or read, plus its framing. */
    public static final int MAX_WIRE_MESSAGE_BYTES = 24 << 20;

    /** A page of a scan ends at this size. */
    public static final int MAX_PAGE_BYTES = 1 << 20;

    /** A page of a scan ends at this row count, also if the scan names a higher limit. */
    public static final int MAX_PAGE_ROWS = 100_000;

    /** The row limit of a scan that names none. */
    public static final int DEFAULT_PAGE_ROWS = 1_000;

    /** A backup's cut ends if its command has not renewed it for this long. */
    public static final Duration BACKUP_CUT_TIMEOUT = Duration.ofMinutes(30);

    private static final int DEFAULT_TIMEOUT_MILLIS = 10_000;

    /** The longest time for which a group's other writes wait for the rerun of a stale optimistic transaction. */
    public static final Duration MAX_RESERVATION = Duration.ofSeconds(3);

    private Limits() {}

    /** Returns the request's {@code timeout_millis}, or the default if that is 0. */
    public static long getTimeoutMillis(Request request) {
        return request.getTimeoutMillis() == 0
                ? DEFAULT_TIMEOUT_MILLIS
                : Integer.toUnsignedLong(request.getTimeoutMillis());
    }

    /** Throws {@code LIMIT_EXCEEDED} if {@code value} is above {@code limit}. {@code name} includes the unit. */
    public static void checkLimit(String name, long value, long limit) {
        if (value > limit) {
            throw new KopraException(ErrorCode.LIMIT_EXCEEDED, name + " is " + value + ", above the limit of " + limit);
        }
    }
}
