package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.mailstore.launch.MailServerOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bob uses Alice's INBOX, which has the UIDs 2, 4 and 5. */
@Tag("slow")
class SharedFolderTest extends ServerFixture {
    private static final String SHARED = "#user.alice.INBOX";

    private TestClient alice;
    private TestClient bob;

    @BeforeEach
    void shareInbox() throws IOException {
        deliverMessages("a", "b", "c", "d", "e");
        alice = selectInbox(server, ALICE);
        alice.requireOk("STORE 1,3 +FLAGS (\\Deleted)");
        alice.requireOk("EXPUNGE");
        bob = selectSharedFolder("lrswite");
    }

    @Test
    void copyUidListsTheUidsThatWereCopied() throws IOException {
        assertThat(bob.requireOk("COPY 1:2 INBOX")).contains(" 2,4 1:2]");
        assertThat(bob.requireOk("UID COPY 1:9 INBOX")).contains(" 2,4:5 3:5]");
        assertThat(bob.requireOk("COPY 1 " + SHARED)).contains(" 2 6]");
        assertThat(bob.requireOk("MOVE 2 INBOX")).containsSubsequence(" 4 6]", "* 2 EXPUNGE");
        bob.requireOk("SELECT INBOX");
        assertThat(bob.requireOk("UID MOVE 5:9 " + SHARED)).contains(" 5:6 7:8]");

        assertThat(alice.requireOk("UID FETCH 8 BODY.PEEK[]")).contains(createMessage("d"));
        assertThat(alice.requireOk("UID SEARCH ALL")).contains("SEARCH 2 5 6 7 8\n");
    }

    @Test
    void modifiedListsOnlyTheChangedMessages() throws IOException {
        assertThat(bob.requireOk("UID STORE 2:5 (UNCHANGEDSINCE 4) +FLAGS (x)")).contains("[MODIFIED 5]");
        assertThat(bob.requireOk("STORE 3 (UNCHANGEDSINCE 4) +FLAGS (x)")).contains("[MODIFIED 3]");
    }

