package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createNamedCall;
import static io.kopra.core.transaction.TestCalls.createProcedureCommit;
import static io.kopra.core.transaction.TestCalls.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.Transaction;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.table.Table;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.proto.Call;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup has a procedure's output exactly while the rows have the bytes that it quotes. */
class QuotedRowsTest {
    private static final String SECRET = "private value";
    private static final Key SECRET_KEY = Key.fromText("secret");

    private static final int SLICE_BYTES = 500;

    private int runCount;
    private final TestGroup group = new TestGroup(this::executeProcedure);

    private ByteString executeProcedure(Transaction transaction, ByteString argument) {
        runCount++;
        ByteString value = Objects.requireNonNull(transaction.getValue(SECRET_KEY));
        switch (argument.toStringUtf8()) {
            case "throw" -> throw new IllegalStateException("The row has " + value.toStringUtf8());
            case "refuse" -> throw new ProcedureRefusedException("OWN_CODE", "The row has " + value.toStringUtf8());
            case "duplicate" -> throw new ProcedureRefusedException(Table.DUPLICATE_KEY, "The entry 4711 conflicts");
            case "slice" -> value = value.substring((runCount - 1) * SLICE_BYTES, runCount * SLICE_BYTES);
            case "pop" -> transaction.deleteRow(SECRET_KEY);
            case "move" -> {
                transaction.deleteRow(SECRET_KEY);
                transaction.putValue(Key.fromText("other"), value);
            }
            case "field" -> value = TestCalls.encodeText("field: " + SECRET);
            case "large" -> value = value.concat(ByteString.copyFrom(new byte[100_000]));
            case "receipt" -> value = TestCalls.encodeText("order 17 is accepted");
            default -> {}
        }
        return value;
    }

