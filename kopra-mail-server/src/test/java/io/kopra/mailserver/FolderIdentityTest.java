package io.kopra.mailserver;

import static io.kopra.mailserver.ClientInterceptor.matchCall;
import static io.kopra.mailserver.ClientInterceptor.matchMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.client.CommitOutcome;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.AccountCall;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command changes only the folder and the messages that its client has named. INBOX starts with the UIDs 1 to 3. */
@Tag("slow")
class FolderIdentityTest extends ServerFixture {
    private final ClientInterceptor interceptor = new ClientInterceptor();
    private TestClient client;
    private TestClient other;

    @BeforeEach
    void selectFolders() throws IOException {
        deliverMessages("a", "b", "c");
        client = selectInbox(startServer(interceptor), ALICE);
        other = selectInbox(otherServer, ALICE);
    }

    @Test
    void renameOfInboxMovesOnlyItsMessagesInOneCommit() throws IOException {
        other.requireOk("SETACL INBOX " + BOB + " lr");
        other.requireOk("SETMETADATA INBOX (/shared/comment \"note\")");
        long position = readAliceGroup(group -> group.getPosition());
        assertThat(other.requireOk("RENAME INBOX Archive")).contains("* 1 EXPUNGE");
        assertThat(this.<Long>readAliceGroup(group -> group.getPosition())).isEqualTo(position + 1);
        deliverMessages("d");

        assertThat(client.requireOk("NOOP")).contains("* 4 EXISTS", "* 3 EXPUNGE", "* 2 EXPUNGE", "* 1 EXPUNGE");
        client.requireOk("STORE 1:* +FLAGS (\\Deleted)");
        client.requireOk("EXPUNGE");
        assertThat(other.requireOk("STATUS Archive (MESSAGES)")).contains("MESSAGES 3");
        assertThat(other.requireOk("GETACL INBOX")).contains(BOB);
        assertThat(other.requireOk("GETACL Archive")).contains(BOB);
        assertThat(other.requireOk("GETMETADATA Archive /shared/comment")).contains("note");
        assertThat(other.runImap("RENAME INBOX Archive")).startsWith("t NO [ALREADYEXISTS]");
    }

    @Test
    void renameOfInboxBelowASharedFolderSharesNoMail() throws IOException {
        for (String command : List.of("CREATE Team", "SETACL Team " + BOB + " lr", "RENAME INBOX Team.Archive")) {
            client.requireOk(command);
        }
        assertThat(selectInbox(server, BOB).runImap("EXAMINE #user.alice.Team.Archive"))
                .startsWith("t NO");
    }

    @Test
    void rangeOfAllMessagesOmitsUnannouncedMail() throws IOException {
        client.requireOk("RENAME INBOX Archive");
        deliverMessages("d");
        client.requireOk("STORE 1:* +FLAGS (\\Deleted)");
        assertThat(client.requireOk("UID SEARCH UNDELETED")).contains("SEARCH 4\n");
    }

    @Test
    void renameOfLargeInboxMovesEveryBatch() throws IOException {
        fillInbox(9);
        client.requireOk("RENAME INBOX Archive");
        assertThat(client.requireOk("STATUS Archive (MESSAGES)")).contains("MESSAGES 1536");
        assertThat(client.requireOk("UID SEARCH ALL")).contains("* SEARCH\n");
    }

    @Test
    void renameOfInboxAtTheFolderLimitChangesNothing() throws IOException {
        setFolderCount(10_000);
        assertThat(client.runImap("RENAME INBOX Archive")).startsWith("t NO [LIMIT]");
        assertThat(client.requireOk("STATUS INBOX (MESSAGES)")).contains("MESSAGES 3");
    }

    @Test
    void createsAnAbsentInboxAtTheFolderLimit() throws IOException {
        rewriteFolder("INBOX", folder -> folder.getPathBuilder().setName("Archive"));
        setFolderCount(10_000);
        deliverMessages("d");
        assertThat(selectInbox(server, ALICE).requireOk("UID SEARCH ALL")).contains("SEARCH 1\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOOP", "STORE 1 +FLAGS (\\Deleted)", "MOVE 1 INBOX"})
    void renameByAnotherSessionEndsTheSessionOfTheFolder(String command) throws IOException {
        client.requireOk("CREATE Trash");
        client.requireOk("COPY 1 Trash");
        client.requireOk("SELECT Trash");
        other.requireOk("RENAME Trash Keep");
        assertThat(client.runImap(command)).startsWith("* BYE");
        other.requireOk("SELECT Keep");
        assertThat(other.requireOk("SEARCH UNDELETED")).contains("SEARCH 1\n");
    }

    @Test
    void sessionFollowsItsOwnRename() throws IOException {
        for (String command :
                List.of("CREATE a.b", "COPY 1 a.b", "SELECT a.b", "RENAME a c", "RENAME c.b d", "MOVE 1 INBOX")) {
            client.requireOk(command);
        }
        assertThat(client.requireOk("STATUS INBOX (MESSAGES)")).contains("MESSAGES 4");
    }

