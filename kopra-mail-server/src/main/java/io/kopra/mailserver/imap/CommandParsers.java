package io.kopra.mailserver.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import jakarta.mail.Flags;
import java.io.IOException;
import java.text.ParseException;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.james.imap.api.ImapCommand;
import org.apache.james.imap.api.ImapConstants;
import org.apache.james.imap.api.ImapMessage;
import org.apache.james.imap.api.Tag;
import org.apache.james.imap.api.display.HumanReadableText;
import org.apache.james.imap.api.process.ImapSession;
import org.apache.james.imap.decode.DecoderUtils;
import org.apache.james.imap.decode.DecodingException;
import org.apache.james.imap.decode.ImapCommandParser;
import org.apache.james.imap.decode.ImapCommandParserFactory;
import org.apache.james.imap.decode.ImapDecoder;
import org.apache.james.imap.decode.ImapRequestLineReader;
import org.apache.james.imap.decode.base.AbstractImapCommandParser;
import org.apache.james.imap.decode.main.DefaultImapDecoder;
import org.apache.james.imap.decode.parser.FetchCommandParser;
import org.apache.james.imap.decode.parser.ImapParserFactory;
import org.apache.james.imap.decode.parser.UidCommandParser;
import org.apache.james.imap.message.Literal;
import org.apache.james.imap.message.MailboxName;
import org.apache.james.imap.message.request.AppendRequest;
import org.apache.james.imap.message.request.DeleteACLRequest;
import org.apache.james.imap.message.request.GetQuotaRequest;
import org.apache.james.imap.message.request.IDRequest;
import org.apache.james.imap.message.request.SetACLRequest;
import org.apache.james.mailbox.exception.UnsupportedRightException;
import org.apache.james.mailbox.model.MailboxACL;
import org.jspecify.annotations.Nullable;

/** James's command parsers, with replacements for those that refuse or misread legal arguments. */
final class CommandParsers {
    /** The start of the year 1 in the Julian calendar. */
    private static final Instant MIN_INTERNAL_DATE = Instant.parse("0000-12-30T00:00:00Z");

    private static final Instant MAX_INTERNAL_DATE = Instant.parse("9999-12-31T23:59:59Z");

    private CommandParsers() {}

    interface ElementParser {
        void parseElement() throws DecodingException;
    }

    private interface ArgumentParser {
        ImapMessage parseArguments(ImapRequestLineReader reader, Tag tag) throws DecodingException;
    }

    static ImapDecoder createDecoder() {
        ImapParserFactory jamesParsers = new ImapParserFactory(Responses.STATUS);
        Map<String, ImapCommandParser> ownParsers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        ImapCommandParserFactory parsers = name -> ownParsers.getOrDefault(name, jamesParsers.getParser(name));
        List<AbstractImapCommandParser> replacements = new ArrayList<>(List.of(
                new UidCommandParser(parsers, Responses.STATUS),
                new SearchParser(),
                new FetchCommandParser(Responses.STATUS) {
                    @Override
                    protected ImapMessage decode(
                            ImapRequestLineReader reader, Tag tag, boolean areUids, ImapSession session)
                            throws DecodingException {
                        return new FetchParser(reader).parseRequest(tag, areUids);
                    }
                },
                createParser(ImapConstants.APPEND_COMMAND, CommandParsers::parseAppend),
                createParser(ImapConstants.GETQUOTA_COMMAND, CommandParsers::parseGetQuota),
                createParser(ImapConstants.GETMETDATA_COMMAND, MetadataParsers::parseGetMetadata),
                createParser(ImapConstants.SETMETADATA_COMMAND, MetadataParsers::parseSetMetadata),
                createParser(ImapConstants.ID_COMMAND, CommandParsers::parseId),
                createParser(ImapConstants.SETACL_COMMAND, CommandParsers::parseSetAcl)));
        for (ImapCommand command :
                List.of(ImapConstants.LIST_COMMAND, ImapConstants.LSUB_COMMAND, ImapConstants.XLIST_COMMAND)) {
            replacements.add(
                    createParser(command, (reader, tag) -> ListNamesRequest.parseRequest(command, reader, tag)));
        }
        replacements.forEach(parser -> ownParsers.put(parser.getCommand().getName(), parser));
        return new DefaultImapDecoder(
                Responses.STATUS,
                name -> Optional.ofNullable(parsers.getParser(name))
                        .map(CommandParsers::catchArgumentErrors)
                        .orElse(null));
    }

    /** Parses a list in parentheses, which may be empty. {@code parser} must consume a character or throw. */
    static void parseList(ImapRequestLineReader reader, ElementParser parser) throws DecodingException {
        reader.nextWordChar();
        reader.consumeChar('(');
        while (reader.nextWordChar() != ')') {
            parser.parseElement();
            checkSyntax(reader.nextChar() == ' ' || reader.nextChar() == ')', "A list's element is malformed");
        }
        reader.consume();
    }

    /** Returns the constant that has {@code name}, with {@code separator} for each underscore. */
    static <E extends Enum<E>> E parseName(Class<E> type, String name, char separator) throws DecodingException {
        return Stream.of(type.getEnumConstants())
                .filter(constant -> Ascii.equalsIgnoreCase(constant.name().replace('_', separator), name))
                .findAny()
                .orElseThrow(() -> createError("The name " + name + " is unknown"));
    }

    /** Parses an {@code nstring}. */
    static @Nullable String parseNullableString(ImapRequestLineReader reader) throws DecodingException {
        if (reader.nextWordChar() == '"' || reader.nextChar() == '{') {
            return reader.astring();
        }
        checkSyntax(reader.atom().equalsIgnoreCase("NIL"), "A string or NIL is expected");
        return null;
    }

