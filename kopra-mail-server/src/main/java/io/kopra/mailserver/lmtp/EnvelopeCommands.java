package io.kopra.mailserver.lmtp;

import com.google.common.base.CharMatcher;
import io.kopra.api.KopraException;
import io.kopra.api.StreamedValue;
import jakarta.mail.internet.AddressException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.james.core.MailAddress;
import org.apache.james.core.Username;
import org.apache.james.protocols.api.ProtocolSession;
import org.apache.james.protocols.api.Request;
import org.apache.james.protocols.api.Response;
import org.apache.james.protocols.api.handler.CommandHandler;
import org.apache.james.protocols.smtp.SMTPResponse;
import org.apache.james.protocols.smtp.SMTPSession;

/**
 * MAIL and RCPT. The mail transfer agent has already accepted the message, so the sender is opaque text, and a recipient
 * is parsed only to find its account. James's handlers permanently refuse an address that they cannot parse.
 */
record EnvelopeCommands(Addresses addresses, Predicate<String> hasAccount) implements CommandHandler<SMTPSession> {
    private static final int MAX_RECIPIENTS = 1_000;
    private static final ProtocolSession.AttachmentKey<Envelope> ENVELOPE =
            ProtocolSession.AttachmentKey.of("kopra.envelope", Envelope.class);

    /** A path ends at its first unquoted angle bracket, or else at the first one before a space or the end. */
    private static final Pattern ARGUMENT = Pattern.compile(
            "(?<keyword>FROM|TO): *(?:<(?<path>(?:\"(?:[^\"\\\\]++|\\\\.)*+\"|[^\">]++)*+|.*?)>|(?<barePath>\\S+))(?<parameters> .*|)",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private static final Pattern SIZE_PARAMETER = Pattern.compile(" SIZE=(\\d+)", Pattern.CASE_INSENSITIVE);
    private static final Pattern SOURCE_ROUTE = Pattern.compile("^@(?:[^:\\[]|\\[[^]]*+])*+:");
    private static final Pattern QUOTING = Pattern.compile("\\\\(.)|\"");

    /** The state of one mail transaction. */
    record Envelope(String sender, List<Username> recipients) {}

    static Optional<Envelope> findEnvelope(SMTPSession session) {
        return session.getAttachment(ENVELOPE, ProtocolSession.State.Transaction);
    }

    @Override
    public Collection<String> getImplCommands() {
        return List.of("MAIL", "RCPT");
    }

    @Override
    public Response onCommand(SMTPSession session, Request request) {
        if (LmtpProtocol.getTransport(session).getConnection().isTlsRequired() && !session.isTLSStarted()) {
            return new SMTPResponse("530", "5.7.0 Send STARTTLS first");
        }
        boolean isMail = request.getCommand().equalsIgnoreCase("MAIL");
        String keyword = isMail ? "FROM" : "TO";
        Matcher argument = ARGUMENT.matcher(Objects.requireNonNullElse(request.getArgument(), ""));
        if (!argument.matches() || !argument.group("keyword").equalsIgnoreCase(keyword)) {
            return new SMTPResponse("501", "5.5.4 Expected " + keyword + ":<address>");
        }
        String path = Objects.requireNonNullElse(argument.group("path"), argument.group("barePath"));
        return isMail ? beginTransaction(session, path, argument.group("parameters")) : addRecipient(session, path);
    }

    private static Response beginTransaction(SMTPSession session, String path, String parameters) {
        if (findEnvelope(session).isPresent()) {
            return new SMTPResponse("503", "5.5.1 The sender has already been given");
        }
        Matcher size = SIZE_PARAMETER.matcher(parameters);
        if (size.find()
                && new BigInteger(size.group(1)).compareTo(BigInteger.valueOf(StreamedValue.MAX_SIZE_BYTES)) > 0) {
            return DataCommand.createSizeRefusal();
        }
        session.setAttachment(
                ENVELOPE, new Envelope(normalizeSender(path), new ArrayList<>()), ProtocolSession.State.Transaction);
        return new SMTPResponse("250", "2.1.0 Sender accepted");
    }

    /** The result is part of the stored digests of deliveries, so it must be equal in all releases. */
    private static String normalizeSender(String path) {
        if (path.isEmpty()) {
            return MailAddress.NULL_SENDER_AS_STRING;
        }
        try {
            return new MailAddress(path.contains("@") ? path : path + "@localhost").asString();
        } catch (AddressException | RuntimeException _) {
            return path;
        }
    }

    private Response addRecipient(SMTPSession session, String path) {
        Envelope envelope = findEnvelope(session).orElse(null);
        if (envelope == null) {
            return new SMTPResponse("503", "5.5.1 RCPT requires an accepted sender");
        }
        if (envelope.recipients().size() >= MAX_RECIPIENTS) {
            return new SMTPResponse("452", "4.5.3 A message can have at most " + MAX_RECIPIENTS + " recipients");
        }
        Addresses.Listing listing = addresses.listAddresses();
        for (String candidate : listCandidates(path)) {
            if (listing.addresses().contains(candidate)) {
                envelope.recipients().add(Username.of(candidate));
                return new SMTPResponse("250", "2.1.5 Recipient accepted");
            }
            // The users file may be truncated. Mail for a missing account alice+detail must not go to alice either.
            try {
                if (listing.missingAddresses().contains(candidate) || hasAccount.test(candidate)) {
                    return new SMTPResponse("451", "4.2.1 The account is not in the users file; retry later");
                }
            } catch (KopraException _) {
                return new SMTPResponse("451", "4.3.0 The store is unavailable; retry later");
            }
        }
        return listing.isComplete()
                ? new SMTPResponse("550", "5.1.1 No such user")
                : new SMTPResponse("451", "4.3.0 The users file is unreadable or has just changed; retry later");
    }

    /** Returns the address, and then the address without its {@code +detail}. A user without a domain is at localhost. */
    private static List<String> listCandidates(String path) {
        String address = SOURCE_ROUTE.matcher(path.strip()).replaceFirst("").toLowerCase(Locale.ROOT);
        int separator = address.lastIndexOf('@');
        String localPart = QUOTING.matcher(separator < 0 ? address : address.substring(0, separator))
                .replaceAll("$1");
        String domain =
                separator < 0 ? "localhost" : CharMatcher.anyOf("[].").trimFrom(address.substring(separator + 1));
        return Stream.of(localPart, localPart.split("\\+", 2)[0])
                .flatMap(name -> domain.equals("localhost") && !name.contains("@")
                        ? Stream.of(name + "@" + domain, name)
                        : Stream.of(name + "@" + domain))
                .toList();
    }
}
