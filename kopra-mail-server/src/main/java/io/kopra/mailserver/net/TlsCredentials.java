package io.kopra.mailserver.net;

import io.grpc.util.AdvancedTlsX509KeyManager;
import io.kopra.client.config.PemFiles;
import io.kopra.mailstore.launch.MailServerOptions;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.logging.Logger;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;

/** The server's certificate and key. The key manager's own reload misses a renewal with the same key, and compares nothing. */
public final class TlsCredentials {
    private static final Logger LOGGER = Logger.getLogger(TlsCredentials.class.getName());

    private final MailServerOptions.Tls files;
    private final AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
    private String lastWarning = "";

    public TlsCredentials(MailServerOptions.Tls files) throws IOException {
        this.files = files;
        loadFiles();
    }

    /** Each handshake of the context uses the last valid files. */
    public SSLContext createContext() throws IOException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {keyManager}, null, null);
            return context;
        } catch (GeneralSecurityException exception) {
            throw new IOException(
                    "Cannot use the certificate " + files.certificateFile() + ": " + exception.getMessage(), exception);
        }
    }

    /** Keeps the previous pair if the files are invalid, as in the middle of a renewal. */
    public void reloadFiles() {
        try {
            loadFiles();
            lastWarning = "";
        } catch (IOException | RuntimeException exception) {
            String warning = "Keeping the previous certificate. " + exception.getMessage();
            if (!warning.equals(lastWarning)) {
                LOGGER.warning(warning);
                lastWarning = warning;
            }
        }
    }

    private void loadFiles() throws IOException {
        X509Certificate[] chain = PemFiles.readCertificates(files.certificateFile());
        PrivateKey key = PemFiles.readMatchingKey(files.keyFile(), chain[0], files.certificateFile());
        keyManager.updateIdentityCredentials(chain, key);
    }
}