    @Test
    void deleteStopsAtARename() throws IOException {
        fillInbox(9);
        client.requireOk("RENAME INBOX Old");
        other.requireOk("UNSELECT");
        AtomicInteger batchCount = new AtomicInteger();
        interceptor.runBefore(matchCall(call -> call.getDeletesFolder() && batchCount.incrementAndGet() == 2), () -> {
            other.requireOk("RENAME Old Keep");
            other.appendMessage("Keep", createMessage("important"));
        });
        assertThat(client.runImap("DELETE Old")).startsWith("* BYE");
        other.requireOk("SELECT Keep");
        assertThat(other.requireOk("UID SEARCH SUBJECT important")).contains("SEARCH 1537\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Imported Inbox.", "INBOX inbox.", "Imported #private.iNBOX.", "Imported INBOX."})
    void refusesARenameToAnySpellingOfInbox(String arguments) throws IOException {
        client.requireOk("CREATE Imported");
        assertThat(client.runImap("RENAME " + arguments)).startsWith("t NO [ALREADYEXISTS]");
    }

    @Test
    void listRenamesAStoredAliasOfInbox() throws IOException {
        client.requireOk("CREATE Imported");
        client.requireOk("COPY 1:2 Imported");
        rewriteFolder("Imported", folder -> folder.getPathBuilder().setName("Inbox"));
        List<String> names = client.readStrings("LIST \"\" *");
        assertThat(names).hasSize(2).contains("INBOX");
        String name = names.stream()
                .filter(candidate -> candidate.startsWith("Inbox-"))
                .findAny()
                .orElseThrow();
        assertThat(client.requireOk("SELECT " + name)).contains("* 2 EXISTS");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "UID FETCH 4:* (BODY[]) | 1 2 3",
                "FETCH 4:* (BODY[]) | 1 2 3",
                "UID FETCH * (BODY[]) | 1 2 3 4",
                "UID FETCH 3:* (BODY[]) | 1 2",
                "UID STORE 4:* +FLAGS (\\Deleted) | 1 2 3",
                "STORE *:4 +FLAGS (\\Deleted) | 1 2 3",
                "UID MOVE 4:* Archive | 1 2 3"
            })
    void openRangeStartsAtTheNewMessages(String command, String expectedUids) throws IOException {
        client.requireOk("CREATE Archive");
        deliverMessages("d", "e");
        client.requireOk(command);
        other.requireOk("NOOP");
        assertThat(other.requireOk("UID SEARCH UNSEEN UNDELETED")).contains("SEARCH " + expectedUids + "\n");
    }

    @Test
    void searchExpungesNoMessageThatArrivesBetweenItsReads() throws IOException {
        fillInbox(10);
        client.requireOk("NOOP");
        other.requireOk("STORE 1:2500 +FLAGS.SILENT (\\Seen)");
        other.requireOk("STORE 1 +FLAGS.SILENT (\\Deleted)");
        other.requireOk("EXPUNGE");
        AtomicInteger readCount = new AtomicInteger();
        interceptor.runBefore(
                matchMethod("executeRead").and(_ -> readCount.incrementAndGet() == 2), () -> deliverMessages("new"));
        assertThat(client.requireOk("UID SEARCH UNSEEN").lines().filter(line -> line.endsWith("EXPUNGE")))
                .containsExactly("* 1 EXPUNGE");
        assertThat(interceptor.hasIntercepted()).isTrue();
        assertThat(client.requireOk("UID FETCH 3073 (UID)")).contains("UID 3073");
    }

    @Test
    void fetchThatFailsMarksNoMessage() throws IOException {
        ClientInterceptor.Handler failure = (_, _) -> {
            throw new KopraException(ErrorCode.UNAVAILABLE, "Injected");
        };
        interceptor.interceptOnce(matchMethod("executeRead"), failure);
        assertThat(client.runImap("FETCH 1:* (BODY[])"))
                .startsWith("* BYE [UNAVAILABLE]")
                .doesNotContain("t NO");

        client = selectInbox(startServer(interceptor), ALICE);
        interceptor.interceptOnce(matchCall(AccountCall::hasStoreFlags), failure);
        assertThat(client.runImap("FETCH 1:* (BODY[])")).contains("* BYE").doesNotContain("t NO");
        assertThat(other.requireOk("STATUS INBOX (UNSEEN)")).contains("UNSEEN 3");
    }

    @Test
    void appendWhoseResultIsErasedEndsTheSession() throws IOException {
        interceptor.interceptOnce(matchCall(AccountCall::hasAppendMessage), (_, request) -> {
            CommitOutcome.Committed commit = (CommitOutcome.Committed) request.call();
            return new CommitOutcome.Committed(
                    commit.transactionId(),
                    commit.position(),
                    commit.historyId(),
                    ByteString.EMPTY,
                    /* isResultErased= */ true);
        });
        assertThat(client.appendMessage("INBOX", createMessage("d")))
                .contains("* BYE")
                .doesNotContain("t NO");
        assertThat(other.requireOk("NOOP")).contains("* 4 EXISTS");
    }

    private void fillInbox(int doublingCount) throws IOException {
        for (int index = 0; index < doublingCount; index++) {
            other.requireOk("COPY 1:* INBOX");
        }
    }

    private void setFolderCount(int folderCount) {
        TestStore.CLIENT
                .runTransaction(
                        aliceGroupId,
                        TestStore.TIMEOUT,
                        transaction -> Tables.ACCOUNT.putRow(
                                transaction,
                                Tables.getAccount(transaction).toBuilder()
                                        .setFolderCount(folderCount)
                                        .build()))
                .requireCommitted();
    }
}
