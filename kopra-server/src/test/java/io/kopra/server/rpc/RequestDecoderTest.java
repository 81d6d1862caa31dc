package io.kopra.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.UnknownFieldSet;
import io.kopra.api.EncodedFields;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.RequestValidator;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Condition;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Step;
import io.kopra.api.proto.Writes;
import io.kopra.core.proto.Call;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class RequestDecoderTest {
    @Test
    void agreesWithProtobufOrNamesTheCauseOnMutatedBatches() throws IOException {
        Row row = Row.newBuilder().setKey(ByteString.copyFromUtf8("key")).build();
        Request request = Request.newBuilder()
                .setRequestId(300)
                .setGroupId("group")
                .setCommit(CommitRequest.newBuilder()
                        .setWrites(Writes.newBuilder()
                                .addMutations(Mutation.newBuilder().setPut(row))))
                .build();
        byte[] validBytes = RequestBatch.newBuilder()
                .addRequests(request)
                .addRequests(request)
                .build()
                .toByteArray();
        SplittableRandom random = new SplittableRandom(1);
        int decodedCount = 0;
        int caseCount = 20_000;
        for (int index = 0; index < caseCount; index++) {
            byte[] bytes = Arrays.copyOf(validBytes, validBytes.length - random.nextInt(2));
            for (int count = random.nextInt(4); count > 0; count--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            try {
                assertThat(decodeBatch(bytes))
                        .isEqualTo(DiscardUnknownFieldsParser.wrap(RequestBatch.parser())
                                .parseFrom(bytes)
                                .getRequestsList());
                decodedCount++;
            } catch (KopraException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
            }
        }
        assertThat(decodedCount).isStrictlyBetween(0, caseCount);
    }

    @Test
    void refusesAnUnknownFieldOnlyInTheActionOfACommit() {
        UnknownFieldSet unknownField = UnknownFieldSet.newBuilder()
                .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                .build();
        Request.Builder request = Request.newBuilder().setGroupId("group").setUnknownFields(unknownField);
        Writes.Builder writes =
                request.getCommitBuilder().setUnknownFields(unknownField).getWritesBuilder();
        QueueMessage.Builder message = writes.addMessagesBuilder().addReceiverGroupIds("receiver");
        assertThat(decodeCall(request).getRequest().getCommit().getWrites()).isEqualTo(writes.build());

        message.setUnknownFields(unknownField);
        assertThatThrownBy(() -> decodeCall(request))
                .hasMessageContainingAll("INVALID_REQUEST", "field 999 of QueueMessage");
        request.getCommitBuilder().setIsResend(true);
        assertThatThrownBy(() -> decodeCall(request)).hasMessageContaining("UNAVAILABLE");
    }

    @Test
    void validatesManyMutationsAndLeavesThemEncoded() throws IOException {
        Request.Builder request = Request.newBuilder().setGroupId("group").setSentNanos(5);
        Writes.Builder writes = request.getCommitBuilder().setBasePosition(3).getWritesBuilder();
        writes.addMessages(QueueMessage.newBuilder().addReceiverGroupIds("receiver"));
        for (int index = 0; index < Limits.MAX_MUTATIONS; index++) {
            writes.addMutations(Mutations.createDelete(Key.fromElements(index).bytes()));
        }

        Call.Builder call = decodeCall(request);
        Writes.Builder decodedWrites =
                call.getRequestBuilder().getCommitBuilder().getWritesBuilder();
        assertThat(decodedWrites.getMutationsCount()).isZero();
        for (ByteString chunk : call.getEncodedWritesList()) {
            decodedWrites.mergeFrom(chunk);
        }
        assertThat(call.getRequest()).isEqualTo(request.build());

        writes.addMutations(writes.getMutations(0));
        assertThatThrownBy(() -> decodeCall(request)).hasMessageContaining("above the limit of 100000");
        writes.setMutations(0, Mutation.getDefaultInstance());
        assertThatThrownBy(() -> decodeCall(request)).hasMessageContaining("INVALID_REQUEST");
    }

    @Test
    void fieldLimitGivesEveryCopyOfACommitTheSameAnswer() {
        checkCopiesAgree(
                RequestDecoder.MAX_FIELDS - 8,
                stepCount -> {
                    Request.Builder request = createCommitRequest();
                    request.getCommitBuilder()
                            .getConditionalWriteBuilder()
                            .addAllSteps(Collections.nCopies(stepCount, Step.getDefaultInstance()));
                    return request;
                },
                request -> RequestDecoder.readRequest(request.toByteString().newInput())
                        .measureHeapBytes());
    }

    @Test
    void acceptsAValidRestoreChunkAboveTheFieldLimitOnlyFromAPrivilegedCaller() {
        Row row = Mutations.createRow(ByteString.copyFromUtf8("k"), ByteString.copyFromUtf8("v"));
        Step step =
                Step.newBuilder().setMutation(Mutation.newBuilder().setPut(row)).build();
        QueueMessage.Builder message = QueueMessage.newBuilder().addReceiverGroupIds("receiver");
        message.getConditionalWriteBuilder()
                .addAllSteps(Collections.nCopies(Limits.MAX_MUTATIONS, step))
                .addAllElseSteps(Collections.nCopies(Limits.MAX_MUTATIONS, step));
        Request.Builder builder = createCommitRequest();
        RestoreChunk.Builder chunk = builder.getCommitBuilder()
                .getRestoreChunkBuilder()
                .addAllRows(Collections.nCopies(Limits.MAX_MUTATIONS, row))
                .addAllTransactionRows(Collections.nCopies(Limits.MAX_MUTATIONS, row));
        chunk.addMessagesBuilder().setUndelivered(message);
        chunk.addMessagesBuilder().getDeadLetterBuilder().setMessage(message);
        Request request = builder.build();
        RequestValidator.validateRequest(request);

        assertThat(measureHeapBytes(request, /* isPrivileged= */ true))
                .as("the estimate includes the exempt fields")
                .isGreaterThan(2L * Limits.MAX_FIELDS * EncodedFields.HEAP_BYTES_PER_FIELD);
        assertThatThrownBy(() -> measureHeapBytes(request, /* isPrivileged= */ false))
                .hasMessageContaining("field count");
    }

    @Test
    void limitsTheFieldsOfAPrivilegedActionThatReplacesARestoreChunk() {
        Request.Builder restore = createCommitRequest();
        restore.getCommitBuilder().getRestoreChunkBuilder().addMessagesBuilder().setGroupPrefix("tenant/");
        Request.Builder write = createCommitRequest();
        write.getCommitBuilder()
                .getConditionalWriteBuilder()
                .addAllSteps(Collections.nCopies(Limits.MAX_FIELDS, Step.getDefaultInstance()));
        RequestDecoder decoder = RequestDecoder.readRequest(restore.build()
                .toByteString()
                .concat(write.build().toByteString())
                .newInput());

        assertThatThrownBy(() -> decoder.measureHeapBytes(/* isPrivileged= */ true))
                .hasMessageContaining("field count");
    }

    private static long measureHeapBytes(Request request, boolean isPrivileged) {
        return RequestDecoder.readRequest(request.toByteString().newInput()).measureHeapBytes(isPrivileged);
    }

    @Test
    void sizeLimitGivesEveryCopyOfACommitTheSameAnswer() {
        ByteString value = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
        IntFunction<Request.Builder> requestFactory = lastValueBytes -> {
            Request.Builder request = createCommitRequest();
            for (int index = 0; index < 22; index++) {
                request.getCommitBuilder()
                        .getConditionalWriteBuilder()
                        .addConditions(Condition.newBuilder()
                                .setRowEquals(Row.newBuilder()
                                        .setValue(index == 0 ? value.substring(0, lastValueBytes) : value)));
            }
            return request;
        };
        int excessBytes = requestFactory.apply(value.size()).build().getSerializedSize() - (22 << 20);
        checkCopiesAgree(value.size() - excessBytes - 4, requestFactory, RequestValidator::validateRequest);
    }

    /** The limit must be within ten of {@code firstSize}. */
    private static void checkCopiesAgree(
            int firstSize, IntFunction<Request.Builder> requestFactory, Consumer<Request> limitCheck) {
        List<Boolean> acceptances = new ArrayList<>();
        for (int size = firstSize; size < firstSize + 10; size++) {
            Request.Builder request = requestFactory.apply(size);
            boolean isAccepted = catchThrowable(() -> limitCheck.accept(request.build())) == null;
            request.setRequestId(Long.MAX_VALUE).setTimeoutMillis(60_000).setSentNanos(1);
            request.getCommitBuilder().setIsResend(true).setRedirectingSite("site");
            assertThat(catchThrowable(() -> limitCheck.accept(request.build())) == null)
                    .as("the resend is accepted: size=%d", size)
                    .isEqualTo(isAccepted);
            acceptances.add(isAccepted);
        }
        assertThat(acceptances).startsWith(true).endsWith(false);
    }

    private static Request.Builder createCommitRequest() {
        return Request.newBuilder()
                .setGroupId("group")
                .setCommit(CommitRequest.newBuilder()
                        .setTransactionId(TransactionId.generateId(1).bytes()));
    }

    private static Call.Builder decodeCall(Request.Builder request) {
        RequestDecoder decoder =
                RequestDecoder.readRequest(request.build().toByteString().newInput());
        assertThat(decoder.measureHeapBytes()).isPositive();
        return decoder.decodeCall();
    }

    private static List<Request> decodeBatch(byte[] bytes) {
        List<Request> requests = new ArrayList<>();
        for (RequestDecoder decoder :
                RequestDecoder.readBatch(new ByteArrayInputStream(bytes)).requests()) {
            assertThat(decoder.measureHeapBytes()).isPositive();
            requests.add(decoder.decodeRequest());
            assertThat(decoder.getRequestId()).isEqualTo(requests.getLast().getRequestId());
        }
        return requests;
    }
}
