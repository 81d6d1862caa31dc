package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.client.config.TlsFiles;
import io.kopra.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cert",
        description = "Create, renew and revoke certificates.",
        subcommands = {
            CertCommand.CreateCa.class,
            CertCommand.CreateNode.class,
            CertCommand.CreateAdmin.class,
            CertCommand.CreateClient.class,
            CertCommand.Renew.class,
            RevocationCommands.Revoke.class,
            RevocationCommands.Unrevoke.class,
            RevocationCommands.ListRevoked.class
        })
public final class CertCommand {
    abstract static class CertificateCommand implements KopraCommand {
        private static final int MAX_VALIDITY_DAYS = 36_500;

        @Option(
                names = "--directory",
                paramLabel = "DIR",
                required = true,
                description = "Holds the CA and what it issues.")
        Path directory = Path.of("");

        @Option(
                names = "--days",
                paramLabel = "N",
                description = "Validity. Default: 3650 for the CA, and otherwise 365.")
        @Nullable
        Integer validityDays;

        abstract TlsFiles writeCertificate() throws IOException;

        Duration getValidity(String name) {
            if (validityDays == null) {
                return name.equals(CertificateAuthority.AUTHORITY_NAME)
                        ? CertificateAuthority.DEFAULT_AUTHORITY_VALIDITY
                        : CertificateAuthority.DEFAULT_VALIDITY;
            }
            checkArgument(
                    validityDays >= 1 && validityDays <= MAX_VALIDITY_DAYS,
                    "--days must be from 1 to %s, but is %s",
                    MAX_VALIDITY_DAYS,
                    validityDays);
            return Duration.ofDays(validityDays);
        }

        @Override
        public final CommandResult runCommand(Terminal terminal) throws IOException {
            TlsFiles files = writeCertificate();
            return CommandResult.createSuccess(
                    Map.of(
                            "ca",
                            files.ca().toString(),
                            "certificate",
                            files.certificate().toString(),
                            "key",
                            files.key().toString()),
                    "Certificate: %s%nKey: %s".formatted(files.certificate(), files.key()));
        }
    }

    abstract static class NamedCertificateCommand extends CertificateCommand {
        @Parameters(index = "0", paramLabel = "NAME", description = "The files are NAME.crt and NAME.key.")
        String name = "";
    }

    @Command(name = "create-ca", description = "Create a cluster's certificate authority.")
    static final class CreateCa extends CertificateCommand {
        @Override
        TlsFiles writeCertificate() throws IOException {
            CertificateAuthority.createAuthority(directory, getValidity(CertificateAuthority.AUTHORITY_NAME));
            return CertificateAuthority.getTlsFiles(directory, CertificateAuthority.AUTHORITY_NAME);
        }
    }

    @Command(name = "create-node", description = "Issue a node's certificate, or change the hosts of an existing one.")
    static final class CreateNode extends NamedCertificateCommand {
        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "HOST",
                description = "Its DNS names and IP addresses.")
        List<String> hosts = List.of();

        @Override
        TlsFiles writeCertificate() throws IOException {
            return CertificateAuthority.loadAuthority(directory).issueNodeCertificate(name, hosts, getValidity(name));
        }
    }

    @Command(name = "create-admin", description = "Issue an operator's certificate.")
    static final class CreateAdmin extends NamedCertificateCommand {
        @Override
        TlsFiles writeCertificate() throws IOException {
            return CertificateAuthority.loadAuthority(directory).issueAdminCertificate(name, getValidity(name));
        }
    }

    @Command(name = "create-client", description = "Issue an application's certificate.")
    static final class CreateClient extends NamedCertificateCommand {
        @Option(
                names = "--group-prefix",
                paramLabel = "PREFIX",
                description =
                        "Allow only the group PREFIX and those under PREFIX/. A PREFIX that ends with punctuation,"
                                + " such as mail/ or app:, allows every id that starts with it. Default: all groups.")
        @Nullable
        String groupPrefix;

        @Override
        TlsFiles writeCertificate() throws IOException {
            // An unset shell variable must not grant access to all groups.
            checkArgument(!"".equals(groupPrefix), "--group-prefix is empty. Omit the option to allow all groups");
            return CertificateAuthority.loadAuthority(directory)
                    .issueClientCertificate(name, Strings.nullToEmpty(groupPrefix), getValidity(name));
        }
    }

    @Command(name = "renew", description = "Extend a certificate, or the CA if NAME is ca. The key stays.")
    static final class Renew extends NamedCertificateCommand {
        @Override
        TlsFiles writeCertificate() throws IOException {
            return CertificateAuthority.loadAuthority(directory).renewCertificate(name, getValidity(name));
        }
    }
}
