package io.kopra.backup.storage;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.api.proto.S3Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import software.amazon.awssdk.protocols.jsoncore.JsonNode;

/** Gets credentials from a shell command with the output of AWS's {@code credential_process}. Only the CLI runs it. Thread-safe. */
public final class CredentialProcess {
    private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(1);

    /** Below the 60 s of an upload, which would otherwise get the blame. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    /** The command has failed, and no earlier credentials are valid. */
    static final class CommandFailedException extends UncheckedIOException {
        private static final long serialVersionUID = 1L;

        CommandFailedException(IOException cause) {
            super(cause);
        }
    }

    private final String command;
    private final InstantSource clock;
    private final Duration timeout;
    private final Lock refreshLock = new ReentrantLock();
    private volatile S3Location location;
    private long refreshMillis = Long.MIN_VALUE;

    /** {@code location} has no credentials. */
    public CredentialProcess(S3Location location, String command, InstantSource clock) {
        this(location, command, clock, DEFAULT_TIMEOUT);
    }

    CredentialProcess(S3Location location, String command, InstantSource clock, Duration timeout) {
        this.location = location.toBuilder()
                .setSessionId(new SecureRandom().nextLong() | 1)
                .build();
        this.command = command;
        this.clock = clock;
        this.timeout = timeout;
    }

    /**
     * Runs the command after half of the credentials' remaining lifetime. Throws its failure only once they have expired. Until then,
     * no other caller waits for the command.
     */
    public S3Location resolveLocation() {
        if (!refreshLock.tryLock()) {
            if (clock.millis() < location.getExpirationMillis()) {
                return location;
            }
            refreshLock.lock();
        }
        try {
            if (clock.millis() >= refreshMillis) {
                refreshLocation();
            }
            return location;
        } finally {
            refreshLock.unlock();
        }
    }

    private void refreshLocation() {
        try {
            location = parseCredentials(ShellCommand.readOutput(command, timeout));
        } catch (IOException exception) {
            if (clock.millis() >= location.getExpirationMillis()) {
                throw new CommandFailedException(
                        new IOException("--s3-credential-process failed: " + exception.getMessage(), exception));
            }
        }
        long nowMillis = clock.millis();
        refreshMillis =
                nowMillis + Math.max(MIN_REFRESH_INTERVAL.toMillis(), (location.getExpirationMillis() - nowMillis) / 2);
    }

    private S3Location parseCredentials(String output) throws IOException {
        try {
            JsonNode json = JsonNode.parser().parse(output);
            checkArgument(findText(json, "Version").equals(Optional.of("1")));
            return location.toBuilder()
                    .setAccessKeyId(findText(json, "AccessKeyId").orElseThrow())
                    .setSecretAccessKey(findText(json, "SecretAccessKey").orElseThrow())
                    .setSessionToken(findText(json, "SessionToken").orElse(""))
                    .setExpirationMillis(findText(json, "Expiration")
                            .map(text -> Instant.parse(text).toEpochMilli())
                            .orElse(Long.MAX_VALUE))
                    .build();
        } catch (RuntimeException _) {
            // The cause's message may quote a secret.
            throw new IOException(
                    "Its output is not JSON with Version 1, AccessKeyId, SecretAccessKey, and optionally SessionToken and an ISO 8601 Expiration");
        }
    }

    private static Optional<String> findText(JsonNode json, String fieldName) {
        return json.field(fieldName).map(JsonNode::text).filter(text -> !text.isBlank());
    }
}
