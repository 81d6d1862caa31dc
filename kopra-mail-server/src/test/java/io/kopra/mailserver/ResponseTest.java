package io.kopra.mailserver;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the responses to single commands with the RFCs. INBOX has the UIDs 1 to 3. */
@Tag("slow")
class ResponseTest extends ServerFixture {
    private TestClient client;
    private TestClient other;

    @BeforeEach
    void selectFolders() throws IOException {
        deliverMessages("a", "b", "c");
        client = selectInbox(server, ALICE);
        other = selectInbox(otherServer, ALICE);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "SEARCH SINCE \"1-Jan-2020\" | * SEARCH 1 2 3",
                "SEARCH (OR ON \"1-Jan-2020\" (LARGER 10)) | * SEARCH 1 2 3",
                "SEARCH (OLD) OLD 2 | * SEARCH 2",
                "SEARCH YOUNGER 4000000000 | * SEARCH 1 2 3",
                "SEARCH SINCE 1-Jan-1900 BEFORE 1-Jan-9999 | * SEARCH 1 2 3",
                "SEARCH 9:* | * SEARCH 3",
                "UID FETCH 3000000000,1 (UID) | * 1 FETCH (UID 1)",
                "FETCH 1 (BODY BODY.PEEK[TEXT]) | BODY (\"TEXT\"",
                "FETCH 1:* flags (changedsince 2) | * 3 FETCH (MODSEQ (3) FLAGS ())",
                "UID FETCH 1:* UID (PARTIAL -1:-1) | * 3 FETCH (UID 3)",
                "FETCH 1 BODY.PEEK[HEADER.FIELDS.NOT (\"Message-ID\" \"a b\")] | {14}Subject: a",
                "GETQUOTA \"#private&alice@example.com\" | * QUOTA",
                "GETMETADATA (maxsize 100 DEPTH infinity) INBOX (\"/shared/comment\") | t OK",
                "SETMETADATA INBOX (\"/shared/comment\" nil) | t OK",
                "ID (\"name\" \"a\" \"name\" NIL) | * ID"
            })
    void acceptsALegalArgument(String command, String expectedText) throws IOException {
        assertThat(client.requireOk(command)).contains(expectedText);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE R&D",
                "LIST \"\" R&D",
                "SETACL INBOX \"\" lr",
                "LIST (RECURSIVEMATCH) \"\" *",
                "FETCH 1 BODY[0]",
                "FETCH 1 BODY[1.]",
                "FETCH 1 BODY[MIME]",
                "FETCH 1 BODY[]<99999999999999999999.1>",
                "UID FETCH 1 UID (PARTIAL :)",
                "GETMETADATA INBOX )",
                "STORE $ +FLAGS (x)"
            })
    void refusesAMalformedArgumentAndKeepsTheSession(String command) throws IOException {
        assertThat(client.runImap(command)).startsWith("t BAD");
        client.requireOk("NOOP");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SUBSCRIBE #user", "UNSUBSCRIBE #user", "SETACL INBOX a@example.org lr", "CREATE \"50% off\""})
    void namesTheCauseOfARefusal(String command) throws IOException {
        assertThat(client.runImap(command)).startsWith("t NO [CANNOT]");
    }

    @Test
    void sendsNoMetadataResponseWithoutAnEntry() throws IOException {
        assertThat(client.runImap("GETMETADATA INBOX /shared/comment")).startsWith("t OK");
    }

    @Test
    void acceptsUtf8InStrings() throws IOException {
        String text = encodeUtf8("x" + "ü".repeat(100));
        client.requireOk("SETMETADATA INBOX (/shared/comment {" + text.length() + "+}\r\n" + text + ")");
        assertThat(client.readStrings("GETMETADATA INBOX /shared/comment")).contains(text);
        client.appendMessage("INBOX", "Subject: " + text + "\r\n\r\n");
        assertThat(client.requireOk("SEARCH CHARSET UTF-8 SUBJECT \"" + text + "\""))
                .contains("* SEARCH 4");
    }

    @Test
    void searchesTextInTheSupersetOfItsCharset() throws IOException {
        String text = new String("镕".getBytes(Charset.forName("GBK")), ISO_8859_1);
        client.appendMessage("INBOX", "Content-Type: text/plain; charset=gb2312\r\n\r\n" + text);
        assertThat(client.requireOk("SEARCH CHARSET UTF-8 BODY {3+}\r\n" + encodeUtf8("镕")))
                .contains("* SEARCH 4");
    }

    @Test
    void emptyRightsRemoveAnAclEntry() throws IOException {
        client.requireOk("SETACL INBOX " + BOB + " lr");
        client.requireOk("SETACL INBOX " + BOB + " \"\"");
        assertThat(client.requireOk("GETACL INBOX")).doesNotContain(BOB);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "\"Example, \\\"Inc\\\"\" <a@x.org> | (\"Example, \\\"Inc\\\"\" NIL \"a\" \"x.org\")",
                "\"Büro, Köln\" <a@x.org> | (\"=?UTF-8?B?QsO8cm8sIEvDtmxu?=\" NIL \"a\" \"x.org\")",
                "=?utf-8?q?A,_B?= <a@x.org> | (\"=?utf-8?q?A,_B?=\" NIL \"a\" \"x.org\")",
                "a@x.org <a@x.org> | (\"a@x.org\" NIL \"a\" \"x.org\")",
                "root (Cron Daemon) | (\"Cron Daemon\" NIL \"root\" \"missing-domain.invalid\")",
                "a@x.org; b@x.org | (NIL NIL \"a\" \"x.org\")(NIL NIL \"b\" \"x.org\")",
                "`a@x.org\r\nTo: b@x.org` | (NIL NIL \"a\" \"x.org\")(NIL NIL \"b\" \"x.org\")",
                "G: \"a b\"@[IPv6:::1]; | (NIL NIL \"G\" NIL)(NIL NIL \"a b\" \"[IPv6:::1]\")(NIL NIL NIL NIL)",
                "<@r.org,@s.org:jö@x.org> (note) | (NIL \"@r.org,@s.org\" {3}jö \"x.org\")"
            })
    void reportsTheAddressesOfAField(String field, String expectedAddresses) throws IOException {
        client.appendMessage("INBOX", encodeUtf8("To: " + field + "\r\n\r\n"));
        assertThat(client.requireOk("FETCH 4 ENVELOPE"))
                .contains("(NIL NIL NIL NIL NIL (" + encodeUtf8(expectedAddresses) + ") NIL NIL NIL NIL)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"; boundary*=us-ascii''a%09b", "\r\n boundary=\"a\tb\"", "; charset=\"x\" boundary=\"a\r\n\tb\""
            })
    void findsABoundaryInAnyForm(String parameters) throws IOException {
        client.appendMessage(
                "INBOX", "Content-Type: multipart/mixed" + parameters + "\r\n\r\n--a\tb\r\n\r\nhello\r\n--a\tb--\r\n");
        assertThat(client.requireOk("FETCH 4 (BODY BODY[1])")).contains("\"MIXED\")", "{5}hello");
    }

    @Test
    void servesAMultipartWithoutPartsAsOneText() throws IOException {
        client.appendMessage("INBOX", "Content-Type: multipart/alternative\r\n\r\nhello");
        assertThat(client.requireOk("FETCH 4 BODY[1]")).contains("{5}hello");
    }

    @ParameterizedTest
    @ValueSource(strings = {"MYRIGHTS %s", "LIST \"\" %s RETURN (MYRIGHTS)"})
    void encodesTheNameOfAMyRightsResponse(String command) throws IOException {
        client.requireOk("CREATE R&-D&APw-");
        assertThat(client.requireOk(command.formatted("R&-D&APw-"))).contains("* MYRIGHTS \"R&-D&APw-\"");
    }

    @Test
    void storesAndSearchesAMessageWithoutParsingItsWholeHeader() throws IOException {
        String message = "A: first\r\nB: " + "x".repeat(2 << 20) + "\r\nC: last\r\n\r\ntext";
        client.appendMessage("INBOX", message);
        assertThat(client.requireOk("FETCH 4 (BODY[] BODY[HEADER.FIELDS (C)])")).contains(message, "{11}C: last");
        for (String key : List.of("HEADER A first", "BODY text", "TEXT last")) {
            assertThat(client.requireOk("SEARCH " + key)).as(key).contains("* SEARCH 4\n");
        }
    }

    @Test
    void convertsALatin1SubjectToUtf8() throws IOException {
        client.appendMessage("INBOX", "Subject: ü\r\n\r\n");
        assertThat(client.readStrings("FETCH 4 ENVELOPE")).containsExactly("=?UTF-8?B?w7w=?=");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "LIST \"\" % | INBOX R&-D Sent Work #user",
                "LIST (REMOTE) \"\" * | INBOX R&-D R&-D.Plans Sent Work.Reports inbox.sub #user.bob.INBOX",
                "LIST R&-D. % | R&-D.Plans",
                "LIST R&-D % | R&-D R&-D.Plans",
                "LSUB R&-D. % | R&-D.Plans",
                "LSUB \"\" % | R&-D",
                "LIST \"\" (inbox Sent Work) | INBOX Sent",
                "LIST INBOX. % | inbox.sub",
                "LIST \"\" #user.bob.INBOX | #user.bob.INBOX",
                "LIST \"\" #user.% | #user.bob",
                "LIST #private. S* | #private.Sent",
                "LIST (SUBSCRIBED RECURSIVEMATCH) \"\" % | R&-D",
                "LIST (SPECIAL-USE) \"\" * | Sent"
            })
    void listsTheMatchingNames(String command, String expectedNames) throws IOException {
        selectInbox(server, BOB).requireOk("SETACL INBOX " + ALICE + " l");
        for (String change : List.of(
                "CREATE Work.Reports",
                "DELETE Work",
                "CREATE R&-D.Plans",
                "SUBSCRIBE R&-D.Plans",
                "CREATE Sent",
                "CREATE inbox.sub")) {
            other.requireOk(change);
        }
        assertThat(client.readStrings(command).stream().filter(text -> !text.matches("CHILDINFO|SUBSCRIBED")))
                .containsExactly(expectedNames.split(" "));
    }

    @Test
    void listReportsTheStatusOfReadableFoldersOnly() throws IOException {
        selectInbox(server, BOB).requireOk("SETACL INBOX " + ALICE + " l");
        assertThat(client.requireOk("LIST \"\" * RETURN (STATUS (MESSAGES) MYRIGHTS)"))
                .containsOnlyOnce("* STATUS")
                .contains("* STATUS \"INBOX\" (MESSAGES 3)", "(\\Noselect \\HasNoChildren) \".\" \"#user.bob.INBOX\"")
                .contains("* MYRIGHTS \"#user.bob.INBOX\" \"l\"");
    }

    @Test
    void refusesARenameThatGivesAChildAnOverlongName() throws IOException {
        client.requireOk("CREATE a." + "b".repeat(150));
        assertThat(client.runImap("RENAME a " + "a".repeat(50))).startsWith("t NO [LIMIT]");
        client.requireOk("RENAME a " + "a".repeat(49));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "STORE 2 (UNCHANGEDSINCE 99) +FLAGS (x) | t OK [MODIFIED 2]",
                "STORE 1:2 +FLAGS (x) | t OK [EXPUNGEISSUED]",
                "FETCH 1:3 BODY.PEEK[] | t OK [EXPUNGEISSUED]",
                "COPY 1:3 INBOX | t NO [EXPUNGEISSUED]",
                "MOVE 1:3 INBOX | t NO [EXPUNGEISSUED]"
            })
    void reportsThatAMessageHasBeenExpunged(String command, String expectedResponse) throws IOException {
        other.requireOk("STORE 2 +FLAGS (\\Deleted)");
        other.requireOk("EXPUNGE");
        assertThat(client.runImap(command)).contains(expectedResponse);
        assertThat(other.requireOk("UID SEARCH ALL")).contains("* SEARCH 1 3\n");
    }

    @ParameterizedTest
    @CsvSource({"MIN, 1", "MIN MAX, 3", "PARTIAL 1:1, 1", "MIN COUNT, 4"})
    void searchReportsTheModSeqOfTheReturnedMessages(String options, long expectedModSeq) throws IOException {
        client.requireOk("STORE 2 +FLAGS (x)");
        assertThat(client.requireOk("SEARCH RETURN (" + options + ") MODSEQ 1"))
                .contains(" MODSEQ " + expectedModSeq + "\n");
    }

    @Test
    void declaresAKeywordBeforeItsFirstUse() throws IOException {
        assertThat(client.requireOk("STORE 1 +FLAGS (x)")).startsWith("* FLAGS").containsOnlyOnce("* FLAGS");
    }
}
