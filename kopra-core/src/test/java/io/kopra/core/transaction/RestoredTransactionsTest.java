package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createNamedCall;
import static io.kopra.core.transaction.TestCalls.createPut;
import static io.kopra.core.transaction.TestCalls.createSend;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.TransactionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoredTransactionsTest {
    private final TestGroup group = new TestGroup();

    @Test
    void replayAfterRestoreExecutesOnlyTheUndoneNamedIds() {
        List<Call> deliveries = IntStream.range(0, 10)
                .mapToObj(index -> createNamedCall("mail-" + index, createPut("mail-" + index, "body")))
                .toList();
        deliveries.subList(0, 5).forEach(group::submitCall);
        RestoreChunk.Builder backup = group.createBackup();
        deliveries.subList(5, 10).forEach(group::submitCall);

        group.restoreBackup(backup);

        assertThat(deliveries.stream().map(call -> group.submitCall(call).getPosition()))
                .containsExactly(1L, 2L, 3L, 4L, 5L, 12L, 13L, 14L, 15L, 16L);
        assertThat(group.listUserRows()).hasSize(10);
    }

    @Test
    void refusesUndoneGeneratedIdsAndWritesWhoseMessagesSurvive() {
        Call kept = createCall(createPut("kept", "1"));
        group.submitCall(kept);
        RestoreChunk.Builder backup = group.createBackup();
        Call undone = createCall(createPut("undone", "1"));
        Call send = createNamedCall("send", createSend("", List.of("receiver")));
        List.of(undone, send).forEach(group::submitCall);

        group.restoreBackup(backup);

        assertThat(group.submitCall(kept))
                .isEqualTo(Response.newBuilder()
                        .setPosition(1)
                        .setHistoryId(group.getHistoryId(1))
                        .build());
        assertThat(submitForCode(group, undone)).isEqualTo(ErrorCode.TRANSACTION_UNDONE);
        assertThat(submitForCode(group, send)).isEqualTo(ErrorCode.TRANSACTION_UNDONE);

        group.restoreBackup(backup.setIsClusterRestore(true));

        assertThat(submitForCode(group, undone)).isEqualTo(ErrorCode.TRANSACTION_UNDONE);
        assertThat(group.submitCall(send))
                .isEqualTo(Response.newBuilder()
                        .setPosition(6)
                        .setHistoryId(group.getHistoryId(6))
                        .build());
    }

    @Test
    void keepsCancellations() {
        RestoreChunk.Builder backup = group.createBackup();
        group.submitCall(createNamedCall("order", createPut("key", "1").setBasePosition(Long.MAX_VALUE)));

        group.restoreBackup(backup);

        assertThat(submitForCode(group, createNamedCall("order", createPut("key", "1"))))
                .isEqualTo(ErrorCode.STALE_POSITION);
    }

    @Test
    void remembersTheMessagesOfARestoredIdAfterAnOlderBackupReplacesIt() {
        RestoreChunk.Builder olderBackup = group.createBackup();
        Call send = createNamedCall("send", createSend("", List.of("receiver")));
        group.submitCall(send);
        TestGroup newGroup = new TestGroup();

        newGroup.restoreBackup(group.createBackup().setIsClusterRestore(true));
        assertThat(newGroup.submitCall(send).hasError()).isFalse();
        newGroup.restoreBackup(olderBackup);

        assertThat(submitForCode(newGroup, send)).isEqualTo(ErrorCode.TRANSACTION_UNDONE);
        assertThat(newGroup.state.getOutboxMessageCount()).isZero();
    }

    @Test
    void refusesANamedIdWhoseMessagesAClusterRestoreKept() {
        RestoreChunk.Builder olderBackup = group.createBackup();
        Call send = createNamedCall("send", createSend("", List.of("receiver")));
        group.submitCall(send);

        group.restoreBackup(group.createBackup().setIsClusterRestore(true));
        group.restoreBackup(olderBackup);

        assertThat(submitForCode(group, send)).isEqualTo(ErrorCode.TRANSACTION_UNDONE);
    }

    @Test
    void executesANamedIdThatALaterClusterRestoreUndid() {
        RestoreChunk.Builder olderBackup = group.createBackup();
        Call send = createNamedCall("send", createSend("", List.of("receiver")));
        group.submitCall(send);
        TestGroup newGroup = new TestGroup();

        newGroup.restoreBackup(group.createBackup().setIsClusterRestore(true));
        newGroup.restoreBackup(olderBackup.setIsClusterRestore(true));

        assertThat(newGroup.submitCall(send).hasError()).isFalse();
        assertThat(newGroup.state.getOutboxMessageCount()).isOne();
    }

    @Test
    void refusesANamedIdIfAClusterRestoreOfAnEarlierReleaseMayHaveKeptItsMessages() {
        RestoreChunk.Builder olderBackup = group.createBackup();
        Call send = createNamedCall("send", createSend("", List.of("receiver")));
        group.submitCall(send);
        group.restoreBackup(olderBackup.clone().setIsClusterRestore(true));
        GroupState.Builder earlierState = group.state.toBuilder();
        earlierState.getLastRestoreBuilder().clearClusterRestoreStartPosition();
        group.state = earlierState.build();

        group.restoreBackup(olderBackup);

        assertThat(submitForCode(group, send)).isEqualTo(ErrorCode.TRANSACTION_UNDONE);
    }

    @Test
    void clusterRestoreExpiresThePlaceholderOfAnEarlierRelease() {
        RestoreChunk.Builder olderBackup = group.createBackup();
        Call send = createNamedCall("send", createSend("", List.of("receiver")));
        TransactionRecord placeholder = TransactionRecord.newBuilder()
                .setError(KopraException.createError(
                        ErrorCode.TRANSACTION_UNDONE, "A restore of the group undid the transaction"))
                .build();
        EntryBuilder entry = new EntryBuilder(group.createContext(), Call.getDefaultInstance());
        entry.addMutation(RowSpace.TRANSACTION_IDS.createPut(
                TransactionId.fromName("send").bytes(), placeholder.toByteString()));
        group.applyEvaluation(entry.buildAppend(Response.getDefaultInstance()));

        group.restoreBackup(olderBackup);
        assertThat(submitForCode(group, send)).isEqualTo(ErrorCode.TRANSACTION_UNDONE);
        group.restoreBackup(olderBackup.setIsClusterRestore(true));

        assertThat(group.submitCall(send).hasError()).isFalse();
    }

    @Test
    void keepsTheFloorOfABackupThatIsAheadOfTheClock() {
        long floorMillis = TestGroup.START_MILLIS - 1_000;
        RestoreChunk.Builder backup = createBackupWithFloor(floorMillis);
        group.wallMillis = floorMillis - 3_000_000;

        assertThat(group.restoreBackup(backup).getError().getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(restoreAsAdmin(backup).hasError()).isFalse();
        group.wallMillis = TestGroup.START_MILLIS;

        Call forgotten = createCall(createPut("key", "1")
                .setTransactionId(TestCalls.createId(floorMillis - 1))
                .setIsResend(true));
        assertThat(submitForCode(group, forgotten)).isEqualTo(ErrorCode.TRANSACTION_ID_TOO_OLD);
    }

    @Test
    void refusesAFloorAmongTheNamedIds() {
        assertThat(restoreAsAdmin(createBackupWithFloor(0xFFL << 40)).getError().getCode())
                .isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    private RestoreChunk.Builder createBackupWithFloor(long floorMillis) {
        return group.createBackup()
                .setStoredState(GroupState.newBuilder()
                        .setTransactionFloorMillis(floorMillis)
                        .build()
                        .toByteString());
    }

    private Response restoreAsAdmin(RestoreChunk.Builder backup) {
        return group.submitCall(createCall(createCommit().setRestoreChunk(backup)).toBuilder()
                .setIsPrivileged(true)
                .build());
    }

    @Test
    void leavesGeneratedIdsUnknownAfterABackupThatLacksThem() {
        Call put = createCall(createPut("key", "1"));
        group.submitCall(put);

        group.restoreBackup(group.createBackup().clearStoredState().clearTransactionRows());

        assertThat(submitForCode(group, put)).isEqualTo(ErrorCode.TRANSACTION_ID_TOO_OLD);
    }

    @Test
    void newGroupRefusesAGeneratedIdThatABackupWithoutIdsMayContain() {
        Call put = createCall(createPut("key", "1")
                .setTransactionId(TestCalls.createId(TestGroup.START_MILLIS - 1_000))
                .setIsResend(true));
        group.submitCall(put);
        TestGroup newGroup = new TestGroup();

        newGroup.restoreBackup(group.createBackup().clearStoredState().clearTransactionRows());

        assertThat(submitForCode(newGroup, put)).isEqualTo(ErrorCode.TRANSACTION_ID_TOO_OLD);
        assertThat(newGroup.submitCall(createCall(createPut("key", "2"))).hasError())
                .isFalse();
    }

    @Test
    void leavesACancelledIdUnknownAfterAnotherGroupsBackupWithoutIds() {
        Call put = createCall(createPut("key", "1").setIsResend(true));
        Call namedPut = createNamedCall("order", createPut("order", "1"));
        cancelCall(put);
        cancelCall(namedPut);
        RestoreChunk.Builder ownBackup = group.createBackup();

        restoreLater(group, createBackupWithoutIds(put).setIsFromOtherGroup(true));

        assertThat(submitForCode(group, put)).isEqualTo(ErrorCode.TRANSACTION_ID_TOO_OLD);
        assertThat(submitForCode(group, namedPut)).isEqualTo(ErrorCode.STALE_POSITION);

        restoreLater(group, ownBackup);

        assertThat(submitForCode(group, put)).isEqualTo(ErrorCode.STALE_POSITION);
    }

    @Test
    void keepsACancellationAfterAnotherGroupsBackupWithIds() {
        Call put = createCall(createPut("key", "1").setIsResend(true));
        cancelCall(put);

        restoreLater(group, new TestGroup().createBackup().setIsFromOtherGroup(true));

        assertThat(submitForCode(group, put)).isEqualTo(ErrorCode.STALE_POSITION);
    }

    /** The backup is the group's own, from before a rollback of all disks to the empty group. */
    @Test
    void leavesACancelledIdUnknownAfterABackupWithoutIdsFromBeforeARollback() {
        Call put = createCall(createPut("key", "1").setIsResend(true));
        RestoreChunk.Builder backup = createBackupWithoutIds(put);
        cancelCall(put);

        restoreLater(group, backup);

        assertThat(submitForCode(group, put))
                .as("the code of the restored write")
                .isEqualTo(ErrorCode.TRANSACTION_ID_TOO_OLD);
    }

    @Test
    void leavesACancelledIdUnknownAfterAnEarlierReleaseRestoredABackupWithoutIds() {
        Call put = createCall(createPut("key", "1").setIsResend(true));
        cancelCall(put);
        restoreLater(group, createBackupWithoutIds(put));
        GroupState.Builder earlierState = group.state.toBuilder();
        earlierState.getLastRestoreBuilder().clearMayContainRefusedIds();
        group.state = earlierState.build();

        assertThat(submitForCode(group, put)).isEqualTo(ErrorCode.TRANSACTION_ID_TOO_OLD);
    }

    private void cancelCall(Call call) {
        Call.Builder cancellation = call.toBuilder();
        cancellation.getRequestBuilder().getCommitBuilder().setBasePosition(Long.MAX_VALUE);
        assertThat(submitForCode(group, cancellation.build())).isEqualTo(ErrorCode.STALE_POSITION);
    }

    private static RestoreChunk.Builder createBackupWithoutIds(Call committedCall) {
        TestGroup source = new TestGroup();
        assertThat(source.submitCall(committedCall).hasError()).isFalse();
        return source.createBackup().clearStoredState().clearTransactionRows();
    }

    @Test
    void backupWithIdsDecidesGeneratedIdsAfterABackupWithoutIds() {
        Call kept = createCall(createPut("kept", "1"));
        Response firstResponse = group.submitCall(kept);
        RestoreChunk.Builder backup = group.createBackup();
        Call undone = createCall(createPut("undone", "1"));
        group.submitCall(undone);

        restoreLater(group, backup.clone().clearStoredState().clearTransactionRows());
        assertThat(List.of(kept, undone))
                .allMatch(call -> submitForCode(group, call) == ErrorCode.TRANSACTION_ID_TOO_OLD);
        restoreLater(group, backup);

        assertThat(submitForCode(group, undone)).isEqualTo(ErrorCode.TRANSACTION_UNDONE);
        assertThat(group.submitCall(kept)).isEqualTo(firstResponse);
    }

    @Test
    void laterBackupLeavesTheIdsOfABackupWithoutIdsUnknown() {
        Call put = createCall(createPut("key", "1").setIsResend(true));
        group.submitCall(put);
        TestGroup secondGroup = new TestGroup();
        restoreLater(secondGroup, group.createBackup().clearStoredState().clearTransactionRows());

        for (TestGroup target : List.of(group, new TestGroup())) {
            restoreLater(target, secondGroup.createBackup());

            assertThat(submitForCode(target, put)).isEqualTo(ErrorCode.TRANSACTION_ID_TOO_OLD);
        }
    }

    @Test
    void clientRestoresItsOwnBackupWhileTheClockIsBehindARestoreWithoutIds() {
        long correctMillis = group.wallMillis;
        group.wallMillis += 3_600_000;
        restoreLater(group, group.createBackup().setIsLast(true).clearStoredState());
        group.wallMillis = correctMillis;

        Response response = group.submitCall(createCall(createCommit()
                .setTransactionId(TransactionId.fromName("second restore").bytes())
                .setRestoreChunk(group.createBackup())));

        assertThat(response.getError().getMessage()).isEmpty();
    }

    @Test
    void suggestsAnIdTimeThatExecutesAfterABackupWithoutIds() {
        restoreLater(group, group.createBackup().setIsLast(true).clearStoredState());

        RequestError error = group.submitCall(createCall(createPut("key", "1"))).getError();

        assertThat(error.getCode()).isEqualTo(ErrorCode.TRANSACTION_ID_TOO_OLD);
        Call retry = createCall(
                createPut("key", "1").setTransactionId(TestCalls.createId(error.getMinTransactionTimeMillis())));
        assertThat(group.submitCall(retry).hasError()).isFalse();
    }

    /** Restores {@code backup} one second after the last step of {@code target}, with an id of that time. */
    private static void restoreLater(TestGroup target, RestoreChunk.Builder backup) {
        target.wallMillis += 1_000;
        Response response = target.submitCall(createCall(createCommit()
                .setTransactionId(TestCalls.createId(target.wallMillis))
                .setRestoreChunk(backup)));
        assertThat(response.hasError()).as("%s", response).isFalse();
    }

    @Test
    void replacesAnUndefinedErrorCode() {
        TransactionRecord record = TransactionRecord.newBuilder()
                .setError(RequestError.newBuilder().setCodeValue(99))
                .build();
        group.restoreBackup(group.createBackup()
                .addTransactionRows(RowSpace.TRANSACTION_IDS
                        .createPut(TransactionId.fromName("order").bytes(), record.toByteString())
                        .getPut()));

        assertThat(submitForCode(group, createNamedCall("order", createPut("key", "1"))))
                .isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    @Test
    void exportsAReceiverOfAnEarlierReleaseAsUsingQueues() {
        EntryBuilder entry = new EntryBuilder(group.createContext(), Call.getDefaultInstance());
        entry.addMutation(RowSpace.HIGH_WATER_MARKS.createPut(
                ByteString.copyFromUtf8("sender"), OutboxKeys.encodeSequence(OutboxKeys.NO_SEQUENCE)));
        group.applyEvaluation(entry.buildAppend(Response.getDefaultInstance()));

        assertThat(group.exportChunk(ExportGroup.getDefaultInstance()).getUsesQueues())
                .isTrue();
    }

    @Test
    void refusesMalformedChunks() {
        group.submitCall(createCall(createPut("key", "1")));
        ByteString malformed = ByteString.fromHex("ff");
        Row record = group.createBackup().getTransactionRows(0);

        assertThat(List.of(
                        group.createBackup().setStoredState(malformed),
                        group.createBackup()
                                .addTransactionRows(record.toBuilder().setKey(malformed)),
                        group.createBackup()
                                .addTransactionRows(record.toBuilder().setValue(malformed))))
                .allMatch(chunk -> group.restoreBackup(chunk).getError().getCode() == ErrorCode.INVALID_REQUEST);
    }

    /** Backups of two groups are restored into either, in any order, and some restores are abandoned. */
    @Test
    void reportsAResendAsCommittedExactlyIfTheRowsContainItOnce() {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            List<TestGroup> groups = List.of(new TestGroup(), new TestGroup());
            List<RestoreChunk.Builder> backups = new ArrayList<>(List.of(group.createBackup()));
            List<Call> calls = IntStream.range(0, 20)
                    .mapToObj(RestoredTransactionsTest::createIncrement)
                    .toList();
            for (int step = 0; step < 200; step++) {
                TestGroup target = groups.get(random.nextInt(groups.size()));
                RestoreChunk.Builder backup = backups.get(random.nextInt(backups.size()));
                int index = random.nextInt(calls.size());
                switch (random.nextInt(12)) {
                    case 0 -> backups.add(target.createBackup());
                    case 1 -> target.restoreBackup(backup.setIsLast(true).setIsClusterRestore(random.nextBoolean()));
                    case 2 -> target.restoreBackup(backup.setIsLast(false));
                    default -> {
                        boolean isCommitted =
                                !target.submitCall(calls.get(index)).hasError();
                        QueryResult count = target.executeQuery(Query.newBuilder()
                                .setGet(Key.fromElements((long) index).bytes()));
                        assertThat(Counters.decodeCounter(count.hasValue() ? count.getValue() : null))
                                .as("seed=%d, step=%d", seed, step)
                                .isEqualTo(isCommitted ? 1 : 0);
                    }
                }
            }
        }
    }

    /** Like the test above, with generated ids only, and some backups that lack them. */
    @Test
    void decidesNoResendWronglyIfSomeBackupsLackIds() {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            List<TestGroup> groups = List.of(new TestGroup(), new TestGroup());
            List<RestoreChunk.Builder> backups = new ArrayList<>(List.of(group.createBackup()));
            List<Call> calls = new ArrayList<>();
            for (int step = 0; step < 200; step++) {
                TestGroup target = groups.get(random.nextInt(groups.size()));
                target.wallMillis = TestGroup.START_MILLIS + step * 2_000L;
                Call.Builder newCall = createIncrement(2 * step + 1).toBuilder();
                newCall.getRequestBuilder()
                        .getCommitBuilder()
                        .setTransactionId(TestCalls.createId(target.wallMillis))
                        .setIsResend(true);
                calls.add(newCall.build());
                switch (random.nextInt(12)) {
                    case 0 -> backups.add(target.createBackup());
                    case 1 ->
                        backups.add(target.createBackup().clearStoredState().clearTransactionRows());
                    case 2, 3 -> restoreLater(target, backups.get(Math.max(0, backups.size() - 1 - random.nextInt(3))));
                    default -> {
                        int index = Math.max(0, step - random.nextInt(20));
                        Response response = target.submitCall(calls.get(index));
                        QueryResult count = target.executeQuery(Query.newBuilder()
                                .setGet(Key.fromElements(2L * index + 1).bytes()));
                        boolean isUnknown = response.getError().getCode() == ErrorCode.TRANSACTION_ID_TOO_OLD;
                        assertThat(Counters.decodeCounter(count.hasValue() ? count.getValue() : null))
                                .as("seed=%d, step=%d", seed, step)
                                .isBetween(response.hasError() ? 0L : 1L, isUnknown || !response.hasError() ? 1L : 0L);
                    }
                }
            }
        }
    }

    private static Call createIncrement(int index) {
        ConditionalWriteBuilder write = new ConditionalWriteBuilder().addLong(Key.fromElements((long) index), 1);
        if (index % 3 == 0) {
            write.enqueueMessage(TestCalls.createMessage("", List.of("receiver")));
        }
        CommitRequest.Builder commit = createCommit().setConditionalWrite(write.build());
        return index % 2 == 0 ? createNamedCall("increment-" + index, commit) : createCall(commit);
    }

    private static ErrorCode submitForCode(TestGroup target, Call call) {
        return target.submitCall(call).getError().getCode();
    }
}
