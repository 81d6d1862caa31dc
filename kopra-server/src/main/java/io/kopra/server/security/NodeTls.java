package io.kopra.server.security;

import io.grpc.netty.GrpcSslContexts;
import io.kopra.client.config.Addresses;
import io.kopra.client.config.PemFiles;
import io.kopra.client.config.TlsFiles;
import io.kopra.client.transport.FramedStream;
import io.kopra.client.transport.StreamDialer;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** A node's TLS 1.3 contexts. New connections use the files as {@link #reloadFiles} last found them valid. */
public final class NodeTls {
    private static final Logger LOGGER = Logger.getLogger(NodeTls.class.getName());

    /** The contexts of one version of the files. */
    public record Contexts(SslContext server, SslContext client, Instant certificateExpiry) {}

    private final TlsFiles files;
    private final String address;
    private volatile @Nullable Contexts contexts;
    private List<X509Certificate> loadedCertificates = List.of();
    private @Nullable String lastReloadError;
    private volatile Instant expiry = Instant.EPOCH;
    private volatile String keyHash = "";

    /** Throws if a file is missing or the certificate is not a valid node certificate of the authority for {@code address}. */
    public NodeTls(TlsFiles files, String address) throws IOException {
        this.files = files;
        this.address = address;
        loadFilesIfChanged();
    }

    public SslContext getServerContext() {
        return getContexts().server();
    }

    public Contexts getContexts() {
        return Objects.requireNonNull(contexts);
    }

    /** Returns when the first of the node's and the authorities' certificates expires. */
    public Instant getExpiry() {
        return expiry;
    }

    /** Returns the {@link Credential#hashPublicKey} of the node's certificate. */
    public String getKeyHash() {
        return keyHash;
    }

    /** Adopts changed files. Invalid ones, as in the middle of a replacement, leave the previous ones in use. */
    public synchronized void reloadFiles() {
        try {
            if (loadFilesIfChanged()) {
                LOGGER.info("Reloaded the certificates, of which the first expires at " + expiry);
            }
            lastReloadError = null;
        } catch (IOException e) {
            if (!Objects.equals(e.getMessage(), lastReloadError)) {
                lastReloadError = e.getMessage();
                LOGGER.warning("Keeping the previous certificates: " + lastReloadError);
            }
        }
    }

    private boolean loadFilesIfChanged() throws IOException {
        X509Certificate[] authorities = PemFiles.readCertificates(files.ca());
        X509Certificate[] chain = PemFiles.readCertificates(files.certificate());
        List<X509Certificate> certificates =
                Stream.concat(Stream.of(authorities), Stream.of(chain)).toList();
        if (certificates.equals(loadedCertificates)) {
            return false;
        }
        PrivateKey key = files.readMatchingKey(chain[0]);
        try {
            verifyCertificate(authorities, chain);
            Contexts candidate = new Contexts(
                    buildContext(SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.REQUIRE), authorities),
                    buildContext(SslContextBuilder.forClient().keyManager(key, chain), authorities),
                    Credential.computeExpiry(chain));
            verifyHandshake(candidate);
            contexts = candidate;
        } catch (GeneralSecurityException e) {
            throw new IOException("Certificate " + files.certificate() + " is unusable: " + e.getMessage(), e);
        }
        loadedCertificates = certificates;
        keyHash = Credential.hashPublicKey(chain[0]);
        expiry = certificates.stream()
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Instant::compareTo)
                .orElseThrow();
        return true;
    }

    private void verifyCertificate(X509Certificate[] authorities, X509Certificate[] chain)
            throws GeneralSecurityException, IOException {
        Identity identity = Identity.readFromCertificate(chain[0]);
        if (identity.role() != Identity.Role.NODE) {
            throw new CertificateException("it has role " + identity.role() + ", expected NODE");
        }
        Instant notAfter = chain[0].getNotAfter().toInstant();
        if (notAfter.isBefore(Instant.now())) {
            throw new CertificateException("it expired at " + notAfter);
        }
        verifyChain(authorities, chain);
    }

    /** Runs a peer's handshake with this node in memory, which checks the host name and the key usages. */
    private void verifyHandshake(Contexts candidate) throws CertificateException {
        SslHandler clientTls = StreamDialer.createTlsHandler(
                candidate.client(), PooledByteBufAllocator.DEFAULT, Addresses.parseAddress(address));
        SslHandler serverTls = candidate.server().newHandler(PooledByteBufAllocator.DEFAULT);
        clientTls.setHandshakeTimeoutMillis(0);
        serverTls.setHandshakeTimeoutMillis(0);
        EmbeddedChannel client = new EmbeddedChannel(clientTls);
        EmbeddedChannel server = new EmbeddedChannel(serverTls);
        try {
            while (!client.outboundMessages().isEmpty()) {
                transferRecords(client, server);
                transferRecords(server, client);
            }
            clientTls.handshakeFuture().get(0, TimeUnit.SECONDS);
        } catch (Exception e) {
            throw new CertificateException(
                    "it cannot serve the address %s: %s".formatted(address, FramedStream.describeFailure(e)), e);
        } finally {
            for (EmbeddedChannel channel : List.of(client, server)) {
                var _ = channel.close();
                channel.releaseOutbound();
            }
        }
    }

    private static void transferRecords(EmbeddedChannel sender, EmbeddedChannel receiver) {
        for (Object buffer; (buffer = sender.readOutbound()) != null; ) {
            receiver.writeInbound(buffer);
        }
    }

    private void verifyChain(X509Certificate[] authorities, X509Certificate[] chain)
            throws GeneralSecurityException, IOException {
        KeyStore anchors = KeyStore.getInstance("JKS");
        anchors.load(null, null);
        for (int index = 0; index < authorities.length; index++) {
            anchors.setCertificateEntry("authority-" + index, authorities[index]);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(anchors);
        try {
            ((X509TrustManager) factory.getTrustManagers()[0]).checkClientTrusted(chain, "UNKNOWN");
        } catch (CertificateException e) {
            throw new CertificateException(files.ca() + " does not verify it: " + e.getMessage(), e);
        }
    }

    private static SslContext buildContext(SslContextBuilder builder, X509Certificate[] authorities)
            throws SSLException {
        return GrpcSslContexts.configure(builder, SslProvider.OPENSSL)
                .trustManager(authorities)
                .protocols("TLSv1.3")
                .build();
    }
}
