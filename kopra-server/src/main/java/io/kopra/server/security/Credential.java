package io.kopra.server.security;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import io.grpc.Status;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.client.config.PemFiles;
import io.kopra.core.model.KeyIds;
import io.kopra.server.security.Identity.Role;
import java.security.cert.Certificate;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** What the certificate at the other end of a connection allows, and until when. */
public final class Credential {
    /** For a node without TLS, where every caller has every permission. */
    public static final Credential INSECURE = new Credential(Identity.NODE, 0, Long.MAX_VALUE, null, null);

    public static final String REVOKED_DESCRIPTION = "The connection's certificate is revoked";

    private static final Duration MAX_HANDSHAKE_DURATION = Duration.ofSeconds(20);

    /** Exactly one of the two is null. */
    private final @Nullable Identity identity;

    private final @Nullable String invalidReason;
    private final long certificateId;
    private final long expiryMillis;
    private final String keyHash;
    private final long keyId;
    private final String description;
    private volatile boolean isRevoked;

    private Credential(
            @Nullable Identity identity,
            long certificateId,
            long expiryMillis,
            @Nullable String invalidReason,
            @Nullable X509Certificate certificate) {
        keyHash = certificate == null ? "" : hashPublicKey(certificate);
        keyId = certificate == null ? 0 : KeyIds.parseKeyId(keyHash);
        description = certificate == null
                ? "subject=none"
                : "subject=%s, serial=%x, keyHash=%s"
                        .formatted(
                                certificate.getSubjectX500Principal().getName(),
                                certificate.getSerialNumber(),
                                keyHash);
        this.identity = identity;
        this.certificateId = certificateId;
        this.expiryMillis = expiryMillis;
        this.invalidReason = invalidReason;
    }

    /** Reads the certificate of a finished handshake. One that names no valid role fails every {@link #checkRole}. */
    public static Credential readFromSession(SSLSession session) {
        try {
            X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
            return new Credential(
                    Identity.readFromCertificate(certificate),
                    Hashing.sha256().hashBytes(certificate.getSignature()).asLong(),
                    computeExpiry(session.getPeerCertificates()).toEpochMilli(),
                    null,
                    certificate);
        } catch (SSLPeerUnverifiedException | CertificateParsingException | IllegalArgumentException e) {
            return new Credential(null, 0, 0, String.valueOf(e.getMessage()), null);
        }
    }

    /** Returns when a verified chain expires. An issuer that expired before the handshake was not on the verified path, so it is ignored. */
    static Instant computeExpiry(Certificate[] chain) {
        List<Instant> expiries = Stream.of(chain)
                .map(certificate ->
                        ((X509Certificate) certificate).getNotAfter().toInstant())
                .toList();
        Instant handshakeStart = Instant.now().minus(MAX_HANDSHAKE_DURATION);
        return expiries.stream().filter(handshakeStart::isBefore).reduce(expiries.getFirst(), Comparators::min);
    }

    /** Requires that {@link #checkRole} has succeeded. */
    public Identity getIdentity() {
        return Objects.requireNonNull(identity);
    }

    /** Returns a number that is the same for each connection with this certificate, or 0 if there is none. */
    public long getCertificateId() {
        return certificateId;
    }

    /** Returns the same number for each certificate with this key, or 0 if there is none. */
    public long getKeyId() {
        return keyId;
    }

    /** Returns what identifies a certificate and its renewals in a revocation. */
    public static String hashPublicKey(X509Certificate certificate) {
        return PemFiles.hashPublicKey(certificate);
    }

    /** Returns whether {@code revokedKeyHashes} has this key, in which case every later {@link #checkRole} fails. */
    public boolean applyRevocations(Set<String> revokedKeyHashes) {
        if (revokedKeyHashes.contains(keyHash)) {
            isRevoked = true;
        }
        return isRevoked;
    }

    public boolean isRevoked() {
        return isRevoked;
    }

    public String describeCertificate() {
        return description;
    }

    public long getExpiryMillis() {
        return expiryMillis;
    }

    /**
     * Returns a refusal of {@code operationName} unless the certificate has {@code role} and is neither expired nor revoked. Streams call
     * this for each message.
     */
    public @Nullable Status checkRole(Role role, String operationName) {
        if (identity == null) {
            return Status.UNAUTHENTICATED.withDescription(invalidReason);
        }
        if (isRevoked) {
            return Status.PERMISSION_DENIED.withDescription(REVOKED_DESCRIPTION);
        }
        if (!identity.hasRole(role)) {
            return Status.PERMISSION_DENIED.withDescription("%s requires role %s, and the certificate has role %s"
                    .formatted(operationName, role, identity.role()));
        }
        return System.currentTimeMillis() <= expiryMillis
                ? null
                : Status.UNAUTHENTICATED.withDescription(
                        "The connection's certificate expired at " + Instant.ofEpochMilli(expiryMillis));
    }

    /** Like {@link #checkRole}, but throws {@link KopraException}. */
    public void requireRole(Role role, String operationName) {
        Status refusal = checkRole(role, operationName);
        if (refusal != null) {
            throw new KopraException(ErrorCode.PERMISSION_DENIED, String.valueOf(refusal.getDescription()));
        }
    }
}
