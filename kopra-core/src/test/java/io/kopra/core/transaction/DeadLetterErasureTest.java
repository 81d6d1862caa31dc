package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.DeadLetterErasure;
import io.kopra.core.proto.DeletionState;
import io.kopra.core.proto.ResultErasure;
import io.kopra.core.proto.StoredDeadLetter;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeadLetterErasureTest {
    private static final String SECRET = "private value";
    /** More than one page of a scan. */
    private static final int LETTER_COUNT = 1_500;

    private final TestGroup group = new TestGroup((_, _) -> {
        throw new IllegalStateException("The row has " + SECRET);
    });

    @Test
    void erasureRemovesTheErrorTextsAndKeepsTheMessages() {
        for (int position = 1; position <= LETTER_COUNT; position++) {
            Call.Builder call = createCall(createCommit()).toBuilder();
            call.getDeliveryBuilder()
                    .setSenderGroupId("sender")
                    .setMessage(TestCalls.createDeliveredMessage("argument"))
                    .getSequenceBuilder()
                    .setPosition(position);
            group.submitCall(call.build());
        }
        assertThat(listLetters()).allMatch(letter -> letter.toString().contains(SECRET));

        ResultErasure step = ResultErasure.getDefaultInstance();
        do {
            Response response = group.submitCall(createCall(createCommit()).toBuilder()
                    .setResultErasure(step)
                    .build());
            assertThat(response.getPosition()).isEqualTo(LETTER_COUNT);
            step = StoredMessages.parseMessage(ResultErasure.parser(), response.getResult());
        } while (!step.getStartKey().isEmpty());

        assertThat(listLetters()).hasSize(LETTER_COUNT).allSatisfy(letter -> {
            assertThat(letter.toString()).doesNotContain(SECRET).contains("argument");
            assertThat(letter.getDeadLetter().getError().getCode()).isEqualTo(ErrorCode.PROCEDURE_FAILED);
        });
    }

    @Test
    void senderThatIsRestoredFromAfterADeletionReportsABound() {
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
        group.submitCall(createCall(createCommit().setDeleteGroup(DeleteGroup.getDefaultInstance())));
        group.submitCall(createCall(TestCalls.createPut("key", "value")));

        for (int restoreCount = 1; restoreCount <= 2; restoreCount++) {
            group.restoreBackup(group.createBackup());

            assertThat(readDeletionState())
                    .isEqualTo(DeletionState.newBuilder()
                            .setDeletionBound(group.getPosition() + 1)
                            .build());
        }
    }

    @Test
    void restoreBeforeClusterVersion3MayFollowADeletion() {
        group.submitCall(createCall(TestCalls.createPut("key", "value")));

        group.restoreBackup(group.createBackup());

        assertThat(readDeletionState())
                .isEqualTo(DeletionState.newBuilder().setDeletionBound(1).build());
    }

    @Test
    void restoredSenderReportsNoDeletion() {
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
        group.submitCall(createCall(TestCalls.createPut("key", "value")));
        RestoreChunk.Builder backup = group.createBackup();
        group.submitCall(createCall(createCommit().setDeleteGroup(DeleteGroup.getDefaultInstance())));
        assertThat(readDeletionState().getSequencePosition()).isEqualTo(2);

        group.restoreBackup(backup);

        assertThat(readDeletionState()).isEqualTo(DeletionState.getDefaultInstance());
    }

    private DeletionState readDeletionState() {
        Response response = group.submitCall(createCall(createCommit()).toBuilder()
                .setDeadLetterErasure(DeadLetterErasure.getDefaultInstance())
                .build());
        return StoredMessages.parseMessage(DeletionState.parser(), response.getResult());
    }

    private List<StoredDeadLetter> listLetters() {
        return group.listStoredRows(RowSpace.DEAD_LETTERS).stream()
                .map(row -> StoredMessages.parseMessage(StoredDeadLetter.parser(), row.getValue()))
                .toList();
    }
}
