package io.kopra.backup.storage;

import com.google.common.base.Throwables;
import io.kopra.api.proto.S3Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ProcessCredentialsProvider;

/** Gets credentials from a shell command with the output of AWS's {@code credential_process}. Only the CLI runs it. Thread-safe. */
public final class CredentialProcess {
    private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(1);

    /** The command has failed, and no earlier credentials are valid. */
    static final class CommandFailedException extends UncheckedIOException {
        private static final long serialVersionUID = 1L;

        CommandFailedException(IOException cause) {
            super(cause);
        }
    }

    private final String command;
    private final InstantSource clock;
    private S3Location location;
    private long refreshMillis = Long.MIN_VALUE;

    /** {@code location} has no credentials. */
    public CredentialProcess(S3Location location, String command, InstantSource clock) {
        this.location = location.toBuilder()
                .setSessionId(new SecureRandom().nextLong() | 1)
                .build();
        this.command = command;
        this.clock = clock;
    }

    /** Runs the command after half of the credentials' remaining lifetime. Throws its failure only once they have expired. */
    public synchronized S3Location resolveLocation() {
        long nowMillis = clock.millis();
        if (nowMillis >= refreshMillis) {
            try {
                location = runCommand();
            } catch (IllegalStateException exception) {
                if (nowMillis >= location.getExpirationMillis()) {
                    throw new CommandFailedException(new IOException(
                            "--s3-credential-process failed: "
                                    + Throwables.getRootCause(exception).getMessage(),
                            exception));
                }
            }
            refreshMillis = nowMillis
                    + Math.max(MIN_REFRESH_INTERVAL.toMillis(), (location.getExpirationMillis() - nowMillis) / 2);
        }
        return location;
    }

    private S3Location runCommand() {
        try (ProcessCredentialsProvider provider = ProcessCredentialsProvider.builder()
                .command(List.of("sh", "-c", command))
                .build()) {
            AwsCredentials credentials = provider.resolveCredentials();
            return location.toBuilder()
                    .setAccessKeyId(credentials.accessKeyId())
                    .setSecretAccessKey(credentials.secretAccessKey())
                    .setSessionToken(credentials instanceof AwsSessionCredentials session ? session.sessionToken() : "")
                    .setExpirationMillis(credentials
                            .expirationTime()
                            .map(Instant::toEpochMilli)
                            .orElse(Long.MAX_VALUE))
                    .build();
        }
    }
}