    /** Consumes the rest of a command, including its literals, but not its CRLF. */
    static void skipArguments(ImapRequestLineReader reader) throws DecodingException {
        while (reader.nextWordCharLenient().isPresent()) {
            if (reader.nextChar() == '"' || reader.nextChar() == '{') {
                reader.astring(ISO_8859_1);
            } else {
                reader.consume();
            }
        }
    }

    static void checkSyntax(boolean isValid, String message) throws DecodingException {
        if (!isValid) {
            throw createError(message);
        }
    }

    static DecodingException createError(String message) {
        return new DecodingException(Responses.createText(message), message);
    }

    /** James's value types throw unchecked exceptions, as for an empty identifier in an ACL. */
    private static ImapCommandParser catchArgumentErrors(ImapCommandParser parser) {
        return (reader, tag, session) -> {
            try {
                return parser.parse(reader, tag, session);
            } catch (IllegalArgumentException | IllegalStateException | IndexOutOfBoundsException _) {
                return Responses.STATUS.taggedBad(tag, null, HumanReadableText.ILLEGAL_ARGUMENTS);
            }
        };
    }

    private static AbstractImapCommandParser createParser(ImapCommand command, ArgumentParser parser) {
        return new AbstractImapCommandParser(command, Responses.STATUS) {
            @Override
            protected ImapMessage decode(ImapRequestLineReader reader, Tag tag, ImapSession session)
                    throws DecodingException {
                return parser.parseArguments(reader, tag);
            }
        };
    }

    /** The server uses none of the client's fields, so it accepts any. James refuses a literal, and a repeated field. */
    private static ImapMessage parseId(ImapRequestLineReader reader, Tag tag) throws DecodingException {
        skipArguments(reader);
        reader.eol();
        return new IDRequest(tag, Optional.empty());
    }

    /** James converts the date to the JVM's time zone and back, which shifts one in the repeated hour of that zone. */
    private static ImapMessage parseAppend(ImapRequestLineReader reader, Tag tag) throws DecodingException {
        String mailboxName = reader.mailbox();
        Flags flags = reader.nextWordChar() == '(' ? reader.flagList() : new Flags();
        String dateText = reader.nextWordChar() == '"' ? reader.consumeQuoted() : null;
        Date date = dateText == null ? Date.from(Instant.now()) : parseDateTime(dateText);
        reader.nextWordChar();
        try {
            Literal message = reader.consumeLiteral(true).right;
            // An error before a non-synchronizing literal would close the connection.
            if (dateText != null) {
                checkDateRange(dateText, date.toInstant());
            }
            return new AppendRequest(mailboxName, flags, date, message, tag);
        } catch (IOException exception) {
            throw new DecodingException(HumanReadableText.SOCKET_IO_FAILURE, "Cannot read the message", exception);
        }
    }

    /** Uses the calendar of James's INTERNALDATE, which is Julian before 1582, unlike that of {@code java.time}. */
    private static Date parseDateTime(String text) throws DecodingException {
        // SimpleDateFormat does not check the width of a field.
        var _ = DecoderUtils.decodeDateTime(text);
        try {
            return new SimpleDateFormat("dd-MMM-yyyy HH:mm:ss Z", Locale.US).parse(text);
        } catch (ParseException _) {
            throw createError("The date " + text + " is malformed");
        }
    }

    /** Checks the range of each field of {@code text}, which may have a leap second, and of the year of {@code instant}. */
    private static void checkDateRange(String text, Instant instant) throws DecodingException {
        SimpleDateFormat format = new SimpleDateFormat("dd-MMM-yyyy HH:mm:ss", Locale.US);
        format.setTimeZone(TimeZone.getTimeZone(ZoneOffset.UTC));
        format.setLenient(false);
        checkSyntax(
                format.parse(text.replace(":60 ", ":59 "), new ParsePosition(0)) != null,
                "The date " + text + " does not exist");
        checkSyntax(
                !instant.isBefore(MIN_INTERNAL_DATE) && !instant.isAfter(MAX_INTERNAL_DATE),
                "The date " + text + " is outside the years 1 to 9999 in UTC");
    }

    private static ImapMessage parseGetQuota(ImapRequestLineReader reader, Tag tag) throws DecodingException {
        String root = reader.astring();
        reader.eol();
        return new GetQuotaRequest(tag, root);
    }

    private static ImapMessage parseSetAcl(ImapRequestLineReader reader, Tag tag) throws DecodingException {
        MailboxName name = new MailboxName(reader.mailbox());
        MailboxACL.EntryKey key = MailboxACL.EntryKey.deserialize(reader.astring());
        String rights = reader.astring();
        reader.eol();
        if (rights.isEmpty()) {
            return new DeleteACLRequest(tag, name, key);
        }
        MailboxACL.EditMode mode = switch (rights.charAt(0)) {
            case '+' -> MailboxACL.EditMode.ADD;
            case '-' -> MailboxACL.EditMode.REMOVE;
            default -> MailboxACL.EditMode.REPLACE;
        };
        try {
            return new SetACLRequest(
                    tag,
                    name,
                    MailboxACL.command()
                            .key(key)
                            .mode(mode)
                            .rights(MailboxACL.Rfc4314Rights.deserialize(
                                    mode == MailboxACL.EditMode.REPLACE ? rights : rights.substring(1)))
                            .build());
        } catch (UnsupportedRightException _) {
            throw createError("The rights " + rights + " have an unknown letter");
        }
    }
}
