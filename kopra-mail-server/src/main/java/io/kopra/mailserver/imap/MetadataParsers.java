package io.kopra.mailserver.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.james.imap.api.ImapMessage;
import org.apache.james.imap.api.Tag;
import org.apache.james.imap.decode.DecodingException;
import org.apache.james.imap.decode.ImapRequestLineReader;
import org.apache.james.imap.message.request.GetMetadataRequest;
import org.apache.james.imap.message.request.SetMetadataRequest;
import org.apache.james.mailbox.model.MailboxAnnotation;
import org.apache.james.mailbox.model.MailboxAnnotationKey;

/** Parses the commands of RFC 5464. James takes no string as an entry's name, and only one option, after the folder's name. */
final class MetadataParsers {
    private MetadataParsers() {}

    static ImapMessage parseSetMetadata(ImapRequestLineReader reader, Tag tag) throws DecodingException {
        String name = reader.mailbox();
        List<MailboxAnnotation> annotations = new ArrayList<>();
        CommandParsers.parseList(reader, () -> {
            MailboxAnnotationKey key = new MailboxAnnotationKey(reader.astring());
            String value =
                    reader.nextWordChar() == '~' ? parseLiteral8(reader) : CommandParsers.parseNullableString(reader);
            annotations.add(value == null ? MailboxAnnotation.nil(key) : MailboxAnnotation.newInstance(key, value));
        });
        reader.eol();
        return new SetMetadataRequest(tag, name, annotations);
    }

    /** Refuses binary data, because James stores a value as text. */
    private static String parseLiteral8(ImapRequestLineReader reader) throws DecodingException {
        reader.consumeChar('~');
        String octets = reader.consumeLiteral(ISO_8859_1);
        byte[] bytes = octets.getBytes(ISO_8859_1);
        CommandParsers.checkSyntax(
                Utf8.isWellFormed(bytes) && octets.indexOf(0) < 0, "A METADATA value must be UTF-8 without NUL");
        return new String(bytes, UTF_8);
    }

    /** The RFC's grammar has the options before the folder's name, and its examples after it. */
    static ImapMessage parseGetMetadata(ImapRequestLineReader reader, Tag tag) throws DecodingException {
        GetMetadataRequest.Builder request = GetMetadataRequest.builder().tag(tag);
        Set<MailboxAnnotationKey> keys = new LinkedHashSet<>();
        CommandParsers.ElementParser optionOrEntry = () -> {
            String word = reader.astring();
            switch (Ascii.toUpperCase(word)) {
                case "MAXSIZE" -> request.maxsize(Optional.of(Ints.saturatedCast(reader.number())));
                case "DEPTH" -> request.depth(GetMetadataRequest.Depth.fromString(Ascii.toLowerCase(reader.atom())));
                default -> keys.add(new MailboxAnnotationKey(word));
            }
        };
        if (reader.nextWordChar() == '(') {
            CommandParsers.parseList(reader, optionOrEntry);
        }
        request.mailboxName(reader.mailbox());
        while (reader.nextWordCharLenient().isPresent()) {
            if (reader.nextChar() == '(') {
                CommandParsers.parseList(reader, optionOrEntry);
            } else {
                keys.add(new MailboxAnnotationKey(reader.astring()));
            }
        }
        reader.eol();
        return request.keys(keys).build();
    }
}
