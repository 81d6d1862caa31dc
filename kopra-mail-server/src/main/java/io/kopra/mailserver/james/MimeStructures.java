package io.kopra.mailserver.james;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterators;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.google.common.reflect.Reflection;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.apache.james.mailbox.exception.MailboxException;
import org.apache.james.mailbox.model.MessageResult;
import org.apache.james.mailbox.model.MimeDescriptor;
import org.apache.james.mailbox.store.MimeDescriptorImpl;
import org.apache.james.mime4j.MimeException;

/** Gives every message a BODYSTRUCTURE that follows RFC 3501's grammar, so that no sender can break a folder's FETCH. */
final class MimeStructures {
    /** James's encoder and mail programs are recursive. A deeper part is described as {@link #OPAQUE_PART}. */
    private static final int MAX_DEPTH = 50;

    private static final MimeDescriptor EMPTY_PART = parseEmptyPart("text/plain");
    private static final MimeDescriptor OPAQUE_PART = parseEmptyPart("application/octet-stream");

    private static final Escaper PARAMETER_ESCAPER = new PercentEscaper("-_.", /* plusForSpace= */ false);

    private MimeStructures() {}

    static MessageResult correctMessage(MessageResult message) {
        return overrideMethods(
                MessageResult.class, message, Map.of("getMimeDescriptor", () -> parseStructure(message)));
    }

    private static MimeDescriptor parseStructure(MessageResult message) throws MailboxException, IOException {
        try {
            return correctPart(message.getMimeDescriptor(), 0);
        } catch (StackOverflowError _) {
            // James's parser is recursive, and has no limit of depth.
            return overrideMethods(MimeDescriptor.class, OPAQUE_PART, Map.of("getBodyOctets", message.getBody()::size));
        }
    }

    private static MimeDescriptor correctPart(MimeDescriptor original, int depth) {
        // James compares types by Unicode's case rules, and a client by those of ASCII.
        if (depth > MAX_DEPTH
                || !CharMatcher.ascii().matchesAllOf(original.getMimeType() + original.getMimeSubType())) {
            return overrideMethods(MimeDescriptor.class, OPAQUE_PART, Map.of("getBodyOctets", original::getBodyOctets));
        }
        MimeDescriptor part = overrideMethods(
                MimeDescriptor.class,
                original,
                Map.of(
                        "contentTypeParameters", () -> encodeParameters(original.contentTypeParameters()),
                        "getDispositionParams", () -> encodeParameters(original.getDispositionParams())));
        MimeDescriptor embeddedMessage = part.embeddedMessage();
        if (embeddedMessage != null) {
            return overrideMethods(
                    MimeDescriptor.class,
                    part,
                    Map.of("embeddedMessage", () -> correctPart(embeddedMessage, depth + 1)));
        }
        if (!"multipart".equalsIgnoreCase(part.getMimeType())) {
            return part;
        }
        // The grammar requires at least one part.
        return overrideMethods(
                MimeDescriptor.class,
                part,
                Map.of(
                        "parts",
                        () -> part.parts().hasNext()
                                ? Iterators.transform(part.parts(), child -> correctPart(child, depth + 1))
                                : Iterators.singletonIterator(EMPTY_PART)));
    }

    /** Omits a parameter without a value, and encodes by RFC 2231 each value that James has decoded to more than printable ASCII. */
    private static Map<String, String> encodeParameters(Map<String, String> parameters) {
        Map<String, String> encoded = new TreeMap<>();
        parameters.forEach((name, value) -> {
            if (value == null) {
                return;
            }
            if (CharMatcher.inRange(' ', '~').matchesAllOf(value)) {
                encoded.put(name, value);
            } else {
                // The escaper refuses an unpaired surrogate, which the conversion replaces.
                String text = new String(value.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
                encoded.put(name + "*", "utf-8''" + PARAMETER_ESCAPER.escape(text));
            }
        });
        return encoded;
    }

    /** Returns a view of {@code delegate} whose methods named in {@code resultsByMethodName} return those results. */
    private static <T> T overrideMethods(Class<T> type, T delegate, Map<String, Callable<?>> resultsByMethodName) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            Callable<?> result = resultsByMethodName.get(method.getName());
            try {
                return result == null ? method.invoke(delegate, arguments) : result.call();
            } catch (InvocationTargetException exception) {
                throw exception.getTargetException();
            }
        });
    }

    private static MimeDescriptor parseEmptyPart(String contentType) {
        byte[] header = ("Content-Type: " + contentType + "\r\n\r\n").getBytes(StandardCharsets.US_ASCII);
        try {
            return MimeDescriptorImpl.build(new ByteArrayInputStream(header));
        } catch (IOException | MimeException exception) {
            throw new IllegalStateException("Cannot parse an empty part of type " + contentType, exception);
        }
    }
}
