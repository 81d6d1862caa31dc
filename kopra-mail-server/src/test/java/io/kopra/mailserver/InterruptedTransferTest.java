package io.kopra.mailserver;

import static io.kopra.mailserver.ClientInterceptor.matchCall;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.ReadTransaction;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.client.ReadMode;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.launch.MailServer;
import io.kopra.mailstore.proto.AccountCall;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bob transfers the two messages of Alice's INBOX to his own, during an outage, a pause, a restore or a revocation. */
@Tag("slow")
class InterruptedTransferTest extends ServerFixture {
    private static final Duration PAUSE_DURATION = Duration.ofMinutes(3);

    private final ClientInterceptor interceptor = new ClientInterceptor();
    private final ClientInterceptor aliceInterceptor = new ClientInterceptor();
    private MailServer bobServer;
    private TestClient alice;
    private TestClient bob;

    @BeforeEach
    void selectFolders() throws IOException {
        deliverMessages("a", "b");
        alice = selectInbox(startServer(aliceInterceptor), ALICE);
        alice.requireOk("CREATE Work");
        alice.requireOk("SETACL INBOX " + BOB + " lrswite");
        bobServer = startServer(interceptor);
        bob = selectInbox(bobServer, BOB);
        bob.requireOk("SELECT #user.alice.INBOX");
    }

