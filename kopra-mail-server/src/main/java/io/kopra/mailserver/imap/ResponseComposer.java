package io.kopra.mailserver.imap;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.stream.Collectors;
import org.apache.james.imap.api.display.ModifiedUtf7;
import org.apache.james.imap.encode.ImapResponseComposer;
import org.apache.james.imap.encode.ImapResponseWriter;
import org.apache.james.imap.encode.base.ImapResponseComposerImpl;
import org.apache.james.imap.message.BytesBackedLiteral;
import org.jspecify.annotations.Nullable;

/** Encodes every string of every response, so that no text can end its string or its line. */
final class ResponseComposer extends ImapResponseComposerImpl {
    private static final CharMatcher PRINTABLE_CHARS = CharMatcher.inRange(' ', '~');
    private static final CharMatcher QUOTED_CHARS = PRINTABLE_CHARS.or(CharMatcher.is('\t'));

    ResponseComposer(ImapResponseWriter writer) {
        super(writer);
    }

    /** Sends a quoted string, or else a literal in UTF-8. Neither may have a NUL. */
    @Override
    public ImapResponseComposer quote(String text) throws IOException {
        return QUOTED_CHARS.matchesAllOf(text)
                ? super.quote(text)
                : literal(BytesBackedLiteral.of(text.replace('\0', '?').getBytes(UTF_8)));
    }

    @Override
    public ImapResponseComposer mailbox(String mailboxName) throws IOException {
        return quote(encodeName(mailboxName));
    }

    /** Encodes a folder's name in modified UTF-7. James continues a Base64 run with an ampersand, which RFC 3501 forbids. */
    static String encodeName(String name) {
        return Splitter.on('&')
                .splitToStream(name)
                .map(ModifiedUtf7::encodeModifiedUTF7)
                .collect(Collectors.joining("&-"));
    }

    @Override
    public ImapResponseComposer quoteUpperCaseAscii(@Nullable String text) throws IOException {
        return text == null ? nil() : quote(Ascii.toUpperCase(text));
    }

    /** Sends an atom, or the text of a status response, which can repeat a command's argument. */
    @Override
    public ImapResponseComposer message(@Nullable String text) throws IOException {
        return text == null ? this : super.message(PRINTABLE_CHARS.negate().replaceFrom(text, '?'));
    }
}
