package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createNamedCall;
import static io.kopra.core.transaction.TestCalls.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.HiddenEntries;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.ResultErasure;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IdleIdsTest {
    private static final String SECRET = "private value";
    private static final long IDLE_MILLIS = Duration.ofDays(2).toMillis();

    private final TestGroup group = new TestGroup((transaction, _) -> {
        ByteString value = Objects.requireNonNull(transaction.getValue(Key.fromText("secret")));
        transaction.deleteRow(Key.fromText("secret"));
        return value;
    });
    private final Call popCall = createCall(TestCalls.createProcedureCommit(""));

    @BeforeEach
    void popSecret() {
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
        group.submitCall(createCall(createPut("secret", SECRET)));
        assertThat(group.submitCall(popCall).getResult().toStringUtf8()).isEqualTo(SECRET);
    }

    @Test
    void deletedValueLeavesTheResultsOfAnIdleGroup() {
        group.wallMillis += IDLE_MILLIS;

        expireIds(group.state.getHistoryId());

        assertThat(group.listStoredRows(RowSpace.TRANSACTION_IDS)).isEmpty();
        assertThat(group.submitCall(popCall).getError().getCode()).isEqualTo(ErrorCode.TRANSACTION_ID_TOO_OLD);
        assertThat(HiddenEntries.isHidden(group.state)).isTrue();
        assertThat(IdleIds.areExpirable(group.state, group.wallMillis)).isFalse();
    }

    @Test
    void namedIdKeepsItsResult() {
        group.submitCall(createCall(createPut("secret", SECRET)));
        Call namedCall = createNamedCall("named", TestCalls.createProcedureCommit(""));
        group.submitCall(namedCall);
        group.wallMillis += IDLE_MILLIS;

        expireIds(group.state.getHistoryId());

        assertThat(group.listStoredRows(RowSpace.TRANSACTION_IDS)).hasSize(1);
        assertThat(group.submitCall(namedCall).getResult().toStringUtf8()).isEqualTo(SECRET);
    }

    @Test
    void entryDuringTheWindowPreventsTheExpiry() {
        long idleHistoryId = group.state.getHistoryId();
        group.wallMillis += IDLE_MILLIS;
        group.submitCall(createCall(createPut("other", "")));

        expireIds(idleHistoryId);

        assertThat(group.submitCall(popCall).getResult().toStringUtf8()).isEqualTo(SECRET);
    }

    @Test
    void leaderClockAheadOfTheMajorityExpiresNoId() {
        group.wallMillis += IDLE_MILLIS;
        group.leaderClockOffsetMillis = IDLE_MILLIS;

        expireIds(group.state.getHistoryId());

        assertThat(group.submitCall(popCall).getResult().toStringUtf8()).isEqualTo(SECRET);
    }

    private void expireIds(long idleHistoryId) {
        Response response = group.submitCall(Call.newBuilder()
                .setResultErasure(ResultErasure.newBuilder().setIdleHistoryId(idleHistoryId))
                .build());
        assertThat(response.hasError()).as("%s", response).isFalse();
    }
}
