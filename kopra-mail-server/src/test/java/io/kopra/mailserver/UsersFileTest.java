package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.mailserver.lmtp.Addresses;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.apache.james.core.Username;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mockito.MockedStatic;
import org.mockito.Mockito;

class UsersFileTest {
    @TempDir
    Path directory;

    private Instant now = Instant.now();

    /** The hashes are from OpenSSL and libxcrypt. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3 #cr:et",
                "{PLAIN}s3 #cr:et",
                "$6$OlPSuNK933VjJwcW$cS3WEyxz6dUtFnPDH4x3mPKivzhlph8EofHB26Y5T7x9YSCPvTzTHSzEf0CT/y/re8PGGqZ4WEYvZdbkuFXSA.",
                "{SHA256-CRYPT}$5$13QWSBWOceqMc4aQ$hb2M/etUGcw/UJ30xDIZnGKj1AfhPNpmbJoSDr2sn22:1000:1000::/home/a::",
                "$1$NIZYMDzM$hox6ch9U5QoLLW4SBLWAU/",
                "$apr1$O5FKtmWQ$heoxwkHv90NyPJBKkx09S0",
                "$2y$04$abcdefghijklmnopqrstuuOZ5.75TXAionxZR48l372XwilNW0m06"
            })
    void acceptsOnlyThePassword(String field) throws IOException {
        UsersFile users = loadFile("a@example.com:" + field);

        assertThat(users.createLogin().isAuthentic(Username.of("A@example.com"), "s3 #cr:et"))
                .isPresent();
        assertThat(users.createLogin().isAuthentic(Username.of("a@example.com"), "s3 #cr"))
                .isEmpty();
        assertThat(users.createLogin().isAuthentic(Username.of("b@example.com"), "s3 #cr:et"))
                .isEmpty();
        assertThat(users.createLogin()
                        .isAuthentic(Username.of("a@example.com"), field)
                        .isPresent())
                .isEqualTo(field.equals("s3 #cr:et"));
    }

    @ParameterizedTest
    @ValueSource(strings = {":1000:1000::/home/a", "::::::", ":vmail:vmail::/home/a::userdb_quota_rule=*:storage=1G"})
    void ignoresDovecotsFieldsAfterAPlainPassword(String fields) throws IOException {
        UsersFile users = loadFile("a:{PLAIN}secret" + fields);
        assertThat(isAuthentic(users, "a", "secret")).isTrue();
        assertThat(isAuthentic(users, "a", "secret" + fields)).isFalse();
    }

    @Test
    void keepsTheNumbersAfterAPlainPasswordsColons() throws IOException {
        UsersFile users = loadFile("a:{PLAIN}at:12:30");
        assertThat(isAuthentic(users, "a", "at:12:30")).isTrue();
        assertThat(isAuthentic(users, "a", "at")).isFalse();
    }

    @Test
    void readsAFileAsEditorsSaveIt() throws IOException {
        UsersFile users = loadFile("\uFEFFAlice@Example.com : p\u00e4ss \r\n\r\n  # Comment\r\n\tbob:pa$$word");

        assertThat(users.getAddresses()).containsExactly("alice@example.com", "bob");
        assertThat(users.createLogin().isAuthentic(Username.of("alice@example.com"), "p\u00e4ss"))
                .isPresent();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "b@example.com,hidden | has no colon",
                "b@example.com: | the password is empty",
                "A@example.com:hidden | is listed twice",
                "b hidden:x | is not an ASCII mail address",
                "b@example.com:{SSHA}hidden | looks like a hash",
                "b@example.com:hiddenrDfiNc. | looks like a hash",
                "b@example.com:hiddenrDfiNc.:1000:1000 | looks like a hash",
                "b@example.com:5ebe2294ecd0e0f08eab7690d2a6ee69 | looks like a hash",
                "b@example.com:hidden:5ebe2294ecd0e0f08eab7690d2a6ee69 | looks like a hash",
                "b@example.com:hiddenMezRroT3XKqkdPOmY/BfQ= | looks like a hash",
                "b@example.com:pbkdf2_sha256$1000$hidden$5en6G6MezRroT3XKqkdPOmY | looks like a hash",
                "b@example.com:$6$hidden | looks like a hash",
                "b@example.com::1000:1000 | the password is empty",
                "b@example.com:$argon2id$v=19$m=65536,t=3,p=1$hidden | looks like a hash",
                "b@example.com:$6$salt$hiddenAndTruncatedHash | looks like a hash"
            })
    void namesTheLineAndCauseButNotThePassword(String line, String expectedCause) {
        assertThatThrownBy(() -> loadFile("a@example.com:x\n" + line))
                .hasMessageContainingAll("line 2", expectedCause)
                .hasMessageNotContaining("hidden");
    }

    @Test
    void rereadsAChangedFileUnlessItIsInvalid() throws IOException {
        UsersFile users = loadFile("a:x");
        Files.writeString(directory.resolve("users"), "a:x\nb:y");
        assertThat(users.getAddresses()).containsExactly("a", "b");

        Files.writeString(directory.resolve("users"), "");
        assertThat(users.getAddresses()).containsExactly("a", "b");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"*", "!", "!!", "x", "*LK*", "x:1000:1000", "{CRYPT}*", "!$1$NIZYMDzM$hox6ch9U5QoLLW4SBLWAU/"})
    void lockedAccountReceivesMailButHasNoPassword(String field) throws IOException {
        UsersFile users = loadFile("a:" + field + "\nb:{PLAIN}!secret");
        assertThat(users.getAddresses()).contains("a");
        for (String text : List.of(field, "", "s3 #cr:et")) {
            assertThat(isAuthentic(users, "a", text)).isFalse();
        }
        assertThat(isAuthentic(users, "b", "!secret")).isTrue();
    }

    @Test
    void readsAReplacementWithEqualSizeAndModificationTime() throws IOException {
        UsersFile users = loadFile("a:secret\n");
        Path replacement = Files.writeString(directory.resolve("new"), "b:secret\n");
        Files.setLastModifiedTime(replacement, Files.getLastModifiedTime(directory.resolve("users")));
        Files.move(replacement, directory.resolve("users"), StandardCopyOption.ATOMIC_MOVE);
        assertThat(users.getAddresses()).containsExactly("b");
    }

    @Test
    void retriesAFailedRead() throws IOException {
        UsersFile users = loadFile("a:secret\n");
        Path file = Files.writeString(directory.resolve("users"), "bb:secret\n");
        now = now.plus(UsersFile.STABLE_AGE.multipliedBy(60));
        // The test may run as root, who can read a file of any mode.
        try (MockedStatic<Files> files = Mockito.mockStatic(Files.class, Mockito.CALLS_REAL_METHODS)) {
            files.when(() -> Files.readString(file)).thenThrow(new AccessDeniedException("users"));
            assertThat(users.listAddresses()).isEqualTo(new Addresses.Listing(Set.of("a"), Set.of(), false));
        }
        assertThat(users.listAddresses()).isEqualTo(new Addresses.Listing(Set.of("bb"), Set.of(), true));
    }

    @Test
    void changedFileIsCompleteOnlyOnceItIsStableAndValid() throws IOException {
        UsersFile users = loadFile("a:secret\nb:secret\n");
        assertThat(users.listAddresses().isComplete()).isTrue();
        Files.writeString(directory.resolve("users"), "a:secret\n");
        assertThat(users.listAddresses()).isEqualTo(new Addresses.Listing(Set.of("a"), Set.of("b"), false));
        now = now.plus(UsersFile.STABLE_AGE.multipliedBy(60));
        assertThat(users.listAddresses()).isEqualTo(new Addresses.Listing(Set.of("a"), Set.of(), true));
        Files.writeString(directory.resolve("users"), "invalid");
        assertThat(users.listAddresses()).isEqualTo(new Addresses.Listing(Set.of("a"), Set.of(), false));
    }

    @Test
    void halfWrittenPasswordDoesNotLogIn() throws IOException {
        UsersFile users = loadFile("a:secret\n");
        Files.writeString(directory.resolve("users"), "a:s");
        assertThat(isAuthentic(users, "a", "s")).isFalse();
        now = now.plus(UsersFile.STABLE_AGE.multipliedBy(60));
        assertThat(isAuthentic(users, "a", "s")).isTrue();
    }

    private static boolean isAuthentic(UsersFile users, String address, String text) {
        return users.createLogin().isAuthentic(Username.of(address), text).isPresent();
    }

    private UsersFile loadFile(String text) throws IOException {
        return new UsersFile(Files.writeString(directory.resolve("users"), text), "imap/", () -> now);
    }
}
