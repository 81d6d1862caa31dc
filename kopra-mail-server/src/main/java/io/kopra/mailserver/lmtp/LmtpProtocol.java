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
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.james.core.MailAddress;
import org.apache.james.core.MaybeSender;
import org.apache.james.core.Username;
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
import org.apache.james.protocols.smtp.core.MailCmdHandler;
import org.apache.james.protocols.smtp.core.NoopCmdHandler;
import org.apache.james.protocols.smtp.core.QuitCmdHandler;
import org.apache.james.protocols.smtp.core.RcptCmdHandler;
import org.apache.james.protocols.smtp.core.RsetCmdHandler;
import org.apache.james.protocols.smtp.core.VrfyCmdHandler;
import org.apache.james.protocols.smtp.core.esmtp.MailSizeEsmtpExtension;
import org.apache.james.protocols.smtp.core.esmtp.StartTlsCmdHandler;
import org.apache.james.protocols.smtp.hook.HookResult;
import org.apache.james.protocols.smtp.hook.HookReturnCode;
import org.apache.james.protocols.smtp.hook.MailHook;
import org.apache.james.protocols.smtp.hook.RcptHook;

/** Serves LMTP connections. */
public final class LmtpProtocol implements Listener.Handler {
    private static final int MAX_COMMAND_BYTES = 4_096;
    private static final int MAX_RECIPIENTS = 1_000;
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(10);

    private final CommandDispatcher<SMTPSession> dispatcher = new CommandDispatcher<>();
    private final Supplier<Set<String>> addresses;

    /**
     * Creates the command handlers, which all connections share.
     *
     * @param addresses supplies the accounts' addresses in lower case
     * @param managers supplies a new manager for each delivery
     */
    public LmtpProtocol(Supplier<Set<String>> addresses, Supplier<KopraMailboxManager> managers) {
        this.addresses = addresses;
        MetricFactory metrics = JamesRuntime.METRICS;
        ProtocolHandlerChainImpl chain = new ProtocolHandlerChainImpl();
        chain.addAll(List.of(
                dispatcher,
                new LhloCmdHandler(metrics),
                new StartTlsCmdHandler(),
                new MailCmdHandler(metrics),
                new MailSizeEsmtpExtension(),
                new RcptCmdHandler(metrics),
                new EnvelopeCheck(),
                new DataCommand(this::findUser, managers),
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

    /** Tries the address, and then the address without its {@code +detail}. A user without a domain is at localhost. */
    private Optional<Username> findUser(MailAddress recipient) {
        String domain = recipient.getDomain().asString();
        return Stream.of(recipient.getLocalPart(), recipient.getLocalPart().split("\\+", 2)[0])
                .flatMap(name -> domain.equals("localhost")
                        ? Stream.of(name + "@" + domain, name)
                        : Stream.of(name + "@" + domain))
                .map(address -> address.toLowerCase(Locale.ROOT))
                .filter(addresses.get()::contains)
                .findFirst()
                .map(Username::of);
    }

    private final class EnvelopeCheck implements MailHook, RcptHook {
        @Override
        public HookResult doMail(SMTPSession session, MaybeSender sender) {
            return getTransport(session).getConnection().isTlsRequired() && !session.isTLSStarted()
                    ? createRefusal("530", "5.7.0 Send STARTTLS first")
                    : HookResult.DECLINED;
        }

        @Override
        public HookResult doRcpt(SMTPSession session, MaybeSender sender, MailAddress recipient) {
            if (session.getRcptCount() >= MAX_RECIPIENTS) {
                return createRefusal("452", "4.5.3 A message can have at most " + MAX_RECIPIENTS + " recipients");
            }
            return findUser(recipient).isPresent()
                    ? doMail(session, sender)
                    : createRefusal("550", "5.1.1 No such user");
        }

        private static HookResult createRefusal(String code, String text) {
            return HookResult.builder()
                    .hookReturnCode(HookReturnCode.deny())
                    .smtpReturnCode(code)
                    .smtpDescription(text)
                    .build();
        }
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
