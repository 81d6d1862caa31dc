package io.kopra.mailserver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.ReadTransaction;
import io.kopra.api.table.Selection;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.junit.TestPorts;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.launch.MailServer;
import io.kopra.mailstore.launch.MailServerOptions;
import io.kopra.mailstore.proto.ContentHead;
import io.kopra.mailstore.proto.MimeProperty;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ImapTest extends ServerFixture {
    @Test
    void commitsEachCommandOnce() throws IOException {
        deliverMessages("a", "b", "c", "d", "e");
        TestClient client = selectInbox(server, ALICE);
        for (String command : List.of(
                "CREATE Work",
                "CREATE Work.2027.May",
                "DELETE Work.2027.May",
                "APPEND Work {6+}\r\nA: b\r\n",
                "FETCH 1,3,5 BODY[]",
                "STORE 1,3,5 +FLAGS (\\Deleted)",
                "COPY 1,3,5 Work",
                "MOVE 2,4 Work",
                "UID EXPUNGE 1,5",
                "SUBSCRIBE Work",
                "RENAME Work Old",
                "RENAME Old Work",
                "DELETE Work.2027",
                "CLOSE")) {
            long position = readAliceGroup(ReadTransaction::getPosition);
            client.requireOk(command);
            assertThat(readAliceGroup(ReadTransaction::getPosition) - position)
                    .as(command)
                    .isEqualTo(1);
        }
        assertThat(client.requireOk("STATUS Work (MESSAGES UNSEEN UIDNEXT)"))
                .contains("MESSAGES 6", "UNSEEN 3", "UIDNEXT 7");
        assertThat(client.requireOk("STATUS INBOX (MESSAGES)")).contains("MESSAGES 0");
    }

    @Test
    void servesAndSearchesAHeaderWithRawUtf8() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        String subject = encodeUtf8("Subject: Привет");
        client.appendMessage(
                "INBOX",
                encodeUtf8("From: Zoë <z@example.org>\r\n") + subject
                        + "\r\nDate: 1 Mar 2026 23:30 -0800\r\n\r\nhello\r\n");

        assertThat(client.requireOk("FETCH 1 (BODY.PEEK[HEADER.FIELDS (Subject)])"))
                .contains(subject)
                .doesNotContain("From");
        assertThat(client.requireOk("FETCH 1 (BODY.PEEK[HEADER.FIELDS.NOT (From)]<9.12>)"))
                .contains("{12}", encodeUtf8("Привет"));
        assertThat(client.requireOk("FETCH 1 ENVELOPE"))
                .contains("=?UTF-8?B?0J/RgNC40LLQtdGC?=", "=?UTF-8?B?Wm/Dqw==?=\" NIL \"z\" \"example.org\"");
        for (String key : List.of(
                "SUBJECT {12+}\r\n" + encodeUtf8("привет"), "FROM {4+}\r\n" + encodeUtf8("Zoë"), "SENTON 1-Mar-2026")) {
            assertThat(client.requireOk("SEARCH CHARSET UTF-8 " + key)).as(key).startsWith("* SEARCH 1");
        }
        assertThat(client.requireOk("SEARCH SENTSINCE 2-Mar-2026")).doesNotContain("SEARCH 1");
    }

    @Test
    void searchesBySentDateBesideOddDateFields() throws IOException {
        for (String date : List.of(
                "1578220200000",
                "Sun, 5 Jan 20 23:30:00 -0500",
                "5 (a (b) \\) c) Jan 120 01:00 +0900",
                "5 Jan 99 10:30 GMT")) {
            assertThat(deliverMessage(server, "Date: " + date + "\r\n\r\nText\r\n"))
                    .startsWith("250");
        }
        TestClient client = selectInbox(server, ALICE);

        assertThat(client.requireOk("SEARCH SENTON 5-Jan-2020")).startsWith("* SEARCH 2 3\n");
        assertThat(client.requireOk("SEARCH SENTBEFORE 5-Jan-2020")).startsWith("* SEARCH 4\n");
    }

    @Test
    void fetchesMessagesWhosePropertiesExceedOneResponse() throws IOException {
        deliverMessages("a");
        // Release 0.6.0 stored properties of any size.
        MimeProperty property =
                MimeProperty.newBuilder().setValue("x".repeat(900_000)).build();
        TestStore.CLIENT
                .runTransaction(aliceGroupId, TestStore.TIMEOUT, transaction -> {
                    ContentHead head = Tables.CONTENT_HEADS
                            .readRows(transaction, Selection.ALL)
                            .getFirst();
                    Tables.CONTENT_HEADS.putRow(
                            transaction,
                            head.toBuilder().addProperties(property).build());
                })
                .requireCommitted();
        TestClient client = selectInbox(server, ALICE);
        for (int copyIndex = 0; copyIndex < 5; copyIndex++) {
            client.requireOk("COPY 1:* INBOX");
        }

        assertThat(client.requireOk("FETCH 1:* (ENVELOPE)").lines().filter(line -> line.contains("ENVELOPE (")))
                .hasSize(32);
        assertThat(client.requireOk("SEARCH SUBJECT a")).contains(" 1 2 3 ", " 31 32\n");
    }

    /** {@link TestClient} sends one byte for each character. */
    @Test
    void reportsChangesOfAnotherServerInOrder() throws IOException {
        deliverMessages("a", "b", "c");
        TestClient client = selectInbox(server, ALICE);
        TestClient other = selectInbox(otherServer, ALICE);
        other.requireOk("STORE 1 +FLAGS (\\Deleted)");
        other.requireOk("STORE 3 +FLAGS (Urgent)");
        other.requireOk("EXPUNGE");
        deliverMessages("d");

        assertThat(client.requireOk("FETCH 2:* (UID)"))
                .containsSubsequence("* 4 EXISTS", "* 4 FETCH (UID 4)", "* 3 FETCH (FLAGS (Urgent) UID 3)")
                .doesNotContain("EXPUNGE");
        assertThat(client.requireOk("NOOP")).startsWith("* 1 EXPUNGE\nt OK");
        assertThat(client.requireOk("FETCH 1 (UID)")).startsWith("* 1 FETCH (UID 2)\nt OK");
    }

    @Test
    void pollingClientSeesEachConcurrentDeliveryOnce() throws Exception {
        TestClient client = selectInbox(server, ALICE);
        List<String> subjects =
                IntStream.range(0, 100).mapToObj(index -> "s" + index).toList();
        List<String> fetchedSubjects = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
            List<Future<String>> deliveries = subjects.stream()
                    .map(subject -> executor.submit(() ->
                            deliverMessage(subject.hashCode() % 2 == 0 ? server : otherServer, createMessage(subject))))
                    .toList();
            long lastUid = 0;
            for (boolean isFinished = false; !isFinished; ) {
                isFinished = deliveries.stream().allMatch(Future::isDone);
                String response = client.requireOk(
                        "UID FETCH " + (lastUid + 1) + ":4000000000 BODY.PEEK[HEADER.FIELDS (Subject)]");
                for (MatchResult match : Pattern.compile("UID (\\d+).*Subject: (\\w+)")
                        .matcher(response)
                        .results()
                        .toList()) {
                    lastUid = Long.parseLong(match.group(1));
                    fetchedSubjects.add(match.group(2));
                }
            }
        }
        assertThat(fetchedSubjects).containsExactlyInAnyOrderElementsOf(subjects);
    }

    @Test
    void idleReportsChangesOfAnotherServer() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.sendText("t IDLE\r\n");
        assertThat(client.readLine()).startsWith("+");

        deliverMessages("a");
        assertThat(client.readLine()).isEqualTo("* 1 EXISTS");
        TestClient other = selectInbox(otherServer, ALICE);
        other.requireOk("STORE 1 +FLAGS (\\Deleted)");
        assertThat(client.readLine()).isEqualTo("* 1 FETCH (FLAGS (\\Deleted) UID 1)");
        other.requireOk("EXPUNGE");
        assertThat(client.readLine()).isEqualTo("* 1 EXPUNGE");
        client.sendText("DONE\r\n");
        assertThat(client.readLine()).startsWith("t OK");
    }

    @Test
    void examineChangesNothing() throws IOException {
        deliverMessages("a");
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("STORE 1 +FLAGS (\\Deleted)");
        long position = readAliceGroup(ReadTransaction::getPosition);
        client.requireOk("EXAMINE INBOX");

        for (String command : List.of("STORE 1 +FLAGS (\\Seen)", "EXPUNGE", "MOVE 1 INBOX")) {
            assertThat(client.runImap(command)).startsWith("t NO [READ-ONLY]");
        }
        assertThat(client.requireOk("FETCH 1 BODY[]")).contains(createMessage("a"));
        client.requireOk("CLOSE");
        assertThat(readAliceGroup(ReadTransaction::getPosition) - position).isZero();
    }

    @Test
    void resolvesSetsAroundExpungedUids() throws IOException {
        deliverMessages("a", "b", "c", "d", "e");
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("CREATE Work");
        assertThat(client.requireOk("MOVE 1:2,4 Work"))
                .containsSubsequence("1:2,4 1:3]", "* 4 EXPUNGE", "* 2 EXPUNGE", "* 1 EXPUNGE");

        assertThat(client.requireOk("UID FETCH 1:2 FLAGS")).startsWith("t OK");
        assertThat(client.requireOk("UID FETCH 9:* UID")).startsWith("* 2 FETCH (UID 5)\nt OK");
        assertThat(client.requireOk("COPY 1:2 Work")).contains(" 3,5 4:5]");
        assertThat(client.runImap("COPY 1 Absent")).startsWith("t NO [TRYCREATE]");
        assertThat(client.runImap("STORE 3 +FLAGS (\\Seen)")).startsWith("t BAD");
    }

    @Test
    void searchesHeadersAndBodiesBesideUidCriteria() throws IOException {
        deliverMessages("apple", "pear", "plum");
        TestClient client = selectInbox(server, ALICE);
        assertThat(client.requireOk("FETCH 2 BODY[TEXT]")).contains("FLAGS (\\Seen)", "{18}The body of pear");

        assertThat(client.requireOk("SEARCH UID 2:* SUBJECT plum")).startsWith("* SEARCH 3\n");
        assertThat(client.requireOk("SEARCH OR UID 1 BODY pear")).startsWith("* SEARCH 1 2\n");
        assertThat(client.requireOk("SEARCH NOT UID 1")).startsWith("* SEARCH 2 3\n");
        assertThat(client.requireOk("SEARCH UNSEEN")).startsWith("* SEARCH 1 3\n");
    }

    @Test
    void conditionalStoreSkipsMessagesThatAnotherServerChanged() throws IOException {
        deliverMessages("a", "b");
        TestClient client = selectInbox(server, ALICE);
        long modSeq = parseNumber(client.requireOk("SELECT INBOX (CONDSTORE)"), "HIGHESTMODSEQ");
        selectInbox(otherServer, ALICE).requireOk("STORE 2 +FLAGS (\\Flagged)");

        assertThat(client.requireOk("STORE 1:2 (UNCHANGEDSINCE " + modSeq + ") +FLAGS (\\Deleted)"))
                .contains("t OK [MODIFIED 2]");
        assertThat(client.requireOk("SEARCH DELETED")).startsWith("* SEARCH 1\n");
        assertThat(client.requireOk("FETCH 1:* (FLAGS) (CHANGEDSINCE " + (modSeq + 1) + ")"))
                .contains("* 1 FETCH")
                .doesNotContain("* 2 FETCH");
    }

    @Test
    void silentStoreReportsAFlagThatAnotherServerSet() throws IOException {
        deliverMessages("a", "b");
        TestClient client = selectInbox(server, ALICE);
        selectInbox(otherServer, ALICE).requireOk("STORE 2 +FLAGS (\\Flagged)");

        assertThat(client.requireOk("STORE 1:2 +FLAGS.SILENT (\\Seen)"))
                .startsWith("* 2 FETCH (FLAGS (\\Flagged \\Seen))\nt OK");
    }

    @Test
    void usesCurrentFoldersAfterAnotherServerChangedThem() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("CREATE Work");
        client.requireOk("CREATE Deleted");
        TestClient other = selectInbox(otherServer, ALICE);
        for (String command : List.of("RENAME Work Old", "CREATE Work")) {
            other.requireOk(command);
        }
        assertThat(client.appendMessage("Work", createMessage("a"))).startsWith("t OK");
        assertThat(other.requireOk("STATUS Work (MESSAGES)")).contains("MESSAGES 1");

        other.requireOk("DELETE Deleted");
        client.requireOk("CREATE Deleted");
        other.requireOk("CREATE New");
        assertThat(client.runImap("CREATE New")).startsWith("t NO");
        assertThat(client.appendMessage("Absent", createMessage("a"))).startsWith("t NO [TRYCREATE]");
    }

    @Test
    void storesAllMetadataEntriesOfACommandOrNone() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("SETMETADATA INBOX (/private/comment \"old\")");
        String tenEntries = IntStream.range(0, 10)
                .mapToObj(index -> " /shared/key" + index + " \"a\"")
                .collect(Collectors.joining());
        for (String laterEntries : List.of(" /private/notes \"" + "a".repeat(2_000) + "\"", tenEntries)) {
            assertThat(client.runImap("SETMETADATA INBOX (/private/comment \"new\"" + laterEntries + ")"))
                    .startsWith("t NO");
            assertThat(client.readStrings("GETMETADATA INBOX /private/comment")).containsExactly("INBOX", "old");
        }
        client.requireOk("SETMETADATA INBOX (/private/comment NIL" + tenEntries + ")");
        assertThat(client.readStrings("GETMETADATA INBOX /shared/key9")).containsExactly("INBOX", "a");
    }

    @Test
    void renamesAFolderWithItsChildrenOrNotAtAll() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        for (String command : List.of("CREATE a.b.b", "CREATE ab", "CREATE z.b", "DELETE z")) {
            client.requireOk(command);
        }
        assertThat(client.runImap("RENAME a z")).startsWith("t NO [ALREADYEXISTS]");
        assertThat(client.runImap("RENAME absent y")).startsWith("t NO [NONEXISTENT]");
        assertThat(client.runImap("RENAME a y..x")).startsWith("t NO [CANNOT]");

        for (String command :
                List.of("SELECT a.b.b", "RENAME a y", "DELETE y", "SELECT ab", "RENAME y.b y", "DELETE ab")) {
            client.requireOk(command);
        }
        assertThat(client.requireOk("LIST \"\" *").lines().map(line -> line.substring(line.lastIndexOf(' ') + 1)))
                .containsExactly("\"INBOX\"", "\"y\"", "\"y.b\"", "\"z.b\"", "completed.");
    }

    @Test
    void changesMoreMessagesThanOneBatchAndLeavesNoRows() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("CREATE Work");
        int emptyRowCount = readAliceRows().size();
        client.appendMessage("INBOX", createMessage("a"));
        TestClient other = selectInbox(otherServer, ALICE);
        for (int doubling = 0; doubling < 12; doubling++) {
            client.requireOk("UID COPY 1:4000000000 INBOX");
        }
        assertThat(other.requireOk("NOOP")).startsWith("* 4096 EXISTS\nt OK");

        client.requireOk("MOVE 1:1500 Work");
        client.requireOk("STORE 1:* +FLAGS.SILENT (\\Deleted)");
        client.requireOk("EXPUNGE");
        assertThat(other.requireOk("NOOP").lines().filter(line -> line.endsWith("EXPUNGE")))
                .hasSize(4096);
        client.requireOk("DELETE Work");
        client.requireOk("CREATE Work");
        // The first message has added the schema row of its table.
        assertThat(readAliceRows()).hasSize(emptyRowCount + 1);
        assertThat(readAliceGroup(Tables::getAccount).getSizeBytes()).isZero();
    }

    @Test
    void copyThatExceedsTheQuotaInALaterBatchCopiesNothing() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("CREATE Work");
        client.appendMessage("INBOX", createLargeMessage("a", QUOTA_BYTES / 3_800));
        for (int doubling = 0; doubling < 11; doubling++) {
            client.requireOk("COPY 1:* INBOX");
        }

        assertThat(client.runImap("COPY 1:* Work")).startsWith("t NO [OVERQUOTA]");
        assertThat(client.requireOk("STATUS Work (MESSAGES UIDNEXT)")).contains("MESSAGES 0", "UIDNEXT 1001");
        assertThat(client.requireOk("GETQUOTAROOT INBOX")).containsPattern("STORAGE \\d+ 8192");
    }

    @Test
    void streamedMessageLastsAsLongAsACopy() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        int emptyRowCount = readAliceRows().size();
        String first = createLargeMessage("first", 2 << 20);
        String second = createLargeMessage("second", 1 << 20);
        client.appendMessage("INBOX", first);
        client.appendMessage("INBOX", second);
        for (String command : List.of("STORE 1:2 +FLAGS (\\Deleted)", "COPY 1:2 INBOX", "UID EXPUNGE 1:2")) {
            client.requireOk(command);
        }

        assertThat(client.requireOk("FETCH 1:2 BODY.PEEK[]")).contains("}" + first + ")", "}" + second + ")");
        assertThat(client.requireOk("FETCH 1 BODY.PEEK[]<1500000.100>"))
                .contains("{100}" + first.substring(1_500_000, 1_500_100));
        assertThat(client.requireOk("FETCH 2 BODY.PEEK[TEXT]"))
                .contains("}" + second.substring(second.indexOf("The body")));
        assertThat(client.appendMessage("INBOX", createLargeMessage("third", 6 << 20)))
                .startsWith("t NO [OVERQUOTA]");
        client.requireOk("EXPUNGE");
        // The first message has added the schema row of its table.
        assertThat(readAliceRows()).hasSize(emptyRowCount + 1);
    }

    @Test
    void runsPipelinedCommandsAfterLiterals() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.sendText("p APPEND INBOX {6+}\r\nA: b\r\n\r\n".repeat(20));

        assertThat(client.requireOk("FETCH 20 BODY.PEEK[HEADER]")).contains("* 20 FETCH (BODY[HEADER] {6}A: b\r\n)");
    }

    @Test
    void findsTheBodyAfterAnyEmptyLine() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        for (String header : List.of("A: b\n\n", "\r\n", "A: " + "b".repeat(300_000) + "\r\n\r\n")) {
            client.appendMessage("INBOX", header + "body");
            assertThat(client.requireOk("FETCH * BODY.PEEK[HEADER]")).contains("}" + header + ")");
            assertThat(client.requireOk("FETCH * BODY.PEEK[TEXT]")).contains("{4}body");
        }
    }

    @Test
    void fetchReportsEveryChangeBelowTheModSeqOfItsSeenFlag() throws IOException {
        deliverMessages("a", "b");
        TestClient client = selectInbox(server, ALICE);
        assertThat(client.requireOk("ENABLE CONDSTORE")).contains("* ENABLED CONDSTORE");
        selectInbox(otherServer, ALICE).requireOk("STORE 2 +FLAGS (\\Flagged)");

        assertThat(client.requireOk("FETCH 1 BODY[]"))
                .contains("* 1 FETCH (MODSEQ (4) FLAGS (\\Seen)", "* 2 FETCH (MODSEQ (3) FLAGS (\\Flagged)");
        assertThat(client.requireOk("NOOP")).startsWith("t OK");
    }

    @Test
    void refusesBadCommandsWithoutRunningTheirLiterals() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        assertThat(client.runImap("APPEND INBOX {104857601}")).startsWith("t NO [TOOBIG]");
        for (String command :
                List.of("FETCH", "CREATE \"unclosed", "APPEND INBOX {12", "APPEND INBOX {-1}", "UNKNOWN")) {
            assertThat(client.runImap(command)).as(command).startsWith("t BAD");
        }
        assertThat(client.runImap("APPEND INBOX \"no date\" {17+}\r\nt CREATE Injected"))
                .startsWith("* BYE")
                .doesNotContain("OK");
    }

    @Test
    void describesTheStructureOfMalformedMessages() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        String multipart = "Content-Type: multipart/mixed; boundary=%dx\r\n\r\n";
        client.appendMessage("INBOX", multipart.formatted(0) + "no part\r\n");
        for (int depth : List.of(3, 100, 5_000)) {
            StringBuilder message = new StringBuilder();
            IntStream.range(0, depth).forEach(level -> message.append((multipart + "--%1$dx\r\n").formatted(level)));
            client.appendMessage("INBOX", message + "\r\ninvoice\r\n");
        }
        client.appendMessage("INBOX", "Content-Type: message/rfc822\r\n\r\n".repeat(5_000) + "\r\ninvoice\r\n");

        assertThat(client.requireOk("FETCH 1 BODY"))
                .containsPattern("BODY \\(\\(\"TEXT\" \"PLAIN\" .* 9 1\\) ?\"MIXED\"\\)");
        assertThat(client.requireOk("FETCH 2 BODY")).contains("BODY ((((\"TEXT\" \"PLAIN\"");
        assertThat(client.requireOk("FETCH 3 BODY"))
                .contains("BODY " + "(".repeat(52) + "\"APPLICATION\" \"OCTET-STREAM\"");
        assertThat(client.requireOk("FETCH 1:* (ENVELOPE BODYSTRUCTURE BODY.PEEK[])"))
                .contains("* 4 FETCH", "* 5 FETCH");
    }

    @Test
    void refusesAMalformedOwnerAndKeepsTheSession() throws IOException {
        deliverMessages("a");
        for (String owner : List.of("a@b@c", "a@", "x".repeat(300))) {
            for (String command : List.of(
                    "SELECT %s",
                    "STATUS %s (MESSAGES)",
                    "APPEND %s {1+}\r\nx",
                    "CREATE %s",
                    "DELETE %s",
                    "RENAME %s Other",
                    "RENAME INBOX %s",
                    "COPY 1 %s",
                    "MOVE 1 %s",
                    "GETACL %s",
                    "GETQUOTAROOT %s",
                    "GETMETADATA %s (/shared/comment)",
                    "SUBSCRIBE %s")) {
                try (TestClient client = selectInbox(server, ALICE)) {
                    String line = command.formatted("\"#user." + owner + ".INBOX\"");
                    assertThat(client.runImap(line)).as(line).containsPattern("(?m)^t NO");
                    client.requireOk("NOOP");
                }
            }
        }
    }

    @Test
    void refusesALoginAsUnavailableWhileTheStoreIsDown() throws IOException {
        ClientConfig config = new ClientConfig("a", Map.of("a", List.of(TestPorts.reserveAddress())), null, Map.of());
        MailServerOptions options = new MailServerOptions(
                usersFile,
                LOOPBACK,
                null,
                LOOPBACK,
                null,
                new MailServerOptions.Storage("mail/", 0, Duration.ofMillis(100), "a"));
        try (KopraClient store = new KopraClient(config);
                MailServer isolatedServer = new JamesMailServer().startServer(store, options)) {
            TestClient client = openClient(isolatedServer, "imap");
            assertThat(client.runImap("LOGIN " + ALICE + " wrong"))
                    .startsWith("t NO")
                    .doesNotContain("UNAVAILABLE");
            assertThat(client.runImap("LOGIN " + ALICE + " secret")).startsWith("t NO [UNAVAILABLE]");
            assertThat(client.runImap("NAMESPACE")).startsWith("t NO");

            client.sendText("t AUTHENTICATE PLAIN\r\n");
            assertThat(client.readLine()).startsWith("+");
            client.sendText(Base64.getEncoder().encodeToString(("\0" + ALICE + "\0secret").getBytes(UTF_8)) + "\r\n");
            assertThat(client.readLine()).startsWith("t NO [UNAVAILABLE]");
            assertThat(client.runImap("NAMESPACE")).startsWith("t NO");
        }
    }

    @Test
    void otherUsersHaveOnlyTheRightsOfTheAcl() throws IOException {
        deliverMessages("a");
        TestClient alice = selectInbox(server, ALICE);
        TestClient bob = selectInbox(otherServer, BOB);
        bob.appendMessage("INBOX", createMessage("b"));
        String folder = "#user.alice.INBOX";
        for (String command : List.of(
                "SELECT %s",
                "STATUS %s (MESSAGES)",
                "APPEND %s {1+}\r\nx",
                "CREATE %s.x",
                "SETACL %s bob@example.com lr",
                "RENAME %s Stolen")) {
            assertThat(bob.runImap(command.formatted(folder))).as(command).startsWith("t NO");
        }
        bob.requireOk("SELECT INBOX");
        assertThat(bob.runImap("MOVE 1 " + folder)).startsWith("t NO");

        alice.requireOk("SETACL INBOX " + BOB + " lr");
        assertThat(bob.requireOk("LIST \"\" *")).contains(folder);
        bob.requireOk("SELECT " + folder);
        assertThat(bob.requireOk("FETCH 1 BODY.PEEK[]")).contains(createMessage("a"));
        for (String command : List.of("STORE 1 +FLAGS (\\Deleted)", "EXPUNGE", "MOVE 1 INBOX")) {
            assertThat(bob.runImap(command)).as(command).startsWith("t NO");
        }
        bob.requireOk("COPY 1 INBOX");
        assertThat(bob.requireOk("STATUS INBOX (MESSAGES)")).contains("MESSAGES 2");
        assertThat(bob.requireOk("FETCH 1 BODY[]")).contains(createMessage("a"));
        assertThat(alice.requireOk("STATUS INBOX (UNSEEN)")).contains("UNSEEN 1");

        alice.requireOk("SETMETADATA INBOX (/private/comment \"secret\" /shared/comment \"public\")");
        String getEntries = "GETMETADATA %s (/private/comment /shared/comment)";
        assertThat(bob.requireOk(getEntries.formatted(folder)))
                .contains("public")
                .doesNotContain("secret");
        bob.requireOk("SETMETADATA " + folder + " (/private/comment \"other\")");
        assertThat(alice.requireOk(getEntries.formatted("INBOX")))
                .contains("secret")
                .doesNotContain("other");

        alice.requireOk("DELETEACL INBOX " + BOB);
        assertThat(bob.runImap("FETCH 1 BODY.PEEK[]")).startsWith("* BYE");
    }
}
