package io.kopra.mailserver;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses one IMAP response strictly by the grammar of RFC 3501 and the server's extensions. Each character is a byte. */
final class ResponseParser {
    private static final String ATOM = "[!-~&&[^(){%*\"\\\\\\]]]++";
    private static final String ASTRING_ATOM = "[!-~&&[^(){%*\"\\\\]]++";
    private static final String TEXT = "[\\x01-\\x7f&&[^\\r\\n]]";
    private static final String NUMBER = "\\d++";

    private static final Map<String, Pattern> PATTERNS_BY_REGEX = new ConcurrentHashMap<>();

    private final String response;
    private final List<String> strings = new ArrayList<>();
    private int index;

    private ResponseParser(String response) {
        this.response = response;
    }

    /** Returns the values of the strings in {@code response}, which includes its CRLF, or throws {@link AssertionError}. */
    static List<String> parseResponse(String response) {
        ResponseParser parser = new ResponseParser(response);
        parser.parseLine();
        parser.requireToken("\\r\\n\\z");
        return parser.strings;
    }

    private void parseLine() {
        if (skipToken("\\+( " + TEXT + "*+)?")) {
            return;
        }
        if (skipToken("(\\* (OK|NO|BAD|BYE)|" + ASTRING_ATOM + " (OK|NO|BAD)) ")) {
            if (skipToken("\\[")) {
                requireToken(ATOM + "( [" + TEXT + "&&[^\\]]]++)?\\] ");
            }
            requireToken(TEXT + "++");
        } else if (skipToken("\\* [1-9]\\d* FETCH ")) {
            parseList(" ", this::parseFetchItem);
        } else if (skipToken("\\* FLAGS ")) {
            parseFlags();
        } else if (skipToken("\\* (LIST|LSUB) ")) {
            parseFlags();
            requireToken(" (NIL|\"\\.\") ");
            parseAstring();
            parseValues();
        } else if (!skipToken("\\* (\\d+ (EXISTS|RECENT)|[1-9]\\d* EXPUNGE)")) {
            requireToken(
                    "\\* (CAPABILITY|ENABLED|ID|NAMESPACE|STATUS|E?SEARCH|ACL|LISTRIGHTS|MYRIGHTS|METADATA|QUOTAROOT|QUOTA)");
            parseValues();
        }
    }

    private void parseFetchItem() {
        if (skipToken("FLAGS ")) {
            parseFlags();
        } else if (skipToken("ENVELOPE ")) {
            parseEnvelope();
        } else if (skipToken("BODY(STRUCTURE)? ")) {
            parseBody();
        } else if (skipToken("(BODY\\[[ -~&&[^\\]]]*+\\](<\\d+>)?|RFC822(\\.HEADER|\\.TEXT)?) ")) {
            // The server returns a message's own NUL bytes, because it stores each message unchanged.
            parseLiteral();
        } else if (skipToken("(INTERNALDATE|SAVEDATE) ")) {
            requireToken("\"[ \\d]\\d-[A-Z][a-z]{2}-\\d{4} \\d\\d:\\d\\d:\\d\\d [+-]\\d{4}\"");
        } else {
            requireToken("(UID|RFC822\\.SIZE) \\d++|MODSEQ \\(\\d++\\)|(EMAILID|THREADID) \\([\\w-]++\\)");
        }
    }

    private void parseFlags() {
        if (!skipToken("\\(\\)")) {
            parseList(" ", () -> requireToken("\\\\?" + ATOM));
        }
    }

    private void parseEnvelope() {
        requireToken("\\(");
        parseNstrings(2);
        for (int field = 0; field < 6; field++) {
            requireToken(" ");
            if (!skipToken("NIL")) {
                parseList("", () -> parseList(" ", () -> parseNstrings(4)));
            }
        }
        requireToken(" ");
        parseNstrings(2);
        requireToken("\\)");
    }

