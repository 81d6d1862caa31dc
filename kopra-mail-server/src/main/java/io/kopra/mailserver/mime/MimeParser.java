package io.kopra.mailserver.mime;

import com.google.common.base.Ascii;
import io.kopra.mailserver.account.Spool;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.james.mime4j.codec.Base64InputStream;
import org.apache.james.mime4j.codec.QuotedPrintableInputStream;
import org.jspecify.annotations.Nullable;

/** Finds the offsets of a message's parts in one pass. It accepts any bytes. Mime4j's parser reports no offsets. */
public final class MimeParser {
    /** Mail programs are recursive. */
    private static final int MAX_DEPTH = 50;

    /** The last part includes all later ones. */
    private static final int MAX_PARTS = 10_000;

    private static final int MAX_BOUNDARY_CHARS = 1_000;
    private static final Pattern ESCAPED_BYTE = Pattern.compile("%(\\p{XDigit}{2})");

    private final ByteRange range;
    private final LineReader lines;

    /** Receives the messages that have a transfer encoding. Null inside such a message. */
    private final @Nullable Spool decodedMessages;

    /** Of the enclosing multiparts, from the outermost. */
    private final List<String> delimiters = new ArrayList<>();

    /** The index in {@link #delimiters} that the current line matches, or -1. */
    private int delimiterIndex = -1;

    private boolean isCloseDelimiter;
    private boolean isAtEnd;
    private int partCount;

    /** All that each level of nesting keeps of its header. */
    private record ContentFields(
            MimePart.Kind kind,
            String boundary,
            MediaType defaultChildType,
            boolean isBase64,
            boolean isQuotedPrintable) {}

    private MimeParser(ByteRange range, @Nullable Spool decodedMessages, int partCount) throws IOException {
        this.range = range;
        this.lines = new LineReader(range);
        this.decodedMessages = decodedMessages;
        this.partCount = partCount;
        readLine();
    }

    /** The result is valid until {@code decodedMessages} is closed. */
    public static MimePart parseMessage(ByteRange message, Spool decodedMessages) throws IOException {
        return new MimeParser(message, decodedMessages, 0).parsePart(MediaType.TEXT, 0, /* isMessage= */ true);
    }

    /** Reads from the current line until a delimiter of an enclosing multipart, or the end. */
    private MimePart parsePart(MediaType defaultType, int depth, boolean isMessage) throws IOException {
        partCount++;
        long headerStart = lines.getLineStart();
        ContentFields fields = readHeader(defaultType);
        long bodyStart = lines.getLineStart();
        long headerLineCount = lines.getPrecedingLineCount();
        boolean isEncoded = fields.isBase64 || fields.isQuotedPrintable;
        MimePart.Kind kind = fields.kind;
        if (depth == 0 && kind == MimePart.Kind.OTHER) {
            return new MimePart(
                    kind, createRange(headerStart, bodyStart), createRange(bodyStart, range.end()), 0, List.of());
        }
        if ((kind == MimePart.Kind.MULTIPART || kind == MimePart.Kind.MESSAGE)
                && (depth > MAX_DEPTH
                        || partCount >= MAX_PARTS
                        || (kind == MimePart.Kind.MESSAGE && isEncoded && decodedMessages == null))) {
            kind = MimePart.Kind.UNPARSED;
        }
        List<MimePart> children = new ArrayList<>();
        if (kind == MimePart.Kind.MULTIPART) {
            parseChildren(fields, depth, children);
        } else if (kind == MimePart.Kind.MESSAGE && !isEncoded) {
            children.add(parsePart(MediaType.TEXT, depth + 1, /* isMessage= */ true));
        }
        skipToDelimiter();
        // The line break before a delimiter belongs to it. A part's own header keeps its empty line even then.
        long end = Math.max(
                isMessage ? headerStart : bodyStart,
                lines.getLineStart() - (isAtEnd ? 0 : lines.getPreviousTerminatorBytes()));
        long lineCount = Math.max(0, lines.getPrecedingLineCount() - headerLineCount - (isAtEnd ? 0 : 1));
        bodyStart = Math.min(bodyStart, end);
        ByteRange body = createRange(bodyStart, end);
        if (kind == MimePart.Kind.MESSAGE && isEncoded && decodedMessages != null) {
            children.add(parseEncodedMessage(body, fields.isBase64, decodedMessages, depth + 1));
        } else if (kind == MimePart.Kind.MULTIPART && children.isEmpty()) {
            // The grammar requires a part, and a client that fetches by part must get the text.
            children.add(
                    new MimePart(MimePart.Kind.TEXT, createRange(bodyStart, bodyStart), body, lineCount, List.of()));
        }
        return new MimePart(kind, createRange(headerStart, bodyStart), body, lineCount, children);
    }

