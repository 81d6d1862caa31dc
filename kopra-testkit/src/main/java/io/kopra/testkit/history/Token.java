package io.kopra.testkit.history;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The value that one write appends to its group's list, such as {@code 5f3a-17>4,9}.
 *
 * @param receivers the groups to which the write sends a message, which appends {@link #formatDelivery}
 */
public record Token(String recorderId, long sequence, List<Integer> receivers) {
    private static final String DELIVERY_PREFIX = "~";
    private static final Pattern PATTERN = Pattern.compile("(\\w+)-(\\d{1,18})>((?:\\d{1,9},?)*)");

    /** Returns null if {@code text} is a delivery or malformed. */
    public static @Nullable Token parseToken(String text) {
        Matcher matcher = PATTERN.matcher(text);
        if (!matcher.matches()) {
            return null;
        }
        List<Integer> receivers = Splitter.on(',')
                .omitEmptyStrings()
                .splitToStream(matcher.group(3))
                .map(Integer::valueOf)
                .toList();
        return new Token(matcher.group(1), Long.parseLong(matcher.group(2)), receivers);
    }

    /** Returns the token of the write that sent the message, or null if {@code text} is not a delivery. */
    public static @Nullable Token parseDelivery(String text) {
        return text.startsWith(DELIVERY_PREFIX) ? parseToken(text.substring(DELIVERY_PREFIX.length())) : null;
    }

    /** Returns the amount that appending {@code text} adds to the group's checksum. */
    public static long computeChecksumDelta(String text) {
        return Hashing.murmur3_32_fixed().hashUnencodedChars(text).asInt();
    }

    public String formatToken() {
        return recorderId + "-" + sequence + ">"
                + receivers.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    public String formatDelivery() {
        return DELIVERY_PREFIX + formatToken();
    }
}
