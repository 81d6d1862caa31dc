package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.client.CommitOutcome.Refused;
import io.kopra.client.CommitOutcome.Unknown;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RetryStateTest {
    private static final Set<ErrorCode> DECIDING_CODES = Set.of(
            ErrorCode.STALE_POSITION,
            ErrorCode.CONDITION_FAILED,
            ErrorCode.PROCEDURE_FAILED,
            ErrorCode.LIMIT_EXCEEDED,
            ErrorCode.INVALID_REQUEST,
            ErrorCode.TRANSACTION_UNDONE);

    private final RetryState state = createState(CommitRequest.newBuilder());

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"OUTCOME_UNKNOWN", "ERROR_CODE_UNSPECIFIED", "UNRECOGNIZED"})
    void refusalOfTheOnlyCopyIsARefusal(ErrorCode code) {
        state.handleUnsentCopy("connection refused");
        state.handleResponse(RetryState.createErrorResponse(code, ""));
        assertThat(((Refused) state.getOutcome()).error().getCode()).isEqualTo(code);
        assertThat(state.getRequest().getCommit().getIsResend()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNRECOGNIZED")
    void onlyDecidingCodesResolveALostCopy(ErrorCode code) {
        CommitRequest firstCopy = state.getRequest().getCommit();
        state.handleLostResponse("connection reset");
        state.handleResponse(RetryState.createErrorResponse(code, ""));
        assertThat(state.getOutcome()).isInstanceOf(DECIDING_CODES.contains(code) ? Refused.class : Unknown.class);
        assertThat(state.getRequest().getCommit())
                .isEqualTo(firstCopy.toBuilder().setIsResend(true).build());
    }

    @Test
    void permissionRefusalThatTheGroupRecordedResolvesALostCopy() {
        state.handleLostResponse("connection reset");
        state.handleResponse(RetryState.createErrorResponse(ErrorCode.PERMISSION_DENIED, "").toBuilder()
                .setPosition(7)
                .build());
        assertThat(state.getOutcome()).isInstanceOf(Refused.class);
    }

    @Test
    void resendsTwiceToANodeThatReportsAnUnknownOutcomeAndThenTriesTheNext() {
        Response unknown = RetryState.createErrorResponse(ErrorCode.OUTCOME_UNKNOWN, "");
        assertThat(state.handleResponse(unknown)).isEqualTo(RetryState.Step.BACK_OFF);
        assertThat(state.handleResponse(unknown)).isEqualTo(RetryState.Step.BACK_OFF);
        assertThat(state.handleResponse(unknown)).isEqualTo(RetryState.Step.TRY_NEXT_NODE);
    }

    @Test
    void replacesAGeneratedIdBelowTheFloor() {
        long floorMillis = System.currentTimeMillis() + 3_600_000;
        Response.Builder refusal = Response.newBuilder();
        refusal.getErrorBuilder().setCode(ErrorCode.TRANSACTION_ID_TOO_OLD).setMinTransactionTimeMillis(floorMillis);
        assertThat(state.handleResponse(refusal.build())).isEqualTo(RetryState.Step.BACK_OFF);
        assertThat(state.getOutcome().transactionId().getCreationTimeMillis()).isGreaterThanOrEqualTo(floorMillis);
    }

    @Test
    void treatsACallersIdAsSentBefore() {
        RetryState named = createState(CommitRequest.newBuilder()
                .setTransactionId(TransactionId.fromName("order-1").bytes()));
        assertThat(named.getRequest().getCommit().getIsResend()).isTrue();
        named.handleResponse(RetryState.createErrorResponse(ErrorCode.NO_MAJORITY, ""));
        assertThat(named.getOutcome()).isInstanceOf(Unknown.class);
    }

    @Test
    void readsThePinOfADroppedResponseInsteadOfCreatingAnother() {
        RetryState read = new RetryState(
                Requests.createRead(
                        "group", ReadRequest.newBuilder().setCreatesPin(true).build()),
                TransactionId::generateId);
        read.handleResponse(RetryState.createErrorResponse(ErrorCode.OVERLOADED, "").toBuilder()
                .setPinId(9)
                .build());
        assertThat(read.getRequest().getRead())
                .isEqualTo(ReadRequest.newBuilder()
                        .setConsistency(Consistency.PINNED)
                        .setPinId(9)
                        .build());
    }

    private static RetryState createState(CommitRequest.Builder commit) {
        return new RetryState(Requests.createCommit("group", commit), TransactionId::generateId);
    }
}
