package io.kopra.mailserver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.client.config.PemFiles;
import io.kopra.client.config.TlsFiles;
import io.kopra.mailserver.net.Listener;
import io.kopra.mailserver.net.TlsCredentials;
import io.kopra.mailstore.launch.MailServer;
import io.kopra.mailstore.launch.MailServerOptions;
import io.kopra.server.security.CertificateAuthority;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.KeyPairGenerator;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class TlsTest extends ServerFixture {
    private static final InetSocketAddress ALL_INTERFACES = new InetSocketAddress(0);
    private static final String PLAIN_RESPONSE =
            Base64.getEncoder().encodeToString(("\0" + ALICE + "\0secret").getBytes(UTF_8));

    private TlsFiles files;

    @Test
    void refusesToListenOffLoopbackWithoutACertificate() {
        assertThatThrownBy(() -> new MailServerOptions(usersFile, ALL_INTERFACES, null, LOOPBACK, null, storage))
                .hasMessageContaining("TLS is required");
        assertThatThrownBy(() -> new MailServerOptions(usersFile, LOOPBACK, null, ALL_INTERFACES, null, storage))
                .hasMessageContaining("TLS is required");
    }

    @Test
    void imapAcceptsPasswordsOnlyAfterStartTls() throws Exception {
        TestClient client = openClient(startTlsServer(), "imap");
        assertThat(client.requireOk("CAPABILITY"))
                .contains("STARTTLS", "LOGINDISABLED")
                .doesNotContain("AUTH=PLAIN");
        assertThat(client.runImap("LOGIN " + ALICE + " secret")).startsWith("t NO");
        assertThat(client.runImap("AUTHENTICATE PLAIN " + PLAIN_RESPONSE)).startsWith("t NO");

        client.requireOk("STARTTLS\r\ninjected LOGIN " + BOB + " secret");
        client.startTls(files.ca());

        assertThat(client.runImap("SELECT INBOX")).startsWith("t NO");
        assertThat(client.runImap("LOGIN " + ALICE + " wrong")).startsWith("t NO");
        client.requireOk("AUTHENTICATE PLAIN\r\n" + PLAIN_RESPONSE);
        client.requireOk("SELECT INBOX");
    }

    @Test
    void imapsStartsWithTheHandshake() throws Exception {
        TestClient client = openSocket(startTlsServer(), "imaps");
        client.startTls(files.ca());

        assertThat(client.requireOk("LOGIN " + ALICE + " secret")).startsWith("* OK");
    }

    @Test
    void lmtpAcceptsMailOnlyAfterStartTls() throws Exception {
        TestClient client = openClient(startTlsServer(), "lmtp");
        assertThat(client.runLmtp("LHLO test")).contains("STARTTLS");
        assertThat(client.runLmtp("MAIL FROM:<>")).startsWith("530");

        assertThat(client.runLmtp("STARTTLS")).startsWith("220");
        client.startTls(files.ca());

        assertThat(client.runLmtp("MAIL FROM:<>")).startsWith("250");
    }

    @Test
    void adoptsARenewedCertificateButNoKeyOfAnother() throws Exception {
        Duration validity = Duration.ofDays(1);
        CertificateAuthority authority =
                CertificateAuthority.createAuthority(directory.resolve("certificates"), validity);
        files = authority.issueNodeCertificate("mail", List.of("127.0.0.1"), validity);
        TlsFiles otherFiles = authority.issueNodeCertificate("other", List.of("127.0.0.1"), validity);
        MailServerOptions.Tls options = new MailServerOptions.Tls(files.certificate(), files.key());
        TlsCredentials credentials = new TlsCredentials(options);
        try (Listener listener = Listener.startListener(LOOPBACK, credentials.createContext(), connection -> {
            connection.startTls();
            connection.getOutput().write("* OK ready\r\n".getBytes(UTF_8));
        })) {
            // The chain gets a second certificate, and the key's file stays unchanged.
            Files.write(files.certificate(), Files.readAllBytes(files.ca()), StandardOpenOption.APPEND);
            credentials.reloadFiles();
            Certificate[] chain = PemFiles.readCertificates(files.certificate());
            assertThat(readChain(listener)).isEqualTo(chain);

            Files.copy(otherFiles.key(), files.key(), StandardCopyOption.REPLACE_EXISTING);
            credentials.reloadFiles();
            assertThat(readChain(listener)).isEqualTo(chain);
        }
        assertThatThrownBy(
                        () -> startServer(new MailServerOptions(usersFile, LOOPBACK, null, LOOPBACK, options, storage)))
                .hasMessageContaining("does not match the key");
    }

    @Test
    void errorForAnEd25519KeyNamesTheSupportedTypes() throws Exception {
        Path keyFile = directory.resolve("ed25519.key");
        PemFiles.writePrivateKey(
                keyFile,
                KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate());
        assertThatThrownBy(() -> PemFiles.readPrivateKey(keyFile)).hasMessageContaining("of type RSA or EC");
    }

    private Certificate[] readChain(Listener listener) throws Exception {
        try (TestClient client = new TestClient(listener.getAddress().getPort())) {
            client.startTls(files.ca());
            assertThat(client.readLine()).startsWith("* OK");
            return client.getServerCertificates();
        }
    }

    private MailServer startTlsServer() throws IOException {
        Duration validity = Duration.ofDays(1);
        files = CertificateAuthority.createAuthority(directory.resolve("certificates"), validity)
                .issueNodeCertificate("mail", List.of("127.0.0.1"), validity);
        return startServer(new MailServerOptions(
                usersFile,
                ALL_INTERFACES,
                ALL_INTERFACES,
                ALL_INTERFACES,
                new MailServerOptions.Tls(files.certificate(), files.key()),
                storage));
    }
}
