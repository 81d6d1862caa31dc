package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.GROUP_ID;
import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createMessage;
import static io.kopra.core.transaction.TestCalls.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.TimerChanges;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWriteResult;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.TimerChange;
import io.kopra.api.proto.Writes;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.KeyIds;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.proto.OutboxMessage;
import io.kopra.core.proto.StoredTimer;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimerEditorTest {
    private static final String REVOKED_KEY_HASH = "f0123456".repeat(8);
    private static final long REVOKED_KEY_ID = KeyIds.parseKeyId(REVOKED_KEY_HASH);
    private static final long VALID_KEY_ID = 1;

    private final TestGroup group = new TestGroup(
            (transaction, argument) -> encodeText(String.valueOf(transaction.cancelCall(Key.fromBytes(argument)))));

    @Test
    void firesOnlyDueTimersByDueTimeAndThenByKey() {
        commitChanges(
                createSchedule("c", 10), createSchedule("b", 20), createSchedule("a", 20), createSchedule("d", 21));
        long position = group.getPosition();

        assertThat(fireTimers(9)).isZero();
        assertThat(group.getPosition()).isEqualTo(position);
        assertThat(fireTimers(20)).isEqualTo(3);
        assertThat(fireTimers(20)).isZero();

        assertThat(listOutbox()).map(TimerEditorTest::getArgument).containsExactly("c", "a", "b");
        assertThat(listOutbox().getFirst().getMessage().getReceiverGroupIdsList())
                .containsExactly(GROUP_ID);
        assertThat(listTimers()).containsExactly("d@21");
        assertThat(group.state.getTimers().getNextDueMillis()).isEqualTo(21);
    }

    @Test
    void limitsEachFiringAndLeavesNoRowAfterTheLast() {
        int timerCount = TimerEditor.MAX_FIRED_MESSAGES + 1;
        commitChanges(IntStream.range(0, timerCount)
                .mapToObj(index -> createSchedule("t" + index, 5))
                .toArray(TimerChange[]::new));

        assertThat(List.of(fireTimers(5), fireTimers(5))).containsExactly(timerCount - 1L, 1L);

        assertThat(listOutbox()).hasSize(timerCount);
        assertNoTimerRows();
    }

    @Test
    void scheduleReplacesTheTimerWithItsKey() {
        commitChanges(createSchedule("a", 10), createSchedule("b", 30));
        commitChanges(createSchedule("a", 20), createSchedule("a", 40));

        assertThat(group.state.getTimers().getNextDueMillis()).isEqualTo(30);
        assertThat(fireTimers(39)).isEqualTo(1);
        assertThat(listTimers()).containsExactly("a@40");
    }

    @Test
    void cancelReportsWhetherItPreventedTheCall() {
        commitChanges(createSchedule("fired", 10), createSchedule("a", 20), createSchedule("b", 20));
        fireTimers(10);

        assertThat(Stream.of("fired", "a", "a").map(this::cancelInProcedure)).containsExactly("false", "true", "false");
        Response response = group.submitCall(createCall(createCommit()
                .setConditionalWrite(new ConditionalWriteBuilder()
                        .changeTimer(TimerChanges.createCancel(Key.fromText("b")))
                        .changeTimer(TimerChanges.createCancel(Key.fromText("b")))
                        .build())));

        assertThat(StoredMessages.parseMessage(ConditionalWriteResult.parser(), response.getResult())
                        .getIsTimerChangedList())
                .containsExactly(true, false);
        assertThat(fireTimers(99)).isZero();
        assertNoTimerRows();
    }

    @Test
    void firingMakesACancelThatReadTheTimerStale() {
        Response scheduled = commitChanges(createSchedule("a", 10));
        fireTimers(10);

        Response cancel = group.submitCall(createCall(createChanges(TimerChanges.createCancel(Key.fromText("a")))
                .setBasePosition(scheduled.getPosition())
                .setHistoryId(scheduled.getHistoryId())));

        assertThat(cancel.getError().getCode()).isEqualTo(ErrorCode.STALE_POSITION);
    }

    @Test
    void timerKeepsThePrefixOfItsScheduler() {
        TimerChange outside = TimerChanges.createSchedule(
                Key.fromText("a"), Instant.ofEpochMilli(10), createMessage("a", List.of("other/group")));

        assertThat(commitWithPrefix("tenant/", outside).getError().getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
        assertNoTimerRows();

        commitWithPrefix("tenant/", createSchedule("a", 10));
        fireTimers(10);

        assertThat(listOutbox().getFirst().getAuthority().getGroupPrefix()).isEqualTo("tenant/");
        assertThat(listOutbox().getFirst().getAuthority().getIsPrivileged()).isFalse();
    }

    @Test
    void deletionRemovesTimersAndAScheduleRecreatesTheGroup() {
        commitChanges(createSchedule("a", 10));
        group.submitCall(createCall(TestCalls.createGroupDelete()));

        assertNoTimerRows();
        assertThat(fireTimers(10)).isZero();
        commitChanges(TimerChanges.createCancel(Key.fromText("a")));
        assertThat(group.state.getIsDeleted()).isTrue();
        commitChanges(createSchedule("b", 10));
        assertThat(group.state.getIsDeleted()).isFalse();
    }

    @Test
    void restoreOfOneGroupReplacesItsTimersBySuspendedOnes() {
        commitChanges(createSchedule("sent", 10), createSchedule("unsent", 20));
        RestoreChunk.Builder backup = createBackup();
        fireTimers(10);
        commitChanges(createSchedule("later", 30));

        assertThat(group.restoreBackup(backup).hasError()).isFalse();

        assertThat(listTimers()).containsExactly("sent@10 suspended", "unsent@20 suspended");
        assertThat(fireTimers(99)).isZero();
        commitChanges(TimerChanges.createResume(Key.fromText("unsent")));
        assertThat(fireTimers(99)).isEqualTo(1);
        assertThat(listOutbox()).map(TimerEditorTest::getArgument).containsExactly("sent", "unsent");
        assertThat(cancelInProcedure("sent")).isEqualTo("true");
        assertThat(listTimers()).isEmpty();
    }

    @Test
    void resumedTimerHasTheNarrowerPrefixOfItsSchedulerAndItsResumer() {
        commitWithPrefix("tenant/", createSchedule("narrow", 10));
        commitChanges(createSchedule("wide", 20));
        group.restoreBackup(createBackup());

        commitChanges(TimerChanges.createResume(Key.fromText("narrow")));
        commitWithPrefix(GROUP_ID, TimerChanges.createResume(Key.fromText("wide")));
        fireTimers(20);

        assertThat(listOutbox())
                .map(message -> message.getAuthority().getGroupPrefix())
                .containsExactly("tenant/", GROUP_ID);
    }

    @Test
    void restoredTimerHasNoPermissionThatTheRestoringCallerLacks() {
        submitAsAdmin(createChanges(
                createSchedule("own", 10),
                TimerChanges.createSchedule(
                        Key.fromText("foreign"), Instant.ofEpochMilli(10), createMessage("x", List.of("other/bob")))));
        group.submitCall(createCall(createCommit().setRestoreChunk(createBackup())).toBuilder()
                .setGroupPrefix("tenant")
                .build());

        Response foreignResume = submitAsAdmin(createChanges(TimerChanges.createResume(Key.fromText("foreign"))));
        submitAsAdmin(createChanges(TimerChanges.createResume(Key.fromText("own"))));
        fireTimers(10);

        assertThat(foreignResume.getError().getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
        assertThat(listOutbox())
                .map(OutboxMessage::getAuthority)
                .containsExactly(Authority.newBuilder().setGroupPrefix("tenant").build());
    }

    @Test
    void receiversOfAReplacedTimerAreChecked() {
        TestGroup replacingGroup = new TestGroup((transaction, receiver) -> {
            Key key = Key.fromText("timer");
            transaction.scheduleCall(key, Instant.ofEpochMilli(10), receiver.toStringUtf8(), "p", ByteString.EMPTY);
            transaction.scheduleCall(key, Instant.ofEpochMilli(20), "p", ByteString.EMPTY);
            return ByteString.EMPTY;
        });

        assertThat(Stream.of("other/bob", "tenant/bob")
                        .map(receiver -> createCall(TestCalls.createProcedureCommit(receiver)).toBuilder()
                                .setGroupPrefix("tenant")
                                .build())
                        .map(call -> replacingGroup.submitCall(call).getError().getCode()))
                .containsExactly(ErrorCode.PERMISSION_DENIED, ErrorCode.ERROR_CODE_UNSPECIFIED);
        assertThat(replacingGroup.listStoredRows(RowSpace.DUE_TIMES)).hasSize(1);
        assertThat(replacingGroup.state.getTimers().getNextDueMillis()).isEqualTo(20);
    }

    @Test
    void stagedTimersStayInvisibleAndEndWithTheirRestore() {
        commitChanges(createSchedule("a", 10));
        RestoreChunk.Builder firstChunk = createBackup().setRestoreId(1).setIsLast(false);
        commitChanges(TimerChanges.createCancel(Key.fromText("a")));

        assertThat(group.restoreBackup(firstChunk).hasError()).isFalse();
        assertThat(listTimers()).isEmpty();
        assertThat(group.restoreBackup(firstChunk.clone().setChunkIndex(1))
                        .getError()
                        .getMessage())
                .contains("more than once");
        group.restoreBackup(RestoreChunk.newBuilder().setDiscardsStagedRows(true));

        assertNoTimerRows();
    }

    @Test
    void restoreThatOmitsThePendingTimersOfItsBackupIsRefused() {
        commitChanges(createSchedule("a", 10));

        Response response = group.restoreBackup(createBackup().clearTimerRows());

        assertThat(response.getError().getMessage()).contains("no chunk has timer_rows");
        assertThat(listTimers()).containsExactly("a@10");
    }

    @Test
    void malformedTimerRowIsRefused() {
        commitChanges(createSchedule("a", 10));
        for (ByteString value : List.of(ByteString.EMPTY, encodeText("\u0007"))) {
            RestoreChunk.Builder backup = createBackup();
            backup.getTimerRowsBuilder(0).setValue(value);

            assertThat(group.restoreBackup(backup).getError().getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
        }
        assertThat(listTimers()).containsExactly("a@10");
    }

    @Test
    void namedTransactionThatScheduledATimerDoesNotRunAgainAfterARestore() {
        group.submitCall(createCall(TestCalls.createPut("k", "v")));
        RestoreChunk.Builder backup = createBackup();
        Call schedule = TestCalls.createNamedCall("send-later", createChanges(createSchedule("a", 10)));
        group.submitCall(schedule);
        fireTimers(10);
        group.restoreBackup(backup);

        assertThat(group.submitCall(schedule).getError().getCode()).isEqualTo(ErrorCode.TRANSACTION_UNDONE);
    }

    @Test
    void clusterVersion1StoresNoTimer() {
        commitChanges(createSchedule("a", 10));
        RestoreChunk.Builder backup = createBackup();
        commitChanges(TimerChanges.createCancel(Key.fromText("a")));
        group.log.replaceAll(_ -> Effects.getDefaultInstance());
        group.clusterVersion = 1;

        List<Response> responses = List.of(
                group.submitCall(createCall(createChanges(createSchedule("a", 10)))),
                group.submitCall(createCall(
                        createChanges(createSchedule("a", 10), TimerChanges.createCancel(Key.fromText("a"))))),
                group.restoreBackup(backup.clone().setIsLast(false)),
                group.restoreBackup(backup));

        assertThat(responses).allSatisfy(response -> {
            assertThat(response.getError().getMessage()).contains("kopra upgrade finalize");
            assertThat(response.getError().getIsRetryable()).isTrue();
        });
        assertThat(cancelInProcedure("a")).isEqualTo("false");
        assertThat(group.log).flatMap(Effects::getMutationsList).noneMatch(RowSpace::isTimerMutation);
    }

    @Test
    void timerOfARevokedKeyIsSuspendedUntilAnotherKeyResumesIt() {
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
        submitWithKey(REVOKED_KEY_ID, createChanges(createSchedule("revoked", 10)));
        submitWithKey(VALID_KEY_ID, createChanges(createSchedule("valid", 10)));
        revokeKey();

        assertThat(fireTimers(10)).isEqualTo(1);
        assertThat(listOutbox()).map(TimerEditorTest::getArgument).containsExactly("valid");
        assertThat(listTimers()).containsExactly("revoked@10 suspended");
        assertThat(group.state.getTimers().getNextDueMillis()).isZero();

        submitWithKey(VALID_KEY_ID, createChanges(TimerChanges.createResume(Key.fromText("revoked"))));
        assertThat(fireTimers(10)).isEqualTo(1);
        assertThat(listOutbox())
                .map(message -> message.getAuthority().getKeyId())
                .containsOnly(VALID_KEY_ID);
    }

    @Test
    void messageOfARevokedKeyIsADeadLetterUntilAnotherKeyReplaysIt() {
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
        commitChanges(createSchedule("a", 10));
        submitWithKey(REVOKED_KEY_ID, TestCalls.createSend("a", List.of(GROUP_ID)));
        revokeKey();
        Call.Builder call = Call.newBuilder().setIsPrivileged(true);
        call.getRequestBuilder().setGroupId(GROUP_ID);
        call.getDeliveryBuilder()
                .setSenderGroupId("sender")
                .setSequence(MessageSequence.newBuilder().setPosition(1))
                .setMessage(TestCalls.createDeliveredMessage("a"))
                .setAuthority(listOutbox().getFirst().getAuthority());

        assertThat(group.submitCall(call.build()).hasError()).isFalse();
        assertThat(group.state.getDeadLetterCount()).isEqualTo(1);
        assertThat(listTimers()).containsExactly("a@10");
        assertThat(group.exportChunk(ExportGroup.getDefaultInstance()).getMessagesList())
                .map(ExportedMessage::getKeyId)
                .containsExactly(REVOKED_KEY_ID, REVOKED_KEY_ID);

        CommitRequest.Builder replay = createCommit();
        replay.getResolveDeadLetterBuilder()
                .setDeadLetterId(group.listStoredRows(RowSpace.DEAD_LETTERS)
                        .getFirst()
                        .getKey()
                        .substring(1));
        submitWithKey(VALID_KEY_ID, replay);
        assertThat(listTimers()).isEmpty();
    }

    @Test
    void keyIsNotStoredBelowClusterVersion3() {
        submitWithKey(REVOKED_KEY_ID, TestCalls.createSend("a", List.of(GROUP_ID)));

        assertThat(listOutbox().getFirst().getAuthority().getKeyId()).isZero();
    }

    @Test
    void revocationStopsATimerFromBeforeClusterVersion3() {
        submitWithKey(REVOKED_KEY_ID, createChanges(createSchedule("revoked", 10)));
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
        revokeKey();

        fireTimers(10);

        assertThat(listOutbox()).as("the messages of the revoked key").isEmpty();
        assertThat(listTimers()).containsExactly("revoked@10 suspended");
        submitWithKey(VALID_KEY_ID, createChanges(TimerChanges.createResume(Key.fromText("revoked"))));
        assertThat(fireTimers(10)).isEqualTo(1);
    }

    @Test
    void revocationKeepsAnOlderTimerWithOtherPermissions() {
        group.submitCall(createCall(createChanges(createSchedule("admin", 10))).toBuilder()
                .setIsPrivileged(true)
                .build());
        group.submitCall(createCall(createChanges(createSchedule("tenant", 10))).toBuilder()
                .setGroupPrefix(GROUP_ID)
                .build());
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
        revokeKey();

        assertThat(fireTimers(10)).isEqualTo(2);
    }

    private void revokeKey() {
        group.shardMap = ShardMap.newBuilder()
                .addRevokedKeys(
                        RevokedKey.newBuilder().setKeyHash(REVOKED_KEY_HASH).setGroupPrefix(""))
                .build();
    }

    private void submitWithKey(long keyId, CommitRequest.Builder commit) {
        Response response =
                group.submitCall(createCall(commit).toBuilder().setKeyId(keyId).build());
        assertThat(response.hasError()).as("%s", response).isFalse();
    }

    @Test
    void onlyACancelProceedsOnAFullDisk() {
        assertThat(Evaluator.isDeleteOnly(createCall(createChanges(TimerChanges.createCancel(Key.fromText("a"))))))
                .isTrue();
        assertThat(Evaluator.isDeleteOnly(createCall(createChanges(createSchedule("a", 1)))))
                .isFalse();
    }

    @Test
    void groupWithoutTimersReadsNoRowForACancel() {
        CommitRequest.Builder commit =
                TestCalls.createProcedureCommit("a").setTransactionId(TestCalls.createId(TestGroup.START_MILLIS + 1));

        assertThat(group.submitCall(createCall(commit)).getResult().toStringUtf8())
                .isEqualTo("false");
        assertThat(group.readCount).isZero();
    }

    @Test
    void groupRestoreSuspendsTheFiredTimersWhoseCallsItOmits() {
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
        commitChanges(createSchedule("applied", 9), createSchedule("rescheduled", 10), createSchedule("twice", 10));
        assertThat(fireTimers(10)).isEqualTo(3);
        commitChanges(createSchedule("rescheduled", 30), createSchedule("twice", 20));
        assertThat(fireTimers(20)).isOne();
        deliverOwnMessages(1);
        List<Row> firedRows =
                group.exportChunk(ExportGroup.getDefaultInstance()).getFiredTimerRowsList();

        RestoreChunk.Builder backup = createBackup().addAllFiredTimerRows(firedRows);
        deliverOwnMessages(4);

        assertThat(group.restoreBackup(backup).hasError()).isFalse();

        assertThat(listTimers()).containsExactly("rescheduled@30 suspended", "twice@20 suspended");
        assertThat(TimerRows.parseMessage(StoredMessages.parseMessage(
                        StoredTimer.parser(), firedRows.getFirst().getValue())))
                .isEqualTo(createMessage("twice", List.of()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupRestoreOmitsATimerWhoseCallIsStillQueued(boolean hasTwoChunks) {
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
        commitChanges(createSchedule("applied", 9), createSchedule("fired", 10), createSchedule("later", 20));
        assertThat(fireTimers(10)).isEqualTo(2);
        RestoreChunk.Builder backup = createBackup()
                .setRestoreId(1)
                .addAllFiredTimerRows(
                        group.exportChunk(ExportGroup.getDefaultInstance()).getFiredTimerRowsList());
        if (hasTwoChunks) {
            assertThat(group.restoreBackup(backup.setIsLast(false)).hasError()).isFalse();
            backup.setIsLast(true).setChunkIndex(1).clearTimerRows().clearFiredTimerRows();
        }
        assertThat(fireTimers(20)).isOne();
        deliverOwnMessages(1);

        assertThat(group.restoreBackup(backup).hasError()).isFalse();

        assertThat(listTimers()).containsExactly("applied@9 suspended");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupRestoreOmitsOnlyTheReceiversWhoseCallIsStillQueued(boolean isAppliedBeforeBackup) {
        group.clusterVersion = ClusterVersions.RELEASE_0_7;
        commitChanges(TimerChanges.createSchedule(
                Key.fromText("a"), Instant.ofEpochMilli(10), createMessage("a", List.of(GROUP_ID, "partner"))));
        assertThat(fireTimers(10)).isOne();
        deliverOwnMessages(isAppliedBeforeBackup ? 1 : 0);
        RestoreChunk.Builder backup = createBackup()
                .addAllFiredTimerRows(
                        group.exportChunk(ExportGroup.getDefaultInstance()).getFiredTimerRowsList());
        deliverOwnMessages(1);

        assertThat(group.restoreBackup(backup).hasError()).isFalse();

        assertThat(group.executeQuery(Query.newBuilder().setScanTimers(Scan.getDefaultInstance()))
                        .getRowsList())
                .map(row -> List.copyOf(
                        TimerChanges.parseTimer(row.getValue()).getMessage().getReceiverGroupIdsList()))
                .isEqualTo(isAppliedBeforeBackup ? List.of() : List.of(List.of(GROUP_ID)));
    }

    /** Applies the first {@code messageCount} messages of the outbox, and leaves them there. */
    private void deliverOwnMessages(int messageCount) {
        for (Row row : group.listStoredRows(RowSpace.OUTBOX_MESSAGES).subList(0, messageCount)) {
            Call.Builder delivery = createCall(createCommit()).toBuilder();
            delivery.getDeliveryBuilder()
                    .setSenderGroupId(GROUP_ID)
                    .setSequence(OutboxKeys.decodeSequence(row.getKey()).toBuilder()
                            .setProposerId(listOutbox().getFirst().getProposerId()))
                    .setMessage(TestCalls.createDeliveredMessage("other"));
            assertThat(group.submitCall(delivery.build()).hasError()).isFalse();
        }
    }

    private static TimerChange createSchedule(String name, long dueMillis) {
        return TimerChanges.createSchedule(
                Key.fromText(name), Instant.ofEpochMilli(dueMillis), createMessage(name, List.of()));
    }

    private static CommitRequest.Builder createChanges(TimerChange... changes) {
        return createCommit().setWrites(Writes.newBuilder().addAllTimerChanges(List.of(changes)));
    }

    private Response commitChanges(TimerChange... changes) {
        Response response = group.submitCall(createCall(createChanges(changes)));
        assertThat(response.hasError()).as("%s", response).isFalse();
        return response;
    }

    private Response commitWithPrefix(String groupPrefix, TimerChange change) {
        return group.submitCall(createCall(createChanges(change)).toBuilder()
                .setGroupPrefix(groupPrefix)
                .build());
    }

    private Response submitAsAdmin(CommitRequest.Builder commit) {
        return group.submitCall(
                createCall(commit).toBuilder().setIsPrivileged(true).build());
    }

    private String cancelInProcedure(String name) {
        return group.submitCall(createCall(TestCalls.createProcedureCommit(name)))
                .getResult()
                .toStringUtf8();
    }

    private long fireTimers(long confirmedMillis) {
        Call.Builder call = Call.newBuilder().setIsPrivileged(true);
        call.getRequestBuilder().setGroupId(GROUP_ID);
        call.getTimerFiringBuilder().setConfirmedMillis(confirmedMillis);
        return Counters.decodeCounter(group.submitCall(call.build()).getResult());
    }

    private RestoreChunk.Builder createBackup() {
        ByteString chunk = group.executeQuery(Query.newBuilder().setExportGroup(ExportGroup.getDefaultInstance()))
                .getValue();
        return group.createBackup()
                .addAllTimerRows(
                        StoredMessages.parseMessage(GroupChunk.parser(), chunk).getTimerRowsList());
    }

    private List<String> listTimers() {
        return group.executeQuery(Query.newBuilder().setScanTimers(Scan.getDefaultInstance())).getRowsList().stream()
                .map(row -> TimerChanges.parseTimer(row.getValue()))
                .map(timer -> timer.getKey().toStringUtf8() + "@" + timer.getDueMillis()
                        + (timer.getIsSuspended() ? " suspended" : ""))
                .toList();
    }

    private List<OutboxMessage> listOutbox() {
        return group.listStoredRows(RowSpace.OUTBOX_MESSAGES).stream()
                .map(row -> StoredMessages.parseMessage(OutboxMessage.parser(), row.getValue()))
                .toList();
    }

    private static String getArgument(OutboxMessage message) {
        return message.getMessage().getProcedureCall().getArgument().toStringUtf8();
    }

    private void assertNoTimerRows() {
        assertThat(Stream.of(
                                RowSpace.TIMERS,
                                RowSpace.TIMERS_ALTERNATE,
                                RowSpace.DUE_TIMES,
                                RowSpace.DUE_TIMES_ALTERNATE)
                        .flatMap(space -> group.listStoredRows(space).stream()))
                .isEmpty();
        assertThat(group.state.hasTimers() || group.state.hasStagedTimers()).isFalse();
    }
}
