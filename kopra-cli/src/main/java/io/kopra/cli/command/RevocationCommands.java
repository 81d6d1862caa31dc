package io.kopra.cli.command;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.AdminViews;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.cli.admin.RevocationBarrier;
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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of {@code kopra cert} that act on a running cluster. */
final class RevocationCommands {
    private record KeyRow(String keyHash, String subject, String revokedAt) {}

    private record KeyList(List<KeyRow> revokedKeys) {}

    private static final String NODE_KEY_WARNING =
            "A node's key can act as an admin's, so its revocation also stops every admin's timers and messages from before"
                    + " cluster version 3. See `kopra timer resume` and `kopra dead-letter replay`";

    private RevocationCommands() {}

    /** Prints the revoked keys that result. */
    abstract static class RevocationCommand implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        abstract ShardMap computeMap(MembershipAdmin admin, View view, Terminal terminal)
                throws IOException, InterruptedException, CertificateParsingException;

        @Override
        public final CommandResult runCommand(Terminal terminal) throws Exception {
            try (AdminClient client = connection.openAdminClient()) {
                MembershipAdmin admin = new MembershipAdmin(client, connection.getTimeout());
                ShardMap shardMap = computeMap(admin, AdminViews.fetchView(admin), terminal);
                if (!(this instanceof ListRevoked)) {
                    RevocationBarrier.awaitEnforcement(client, shardMap, connection.getTimeout());
                }
                List<KeyRow> rows = shardMap.getRevokedKeysList().stream()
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
        @Parameters(index = "0", paramLabel = "FILE", description = "One or more certificates, such as certs/app.crt.")
        Path file = Path.of("");

        @Option(names = "--force", description = "Also revoke a node's certificate, or the one that this command uses.")
        boolean isForced;

        @Override
        ShardMap computeMap(MembershipAdmin admin, View view, Terminal terminal)
                throws IOException, InterruptedException, CertificateParsingException {
            TlsFiles ownFiles = connection.loadConfig().tls();
            if (ownFiles == null) {
                throw createRefusal("The cluster is insecure, and checks no certificate");
            }
            List<RevokedKey> keys = new ArrayList<>();
            for (X509Certificate certificate : PemFiles.readCertificates(file)) {
                // A chain also has the certificates of its issuers.
                if (certificate.getBasicConstraints() < 0) {
                    keys.add(createRevokedKey(certificate, ownFiles, terminal));
                }
            }
            if (keys.isEmpty()) {
                throw createRefusal(file + " is a CA's certificate; remove it from each ca.crt instead");
            }
            // The command's own key is last, because no change is accepted after its revocation.
            String ownKeyHash = hashOwnKey(ownFiles);
            keys.sort(Comparator.comparing(key -> key.getKeyHash().equals(ownKeyHash)));
            ShardMap shardMap = view.requireOneBranch().shardMap();
            for (RevokedKey key : keys) {
                shardMap =
                        admin.submitChange(view, MembershipChange.newBuilder().setRevokeKey(key));
            }
            return shardMap;
        }

        static String hashOwnKey(TlsFiles ownFiles) throws IOException {
            return Credential.hashPublicKey(PemFiles.readCertificates(ownFiles.certificate())[0]);
        }

        private RevokedKey createRevokedKey(X509Certificate certificate, TlsFiles ownFiles, Terminal terminal)
                throws IOException, CertificateParsingException {
            String keyHash = Credential.hashPublicKey(certificate);
            if (!isForced && keyHash.equals(hashOwnKey(ownFiles))) {
                throw createRefusal(
                        "This command uses the key of " + file + ". Use another admin certificate, or pass --force");
            }
            RevokedKey.Builder key = RevokedKey.newBuilder();
            Identity identity = null;
            try {
                identity = Identity.readFromCertificate(certificate);
                key.setGroupPrefix(identity.groupPrefix()).setIsPrivileged(identity.hasRole(Identity.Role.ADMIN));
            } catch (CertificateParsingException exception) {
                // A certificate without a role has no permissions, but another certificate may have its key.
                if (!isForced) {
                    throw exception;
                }
            }
            if (Identity.NODE.equals(identity)) {
                if (!isForced) {
                    throw createRefusal(file
                            + " is a node's certificate. Give that node a new key or decommission it, and then pass --force. "
                            + NODE_KEY_WARNING);
                }
                terminal.printProgress(NODE_KEY_WARNING);
            }
            return key.setKeyHash(keyHash)
                    .setSubject(certificate.getSubjectX500Principal().getName())
                    .setRevokedMillis(System.currentTimeMillis())
                    .build();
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
        ShardMap computeMap(MembershipAdmin admin, View view, Terminal terminal) throws InterruptedException {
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
        ShardMap computeMap(MembershipAdmin admin, View view, Terminal terminal) {
            return view.shardMap();
        }
    }
}
