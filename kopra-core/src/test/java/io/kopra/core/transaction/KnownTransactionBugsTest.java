package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createNamedCall;
import static io.kopra.core.transaction.TestCalls.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.MessageSequence;
import io.kopra.junit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The open bugs that one group's log shows. */
class KnownTransactionBugsTest {
    private static final String SECRET = "private value";
    private static final Key SECRET_KEY = Key.fromText("secret");

    /** Its procedure returns the secret row, or quotes it in an exception if the argument is not empty. */
    private final TestGroup group = new TestGroup((transaction, argument) -> {
        ByteString value = Objects.requireNonNull(transaction.getValue(SECRET_KEY));
        if (!argument.isEmpty()) {
            throw new IllegalStateException("The row has " + value.toStringUtf8());
        }
        transaction.putValue(Key.fromText("other"), ByteString.EMPTY);
        return value;
    });

    @Test
    @KnownBug(name = "results_keep_deleted_rows", failure = "the transaction records after eight days")
    void deletedValueLeavesTheResultOfANamedIdWithinSevenDays() {
        commitCall(createCall(createPut("secret", SECRET)));
        assertThat(commitCall(createNamedCall("named", TestCalls.createProcedureCommit("")))
                        .getResult()
                        .toStringUtf8())
                .isEqualTo(SECRET);
        deleteSecretRow();

        group.wallMillis += Duration.ofDays(8).toMillis();
        commitCall(createCall(createPut("other", "").setTransactionId(TestCalls.createId(group.wallMillis))));

        assertThat(listStoredValues(RowSpace.TRANSACTION_IDS))
                .as("the transaction records after eight days")
                .noneMatch(value -> value.contains(SECRET));
    }

    /** Below cluster version 3, a record does not name the rows that its result quotes. */
    @Test
    @KnownBug(name = "backup_keeps_unrecognized_result", failure = "the backup after the deletion")
    void backupOmitsADeletedValueInAnOlderResult() {
        commitCall(createCall(createPut("secret", SECRET)));
        commitCall(createCall(TestCalls.createProcedureCommit("")));
        deleteSecretRow();

        assertThat(group.exportChunk(ExportGroup.getDefaultInstance()).toString())
                .as("the backup after the deletion")
                .doesNotContain(SECRET);
    }

    @Test
    @KnownBug(name = "delivery_marks_grow_without_limit", failure = "the marks of one sender")
    void receiverKeepsBoundedMarksForOneSender() {
        TestGroup receiver = new TestGroup();
        int generationCount = 1_000;
        MessageSequence predecessor = null;

        for (int generation = 1; generation <= generationCount; generation++) {
            Call.Builder call = createDelivery("", generation);
            call.getDeliveryBuilder().getSequenceBuilder().setShardGeneration(generation);
            if (predecessor != null) {
                call.getDeliveryBuilder().setPredecessor(predecessor);
            }
            assertThat(receiver.submitCall(call.build()).hasError()).isFalse();
            predecessor = call.getDelivery().getSequence();
            receiver.wallMillis += Duration.ofDays(1).toMillis();
        }

        assertThat(receiver.listStoredRows(RowSpace.HIGH_WATER_MARKS).size())
                .as("the marks of one sender")
                .isLessThan(generationCount);
    }

    @Test
    @KnownBug(name = "k27_two_fast_clocks_raise_id_floor", failure = "the transaction records after the correction")
    void idsExpireAfterTheClocksOfAClientAndTheOnlySiteWereAYearAhead() {
        int writeCount = 2_000;
        commitHourlyWrites(TestGroup.START_MILLIS + Duration.ofDays(365).toMillis(), 500);

        commitHourlyWrites(TestGroup.START_MILLIS, writeCount);

        assertThat(group.listStoredRows(RowSpace.TRANSACTION_IDS).size())
                .as("the transaction records after the correction")
                .isLessThan(writeCount / 2);
    }

