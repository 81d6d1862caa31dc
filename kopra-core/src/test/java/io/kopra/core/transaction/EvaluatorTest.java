package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createGroupDelete;
import static io.kopra.core.transaction.TestCalls.createProcedureCommit;
import static io.kopra.core.transaction.TestCalls.createPut;
import static io.kopra.core.transaction.TestCalls.createRestoreChunk;
import static io.kopra.core.transaction.TestCalls.createSend;
import static io.kopra.core.transaction.TestCalls.encodeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Counters;
import io.kopra.api.HistoryIds;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.Shards;
import io.kopra.api.Transaction;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ConditionalWriteResult;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Writes;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Entry;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class EvaluatorTest {
    private static final Key KEY = Key.fromText("key");
    private static final ByteString VALUE = encodeText("value");

    @Test
    void discardOfStagedRowsProceedsOnAFullDisk() {
        TestGroup restoredGroup = new TestGroup();
        Call chunk = TestCalls.createCall(TestCalls.createRestoreChunk(1, 0, "staged", false));
        Call discard = TestCalls.createCall(TestCalls.createCommit()
                .setRestoreChunk(RestoreChunk.newBuilder().setDiscardsStagedRows(true)));
        restoredGroup.submitCall(chunk);
        restoredGroup.submitCall(discard);

        assertThat(List.of(chunk, discard)).map(Evaluator::isDeleteOnly).containsExactly(false, true);
        assertThat(restoredGroup.log)
                .map(effects -> DeleteOnlyEntries.isDeleteOnly(
                        Entry.newBuilder().setEffects(effects.toByteString()).build()))
                .containsExactly(false, true);
    }

    @Test
    void commitsOnlyAtTheNextPosition() {
        TestGroup group = new TestGroup();
        group.submitCall(createCall(createPut("a", "1")));
        for (long basePosition : new long[] {0, 2}) {
            Response response = group.submitCall(
                    createCall(createPut("b", "2").setBasePosition(basePosition).setHistoryId(group.getHistoryId(1))));
            assertThat(response.getError().getCode()).isEqualTo(ErrorCode.STALE_POSITION);
            assertThat(response.getPosition()).isEqualTo(1);
        }
        assertThat(group.submitCall(createCall(
                                createPut("c", "3").setBasePosition(1).setHistoryId(group.getHistoryId(1))))
                        .getPosition())
                .isEqualTo(2);
        assertThat(group.listUserRows()).containsExactly("a=1", "c=3");
    }

    @Test
    void usesAllocatedNumbersAndElseSteps() throws InvalidProtocolBufferException {
        TestGroup group = new TestGroup();
        Key prefix = Key.fromElements("row");
        ConditionalWrite write = new ConditionalWriteBuilder()
                .requireEmptyRange(prefix.getPrefixRange())
                .addLong(KEY, 7)
                .putNumberedRow(prefix, 0, VALUE)
                .beginElseBranch()
                .addLong(KEY, -1)
                .build();
        ConditionalWriteResult first = ConditionalWriteResult.parseFrom(
                group.submitCall(createCall(createCommit().setConditionalWrite(write)))
                        .getResult());
        ConditionalWriteResult second = ConditionalWriteResult.parseFrom(
                group.submitCall(createCall(createCommit().setConditionalWrite(write)))
                        .getResult());

        assertThat(first.getIsConditionTrue()).isTrue();
        assertThat(second.getIsConditionTrue()).isFalse();
        assertThat(second.getNumbersList()).containsExactly(6L);
        assertThat(group.executeQuery(Query.newBuilder()
                                .setGet(prefix.appendElements(7L).bytes()))
                        .getValue())
                .isEqualTo(VALUE);
    }

    @Test
    void storesAnAllocatedNumberAsACounter() {
        TestGroup group = new TestGroup();
        ByteString copyKey = Key.fromElements("copy").bytes();
        ConditionalWrite write = new ConditionalWriteBuilder()
                .addLong(KEY, 7)
                .putTemplate(
                        List.of(ConditionalWriteBuilder.createLiteralPart(copyKey)),
                        List.of(ConditionalWriteBuilder.createCounterPart(0)))
                .build();

        group.submitCall(createCall(createCommit().setConditionalWrite(write)));

        assertThat(group.executeQuery(Query.newBuilder().setGet(copyKey)).getValue())
                .isEqualTo(Counters.encodeCounter(7));
    }

    @Test
    void refusesOnlyTheCallOfAFailingProcedure() {
        TestGroup group = new TestGroup((transaction, argument) -> {
            transaction.putValue(KEY, argument);
            return switch (argument.toStringUtf8()) {
                case "overflow" -> recurseForever(transaction);
                case "retryable" -> throw new KopraException(ErrorCode.OUTCOME_UNKNOWN, "x".repeat(1 << 20));
                case "error" -> throw new NoClassDefFoundError();
                case "null" -> null;
                default -> argument;
            };
        });
        for (String argument : List.of("overflow", "retryable", "error", "null")) {
            RequestError error = group.submitCall(createCall(createProcedureCommit(argument)))
                    .getError();
            assertThat(error.getCode()).as(argument).isEqualTo(ErrorCode.PROCEDURE_FAILED);
            assertThat(error.getMessage()).hasSizeLessThan(2_000);
        }
        assertThat(group.getPosition()).isZero();
        assertThat(group.submitCall(createCall(createProcedureCommit("valid"))).getPosition())
                .isEqualTo(1);
    }

    @Test
    void recordsNothingWhileTheProcedureIsBusy() {
        TestGroup group = new TestGroup((_, _) -> {
            throw new ProcedureAbortedException(ErrorCode.OVERLOADED, "busy");
        });
        Call.Builder delivery = createCall(createCommit()).toBuilder();
        delivery.getDeliveryBuilder()
                .setSenderGroupId("sender")
                .setMessage(TestCalls.createDeliveredMessage("argument"))
                .getSequenceBuilder()
                .setPosition(1);
        for (Call call : List.of(createCall(createProcedureCommit("argument").setIsResend(true)), delivery.build())) {
            assertThat(group.submitCall(call).getError().getCode()).isEqualTo(ErrorCode.OVERLOADED);
        }
        assertThat(group.getPosition()).isZero();
    }

    @Test
    void stopsOnStoreFailureThatTheProcedureCatches() {
        TestGroup group = new TestGroup((transaction, argument) -> {
            try {
                return transaction.getValue(KEY);
            } catch (RuntimeException exception) {
                return argument;
            }
        });
        group.readFailure = new IllegalStateException("checksum mismatch");
        assertThatThrownBy(() -> group.submitCall(createCall(createProcedureCommit(""))))
                .isInstanceOf(InvariantViolationError.class)
                .hasCause(group.readFailure);
    }

    @Test
    void appliesLimitsToProcedureWritesAndResults() {
        ByteString largestValue = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
        TestGroup group = new TestGroup((transaction, argument) -> {
            if (argument.isEmpty()) {
                return largestValue.concat(VALUE);
            }
            for (long index = 0; index < 17; index++) {
                transaction.putValue(Key.fromElements(index), largestValue);
            }
            return argument;
        });
        for (String argument : List.of("", "write")) {
            assertThat(group.submitCall(createCall(createProcedureCommit(argument)))
                            .getError()
                            .getCode())
                    .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        }
    }

    @Test
    void limitsTheTotalSizeOfARead() {
        TestGroup group = new TestGroup();
        group.submitCall(createCall(createPut("key", "x".repeat(Limits.MAX_VALUE_BYTES))));
        Query query = Query.newBuilder().setGet(KEY.bytes()).build();
        assertThat(QueryExecutor.executeQueries(Collections.nCopies(16, query), group.state, group))
                .hasSize(16);
        assertThatThrownBy(() -> QueryExecutor.executeQueries(Collections.nCopies(17, query), group.state, group))
                .hasMessageContaining("LIMIT_EXCEEDED");
    }

    @Test
    void refusesReceiversOutsideTheCallersAuthority() {
        TestGroup group = new TestGroup();
        Call otherTenant = createCall(createSend("", List.of("tenant/a", "other/b"))).toBuilder()
                .setGroupPrefix("tenant/")
                .build();
        Call systemGroup = createCall(createSend("", List.of(Shards.SYSTEM_GROUP_PREFIX + "map")));
        Call unprivilegedImport = createCall(
                createCommit().setRestoreChunk(RestoreChunk.newBuilder().setGeneration(1)));
        for (Call call : List.of(otherTenant, systemGroup, unprivilegedImport)) {
            assertThat(group.submitCall(call).getError().getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
        }
        assertThat(group.getPosition()).isZero();
    }

    @Test
    void deletesOnlyUserRowsAndRecreatesOnWrite() {
        TestGroup group = new TestGroup();
        Call put = createCall(createPut("a", "1"));
        group.submitCall(put);
        group.submitCall(createCall(createSend("", List.of("receiver"))));
        group.submitCall(createCall(createGroupDelete()));

        assertThat(group.submitCall(put).getPosition()).isEqualTo(1);
        assertThat(group.listUserRows()).isEmpty();
        assertThat(group.state.getIsDeleted()).isTrue();
        assertThat(group.listStoredRows(RowSpace.OUTBOX_MESSAGES)).hasSize(1);
        assertThat(group.submitCall(createCall(createPut("b", "2"))).getPosition())
                .isEqualTo(4);
        assertThat(group.state.getIsDeleted()).isFalse();
    }

    @Test
    void switchesToStagedRowsInOneEntry() {
        TestGroup group = new TestGroup();
        group.submitCall(createCall(createRestoreChunk(1, 0, "abandoned", false)));
        group.submitCall(createCall(createRestoreChunk(2, 0, "a", false)));
        group.submitCall(createCall(createPut("live", "1")));
        assertThat(group.submitCall(createCall(createRestoreChunk(1, 1, "abandoned", true)))
                        .getError()
                        .getCode())
                .isEqualTo(ErrorCode.CONDITION_FAILED);
        assertThat(group.listUserRows()).containsExactly("live=1");

        group.submitCall(createCall(createRestoreChunk(2, 1, "b", true)));
        group.submitCall(createCall(createPut("c", "2")));
        assertThat(group.listUserRows()).containsExactly("a=restored", "b=restored", "c=2");
        assertThat(group.listStoredRows(RowSpace.getStagingSpace(group.state))).isEmpty();

        group.submitCall(createCall(createRestoreChunk(3, 0, "staged", false)));
        group.submitCall(createCall(createGroupDelete()));
        assertThat(group.listStoredRows(RowSpace.USER)).isEmpty();
        assertThat(group.listStoredRows(RowSpace.USER_ALTERNATE)).isEmpty();
    }

    @Test
    void allowsOnlyDeletesOnAFullDisk() {
        Writes deletes = Writes.newBuilder()
                .addMutations(Mutations.createDelete(KEY.bytes()))
                .build();
        assertThat(List.of(createCommit().setWrites(deletes), createGroupDelete()))
                .allMatch(commit -> Evaluator.isDeleteOnly(createCall(commit)));
        assertThat(List.of(createPut("a", "1"), createSend("", List.of("b")), createProcedureCommit("")))
                .noneMatch(commit -> Evaluator.isDeleteOnly(createCall(commit)));
    }

    @Test
    void repeatsTheFirstOutcomeOfAGeneratedIdWhoseFirstCopyWroteNothing() {
        TestGroup group = new TestGroup((transaction, argument) -> {
            if (transaction.getValue(KEY) != null) {
                transaction.deleteRow(KEY);
            }
            return argument;
        });
        CommitRequest.Builder commit = createProcedureCommit("repeat");
        Response firstResponse = group.submitCall(createCall(commit));
        group.submitCall(createCall(createPut("key", "later")));

        assertThat(group.submitCall(createCall(commit.setIsResend(true)))).isEqualTo(firstResponse);
        commit.setWrites(Writes.getDefaultInstance()).setBasePosition(HistoryIds.UNREACHABLE_POSITION);
        assertThat(group.submitCall(createCall(commit))).isEqualTo(firstResponse);
        assertThat(group.listUserRows()).containsExactly("key=later");
    }

    @Test
    void resolvesTheIdOfATransactionWithoutARequestAsCommitted() {
        TestGroup group = new TestGroup((_, argument) -> argument);
        group.submitCall(createCall(createPut("key", "value")));
        CommitRequest.Builder resolution =
                createPut("key", "other").setIsResend(true).setBasePosition(HistoryIds.UNREACHABLE_POSITION);
        long creationTimeMillis = new TransactionId(resolution.getTransactionId()).getCreationTimeMillis();
        resolution.setTransactionId(
                TransactionId.generateUnsentId(creationTimeMillis).bytes());

        assertThat(group.submitCall(createCall(resolution)))
                .returns(false, Response::hasError)
                .returns(0L, Response::getPosition);
        assertThat(group.listUserRows()).containsExactly("key=value");
    }

    @Test
    void procedureThatWritesNothingTakesNoPosition() {
        TestGroup group = new TestGroup((_, argument) -> argument);
        long position = group.submitCall(createCall(createPut("key", "value"))).getPosition();

        assertThat(group.submitCall(createCall(createProcedureCommit("read"))).getPosition())
                .isEqualTo(position);
    }

    @Test
    void repeatsTheFirstOutcomeOfANamedIdWhoseFirstCopyWroteNothing() {
        for (String firstOutcome : List.of("refuse", "fail", "return")) {
            TestGroup group = new TestGroup((transaction, argument) -> {
                if (transaction.getValue(KEY) != null) {
                    transaction.putValue(KEY, argument);
                    return argument;
                }
                return switch (firstOutcome) {
                    case "refuse" -> throw new ProcedureRefusedException("ABSENT", "The row is absent");
                    case "fail" -> throw new IllegalStateException();
                    default -> VALUE;
                };
            });
            CommitRequest.Builder commit = createProcedureCommit("repeat")
                    .setTransactionId(TransactionId.fromName("name").bytes());
            Response firstResponse = group.submitCall(createCall(commit));
            group.submitCall(createCall(createPut("key", "later")));

            assertThat(group.submitCall(createCall(commit.setIsResend(true)))).isEqualTo(firstResponse);
            assertThat(group.listUserRows()).containsExactly("key=later");
        }
    }

    @Test
    void refusesAProcedureThatCatchesTheReadLimit() {
        for (boolean isRefusing : List.of(false, true)) {
            TestGroup group = new TestGroup((transaction, argument) -> {
                try {
                    transaction.getValue(KEY);
                } catch (KopraException _) {
                    if (isRefusing) {
                        throw new ProcedureRefusedException("ABSENT", "The row is absent");
                    }
                }
                transaction.putValue(KEY, argument);
                return argument;
            });
            group.readFailure = new KopraException(ErrorCode.LIMIT_EXCEEDED, "read limit");

            assertThat(group.submitCall(createCall(createProcedureCommit("")))
                            .getError()
                            .getCode())
                    .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
            assertThat(group.getPosition()).isZero();
        }
    }

    @Test
    void refusesAnAdminsMessageToASystemGroup() {
        TestGroup group = new TestGroup();
        Call send = createCall(createSend("", List.of(Shards.SYSTEM_GROUP_PREFIX + "map"))).toBuilder()
                .setIsPrivileged(true)
                .build();

        assertThat(group.submitCall(send).getError().getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
    }

    @Test
    void turnsAnEarlierMessageToASystemGroupIntoADeadLetter() {
        TestGroup group = new TestGroup((transaction, argument) -> {
            transaction.putValue(KEY, argument);
            return argument;
        });
        Call.Builder delivery = createCall(Shards.SYSTEM_GROUP_PREFIX + "map", createCommit()).toBuilder();
        delivery.getDeliveryBuilder()
                .setSenderGroupId("sender")
                .setMessage(TestCalls.createDeliveredMessage("argument"))
                .getSequenceBuilder()
                .setPosition(1);

        assertThat(group.submitCall(delivery.build()).hasError()).isFalse();
        assertThat(group.listUserRows()).isEmpty();
        assertThat(group.listStoredRows(RowSpace.DEAD_LETTERS)).hasSize(1);
    }

    private static ByteString recurseForever(Transaction transaction) {
        return transaction.getValue(Key.fromText("absent")) == null ? recurseForever(transaction) : VALUE;
    }
}
