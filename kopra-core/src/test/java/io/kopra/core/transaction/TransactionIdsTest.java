package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createId;
import static io.kopra.core.transaction.TestCalls.createProcedureCommit;
import static io.kopra.core.transaction.TestCalls.createPut;
import static io.kopra.core.transaction.TestCalls.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.proto.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionIdsTest {
    private static final long WINDOW_MILLIS =
            NodeSettings.Timing.DEFAULT.deduplicationWindow().toMillis();
    private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

    private final TestGroup group = new TestGroup(
            (transaction, argument) -> encodeText(Long.toString(transaction.addLong(Key.fromText("count"), 1))));

    @Test
    void commitsOptimisticTransactionWithoutReadingTheStore() {
        for (int index = 0; index < 100; index++) {
            Response response = group.submitCall(createCall(createPut("key", "value")
                    .setTransactionId(createId(TestGroup.START_MILLIS + index))
                    .setBasePosition(index)
                    .setHistoryId(group.getHistoryId(index))));
            assertThat(response.getPosition()).isEqualTo(index + 1);
        }
        assertThat(group.readCount).isZero();
        assertThat(group.log).allMatch(effects -> effects.getMutationsCount() == 2);
    }

    @Test
    void returnsFirstResponseToResendAfterLaterCommits() {
        CommitRequest.Builder commit = createProcedureCommit("").setBasePosition(0);
        Response firstResponse = group.submitCall(createCall(commit));
        commitForMillis(100_000, 0);

        assertThat(group.submitCall(createCall(commit.setIsResend(true)))).isEqualTo(firstResponse);
        assertThat(firstResponse.getResult()).isEqualTo(encodeText("1"));
        assertThat(group.getPosition()).isEqualTo(101);
    }

    @Test
    void recordsRefusedResendSoThatDelayedFirstCopyCannotCommit() {
        CommitRequest.Builder commit = createCommit()
                .setConditionalWrite(new ConditionalWriteBuilder()
                        .requireValue(Key.fromText("key"), encodeText("value"))
                        .putValue(Key.fromText("effect"), encodeText("applied"))
                        .build());
        Call firstCopy = createCall(commit);
        Response refusal = group.submitCall(createCall(commit.setIsResend(true)));
        group.submitCall(createCall(createPut("key", "value")));

        assertThat(refusal.getError().getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
        assertThat(group.submitCall(firstCopy)).isEqualTo(refusal);
        assertThat(group.listUserRows()).containsExactly("key=value");
    }

    @Test
    void recordsStaleResendOnlyIfItsBasePositionIsAhead() {
        group.submitCall(createCall(createPut("first", "value")));
        CommitRequest.Builder earlyCommit =
                createPut("key", "value").setBasePosition(2).setHistoryId(HistoryChain.UNKNOWN_ID);
        Call firstCopy = createCall(earlyCommit);
        Response refusal = group.submitCall(createCall(earlyCommit.setIsResend(true)));
        assertThat(refusal.getError().getCode()).isEqualTo(ErrorCode.STALE_POSITION);
        assertThat(group.getPosition()).isEqualTo(2);
        assertThat(group.submitCall(firstCopy)).isEqualTo(refusal);

        Response lateResponse = group.submitCall(
                createCall(createPut("key", "value").setBasePosition(0).setIsResend(true)));
        assertThat(lateResponse.getError().getCode()).isEqualTo(ErrorCode.STALE_POSITION);
        assertThat(group.getPosition()).isEqualTo(2);
    }

    @Test
    void appliesDeduplicationToRefusalsOfTheLeader() {
        RequestError error = KopraException.createError(ErrorCode.INVALID_REQUEST, "test");
        Call committedCall = createCall(createPut("key", "value").setIsResend(true));
        Response committed = group.submitCall(committedCall);
        Call refusedCall = createCall(createPut("other", "value").setIsResend(true));

        assertThat(refuseCall(committedCall, error)).isEqualTo(committed);
        assertThat(refuseCall(refusedCall, error).getError()).isEqualTo(error);
        assertThat(group.submitCall(refusedCall).getError()).isEqualTo(error);
    }

    @Test
    void deletesExpiredIdsOccasionallyAndKeepsNamedOnes() {
        Call expiringCall = createCall(createProcedureCommit("").setIsResend(true));
        Call namedCall = createCall(createProcedureCommit("")
                .setTransactionId(TransactionId.fromName("import").bytes()));
        group.submitCall(expiringCall);
        Response namedResponse = group.submitCall(namedCall);
        commitForMillis(10 * WINDOW_MILLIS, 0);

        assertThat(group.submitCall(expiringCall).getError().getCode()).isEqualTo(ErrorCode.TRANSACTION_ID_TOO_OLD);
        assertThat(group.submitCall(namedCall)).isEqualTo(namedResponse);
        assertThat(group.listStoredRows(RowSpace.TRANSACTION_IDS)).hasSizeBetween(600, 902);
        assertThat(group.log.stream()
                        .flatMap(effects -> effects.getMutationsList().stream())
                        .filter(Mutation::hasDeleteRange))
                .hasSizeBetween(30, 40);
    }

    @ParameterizedTest
    @ValueSource(strings = {"+0", "-0", "0+", "0-", "++", "--"})
    void remembersRecentIdsAcrossClockStepOfOneYear(String leaderAndClientSigns) {
        long leaderStepMillis = ("-0+".indexOf(leaderAndClientSigns.charAt(0)) - 1) * YEAR_MILLIS;
        long clientStepMillis = ("-0+".indexOf(leaderAndClientSigns.charAt(1)) - 1) * YEAR_MILLIS;
        commitForMillis(2 * WINDOW_MILLIS, 0);
        Call call = createCall(createProcedureCommit("")
                .setTransactionId(createId(group.wallMillis))
                .setIsResend(true));
        Response firstResponse = group.submitCall(call);

        group.wallMillis += leaderStepMillis;
        commitForMillis(WINDOW_MILLIS / 5, clientStepMillis - leaderStepMillis);
        assertThat(group.submitCall(call)).isEqualTo(firstResponse);

        group.wallMillis -= leaderStepMillis;
        commitForMillis(WINDOW_MILLIS / 2, 0);
        assertThat(group.submitCall(call)).isEqualTo(firstResponse);
        commitForMillis(2 * WINDOW_MILLIS, 0);
        assertThat(group.submitCall(call).getError().getCode()).isEqualTo(ErrorCode.TRANSACTION_ID_TOO_OLD);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void neverExecutesTwiceUnderRandomClockSteps(long seed) {
        Random random = new Random(seed);
        List<CommitRequest.Builder> sentCommits = new ArrayList<>();
        Map<ByteString, Response> firstResponses = new HashMap<>();
        for (int step = 0; step < 3_000; step++) {
            group.wallMillis += random.nextInt(200) == 0 ? random.nextLong(-YEAR_MILLIS, YEAR_MILLIS) : 5_000;
            long creationMillis = group.wallMillis + random.nextLong(-2 * WINDOW_MILLIS, 2 * WINDOW_MILLIS);
            sentCommits.add(createProcedureCommit("").setTransactionId(createId(creationMillis)));
            CommitRequest.Builder commit = sentCommits.get(Math.max(0, step - random.nextInt(300)));
            Response response = group.submitCall(createCall(commit.setIsResend(random.nextBoolean())));
            if (!response.hasError()) {
                assertThat(firstResponses.computeIfAbsent(commit.getTransactionId(), id -> response))
                        .isEqualTo(response);
            }
        }
        assertThat(group.getPosition()).isEqualTo(firstResponses.size()).isPositive();
        commitForMillis(1_000, 0);
    }

    private Response refuseCall(Call call, RequestError error) {
        return group.applyEvaluation(group.getEvaluator().refuseCall(call, group.createContext(), error));
    }

    /** Commits once a second, as a client that replaces an id that is too old. */
    private void commitForMillis(long durationMillis, long clientSkewMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 1_000) {
            group.wallMillis += 1_000;
            CommitRequest.Builder commit =
                    createPut("key", "value").setTransactionId(createId(group.wallMillis + clientSkewMillis));
            Response response = group.submitCall(createCall(commit));
            if (response.getError().getCode() == ErrorCode.TRANSACTION_ID_TOO_OLD) {
                commit.setTransactionId(createId(response.getError().getMinTransactionTimeMillis()));
                response = group.submitCall(createCall(commit));
            }
            assertThat(response.hasError()).as(response.toString()).isFalse();
        }
    }
}
