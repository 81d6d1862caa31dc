package io.kopra.cli.command;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.AdminViews;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import io.kopra.client.config.PemFiles;
import io.kopra.client.config.TlsFiles;
import io.kopra.server.security.Credential;
import io.kopra.server.security.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of {@code kopra cert} that act on a running cluster. */
final class RevocationCommands {
    private record KeyRow(String keyHash, String subject, String revokedAt) {}

    private record KeyList(List<KeyRow> revokedKeys) {}

    private RevocationCommands() {}

    /** Prints the revoked keys that result. */
    abstract static class RevocationCommand implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        abstract ShardMap computeMap(MembershipAdmin admin, View view)
                throws IOException, InterruptedException, CertificateParsingException;

        @Override
        public final CommandResult runCommand(Terminal terminal) throws Exception {
            try (AdminClient client = connection.openAdminClient()) {
                MembershipAdmin admin = new MembershipAdmin(client, connection.getTimeout());
                List<KeyRow> rows = computeMap(admin, AdminViews.fetchView(admin)).getRevokedKeysList().stream()
                        .map(key -> new KeyRow(
                                key.getKeyHash(),
                                key.getSubject(),
                                Instant.ofEpochMilli(key.getRevokedMillis()).toString()))
                        .toList();
                return CommandResult.createSuccess(
                        new KeyList(rows),
                        Text.formatTable(
                                List.of("KEY HASH", "SUBJECT", "REVOKED"),
                                rows.stream()
                                        .map(row -> List.of(row.keyHash(), row.subject(), row.revokedAt()))
                                        .toList()));
            }
        }
    }

    @Command(name = "revoke", description = "End the access of a certificate, and of every other with its key.")
    static final class Revoke extends RevocationCommand {
        @Parameters(index = "0", paramLabel = "FILE", description = "The certificate, such as certs/app.crt.")
        Path file = Path.of("");

        @Option(names = "--force", description = "Also revoke a node's certificate, or the one that this command uses.")
        boolean isForced;

        @Override
        ShardMap computeMap(MembershipAdmin admin, View view)
                throws IOException, InterruptedException, CertificateParsingException {
            X509Certificate certificate = PemFiles.readCertificates(file)[0];
            String keyHash = Credential.hashPublicKey(certificate);
            TlsFiles ownFiles = connection.loadConfig().tls();
            if (ownFiles == null) {
                throw createRefusal("The cluster is insecure, and checks no certificate");
            }
            if (certificate.getBasicConstraints() >= 0) {
                throw createRefusal(file + " is a CA's certificate; remove it from each ca.crt instead");
            }
            if (!isForced
                    && keyHash.equals(Credential.hashPublicKey(PemFiles.readCertificates(ownFiles.certificate())[0]))) {
                throw createRefusal(
                        "This command uses the key of " + file + ". Use another admin certificate, or pass --force");
            }
            if (!isForced && Identity.readFromCertificate(certificate).hasRole(Identity.Role.NODE)) {
                throw createRefusal(
                        file
                                + " is a node's certificate. Give that node a new key or decommission it, and then pass --force");
            }
            RevokedKey.Builder key = RevokedKey.newBuilder()
                    .setKeyHash(keyHash)
                    .setSubject(certificate.getSubjectX500Principal().getName())
                    .setRevokedMillis(System.currentTimeMillis());
            return admin.submitChange(
                    view.requireOneBranch(), MembershipChange.newBuilder().setRevokeKey(key));
        }

        private static CommandException createRefusal(String message) {
            return new CommandException(ErrorCode.INVALID_REQUEST.name(), message);
        }
    }

    @Command(name = "unrevoke", description = "Remove a key from the revoked ones.")
    static final class Unrevoke extends RevocationCommand {
        @Parameters(index = "0", paramLabel = "KEY_HASH", description = "From `kopra cert list-revoked`.")
        String keyHash = "";

        @Override
        ShardMap computeMap(MembershipAdmin admin, View view) throws InterruptedException {
            if (view.shardMap().getRevokedKeysList().stream()
                    .noneMatch(key -> key.getKeyHash().equals(keyHash))) {
                throw new CommandException("NOT_FOUND", "No revoked key has the hash " + keyHash);
            }
            return admin.submitChange(
                    view.requireOneBranch(), MembershipChange.newBuilder().setUnrevokeKey(keyHash));
        }
    }

    @Command(name = "list-revoked", description = "Show the revoked keys.")
    static final class ListRevoked extends RevocationCommand {
        @Override
        ShardMap computeMap(MembershipAdmin admin, View view) {
            return view.shardMap();
        }
    }
}
