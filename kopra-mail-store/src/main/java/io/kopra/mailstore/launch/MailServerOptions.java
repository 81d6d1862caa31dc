package io.kopra.mailstore.launch;

import com.google.common.base.Preconditions;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a mail server. A port of 0 means a free port.
 *
 * @param imapsAddress where IMAP listens with implicit TLS; requires {@code tls}
 * @param tls required for an address that is not a loopback address
 */
public record MailServerOptions(
        Path usersFile,
        InetSocketAddress imapAddress,
        @Nullable InetSocketAddress imapsAddress,
        InetSocketAddress lmtpAddress,
        @Nullable Tls tls,
        Storage storage) {
    public MailServerOptions {
        if (tls == null) {
            Preconditions.checkArgument(imapsAddress == null, "--imaps-port requires --tls-certificate and --tls-key");
            for (InetSocketAddress address : List.of(imapAddress, lmtpAddress)) {
                Preconditions.checkArgument(
                        address.getAddress().isLoopbackAddress(),
                        "%s is not a loopback address, so TLS is required: pass --tls-certificate and --tls-key",
                        address.getHostString());
            }
        }
    }

    /** A PEM certificate chain, and its unencrypted PKCS #8 key. */
    public record Tls(Path certificateFile, Path keyFile) {}

    /**
     * How accounts are stored.
     *
     * @param groupPrefix an account's group id is this prefix and its address
     * @param quotaBytes of each account; 0 means no limit
     * @param timeout of each read and commit
     * @param site of the client, which becomes the home of a new account
     */
    public record Storage(String groupPrefix, long quotaBytes, Duration timeout, String site) {
        public static final String DEFAULT_GROUP_PREFIX = "imap/";
    }
}
