package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.ReadTransaction;
import io.kopra.api.StreamedValue;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Scan;
import io.kopra.api.table.Selection;
import io.kopra.api.table.Table;
import io.kopra.junit.KnownBug;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.StoredMessage;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mockito.invocation.InvocationOnMock;

/** Alice's INBOX, which has one message, changes between two reads of Bob's command. */
@Tag("slow")
class ConcurrentReadTest extends ServerFixture {
    private static final String SHARED = "#user.alice.INBOX";

    private final ClientInterceptor interceptor = new ClientInterceptor();
    private TestClient alice;
    private TestClient bob;

    @BeforeEach
    void shareInbox() throws IOException {
        deliverMessages("a");
        alice = selectInbox(server, ALICE);
        alice.requireOk("SETACL INBOX " + BOB + " lrswite");
        bob = selectInbox(startServer(interceptor), BOB);
    }

    @Test
    void selectCountsNoMessageFromItsUidNext() throws IOException {
        runBeforeScan(Tables.UID_BLOCKS, () -> deliverMessages("b"));

        assertThat(bob.requireOk("SELECT " + SHARED)).contains("* 1 EXISTS", "[UIDNEXT 2]");
        assertThat(interceptor.hasIntercepted()).isTrue();
        assertThat(bob.requireOk("NOOP")).contains("* 2 EXISTS");
    }

    @Test
    void selectIgnoresAnUnseenMessageThatArrivesAfterItsUids() throws IOException {
        alice.requireOk("STORE 1 +FLAGS (\\Seen)");
        runBeforeScan(
                Tables.UID_BLOCKS,
                () -> runBeforeScan(Tables.UID_BLOCKS, () -> {
                    deliverMessages("b");
                    runBeforeScan(Tables.UID_BLOCKS, () -> alice.requireOk("UID STORE 2 +FLAGS (\\Seen)"));
                }));

        assertThat(bob.requireOk("SELECT " + SHARED)).contains("* 1 EXISTS").doesNotContain("UNSEEN");
    }

    @ParameterizedTest
    @CsvSource({
        "STATUS %s (MESSAGES SIZE DELETED), COPY 1 INBOX, 2",
        "STATUS %s (MESSAGES SIZE DELETED), EXPUNGE, 0",
        "LIST \"\" %s RETURN (STATUS (MESSAGES SIZE DELETED)), EXPUNGE, 0"
    })
    void statusSumsOnlyTheMessagesThatItCounts(String command, String concurrentCommand, long expectedCount)
            throws IOException {
        alice.requireOk("STORE 1 +FLAGS (\\Deleted)");
        interceptor.runBefore(
                ClientInterceptor.matchMethod("runReadOnlyTransaction").or(matchScan(Tables.MESSAGES)),
                () -> alice.requireOk(concurrentCommand));

        String response = bob.requireOk(command.formatted(SHARED));

        assertThat(interceptor.hasIntercepted()).isTrue();
        assertThat(parseNumber(response, "MESSAGES")).isEqualTo(expectedCount);
        assertThat(parseNumber(response, "DELETED")).isEqualTo(expectedCount);
        assertThat(parseNumber(response, "SIZE"))
                .isEqualTo(expectedCount * createMessage("a").length());
    }

    @ParameterizedTest
    @CsvSource({"COPY 1 INBOX", "EXPUNGE"})
    void statusIgnoresAChangeBetweenItsCountAndItsScan(String concurrentCommand) throws IOException {
        alice.requireOk("STORE 1 +FLAGS (\\Deleted)");
        AtomicBoolean hasRun = runBeforePinnedScan(() -> alice.requireOk(concurrentCommand));

        String response = bob.requireOk("STATUS " + SHARED + " (MESSAGES SIZE)");

        assertThat(hasRun).isTrue();
        assertThat(parseNumber(response, "MESSAGES")).isEqualTo(1);
        assertThat(parseNumber(response, "SIZE")).isEqualTo(createMessage("a").length());
    }

