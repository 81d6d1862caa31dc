package io.kopra.mailserver;

import com.google.common.collect.Maps;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.kopra.client.KopraClient;
import io.kopra.client.config.PemFiles;
import io.kopra.mailserver.account.SessionAccounts;
import io.kopra.mailserver.imap.ImapConnection;
import io.kopra.mailserver.james.KopraMailboxManager;
import io.kopra.mailserver.lmtp.LmtpProtocol;
import io.kopra.mailserver.net.Listener;
import io.kopra.mailstore.launch.MailServer;
import io.kopra.mailstore.launch.MailServerOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;

/** Starts the IMAP and LMTP listeners. */
public final class JamesMailServer implements MailServer.Provider {
    /** The log manager keeps a logger's level only while the logger is referenced. */
    private static final Logger JAMES_LOGGER = Logger.getLogger("org.apache.james");

    @Override
    public MailServer startServer(KopraClient client, MailServerOptions options) throws IOException {
        JAMES_LOGGER.setLevel(Level.WARNING);
        UsersFile users = new UsersFile(options.usersFile(), options.storage().groupPrefix());
        RunningServer server = new RunningServer(
                new LinkedHashMap<>(),
                Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory()));
        SSLContext tlsContext = options.tls() == null ? null : createTlsContext(options.tls(), server.scheduler());
        Listener.Handler imapHandler = connection -> {
            try (SessionAccounts accounts = new SessionAccounts(client, options.storage())) {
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
                () -> KopraMailboxManager.createManager(
                        new SessionAccounts(client, options.storage()), users::getAddresses, users.createLogin()));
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
        AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
        // PemFiles names the file and the cause in its errors.
        keyManager.updateIdentityCredentials(
                PemFiles.readCertificates(tls.certificateFile()), PemFiles.readPrivateKey(tls.keyFile()));
        try {
            keyManager.updateIdentityCredentials(
                    tls.certificateFile().toFile(), tls.keyFile().toFile(), 1, TimeUnit.MINUTES, scheduler);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {keyManager}, null, null);
            return context;
        } catch (GeneralSecurityException exception) {
            throw new IOException(
                    "Cannot use the certificate " + tls.certificateFile() + ": " + exception.getMessage(), exception);
        }
    }

    private record RunningServer(Map<String, Listener> listeners, ScheduledExecutorService scheduler)
            implements MailServer {
        @Override
        public Map<String, InetSocketAddress> getAddresses() {
            return Maps.transformValues(listeners, Listener::getAddress);
        }

        @Override
        public void close() {
            listeners.values().forEach(Listener::close);
            scheduler.shutdownNow();
        }
    }
}
