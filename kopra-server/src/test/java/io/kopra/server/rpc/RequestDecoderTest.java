package io.kopra.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestBatch;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Writes;
import io.kopra.core.proto.Call;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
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
