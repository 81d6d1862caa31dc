package io.kopra.mailserver;

import static io.kopra.mailserver.ClientInterceptor.matchCall;
import static io.kopra.mailserver.ClientInterceptor.matchMethod;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.KopraException;
import io.kopra.api.ReadTransaction;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.table.Selection;
import io.kopra.client.CommitOutcome;
import io.kopra.client.ReadMode;
import io.kopra.junit.KnownBug;
import io.kopra.mailstore.AccountProcedure;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.AccountCall;
import io.kopra.mailstore.proto.Folder;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a command leaves if it fails, or overlaps another session. Alice's INBOX has the UIDs 1 and 2, and Bob may change it. */
@Tag("slow")
class CommandFailureTest extends ServerFixture {
    private static final String BOB_INBOX = "#user.bob.INBOX";

    private final ClientInterceptor interceptor = new ClientInterceptor();
    private TestClient client;
    private TestClient other;
    private TestClient bob;

    @BeforeEach
    void selectFolders() throws IOException {
        deliverMessages("a", "b");
        client = selectInbox(startServer(interceptor), ALICE);
        other = selectInbox(otherServer, ALICE);
        other.requireOk("CREATE Work");
        bob = selectInbox(otherServer, BOB);
        bob.requireOk("SETACL INBOX " + ALICE + " lrswite");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COPY", "MOVE"})
    void failedTransferShowsNoCopyAtAnyTime(String command) throws IOException {
        AtomicInteger appendCount = new AtomicInteger();
        interceptor.runBefore(matchCall(call -> call.hasAppendMessage() && appendCount.incrementAndGet() == 2), () -> {
            assertThat(bob.readStrings("LIST \"\" *")).containsExactly("INBOX");
            assertThat(countMessages(bob, "INBOX")).isZero();
            throw new KopraException(ErrorCode.UNAVAILABLE, "Injected");
        });

        assertThat(client.runImap(command + " 1:2 " + BOB_INBOX)).startsWith("t NO [UNAVAILABLE]");
        assertThat(bob.requireOk("STATUS INBOX (UIDNEXT)")).contains("UIDNEXT 1");
        assertThat(countBobMessages()).isZero();
        assertThat(countMessages(other, "INBOX")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Work", BOB_INBOX})
    void secondMoveOfAClaimedMessageIsRefused(String target) throws IOException {
        interceptor.runBefore(
                matchCall(AccountCall::hasExpungeMessages),
                () -> assertThat(other.runImap("UID MOVE 1 " + target)).startsWith("t NO [INUSE]"));

        client.requireOk("UID MOVE 1 " + BOB_INBOX);
        assertThat(List.of(countMessages(other, "INBOX"), countMessages(other, "Work"), countBobMessages()))
                .containsExactly(1L, 0L, 1L);
    }

    @Test
    void moveKeepsEachAcknowledgedFlag() throws IOException {
        interceptor.runBefore(matchCall(AccountCall::hasClaimMessages), () -> {
            other.requireOk("STORE 2 +FLAGS (early)");
            interceptor.runBefore(
                    matchCall(AccountCall::hasExpungeMessages),
                    () -> assertThat(other.runImap("STORE 2 +FLAGS (late)")).startsWith("t NO [INUSE]"));
        });

        client.requireOk("MOVE 1:2 " + BOB_INBOX);
        assertThat(bob.requireOk("UID FETCH 1:2 FLAGS")).contains("(FLAGS () UID 1)", "(FLAGS (early) UID 2)");
    }

    @Test
    void storeWaitsForTheEndOfAClaim() throws IOException {
        interceptor.interceptOnce(
                matchCall(AccountCall::hasStoreFlags),
                (_, _) -> new CommitOutcome.Refused(
                        TransactionId.fromName("refused"),
                        Refusal.MESSAGE_CLAIMED.createException("Injected").getError(),
                        0,
                        0));
        assertThat(client.requireOk("STORE 1 +FLAGS (x)")).contains("FLAGS (x)");
    }

    @Test
    void moveOmitsAMessageThatAnotherMoveHasTaken() throws IOException {
        interceptor.runBefore(matchCall(AccountCall::hasAppendMessage), () -> other.requireOk("UID MOVE 1 Work"));

        assertThat(client.requireOk("UID MOVE 1:2 " + BOB_INBOX)).contains(" 2 1]");
        assertThat(List.of(countMessages(other, "INBOX"), countMessages(other, "Work"), countBobMessages()))
                .containsExactly(0L, 1L, 1L);
    }

    @Test
    void moveThatItsTargetRefusesReleasesItsClaim() throws IOException {
        interceptor.runBefore(
                matchCall(AccountCall::hasCopyMessages), () -> bob.requireOk("SETACL INBOX " + ALICE + " lr"));

        assertThat(client.runImap("MOVE 1:2 " + BOB_INBOX)).startsWith("t NO [NOPERM]");
        other.requireOk("MOVE 1:2 Work");
        assertThat(countBobMessages()).isZero();
    }

    @Test
    void listDeletesOnlyAnAbandonedStagingFolder() throws IOException {
        for (Duration age : List.of(Duration.ofHours(2), Duration.ofMinutes(30))) {
            AccountCall.Builder call = AccountCall.newBuilder().setCreatesFolder(true);
            call.getFolderBuilder()
                    .setId(age.toMinutes())
                    .getPathBuilder()
                    .setNamespace("kopra.staging")
                    .setName((System.currentTimeMillis() - age.toMillis()) + "-" + age.toMinutes());
            TestStore.CLIENT
                    .callProcedure(
                            aliceGroupId, AccountProcedure.NAME, call.build().toByteString(), TestStore.TIMEOUT)
                    .requireCommitted();
        }
        assertThat(client.readStrings("LIST \"\" *")).containsExactly("INBOX", "Work", BOB_INBOX);
        assertThat(this.<List<Folder>>readAliceGroup(group -> Tables.FOLDERS.readRows(group, Selection.ALL)))
                .extracting(Folder::getId)
                .contains(30L)
                .doesNotContain(120L);
    }

    @Test
    void undoOfACopyKeepsACopyWhoseOriginalIsExpunged() throws IOException {
        other.appendMessage("INBOX", createMessage("c"));
        for (int doubling = 0; doubling < 10; doubling++) {
            other.requireOk("UID COPY 3:* INBOX");
        }
        failSecondBatch(() -> {
            other.requireOk("STORE 1 +FLAGS (\\Deleted)");
            other.requireOk("EXPUNGE");
        });

        assertThat(client.runImap("UID COPY 1:9999 Work")).endsWith("some of its changes");
        other.requireOk("SELECT Work");
        assertThat(other.requireOk("FETCH 1:* BODY.PEEK[]"))
                .containsOnlyOnce("FETCH (")
                .contains(createMessage("a"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"UID STORE 1:9999 +FLAGS.SILENT (x)", "UID MOVE 1:9999 Work"})
    void partlyAppliedCommandIsNotRefused(String command) throws IOException {
        fillInbox(9);
        failSecondBatch(() -> {});
        assertThat(client.runImap(command)).contains("* BYE").doesNotContain("t NO");
    }

    @Test
    @KnownBug(name = "imap_command_is_partly_applied", failure = "messages in Work")
    void failedMoveOfSeveralBatchesMovesNothing() throws IOException {
        fillInbox(9);
        failSecondBatch(() -> {});
        client.runImap("UID MOVE 1:9999 Work");
        assertThat(countMessages(other, "Work")).as("messages in Work").isZero();
    }

    @Test
    void commandOnOneBatchIsOneCommitWithManyKeywords() throws IOException {
        fillInbox(9);
        String keywords =
                IntStream.range(0, 40).mapToObj("keyword%013d"::formatted).collect(Collectors.joining(" "));
        for (String command : List.of(
                "UID STORE 1:1000 +FLAGS.SILENT (\\Deleted " + keywords + ")",
                "UID COPY 1:1000 Work",
                "UID MOVE 1:1000 INBOX",
                "EXPUNGE")) {
            long position = readAliceGroup(ReadTransaction::getPosition);
            client.requireOk(command);
            assertThat(readAliceGroup(ReadTransaction::getPosition) - position)
                    .as(command)
                    .isEqualTo(1);
        }
        client.requireOk("SELECT Work");
        assertThat(client.requireOk("STORE 1000 -FLAGS (\\Deleted)")).contains(keywords.split(" "));
    }

    @Test
    void commandOnOneBatchThatExceedsATransactionChangesNothing() throws IOException {
        fillInbox(7);
        String keywords = IntStream.range(0, 500).mapToObj("k%0127d"::formatted).collect(Collectors.joining(" "));
        String store = "UID STORE %d:%d +FLAGS.SILENT (\\Deleted " + keywords + ")";
        assertThat(client.runImap(store.formatted(1, 256))).contains("t NO [LIMIT]");
        assertThat(client.requireOk("SEARCH DELETED")).contains("* SEARCH\n");
        client.requireOk(store.formatted(1, 32));
        client.requireOk("CLOSE");
        assertThat(countMessages(other, "INBOX")).isEqualTo(224);
    }

    @Test
    void fetchThatLosesItsConnectionMarksNoMessage() throws Exception {
        other.appendMessage("INBOX", createLargeMessage("c", 600_000));
        client.requireOk("NOOP");
        CompletableFuture<Thread> connectionThread = new CompletableFuture<>();
        interceptor.runBefore(matchMethod("executeRead"), () -> {
            client.resetConnection();
            connectionThread.complete(Thread.currentThread());
        });
        client.sendText("t FETCH 1:3 BODY[]\r\n");
        assertThat(connectionThread.get().join(TestStore.TIMEOUT)).isTrue();
        assertThat(other.requireOk("STATUS INBOX (UNSEEN)")).contains("UNSEEN 3");
    }

    @Test
    void unsubscribeThatFailsAfterItsCommitIsNotRefused() throws IOException {
        other.requireOk("SUBSCRIBE Work");
        AtomicInteger commitCount = new AtomicInteger();
        interceptor.interceptOnce(
                matchMethod("runTransaction").and(_ -> commitCount.incrementAndGet() == 2),
                (_, _) -> new CommitOutcome.Refused(
                        TransactionId.fromName("refused"),
                        new KopraException(ErrorCode.UNAVAILABLE, "Injected").getError(),
                        0,
                        0));
        assertThat(client.runImap("UNSUBSCRIBE Work")).startsWith("* BYE");
    }

    @Test
    void failedUploadIsReportedAsUnavailable() throws IOException {
        interceptor.interceptOnce(matchMethod("uploadValue"), (_, _) -> {
            throw new KopraException(ErrorCode.UNAVAILABLE, "Injected");
        });
        assertThat(client.appendMessage(BOB_INBOX, createLargeMessage("c", 2 << 20)))
                .startsWith("* BYE [UNAVAILABLE]")
                .doesNotContain("t NO");
    }

    @Test
    void firstLoginSetsTheHomeOfAGroupThatAGrantHasCreated() throws IOException {
        String carol = "carol@example.com";
        Files.writeString(usersFile, Files.readString(usersFile) + carol + ":secret\n");
        other.requireOk("SETACL INBOX " + carol + " lr");
        ClientInterceptor placement = new ClientInterceptor();
        placement.runBefore(
                matchMethod("setPlacement").and(call -> call.getArgument(1).equals("a")), () -> {});

        assertThat(selectInbox(startServer(placement), carol).readStrings("LIST \"\" *"))
                .contains("#user.alice.INBOX");
        assertThat(placement.hasIntercepted()).isTrue();
    }

    private void failSecondBatch(Executable step) {
        AtomicInteger batchCount = new AtomicInteger();
        interceptor.runBefore(matchCall(_ -> batchCount.incrementAndGet() == 2), () -> {
            step.execute();
            throw new KopraException(ErrorCode.UNAVAILABLE, "Injected");
        });
    }

    private void fillInbox(int doublingCount) throws IOException {
        for (int index = 0; index < doublingCount; index++) {
            other.requireOk("COPY 1:* INBOX");
        }
    }

    /** Includes the messages of staging folders. */
    private long countBobMessages() {
        return TestStore.CLIENT
                .runReadOnlyTransaction(
                        storage.groupPrefix() + BOB, ReadMode.CURRENT, TestStore.TIMEOUT, Tables::getAccount)
                .getMessageCount();
    }

    private static long countMessages(TestClient session, String folder) throws IOException {
        return parseNumber(session.requireOk("STATUS " + folder + " (MESSAGES)"), "MESSAGES");
    }
}
