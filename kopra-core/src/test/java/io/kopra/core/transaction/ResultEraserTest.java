package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createGroupDelete;
import static io.kopra.core.transaction.TestCalls.createNamedCall;
import static io.kopra.core.transaction.TestCalls.createProcedureCommit;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Key;
import io.kopra.api.Limits;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeadLetter;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.LastDeletion;
import io.kopra.core.proto.ResultErasure;
import io.kopra.core.proto.StoredDeadLetter;
import io.kopra.core.proto.TransactionRecord;
import io.kopra.junit.KnownBug;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultEraserTest {
    private static final String SUBJECT = "private subject";

    private final TestGroup group = new TestGroup((transaction, argument) -> {
        if (argument.toStringUtf8().startsWith("invalid")) {
            throw new IllegalArgumentException(argument.toStringUtf8());
        }
        transaction.putValue(Key.fromText("key"), argument);
        return argument;
    });

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionKeepsOnlyThePositionAndErrorCodeOfEachId(boolean isRestored) {
        List<Call> calls = List.of(
                createNamedCall("named", createProcedureCommit(SUBJECT)),
                createCall(createProcedureCommit(SUBJECT)),
                createNamedCall("refused", createProcedureCommit("invalid " + SUBJECT)));
        calls.forEach(group::submitCall);
        Call.Builder delivery = createCall(createCommit()).toBuilder();
        delivery.getDeliveryBuilder()
                .setSenderGroupId("sender")
                .setMessage(TestCalls.createDeliveredMessage("invalid " + SUBJECT))
                .getSequenceBuilder()
                .setPosition(1);
        group.submitCall(delivery.build());
        if (isRestored) {
            group.restoreBackup(group.createBackup());
            group.restoreBackup(group.createBackup().setIsLast(false));
        }

        assertThat(group.submitCall(createCall(createGroupDelete())).hasError()).isFalse();

        assertThat(countRowsWithSubject()).isZero();
        assertThat(group.state.getDeadLetterCount()).isZero();
        assertThat(calls.stream().map(group::submitCall))
                .containsExactly(
                        Response.newBuilder()
                                .setPosition(1)
                                .setHistoryId(group.getHistoryId(1))
                                .setIsResultErased(true)
                                .build(),
                        Response.newBuilder()
                                .setPosition(2)
                                .setHistoryId(group.getHistoryId(2))
                                .setIsResultErased(true)
                                .build(),
                        Response.newBuilder()
                                .setPosition(3)
                                .setHistoryId(group.getHistoryId(3))
                                .setError(RequestError.newBuilder().setCode(ErrorCode.PROCEDURE_FAILED))
                                .build());
    }

    @Test
    @KnownBug(name = "erased_flag_missing_after_earlier_restore", failure = "is_result_erased of the resend")
    void resendShowsAResultThatAnEarlierReleaseHasErasedAndRestored() throws Exception {
        Call erased = createCall(createProcedureCommit(SUBJECT));
        group.submitCall(erased);
        group.submitCall(createCall(createGroupDelete()));
        group.submitCall(createCall(createProcedureCommit("")));
        group.restoreBackup(group.createBackup());
        RestoreChunk.Builder backup = group.createBackup();
        for (Row.Builder row : backup.getTransactionRowsBuilderList()) {
            // Earlier releases restored records without the flag.
            row.setValue(TransactionRecord.parseFrom(row.getValue()).toBuilder()
                    .clearIsResultErased()
                    .clearErasedResult()
                    .build()
                    .toByteString());
        }
        TestGroup target = new TestGroup();
        target.restoreBackup(backup);

        Response response = target.submitCall(erased);

        assertThat(response.hasError()).isFalse();
        assertThat(response.getResult()).isEmpty();
        assertThat(response.getIsResultErased())
                .as("is_result_erased of the resend")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resendDistinguishesAnErasedResultFromAnEmptyOneAcrossRestores(boolean isRestoredBeforeDeletion) {
        Call erased = createCall(createProcedureCommit(SUBJECT));
        group.submitCall(erased);
        if (isRestoredBeforeDeletion) {
            group.restoreBackup(group.createBackup());
        }
        group.submitCall(createCall(createGroupDelete()));
        Call empty = createCall(createProcedureCommit(""));
        group.submitCall(empty);

        TestGroup target = group;
        for (int restoreCount = 0; restoreCount < 3; restoreCount++) {
            assertThat(List.of(target.submitCall(erased), target.submitCall(empty)))
                    .as("restoreCount=%d", restoreCount)
                    .allMatch(response ->
                            !response.hasError() && response.getResult().isEmpty())
                    .extracting(Response::getIsResultErased)
                    .containsExactly(true, false);
            RestoreChunk.Builder backup = target.createBackup();
            target = new TestGroup();
            target.restoreBackup(backup);
        }
    }

    @Test
    void restoreOfADeletedGroupErasesResults() {
        group.submitCall(createNamedCall("named", createProcedureCommit(SUBJECT)));

        group.restoreBackup(group.createBackup().clearRows().setIsDeleted(true));

        assertThat(countRowsWithSubject()).isZero();
    }

    @Test
    void deletionStaysUnknownUntilItsResendsHaveErasedEveryResult() {
        // Each of these records fills one page.
        String largeSubject = SUBJECT + " ".repeat(Limits.MAX_PAGE_BYTES - SUBJECT.length());
        CommitRequest.Builder largeCommit = createProcedureCommit(largeSubject);
        List<Call> calls = IntStream.rangeClosed(0, ResultEraser.MAX_PAGES_PER_ENTRY)
                .mapToObj(index -> createNamedCall("name-" + index, largeCommit))
                .toList();
        calls.forEach(group::submitCall);
        Call deletion = createCall(createGroupDelete());

        assertThat(group.submitCall(deletion).getError().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(countRowsWithSubject()).isEqualTo(1);
        assertThat(calls).allMatch(call -> group.submitCall(call).getResult().isEmpty());
        List<Call> laterCalls = IntStream.range(0, 500)
                .mapToObj(index -> createNamedCall("later-" + index, createProcedureCommit("later")))
                .toList();
        laterCalls.forEach(group::submitCall);

        assertThat(group.submitCall(deletion))
                .isEqualTo(Response.newBuilder()
                        .setPosition(calls.size() + 1L)
                        .setHistoryId(group.getHistoryId(calls.size() + 1L))
                        .build());
        assertThat(countRowsWithSubject()).isZero();
        assertThat(laterCalls)
                .noneMatch(call -> group.submitCall(call).getResult().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardsAMessageThatTheGroupSentToItselfBeforeItsDeletion(boolean isWrittenAgain) {
        long sendPosition = group.submitCall(createCall(TestCalls.createSend("first", List.of(TestCalls.GROUP_ID))))
                .getPosition();
        group.submitCall(createCall(createGroupDelete()));
        if (isWrittenAgain) {
            group.submitCall(createCall(TestCalls.createPut("key", "value")));
        }

        assertThat(group.submitCall(createOwnDelivery(sendPosition)).hasError()).isFalse();
        assertThat(countRowsWithSubject()).isZero();

        Response laterSend = group.submitCall(createCall(TestCalls.createSend("second", List.of(TestCalls.GROUP_ID))));
        group.submitCall(createOwnDelivery(laterSend.getPosition()));
        assertThat(countRowsWithSubject()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreDiscardsAPendingMessageOfTheGroupToItselfOnlyIfItDeletesTheGroup(boolean isDeleted) {
        long sendPosition = group.submitCall(createCall(TestCalls.createSend("first", List.of(TestCalls.GROUP_ID))))
                .getPosition();
        group.restoreBackup(group.createBackup().clearRows().setIsDeleted(isDeleted));

        assertThat(group.submitCall(createOwnDelivery(sendPosition)).hasError()).isFalse();

        assertThat(group.state.getDeadLetterCount()).isZero();
        assertThat(countRowsWithSubject()).isEqualTo(isDeleted ? 0 : 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "damaged"})
    void repairErasesWhatAnEarlierReleaseHasKept(String nextRecordKey) {
        group.submitCall(createNamedCall("named", createProcedureCommit(SUBJECT)));
        group.state = group.state.toBuilder().setIsDeleted(true).build();
        EntryBuilder entry = new EntryBuilder(group.createContext(), Call.getDefaultInstance());
        Inbox.storeDeadLetter(
                StoredDeadLetter.newBuilder()
                        .setDeadLetter(createDeadLetter(TestCalls.GROUP_ID))
                        .build(),
                0,
                entry);
        group.applyEvaluation(entry.buildAppend(Response.getDefaultInstance()));
        Call.Builder foreignDelivery = createOwnDelivery(1).toBuilder();
        foreignDelivery.getDeliveryBuilder().setSenderGroupId("sender");
        group.submitCall(foreignDelivery.build());
        group.state = group.state.toBuilder()
                .setLastDeletion(LastDeletion.newBuilder()
                        .setPosition(2)
                        .setLogPosition(2)
                        .setNextRecordKey(TestCalls.encodeText(nextRecordKey)))
                .build();
        Call.Builder repair = Call.newBuilder();
        repair.getErasureRepairBuilder().setIsRestart(true);
        // The user row, the result and two dead letters.
        assertThat(countRowsWithSubject()).isEqualTo(4);

        assertThat(group.submitCall(repair.build()).getPosition()).isEqualTo(4);

        assertThat(countRowsWithSubject()).isEqualTo(2);
        assertThat(group.state.getDeadLetterCount()).isEqualTo(1);
        assertThat(group.submitCall(repair.build()))
                .isEqualTo(Response.newBuilder()
                        .setPosition(4)
                        .setHistoryId(group.getHistoryId(4))
                        .build());
    }

    @Test
    void discardsAnOwnMessageThatADeletionByAnEarlierReleaseHasLeft() {
        group.submitCall(createCall(TestCalls.createSend("first", List.of(TestCalls.GROUP_ID))));
        group.state = group.state.toBuilder().setIsDeleted(true).build();

        assertThat(group.submitCall(createOwnDelivery(1)).hasError()).isFalse();

        assertThat(countRowsWithSubject()).isZero();
        assertThat(group.listStoredRows(RowSpace.HIGH_WATER_MARKS)).hasSize(1);
    }

    @Test
    void restoreOmitsTheDeadLettersThatAnEarlierReleaseMadeOfOwnMessages() {
        RestoreChunk.Builder chunk = RestoreChunk.newBuilder().setIsLast(true);
        chunk.addMessagesBuilder().setDeadLetter(createDeadLetter(TestCalls.GROUP_ID));
        chunk.addMessagesBuilder().setDeadLetter(createDeadLetter("sender"));
        EntryBuilder entry = new EntryBuilder(group.createContext(), Call.getDefaultInstance());

        ClusterRestores.restoreQueues(chunk.build(), entry);
        group.applyEvaluation(entry.buildAppend(Response.getDefaultInstance()));

        assertThat(group.state.getDeadLetterCount()).isEqualTo(1);
        assertThat(group.listStoredRows(RowSpace.DEAD_LETTERS))
                .singleElement()
                .matches(row -> row.getValue().toStringUtf8().contains("sender"));
    }

    @Test
    void deletionReservesMemoryForTheRecordsThatItErases() {
        for (int index = 0; index < 4; index++) {
            group.submitCall(createNamedCall("name-" + index, createProcedureCommit(" ".repeat(100_000))));
        }

        group.submitCall(createCall(createGroupDelete()));

        assertThat(group.reservedBytes).isGreaterThan(400_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resolutionReservesMemoryForItsDeadLetterAndDecodesItOnlyForAReplay(boolean isDiscarded) {
        DeadLetter.Builder letter = createDeadLetter("sender");
        for (int index = 0; index < 1_000; index++) {
            letter.getMessageBuilder()
                    .getConditionalWriteBuilder()
                    .addStepsBuilder()
                    .getMutationBuilder()
                    .setDelete(TestCalls.encodeText("key"));
        }
        EntryBuilder entry = new EntryBuilder(group.createContext(), Call.getDefaultInstance());
        Inbox.storeDeadLetter(
                StoredDeadLetter.newBuilder().setDeadLetter(letter).build(), 0, entry);
        group.applyEvaluation(entry.buildAppend(Response.getDefaultInstance()));
        Row row = group.listStoredRows(RowSpace.DEAD_LETTERS).getFirst();
        CommitRequest.Builder resolution = createCommit();
        resolution
                .getResolveDeadLetterBuilder()
                .setDeadLetterId(RowSpace.decodeKey(row.getKey()))
                .setIsDiscarded(isDiscarded);

        assertThat(group.submitCall(createCall(resolution)).hasError()).isFalse();

        if (isDiscarded) {
            assertThat(group.reservedBytes).isEqualTo(row.getValue().size());
        } else {
            assertThat(group.reservedBytes).isGreaterThan(10L * row.getValue().size());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestedErasureRemovesOnlyEarlierResultsAndNoIdExecutesAgain(boolean isRestored) {
        List<Call> calls = List.of(
                createNamedCall("named", createProcedureCommit(SUBJECT)), createCall(createProcedureCommit(SUBJECT)));
        calls.forEach(group::submitCall);
        group.submitCall(createNamedCall("refused", createProcedureCommit("invalid " + SUBJECT)));
        if (isRestored) {
            group.restoreBackup(group.createBackup());
        }
        ResultErasure step = submitErasureStep(ResultErasure.getDefaultInstance());
        assertThat(group.submitCall(calls.getFirst()).getResult().toStringUtf8())
                .contains(SUBJECT);
        Call laterCall = createNamedCall("later", createProcedureCommit("later"));
        Response laterResponse = group.submitCall(laterCall);

        while (!step.getStartKey().isEmpty()) {
            step = submitErasureStep(step);
        }

        assertThat(calls.stream().map(group::submitCall))
                .allMatch(Response::getIsResultErased)
                .extracting(Response::getPosition)
                .containsExactly(1L, 2L);
        assertThat(group.submitCall(laterCall).getResult()).isEqualTo(laterResponse.getResult());
        for (RowSpace space : List.of(RowSpace.TRANSACTION_IDS, RowSpace.getRestoredIdSpace(group.state))) {
            assertThat(group.listStoredRows(space))
                    .noneMatch(row -> row.getValue().toStringUtf8().contains(SUBJECT));
        }
    }

    private ResultErasure submitErasureStep(ResultErasure step) {
        Call call =
                createCall(createCommit()).toBuilder().setResultErasure(step).build();
        return StoredMessages.parseMessage(
                ResultErasure.parser(), group.submitCall(call).getResult());
    }

    private static DeadLetter.Builder createDeadLetter(String senderGroupId) {
        return DeadLetter.newBuilder()
                .setSenderGroupId(senderGroupId)
                .setMessage(TestCalls.createMessage(SUBJECT, List.of(TestCalls.GROUP_ID)))
                .setError(Evaluator.RECEIVER_DELETED);
    }

    private static Call createOwnDelivery(long position) {
        Call.Builder delivery = createCall(createCommit()).toBuilder();
        delivery.getDeliveryBuilder()
                .setSenderGroupId(TestCalls.GROUP_ID)
                .setMessage(TestCalls.createDeliveredMessage(SUBJECT))
                .getSequenceBuilder()
                .setPosition(position);
        return delivery.build();
    }

    private long countRowsWithSubject() {
        return Arrays.stream(RowSpace.values())
                .flatMap(space -> group.listStoredRows(space).stream())
                .filter(row -> row.getValue().toStringUtf8().contains(SUBJECT))
                .count();
    }
}
