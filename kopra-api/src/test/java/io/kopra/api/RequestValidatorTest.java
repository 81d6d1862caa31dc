package io.kopra.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Writes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestValidatorTest {
    @Test
    void acceptsEachLimitAndRefusesOneMore() {
        checkBoundary(
                "Group id size in bytes",
                256,
                size -> createWrite(List.of()).setGroupId("é".repeat(100) + "x".repeat(size - 200)));
        checkBoundary("Key size in bytes", 4096, size -> createWrite(List.of(createPut(size, 0))));
        checkBoundary("Value size in bytes", 1 << 20, size -> createWrite(List.of(createPut(1, size))));
        checkBoundary("Mutation count", 100_000, count -> createWrite(Collections.nCopies(count, createPut(1, 1))));
        checkBoundary("Transaction size in bytes", 16 << 20, size -> {
            List<Mutation> mutations =
                    new ArrayList<>(Collections.nCopies(Limits.MAX_MUTATIONS - 1, createPut(30, 130)));
            mutations.add(createPut(0, size - 160 * mutations.size()));
            return createWrite(mutations);
        });
        checkBoundary("Message count", 10_000, count -> {
            QueueMessage.Builder message =
                    QueueMessage.newBuilder().setConditionalWrite(ConditionalWrite.getDefaultInstance());
            IntStream.range(0, count).forEach(index -> message.addReceiverGroupIds("group" + index));
            return createCommit(
                    CommitRequest.newBuilder().setWrites(Writes.newBuilder().addMessages(message)));
        });
        checkBoundary("Message nesting depth", 8, depth -> {
            ConditionalWrite write = ConditionalWrite.getDefaultInstance();
            for (int level = 0; level < depth; level++) {
                QueueMessage message = QueueMessage.newBuilder()
                        .addReceiverGroupIds("group")
                        .setConditionalWrite(write)
                        .build();
                write = new ConditionalWriteBuilder().enqueueMessage(message).build();
            }
            return createCommit(CommitRequest.newBuilder().setConditionalWrite(write));
        });
        checkBoundary(
                "Query count",
                1_000,
                count -> createRequest()
                        .setRead(ReadRequest.newBuilder()
                                .addAllQueries(Collections.nCopies(
                                        count,
                                        Query.newBuilder()
                                                .setGet(ByteString.EMPTY)
                                                .build()))));
    }

    @Test
    void namesMalformedFields() {
        checkInvalid("no operation", createRequest());
        checkInvalid("Group id is empty", createWrite(List.of()).clearGroupId());
        checkInvalid("unpaired surrogate", createWrite(List.of()).setGroupId("\udc00"));
        checkInvalid("transaction_id has 0 bytes", createRequest().setCommit(CommitRequest.getDefaultInstance()));
        checkInvalid("no action", createCommit(CommitRequest.newBuilder()));
        checkInvalid("Mutation has no kind", createWrite(List.of(Mutation.getDefaultInstance())));
        checkInvalid(
                "Unknown consistency 9",
                createRequest().setRead(ReadRequest.newBuilder().setConsistencyValue(9)));
        checkInvalid("pin_id", createRequest().setRead(ReadRequest.newBuilder().setPinId(1)));
        checkInvalid(
                "start is above its end",
                createWrite(
                        List.of(Mutations.createDeleteRange(Key.fromText("b").getRangeUntil(Key.fromText("a"))))));
        checkInvalid(
                "number 0, but 0 add steps",
                createCommit(CommitRequest.newBuilder()
                        .setConditionalWrite(new ConditionalWriteBuilder()
                                .putNumberedRow(Key.fromElements("a"), 0, ByteString.EMPTY)
                                .build())));
    }

    private static void checkBoundary(String name, int limit, IntFunction<Request.Builder> requestFactory) {
        RequestValidator.validateRequest(requestFactory.apply(limit).build());
        assertThatThrownBy(() -> RequestValidator.validateRequest(
                        requestFactory.apply(limit + 1).build()))
                .hasMessage("LIMIT_EXCEEDED: %s is %d, above the limit of %d", name, limit + 1, limit);
    }

    private static void checkInvalid(String expectedCause, Request.Builder request) {
        assertThatThrownBy(() -> RequestValidator.validateRequest(request.build()))
                .hasMessageStartingWith("INVALID_REQUEST")
                .hasMessageContaining(expectedCause);
    }

    private static Mutation createPut(int keyBytes, int valueBytes) {
        return Mutations.createPut(ByteString.copyFrom(new byte[keyBytes]), ByteString.copyFrom(new byte[valueBytes]));
    }

    private static Request.Builder createWrite(List<Mutation> mutations) {
        return createCommit(
                CommitRequest.newBuilder().setWrites(Writes.newBuilder().addAllMutations(mutations)));
    }

    private static Request.Builder createCommit(CommitRequest.Builder commit) {
        return createRequest()
                .setCommit(commit.setTransactionId(TransactionId.generateId(1).bytes()));
    }

    private static Request.Builder createRequest() {
        return Request.newBuilder().setGroupId("group");
    }
}
