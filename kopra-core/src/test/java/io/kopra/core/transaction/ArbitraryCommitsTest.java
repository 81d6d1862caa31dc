package io.kopra.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.kopra.api.KopraException;
import io.kopra.api.RequestValidator;
import io.kopra.api.StreamedValue;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Scan;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.StoredTimer;
import io.kopra.core.proto.TransactionRecord;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An exception that leaves the evaluator halts the node, so no valid request may cause one, then or later. */
class ArbitraryCommitsTest {
    private static final int GROUP_COUNT = 400;
    private static final int COMMITS_PER_GROUP = 60;

    private final Random random = new Random(1);

    @Test
    void commitsWithArbitraryFieldsAreAppliedOrRefused() {
        int restoredChunkCount = 0;
        for (int groupIndex = 0; groupIndex < GROUP_COUNT; groupIndex++) {
            TestGroup group = new TestGroup();
            for (int index = 0; index < COMMITS_PER_GROUP; index++) {
                group.state = ClusterRestores.adoptGeneration(
                        group.state,
                        BackupState.newBuilder()
                                .setGeneration(1)
                                .setIsRestoring(groupIndex % 2 == 0 && index < COMMITS_PER_GROUP / 2)
                                .build());
                Call call = drawCall(groupIndex % 4 == 0);
                if (isValid(call)) {
                    boolean isApplied = !group.submitCall(call).hasError();
                    restoredChunkCount +=
                            isApplied && call.getRequest().getCommit().hasRestoreChunk() ? 1 : 0;
                    runLaterWork(group);
                }
            }
        }

        assertThat(restoredChunkCount).isGreaterThan(GROUP_COUNT);
    }

    private static boolean isValid(Call call) {
        try {
            RequestValidator.validateRequest(call.getRequest());
            return true;
        } catch (KopraException _) {
            return false;
        }
    }

    private static void runLaterWork(TestGroup group) {
        Call.Builder call = Call.newBuilder().setIsPrivileged(true);
        call.getRequestBuilder().setGroupId(TestCalls.GROUP_ID);
        call.getTimerFiringBuilder().setConfirmedMillis(1);
        group.submitCall(call.build());
        call.getValueIndexStepBuilder();
        group.submitCall(call.build());
        call.getErasureRepairBuilder();
        group.submitCall(call.build());
        group.executeQuery(Query.newBuilder().setScanTimers(Scan.getDefaultInstance()));
        group.executeQuery(Query.newBuilder().setScanDeadLetters(Scan.getDefaultInstance()));
        if (!StagedMessages.isEnqueuing(group.state)) {
            group.executeQuery(Query.newBuilder().setExportGroup(ExportGroup.getDefaultInstance()));
        }
    }

    private Call drawCall(boolean isClusterRestore) {
        CommitRequest.Builder commit = fillFields(CommitRequest.newBuilder(), 0)
                .setTransactionId(drawTransactionId())
                .clearBasePosition()
                .clearHistoryId();
        if (isClusterRestore) {
            commit.setRestoreChunk(drawChunk()
                    .setGeneration(1)
                    .setRestoreId(0)
                    .setDiscardsStagedRows(false)
                    .clearStoredState());
            return TestCalls.createCall(commit).toBuilder()
                    .setIsPrivileged(true)
                    .build();
        }
        if (random.nextBoolean()) {
            commit.setRestoreChunk(drawChunk());
        }
        return TestCalls.createCall(commit).toBuilder()
                .setIsPrivileged(random.nextBoolean())
                .setGroupPrefix(drawElement("", "", "tenant"))
                .build();
    }

    /** Its encoded fields are mostly well-formed, since random bytes would end at the parser. */
    private RestoreChunk.Builder drawChunk() {
        RestoreChunk.Builder chunk = fillFields(RestoreChunk.newBuilder(), 0)
                .setGeneration(random.nextInt(2))
                .setChunkIndex(random.nextInt(2))
                .setRestoreId(random.nextInt(3))
                .clearMessages()
                .clearTimerRows()
                .clearTransactionRows();
        if (random.nextBoolean()) {
            chunk.setStoredState(fillFields(GroupState.newBuilder(), 0).build().toByteString());
        }
        while (random.nextInt(3) == 0) {
            fillFields(chunk.addMessagesBuilder(), 0).setUndelivered(drawMessage());
        }
        while (random.nextInt(3) == 0) {
            chunk.addTimerRowsBuilder()
                    .setKey(drawBytes())
                    .setValue(fillFields(StoredTimer.newBuilder(), 0)
                            .setDueMillis(1)
                            .setMessage(drawMessage().toByteString())
                            .build()
                            .toByteString());
        }
        while (random.nextInt(3) == 0) {
            RowSpace space = drawElement(RowSpace.TRANSACTION_IDS, RowSpace.SENT_MESSAGE_MARKERS);
            chunk.addTransactionRowsBuilder()
                    .setKey(space.encodeKey(random.nextInt(8) == 0 ? drawBytes() : drawTransactionId()))
                    .setValue(fillFields(TransactionRecord.newBuilder(), 0)
                            .build()
                            .toByteString());
        }
        return chunk;
    }

    private QueueMessage drawMessage() {
        return TestCalls.createMessage("argument", List.of(drawText()));
    }

    private ByteString drawTransactionId() {
        return random.nextBoolean()
                ? TransactionId.fromName("name" + random.nextInt(100)).bytes()
                : TestCalls.createId(TestGroup.START_MILLIS + random.nextInt(1_000));
    }

    private <B extends Message.Builder> B fillFields(B builder, int depth) {
        for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
            if (depth < 6 && !field.isMapField() && random.nextInt(3) == 0) {
                Object value = drawValue(builder, field, depth);
                if (field.isRepeated()) {
                    builder.addRepeatedField(field, value);
                } else {
                    builder.setField(field, value);
                }
            }
        }
        return builder;
    }

    private Object drawValue(Message.Builder parent, FieldDescriptor field, int depth) {
        return switch (field.getJavaType()) {
            case INT -> drawElement(0, 1, 2, -1, Integer.MAX_VALUE, Integer.MIN_VALUE);
            case LONG -> drawElement(0L, 1L, 2L, -1L, TestGroup.START_MILLIS, Long.MAX_VALUE, Long.MIN_VALUE);
            case FLOAT -> Float.NaN;
            case DOUBLE -> Double.NaN;
            case BOOLEAN -> random.nextBoolean();
            case STRING -> drawText();
            case BYTE_STRING -> drawBytes();
            case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(24));
            case MESSAGE ->
                fillFields(parent.newBuilderForField(field), depth + 1).build();
        };
    }

    private String drawText() {
        return drawElement("tenant", "tenant-2", TestCalls.GROUP_ID, "kopra/system", TestCalls.PROCEDURE_NAME, "");
    }

    private ByteString drawBytes() {
        byte[] bytes = new byte[drawElement(0, 1, 1, 8, 16)];
        random.nextBytes(bytes);
        return random.nextInt(8) == 0
                ? StreamedValue.KEY_PREFIX.bytes().concat(ByteString.copyFrom(bytes))
                : ByteString.copyFrom(bytes);
    }

    @SafeVarargs
    private <T> T drawElement(T... elements) {
        return elements[random.nextInt(elements.length)];
    }
}
