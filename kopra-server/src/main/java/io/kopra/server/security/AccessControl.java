package io.kopra.server.security;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.kopra.server.security.Identity.Role;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Reads each connection's {@link Identity} once, and checks it for each call. */
public final class AccessControl extends ServerTransportFilter {
    /** Exactly one of the two is present on a connection. */
    private static final Attributes.Key<Credential> CREDENTIAL = Attributes.Key.create("kopra-credential");

    private static final Attributes.Key<Status> REFUSAL = Attributes.Key.create("kopra-refusal");

    private record Credential(Identity identity, long expiryMillis) {}

    private final boolean isInsecure;

    /** If {@code isInsecure}, every caller has every permission. */
    public AccessControl(boolean isInsecure) {
        this.isInsecure = isInsecure;
    }

    @Override
    public Attributes transportReady(Attributes attributes) {
        Attributes.Builder builder = attributes.toBuilder();
        if (isInsecure) {
            return builder.set(CREDENTIAL, new Credential(Identity.NODE, Long.MAX_VALUE))
                    .build();
        }
        try {
            SSLSession session = Objects.requireNonNull(attributes.get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
            X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
            long expiryMillis = certificate.getNotAfter().toInstant().toEpochMilli();
            builder.set(CREDENTIAL, new Credential(Identity.readFromCertificate(certificate), expiryMillis));
        } catch (SSLPeerUnverifiedException | CertificateParsingException | IllegalArgumentException e) {
            builder.set(REFUSAL, Status.UNAUTHENTICATED.withDescription(e.getMessage()));
        }
        return builder.build();
    }

    /** Returns {@code service}, refusing callers that lack {@code role}. */
    public static ServerServiceDefinition requireRole(Role role, ServerServiceDefinition service) {
        return ServerInterceptors.intercept(service, new RoleInterceptor(role));
    }

    /** Returns the identity of a call that {@link #requireRole} has let through. */
    public static Identity getIdentity(ServerCall<?, ?> call) {
        return getCredential(call.getAttributes()).identity();
    }

    /** Returns a refusal if the caller's certificate has expired since the handshake. Streams call this for each message. */
    public static @Nullable Status checkExpiry(Attributes attributes) {
        long expiryMillis = getCredential(attributes).expiryMillis();
        return System.currentTimeMillis() <= expiryMillis
                ? null
                : Status.UNAUTHENTICATED.withDescription(
                        "The connection's certificate expired at " + Instant.ofEpochMilli(expiryMillis));
    }

    /** Returns a refusal of {@code operationName} unless the connection's certificate is valid and has {@code role}. */
    public static @Nullable Status checkRole(Attributes attributes, Role role, String operationName) {
        Status refusal = attributes.get(REFUSAL);
        if (refusal != null) {
            return refusal;
        }
        Identity identity = getCredential(attributes).identity();
        if (!identity.hasRole(role)) {
            return Status.PERMISSION_DENIED.withDescription("%s requires role %s, and the certificate has role %s"
                    .formatted(operationName, role, identity.role()));
        }
        return checkExpiry(attributes);
    }

    private static Credential getCredential(Attributes attributes) {
        return Objects.requireNonNull(attributes.get(CREDENTIAL));
    }

    private record RoleInterceptor(Role requiredRole) implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            Status refusal = checkRole(
                    call.getAttributes(),
                    requiredRole,
                    call.getMethodDescriptor().getFullMethodName());
            if (refusal != null) {
                call.close(refusal, new Metadata());
                return new ServerCall.Listener<>() {};
            }
            return next.startCall(call, headers);
        }
    }
}
