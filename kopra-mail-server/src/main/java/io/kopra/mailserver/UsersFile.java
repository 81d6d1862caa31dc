package io.kopra.mailserver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.kopra.api.Limits;
import io.kopra.client.config.ConfigException;
import jakarta.mail.internet.AddressException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.logging.Logger;
import org.apache.james.core.MailAddress;
import org.apache.james.core.Username;
import org.apache.james.mailbox.Authenticator;
import org.jspecify.annotations.Nullable;

/** The accounts and their passwords, from a file of {@code ADDRESS:PASSWORD} lines, which is read again when it changes. */
final class UsersFile {
    private static final Logger LOGGER = Logger.getLogger(UsersFile.class.getName());
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private final Path file;
    private final int maxAddressBytes;
    private ImmutableMap<String, Password> passwordsByAddress;
    private String fileVersion;

    /** Throws {@link ConfigException} with the line and the cause. */
    UsersFile(Path file, String groupPrefix) {
        this.file = file;
        this.maxAddressBytes = Limits.MAX_GROUP_ID_BYTES - groupPrefix.getBytes(UTF_8).length;
        this.fileVersion = readFileVersion(file);
        this.passwordsByAddress = parseFile(file, maxAddressBytes);
    }

    /** Returns the addresses in lower case. */
    Set<String> getAddresses() {
        return loadPasswords().keySet();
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
        String version = readFileVersion(file);
        if (!version.equals(fileVersion)) {
            fileVersion = version;
            try {
                passwordsByAddress = parseFile(file, maxAddressBytes);
            } catch (ConfigException exception) {
                LOGGER.warning("Keeping the previous users. " + exception.getMessage());
            }
        }
        return passwordsByAddress;
    }

    /** Returns the empty string for a pipe, or a file that cannot be examined. */
    private static String readFileVersion(Path file) {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return attributes.isRegularFile() ? attributes.lastModifiedTime() + " " + attributes.size() : "";
        } catch (IOException _) {
            return "";
        }
    }

    private static ImmutableMap<String, Password> parseFile(Path file, int maxAddressBytes) {
        Map<String, Password> passwords = new LinkedHashMap<>();
        List<String> lines = readLines(file);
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

    private static List<String> readLines(Path file) {
        try {
            return Files.readAllLines(file);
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
