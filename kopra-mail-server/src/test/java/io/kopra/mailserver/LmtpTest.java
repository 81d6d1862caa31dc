package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.ReadTransaction;
import io.kopra.api.proto.Row;
import io.kopra.api.table.Selection;
import io.kopra.client.CommitOutcome;
import io.kopra.junit.KnownBug;
import io.kopra.mailstore.AccountProcedure;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.launch.MailServerOptions;
import io.kopra.mailstore.proto.AccountCall;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class LmtpTest extends ServerFixture {
    @Test
    void storesARetryOnceOnAnyServer() throws IOException {
        String large = createLargeMessage("large", 1 << 20);
        deliverMessages("small");
        assertThat(deliverMessage(otherServer, large)).startsWith("250");
        List<Row> rows = readAliceRows();

        assertThat(deliverMessage(server, createMessage("small"))).startsWith("250");
        assertThat(deliverMessage(server, large)).startsWith("250");

        assertThat(readAliceRows()).isEqualTo(rows);
        assertThat(selectInbox(server, ALICE).requireOk("FETCH 2 BODY[]")).contains(large);
    }

    @Test
    void storesMessagesThatOnlyResembleARetry() throws IOException {
        for (String message : List.of(
                "Subject: no id\r\n\r\n",
                "Subject: no id\r\n\r\n",
                createMessage("a"),
                createMessage("a") + "More\r\n")) {
            assertThat(deliverMessage(server, message)).startsWith("250");
        }
        assertThat(readAliceGroup(Tables::getAccount).getMessageCount()).isEqualTo(4);
    }

    @Test
    void forgetsADigestAfterSevenDays() {
        AccountCall.Builder call =
                AccountCall.newBuilder().setObservedResetToken(readAliceGroup(ReadTransaction::getResetToken));
        call.getFolderBuilder().getPathBuilder().setName("INBOX");
        call.getAppendMessageBuilder().setNewFolderId(1).setDeliveryDigest(ByteString.copyFromUtf8("digest"));

        IntStream storedCounts = IntStream.of(100, 99, 107, 108).map(day -> {
            ByteString argument =
                    call.setWallMillis(TimeUnit.DAYS.toMillis(day)).build().toByteString();
            CommitOutcome outcome =
                    TestStore.CLIENT.callProcedure(aliceGroupId, AccountProcedure.NAME, argument, TestStore.TIMEOUT);
            return AccountProcedure.parseResult(outcome.requireCommitted().result())
                    .getChangesCount();
        });

        assertThat(storedCounts).containsExactly(1, 0, 0, 1);
        assertThat(this.<List<?>>readAliceGroup(group -> Tables.DELIVERIES.readRows(group, Selection.ALL)))
                .hasSize(1);
    }

    @Test
    void keepsEveryByte() throws IOException {
        String message = createMessage("a") + ".\r\n..two\r\nbare\n.\r\nbare\n.\n\u00e9\u00ff\0\r\n" + "x".repeat(8_191)
                + "\r\n.\r\n" + ".".repeat(20_000) + "\r\n";
        assertThat(deliverMessage(server, message)).startsWith("250");

        assertThat(selectInbox(server, ALICE).requireOk("FETCH 1 BODY.PEEK[]"))
                .contains("{" + message.length() + "}" + message);
    }

    @Test
    void answersForEachRecipientAndAcceptsARetryOnceThereIsQuota() throws IOException {
        TestClient imap = selectInbox(server, ALICE);
        assertThat(imap.appendMessage("INBOX (\\Deleted)", "\r\n" + "x".repeat(QUOTA_BYTES - 10)))
                .contains("t OK");
        TestClient client = openClient(server, "lmtp");
        assertThat(client.runLmtp("LHLO test")).contains("SIZE 104857600");
        assertThat(client.runLmtp("MAIL FROM:<sender@example.org> SIZE=104857601"))
                .startsWith("552");
        assertThat(client.runLmtp("MAIL FROM:<sender@example.org> BODY=8BITMIME"))
                .startsWith("250");
        assertThat(client.runLmtp("RCPT TO:<nobody@example.com>")).startsWith("550");
        assertThat(client.runLmtp("DATA")).startsWith("503");
        client.runLmtp("RCPT TO:<" + ALICE + ">");
        client.runLmtp("RCPT TO:<Bob+lists@Example.com>");
        client.runLmtp("DATA");

        assertThat(client.runLmtp(createMessage("a") + ".")).startsWith("452 4.2.2");
        assertThat(client.readLine()).startsWith("250");
        assertThat(client.runLmtp("QUIT")).startsWith("221");
        assertThat(selectInbox(server, BOB).requireOk("FETCH 1 BODY[]")).contains(createMessage("a"));

        imap.requireOk("EXPUNGE");
        deliverMessages("a");
        assertThat(imap.requireOk("UID FETCH 2 BODY[]")).contains(createMessage("a"), "\\Seen");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "<cron@3fa2c91b7d4e> | <alice@example.com>",
                "<\"first..last\"@mobile.example> | <\"alice\"@example.com>",
                "<first.last.@db_01.example.org> | <\"alice+two words\"@example.com>",
                "<sender@[IPv6:2001:db8::1]> | <alice+a..b@Example.COM>",
                "<@relay.example:sender@example.org> | <@[IPv6:2001:db8::1],@relay.example:alice@example.com>",
                "<j\u00c3\u00b6rg@example.org> SMTPUTF8 | <alice+\u00c3\u00b6@example.com> NOTIFY=NEVER",
                "<\"a> b\"@example.org> AUTH=<> SIZE=10 | <\"alice+a>b@c\"@example.com.>",
                "<un\"balanced> | alice@example.com",
                "<a@example.org> AUTH=<> | <alice@example.com> ORCPT=rfc822;a>b@example.com",
                "<> | <\"al\\ice\"@example.com>"
            })
    void storesMailWhateverTheSpellingOfItsEnvelope(String sender, String recipient) throws IOException {
        TestClient client = openClient(server, "lmtp");
        for (String command : List.of("LHLO test", "MAIL FROM:" + sender, "RCPT TO:" + recipient)) {
            assertThat(client.runLmtp(command)).as(command).startsWith("250");
        }
        client.runLmtp("DATA");
        assertThat(client.runLmtp(createMessage("a") + ".")).startsWith("250");
        assertThat(readAliceGroup(Tables::getAccount).getMessageCount()).isEqualTo(1);
    }

    @Test
    void startsEachTransactionWithAnEmptyEnvelope() throws IOException {
        TestClient client = openClient(server, "lmtp");
        for (String reset : List.of("RSET", "LHLO test")) {
            assertThat(client.runLmtp("RCPT TO:<" + ALICE + ">")).startsWith("503");
            assertThat(client.runLmtp("MAIL FROM:<>")).startsWith("250");
            assertThat(client.runLmtp("MAIL FROM:<>")).startsWith("503");
            assertThat(client.runLmtp("RCPT TO:<" + ALICE + ">")).startsWith("250");
            assertThat(client.runLmtp(reset)).startsWith("250");
            assertThat(client.runLmtp("DATA")).startsWith("503");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", BOB + ":secret\n", BOB + ":secret\nalice@exa"})
    void defersMailToAnUnlistedAddressWhileTheUsersFileIsRewritten(String text) throws IOException {
        Files.writeString(usersFile, text);
        TestClient client = openClient(server, "lmtp");
        client.runLmtp("MAIL FROM:<>");
        assertThat(client.runLmtp("RCPT TO:<carol@example.com>")).startsWith("451");
        assertThat(client.runLmtp("RCPT TO:<" + BOB + ">")).startsWith("250");
    }

    @Test
    void defersMailToAnAccountThatTheUsersFileLacksAtTheStart() throws IOException {
        deliverMessages("a");
        TestClient client = startWithoutAlice();
        assertThat(client.runLmtp("RCPT TO:<" + ALICE + ">")).startsWith("451");
        assertThat(client.runLmtp("RCPT TO:<alice+detail@example.com>")).startsWith("451");
        assertThat(client.runLmtp("RCPT TO:<carol@example.com>")).startsWith("550");
        assertThat(client.runLmtp("RCPT TO:<bob+" + "x".repeat(300) + "@example.com>"))
                .startsWith("250");
    }

    @Test
    @KnownBug(name = "truncated_users_file_bounces_mail", failure = "550")
    void defersMailToAUserWithoutAnAccountWhomATruncatedFileLacks() throws IOException {
        assertThat(startWithoutAlice().runLmtp("RCPT TO:<" + ALICE + ">")).startsWith("451");
    }

    @Test
    @KnownBug(name = "lmtp_retry_is_stored_twice", failure = "stored messages")
    void storesARetryWithoutAnIdentifyingFieldOnce() throws IOException {
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(deliverMessage(server, "Subject: no id\r\n\r\n")).startsWith("250");
        }
        assertThat(readAliceGroup(Tables::getAccount).getMessageCount())
                .as("stored messages")
                .isEqualTo(1);
    }

    @Test
    void defersADetailOnlyIfItsOwnAccountIsMissing() throws IOException {
        TestClient client = openClient(server, "lmtp");
        client.runLmtp("MAIL FROM:<>");
        Files.writeString(usersFile, ALICE + ":secret\nalice+own@example.com:secret\n");
        assertThat(client.runLmtp("RCPT TO:<alice+own@example.com>")).startsWith("250");
        Files.writeString(usersFile, ALICE + ":secret\n");
        assertThat(client.runLmtp("RCPT TO:<alice+own@example.com>")).startsWith("451");
        assertThat(client.runLmtp("RCPT TO:<alice+other@example.com>")).startsWith("250");
    }

    @Test
    void keepsTheMediaTypeOfAMessageWhoseSubtypeExceedsARow() throws IOException {
        String message = "Content-Type: text/" + "x".repeat(70_000) + "\r\n" + createMessage("a");
        assertThat(deliverMessage(server, message)).startsWith("250");
        assertThat(selectInbox(server, ALICE).requireOk("FETCH 1 BODYSTRUCTURE"))
                .contains("(\"TEXT\" \"XXX");
    }

    @Test
    void storesAMessageWhoseMimeFieldsExceedARow() throws IOException {
        String message = "Content-Type: application/pdf; name=" + "x".repeat(900_000) + "\r\n" + createMessage("a");
        assertThat(deliverMessage(server, message)).startsWith("250");
        assertThat(selectInbox(server, ALICE).requireOk("FETCH 1 (BODYSTRUCTURE BODY[])"))
                .contains("\"PDF\"", message);
    }

    private TestClient startWithoutAlice() throws IOException {
        Files.writeString(usersFile, BOB + ":secret\n");
        TestClient client = openClient(
                startServer(new MailServerOptions(usersFile, LOOPBACK, null, LOOPBACK, null, storage)), "lmtp");
        client.runLmtp("MAIL FROM:<>");
        return client;
    }
}