    @Test
    void failedDeletionOfAStagingFolderIsRetried() throws Exception {
        CompletableFuture<Object> retry = failPublicationAndCleanup(AccountCall::hasDeletesFolder);

        assertThat(bob.runImap("COPY 1:2 INBOX")).startsWith("t NO [UNAVAILABLE]");
        retry.get(TestStore.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(readGroup(BOB, Tables::getAccount).getSizeBytes()).isZero();
    }

    @Test
    void failedReleaseOfAClaimIsRetried() throws Exception {
        CompletableFuture<Object> retry = failPublicationAndCleanup(AccountCall::hasClaimMessages);

        assertThat(bob.runImap("MOVE 1:2 INBOX")).startsWith("t NO [UNAVAILABLE]");
        retry.get(TestStore.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        alice.requireOk("MOVE 1:2 Work");
    }

    @Test
    void shutdownDeletesTheStagingFolderOfARunningTransfer() throws Exception {
        CompletableFuture<Long> sizeAfterShutdown = new CompletableFuture<>();
        interceptor.runBefore(matchCall(AccountCall::hasCopyMessages), () -> {
            bobServer.close();
            sizeAfterShutdown.complete(readGroup(BOB, Tables::getAccount).getSizeBytes());
        });

        bob.sendText("t COPY 1:2 INBOX\r\n");
        assertThat(sizeAfterShutdown.get()).isZero();
    }

    @Test
    void moveThatIsPausedAfterItsClaimPublishesNoCopy() throws IOException {
        interceptor.interceptOnce(matchCall(AccountCall::hasCopyMessages), (arguments, request) -> {
            runAfterClaimExpiry("UID MOVE 1 Work");
            advanceWallClock(arguments);
            return request.call();
        });

        assertThat(bob.runImap("UID MOVE 1:2 INBOX")).contains("t NO [UNAVAILABLE]");
        assertThat(List.of(countMessages(ALICE, "INBOX"), countMessages(ALICE, "Work"), countMessages(BOB, "INBOX")))
                .containsExactly(1L, 1L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"UID MOVE 1 Work, * BYE, 0", "UID STORE 1 +FLAGS (x), * BYE, 1", "UID COPY 1 Work, * OK [COPYUID, 0"})
    void moveThatIsPausedBeforeItsDeletionDetectsAConflict(String command, String expectedResponse, long expectedCount)
            throws IOException {
        interceptor.runBefore(matchCall(AccountCall::hasExpungeMessages), () -> runAfterClaimExpiry(command));

        assertThat(bob.runImap("UID MOVE 1:2 INBOX")).startsWith(expectedResponse);
        assertThat(countMessages(ALICE, "INBOX")).isEqualTo(expectedCount);
        assertThat(countMessages(BOB, "INBOX")).isEqualTo(2);
    }

    @Test
    void moveKeepsNewFlagsIfTheTargetsLeaderRunsRelease06() throws IOException {
        interceptor.runBefore(matchCall(AccountCall::hasClaimMessages), () -> {
            alice.requireOk("STORE 1 +FLAGS (urgent)");
            interceptor.interceptOnce(matchCall(AccountCall::hasStoreFlags), (arguments, request) -> {
                AccountCall.Builder call = ClientInterceptor.parseCall(arguments).toBuilder();
                call.getStoreFlagsBuilder().clearOverrides();
                arguments[2] = call.build().toByteString();
                return request.call();
            });
        });

        bob.requireOk("MOVE 1:2 INBOX");

        assertThat(interceptor.hasIntercepted()).isTrue();
        bob.requireOk("SELECT INBOX");
        assertThat(bob.requireOk("SEARCH KEYWORD urgent")).startsWith("* SEARCH 1\n");
    }

    @Test
    void moveStoresDistinctNewFlagsWithOneCommit() throws IOException {
        interceptor.runBefore(matchCall(AccountCall::hasClaimMessages), () -> {
            alice.requireOk("STORE 1 +FLAGS (first \\Seen)");
            alice.requireOk("STORE 2 +FLAGS (second)");
            interceptor.runBefore(
                    matchCall(AccountCall::hasStoreFlags),
                    () -> interceptor.runBefore(matchCall(AccountCall::hasStoreFlags), () -> {}));
        });

        bob.requireOk("MOVE 1:2 INBOX");

        assertThat(interceptor.hasIntercepted()).as("a second commit of flags").isFalse();
        bob.requireOk("SELECT INBOX");
        assertThat(bob.requireOk("SEARCH SEEN KEYWORD first")).startsWith("* SEARCH 1\n");
        assertThat(bob.requireOk("SEARCH KEYWORD second")).startsWith("* SEARCH 2\n");
    }

    @Test
    void revocationWaitsForAClaimedMove() throws Exception {
        CompletableFuture<Void> revocationCommit = new CompletableFuture<>();
        CompletableFuture<Void> moveCompletion = new CompletableFuture<>();
        aliceInterceptor.interceptOnce(
                ClientInterceptor.matchMethod("runTransaction").and(call -> aliceGroupId.equals(call.getArgument(0))),
                (_, request) -> {
                    Object outcome = request.call();
                    revocationCommit.complete(null);
                    moveCompletion.get();
                    return outcome;
                });
        interceptor.runBefore(matchCall(AccountCall::hasExpungeMessages), () -> {
            alice.sendText("t SETACL INBOX " + BOB + " lr\r\n");
            revocationCommit.get();
        });

        String response = bob.runImap("MOVE 1 INBOX");
        moveCompletion.complete(null);
        assertThat(response).contains("t OK");
        assertThat(alice.readThrough("t .*")).contains("t OK");
        assertThat(bob.runImap("MOVE 1 INBOX")).doesNotContain("t OK");
        assertThat(List.of(countMessages(ALICE, "INBOX"), countMessages(BOB, "INBOX")))
                .containsExactly(1L, 1L);
    }

    @ParameterizedTest
    @CsvSource({
        ALICE + ", CLAIM_MESSAGES, 0",
        ALICE + ", COPY_MESSAGES, 2",
        ALICE + ", EXPUNGE_MESSAGES, 2",
        BOB + ", APPEND_MESSAGE, 0",
        BOB + ", CLAIM_MESSAGES, 0",
        BOB + ", COPY_MESSAGES, 0"
    })
    void restoreDuringAMoveDeletesNoOriginal(String owner, AccountCall.ActionCase step, long expectedCopyCount)
            throws IOException {
        // The backup has the staging folder and the claims, so only the new UIDVALIDITY can stop the MOVE.
        interceptor.runBefore(matchCall(call -> call.getActionCase() == step), () -> backUpAndRestore(owner));

        assertThat(bob.runImap("MOVE 1:2 INBOX")).startsWith("* BYE");
        assertThat(countMessages(ALICE, "INBOX")).isEqualTo(2);
        assertThat(countMessages(BOB, "INBOX")).isEqualTo(expectedCopyCount);
        assertThat(readGroup(BOB, Tables::getAccount).getMessageCount()).isEqualTo(expectedCopyCount);
    }

    /** Fails the commit that publishes the copies, and the next call that passes {@code isCleanup}. The future completes after the retry of that call. */
    private CompletableFuture<Object> failPublicationAndCleanup(Predicate<AccountCall> isCleanup) {
        CompletableFuture<Object> retry = new CompletableFuture<>();
        interceptor.runBefore(matchCall(AccountCall::hasCopyMessages), () -> {
            interceptor.runBefore(matchCall(isCleanup), () -> {
                interceptor.interceptOnce(matchCall(isCleanup), (_, request) -> {
                    Object outcome = request.call();
                    retry.complete(outcome);
                    return outcome;
                });
                throw new KopraException(ErrorCode.UNAVAILABLE, "Injected");
            });
            throw new KopraException(ErrorCode.UNAVAILABLE, "Injected");
        });
        return retry;
    }

    private void runAfterClaimExpiry(String command) throws IOException {
        aliceInterceptor.interceptOnce(matchCall(_ -> true), (arguments, request) -> {
            advanceWallClock(arguments);
            return request.call();
        });
        alice.requireOk(command);
    }

    private static void advanceWallClock(Object[] arguments) {
        AccountCall call = ClientInterceptor.parseCall(arguments);
        arguments[2] = call.toBuilder()
                .setWallMillis(call.getWallMillis() + PAUSE_DURATION.toMillis())
                .build()
                .toByteString();
    }

    private void backUpAndRestore(String owner) {
        List<Row> rows = readGroup(owner, group -> ImmutableList.copyOf(group.iterateRows(KeyRanges.ALL_KEYS)));
        RestoreChunk.Builder chunk =
                RestoreChunk.newBuilder().setRestoreId(1).addAllRows(rows).setIsLast(true);
        TestStore.CLIENT
                .executeCommit(
                        storage.groupPrefix() + owner,
                        CommitRequest.newBuilder().setRestoreChunk(chunk).build(),
                        TestStore.TIMEOUT)
                .requireCommitted();
    }

    private <T> T readGroup(String owner, Function<ReadTransaction, T> function) {
        return TestStore.CLIENT.runReadOnlyTransaction(
                storage.groupPrefix() + owner, ReadMode.CURRENT, TestStore.TIMEOUT, function);
    }

    private long countMessages(String owner, String folder) throws IOException {
        return parseNumber(selectInbox(server, owner).requireOk("STATUS " + folder + " (MESSAGES)"), "MESSAGES");
    }
}
