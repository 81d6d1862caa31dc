package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.BufferedTransaction;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.ReadTransaction;
import io.kopra.api.ReadVersion;
import io.kopra.api.RowReader;
import io.kopra.api.Transaction;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.junit.KnownBug;
import io.kopra.mailstore.AccountProcedure;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.AccountCall;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class UidValidityTest extends ServerFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UID FETCH 2 BODY[]",
                "UID STORE 2 +FLAGS (\\Deleted)",
                "UID MOVE 2 INBOX",
                "UID COPY 2 INBOX",
                "UID EXPUNGE 2",
                "UID SEARCH ALL",
                "NOOP",
                "CLOSE",
                "IDLE"
            })
    void restoreEndsASessionBeforeItUsesAReusedUid(String command) throws IOException {
        deliverMessages("kept");
        List<Row> backup = readAliceRows();
        deliverMessages("lost");
        TestClient client = selectInbox(server, ALICE);
        restoreRows(backup);
        deliverMessages("new");

        assertThat(client.runImap(command)).contains("* BYE").doesNotContain("FETCH", "t OK");
        assertThat(selectInbox(server, ALICE).requireOk("UID FETCH 2:* (FLAGS BODY.PEEK[])"))
                .contains("FLAGS ()", "UID 2", createMessage("new"))
                .doesNotContain("UID 3");
    }

    @Test
    void restoreEndsIdle() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        List<Row> backup = readAliceRows();
        client.sendText("t IDLE\r\n");
        deliverMessages("lost");
        client.readThrough("\\* 1 EXISTS");

        restoreRows(backup);

        assertThat(client.readLine()).startsWith("* BYE");
    }

    @Test
    void eachRestoreExceedsEveryUndoneUidValidity() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("CLOSE");
        List<Row> backup = readAliceRows();

        for (int index = 0; index < 50; index++) {
            client.requireOk("CREATE f" + index);
        }
        long previous = readUidValidity(client, "f49");
        for (int restoreCount = 0; restoreCount < 3; restoreCount++) {
            restoreRows(backup);
            long current = readUidValidity(client, "INBOX");
            assertThat(current).isGreaterThan(previous).isEqualTo(readUidValidity(client, "INBOX"));
            previous = current;
        }
    }

    @Test
    void appendAfterARestoreReturnsTheNewUidValidity() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("CLOSE");
        long previous = readUidValidity(client, "INBOX");
        restoreRows(readAliceRows());

        assertThat(parseNumber(client.appendMessage("INBOX", createMessage("a")), "APPENDUID"))
                .isGreaterThan(previous)
                .isEqualTo(readUidValidity(client, "INBOX"));
    }

    @Test
    void renewsAnAccountAtTheLimitOfItsFolderRows() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("CLOSE");
        // With its encoding, each folder takes about 62,000 bytes, so 67 fit into 4 MiB.
        String keywords = IntStream.range(0, 480).mapToObj("k%0126d"::formatted).collect(Collectors.joining(" "));
        for (int index = 0; index < 67; index++) {
            client.requireOk("CREATE f" + index);
            assertThat(client.appendMessage("f" + index + " (" + keywords + ")", "A: b\r\n"))
                    .contains("t OK");
        }
        String inbox = "INBOX (" + keywords + ")";
        assertThat(client.appendMessage(inbox, "A: b\r\n")).contains("t NO [LIMIT]");
        client.requireOk("DELETE f0");
        assertThat(client.appendMessage(inbox, "A: b\r\n")).contains("t OK");
        String response = "t OK";
        for (int index = 0; index < 1_000 && response.contains("t OK"); index++) {
            response = client.runImap("SETACL f1 u%0199d@example.com l".formatted(index));
        }
        assertThat(response).contains("t NO [LIMIT]");
        long previous = readUidValidity(client, "f1");

        restoreRows(readAliceRows());

        assertThat(readUidValidity(client, "f1")).isGreaterThan(previous);
    }

    @Test
    void reusedNameGetsAHigherUidValidity() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("CREATE Older");
        client.requireOk("CREATE Work");
        long original = readUidValidity(client, "Work");
        client.requireOk("RENAME Work Archive");
        assertThat(readUidValidity(client, "Archive")).isEqualTo(original);

        client.requireOk("RENAME Older Work");
        long renamed = readUidValidity(client, "Work");
        client.requireOk("DELETE Work");
        client.requireOk("CREATE Work");

        assertThat(renamed).isStrictlyBetween(original, readUidValidity(client, "Work"));
    }

    @Test
    void deliveryThatARestoreUndidIsStoredAgain() throws IOException {
        deliverMessages("kept");
        List<Row> backup = readAliceRows();
        deliverMessages("lost");
        restoreRows(backup);

        deliverMessages("kept", "lost");

        assertThat(selectInbox(server, ALICE).requireOk("FETCH 1:* BODY.PEEK[]"))
                .containsOnlyOnce("Subject: kept")
                .containsOnlyOnce("Subject: lost");
    }

    @Test
    void rollbackExceedsTheValuesOfUndoneRenewals() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("CLOSE");
        long renewedUidValidity = computeUidValidityAfterRollback(Instant.now().getEpochSecond() + 600, 1);

        restoreRows(readAliceRows());
        long firstUidValidity = readUidValidity(client, "INBOX");
        restoreRows(readAliceRows());

        assertThat(readUidValidity(client, "INBOX"))
                .isStrictlyBetween(firstUidValidity, renewedUidValidity)
                .isLessThanOrEqualTo(Instant.now().getEpochSecond());
    }

    @Test
    void rollbacksToOnePositionGetDifferentValuesIfTheClockIsFarBehind() throws IOException {
        long stored = readUidValidity(selectInbox(server, ALICE), "INBOX");

        assertThat(List.of(
                        computeUidValidityAfterRollback(stored - 10, 1),
                        computeUidValidityAfterRollback(stored - 10, 2)))
                .doesNotHaveDuplicates()
                .allMatch(uidValidity -> uidValidity > stored);
    }

    @Test
    @KnownBug(name = "uid_validity_repeats_after_rollback", failure = "renewed UIDVALIDITY")
    void rollbackExceedsAnUndoneValueOfAFasterClock() throws IOException {
        long stored = readUidValidity(selectInbox(server, ALICE), "INBOX");
        long undone = computeUidValidityAfterRollback(stored + 600, 1);
        assertThat(computeUidValidityAfterRollback(stored + 300, 2))
                .as("renewed UIDVALIDITY")
                .isGreaterThan(undone);
    }

    @Test
    @KnownBug(name = "undeclared_rollback_reuses_uids", failure = "UIDVALIDITY and UID")
    void undeclaredRollbackReusesNoUid() throws IOException {
        deliverMessages("kept");
        List<Row> rows = readAliceRows();
        String lostResponse = selectInbox(server, ALICE).appendMessage("INBOX", createMessage("lost"));
        TestStore.CLIENT
                .runTransaction(aliceGroupId, TestStore.TIMEOUT, transaction -> {
                    transaction.deleteRange(KeyRanges.ALL_KEYS);
                    rows.forEach(row -> transaction.putValue(Key.fromBytes(row.getKey()), row.getValue()));
                })
                .requireCommitted();
        assertThat(selectInbox(server, ALICE).appendMessage("INBOX", createMessage("new")))
                .as("UIDVALIDITY and UID")
                .isNotEqualTo(lostResponse);
    }

    @Test
    void rollbackExceedsTheValuesOfUndoneFolderCreations() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        long renewedUidValidity = computeUidValidityAfterRollback(readUidValidity(client, "INBOX") + 10, 1);
        for (int index = 0; index < 50; index++) {
            client.requireOk("CREATE f" + index);
        }

        assertThat(renewedUidValidity).isGreaterThan(readUidValidity(client, "f49"));
    }

    /** Runs the procedure on Alice's rows and position with another reset token, and commits nothing. */
    private long computeUidValidityAfterRollback(long wallSeconds, long resetToken) {
        return readAliceGroup(stored -> {
            RowReader reader = new RowReader() {
                @Override
                public ByteString getValue(ByteString key) {
                    return stored.getValue(Key.fromBytes(key));
                }

                @Override
                public QueryResult scanRows(Scan scan) {
                    return stored.scanPage(scan);
                }
            };
            Transaction transaction = new BufferedTransaction(
                    aliceGroupId,
                    () -> new ReadVersion(stored.getPosition(), stored.getHistoryId(), resetToken),
                    reader);
            new AccountProcedure()
                    .execute(
                            transaction,
                            AccountCall.newBuilder()
                                    .setWallMillis(wallSeconds * 1_000)
                                    .setObservedResetToken(resetToken)
                                    .build()
                                    .toByteString());
            return Tables.getAccount(transaction).getLastUidValidity();
        });
    }

    private void restoreRows(List<Row> rows) {
        RestoreChunk.Builder chunk = RestoreChunk.newBuilder()
                .setRestoreId(readAliceGroup(ReadTransaction::getPosition))
                .addAllRows(rows)
                .setIsLast(true);
        TestStore.CLIENT
                .executeCommit(
                        aliceGroupId,
                        CommitRequest.newBuilder().setRestoreChunk(chunk).build(),
                        TestStore.TIMEOUT)
                .requireCommitted();
    }

    private static long readUidValidity(TestClient client, String folder) throws IOException {
        return parseNumber(client.requireOk("STATUS " + folder + " (UIDVALIDITY)"), "UIDVALIDITY");
    }
}