    private void parseBody() {
        requireToken("\\(");
        boolean isMultipart = skipToken("(?=\\()");
        if (isMultipart) {
            while (!skipToken(" ")) {
                parseBody();
            }
            parseString();
        } else {
            parseSinglePart();
        }
        if (skipToken(" ")) {
            if (isMultipart) {
                parseParameters();
            } else {
                parseNstrings(1);
            }
            parseExtensions();
        }
        requireToken("\\)");
    }

    private void parseSinglePart() {
        String type = parseString().toUpperCase(Locale.ROOT);
        requireToken(" ");
        String subtype = parseString().toUpperCase(Locale.ROOT);
        requireToken(" ");
        parseParameters();
        requireToken(" ");
        parseNstrings(2);
        requireToken(" ");
        parseString();
        requireToken(" " + NUMBER);
        boolean isMessage = type.equals("MESSAGE") && subtype.equals("RFC822");
        if (isMessage) {
            requireToken(" ");
            parseEnvelope();
            requireToken(" ");
            parseBody();
        }
        if (isMessage || type.equals("TEXT")) {
            requireToken(" " + NUMBER);
        }
    }

    /** The disposition, languages and location. */
    private void parseExtensions() {
        if (!skipToken(" NIL")) {
            requireToken(" \\(");
            parseString();
            requireToken(" ");
            parseParameters();
            requireToken("\\)");
        }
        if (skipToken(" (?=\\()")) {
            parseList(" ", this::parseString);
        } else {
            requireToken(" ");
            parseNstrings(1);
        }
        requireToken(" ");
        parseNstrings(1);
    }

    private void parseParameters() {
        if (!skipToken("NIL")) {
            parseList(" ", () -> {
                parseString();
                requireToken(" ");
                parseString();
            });
        }
    }

    private void parseValues() {
        while (skipToken(" ")) {
            parseValue();
        }
    }

    private void parseValue() {
        if (!skipToken("(?=\\()")) {
            parseAstring();
        } else if (!skipToken("\\(\\)")) {
            parseList(" ?", this::parseValue);
        }
    }

    /** Of at least one element. */
    private void parseList(String separator, Runnable parseElement) {
        requireToken("\\(");
        parseElement.run();
        while (!skipToken("\\)")) {
            requireToken(separator);
            parseElement.run();
        }
    }

    private void parseAstring() {
        if (!skipToken(ASTRING_ATOM)) {
            parseString();
        }
    }

    private void parseNstrings(int count) {
        for (int field = 0; field < count; field++) {
            requireToken(field == 0 ? "" : " ");
            if (!skipToken("NIL")) {
                parseString();
            }
        }
    }

    private String parseString() {
        String value;
        if (skipToken("\"")) {
            value = requireToken("(?:[" + TEXT + "&&[^\"\\\\]]|\\\\[\"\\\\])*+").replaceAll("\\\\(.)", "$1");
            requireToken("\"");
        } else {
            value = parseLiteral();
            if (value.indexOf('\0') >= 0) {
                throw createError("a literal without NUL");
            }
        }
        strings.add(value);
        return value;
    }

    private String parseLiteral() {
        int length = Integer.parseInt(requireToken("\\{\\d+}\\r\\n").replaceAll("\\D", ""));
        if (index + length > response.length()) {
            throw createError(length + " bytes");
        }
        index += length;
        return response.substring(index - length, index);
    }

    private boolean skipToken(String regex) {
        Matcher matcher = PATTERNS_BY_REGEX
                .computeIfAbsent(regex, Pattern::compile)
                .matcher(response)
                .region(index, response.length());
        boolean isFound = matcher.lookingAt();
        if (isFound) {
            index = matcher.end();
        }
        return isFound;
    }

    private String requireToken(String regex) {
        int start = index;
        if (!skipToken(regex)) {
            throw createError(regex);
        }
        return response.substring(start, index);
    }

    private AssertionError createError(String expected) {
        return new AssertionError("Expected %s at index %d of the response: %s<HERE>%s"
                .formatted(
                        expected,
                        index,
                        response.substring(Math.max(0, index - 300), index),
                        response.substring(index, Math.min(response.length(), index + 100))));
    }
}
