package io.kopra.mailserver.james;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.io.function.IOSupplier;
import org.apache.james.mime4j.MimeException;
import org.apache.james.mime4j.codec.DecodeMonitor;
import org.apache.james.mime4j.codec.DecoderUtil;
import org.apache.james.mime4j.message.DefaultBodyDescriptorBuilder;
import org.apache.james.mime4j.stream.EntityState;
import org.apache.james.mime4j.stream.Field;
import org.apache.james.mime4j.stream.MimeConfig;
import org.apache.james.mime4j.stream.MimeTokenStream;
import org.apache.james.mime4j.stream.RecursionMode;
import org.apache.james.mime4j.util.CharsetUtil;
import org.jspecify.annotations.Nullable;

/**
 * Finds a text in the decoded parts of a message, ignoring case. James's matcher misses a match that follows a partial one or
 * ends a part, and fails on an unknown charset or a long header.
 */
final class TextSearch {
    private static final MimeConfig LIMITS = MimeConfig.custom()
            .setMaxContentLen(-1)
            .setMaxHeaderCount(-1)
            .setMaxHeaderLen(HeaderLimit.MAX_HEADER_BYTES)
            .setMaxLineLen(HeaderLimit.MAX_HEADER_BYTES)
            .build();

    /** Each level adds stack frames to a read. Deeper parts are searched without decoding. */
    private static final int MAX_DEPTH = 50;

    private static final int BUFFER_CHARS = 8_192;

    /** Mail programs label text in each superset with the name of its subset. */
    private static final Map<String, String> SUPERSETS_BY_CHARSET = Map.of(
            "US-ASCII", "UTF-8",
            "ISO-8859-1", "windows-1252",
            "GB2312", "GB18030",
            "GBK", "GB18030",
            "EUC-KR", "x-windows-949",
            "Shift_JIS", "windows-31j");

    private final String foldedText;
    private final boolean includesHeader;

    /** {@code includesHeader} is of the message's own header. The headers of its parts belong to its body. */
    TextSearch(String text, boolean includesHeader) {
        this.foldedText = foldCase(text);
        this.includesHeader = includesHeader;
    }

    /** A message with a field that is too long for the heap is searched without decoding, all headers included. */
    boolean matchesMessage(IOSupplier<InputStream> message) throws IOException {
        try (InputStream input = message.get()) {
            return matchesParts(input, /* parentDepth= */ 0);
        } catch (MimeException _) {
            try (InputStream input = message.get()) {
                return matchesStream(input, StandardCharsets.UTF_8);
            }
        }
    }

    private boolean matchesParts(InputStream message, int parentDepth) throws IOException, MimeException {
        MimeTokenStream tokens = new MimeTokenStream(LIMITS, DecodeMonitor.SILENT, new DefaultBodyDescriptorBuilder());
        tokens.parse(message);
        int depth = parentDepth;
        for (EntityState state = tokens.getState(); state != EntityState.T_END_OF_STREAM; state = tokens.next()) {
            switch (state) {
                case T_START_MESSAGE, T_START_BODYPART -> depth++;
                case T_END_MESSAGE, T_END_BODYPART -> depth--;
                case T_START_HEADER ->
                    tokens.setRecursionMode(depth > MAX_DEPTH ? RecursionMode.M_FLAT : RecursionMode.M_RECURSE);
                default -> {}
            }
            boolean isMatch = switch (state) {
                case T_FIELD -> (includesHeader || depth > 1) && matchesField(tokens.getField());
                case T_BODY ->
                    (depth <= MAX_DEPTH && isGlobalMessage(tokens))
                            ? matchesParts(skipEmptyReads(tokens.getDecodedInputStream()), depth)
                            : matchesStream(
                                    tokens.getDecodedInputStream(),
                                    chooseCharset(tokens.getBodyDescriptor().getCharset()));
                case T_PREAMBLE, T_EPILOGUE -> matchesStream(tokens.getInputStream(), StandardCharsets.UTF_8);
                default -> foldedText.isEmpty();
            };
            if (isMatch) {
                return true;
            }
        }
        return false;
    }

    /** Mime4j itself descends only into {@code message/rfc822}. */
    private static boolean isGlobalMessage(MimeTokenStream tokens) {
        return "message/global".equals(tokens.getBodyDescriptor().getMimeType());
    }

    private boolean matchesField(Field field) {
        String body = DecoderUtil.decodeEncodedWords(field.getBody(), DecodeMonitor.SILENT);
        return foldCase(field.getName() + ": " + body).contains(foldedText);
    }

    private boolean matchesStream(InputStream input, Charset charset) throws IOException {
        Reader reader = new InputStreamReader(skipEmptyReads(input), charset);
        char[] buffer = new char[Math.max(BUFFER_CHARS, foldedText.length())];
        String window = "";
        for (int charCount = reader.read(buffer); charCount >= 0; charCount = reader.read(buffer)) {
            window = window.substring(Math.max(0, window.length() - foldedText.length()))
                    + foldCase(new String(buffer, 0, charCount));
            if (window.contains(foldedText)) {
                return true;
            }
        }
        return false;
    }

    /** Mime4j's Base64 stream returns 0 from a read that starts at padding, for which {@link InputStreamReader} throws. */
    private static InputStream skipEmptyReads(InputStream input) {
        return new FilterInputStream(input) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                int byteCount;
                do {
                    byteCount = input.read(bytes, offset, length);
                } while (byteCount == 0 && length > 0);
                return byteCount;
            }
        };
    }

    /** UTF-8 includes ASCII, and is what a part with no usable charset most likely has. */
    private static Charset chooseCharset(@Nullable String name) {
        Charset charset = Objects.requireNonNullElse(CharsetUtil.lookup(name), StandardCharsets.UTF_8);
        return Charset.forName(SUPERSETS_BY_CHARSET.getOrDefault(charset.name(), charset.name()), charset);
    }

    /** Maps each character alone, so the result does not depend on where a buffer ends. */
    static String foldCase(String text) {
        char[] chars = text.toCharArray();
        for (int index = 0; index < chars.length; index++) {
            chars[index] = Character.toLowerCase(Character.toUpperCase(chars[index]));
        }
        return new String(chars);
    }
}
