package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.james.core.Username;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UsersFileTest {
    @TempDir
    Path directory;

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

    private UsersFile loadFile(String text) throws IOException {
        return new UsersFile(Files.writeString(directory.resolve("users"), text), "imap/");
    }
}
