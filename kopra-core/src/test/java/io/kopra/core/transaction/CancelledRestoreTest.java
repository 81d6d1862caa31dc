package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.SetPlacement;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.GroupExistence;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.OutboxMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CancelledRestoreTest {
    private final TestGroup group = new TestGroup();

    @BeforeEach
    void commitFirstChunk() {
        submitCommit(TestCalls.createPut("current", "1"));
        submitCommit(TestCalls.createSend("current", List.of("receiver")));
        setIsRestoring(true);
        assertThat(submitChunk(0, false)).isEqualTo(ErrorCode.ERROR_CODE_UNSPECIFIED);
    }

    @Test
    void keepsTheOutboxOfAGroupThatKeepsItsRows() {
        cancelRestore();

        assertThat(group.listUserRows()).containsExactly("current=1");
        assertThat(listOutboxArguments()).containsExactly("current");
    }

    @Test
    void enqueuesEveryMessageOfAGroupThatHasSwitched() {
        assertThat(submitChunk(1, true)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

        cancelRestore();

        assertThat(group.listUserRows()).hasSize(2).allMatch(row -> row.startsWith("restored"));
        assertThat(listOutboxArguments()).containsExactly("restored0", "restored1");
    }

    /** Release 0.5.0 let the prefix {@code user} send to {@code user-2}. */
    @Test
    void enqueuesAMessageWhosePrefixDoesNotCoverItsReceiver() {
        CommitRequest.Builder commit = TestCalls.createRestoreChunk(1, 1, "restored1", true);
        commit.getRestoreChunkBuilder()
                .setGeneration(1)
                .addMessagesBuilder()
                .setGroupPrefix("user")
                .setUndelivered(TestCalls.createMessage("restored1", List.of("user-2")));
        assertThat(submitCommit(commit)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

        cancelRestore();

        assertThat(listOutboxArguments()).containsExactly("restored0", "restored1");
    }

    @Test
    void exportReportsTheMessagesThatAreStillStaged() {
        assertThat(group.exportChunk(ExportGroup.getDefaultInstance()).getLacksStagedMessages())
                .isFalse();
        assertThat(submitChunk(1, true)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(group.exportChunk(ExportGroup.getDefaultInstance()).getLacksStagedMessages())
                .isTrue();

        cancelRestore();

        assertThat(group.exportChunk(ExportGroup.getDefaultInstance()).getLacksStagedMessages())
                .isFalse();
    }

    @Test
    void leavesANewGroupUnwrittenUntilItsLastChunk() {
        TestGroup newGroup = new TestGroup();
        newGroup.clusterVersion = ClusterVersions.RELEASE_0_7;

        newGroup.submitCall(createCall(
                createCommit().setSetPlacement(SetPlacement.newBuilder().setIsForRestore(true))));
        newGroup.submitCall(createCall(TestCalls.createRestoreChunk(1, 0, "staged", false)));
        assertThat(GroupExport.hasStagedRows(newGroup.state)).isTrue();
        newGroup.restoreBackup(RestoreChunk.newBuilder().setDiscardsStagedRows(true));
        assertThat(GroupExistence.isUnwritten(newGroup.state)).isTrue();

        newGroup.submitCall(createCall(TestCalls.createRestoreChunk(2, 0, "restored", true)));
        assertThat(GroupExistence.isUnwritten(newGroup.state)).isFalse();
    }

    private void cancelRestore() {
        setIsRestoring(false);
        CommitRequest.Builder discard =
                createCommit().setRestoreChunk(RestoreChunk.newBuilder().setDiscardsStagedRows(true));
        while (submitCommit(discard) == ErrorCode.OUTCOME_UNKNOWN) {
            discard.setIsResend(true);
        }
        assertThat(group.listStoredRows(RowSpace.RESTORE)).isEmpty();
        assertThat(group.state.hasMessageStaging()).isFalse();
    }

    private ErrorCode submitChunk(int index, boolean isLast) {
        CommitRequest.Builder commit = TestCalls.createRestoreChunk(1, index, "restored" + index, isLast);
        commit.getRestoreChunkBuilder()
                .setGeneration(1)
                .addMessagesBuilder()
                .setUndelivered(TestCalls.createMessage("restored" + index, List.of("receiver")));
        return submitCommit(commit);
    }

    private ErrorCode submitCommit(CommitRequest.Builder commit) {
        return group.submitCall(
                        createCall(commit).toBuilder().setIsPrivileged(true).build())
                .getError()
                .getCode();
    }

    private void setIsRestoring(boolean isRestoring) {
        group.state = ClusterRestores.adoptGeneration(
                group.state,
                BackupState.newBuilder()
                        .setGeneration(1)
                        .setIsRestoring(isRestoring)
                        .build());
    }

    private List<String> listOutboxArguments() {
        return group.listStoredRows(RowSpace.OUTBOX_MESSAGES).stream()
                .map(row -> StoredMessages.parseMessage(OutboxMessage.parser(), row.getValue()))
                .map(stored ->
                        stored.getMessage().getProcedureCall().getArgument().toStringUtf8())
                .toList();
    }
}