    @BeforeEach
    void putSecret() {
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
        group.submitCall(createCall(createPut("secret", SECRET + ", unread")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"get", "pop", "field", "large", "throw"})
    void backupOmitsAnOutputThatQuotesADeletedValue(String argument) {
        Call call = createNamedCall("name", createProcedureCommit(argument));
        Response firstResponse = group.submitCall(call);
        group.submitCall(createCall(createProcedureCommit(argument)));
        deleteSecretRow();
        int expectedRunCount = runCount;

        assertThat(exportBackup().build().toString()).doesNotContain(SECRET, "secret");
        assertThat(group.submitCall(call).getResult()).isEqualTo(firstResponse.getResult());
        Response response = resendAfterRestore(call);
        assertThat(response.getIsResultErased()).isEqualTo(!firstResponse.hasError());
        assertThat(response.getError().getCode())
                .isEqualTo(firstResponse.getError().getCode());
        assertThat(runCount).isEqualTo(expectedRunCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"move", "receipt"})
    void backupKeepsAResultWithoutDeletedBytes(String argument) {
        Call call = createNamedCall("name", createProcedureCommit(argument));
        ByteString expectedResult = group.submitCall(call).getResult();
        deleteSecretRow();

        assertThat(resendAfterRestore(call).getResult()).isEqualTo(expectedResult);
    }

    @Test
    void resultStaysInBackupsUntilTheQuotedFieldIsOverwritten() {
        Call call = createNamedCall("name", createProcedureCommit("field"));
        ByteString expectedResult = group.submitCall(call).getResult();
        group.submitCall(createCall(createPut("secret", "seen," + SECRET)));
        assertThat(resendAfterRestore(call).getResult()).isEqualTo(expectedResult);

        group.submitCall(createCall(createPut("secret", "another value")));

        assertThat(exportBackup().build().toString()).doesNotContain(SECRET);
    }

    @Test
    void backupKeepsTheRefusalCodeOfAnOmittedText() {
        Call call = createNamedCall("name", createProcedureCommit("refuse"));
        group.submitCall(call);
        deleteSecretRow();

        Response response = resendAfterRestore(call);

        assertThat(response.getError().getRefusalCode()).isEqualTo("OWN_CODE");
        assertThat(response.getError().getMessage()).contains("omits").doesNotContain(SECRET);
    }

    @Test
    void backupOmitsTheIndexKeysOfADuplicateKeyRefusal() {
        Call call = createNamedCall("name", createProcedureCommit("duplicate"));
        group.submitCall(call);
        deleteSecretRow();

        assertThat(exportBackup().build().toString()).doesNotContain("4711 conflicts");
        assertThat(resendAfterRestore(call).getError().getRefusalCode()).isEqualTo(Table.DUPLICATE_KEY);
    }

    /** The outputs fill two batches, and each is a different slice of the row. */
    @Test
    void exportReadsALargeRowOnceForABatchOfRecords() {
        List<String> slices = IntStream.range(0, 200)
                .mapToObj(index -> "%04d,".formatted(index).repeat(SLICE_BYTES / 5))
                .toList();
        group.submitCall(createCall(createPut("secret", String.join("", slices))));
        List<Call> calls = IntStream.range(0, slices.size())
                .mapToObj(index -> createNamedCall("name" + index, createProcedureCommit("slice")))
                .toList();
        calls.forEach(group::submitCall);
        String evenSlices = IntStream.range(0, slices.size() / 2)
                .mapToObj(index -> slices.get(2 * index))
                .collect(Collectors.joining());
        group.submitCall(createCall(createPut("secret", evenSlices)));
        group.readCount = 0;

        GroupChunk chunk = group.exportChunk(ExportGroup.getDefaultInstance());

        assertThat(group.readCount).isLessThan(20);
        assertThat(chunk.getNextPageToken().isEmpty()).isTrue();
        assertThat(group.restoreBackup(exportBackup()).hasError()).isFalse();
        for (int index = 0; index < calls.size(); index++) {
            assertThat(group.submitCall(calls.get(index)).getResult().toStringUtf8())
                    .isEqualTo(index % 2 == 0 ? slices.get(index) : "");
        }
    }

    @Test
    void backupOmitsTheErrorTextOfADeadLetter() {
        Call.Builder call = createCall(createCommit()).toBuilder();
        call.getDeliveryBuilder()
                .setSenderGroupId("sender")
                .setMessage(TestCalls.createDeliveredMessage("refuse"))
                .getSequenceBuilder()
                .setPosition(1);
        group.submitCall(call.build());
        deleteSecretRow();

        assertThat(group.exportChunk(ExportGroup.getDefaultInstance()).getMessagesList())
                .singleElement()
                .asString()
                .contains("sender", "refuse", "OWN_CODE")
                .doesNotContain(SECRET);
        // The chunk of an earlier release has the text.
        assertThat(new GroupExport(0, group.state, group)
                        .testSourceRanges(
                                RowSpace.DEAD_LETTERS.encodeKey(ByteString.EMPTY), ByteString.EMPTY, _ -> true))
                .isFalse();
    }

    @Test
    void counterStaysInBackupsUntilItsRowIsDeleted() {
        group.submitCall(createCall(createPut("secret", "00000001")));
        Call call = createNamedCall("name", createProcedureCommit("get"));
        group.submitCall(call);
        group.submitCall(createCall(createPut("secret", "00000002")));
        assertThat(exportBackup().build().toString()).contains("00000001");

        deleteSecretRow();

        assertThat(resendAfterRestore(call).getIsResultErased()).isTrue();
    }

    @Test
    void incrementalBackupReusesNoChunkOfRecordsWithQuotes() {
        assertThat(isRecordChunkReusable()).isTrue();

        group.submitCall(createCall(createProcedureCommit("get")));

        assertThat(isRecordChunkReusable()).isFalse();
    }

    @Test
    void noQuoteIsStoredBelowClusterVersion3() {
        group.clusterVersion = ClusterVersions.RELEASE_0_7 - 1;

        group.submitCall(createCall(createProcedureCommit("get")));

        assertThat(group.state.getHasRowQuotes()).isFalse();
    }

    private boolean isRecordChunkReusable() {
        return new GroupExport(0, group.state, group)
                .testSourceRanges(RowSpace.TRANSACTION_IDS.encodeKey(ByteString.EMPTY), ByteString.EMPTY, _ -> true);
    }

    private RestoreChunk.Builder exportBackup() {
        return group.createBackup()
                .clearTransactionRows()
                .addAllTransactionRows(
                        group.exportChunk(ExportGroup.getDefaultInstance()).getTransactionRowsList());
    }

    private Response resendAfterRestore(Call call) {
        assertThat(group.restoreBackup(exportBackup()).hasError()).isFalse();
        return group.submitCall(call);
    }

    private void deleteSecretRow() {
        CommitRequest.Builder commit = createCommit();
        commit.getWritesBuilder().addMutationsBuilder().setDelete(SECRET_KEY.bytes());
        assertThat(group.submitCall(createCall(commit)).hasError()).isFalse();
    }
}
