package io.kopra.mailserver.lmtp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.kopra.api.StreamedValue;
import io.kopra.mailserver.account.Spool;
import io.kopra.mailserver.james.KopraMailboxManager;
import io.kopra.mailserver.net.Connection;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.logging.Logger;
import java.util.stream.Gatherers;
import org.apache.james.core.Username;
import org.apache.james.mailbox.exception.MailboxException;
import org.apache.james.mailbox.exception.OverQuotaException;
import org.apache.james.protocols.api.Request;
import org.apache.james.protocols.api.Response;
import org.apache.james.protocols.api.handler.CommandHandler;
import org.apache.james.protocols.lmtp.LMTPMultiResponse;
import org.apache.james.protocols.smtp.SMTPResponse;
import org.apache.james.protocols.smtp.SMTPSession;

/** Receives a message into a {@link Spool}, and commits it for each recipient. James's handler keeps it in memory. */
record DataCommand(Addresses addresses, Supplier<KopraMailboxManager> managers) implements CommandHandler<SMTPSession> {
    private static final Logger LOGGER = Logger.getLogger(DataCommand.class.getName());
    private static final int MAX_CONCURRENT_DELIVERIES = 16;
    private static final int LINE_BUFFER_BYTES = 8 << 10;

    @Override
    public Collection<String> getImplCommands() {
        return List.of("DATA");
    }

    @Override
    public Response onCommand(SMTPSession session, Request request) {
        EnvelopeCommands.Envelope envelope =
                EnvelopeCommands.findEnvelope(session).orElse(null);
        if (envelope == null || envelope.recipients().isEmpty()) {
            return new SMTPResponse("503", "5.5.1 DATA requires an accepted recipient");
        }
        Hasher hasher = Hashing.sha256().newHasher().putString(envelope.sender() + "\n", UTF_8);
        LmtpTransport transport = LmtpProtocol.getTransport(session);
        transport.writeResponse(new SMTPResponse("354", "Send the message, ending with <CRLF>.<CRLF>"), session);
        try (Spool spool = new Spool()) {
            receiveMessage(transport.getConnection(), spool, hasher);
            ByteString digest = ByteString.copyFrom(hasher.hash().asBytes());
            return LMTPMultiResponse.of(envelope.recipients().stream()
                    .gather(Gatherers.mapConcurrent(
                            MAX_CONCURRENT_DELIVERIES, recipient -> deliverMessage(recipient, spool, digest)))
                    .toList());
        } catch (IOException exception) {
            LOGGER.warning("Cannot receive a message from " + session.getRemoteAddress() + ": " + exception);
            return Response.DISCONNECT;
        } finally {
            session.resetState();
        }
    }

    static Response createSizeRefusal() {
        return new SMTPResponse("552", "5.3.4 The message is larger than " + StreamedValue.MAX_SIZE_BYTES + " bytes");
    }

    /** Only CRLF.CRLF ends a message. Once {@code spool} exceeds the size limit, the rest is discarded. */
    private static void receiveMessage(Connection connection, Spool spool, Hasher hasher) throws IOException {
        byte[] line = new byte[LINE_BUFFER_BYTES];
        byte secondLastByte = '\r';
        byte lastByte = '\n';
        while (true) {
            int length = connection.readLine(line);
            boolean startsWithDot = lastByte == '\n' && line[0] == '.';
            if (startsWithDot && secondLastByte == '\r' && length == 3 && line[1] == '\r') {
                return;
            }
            int offset = startsWithDot && (secondLastByte == '\r' || line[1] == '.') ? 1 : 0;
            if (spool.size() <= StreamedValue.MAX_SIZE_BYTES) {
                spool.write(line, offset, length - offset);
                hasher.putBytes(line, offset, length - offset);
            }
            secondLastByte = length > 1 ? line[length - 2] : lastByte;
            lastByte = line[length - 1];
        }
    }

    /** An unknown outcome is a temporary failure: the sender retries, and {@code digest} prevents a second copy. */
    private Response deliverMessage(Username user, Spool spool, ByteString digest) {
        if (spool.size() > StreamedValue.MAX_SIZE_BYTES) {
            return createSizeRefusal();
        }
        String recipient = user.asString();
        try {
            if (!addresses.listAddresses().addresses().contains(recipient)) {
                throw new MailboxException("The user has been removed");
            }
            managers.get().deliverMessage(user, spool, digest);
            return new SMTPResponse("250", "2.0.0 <" + recipient + "> Stored");
        } catch (OverQuotaException _) {
            return new SMTPResponse("452", "4.2.2 <" + recipient + "> The account is over its quota");
        } catch (MailboxException | RuntimeException exception) {
            LOGGER.warning("The delivery to " + recipient + " failed: " + exception);
            return new SMTPResponse("451", "4.3.0 <" + recipient + "> The delivery failed; retry it later");
        }
    }
}
