package io.kopra.mailserver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.client.config.TlsFiles;
import io.kopra.mailstore.launch.MailServer;
import io.kopra.mailstore.launch.MailServerOptions;
import io.kopra.server.security.CertificateAuthority;
import java.io.IOException;
import java.net.InetSocketAddress;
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
