package io.kopra.mailserver;

import com.google.common.collect.Maps;
import io.kopra.client.KopraClient;
import io.kopra.mailserver.account.CleanupCalls;
import io.kopra.mailserver.account.SessionAccounts;
import io.kopra.mailserver.imap.ImapConnection;
import io.kopra.mailserver.james.KopraMailboxManager;
import io.kopra.mailserver.lmtp.LmtpProtocol;
import io.kopra.mailserver.net.Listener;
import io.kopra.mailserver.net.TlsCredentials;
import io.kopra.mailstore.launch.MailServer;
import io.kopra.mailstore.launch.MailServerOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLContext;

/** Starts the IMAP and LMTP listeners. */
public final class JamesMailServer implements MailServer.Provider {
    /** The log manager keeps a logger's level only while the logger is referenced. */
    private static final Logger JAMES_LOGGER = Logger.getLogger("org.apache.james");

    private static final int TLS_RELOAD_SECONDS = 10;

    @Override
    public MailServer startServer(KopraClient client, MailServerOptions options) throws IOException {
        JAMES_LOGGER.setLevel(Level.WARNING);
        // Mime4j converts the case of MIME names in the default locale, and Turkish maps I to a dotless i.
        Locale.setDefault(Locale.US);
        UsersFile users = new UsersFile(options.usersFile(), options.storage().groupPrefix());
        RunningServer server = new RunningServer(
                new LinkedHashMap<>(),
                Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory()),
                new CleanupCalls(client, options.storage()));
        SSLContext tlsContext = options.tls() == null ? null : createTlsContext(options.tls(), server.scheduler());
        Listener.Handler imapHandler = connection -> {
            try (SessionAccounts accounts = new SessionAccounts(client, options.storage(), server.cleanupCalls())) {
                UsersFile.Login login = users.createLogin();
                new ImapConnection(
                                connection,
                                accounts,
                                KopraMailboxManager.createManager(accounts, users::getAddresses, login),
                                login::isRevoked)
                        .serveCommands();
            }
        };
        LmtpProtocol lmtp = new LmtpProtocol(
                users,
                address -> new SessionAccounts(client, options.storage(), server.cleanupCalls()).hasAccount(address),
                () -> KopraMailboxManager.createManager(
                        new SessionAccounts(client, options.storage(), server.cleanupCalls()),
                        users::getAddresses,
                        users.createLogin()));
        try {
            server.listeners().put("imap", Listener.startListener(options.imapAddress(), tlsContext, imapHandler));
            if (options.imapsAddress() != null) {
                server.listeners()
                        .put("imaps", Listener.startListener(options.imapsAddress(), tlsContext, connection -> {
                            connection.startTls();
                            imapHandler.serveConnection(connection);
                        }));
            }
            server.listeners().put("lmtp", Listener.startListener(options.lmtpAddress(), tlsContext, lmtp));
            return server;
        } catch (IOException exception) {
            server.close();
            throw exception;
        }
    }

    private static SSLContext createTlsContext(MailServerOptions.Tls tls, ScheduledExecutorService scheduler)
            throws IOException {
        TlsCredentials credentials = new TlsCredentials(tls);
        var _ = scheduler.scheduleWithFixedDelay(
                credentials::reloadFiles, TLS_RELOAD_SECONDS, TLS_RELOAD_SECONDS, TimeUnit.SECONDS);
        return credentials.createContext();
    }

    private record RunningServer(
            Map<String, Listener> listeners, ScheduledExecutorService scheduler, CleanupCalls cleanupCalls)
            implements MailServer {
        @Override
        public Map<String, InetSocketAddress> getAddresses() {
            return Maps.transformValues(listeners, Listener::getAddress);
        }

        @Override
        public void close() {
            listeners.values().forEach(Listener::close);
            scheduler.shutdownNow();
            cleanupCalls.close();
        }
    }
}
