package io.kopra.mailserver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.kopra.api.Limits;
import io.kopra.client.config.ConfigException;
import io.kopra.mailserver.lmtp.Addresses;
import jakarta.mail.internet.AddressException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.logging.Logger;
import org.apache.james.core.MailAddress;
import org.apache.james.core.Username;
import org.apache.james.mailbox.Authenticator;
import org.jspecify.annotations.Nullable;

/** The accounts and their passwords, from a file of {@code ADDRESS:PASSWORD} lines, which is read again when it changes. */
final class UsersFile implements Addresses {
    private static final Logger LOGGER = Logger.getLogger(UsersFile.class.getName());
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** A file that has changed more recently may be half written. */
    static final Duration STABLE_AGE = Duration.ofMinutes(1);

    private final Path file;
    private final int maxAddressBytes;
    private final InstantSource clock;

    /** Null for a pipe, which can be read only once. */
    private final @Nullable FileVersion initialVersion;

    private ImmutableMap<String, Password> passwordsByAddress;
    private ImmutableSet<String> missingAddresses = ImmutableSet.of();

    /** Of the last text that was read. */
    private @Nullable FileVersion readVersion;

    /** Whether that text was read at {@link #STABLE_AGE} or later. */
    private boolean isStable = true;

    private boolean isValid = true;
    private String lastWarning = "";

    /** {@code attributes} change with a write, a rename and a change of mode or owner. */
    private record FileVersion(Map<String, Object> attributes, Instant changeTime) {}

    /** Throws {@link ConfigException} with the line and the cause. */
    UsersFile(Path file, String groupPrefix) {
        this(file, groupPrefix, InstantSource.system());
    }

    UsersFile(Path file, String groupPrefix, InstantSource clock) {
        this.file = file;
        this.maxAddressBytes = Limits.MAX_GROUP_ID_BYTES - groupPrefix.getBytes(UTF_8).length;
        this.clock = clock;
        this.initialVersion = readFileVersion(file);
        this.readVersion = initialVersion;
        this.passwordsByAddress = parseText(readText(file));
    }

    /** Returns the addresses in lower case. */
    Set<String> getAddresses() {
        return loadPasswords().keySet();
    }

    @Override
    public synchronized Listing listAddresses() {
        Set<String> addresses = getAddresses();
        return new Listing(addresses, missingAddresses, isValid && isStable);
    }

    Login createLogin() {
        return new Login();
    }

    /** The credentials of one connection. */
    final class Login implements Authenticator {
        private Map.@Nullable Entry<String, Password> credentials;

        @Override
        public Optional<Username> isAuthentic(Username user, CharSequence text) {
            Map<String, Password> passwords = loadPasswords();
            // An unknown address takes as long as a known one.
            Password password = passwords.getOrDefault(
                    user.asString(), passwords.values().iterator().next());
            if (!password.matchesText(text.toString()) || !passwords.containsKey(user.asString())) {
                return Optional.empty();
            }
            credentials = Map.entry(user.asString(), password);
            return Optional.of(user);
        }

        /** Returns whether the authenticated user has since been removed, or has another password. */
        boolean isRevoked() {
            return credentials != null && !loadPasswords().entrySet().contains(credentials);
        }
    }

    private synchronized ImmutableMap<String, Password> loadPasswords() {
        if (initialVersion == null) {
            return passwordsByAddress;
        }
        FileVersion version = readFileVersion(file);
        boolean hasStableAge =
                version != null && version.changeTime().plus(STABLE_AGE).isBefore(clock.instant());
        // The second read finds a write that followed the first within the resolution of the file's times.
        if (version == null || !version.equals(readVersion) || (hasStableAge && !isStable)) {
            readVersion = null;
            isValid = false;
            try {
                String text = readText(file);
                readVersion = version;
                isStable = hasStableAge && Objects.equals(version, readFileVersion(file));
                ImmutableMap<String, Password> passwords = parseText(text);
                if (isStable || text.endsWith("\n") || !endsWithTruncatedPassword(passwords)) {
                    missingAddresses = isStable
                            ? ImmutableSet.of()
                            : Sets.difference(
                                            Sets.union(missingAddresses, passwordsByAddress.keySet()),
                                            passwords.keySet())
                                    .immutableCopy();
                    passwordsByAddress = passwords;
                }
                isValid = true;
                lastWarning = "";
            } catch (ConfigException exception) {
                String warning =
                        "Keeping the previous users, and deferring mail to other addresses. " + exception.getMessage();
                if (!warning.equals(lastWarning)) {
                    LOGGER.warning(warning);
                    lastWarning = warning;
                }
            }
        }
        return passwordsByAddress;
    }

    private boolean endsWithTruncatedPassword(ImmutableMap<String, Password> passwords) {
        Map.Entry<String, Password> last = Iterables.getLast(passwords.entrySet());
        Password previous = passwordsByAddress.get(last.getKey());
        return previous != null && last.getValue().isTruncationOf(previous);
    }

    /** Returns null for a pipe, or a file that cannot be examined. */
    private static @Nullable FileVersion readFileVersion(Path file) {
        try {
            Map<String, Object> attributes =
                    Files.readAttributes(file, "unix:isRegularFile,fileKey,size,lastModifiedTime,ctime");
            return Boolean.TRUE.equals(attributes.get("isRegularFile"))
                            && attributes.get("ctime") instanceof FileTime changeTime
                    ? new FileVersion(attributes, changeTime.toInstant())
                    : null;
        } catch (IOException _) {
            return null;
        }
    }

    private ImmutableMap<String, Password> parseText(String text) {
        Map<String, Password> passwords = new LinkedHashMap<>();
        List<String> lines = text.lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).replace(BYTE_ORDER_MARK, "").strip();
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            try {
                List<String> fields = Splitter.on(':').limit(2).trimResults().splitToList(line);
                Preconditions.checkArgument(line.indexOf('\0') < 0, "it has a NUL character; save the file as UTF-8");
                Preconditions.checkArgument(fields.size() == 2, "expected ADDRESS:PASSWORD, but it has no colon");
                String address = parseAddress(fields.getFirst(), maxAddressBytes);
                Preconditions.checkArgument(
                        passwords.put(address, Password.parseField(fields.getLast())) == null,
                        "%s is listed twice",
                        address);
            } catch (IllegalArgumentException exception) {
                throw new ConfigException(
                        "%s, line %d: %s".formatted(file, index + 1, exception.getMessage()), exception);
            }
        }
        if (passwords.isEmpty()) {
            throw new ConfigException("The users file " + file + " has no ADDRESS:PASSWORD line");
        }
        return ImmutableMap.copyOf(passwords);
    }

    private static String readText(Path file) {
        try {
            return Files.readString(file);
        } catch (CharacterCodingException exception) {
            throw new ConfigException(
                    "The users file " + file + " is not UTF-8; save it with that encoding", exception);
        } catch (IOException exception) {
            throw new ConfigException(
                    "Cannot read the users file " + file + ": "
                            + exception.getClass().getSimpleName(),
                    exception);
        }
    }

    private static String parseAddress(String text, int maxBytes) {
        Preconditions.checkArgument(
                text.getBytes(UTF_8).length <= maxBytes, "the address is longer than %s bytes", maxBytes);
        Preconditions.checkArgument(!text.startsWith("\""), "remove the quotes around the address");
        try {
            var _ = new MailAddress(text.contains("@") ? text : text + "@localhost");
        } catch (AddressException exception) {
            throw new IllegalArgumentException(
                    "the text before the first colon is not an ASCII mail address", exception);
        }
        return Username.of(text).asString();
    }
}
