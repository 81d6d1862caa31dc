package io.kopra.client.config;

import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The PEM files of mutual TLS: the cluster's CA certificate, and this process's certificate and PKCS #8 key. */
public record TlsFiles(Path ca, Path certificate, Path key) {
    /** Parses the keys {@code tls} and {@code insecure} of {@code root}. Returns null for {@code insecure: true}. */
    public static @Nullable TlsFiles parseSecurity(YamlNode root) {
        boolean isInsecure = root.findChild("insecure").map(YamlNode::asBoolean).orElse(false);
        Optional<YamlNode> tls = root.findChild("tls");
        if (tls.isPresent() == isInsecure) {
            throw tls.orElse(root).createException("expected exactly one of 'tls' and 'insecure: true'");
        }
        return tls.map(TlsFiles::parseFiles).orElse(null);
    }

    /** Returns the entries that {@link #parseSecurity} reads, for a configuration at {@code file}. */
    public static Map<String, Object> formatSecurity(Path file, @Nullable TlsFiles tls) {
        if (tls == null) {
            return Map.of("insecure", true);
        }
        Map<String, String> paths = new LinkedHashMap<>();
        paths.put("ca", YamlNode.formatPath(file, tls.ca));
        paths.put("certificate", YamlNode.formatPath(file, tls.certificate));
        paths.put("key", YamlNode.formatPath(file, tls.key));
        return Map.of("tls", paths);
    }

    /** Reads the files. The context verifies a node's certificate against the host of the node's address. */
    public SslContext createClientContext() {
        try {
            X509Certificate[] chain = PemFiles.readCertificates(certificate);
            // Given the files, Netty would initialize Bouncy Castle if it is on the class path, which takes 0.5 s.
            return GrpcSslContexts.forClient()
                    .trustManager(PemFiles.readCertificates(ca))
                    .keyManager(readMatchingKey(chain[0]), chain)
                    .build();
        } catch (IOException | IllegalArgumentException exception) {
            throw new ConfigException("Cannot load the TLS files: " + exception.getMessage(), exception);
        }
    }

    /** Throws unless the key belongs to {@code leaf}. BoringSSL would compare them only in each handshake. */
    public PrivateKey readMatchingKey(X509Certificate leaf) throws IOException {
        return PemFiles.readMatchingKey(key, leaf, certificate);
    }

    private static TlsFiles parseFiles(YamlNode tls) {
        tls.checkKeys("ca", "certificate", "key");
        return new TlsFiles(
                parseReadableFile(tls.getChild("ca")),
                parseReadableFile(tls.getChild("certificate")),
                parseReadableFile(tls.getChild("key")));
    }

    private static Path parseReadableFile(YamlNode node) {
        Path path = node.asPath();
        if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
            throw node.createException(path + " is not a readable file");
        }
        return path;
    }
}