    @ParameterizedTest
    @CsvSource({"STATUS %s (MESSAGES SIZE)", "LIST \"\" %s RETURN (STATUS (MESSAGES SIZE))"})
    void statusSurvivesTheLossOfItsPin(String command) throws IOException {
        AtomicBoolean hasRun = runBeforePinnedScan(() -> {
            deliverMessages("b");
            throw new KopraException(ErrorCode.POSITION_TOO_OLD, "The pin is lost");
        });

        String response = bob.requireOk(command.formatted(SHARED));

        assertThat(hasRun).isTrue();
        assertThat(response).containsOnlyOnce("* STATUS");
        assertThat(parseNumber(response, "MESSAGES")).isEqualTo(2);
        assertThat(parseNumber(response, "SIZE"))
                .isEqualTo(2L * createMessage("a").length());
    }

    @ParameterizedTest
    @CsvSource({"UID SEARCH", "UID SEARCH RETURN (ALL)"})
    void searchReportsEveryChangeUpToItsModSeq(String command) throws IOException {
        deliverMessages("b");
        long modSeq = parseNumber(bob.requireOk("SELECT " + SHARED + " (CONDSTORE)"), "HIGHESTMODSEQ");
        runBeforeScan(
                Tables.MESSAGES,
                () -> runBeforeScan(Tables.MESSAGES, () -> {
                    alice.requireOk("UID STORE 1 +FLAGS (first)");
                    alice.requireOk("UID STORE 2 +FLAGS (second)");
                }));

        assertThat(bob.requireOk(command + " MODSEQ " + modSeq)).contains("MODSEQ " + (modSeq + 2), "* 1 FETCH");
    }

    @ParameterizedTest
    @CsvSource({"UNSEEN, true", "SUBJECT a, false"})
    void searchReturnsNoUnannouncedMessage(String criteria, boolean readsBitmaps) throws IOException {
        bob.requireOk("SELECT " + SHARED);
        runBeforeScan(readsBitmaps ? Tables.UID_BLOCKS : Tables.MESSAGES, () -> deliverMessages("aa"));

        assertThat(bob.requireOk("UID SEARCH " + criteria)).startsWith("* SEARCH 1\n");
        assertThat(interceptor.hasIntercepted()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "UID SEARCH NOT BODY absent-text, '(?s)\\* SEARCH 1\nt OK.*'",
        "FETCH 1:2 BODYSTRUCTURE, '(?s)\\* 1 FETCH[^\n]*\nt OK \\[EXPUNGEISSUED.*'",
        "UID COPY 1:2 INBOX, '(?s).*t OK \\[COPYUID \\d+ 1 1].*'",
        "MOVE 1:2 INBOX, '(?s).*t NO \\[EXPUNGEISSUED.*'"
    })
    void commandSkipsALargeMessageThatIsExpungedDuringItsDownload(String command, String expectedResponse)
            throws IOException {
        prepareExpungeDuringDownload();

        assertThat(bob.runImap(command)).matches(expectedResponse);
        assertThat(interceptor.hasIntercepted()).isTrue();
    }

