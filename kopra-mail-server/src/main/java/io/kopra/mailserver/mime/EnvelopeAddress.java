package io.kopra.mailserver.mime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An {@code address} of RFC 3501. A null {@code host} marks the start of a group, or with a null {@code mailbox} its end. */
public record EnvelopeAddress(
        @Nullable String name,
        @Nullable String route,
        @Nullable String mailbox,
        @Nullable String host) {
    private static final EnvelopeAddress GROUP_END = new EnvelopeAddress(null, null, null, null);

    /** The host of an address without a domain, such as {@code root}. No reply reaches it. */
    private static final String MISSING_HOST = "missing-domain.invalid";

    /** Also accepts what scripts send: a semicolon as a separator, an unquoted {@code @} in a name, and a name in a comment. */
    public static List<EnvelopeAddress> parseAddresses(@Nullable String value) {
        List<EnvelopeAddress> addresses = new ArrayList<>();
        List<HeaderToken> tokens = HeaderToken.splitTokens(value == null ? "" : value, "<>@,;:");
        boolean isInGroup = false;
        boolean followsBrackets = false;
        int start = 0;
        for (int index = 0; index <= tokens.size(); index++) {
            List<HeaderToken> pending = tokens.subList(start, index);
            HeaderToken token = index < tokens.size()
                    ? tokens.get(index)
                    : new HeaderToken(HeaderToken.Kind.SPECIAL, ";", /* followsSpace= */ false);
            if (token.isSpecial('<')) {
                int end = findClosingBracket(tokens, index);
                addresses.add(createAddress(HeaderToken.joinTokens(pending), tokens.subList(index + 1, end)));
                followsBrackets = true;
                index = end < tokens.size() && tokens.get(end).isSpecial('>') ? end : end - 1;
            } else if (token.isSpecial(':') && !isInGroup) {
                addresses.add(new EnvelopeAddress(
                        null, null, HeaderFields.encodeText(HeaderToken.joinTokens(pending)), null));
                isInGroup = true;
                followsBrackets = false;
            } else if (token.isSpecial(',') || token.isSpecial(';')) {
                if (followsBrackets
                        ? HeaderToken.findLastSpecial(pending, '@') >= 0
                        : !HeaderToken.joinTokens(pending).isEmpty()) {
                    addresses.add(createAddress(findComment(pending), pending));
                }
                if (isInGroup && token.isSpecial(';')) {
                    addresses.add(GROUP_END);
                    isInGroup = false;
                }
                followsBrackets = false;
            } else {
                continue;
            }
            start = index + 1;
        }
        return addresses;
    }

    /** If the bracket is missing, returns the end of the address. Only a source route has commas. */
    private static int findClosingBracket(List<HeaderToken> tokens, int openingIndex) {
        int index = openingIndex + 1;
        boolean hasRoute = index < tokens.size() && tokens.get(index).isSpecial('@');
        while (index < tokens.size()
                && !tokens.get(index).isSpecial('>')
                && (hasRoute || !tokens.get(index).isSpecial(','))) {
            index++;
        }
        return index;
    }

    private static EnvelopeAddress createAddress(String name, List<HeaderToken> tokens) {
        int routeEnd =
                !tokens.isEmpty() && tokens.getFirst().isSpecial('@') ? HeaderToken.findLastSpecial(tokens, ':') : -1;
        List<HeaderToken> address = tokens.subList(routeEnd + 1, tokens.size());
        int separatorIndex = HeaderToken.findLastSpecial(address, '@');
        String host =
                separatorIndex < 0 ? "" : HeaderToken.joinTokens(address.subList(separatorIndex + 1, address.size()));
        return new EnvelopeAddress(
                name.isEmpty() ? null : HeaderFields.encodeText(name),
                routeEnd < 0 ? null : HeaderToken.joinTokens(tokens.subList(0, routeEnd)),
                HeaderToken.joinTokens(separatorIndex < 0 ? address : address.subList(0, separatorIndex)),
                host.isEmpty() ? MISSING_HOST : host);
    }

    private static String findComment(List<HeaderToken> tokens) {
        return tokens.reversed().stream()
                .filter(token -> token.kind() == HeaderToken.Kind.COMMENT)
                .map(token -> token.text().trim())
                .findFirst()
                .orElse("");
    }
}
