package io.kopra.mailserver.mime;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A token of a structured field of RFC 5322.
 *
 * @param text has no quoting, and for a comment no outer parentheses
 */
record HeaderToken(Kind kind, String text, boolean followsSpace) {
    /** An encoded word or a domain literal, in which a special character separates nothing. */
    private static final Pattern OPAQUE_ATOM =
            Pattern.compile("=\\?[\\w*-]{1,40}\\?[BbQq]\\?[^?\\s]{0,1000}+\\?=|(?<=@)\\[[^]\\s]{0,100}+]");

    enum Kind {
        ATOM,
        QUOTED_STRING,
        COMMENT,
        SPECIAL
    }

    /** Accepts any {@code value}. Each of {@code specialChars} is a token of its own. */
    static List<HeaderToken> splitTokens(String value, String specialChars) {
        List<HeaderToken> tokens = new ArrayList<>();
        Matcher opaqueAtom = OPAQUE_ATOM.matcher(value).useTransparentBounds(true);
        String atomEndChars = specialChars + "\"( \t\r";
        boolean followsSpace = false;
        for (int index = 0; index < value.length(); ) {
            char first = value.charAt(index);
            if (first == ' ' || first == '\t' || first == '\r') {
                followsSpace = true;
                index++;
                continue;
            }
            StringBuilder text = new StringBuilder();
            Kind kind = Kind.ATOM;
            if (first == '"' || first == '(') {
                kind = first == '"' ? Kind.QUOTED_STRING : Kind.COMMENT;
                index = readEnclosedText(value, index, text);
            } else if (opaqueAtom.region(index, value.length()).lookingAt()) {
                text.append(opaqueAtom.group());
                index = opaqueAtom.end();
            } else if (specialChars.indexOf(first) >= 0) {
                kind = Kind.SPECIAL;
                text.append(value.charAt(index++));
            } else {
                while (index < value.length() && atomEndChars.indexOf(value.charAt(index)) < 0) {
                    text.append(value.charAt(index++));
                }
            }
            tokens.add(new HeaderToken(kind, text.toString(), followsSpace));
            followsSpace = false;
        }
        return tokens;
    }

    /** Joins the tokens other than comments, with one space wherever the field has any between them. */
    static String joinTokens(List<HeaderToken> tokens) {
        StringBuilder joined = new StringBuilder();
        for (HeaderToken token : tokens) {
            if (token.kind != Kind.COMMENT) {
                joined.append(token.followsSpace && !joined.isEmpty() ? " " : "")
                        .append(token.text);
            }
        }
        return joined.toString();
    }

    /** Returns the index of the last token that is the special character {@code character}, or -1. */
    static int findLastSpecial(List<HeaderToken> tokens, char character) {
        int index = tokens.size() - 1;
        while (index >= 0 && !tokens.get(index).isSpecial(character)) {
            index--;
        }
        return index;
    }

    boolean isSpecial(char character) {
        return kind == Kind.SPECIAL && text.charAt(0) == character;
    }

    /** Appends the quoted string or comment at {@code start} to {@code text}, and returns the index after it. */
    private static int readEnclosedText(String value, int start, StringBuilder text) {
        boolean isComment = value.charAt(start) == '(';
        int depth = 1;
        int index = start + 1;
        while (index < value.length()) {
            char character = value.charAt(index++);
            if (character == '\\' && index < value.length()) {
                character = value.charAt(index++);
            } else if (isComment && character == '(') {
                depth++;
            } else if (character == (isComment ? ')' : '"') && --depth == 0) {
                break;
            }
            text.append(character);
        }
        return index;
    }
}
