package io.kopra.server.security;

import com.google.common.collect.Iterables;
import com.google.common.net.InetAddresses;
import io.kopra.client.config.PemFiles;
import io.kopra.client.config.TlsFiles;
import io.kopra.server.security.Identity.Role;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's certificate authority, kept in one directory: {@code ca.crt} and {@code ca.key}, and {@code NAME.crt} and
 * {@code NAME.key} for each certificate that it issues. Keys are P-256, and no key file is ever overwritten.
 */
public final class CertificateAuthority {
    public static final Duration DEFAULT_AUTHORITY_VALIDITY = Duration.ofDays(3650);
    public static final Duration DEFAULT_VALIDITY = Duration.ofDays(365);

    /** The name under which {@link #renewCertificate} finds the authority's own certificate. */
    public static final String AUTHORITY_NAME = "ca";

    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
    private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
    private static final int SERIAL_NUMBER_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** A new certificate is valid at once on a host whose clock is behind by up to this. */
    private static final Duration BACKDATING = Duration.ofHours(1);

    private final Path directory;
    private final X500Principal issuer;
    private final KeyPair issuerKeys;

    private CertificateAuthority(Path directory, X500Principal issuer, KeyPair issuerKeys) {
        this.directory = directory;
        this.issuer = issuer;
        this.issuerKeys = issuerKeys;
    }

