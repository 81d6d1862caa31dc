package io.kopra.mailserver.lmtp;

import io.kopra.api.StreamedValue;
import io.kopra.mailserver.james.JamesRuntime;
import io.kopra.mailserver.james.KopraMailboxManager;
import io.kopra.mailserver.net.Connection;
import io.kopra.mailserver.net.Listener;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.james.jwt.OidcSASLConfiguration;
import org.apache.james.metrics.api.MetricFactory;
import org.apache.james.protocols.api.handler.CommandDispatcher;
import org.apache.james.protocols.api.handler.ProtocolHandlerChainImpl;
import org.apache.james.protocols.api.handler.WiringException;
import org.apache.james.protocols.lmtp.LMTPConfiguration;
import org.apache.james.protocols.lmtp.core.LhloCmdHandler;
import org.apache.james.protocols.lmtp.core.WelcomeMessageHandler;
import org.apache.james.protocols.smtp.SMTPSession;
import org.apache.james.protocols.smtp.SMTPSessionImpl;
import org.apache.james.protocols.smtp.core.NoopCmdHandler;
import org.apache.james.protocols.smtp.core.QuitCmdHandler;
import org.apache.james.protocols.smtp.core.RsetCmdHandler;
import org.apache.james.protocols.smtp.core.VrfyCmdHandler;
import org.apache.james.protocols.smtp.core.esmtp.MailSizeEsmtpExtension;
import org.apache.james.protocols.smtp.core.esmtp.StartTlsCmdHandler;

/** Serves LMTP connections. */
public final class LmtpProtocol implements Listener.Handler {
    private static final int MAX_COMMAND_BYTES = 4_096;

    private static final Duration READ_TIMEOUT = Duration.ofMinutes(10);

    private final CommandDispatcher<SMTPSession> dispatcher = new CommandDispatcher<>();

    /**
     * Creates the command handlers, which all connections share.
     *
     * @param hasAccount reads whether the store has an account for an address
     * @param managers supplies a new manager for each delivery
     */
    public LmtpProtocol(Addresses addresses, Predicate<String> hasAccount, Supplier<KopraMailboxManager> managers) {
        MetricFactory metrics = JamesRuntime.METRICS;
        ProtocolHandlerChainImpl chain = new ProtocolHandlerChainImpl();
        chain.addAll(List.of(
                dispatcher,
                new LhloCmdHandler(metrics),
                new StartTlsCmdHandler(),
                new MailSizeEsmtpExtension(),
                new EnvelopeCommands(addresses, hasAccount),
                new DataCommand(addresses, managers),
                new RsetCmdHandler(),
                new NoopCmdHandler(),
                new VrfyCmdHandler(),
                new QuitCmdHandler(metrics)));
        try {
            chain.wireExtensibleHandlers();
        } catch (WiringException exception) {
            throw new IllegalStateException(exception);
        }
    }

    @Override
    public void serveConnection(Connection connection) throws IOException {
        connection.setReadTimeout(READ_TIMEOUT);
        LmtpTransport transport = new LmtpTransport(connection);
        SMTPSession session = new SMTPSessionImpl(transport, new Settings());
        transport.writeResponse(new WelcomeMessageHandler().onConnect(session), session);
        byte[] line = new byte[MAX_COMMAND_BYTES];
        while (transport.isReadable()) {
            int length = connection.readLine(line);
            if (line[length - 1] != '\n') {
                transport.writeResponse(session.newLineTooLongResponse(), session);
                return;
            }
            transport.writeResponse(dispatcher.onLine(session, Arrays.copyOf(line, length)), session);
        }
    }

    static LmtpTransport getTransport(SMTPSession session) {
        return (LmtpTransport) ((SMTPSessionImpl) session).getProtocolTransport();
    }

    private static final class Settings extends LMTPConfiguration {
        Settings() {
            super("Kopra");
        }

        @Override
        public long getMaxMessageSize() {
            return StreamedValue.MAX_SIZE_BYTES;
        }

        @Override
        public SenderVerificationConfiguration senderVerificationConfiguration() {
            return new SenderVerificationConfiguration(SenderVerificationMode.DISABLED, true);
        }

        @Override
        public boolean isPlainAuthEnabled() {
            return false;
        }

        @Override
        public Optional<OidcSASLConfiguration> saslConfiguration() {
            return Optional.empty();
        }
    }
}
