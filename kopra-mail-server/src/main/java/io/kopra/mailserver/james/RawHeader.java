package io.kopra.mailserver.james;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.io.InputStream;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.james.mailbox.model.Header;
import org.apache.james.mailbox.model.Headers;
import org.apache.james.mime4j.codec.DecodeMonitor;
import org.apache.james.mime4j.codec.DecoderUtil;

/** The header of a message, with its bytes unchanged. James's own headers lose each byte outside ASCII, as of raw UTF-8. */
public final class RawHeader {
    private static final Pattern FIELD_END = Pattern.compile("\r?\n(?![ \t])");
    private static final Pattern DAY = Pattern.compile("(\\d{1,2})\\s+([A-Za-z]{3})\\s+(\\d{4})");
    private static final DateTimeFormatter DAY_FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("d MMM uuuu")
            .toFormatter(Locale.US);

    /** Each has one character for each byte. */
    private final List<String> fields;

    public RawHeader(ByteString bytes) {
        fields = FIELD_END
                .splitAsStream(bytes.toString(ISO_8859_1))
                .filter(field -> field.indexOf(':') > 0)
                .toList();
    }

    public static boolean hasEightBitBytes(ByteString bytes) {
        return bytes.toString(ISO_8859_1).chars().anyMatch(value -> value >= 0x80);
    }

    /** Returns the fields whose names pass {@code filter}, and an empty line. */
    public ByteString selectFields(Predicate<String> filter) {
        return ByteString.copyFrom(
                fields.stream()
                        .filter(field -> filter.test(getName(field)))
                        .map(field -> field + "\r\n")
                        .collect(Collectors.joining("", "", "\r\n")),
                ISO_8859_1);
    }

    /** Returns the fields in ASCII, with encoded words in place of UTF-8, for an ENVELOPE. */
    public Headers convertToAscii() {
        List<Header> headers = fields.stream()
                .map(field -> new Header(getName(field), encodeValue(getName(field), getValue(field))))
                .toList();
        ByteString bytes = ByteString.copyFromUtf8(headers.stream()
                .map(header -> header.getName() + ": " + header.getValue() + "\r\n")
                .collect(Collectors.joining("", "", "\r\n")));
        return new Headers() {
            @Override
            public Iterator<Header> headers() {
                return headers.iterator();
            }

            @Override
            public InputStream getInputStream() {
                return bytes.newInput();
            }

            @Override
            public long size() {
                return bytes.size();
            }
        };
    }

    /** Returns whether a field with {@code name} has {@code text}, ignoring case. */
    boolean containsText(String name, String text) {
        return streamValues(name)
                .map(value -> ByteString.copyFrom(value, ISO_8859_1).toStringUtf8())
                .map(value -> DecoderUtil.decodeEncodedWords(value, DecodeMonitor.SILENT))
                .anyMatch(value -> TextSearch.foldCase(value).contains(TextSearch.foldCase(text)));
    }

    /** Returns the day of the first field with {@code name}, whatever its time and zone. */
    Optional<LocalDate> findDay(String name) {
        try {
            return streamValues(name)
                    .findFirst()
                    .map(DAY::matcher)
                    .filter(Matcher::find)
                    .map(day ->
                            LocalDate.parse(String.join(" ", day.group(1), day.group(2), day.group(3)), DAY_FORMAT));
        } catch (DateTimeParseException _) {
            return Optional.empty();
        }
    }

    private Stream<String> streamValues(String name) {
        return fields.stream()
                .filter(field -> getName(field).equalsIgnoreCase(name))
                .map(RawHeader::getValue);
    }

    /** Keeps the punctuation of addresses, which James parses afterwards. */
    private static String encodeValue(String name, String value) {
        if (value.chars().allMatch(character -> character < 0x80)) {
            return value;
        }
        if (name.equalsIgnoreCase("Subject")) {
            return encodeWord(value);
        }
        return Stream.of(value.splitWithDelimiters("[\"<>(),;:@]", -1))
                .map(words -> words.chars().allMatch(character -> character < 0x80) ? words : encodeWord(words.trim()))
                .collect(Collectors.joining());
    }

    private static String encodeWord(String text) {
        return "=?UTF-8?B?" + Base64.getEncoder().encodeToString(text.getBytes(ISO_8859_1)) + "?=";
    }

    private static String getName(String field) {
        return field.substring(0, field.indexOf(':')).trim();
    }

    private static String getValue(String field) {
        return field.substring(field.indexOf(':') + 1)
                .replace("\r", "")
                .replace("\n", "")
                .trim();
    }
}
