package io.kopra.mailserver.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.james.mime4j.codec.DecodeMonitor;
import org.apache.james.mime4j.codec.DecoderUtil;
import org.apache.james.mime4j.codec.EncoderUtil;
import org.jspecify.annotations.Nullable;

/** The unfolded values of the fields that an ENVELOPE or BODYSTRUCTURE reports. All names are in lower case. */
public final class HeaderFields {
    private static final Set<String> ADDRESS_NAMES = Set.of("from", "sender", "reply-to", "to", "cc", "bcc");
    private static final Set<String> OTHER_NAMES = Set.of(
            "date",
            "subject",
            "in-reply-to",
            "message-id",
            "content-type",
            "content-id",
            "content-description",
            "content-transfer-encoding",
            "content-md5",
            "content-disposition",
            "content-language",
            "content-location");

    /** Of bytes that are not UTF-8, and have no declared charset. */
    private static final Charset LEGACY_CHARSET = Charset.forName("windows-1252");

    /** Each has one character for each byte. */
    private final Map<String, StringBuilder> valuesByName = new HashMap<>();

    private @Nullable StringBuilder currentValue;

    public static HeaderFields readFields(ByteRange header) throws IOException {
        HeaderFields fields = new HeaderFields();
        for (LineReader lines = new LineReader(header); lines.readLine(); ) {
            fields.addLine(lines);
        }
        return fields;
    }

    /** Writes the unchanged fields whose names pass {@code filter}, and an empty line. */
    public static void copyFields(ByteRange header, Predicate<String> filter, OutputStream output) throws IOException {
        InputStream input = header.openStream();
        boolean isSelected = false;
        for (LineReader lines = new LineReader(header); lines.readLine() && !lines.isEmpty(); ) {
            if (!lines.isContinuation()) {
                String name = parseName(lines.getText());
                isSelected = !name.isEmpty() && filter.test(name);
            }
            long lineBytes = lines.getLineEnd() - lines.getLineStart();
            if (!isSelected) {
                input.skipNBytes(lineBytes);
                continue;
            }
            ByteStreams.copy(ByteStreams.limit(input, lineBytes), output);
            if (!lines.hasTerminator()) {
                output.write("\r\n".getBytes(US_ASCII));
            }
        }
        output.write("\r\n".getBytes(US_ASCII));
    }

    /** Converts {@code bytes}, which has one character for each byte of a header, to text. */
    public static String decodeBytes(String bytes) {
        byte[] array = bytes.getBytes(ISO_8859_1);
        return new String(array, Utf8.isWellFormed(array) ? UTF_8 : LEGACY_CHARSET);
    }

    /** Returns {@code text} unchanged if it is ASCII, and otherwise as encoded words of RFC 2047. */
    public static @Nullable String encodeText(@Nullable String text) {
        return text == null || CharMatcher.ascii().matchesAllOf(text)
                ? text
                : EncoderUtil.encodeEncodedWord(
                        DecoderUtil.decodeEncodedWords(text, DecodeMonitor.SILENT),
                        EncoderUtil.Usage.WORD_ENTITY,
                        0,
                        UTF_8,
                        EncoderUtil.Encoding.B);
    }

    /** Returns the first field with {@code name}, or the list of all if they have addresses. */
    public @Nullable String findValue(String name) {
        StringBuilder value = valuesByName.get(name);
        return value == null ? null : decodeBytes(value.toString().trim());
    }

    void addLine(LineReader lines) {
        String text = lines.getText();
        if (!lines.isContinuation()) {
            String name = parseName(text);
            text = text.substring(text.indexOf(':') + 1);
            if (!valuesByName.containsKey(name)) {
                currentValue = ADDRESS_NAMES.contains(name) || OTHER_NAMES.contains(name)
                        ? valuesByName.computeIfAbsent(name, _ -> new StringBuilder())
                        : null;
            } else {
                currentValue = ADDRESS_NAMES.contains(name) ? valuesByName.get(name) : null;
                text = "," + text;
            }
        }
        if (currentValue != null) {
            currentValue.append(text, 0, Math.min(text.length(), LineReader.MAX_TEXT_BYTES - currentValue.length()));
        }
    }

    /** Returns the empty string if {@code line} is no field. */
    private static String parseName(String line) {
        return Ascii.toLowerCase(
                line.substring(0, Math.max(0, line.indexOf(':'))).trim());
    }
}
