package io.kopra.client.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;

/** Reads and writes certificates and PKCS #8 keys. Every exception names the file. */
public final class PemFiles {
    private static final int LINE_LENGTH = 64;

    private PemFiles() {}

    /** Returns what identifies a certificate and its renewals in a revocation. */
    public static String hashPublicKey(Certificate certificate) {
        return Hashing.sha256()
                .hashBytes(certificate.getPublicKey().getEncoded())
                .toString();
    }

    /** Returns at least one certificate. */
    public static X509Certificate[] readCertificates(Path file) throws IOException {
        try (InputStream input = openFile(file, "Certificate")) {
            X509Certificate[] certificates = CertificateUtils.getX509Certificates(input);
            if (certificates.length == 0) {
                throw new IOException("Certificate file " + file + " is empty");
            }
            return certificates;
        } catch (GeneralSecurityException e) {
            throw new IOException("Certificate file " + file + " is not a PEM certificate: " + e.getMessage(), e);
        }
    }

    public static PrivateKey readPrivateKey(Path file) throws IOException {
        try (InputStream input = openFile(file, "Key")) {
            return CertificateUtils.getPrivateKey(input);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(
                    "Key file " + file + " is not an unencrypted PKCS #8 key of type RSA or EC: " + e.getMessage(), e);
        }
    }

    /** Throws unless the key belongs to {@code leaf}, which is from {@code certificateFile}. */
    public static PrivateKey readMatchingKey(Path keyFile, X509Certificate leaf, Path certificateFile)
            throws IOException {
        PrivateKey key = readPrivateKey(keyFile);
        if (!isMatchingPair(leaf, key)) {
            throw new IOException("Certificate %s does not match the key in %s".formatted(certificateFile, keyFile));
        }
        return key;
    }

    public static boolean isMatchingPair(X509Certificate certificate, PrivateKey key) {
        try {
            Signature signature =
                    Signature.getInstance(key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
            signature.initSign(key);
            byte[] signatureBytes = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(signatureBytes);
        } catch (GeneralSecurityException e) {
            // The certificate has a key of another type.
            return false;
        }
    }

    public static void writeCertificate(Path file, byte[] encodedCertificate) throws IOException {
        writeCertificates(file, List.of(encodedCertificate));
    }

    public static void writeCertificates(Path file, List<byte[]> encodedCertificates) throws IOException {
        writeAtomically(file, "CERTIFICATE", encodedCertificates, "rw-r--r--");
    }

    public static void writePrivateKey(Path file, PrivateKey key) throws IOException {
        writeAtomically(file, "PRIVATE KEY", List.of(key.getEncoded()), "rw-------");
    }

    private static InputStream openFile(Path file, String description) throws IOException {
        try {
            return Files.newInputStream(file);
        } catch (NoSuchFileException e) {
            throw new IOException(description + " file " + file + " does not exist", e);
        }
    }

    /** A node that reloads the file never sees a part of it, and a key is never readable by others. */
    private static void writeAtomically(Path file, String label, List<byte[]> contents, String permissions)
            throws IOException {
        StringBuilder pem = new StringBuilder();
        for (byte[] content : contents) {
            String base64 =
                    Base64.getMimeEncoder(LINE_LENGTH, new byte[] {'\n'}).encodeToString(content);
            pem.append("-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n");
        }
        Path directory = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
        Path temporaryFile = Files.createTempFile(
                directory,
                file.getFileName().toString(),
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        Files.writeString(temporaryFile, pem, US_ASCII, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
