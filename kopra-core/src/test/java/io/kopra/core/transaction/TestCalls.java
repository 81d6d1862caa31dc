package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Writes;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.EncodedQueueMessage;
import java.util.List;
import java.util.Random;

/** Builders of the calls that tests submit. Each commit gets a new transaction id. */
public final class TestCalls {
    public static final String GROUP_ID = "tenant/group";
    public static final String PROCEDURE_NAME = "test";

    private static final Random RANDOM = new Random(1);

    private TestCalls() {}

    public static ByteString encodeText(String text) {
        return ByteString.copyFromUtf8(text);
    }

    public static ByteString createId(long creationMillis) {
        return TransactionId.generateId(creationMillis, RANDOM).bytes();
    }

    public static CommitRequest.Builder createCommit() {
        return CommitRequest.newBuilder().setTransactionId(createId(TestGroup.START_MILLIS));
    }

    public static CommitRequest.Builder createPut(String key, String value) {
        return createCommit()
                .setWrites(Writes.newBuilder().addMutations(Mutations.createPut(encodeText(key), encodeText(value))));
    }

    public static CommitRequest.Builder createGroupDelete() {
        return createCommit().setDeleteGroup(DeleteGroup.getDefaultInstance());
    }

    public static CommitRequest.Builder createProcedureCommit(String argument) {
        return createCommit().setProcedureCall(createProcedureCall(argument));
    }

    public static CommitRequest.Builder createRestoreChunk(long restoreId, int index, String key, boolean isLast) {
        return createCommit()
                .setRestoreChunk(RestoreChunk.newBuilder()
                        .setRestoreId(restoreId)
                        .setChunkIndex(index)
                        .addRows(Mutations.createRow(encodeText(key), encodeText("restored")))
                        .setIsLast(isLast));
    }

    public static QueueMessage createMessage(String argument, List<String> receiverGroupIds) {
        return QueueMessage.newBuilder()
                .addAllReceiverGroupIds(receiverGroupIds)
                .setProcedureCall(createProcedureCall(argument))
                .build();
    }

    public static EncodedQueueMessage.Builder createDeliveredMessage(String argument) {
        return EncodedQueueMessage.newBuilder().setProcedureCall(createProcedureCall(argument));
    }

    public static CommitRequest.Builder createSend(String argument, List<String> receiverGroupIds) {
        return createCommit().setWrites(Writes.newBuilder().addMessages(createMessage(argument, receiverGroupIds)));
    }

    public static Call createCall(CommitRequest.Builder commit) {
        return createCall(GROUP_ID, commit);
    }

    public static Call createCall(String groupId, CommitRequest.Builder commit) {
        return Call.newBuilder()
                .setRequest(Request.newBuilder().setGroupId(groupId).setCommit(commit))
                .build();
    }

    /** Like the client, it flags a commit whose id the caller chose as a resend. */
    public static Call createNamedCall(String name, CommitRequest.Builder commit) {
        return createCall(
                commit.setTransactionId(TransactionId.fromName(name).bytes()).setIsResend(true));
    }

    private static ProcedureCall createProcedureCall(String argument) {
        return ProcedureCall.newBuilder()
                .setName(PROCEDURE_NAME)
                .setArgument(encodeText(argument))
                .build();
    }
}