    @Test
    void oneOfConcurrentConditionalStoresSucceeds() throws Exception {
        List<TestClient> clients = List.of(bob, selectSharedFolder("lrswite"), selectSharedFolder("lrswite"));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int round = 0; round < 10; round++) {
                long modSeq = parseNumber(alice.requireOk("UID FETCH 2 (MODSEQ)"), "\\(MODSEQ");
                List<Callable<String>> stores = new ArrayList<>();
                for (TestClient client : clients) {
                    String command =
                            "UID STORE 2 (UNCHANGEDSINCE %d) FLAGS (k%dx%d)".formatted(modSeq, round, stores.size());
                    stores.add(() -> client.requireOk(command));
                }
                assertThat(executor.invokeAll(stores).stream().map(Future::resultNow))
                        .filteredOn(response -> !response.contains("MODIFIED"))
                        .hasSize(1);
            }
        }
    }

    @Test
    void moveOverTheTargetsQuotaChangesNeitherAccount() throws IOException {
        String message = createLargeMessage("large", QUOTA_BYTES / 2);
        alice.appendMessage("INBOX", message);
        bob.requireOk("UID COPY 6 INBOX");

        assertThat(bob.runImap("UID MOVE 2:6 INBOX")).contains("t NO [OVERQUOTA]");

        assertThat(alice.requireOk("UID SEARCH ALL")).contains("SEARCH 2 4 5 6\n");
        assertThat(bob.requireOk("SELECT INBOX")).contains("* 1 EXISTS");
        assertThat(bob.requireOk("FETCH 1 BODY.PEEK[]")).contains(message);
    }

    @ParameterizedTest
    @CsvSource({
        "s, STORE 1 +FLAGS (\\Seen)",
        "t, STORE 1 -FLAGS (\\Deleted)",
        "w, STORE 1 +FLAGS (x)",
        "t, STORE 1 FLAGS (x)",
        "e, EXPUNGE",
        "e, MOVE 1 INBOX",
        "t, MOVE 1 INBOX",
        "i, COPY 1 " + SHARED,
        "r, SELECT " + SHARED,
        "r, EXAMINE " + SHARED
    })
    void refusesACommandWithoutItsRight(String right, String command) throws IOException {
        bob.requireOk("UNSELECT");
        alice.requireOk("SETACL INBOX " + BOB + " -" + right);
        bob.runImap("SELECT " + SHARED);

        assertThat(bob.runImap(command)).startsWith("t NO");
    }

    @Test
    void closeWithoutTheExpungeRightKeepsDeletedMessages() throws IOException {
        alice.requireOk("STORE 1 +FLAGS (\\Deleted)");

        selectSharedFolder("lrswit").requireOk("CLOSE");

        assertThat(alice.requireOk("UID SEARCH ALL")).contains("SEARCH 2 4 5\n");
    }

    @Test
    void revokedRightEndsTheSessionBeforeAWrite() throws IOException {
        alice.requireOk("DELETEACL INBOX " + BOB);

        assertThat(bob.runImap("MOVE 1 INBOX")).startsWith("* BYE");
        assertThat(alice.requireOk("UID SEARCH ALL")).contains("SEARCH 2 4 5\n");
    }

    @Test
    void listRightsBeginsWithTheRequiredRights() throws IOException {
        assertThat(alice.readStrings("LISTRIGHTS INBOX " + BOB)).startsWith("INBOX", BOB, "", "a");
        assertThat(alice.readStrings("LISTRIGHTS INBOX Alice@example.com")).endsWith("aeiklprstwx");
    }

    @ParameterizedTest
    @CsvSource({
        "r, EXAMINE %s",
        "r, STATUS %s (MESSAGES)",
        "i, MYRIGHTS %s",
        "a, GETACL %s",
        "a, SETACL %s anyone p",
        "x, DELETE %s"
    })
    void rightAppliesWithoutTheLookupRight(String right, String command) throws IOException {
        bob.requireOk("UNSELECT");
        alice.requireOk("CREATE Hidden");
        alice.requireOk("SETACL Hidden " + BOB + " " + right);

        assertThat(bob.requireOk("LIST \"\" *")).doesNotContain("Hidden");
        bob.requireOk(command.formatted("#user.alice.Hidden"));
    }

    @Test
    void insertRightAloneAllowsAnAppendAndNoRead() throws IOException {
        bob.requireOk("UNSELECT");
        alice.requireOk("SETACL INBOX " + BOB + " i");

        bob.appendMessage(SHARED, createMessage("f"));

        assertThat(alice.requireOk("UID SEARCH ALL")).contains("SEARCH 2 4 5 6\n");
        for (String command : List.of(
                "SELECT %s",
                "STATUS %s (MESSAGES SIZE)", "GETACL %s", "SETACL %s anyone r", "GETQUOTAROOT %s", "DELETE %s")) {
            assertThat(bob.runImap(command.formatted(SHARED))).as(command).startsWith("t NO");
        }
    }

    @Test
    void metadataRequiresTheLookupRight() throws IOException {
        bob.requireOk("UNSELECT");
        alice.requireOk("SETACL INBOX " + BOB + " r");

        assertThat(bob.runImap("GETMETADATA " + SHARED + " /shared/comment")).startsWith("t NO [NONEXISTENT]");
        assertThat(bob.runImap("SETMETADATA " + SHARED + " (/shared/comment \"x\")"))
                .startsWith("t NO");
    }

    @Test
    void anyoneExcludesOtherDomains() throws IOException {
        bob.requireOk("UNSELECT");
        alice.requireOk("SETACL INBOX anyone lr");
        Path otherUsersFile = Files.writeString(directory.resolve("other-users"), "eve@example.org:secret\n");
        TestClient eve = selectInbox(
                startServer(new MailServerOptions(otherUsersFile, LOOPBACK, null, LOOPBACK, null, storage)),
                "eve@example.org");
        String getQuota = "GETQUOTA \"#private&" + ALICE + "\"";

        bob.requireOk(getQuota);
        assertThat(eve.runImap(getQuota)).startsWith("t NO");
        assertThat(eve.runImap("SELECT #user.alice@example__com.INBOX")).startsWith("t NO");
        assertThat(eve.runImap("CREATE #user.alice@example__com.INBOX.x")).startsWith("t NO [CANNOT]");
    }

    private TestClient selectSharedFolder(String rights) throws IOException {
        alice.requireOk("SETACL INBOX " + BOB + " " + rights);
        TestClient client = selectInbox(otherServer, BOB);
        client.requireOk("SELECT " + SHARED);
        return client;
    }
}
