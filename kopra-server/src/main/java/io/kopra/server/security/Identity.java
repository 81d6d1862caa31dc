package io.kopra.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;

/**
 * What the holder of a certificate may do. A certificate states it in exactly one subject alternative name of type URI:
 * {@code kopra://node}, {@code kopra://admin}, {@code kopra://client} or {@code kopra://client/PREFIX}.
 *
 * @param groupPrefix the holder may use only groups whose id matches this up to a separator; empty unless the role is CLIENT
 */
public record Identity(Role role, String groupPrefix) {
    /** Each role has the permissions of the roles before it. */
    public enum Role {
        CLIENT,
        ADMIN,
        NODE
    }

    public static final Identity NODE = new Identity(Role.NODE, "");
    public static final Identity ADMIN = new Identity(Role.ADMIN, "");

    private static final String SCHEME = "kopra://";
    private static final String NODE_URI = SCHEME + "node";
    private static final String ADMIN_URI = SCHEME + "admin";
    private static final String CLIENT_URI = SCHEME + "client";
    private static final Integer URI_NAME_TYPE = 6;

    public boolean hasRole(Role requiredRole) {
        return role.compareTo(requiredRole) >= 0;
    }

    /** Reads the identity from a certificate that the TLS handshake has verified. */
    public static Identity readFromCertificate(X509Certificate certificate) throws CertificateParsingException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        List<String> uris = names == null
                ? List.of()
                : names.stream()
                        .filter(name -> URI_NAME_TYPE.equals(name.get(0)))
                        .map(name -> String.valueOf(name.get(1)))
                        .filter(uri -> uri.startsWith(SCHEME))
                        .toList();
        if (uris.size() != 1) {
            throw new CertificateParsingException(
                    "Certificate %s has %d subject alternative names with scheme %s, expected 1"
                            .formatted(certificate.getSubjectX500Principal(), uris.size(), SCHEME));
        }
        return parseUri(uris.getFirst());
    }

    String formatUri() {
        return switch (role) {
            case NODE -> NODE_URI;
            case ADMIN -> ADMIN_URI;
            case CLIENT ->
                groupPrefix.isEmpty() ? CLIENT_URI : CLIENT_URI + "/" + URLEncoder.encode(groupPrefix, UTF_8);
        };
    }

    private static Identity parseUri(String uri) throws CertificateParsingException {
        if (uri.startsWith(CLIENT_URI + "/")) {
            return new Identity(Role.CLIENT, URLDecoder.decode(uri.substring(CLIENT_URI.length() + 1), UTF_8));
        }
        return switch (uri) {
            case NODE_URI -> NODE;
            case ADMIN_URI -> ADMIN;
            case CLIENT_URI -> new Identity(Role.CLIENT, "");
            default -> throw new CertificateParsingException("Certificate names an unknown role: " + uri);
        };
    }
}