    private ContentFields readHeader(MediaType defaultType) throws IOException {
        HeaderFields fields = new HeaderFields();
        for (boolean isComplete = false; !isComplete && !isAtEnd && delimiterIndex < 0; readLine()) {
            isComplete = lines.isEmpty();
            fields.addLine(lines);
        }
        MediaType type = MediaType.parseField(fields.findValue("content-type"), defaultType);
        String boundary = findBoundary(type.parameters()).stripTrailing();
        String encoding = ParameterizedValue.parseField(fields.findValue("content-transfer-encoding"))
                .value();
        return new ContentFields(
                type.getKind(),
                boundary.length() > MAX_BOUNDARY_CHARS ? "" : boundary,
                type.subtype().equals("DIGEST") ? MediaType.MESSAGE : MediaType.TEXT,
                Ascii.equalsIgnoreCase(encoding, "base64"),
                Ascii.equalsIgnoreCase(encoding, "quoted-printable"));
    }

    /** Returns one character for each byte. */
    private static String findBoundary(Map<String, String> parameters) {
        String encoded = parameters.getOrDefault("boundary*", "").replaceFirst("^[^']*'[^']*'", "");
        return parameters.getOrDefault(
                "boundary",
                ESCAPED_BYTE
                        .matcher(encoded)
                        .replaceAll(escape ->
                                Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16)))));
    }

    private void parseChildren(ContentFields fields, int depth, List<MimePart> children) throws IOException {
        if (fields.boundary.isEmpty()) {
            return;
        }
        int ownIndex = delimiters.size();
        delimiters.add("--" + fields.boundary);
        matchDelimiter();
        skipToDelimiter();
        while (delimiterIndex == ownIndex && !isCloseDelimiter) {
            readLine();
            children.add(parsePart(fields.defaultChildType, depth + 1, /* isMessage= */ false));
        }
        delimiters.removeLast();
        if (delimiterIndex == ownIndex) {
            readLine();
        }
    }

    /** RFC 2046 forbids this encoding, but mail programs send it. The part's own size stays that of the encoded bytes. */
    private MimePart parseEncodedMessage(ByteRange body, boolean isBase64, Spool output, int depth) throws IOException {
        long start = output.size();
        try (InputStream input = isBase64
                ? new Base64InputStream(body.openStream())
                : new QuotedPrintableInputStream(body.openStream())) {
            input.transferTo(output);
        }
        MimeParser parser = new MimeParser(new ByteRange(output, start, output.size()), null, partCount);
        MimePart message = parser.parsePart(MediaType.TEXT, depth, /* isMessage= */ true);
        partCount = parser.partCount;
        return message;
    }

    private void skipToDelimiter() throws IOException {
        while (!isAtEnd && delimiterIndex < 0) {
            readLine();
        }
    }

    private void readLine() throws IOException {
        isAtEnd = !lines.readLine();
        matchDelimiter();
    }

    /** One boundary can be the start of another, so only white space may follow a delimiter. */
    private void matchDelimiter() {
        delimiterIndex = -1;
        if (!lines.startsWithHyphens()) {
            return;
        }
        String line = lines.getText().stripTrailing();
        int openIndex = partCount < MAX_PARTS ? delimiters.lastIndexOf(line) : -1;
        int closeIndex = line.endsWith("--") ? delimiters.lastIndexOf(line.substring(0, line.length() - 2)) : -1;
        delimiterIndex = Math.max(openIndex, closeIndex);
        isCloseDelimiter = closeIndex > openIndex;
    }

    private ByteRange createRange(long start, long end) {
        return new ByteRange(range.content(), start, end);
    }
}