    @Test
    void idsExpireAfterTheClocksOfAClientAndALeaderWereAYearAheadOfTheMajority() {
        int writeCount = 2_000;
        group.leaderClockOffsetMillis = Duration.ofDays(365).toMillis();
        commitHourlyWrites(TestGroup.START_MILLIS + group.leaderClockOffsetMillis, 500);
        group.leaderClockOffsetMillis = 0;

        commitHourlyWrites(group.wallMillis - Duration.ofDays(365).toMillis(), writeCount);

        assertThat(group.listStoredRows(RowSpace.TRANSACTION_IDS)).hasSizeLessThan(writeCount / 2);
    }

    @Test
    void idsExpireWithCorrectClocks() {
        int writeCount = 2_000;

        commitHourlyWrites(TestGroup.START_MILLIS, writeCount);

        assertThat(group.listStoredRows(RowSpace.TRANSACTION_IDS)).hasSizeLessThan(writeCount / 2);
    }

    /** One write in 10 s for three days. The client dates its ids as {@code IdClock} does, or at the suggested time. */
    @org.junit.jupiter.params.ParameterizedTest
    @org.junit.jupiter.params.provider.CsvSource({"true,1000000", "false,1000000", "true,30"})
    void measureRecords(boolean advances, int writesPerLeader) {
        commitHourlyWrites(TestGroup.START_MILLIS + Duration.ofDays(365).toMillis(), 500);
        long sampleMillis = 0, receivedMillis = 0;
        int refusalCount = 0, writeCount = 3 * 8640;
        for (int index = 0; index < writeCount; index++) {
            long nowMillis = index * 10_000L;
            group.wallMillis = TestGroup.START_MILLIS + nowMillis;
            group.proposer = new EvaluationContext.Proposer(1 + index / writesPerLeader, 0, 0, nowMillis * 1_000_000);
            long ageMillis = nowMillis - receivedMillis;
            long idMillis = Math.max(group.wallMillis, ageMillis > 86_400_000 ? 0 : sampleMillis + (advances ? ageMillis : 0));
            Response response = group.submitCall(createCall(createPut("key", "").setTransactionId(TestCalls.createId(idMillis))));
            if (response.hasError()) {
                refusalCount++;
                sampleMillis = response.getError().getMinTransactionTimeMillis();
                receivedMillis = nowMillis;
                commitCall(createCall(createPut("key", "").setTransactionId(TestCalls.createId(sampleMillis))));
            }
        }
        System.out.println("MEASURE advances=" + advances + " perLeader=" + writesPerLeader + " writes=" + writeCount + " refusals=" + refusalCount + " records=" + group.listStoredRows(RowSpace.TRANSACTION_IDS).size());
    }

    /** A client whose id is refused as too old dates it after the group's floor. */
    private void commitHourlyWrites(long startMillis, int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            group.wallMillis = startMillis + Duration.ofHours(index).toMillis();
            long idMillis = Math.max(group.wallMillis, group.state.getTransactionFloorMillis());
            commitCall(createCall(createPut("key", "").setTransactionId(TestCalls.createId(idMillis))));
        }
    }

    private void deleteSecretRow() {
        CommitRequest.Builder commit = createCommit();
        commit.getWritesBuilder().addMutationsBuilder().setDelete(SECRET_KEY.bytes());
        commitCall(createCall(commit));
    }

    private Response commitCall(Call call) {
        Response response = group.submitCall(call);
        assertThat(response.hasError()).as("%s", response).isFalse();
        return response;
    }

    private List<String> listStoredValues(RowSpace space) {
        return group.listStoredRows(space).stream()
                .map(row -> row.getValue().toStringUtf8())
                .toList();
    }

    private static Call.Builder createDelivery(String argument, long senderPosition) {
        Call.Builder call = createCall(createCommit()).toBuilder();
        call.getDeliveryBuilder()
                .setSenderGroupId("sender")
                .setMessage(TestCalls.createDeliveredMessage(argument))
                .getSequenceBuilder()
                .setPosition(senderPosition);
        return call;
    }
}
