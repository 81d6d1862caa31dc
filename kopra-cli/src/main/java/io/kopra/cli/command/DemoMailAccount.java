package io.kopra.cli.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kopra.cli.cluster.LocalCluster;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.mailstore.launch.MailServer;
import io.kopra.mailstore.launch.MailServerOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Objects;

/** The demo's mail server, with one account that has one message. */
record DemoMailAccount(KopraClient client, MailServer server, String password) implements AutoCloseable {
    private static final String ADDRESS = "alice@example.com";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    static DemoMailAccount startServer(LocalCluster cluster) throws IOException {
        String password = Long.toUnsignedString(new SecureRandom().nextLong(), Character.MAX_RADIX);
        Path usersFile =
                Files.writeString(cluster.getDirectory().resolve("mail-users"), ADDRESS + ":{PLAIN}" + password + "\n");
        InetSocketAddress freePort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        ClientConfig config = ClientConfig.loadFile(cluster.getClientConfigFile());
        MailServerOptions options = new MailServerOptions(
                usersFile,
                freePort,
                null,
                freePort,
                null,
                new MailServerOptions.Storage(
                        MailServerOptions.Storage.DEFAULT_GROUP_PREFIX, 0, TIMEOUT, config.site()));
        KopraClient client = new KopraClient(config);
        MailServer server = null;
        try {
            server = MailServer.startServer(client, options);
            DemoMailAccount account = new DemoMailAccount(client, server, password);
            account.deliverWelcomeMessage();
            return account;
        } catch (IOException | RuntimeException exception) {
            try (client;
                    MailServer _ = server) {
                throw exception;
            }
        }
    }

    String describeAccount() {
        return "Mail: IMAP at 127.0.0.1:%d without TLS, user %s, password %s. LMTP is at port %d."
                .formatted(getPort("imap"), ADDRESS, password, getPort("lmtp"));
    }

    @Override
    public void close() {
        server.close();
        client.close();
    }

    private int getPort(String protocol) {
        return Objects.requireNonNull(server.getAddresses().get(protocol)).getPort();
    }

    private void deliverWelcomeMessage() throws IOException {
        String script =
                """
            LHLO localhost
            MAIL FROM:<demo@example.com>
            RCPT TO:<%1$s>
            DATA
            From: Kopra <demo@example.com>
            To: %1$s
            Date: %2$s
            Subject: Welcome to Kopra

            Kill any two sites of the demo's cluster, and read this message again.
            .
            QUIT
            """.formatted(ADDRESS, DateTimeFormatter.RFC_1123_DATE_TIME.format(ZonedDateTime.now(ZoneOffset.UTC)));
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), getPort("lmtp"))) {
            socket.getOutputStream().write(script.replace("\n", "\r\n").getBytes(US_ASCII));
            String responses = new String(socket.getInputStream().readAllBytes(), US_ASCII);
            if (!responses.lines().allMatch(line -> line.startsWith("2") || line.startsWith("354"))) {
                throw new IOException("The mail server refused the welcome message: " + responses);
            }
        }
    }
}
