package io.kopra.mailserver.imap;

import com.google.common.base.Ascii;
import java.nio.charset.IllegalCharsetNameException;
import java.nio.charset.UnsupportedCharsetException;
import java.util.ArrayList;
import java.util.List;
import org.apache.james.imap.api.message.IdRange;
import org.apache.james.imap.api.message.request.SearchKey;
import org.apache.james.imap.api.process.ImapSession;
import org.apache.james.imap.decode.DecodingException;
import org.apache.james.imap.decode.ImapRequestLineReader;
import org.apache.james.imap.decode.parser.SearchCommandParser;

/** Corrects two search keys: James's {@code OLD} consumes the next character, and its {@code n:*} can omit the last message. */
final class SearchParser extends SearchCommandParser {
    SearchParser() {
        super(Responses.STATUS);
    }

    /** An unread non-synchronizing literal would close the connection before the BADCHARSET response. */
    @Override
    public SearchKey decode(ImapSession session, ImapRequestLineReader reader) throws DecodingException {
        try {
            return super.decode(session, reader);
        } catch (IllegalCharsetNameException | UnsupportedCharsetException exception) {
            CommandParsers.skipArguments(reader);
            throw exception;
        }
    }

    @Override
    protected SearchKey searchKey(ImapSession session, ImapRequestLineReader reader, Context context, boolean isFirst)
            throws DecodingException {
        char first = Ascii.toUpperCase(reader.nextChar());
        if ((first >= '0' && first <= '9') || first == '*') {
            List<IdRange> ranges = new ArrayList<>(List.of(reader.parseIdRange()));
            if (ranges.stream().anyMatch(range -> range.getHighVal() == Long.MAX_VALUE)) {
                ranges.add(new IdRange(Long.MAX_VALUE));
            }
            return SearchKey.buildSequenceSet(ranges.toArray(IdRange[]::new));
        }
        if (first != 'O') {
            return super.searchKey(session, reader, context, isFirst);
        }
        String name = reader.atom();
        return switch (Ascii.toUpperCase(name)) {
            case "OLD" -> SearchKey.buildOld();
            case "OLDER" -> SearchKey.buildOlder(reader.nzNumber());
            case "ON" -> SearchKey.buildOn(reader.date());
            case "OR" ->
                SearchKey.buildOr(parseOperand(session, reader, context), parseOperand(session, reader, context));
            default -> throw CommandParsers.createError("The search key " + name + " is unknown");
        };
    }

    private SearchKey parseOperand(ImapSession session, ImapRequestLineReader reader, Context context)
            throws DecodingException {
        reader.nextWordChar();
        return searchKey(session, reader, context, /* isFirst= */ false);
    }
}