    @Test
    @KnownBug(name = "fetch_beside_expunge_closes_connection", failure = "the response to the FETCH")
    void fetchSkipsALargeBodyThatIsExpungedDuringItsDownload() throws IOException {
        prepareExpungeDuringDownload();

        bob.sendText("t UID FETCH 2 BODY.PEEK[]\r\n");
        assertThatCode(() -> assertThat(bob.readThrough("t .*")).contains("t OK"))
                .as("the response to the FETCH")
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({"UID SEARCH", "UID SEARCH RETURN (MAX)"})
    void searchHasAModSeqIfItsMatchIsExpunged(String command) throws IOException {
        alice.requireOk("STORE 1 +FLAGS (\\Deleted)");
        bob.requireOk("SELECT " + SHARED + " (CONDSTORE)");
        runBeforeScan(Tables.MESSAGES, () -> runBeforeScan(Tables.MESSAGES, () -> alice.requireOk("EXPUNGE")));

        assertThat(bob.requireOk(command + " MODSEQ 1")).containsPattern(" 1 \\(?MODSEQ 2");
        assertThat(interceptor.hasIntercepted()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"SELECT #user.alice.Work", "GETMETADATA #user.alice.Work /shared/comment"})
    void commandDoesNotReportADeletedFolderAsEmpty(String command) throws IOException {
        alice.requireOk("CREATE Work");
        alice.requireOk("COPY 1 Work");
        alice.requireOk("SETMETADATA Work (/shared/comment \"x\")");
        alice.requireOk("SETACL Work " + BOB + " lr");
        Predicate<InvocationOnMock> isRead =
                matchRead(_ -> true).or(ClientInterceptor.matchMethod("runReadOnlyTransaction"));
        interceptor.runBefore(isRead, () -> interceptor.runBefore(isRead, () -> alice.requireOk("DELETE Work")));

        assertThat(bob.runImap(command)).contains("t NO");
        assertThat(interceptor.hasIntercepted()).isTrue();
    }

    private void prepareExpungeDuringDownload() throws IOException {
        alice.appendMessage("INBOX (\\Deleted)", createLargeMessage("large", 1 << 20));
        bob.requireOk("SELECT " + SHARED);
        ByteString chunkPrefix = readAliceGroup(transaction -> {
            StoredMessage large =
                    Tables.MESSAGES.readRows(transaction, Selection.ALL).getLast();
            StreamedValue tail = StreamedValue.decodeReference(
                    Objects.requireNonNull(transaction.getValue(Tables.createStreamedTailKey(large.getContentId()))));
            return StreamedValue.createChunkPrefix(tail.uploadId()).bytes();
        });
        interceptor.runBefore(
                matchRead(query -> query.getGet().startsWith(chunkPrefix)), () -> alice.requireOk("EXPUNGE"));
    }

    /** Runs {@code step} before the first scan of messages in the next read-only transaction. */
    private AtomicBoolean runBeforePinnedScan(Executable step) {
        ByteString prefix = computeScanPrefix(Tables.MESSAGES);
        AtomicBoolean hasRun = new AtomicBoolean();
        interceptor.interceptOnce(ClientInterceptor.matchMethod("runReadOnlyTransaction"), (arguments, request) -> {
            @SuppressWarnings("unchecked")
            Function<ReadTransaction, Object> function = (Function<ReadTransaction, Object>) arguments[3];
            arguments[3] = function.<ReadTransaction>compose(transaction ->
                    Reflection.newProxy(ReadTransaction.class, (_, method, values) -> {
                        if (method.getName().equals("scanPage")
                                && ((Scan) values[0]).getRange().getStart().startsWith(prefix)
                                && !hasRun.getAndSet(true)) {
                            step.execute();
                        }
                        return method.invoke(transaction, values);
                    }));
            return request.call();
        });
        return hasRun;
    }

    private void runBeforeScan(Table<?> table, Executable step) {
        interceptor.runBefore(matchScan(table), step);
    }

    private Predicate<InvocationOnMock> matchScan(Table<?> table) {
        ByteString prefix = computeScanPrefix(table);
        return matchRead(query -> query.getScan().getRange().getStart().startsWith(prefix));
    }

    private ByteString computeScanPrefix(Table<?> table) {
        long folderId = readAliceGroup(transaction ->
                Tables.FOLDERS.readRows(transaction, Selection.ALL).getFirst().getId());
        return table.createScan(Selection.matchPrefix(folderId)).getRange().getStart();
    }

    private Predicate<InvocationOnMock> matchRead(Predicate<Query> filter) {
        return ClientInterceptor.matchMethod("executeRead")
                .and(invocation -> aliceGroupId.equals(invocation.getArgument(0))
                        && invocation.<ReadRequest>getArgument(1).getQueriesList().stream()
                                .anyMatch(filter));
    }
}