    /** Creates an authority in {@code directory}, which must not hold one. */
    public static CertificateAuthority createAuthority(Path directory, Duration validity) throws IOException {
        TlsFiles files = getTlsFiles(directory, AUTHORITY_NAME);
        if (!Files.notExists(files.certificate()) && Files.notExists(files.key())) {
            throw new IOException(
                    "%s already exists, and a new CA would invalidate what it has signed. Delete it if it is unused"
                            .formatted(files.certificate()));
        }
        X500Principal subject = new X500Principal("CN=Kopra CA " + Long.toHexString(RANDOM.nextLong()));
        CertificateAuthority authority = new CertificateAuthority(directory, subject, generateKeyPair());
        authority.createFiles(
                AUTHORITY_NAME,
                subject,
                authority.issuerKeys,
                validity,
                List.of(
                        Extension.create(Extension.basicConstraints, true, new BasicConstraints(0)),
                        Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))));
        return authority;
    }

    /** While a CA is being replaced, {@code ca.crt} has several certificates. This uses the one of {@code ca.key}. */
    public static CertificateAuthority loadAuthority(Path directory) throws IOException {
        TlsFiles files = getTlsFiles(directory, AUTHORITY_NAME);
        X509Certificate[] certificates = PemFiles.readCertificates(files.certificate());
        PrivateKey key = PemFiles.readPrivateKey(files.key());
        if (!key.getAlgorithm().equals("EC")) {
            throw new IOException(
                    "The authority in " + directory + " has an " + key.getAlgorithm() + " key, expected EC");
        }
        for (X509Certificate certificate : certificates) {
            KeyPair keys = new KeyPair(certificate.getPublicKey(), key);
            if (PemFiles.isMatchingPair(certificate, key)) {
                return new CertificateAuthority(directory, certificate.getSubjectX500Principal(), keys);
            }
        }
        throw new IOException("No certificate in %s belongs to the key %s".formatted(files.certificate(), files.key()));
    }

    /** Returns the paths that the certificate {@code name} has, or would have, in an authority's directory. */
    public static TlsFiles getTlsFiles(Path directory, String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException("Certificate name '" + name + "' does not match " + NAME_PATTERN);
        }
        return new TlsFiles(
                directory.resolve(AUTHORITY_NAME + ".crt"),
                directory.resolve(name + ".crt"),
                directory.resolve(name + ".key"));
    }

    /**
     * Issues a certificate for a node that is reached at {@code hosts}, which are DNS names or IP addresses. If {@code name} is a
     * node's certificate for other hosts, this replaces it and keeps its key.
     */
    public TlsFiles issueNodeCertificate(String name, List<String> hosts, Duration validity) throws IOException {
        if (hosts.isEmpty()) {
            throw new IllegalArgumentException("Node certificate " + name + " needs at least one host");
        }
        return issueCertificate(name, Identity.NODE, hosts, validity);
    }

    public TlsFiles issueAdminCertificate(String name, Duration validity) throws IOException {
        return issueCertificate(name, Identity.ADMIN, List.of(), validity);
    }

    /** Issues a certificate for the groups whose id matches {@code groupPrefix}, which may be empty. */
    public TlsFiles issueClientCertificate(String name, String groupPrefix, Duration validity) throws IOException {
        return issueCertificate(name, new Identity(Role.CLIENT, groupPrefix), List.of(), validity);
    }

    /**
     * Replaces the certificate {@code name} with one that has the same key, role and hosts, and expires after {@code
     * validity}. Certificates that were issued before a renewal of {@link #AUTHORITY_NAME} stay valid.
     */
    public TlsFiles renewCertificate(String name, Duration validity) throws IOException {
        return replaceCertificate(name, validity, null);
    }

    private TlsFiles replaceCertificate(String name, Duration validity, @Nullable Extension changedExtension)
            throws IOException {
        TlsFiles files = getTlsFiles(directory, name);
        List<X509Certificate> certificates = List.of(PemFiles.readCertificates(files.certificate()));
        int index = name.equals(AUTHORITY_NAME)
                ? Iterables.indexOf(certificates, other -> other.getPublicKey().equals(issuerKeys.getPublic()))
                : 0;
        X509Certificate certificate = certificates.get(index);
        try {
            certificate.verify(issuerKeys.getPublic());
            X509v3CertificateBuilder builder =
                    createBuilder(certificate.getSubjectX500Principal(), certificate.getPublicKey(), validity);
            var extensions = new JcaX509CertificateHolder(certificate).getExtensions();
            for (var extensionId : extensions.getExtensionOIDs()) {
                builder.addExtension(extensions.getExtension(extensionId));
            }
            if (changedExtension != null) {
                builder.replaceExtension(changedExtension);
            }
            List<byte[]> encodedCertificates = new ArrayList<>();
            for (X509Certificate other : certificates) {
                encodedCertificates.add(other.getEncoded());
            }
            encodedCertificates.set(index, signCertificate(builder));
            PemFiles.writeCertificates(files.certificate(), encodedCertificates);
            return files;
        } catch (GeneralSecurityException e) {
            throw new IOException("Certificate " + files.certificate() + " was not issued by " + issuer, e);
        }
    }

    private TlsFiles issueCertificate(String name, Identity identity, List<String> hosts, Duration validity)
            throws IOException {
        List<GeneralName> names = new ArrayList<>();
        names.add(new GeneralName(GeneralName.uniformResourceIdentifier, identity.formatUri()));
        for (String host : hosts) {
            names.add(new GeneralName(
                    InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host));
        }
        // Without serverAuth, the holder of a client or admin certificate cannot pose as a node.
        KeyPurposeId[] purposes = identity.role() == Role.NODE
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
        TlsFiles files = getTlsFiles(directory, name);
        Extension alternativeNames = Extension.create(
                Extension.subjectAlternativeName, false, new GeneralNames(names.toArray(GeneralName[]::new)));
        if (identity.role() == Role.NODE && hasSameRoleAndOtherHosts(files, names)) {
            return replaceCertificate(name, validity, alternativeNames);
        }
        createFiles(
                name,
                new X500Principal("CN=" + name),
                generateKeyPair(),
                validity,
                List.of(
                        Extension.create(Extension.basicConstraints, true, new BasicConstraints(false)),
                        Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature)),
                        Extension.create(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes)),
                        alternativeNames));
        return files;
    }

    /** {@code names} starts with the URI of the role. */
    private static boolean hasSameRoleAndOtherHosts(TlsFiles files, List<GeneralName> names) throws IOException {
        if (!Files.exists(files.key()) || !Files.exists(files.certificate())) {
            return false;
        }
        byte[] encodedNames = PemFiles.readCertificates(files.certificate())[0].getExtensionValue(
                Extension.subjectAlternativeName.getId());
        List<GeneralName> existingNames = encodedNames == null
                ? List.of()
                : List.of(GeneralNames.getInstance(JcaX509ExtensionUtils.parseExtensionValue(encodedNames))
                        .getNames());
        return existingNames.contains(names.getFirst()) && !existingNames.equals(names);
    }

    private void createFiles(
            String name, X500Principal subject, KeyPair keys, Duration validity, List<Extension> extensions)
            throws IOException {
        TlsFiles files = getTlsFiles(directory, name);
        // A key that cannot be examined counts as present.
        if (!Files.notExists(files.key())) {
            throw new IOException(
                    "Key file " + files.key() + " already exists; renew its certificate or use another name");
        }
        X509v3CertificateBuilder builder = createBuilder(subject, keys.getPublic(), validity);
        for (Extension extension : extensions) {
            builder.addExtension(extension);
        }
        try {
            JcaX509ExtensionUtils keyIds = new JcaX509ExtensionUtils();
            builder.addExtension(
                    Extension.subjectKeyIdentifier, false, keyIds.createSubjectKeyIdentifier(keys.getPublic()));
            builder.addExtension(
                    Extension.authorityKeyIdentifier,
                    false,
                    keyIds.createAuthorityKeyIdentifier(issuerKeys.getPublic()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("The JDK cannot compute a key identifier", e);
        }
        // The key is last, so an interrupted attempt can be repeated.
        PemFiles.writeCertificate(files.certificate(), signCertificate(builder));
        PemFiles.writePrivateKey(files.key(), keys.getPrivate());
    }

    private X509v3CertificateBuilder createBuilder(X500Principal subject, PublicKey key, Duration validity) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                issuer,
                new BigInteger(SERIAL_NUMBER_BITS, RANDOM),
                Date.from(now.minus(BACKDATING)),
                Date.from(now.plus(validity)),
                subject,
                key);
    }

    private byte[] signCertificate(X509v3CertificateBuilder builder) throws IOException {
        PrivateKey key = issuerKeys.getPrivate();
        try {
            return builder.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(key))
                    .getEncoded();
        } catch (OperatorCreationException e) {
            throw new IOException("Cannot sign with the authority in " + directory + ": " + e.getMessage(), e);
        }
    }

    private static KeyPair generateKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("The JDK cannot generate a P-256 key", e);
        }
    }
}
