package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.junit.KnownBug;
import io.kopra.mailstore.launch.MailServerOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Some tests change the JVM's default time zone or locale. */
@Isolated
@Tag("slow")
class ArgumentParsingTest extends ServerFixture {
    @Test
    void appendStoresADateInTheRepeatedHourOfTheDefaultZone() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        TimeZone originalZone = TimeZone.getDefault();
        TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
        try {
            for (String date :
                    List.of("25-Oct-2026 01:30:00 +0000", " 1-jAN-2020 00:00:00 -0330", "31-Dec-2016 23:59:60 +0000")) {
                client.appendMessage("INBOX \"" + date + "\"", createMessage("a"));
            }
            assertThat(client.requireOk("FETCH 1:* INTERNALDATE"))
                    .containsSubsequence(
                            "25-Oct-2026 01:30:00 +0000", "01-Jan-2020 03:30:00 +0000", "01-Jan-2017 00:00:00 +0000");
        } finally {
            TimeZone.setDefault(originalZone);
        }
    }

    @Test
    void nameMayHaveAnAmpersandAfterABase64Run() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        for (String name : List.of("Caf&AOk-&-Bar", "&ZeVnLA-&-&Ti1W,Q-", "&AOk-&-&-", "a-&-b")) {
            client.requireOk("CREATE " + name);
            assertThat(client.readStrings("LIST \"\" " + name)).contains(name);
        }
        assertThat(client.runImap("CREATE &AOk-&AOk-")).startsWith("t BAD");
    }

    @Test
    void onlyAWordWithABraceAnnouncesALiteral() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("CREATE c++}");
        client.requireOk("RENAME {4+}\r\nc++} 5+}");
        client.requireOk("RENAME 5+} \"{\"");
        client.requireOk("RENAME \"{\" 5+}");

        assertThat(client.runImap("NOOP {5+}")).startsWith("* BYE");
    }

    @Test
    void appendRefusesADateThatInternalDateCannotReturn() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        for (String date : List.of(
                "31-Feb-2024 00:00:00 +0000",
                "01-Jan-2024 24:00:00 +0000",
                "01-Jan-2024 00:00:61 +0000",
                "31-Dec-9999 23:00:00 -0800",
                "01-Jan-0001 00:00:00 +0100")) {
            assertThat(client.appendMessage("INBOX \"" + date + "\"", createMessage("a")))
                    .as(date)
                    .startsWith("t BAD");
        }
        for (String date :
                List.of("29-Feb-2024 00:00:00 +0000", "31-Dec-9999 23:59:59 +0000", "01-Jan-0001 00:00:00 +0000")) {
            client.appendMessage("INBOX \"" + date + "\"", createMessage("a"));
            assertThat(client.requireOk("FETCH * INTERNALDATE")).contains(date);
        }
    }

    @Test
    void unknownCharsetBeforeALiteralKeepsTheConnection() throws IOException {
        TestClient client = selectInbox(server, ALICE);

        assertThat(client.runImap("SEARCH CHARSET unknown (BODY {10+}\r\nt LOGOUT\r\n TO \"{\") FROM {1+}\r\na"))
                .startsWith("t NO [BADCHARSET");
        assertThat(client.runImap("NOOP")).startsWith("t OK");
    }

    @Test
    void metadataValueMayBeALiteral8OfText() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("SETMETADATA INBOX (/shared/comment ~{5+}\r\n" + encodeUtf8("café") + ")");

        for (String value : List.of("a\0", "a\u00ff")) {
            assertThat(client.runImap("SETMETADATA INBOX (/shared/comment ~{2+}\r\n" + value + ")"))
                    .startsWith("t BAD");
        }
        assertThat(client.requireOk("GETMETADATA INBOX /shared/comment")).contains(encodeUtf8("café"));
    }

    @Test
    void quotaRootThatIsNoAtomIsQuoted() throws IOException {
        Path file = Files.writeString(directory.resolve("other-users"), "a%{b@example.com:secret\n");
        TestClient client = selectInbox(
                startServer(new MailServerOptions(file, LOOPBACK, null, LOOPBACK, null, storage)),
                "\"a%{b@example.com\"");
        String root = "\"#private&a%{b@example.com\"";

        assertThat(client.requireOk("GETQUOTAROOT INBOX")).contains("* QUOTAROOT \"INBOX\" " + root);
        assertThat(client.requireOk("GETQUOTA " + root)).contains("* QUOTA " + root + " (STORAGE 0 8192)");
    }

    @Test
    void searchDecodesUpperCaseMimeFieldsInATurkishLocale() throws IOException {
        Locale originalLocale = Locale.getDefault();
        Locale.setDefault(Locale.forLanguageTag("tr-TR"));
        try {
            TestClient client = selectInbox(
                    startServer(new MailServerOptions(usersFile, LOOPBACK, null, LOOPBACK, null, storage)), ALICE);
            client.appendMessage("INBOX", """
                    CONTENT-TYPE: MULTIPART/MIXED; BOUNDARY=b

                    --b
                    CONTENT-TRANSFER-ENCODING: QUOTED-PRINTABLE

                    nee=64le
                    --b--
                    """.replace("\n", "\r\n"));

            assertThat(client.requireOk("SEARCH BODY needle")).startsWith("* SEARCH 1\n");
        } finally {
            Locale.setDefault(originalLocale);
        }
    }

    @Test
    void searchDecodesThePartsOfAGlobalMessage() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        String header = "Content-Type: message/global\r\n";
        String inner = "Subject: inner\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\nnee=64le\r\n";
        client.appendMessage("INBOX", header + "\r\n" + inner);
        client.appendMessage(
                "INBOX",
                header + "Content-Transfer-Encoding: base64\r\n\r\n"
                        + Base64.getMimeEncoder().encodeToString(inner.getBytes(StandardCharsets.UTF_8)));
        client.appendMessage("INBOX", (header + "\r\n").repeat(5_000) + inner);

        assertThat(client.requireOk("SEARCH BODY needle")).startsWith("* SEARCH 1 2\n");
        assertThat(client.requireOk("SEARCH BODY inner")).startsWith("* SEARCH 1 2 3\n");
    }

    @Test
    @KnownBug(name = "search_does_not_normalize_unicode", failure = "the matches of the composed form")
    void searchMatchesTheDecomposedForm() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.appendMessage("INBOX", encodeUtf8("Subject: cafe\u0301\r\n\r\ncafe\u0301\r\n"));
        String literal = "{5+}\r\n" + encodeUtf8("caf\u00e9");

        assertThat(client.requireOk("SEARCH CHARSET UTF-8 SUBJECT " + literal + " BODY " + literal))
                .as("the matches of the composed form")
                .startsWith("* SEARCH 1\n");
    }
}
