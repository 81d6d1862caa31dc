package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createNamedCall;
import static io.kopra.core.transaction.TestCalls.createProcedureCommit;
import static io.kopra.core.transaction.TestCalls.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Transaction;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.proto.Call;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup has a procedure's output exactly while the rows have the bytes that it quotes. */
class QuotedRowsTest {
    private static final String SECRET = "private value";
    private static final Key SECRET_KEY = Key.fromText("secret");

    private int runCount;
    private final TestGroup group = new TestGroup(this::executeProcedure);

    private ByteString executeProcedure(Transaction transaction, ByteString argument) {
        runCount++;
        ByteString value = Objects.requireNonNull(transaction.getValue(SECRET_KEY));
        switch (argument.toStringUtf8()) {
            case "throw" -> throw new IllegalStateException("The row has " + value.toStringUtf8());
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
