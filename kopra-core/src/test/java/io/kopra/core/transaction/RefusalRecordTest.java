package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.core.model.ClusterVersions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gRPC client may act on the refusal of a first copy while its resend is under way. */
class RefusalRecordTest {
    private static final Key GUARD_KEY = Key.fromText("guard");

    private final TestGroup group = new TestGroup((transaction, _) -> {
        if (transaction.getValue(GUARD_KEY) == null) {
            throw ProcedureRefusedException.createRetryable("ABSENT", "The row is absent");
        }
        transaction.deleteRow(GUARD_KEY);
        return ByteString.EMPTY;
    });

    @BeforeEach
    void raiseClusterVersion() {
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
    }

    @Test
    void finalRefusalOfTheFirstCopyDecidesItsResendAndTakesNoPosition() {
        CommitRequest.Builder commit = createCommit()
                .setConditionalWrite(new ConditionalWriteBuilder()
                        .requireAbsent(GUARD_KEY)
                        .addLong(Key.fromText("count"), 1)
                        .build());
        group.submitCall(createCall(createPut("guard", "value")));
        assertThat(submitOverGrpc(commit).getError().getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
        CommitRequest.Builder deletion = createCommit();
        deletion.getWritesBuilder().addMutationsBuilder().setDelete(GUARD_KEY.bytes());
        assertThat(group.submitCall(createCall(deletion)).getPosition()).isEqualTo(2);

        Response response = submitOverGrpc(commit.setIsResend(true));

        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
    }

    @Test
    void retryableRefusalAtPositionZeroDecidesTheResendButNotARetry() {
        CommitRequest.Builder commit = createCommit();
        commit.getProcedureCallBuilder().setName(TestCalls.PROCEDURE_NAME);
        assertThat(submitOverGrpc(commit).getError().getIsRetryable()).isTrue();
        group.submitCall(createCall(createPut("guard", "value")));

        Response response = submitOverGrpc(commit.setIsResend(true));

        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
        assertThat(submitOverGrpc(commit.setRetryToken(response.getError().getRetryToken()))
                        .hasError())
                .isFalse();
    }

    @Test
    void refusalLeavesNoEntryBelowClusterVersion3() {
        group.clusterVersion = ClusterVersions.TIMERS;
        CommitRequest.Builder commit = createCommit();
        commit.getProcedureCallBuilder().setName(TestCalls.PROCEDURE_NAME);

        assertThat(submitOverGrpc(commit).getError().getIsRetryable()).isTrue();

        assertThat(group.log).isEmpty();
    }

    private Response submitOverGrpc(CommitRequest.Builder commit) {
        return group.submitCall(
                createCall(commit).toBuilder().setNeedsRefusalRecord(true).build());
    }
}
