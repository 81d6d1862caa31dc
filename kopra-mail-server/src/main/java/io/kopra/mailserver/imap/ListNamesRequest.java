package io.kopra.mailserver.imap;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.james.imap.api.ImapCommand;
import org.apache.james.imap.api.ImapConstants;
import org.apache.james.imap.api.Tag;
import org.apache.james.imap.api.message.StatusDataItems;
import org.apache.james.imap.api.message.request.ImapRequest;
import org.apache.james.imap.decode.DecodingException;
import org.apache.james.imap.decode.ImapRequestLineReader;

/**
 * A LIST, LSUB or XLIST command.
 *
 * @param patterns decoded, and without the reference
 * @param isExtended whether the command has the syntax of RFC 5258
 */
record ListNamesRequest(
        Tag tag,
        ImapCommand command,
        String reference,
        List<String> patterns,
        Set<SelectOption> selectOptions,
        Set<ReturnOption> returnOptions,
        EnumSet<StatusDataItems.StatusItem> statusItems,
        boolean isExtended)
        implements ImapRequest {
    enum SelectOption {
        SUBSCRIBED,
        REMOTE,
        RECURSIVEMATCH,
        SPECIAL_USE
    }

    enum ReturnOption {
        SUBSCRIBED,
        CHILDREN,
        SPECIAL_USE,
        MYRIGHTS,
        STATUS
    }

    static ListNamesRequest parseRequest(ImapCommand command, ImapRequestLineReader reader, Tag tag)
            throws DecodingException {
        Set<SelectOption> selectOptions = EnumSet.noneOf(SelectOption.class);
        boolean isExtended = reader.nextWordChar() == '(';
        if (isExtended) {
            CommandParsers.parseList(
                    reader, () -> selectOptions.add(CommandParsers.parseName(SelectOption.class, reader.atom(), '-')));
        }
        String reference = reader.mailbox();
        List<String> patterns = new ArrayList<>();
        if (reader.nextWordChar() == '(') {
            isExtended = true;
            CommandParsers.parseList(reader, () -> patterns.add(parsePattern(reader)));
        } else {
            patterns.add(parsePattern(reader));
        }
        Set<ReturnOption> returnOptions = EnumSet.noneOf(ReturnOption.class);
        EnumSet<StatusDataItems.StatusItem> statusItems = EnumSet.noneOf(StatusDataItems.StatusItem.class);
        if (reader.nextWordCharLenient().isPresent()) {
            isExtended = true;
            CommandParsers.checkSyntax(reader.atom().equalsIgnoreCase("RETURN"), "Only RETURN may follow the pattern");
            CommandParsers.parseList(reader, () -> {
                ReturnOption option = CommandParsers.parseName(ReturnOption.class, reader.atom(), '-');
                returnOptions.add(option);
                if (option == ReturnOption.STATUS) {
                    CommandParsers.parseList(reader, () -> statusItems.add(parseStatusItem(reader.atom())));
                }
            });
        }
        reader.eol();
        CommandParsers.checkSyntax(
                !isExtended || command.equals(ImapConstants.LIST_COMMAND),
                "Only LIST has options and several patterns");
        CommandParsers.checkSyntax(
                !selectOptions.contains(SelectOption.RECURSIVEMATCH) || selectOptions.contains(SelectOption.SUBSCRIBED),
                "RECURSIVEMATCH requires SUBSCRIBED");
        return new ListNamesRequest(
                tag, command, reference, patterns, selectOptions, returnOptions, statusItems, isExtended);
    }

    @Override
    public Tag getTag() {
        return tag;
    }

    @Override
    public ImapCommand getCommand() {
        return command;
    }

    private static String parsePattern(ImapRequestLineReader reader) throws DecodingException {
        char first = reader.nextWordChar();
        if (first == '"' || first == '{') {
            return RequestReader.decodeName(reader.astring());
        }
        String pattern = reader.readUntil(CharMatcher.anyOf(" ()\r\n"));
        CommandParsers.checkSyntax(!pattern.isEmpty(), "The pattern is missing");
        return RequestReader.decodeName(pattern);
    }

    private static StatusDataItems.StatusItem parseStatusItem(String name) throws DecodingException {
        return switch (Ascii.toUpperCase(name)) {
            case "UIDNEXT" -> StatusDataItems.StatusItem.UID_NEXT;
            case "UIDVALIDITY" -> StatusDataItems.StatusItem.UID_VALIDITY;
            case "HIGHESTMODSEQ" -> StatusDataItems.StatusItem.HIGHEST_MODSEQ;
            default -> CommandParsers.parseName(StatusDataItems.StatusItem.class, name, '-');
        };
    }
}
