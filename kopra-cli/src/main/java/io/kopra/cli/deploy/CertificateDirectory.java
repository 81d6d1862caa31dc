package io.kopra.cli.deploy;

import io.kopra.client.config.TlsFiles;
import io.kopra.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A CA's directory that is filled on demand: each method issues its certificate only if it is missing. */
public record CertificateDirectory(Path directory, Duration validity) {
    public static final String ADMIN_NAME = "admin";

    public TlsFiles ensureAdminCertificate() throws IOException {
        return hasCertificate(ADMIN_NAME)
                ? getFiles(ADMIN_NAME)
                : ensureAuthority().issueAdminCertificate(ADMIN_NAME, validity);
    }

    public TlsFiles ensureNodeCertificate(String name, List<String> hosts) throws IOException {
        return hasCertificate(name) ? getFiles(name) : ensureAuthority().issueNodeCertificate(name, hosts, validity);
    }

    private CertificateAuthority ensureAuthority() throws IOException {
        // Without its key, loading a CA fails with the key's path.
        return !Files.notExists(getFiles(CertificateAuthority.AUTHORITY_NAME).certificate())
                ? CertificateAuthority.loadAuthority(directory)
                : CertificateAuthority.createAuthority(directory, CertificateAuthority.DEFAULT_AUTHORITY_VALIDITY);
    }

    private TlsFiles getFiles(String name) {
        return CertificateAuthority.getTlsFiles(directory, name);
    }

    /** A file that cannot be examined counts as present, so that it is not replaced. */
    private boolean hasCertificate(String name) {
        return !Files.notExists(getFiles(name).key());
    }
}
