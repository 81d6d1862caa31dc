package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.client.KopraClient;
import io.kopra.mailstore.launch.MailServer;
import io.kopra.mailstore.launch.MailServerOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "mail-server", description = "Serve mail accounts over IMAP and LMTP, until Ctrl-C.")
public final class MailServerCommand implements KopraCommand {
    private static final int MAX_PORT = 65_535;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--users",
            paramLabel = "FILE",
            required = true,
            description = "ADDRESS:PASSWORD lines, with hashed or plain passwords.")
    Path usersFile = Path.of("");

    @Option(
            names = "--imap-host",
            paramLabel = "HOST",
            description = "Where IMAP listens. Default: 127.0.0.1. Off loopback, TLS is required.")
    String imapHost = "127.0.0.1";

    @Option(names = "--imap-port", paramLabel = "PORT", description = "Default: 1143. 0 means a free port.")
    int imapPort = 1143;

    @Option(
            names = "--imaps-port",
            paramLabel = "PORT",
            description = "Also serve IMAP with implicit TLS on this port.")
    @Nullable
    Integer imapsPort;

    @Option(
            names = "--lmtp-host",
            paramLabel = "HOST",
            description = "Where LMTP, which has no login, listens. Default: 127.0.0.1. Off loopback, TLS is required.")
    String lmtpHost = "127.0.0.1";

    @Option(names = "--lmtp-port", paramLabel = "PORT", description = "Default: 2003. 0 means a free port.")
    int lmtpPort = 2003;

    @Option(
            names = "--tls-certificate",
            paramLabel = "FILE",
            description = "The PEM certificate chain that mail programs see.")
    @Nullable
    Path certificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "Its unencrypted PKCS #8 key.")
    @Nullable
    Path keyFile;

    @Option(
            names = "--quota",
            paramLabel = "MIB",
            description = "The size limit of each account. Default: 0, no limit.")
    int quotaMib;

    @Option(
            names = "--group-prefix",
            paramLabel = "PREFIX",
            description = "An account's group is this and its address. Default: "
                    + MailServerOptions.Storage.DEFAULT_GROUP_PREFIX + ".")
    String groupPrefix = MailServerOptions.Storage.DEFAULT_GROUP_PREFIX;

    @Override
    public CommandResult runCommand(Terminal terminal) throws IOException {
        MailServerOptions options = createOptions();
        try (KopraClient client = new KopraClient(connection.loadConfig());
                MailServer server = MailServer.startServer(client, options)) {
            Map<String, Integer> ports = new LinkedHashMap<>();
            server.getAddresses().forEach((protocol, address) -> {
                ports.put(protocol + "_port", address.getPort());
                terminal.printLine(protocol.toUpperCase(Locale.ROOT) + ": "
                        + HostAndPort.fromParts(address.getHostString(), address.getPort()));
            });
            try {
                new CountDownLatch(1).await();
            } catch (InterruptedException _) {
                terminal.printProgress("Stopping the mail server");
            }
            return CommandResult.createSuccess(ports, "");
        }
    }

    private MailServerOptions createOptions() {
        checkArgument(
                (certificateFile == null) == (keyFile == null), "--tls-certificate and --tls-key require each other");
        checkArgument(quotaMib >= 0, "--quota must not be negative, but is %s", quotaMib);
        return new MailServerOptions(
                usersFile,
                resolveAddress(imapHost, "--imap-port", imapPort),
                imapsPort == null ? null : resolveAddress(imapHost, "--imaps-port", imapsPort),
                resolveAddress(lmtpHost, "--lmtp-port", lmtpPort),
                certificateFile == null || keyFile == null ? null : new MailServerOptions.Tls(certificateFile, keyFile),
                new MailServerOptions.Storage(
                        groupPrefix,
                        (long) quotaMib << 20,
                        connection.getTimeout(),
                        connection.loadConfig().site()));
    }

    private static InetSocketAddress resolveAddress(String host, String portOption, int port) {
        checkArgument(port >= 0 && port <= MAX_PORT, "%s must be from 0 to %s, but is %s", portOption, MAX_PORT, port);
        InetSocketAddress address = new InetSocketAddress(host, port);
        checkArgument(!address.isUnresolved(), "Cannot resolve the host '%s'", host);
        return address;
    }
}
