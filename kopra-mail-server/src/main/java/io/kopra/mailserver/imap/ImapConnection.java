package io.kopra.mailserver.imap;

import io.kopra.api.StreamedValue;
import io.kopra.mailserver.account.SessionAccounts;
import io.kopra.mailserver.account.Spool;
import io.kopra.mailserver.james.JamesRuntime;
import io.kopra.mailserver.james.KopraMailboxManager;
import io.kopra.mailserver.james.KopraQuotaManager;
import io.kopra.mailserver.net.Connection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.logging.Logger;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.james.imap.api.ImapConfiguration;
import org.apache.james.imap.api.ImapMessage;
import org.apache.james.imap.api.ImapSessionState;
import org.apache.james.imap.api.message.request.ImapRequest;
import org.apache.james.imap.api.message.response.ImapResponseMessage;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.imap.api.process.ImapLineHandler;
import org.apache.james.imap.api.process.ImapProcessor;
import org.apache.james.imap.decode.ImapDecoder;
import org.apache.james.imap.processor.EnableProcessor;
import org.apache.james.imap.processor.main.DefaultImapProcessorFactory;
import org.apache.james.mailbox.SubscriptionManager;
import org.apache.james.mailbox.quota.QuotaRootResolver;
import org.apache.james.mailbox.store.StoreSubscriptionManager;
import reactor.core.publisher.Mono;

/** Reads a connection's commands, and runs them in order. */
public final class ImapConnection {
    private static final Logger LOGGER = Logger.getLogger(ImapConnection.class.getName());
    private static final ImapDecoder DECODER = CommandParsers.createDecoder();
    private static final Duration LOGIN_TIMEOUT = Duration.ofMinutes(3);

    /** RFC 3501 requires at least 30 minutes. */
    private static final Duration INACTIVITY_TIMEOUT = Duration.ofMinutes(35);

    private static final int MAX_AUTHENTICATION_LINE_BYTES = 8 << 10;

    private final Connection connection;
    private final SocketSession session;
    private final ResponseWriter writer;
    private final CommandContext context;
    private final CommandExecutor executor;

    public ImapConnection(
            Connection connection,
            SessionAccounts accounts,
            KopraMailboxManager manager,
            BooleanSupplier isLoginRevoked) {
        this.connection = connection;
        this.session = new SocketSession(connection);
        this.writer = new ResponseWriter(connection);
        SubscriptionManager subscriptions = new StoreSubscriptionManager(
                manager.getMapperFactory(), manager.getMapperFactory(), manager.getEventBus());
        this.context = new CommandContext(
                connection,
                session,
                writer,
                accounts,
                subscriptions,
                createProcessor(accounts, manager, subscriptions),
                isLoginRevoked);
        this.executor = new CommandExecutor(context);
    }

    public void serveCommands() throws IOException {
        connection.setReadTimeout(LOGIN_TIMEOUT);
        writer.respond(Responses.STATUS.untaggedOk(Responses.createText("Kopra IMAP4rev1 server ready")));
        try {
            while (session.getState() != ImapSessionState.LOGOUT) {
                writer.flush();
                serveCommand();
            }
        } catch (ProtocolException | SocketTimeoutException exception) {
            writer.respond(Responses.createBye(String.valueOf(exception.getMessage())));
        } catch (StackOverflowError _) {
            // James's parsers are recursive.
            writer.respond(Responses.createBye("The command or message is nested too deeply"));
        } catch (IOException | UncheckedIOException exception) {
            if (ExceptionUtils.indexOfType(exception, Spool.FileException.class) < 0) {
                throw exception;
            }
            LOGGER.warning("Closing an IMAP connection. " + exception.getMessage());
            writer.respond(Responses.createBye("[UNAVAILABLE] The server cannot use its temporary directory"));
        }
        writer.flush();
    }

    private void serveCommand() throws IOException {
        boolean isAuthenticated = session.getState() != ImapSessionState.NON_AUTHENTICATED;
        connection.setReadTimeout(isAuthenticated ? INACTIVITY_TIMEOUT : LOGIN_TIMEOUT);
        ImapLineHandler lineHandler = session.getLineHandler();
        if (lineHandler != null) {
            byte[] line = new byte[MAX_AUTHENTICATION_LINE_BYTES];
            Mono.from(lineHandler.onLine(session, Arrays.copyOf(line, connection.readLine(line))))
                    .block();
            return;
        }
        try (RequestReader reader = new RequestReader(connection, isAuthenticated)) {
            ImapMessage message = DECODER.decode(reader, session);
            reader.finishCommand();
            if (context.isLoginRevoked().getAsBoolean()) {
                throw new ProtocolException(CommandContext.LOGIN_REVOKED);
            }
            switch (message) {
                case ImapRequest request -> executor.executeCommand(request, reader);
                case StatusResponse error
                when reader.isLiteralTooLarge() ->
                    writer.respond(Responses.createNo(error.getTag(), "TOOBIG", "The literal is too large"));
                default -> writer.respond((ImapResponseMessage) message);
            }
        }
    }

    /** It is synchronized because James adds the processors to a static list without a lock. */
    private static synchronized ImapProcessor createProcessor(
            SessionAccounts accounts, KopraMailboxManager manager, SubscriptionManager subscriptions) {
        QuotaRootResolver quotaRoots = manager.getQuotaComponents().getQuotaRootResolver();
        // The processors get an event bus without events: SelectedFolder reads every change from the store, in commit
        // order.
        ImapProcessor processor = DefaultImapProcessorFactory.createDefaultProcessor(
                manager,
                JamesRuntime.createEventBus(),
                subscriptions,
                new KopraQuotaManager(accounts, quotaRoots),
                quotaRoots,
                JamesRuntime.METRICS);
        clearEnableProcessors();
        // The reasons are in journal/mail-server-on-james.md.
        processor.configure(ImapConfiguration.builder()
                .disabledCaps("QRESYNC", "SEARCHRES", "REPLACE")
                .isCondstoreEnable(true)
                .appendLimit(StreamedValue.MAX_SIZE_BYTES)
                .isProvisionDefaultMailboxes(false)
                .build());
        return processor;
    }

    /** James's static list would retain every connection. Only its ENABLE reads the list, and {@link CommandExecutor} replaces that. */
    private static void clearEnableProcessors() {
        try {
            ((List<?>) FieldUtils.readStaticField(EnableProcessor.class, "capabilities", /* forceAccess= */ true))
                    .clear();
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException("Cannot read the field EnableProcessor.capabilities", exception);
        }
    }
}
