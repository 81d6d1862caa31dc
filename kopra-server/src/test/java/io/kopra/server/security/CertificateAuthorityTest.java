package io.kopra.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.client.config.PemFiles;
import io.kopra.client.config.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateAuthorityTest {
    private static final Duration ONE_DAY = Duration.ofDays(1);
    private static final List<String> HOSTS = List.of("127.0.0.1", "db.example");

    @TempDir
    private Path directory;

    private CertificateAuthority authority;

    @BeforeEach
    void createAuthority() throws IOException {
        authority = CertificateAuthority.createAuthority(directory, ONE_DAY);
    }

    @Test
    void writesKeysThatOnlyTheOwnerCanRead() throws IOException {
        TlsFiles files = authority.issueAdminCertificate("admin", ONE_DAY);

        for (Path key : List.of(files.key(), directory.resolve("ca.key"))) {
            assertThat(Files.getPosixFilePermissions(key)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "mail/", "a b+c%41?#/../é\u2603"})
    void keepsTheGroupPrefixExactly(String prefix) throws Exception {
        TlsFiles files = authority.issueClientCertificate("client", prefix, ONE_DAY);

        assertThat(Identity.readFromCertificate(readCertificate(files)))
                .isEqualTo(new Identity(Identity.Role.CLIENT, prefix));
    }

    /** A link to itself makes {@code stat} fail with ELOOP. */
    @Test
    void neverOverwritesAKeyThatCannotBeExamined() throws IOException {
        Files.createSymbolicLink(directory.resolve("admin.key"), Path.of("admin.key"));

        assertThatThrownBy(() -> authority.issueAdminCertificate("admin", ONE_DAY))
                .hasMessageContaining("already exists");
    }

    @Test
    void neverOverwritesAKey() throws IOException {
        authority.issueAdminCertificate("admin", ONE_DAY);

        assertThatThrownBy(() -> authority.issueAdminCertificate("admin", ONE_DAY))
                .hasMessageContaining("already exists");
        assertThatThrownBy(() -> authority.issueAdminCertificate("ca", ONE_DAY)).hasMessageContaining("already exists");
        assertThatThrownBy(() -> CertificateAuthority.createAuthority(directory, ONE_DAY))
                .hasMessageContaining("already exists");
    }

    @Test
    void refusesANameThatIsAPath() {
        assertThatThrownBy(() -> authority.issueAdminCertificate("../admin", ONE_DAY))
                .hasMessageContaining("'../admin' does not match");
    }

    @Test
    void renewsWithTheSameKeyAndNames() throws Exception {
        TlsFiles files = authority.issueNodeCertificate("a1", HOSTS, ONE_DAY);
        X509Certificate original = readCertificate(files);
        NodeTls tls = loadNodeTls(files);

        CertificateAuthority.loadAuthority(directory).renewCertificate("a1", Duration.ofDays(10));
        CertificateAuthority.loadAuthority(directory).renewCertificate("ca", Duration.ofDays(20));
        tls.reloadFiles();

        assertThat(readCertificate(files).getSubjectAlternativeNames())
                .containsExactlyElementsOf(original.getSubjectAlternativeNames());
        assertThat(tls.getExpiry()).isAfter(Instant.now().plus(Duration.ofDays(9)));
    }

    @Test
    void keepsTheLoadedCertificateWhileItsFileIsInvalid() throws IOException {
        TlsFiles files = authority.issueNodeCertificate("a1", HOSTS, ONE_DAY);
        NodeTls tls = loadNodeTls(files);
        Instant expiry = tls.getExpiry();

        Files.writeString(files.certificate(), "truncated");
        tls.reloadFiles();

        assertThat(tls.getExpiry()).isEqualTo(expiry);
    }

    @Test
    void namesWhyANodeCertificateIsUnusable() throws IOException {
        TlsFiles node = authority.issueNodeCertificate("a1", HOSTS, ONE_DAY);
        TlsFiles admin = authority.issueAdminCertificate("admin", ONE_DAY);
        TlsFiles expired = authority.issueNodeCertificate("a2", HOSTS, Duration.ofMinutes(-1));
        TlsFiles foreign = CertificateAuthority.createAuthority(directory.resolve("other"), ONE_DAY)
                .issueNodeCertificate("a1", HOSTS, ONE_DAY);

        assertThatThrownBy(() -> loadNodeTls(admin)).hasMessageContaining("has role ADMIN, expected NODE");
        assertThatThrownBy(() -> loadNodeTls(expired)).hasMessageContaining("it expired at");
        assertThatThrownBy(() -> loadNodeTls(new TlsFiles(foreign.ca(), node.certificate(), node.key())))
                .hasMessageContaining(foreign.ca() + " does not verify it");
        assertThatThrownBy(() -> loadNodeTls(new TlsFiles(node.ca(), node.certificate(), admin.key())))
                .hasMessageContaining("does not match the key");
        assertThatThrownBy(() -> loadNodeTls(new TlsFiles(node.ca(), node.certificate(), node.certificate())))
                .hasMessageContaining("is not an unencrypted PKCS #8 key");
        assertThatThrownBy(() -> loadNodeTls(CertificateAuthority.getTlsFiles(directory, "absent")))
                .hasMessageContaining("absent.crt does not exist");
    }

    @Test
    void neitherLoadsNorReloadsTheCertificateOfAnotherHost() throws IOException {
        TlsFiles files = authority.issueNodeCertificate("a1", HOSTS, ONE_DAY);
        TlsFiles otherFiles = authority.issueNodeCertificate("b1", List.of("b1.invalid"), ONE_DAY);
        NodeTls tls = loadNodeTls(files);
        NodeTls.Contexts contexts = tls.getContexts();

        Files.write(files.certificate(), Files.readAllBytes(otherFiles.certificate()));
        Files.write(files.key(), Files.readAllBytes(otherFiles.key()));
        tls.reloadFiles();

        assertThat(tls.getContexts()).isSameAs(contexts);
        assertThatThrownBy(() -> loadNodeTls(files)).hasMessageContaining("cannot serve the address");
    }

    @Test
    void clientRefusesTheKeyOfAnotherCertificate() throws IOException {
        TlsFiles first = authority.issueAdminCertificate("first", ONE_DAY);
        TlsFiles second = authority.issueAdminCertificate("second", ONE_DAY);
        assertThatThrownBy(new TlsFiles(first.ca(), first.certificate(), second.key())::createClientContext)
                .hasMessageContaining("does not match the key");
    }

    @Test
    void chainExpiresWithItsFirstCertificateThatWasValidInTheHandshake() throws Exception {
        X509Certificate[] chain = {
            readCertificate(authority.issueAdminCertificate("leaf", ONE_DAY)),
            readCertificate(authority.issueAdminCertificate("issuer", Duration.ofHours(1))),
            readCertificate(authority.issueAdminCertificate("unused", Duration.ofMinutes(-5)))
        };
        assertThat(Credential.computeExpiry(chain))
                .isEqualTo(chain[1].getNotAfter().toInstant());
    }

    private static NodeTls loadNodeTls(TlsFiles files) throws IOException {
        return new NodeTls(files, HOSTS.getFirst() + ":7400");
    }

    @Test
    void neverReplacesAnAuthorityWhoseKeyIsElsewhere() throws IOException {
        Files.delete(directory.resolve("ca.key"));
        String certificate = Files.readString(directory.resolve("ca.crt"));

        assertThatThrownBy(() -> CertificateAuthority.createAuthority(directory, ONE_DAY))
                .hasMessageContaining("ca.crt already exists");
        assertThat(directory.resolve("ca.crt")).hasContent(certificate);
    }

    @Test
    void usesTheCertificateOfItsKeyWhileItIsBeingReplaced() throws Exception {
        Path caFile = directory.resolve("ca.crt");
        CertificateAuthority.createAuthority(directory.resolve("new"), ONE_DAY);
        Files.copy(directory.resolve("new/ca.key"), directory.resolve("ca.key"), StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(() -> CertificateAuthority.loadAuthority(directory)).hasMessageContaining("No certificate");

        Files.write(caFile, Files.readAllBytes(directory.resolve("new/ca.crt")), StandardOpenOption.APPEND);
        X509Certificate[] authorities = PemFiles.readCertificates(caFile);
        CertificateAuthority loaded = CertificateAuthority.loadAuthority(directory);
        X509Certificate issued = readCertificate(loaded.issueAdminCertificate("admin", ONE_DAY));
        loaded.renewCertificate("ca", ONE_DAY.multipliedBy(2));

        issued.verify(authorities[1].getPublicKey());
        assertThat(issued.getIssuerX500Principal()).isEqualTo(authorities[1].getSubjectX500Principal());
        assertThat(PemFiles.readCertificates(caFile))
                .hasSize(2)
                .startsWith(authorities[0])
                .doesNotContain(authorities[1]);
    }

    private static X509Certificate readCertificate(TlsFiles files) throws IOException {
        return PemFiles.readCertificates(files.certificate())[0];
    }
}
