package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createProcedureCommit;
import static io.kopra.core.transaction.TestCalls.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.Counters;
import io.kopra.api.HistoryIds;
import io.kopra.api.Key;
import io.kopra.api.RequestValidator;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.WatchRequest;
import io.kopra.core.proto.Call;
import io.kopra.core.transaction.EvaluationContext.Proposer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryIdTest {
    private final TestGroup group = new TestGroup((transaction, _) -> {
        transaction.putLong(Key.fromText("token"), transaction.getResetToken());
        return Counters.encodeCounter(transaction.getResetToken());
    });

    @Test
    void idDependsOnThePreviousIdTheProposerAndTheTransaction() {
        Call first = createCall(createPut("key", "1"));
        Call second = createCall(createPut("key", "2"));
        Call other = createCall(createPut("key", "2"));

        assertThat(List.of(
                        commitCalls(1, first, second),
                        commitCalls(1, other, second),
                        commitCalls(2, first, second),
                        commitCalls(1, first, other)))
                .doesNotHaveDuplicates()
                .doesNotContain(HistoryIds.NONE);
    }

    /** A restored snapshot of memory repeats the proposer, and a client repeats the transaction. */
    @Test
    void idDependsOnTheTimeOfTheEvaluation() {
        Call call = createCall(createPut("key", "1"));
        group.proposer = new Proposer(1, 0, 0, /* startNanos= */ 1);
        group.submitCall(call);

        assertThat(group.getHistoryId(1)).isNotEqualTo(commitCalls(1, call));
    }

    @Test
    void refusesTheCurrentPositionWithTheIdOfAnotherHistory() {
        long lostId = commitCalls(0, createCall(createPut("key", "lost")));
        Response current = group.submitCall(createCall(createPut("key", "1")));

        Response refusal = group.submitCall(
                createCall(createPut("key", "2").setBasePosition(1).setHistoryId(lostId)));

        assertThat(refusal.getError().getCode()).isEqualTo(ErrorCode.STALE_POSITION);
        assertThat(refusal.getHistoryId()).isEqualTo(current.getHistoryId());
        assertThat(group.listUserRows()).containsExactly("key=1");
    }

    @Test
    void refusesAMissingIdByNameUnlessAnEarlierCopyHasCommitted() {
        group.submitCall(createCall(createPut("key", "1")));
        CommitRequest.Builder commit = createPut("key", "2").setBasePosition(1).setIsResend(true);

        Response refusal = group.submitCall(createCall(commit));
        Response success = group.submitCall(createCall(commit.setHistoryId(group.getHistoryId(1))));

        assertThat(refusal.getError().getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(refusal.getError().getMessage()).startsWith("history_id is missing");
        assertThat(success.getPosition()).isEqualTo(2);
        assertThat(group.submitCall(createCall(commit.clearHistoryId()))).isEqualTo(success);
    }

    @Test
    void exactReadAndWatchNeedAnId() {
        assertThat(List.of(
                        Request.newBuilder()
                                .setRead(ReadRequest.newBuilder()
                                        .setConsistency(Consistency.EXACT)
                                        .setPosition(1)),
                        Request.newBuilder().setWatch(WatchRequest.newBuilder().setAfterPosition(1))))
                .allSatisfy(request -> assertThatThrownBy(() -> RequestValidator.validateRequest(
                                request.setGroupId("group").build()))
                        .hasMessageContaining("history_id is missing"));
    }

    @Test
    void restoreUndoesATransactionWhoseRecordedPositionHasStoredOffsets() {
        group.state = group.state.toBuilder()
                .setPositionOffset(5_000)
                .setJumpOffset(2_000_000)
                .build();
        RestoreChunk.Builder backup = group.createBackup();
        Call undone = createCall(createPut("key", "1"));
        assertThat(group.submitCall(undone).getPosition()).isEqualTo(2_005_001);

        assertThat(group.restoreBackup(backup).getPosition()).isEqualTo(2_005_002);

        assertThat(group.submitCall(undone).getError().getCode()).isEqualTo(ErrorCode.TRANSACTION_UNDONE);
    }

    @Test
    void commitsOnAStateOfAnEarlierDataFormat() {
        group.submitCall(createCall(createPut("key", "1")));
        group.state = group.state.toBuilder().clearHistoryId().build();
        long historyId = group.createContext().getHistoryId();

        group.submitCall(createCall(createPut("key", "2").setBasePosition(1).setHistoryId(historyId)));

        assertThat(group.listUserRows()).containsExactly("key=2");
    }

    @Test
    void resetTokenChangesOnlyAtADeletionARestoreOrAResetOfTheShard() {
        List<Long> tokens = new ArrayList<>(List.of(readResetTokenTwice()));
        RestoreChunk.Builder backup = group.createBackup();
        for (int restoreId = 1; restoreId <= 2; restoreId++) {
            group.submitCall(createCall(createCommit().setDeleteGroup(DeleteGroup.getDefaultInstance())));
            tokens.add(readResetTokenTwice());
            group.restoreBackup(backup.setRestoreId(restoreId));
            tokens.add(readResetTokenTwice());
        }
        group.proposer = new Proposer(0, 0, /* shardResetToken= */ 1, 0);
        tokens.add(readResetTokenTwice());

        assertThat(tokens).doesNotHaveDuplicates();
    }

    private long readResetTokenTwice() {
        Response first = group.submitCall(createCall(createProcedureCommit("")));
        assertThat(group.submitCall(createCall(createProcedureCommit(""))).getResult())
                .isEqualTo(first.getResult());
        return Counters.decodeCounter(first.getResult());
    }

    /** Returns the last history id of a new group. */
    private static long commitCalls(long proposerHash, Call... calls) {
        TestGroup newGroup = new TestGroup();
        newGroup.proposer = new Proposer(proposerHash, 0, 0, 0);
        List.of(calls).forEach(newGroup::submitCall);
        return newGroup.getHistoryId(calls.length);
    }
}
