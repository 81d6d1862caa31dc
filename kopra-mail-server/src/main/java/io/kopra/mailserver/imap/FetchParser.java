package io.kopra.mailserver.imap;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.kopra.mailserver.imap.FetchItemsRequest.Item;
import io.kopra.mailserver.imap.FetchItemsRequest.Section;
import io.kopra.mailserver.imap.FetchItemsRequest.Specifier;
import io.kopra.mailserver.james.Conversions;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.james.imap.api.Tag;
import org.apache.james.imap.api.message.IdRange;
import org.apache.james.imap.api.message.PartialRange;
import org.apache.james.imap.decode.DecodingException;
import org.apache.james.imap.decode.ImapRequestLineReader;
import org.jspecify.annotations.Nullable;

/** Parses the arguments of one FETCH. James's parser takes no string as a field's name, and no modifier after a lone item. */
final class FetchParser {
    private static final CharMatcher WORD_END = CharMatcher.anyOf(" []()\r\n");
    private static final CharMatcher PRINTABLE_CHARS = CharMatcher.inRange(' ', '~');
    private static final Pattern SECTION = Pattern.compile(
            "(?<numbers>(?:[1-9]\\d{0,9}+(?:\\.(?=.)|$))*+)(?<specifier>|HEADER(?:\\.FIELDS(?:\\.NOT)?)?|TEXT|MIME)");

    private final ImapRequestLineReader reader;
    private final Set<Item> items = EnumSet.noneOf(Item.class);
    private final Set<Section> sections = new LinkedHashSet<>();
    private boolean setsSeen;
    private long changedSince = -1;
    private @Nullable PartialRange partialRange;

    FetchParser(ImapRequestLineReader reader) {
        this.reader = reader;
    }

    FetchItemsRequest parseRequest(Tag tag, boolean areUids) throws DecodingException {
        IdRange[] ids = reader.parseIdRange();
        if (areUids) {
            items.add(Item.UID);
        }
        if (reader.nextWordChar() == '(') {
            CommandParsers.parseList(reader, this::parseItem);
        } else {
            parseItem();
        }
        if (reader.nextWordCharLenient().isPresent()) {
            CommandParsers.parseList(reader, this::parseModifier);
        }
        reader.eol();
        CommandParsers.checkSyntax(!items.isEmpty() || !sections.isEmpty(), "The FETCH has no item");

        return new FetchItemsRequest(tag, List.of(ids), areUids, items, sections, setsSeen, changedSince, partialRange);
    }

    private void parseItem() throws DecodingException {
        String name = readWord();
        if (reader.nextChar() == '[' && (name.equals("BODY") || name.equals("BODY.PEEK"))) {
            setsSeen |= name.equals("BODY");
            parseSection();
            return;
        }
        switch (name) {
            case "RFC822" -> addRfc822Section(name, Specifier.NONE);
            case "RFC822.HEADER" -> addRfc822Section(name, Specifier.HEADER);
            case "RFC822.TEXT" -> addRfc822Section(name, Specifier.TEXT);
            case "FAST" -> items.addAll(EnumSet.range(Item.FLAGS, Item.RFC822_SIZE));
            case "ALL" -> items.addAll(EnumSet.range(Item.FLAGS, Item.ENVELOPE));
            case "FULL" -> items.addAll(EnumSet.range(Item.FLAGS, Item.BODY));
            default -> items.add(CommandParsers.parseName(Item.class, name, '.'));
        }
    }

    private void addRfc822Section(String name, Specifier specifier) {
        setsSeen |= specifier != Specifier.HEADER;
        sections.add(new Section(name, List.of(), specifier, Set.of(), 0, Long.MAX_VALUE));
    }

    private void parseSection() throws DecodingException {
        reader.consumeChar('[');
        String text = readWord();
        Matcher section = SECTION.matcher(text);
        CommandParsers.checkSyntax(section.matches() && !text.equals("MIME"), "The section " + text + " is invalid");
        List<Integer> partNumbers = Splitter.on('.')
                .omitEmptyStrings()
                .splitToStream(section.group("numbers"))
                .map(number -> (int) Math.min(Long.parseLong(number), Integer.MAX_VALUE))
                .toList();
        Specifier specifier = section.group("specifier").isEmpty()
                ? Specifier.NONE
                : CommandParsers.parseName(Specifier.class, section.group("specifier"), '.');
        List<String> fieldNames = new ArrayList<>();
        if (specifier == Specifier.HEADER_FIELDS || specifier == Specifier.HEADER_FIELDS_NOT) {
            CommandParsers.parseList(reader, () -> fieldNames.add(reader.astring()));
            CommandParsers.checkSyntax(
                    !fieldNames.isEmpty() && fieldNames.stream().allMatch(PRINTABLE_CHARS::matchesAllOf),
                    "HEADER.FIELDS requires names in printable ASCII");
            text += fieldNames.stream().map(FetchParser::encodeName).collect(Collectors.joining(" ", " (", ")"));
        }
        reader.consumeChar(']');
        String label = "BODY[" + text + "]";
        long offset = 0;
        long maxBytes = Long.MAX_VALUE;
        if (reader.nextChar() == '<') {
            reader.consume();
            offset = reader.number();
            if (reader.nextChar() == '.') {
                reader.consume();
                maxBytes = reader.nzNumber();
            }
            reader.consumeChar('>');
            label += "<" + offset + ">";
        }
        Set<String> lowerCaseNames = fieldNames.stream().map(Ascii::toLowerCase).collect(Collectors.toSet());
        sections.add(new Section(label, partNumbers, specifier, lowerCaseNames, offset, maxBytes));
    }

    private void parseModifier() throws DecodingException {
        String name = readWord();
        if (name.equals("CHANGEDSINCE")) {
            changedSince = reader.number();
            items.add(Item.MODSEQ);
        } else {
            CommandParsers.checkSyntax(name.equals("PARTIAL"), "The modifier " + name + " is unknown");
            partialRange = reader.parsePartialRange();
        }
    }

    private String readWord() throws DecodingException {
        return Ascii.toUpperCase(reader.readUntil(WORD_END));
    }

    private static String encodeName(String name) {
        return Conversions.isKeyword(name) ? name : '"' + name.replaceAll("[\"\\\\]", "\\\\$0") + '"';
    }
}
