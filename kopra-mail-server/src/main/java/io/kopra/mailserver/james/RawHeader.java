package io.kopra.mailserver.james;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.kopra.mailserver.mime.HeaderFields;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.james.mime4j.codec.DecodeMonitor;
import org.apache.james.mime4j.codec.DecoderUtil;
import org.apache.james.mime4j.stream.ParserCursor;
import org.apache.james.mime4j.stream.RawFieldParser;
import org.apache.james.mime4j.util.ByteSequence;
import org.apache.james.mime4j.util.ContentUtil;

/** The header of a message, with its bytes unchanged. James's own headers lose each byte outside ASCII, as of raw UTF-8. */
final class RawHeader {
    private static final Pattern FIELD_END = Pattern.compile("\r?\n(?![ \t])");
    private static final Pattern DAY = Pattern.compile("(\\d{1,2})\\s*([A-Za-z]{3})\\s*(\\d{2,4})");
    private static final DateTimeFormatter DAY_FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("d MMM uuuu")
            .toFormatter(Locale.US);

    /** Each has one character for each byte. */
    private final List<String> fields;

    RawHeader(ByteString bytes) {
        fields = FIELD_END
                .splitAsStream(bytes.toString(ISO_8859_1))
                .filter(field -> field.indexOf(':') > 0)
                .toList();
    }

    /** Returns whether a field with {@code name} has {@code text}, ignoring case. */
    boolean containsText(String name, String text) {
        return streamValues(name)
                .map(HeaderFields::decodeBytes)
                .map(value -> DecoderUtil.decodeEncodedWords(value, DecodeMonitor.SILENT))
                .anyMatch(value -> TextSearch.foldCase(value).contains(TextSearch.foldCase(text)));
    }

    /** Returns the day of the first field with {@code name}, whatever its time and zone. */
    Optional<LocalDate> findDay(String name) {
        try {
            return streamValues(name)
                    .findFirst()
                    .map(value -> DAY.matcher(removeComments(value)))
                    .filter(Matcher::find)
                    .map(day -> LocalDate.parse(
                            String.join(" ", day.group(1), day.group(2), expandYear(day.group(3))), DAY_FORMAT));
        } catch (DateTimeParseException _) {
            return Optional.empty();
        }
    }

    private static String removeComments(String value) {
        ByteSequence bytes = ContentUtil.encode(ISO_8859_1, value);
        return RawFieldParser.DEFAULT.parseToken(bytes, new ParserCursor(0, bytes.length()), null);
    }

    /** RFC 5322, section 4.3, defines the years of two and three digits. */
    private static String expandYear(String digits) {
        int year = Integer.parseInt(digits);
        return digits.length() == 4
                ? digits
                : Integer.toString(year + (digits.length() == 2 && year < 50 ? 2000 : 1900));
    }

    private Stream<String> streamValues(String name) {
        return fields.stream()
                .filter(field -> getName(field).equalsIgnoreCase(name))
                .map(RawHeader::getValue);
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
