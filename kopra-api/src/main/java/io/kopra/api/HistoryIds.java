package io.kopra.api;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;
import java.util.HexFormat;

/** A history id is a hash of the commits that led to a position. Positions can repeat after a loss of data; pairs do not. */
public final class HistoryIds {
    /** The id of position 0. No other position has it. */
    public static final long NONE = 0;

    /** No group reaches this position, so a commit with it as its base needs no history id. */
    public static final long UNREACHABLE_POSITION = Long.MAX_VALUE;

    private HistoryIds() {}

    /** Returns 16 hex digits. */
    public static String formatId(long historyId) {
        return HexFormat.of().toHexDigits(historyId);
    }

    /** Throws {@link IllegalArgumentException} unless {@code text} is 16 hex digits. */
    public static long parseId(String text) {
        if (!text.matches("\\p{XDigit}{16}")) {
            throw new IllegalArgumentException("A history id must have 16 hex digits, but is '" + text + "'");
        }
        return HexFormat.fromHexDigitsToLong(text);
    }

    /** Returns the refusal of a request that has {@code position} in {@code fieldName}, and no {@code history_id}. */
    public static RequestError createMissingIdError(String fieldName, long position) {
        return KopraException.createError(
                ErrorCode.INVALID_REQUEST,
                "history_id is missing: %s is %d, and every position but 0 needs the history_id that came with it"
                        .formatted(fieldName, position));
    }

    /** Returns the pair as error messages name it. */
    public static String formatPosition(long position, long historyId) {
        return position + " (history_id " + formatId(historyId) + ")";
    }
}
