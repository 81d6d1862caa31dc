package io.kopra.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.HistoryIds;
import io.kopra.api.Key;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Response;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetryableRefusalsTest {
    private int executionCount;
    private final TestGroup group = new TestGroup((transaction, argument) -> {
        if (++executionCount == 1) {
            throw ProcedureRefusedException.createRetryable("OVER_QUOTA", "The quota is full");
        }
        transaction.putValue(Key.fromText("key"), argument);
        return argument;
    });

    @BeforeEach
    void refuseFirstCall() {
        assertThat(submitCopy(0).getError().getIsRetryable()).isTrue();
    }

    @Test
    void onlyACopyWithTheTokenExecutesAndOnlyOnce() {
        long retryToken = fetchRetryToken();
        assertThat(executionCount).isEqualTo(1);

        Response response = submitCopy(retryToken);

        assertThat(response.hasError()).isFalse();
        assertThat(submitCopy(retryToken)).isEqualTo(response);
        assertThat(submitCopy(0)).isEqualTo(response);
        assertThat(executionCount).isEqualTo(2);
    }

    @Test
    void resolutionCancelsACopyWithTheTokenAndKeepsTheIdRetryable() {
        long retryToken = fetchRetryToken();

        submitCommit(TestCalls.createPut("a", "b").setBasePosition(HistoryIds.UNREACHABLE_POSITION));

        assertThat(submitCopy(retryToken).getError().getRefusalCode()).isEqualTo("OVER_QUOTA");
        assertThat(submitCopy(fetchRetryToken()).hasError()).isFalse();
    }

    @Test
    void refusalStaysRetryableAfterTheGroupIsDeleted() {
        group.submitCall(TestCalls.createCall(TestCalls.createGroupDelete()));

        assertThat(submitCopy(fetchRetryToken()).hasError()).isFalse();
    }

    @Test
    void restoredRefusalDoesNotHideALaterCommit() {
        group.restoreBackup(group.createBackup());
        submitCopy(fetchRetryToken());
        group.restoreBackup(group.createBackup());

        assertThat(submitCopy(0).hasError()).isFalse();
        assertThat(executionCount).isEqualTo(2);
    }

    private long fetchRetryToken() {
        return submitCopy(0).getError().getRetryToken();
    }

    private Response submitCopy(long retryToken) {
        return submitCommit(TestCalls.createProcedureCommit("value").setRetryToken(retryToken));
    }

    private Response submitCommit(CommitRequest.Builder commit) {
        return group.submitCall(TestCalls.createNamedCall("delivery", commit));
    }
}
