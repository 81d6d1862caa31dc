package io.kopra.mailserver.mime;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The value of a field such as Content-Type.
 *
 * @param parameters by names in lower case. Continuations are joined, and no encoding is removed. A value that is not
 *     printable ASCII is encoded by RFC 2231.
 */
public record ParameterizedValue(String value, Map<String, String> parameters) {
    private static final Pattern NAME = Pattern.compile("(?s)(.+?)(?:\\*(\\d{1,9}))?(\\*)?");
    private static final CharMatcher PRINTABLE_CHARS = CharMatcher.inRange(' ', '~');
    private static final Escaper TEXT_ESCAPER = new PercentEscaper("-_.", /* plusForSpace= */ false);
    private static final Escaper ENCODED_TEXT_ESCAPER =
            new PercentEscaper("-_.!#$%&'*+^`{|}~", /* plusForSpace= */ false);

    private record Segment(String text, boolean isEncoded) {}

    public static ParameterizedValue parseField(@Nullable String field) {
        List<List<HeaderToken>> elements = new ArrayList<>(List.of(new ArrayList<>()));
        List<HeaderToken> tokens = HeaderToken.splitTokens(field == null ? "" : field, ";=");
        for (int index = 0; index < tokens.size(); index++) {
            HeaderToken token = tokens.get(index);
            // Some senders omit the semicolon after the value, or after a quoted parameter.
            boolean startsParameter = index > 0
                    && token.followsSpace()
                    && index + 1 < tokens.size()
                    && tokens.get(index + 1).isSpecial('=')
                    && (elements.size() == 1 || tokens.get(index - 1).kind() == HeaderToken.Kind.QUOTED_STRING);
            if (startsParameter || token.isSpecial(';')) {
                elements.add(new ArrayList<>());
            }
            if (!token.isSpecial(';')) {
                elements.getLast().add(token);
            }
        }
        // A parameter can have a plain form and a form of RFC 2231, whose key here ends with an asterisk.
        Map<String, SortedMap<Integer, Segment>> segmentsByKey = new LinkedHashMap<>();
        for (List<HeaderToken> element : elements.subList(1, elements.size())) {
            int index = 0;
            while (index < element.size() && !element.get(index).isSpecial('=')) {
                index++;
            }
            Matcher name = NAME.matcher(Ascii.toLowerCase(HeaderToken.joinTokens(element.subList(0, index))));
            if (index < element.size() && name.matches()) {
                segmentsByKey
                        .computeIfAbsent(name.group(1) + (name.end(1) < name.end() ? "*" : ""), _ -> new TreeMap<>())
                        .putIfAbsent(
                                name.group(2) == null ? 0 : Integer.parseInt(name.group(2)),
                                new Segment(
                                        joinValue(element.subList(index + 1, element.size())), name.group(3) != null));
            }
        }
        Map<String, String> parameters = new LinkedHashMap<>();
        segmentsByKey.forEach((key, segments) -> addParameter(parameters, key, List.copyOf(segments.values())));
        return new ParameterizedValue(HeaderToken.joinTokens(elements.getFirst()), parameters);
    }

    /** Keeps the parentheses of an unquoted {@code report(1).pdf}. */
    private static String joinValue(List<HeaderToken> tokens) {
        List<HeaderToken> valueTokens = new ArrayList<>(tokens);
        for (int index = 0; index < tokens.size() - 1; index++) {
            HeaderToken token = tokens.get(index);
            if (token.kind() == HeaderToken.Kind.COMMENT
                    && tokens.get(index + 1).kind() == HeaderToken.Kind.ATOM
                    && (index > 0 || !tokens.get(1).followsSpace())) {
                valueTokens.set(
                        index, new HeaderToken(HeaderToken.Kind.ATOM, "(" + token.text() + ")", token.followsSpace()));
            }
        }
        return HeaderToken.joinTokens(valueTokens);
    }

    private static void addParameter(Map<String, String> parameters, String key, List<Segment> segments) {
        boolean isEncoded =
                segments.stream().anyMatch(segment -> segment.isEncoded || !PRINTABLE_CHARS.matchesAllOf(segment.text));
        StringBuilder value = new StringBuilder(isEncoded && !segments.getFirst().isEncoded ? "utf-8''" : "");
        for (Segment segment : segments) {
            Escaper escaper = segment.isEncoded ? ENCODED_TEXT_ESCAPER : TEXT_ESCAPER;
            value.append(isEncoded ? escaper.escape(segment.text) : segment.text);
        }
        String name = CharMatcher.is('*').trimTrailingFrom(key) + (isEncoded ? "*" : "");
        if (key.endsWith("*") || !parameters.containsKey(name)) {
            parameters.put(name, value.toString());
        }
    }
}
