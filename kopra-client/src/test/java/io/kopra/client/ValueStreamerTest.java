package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.StreamedValue;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ConditionalWriteResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class ValueStreamerTest extends FakeClusterFixture {
    private static final ByteString CONTENT = ByteString.copyFromUtf8("content");

    private final List<ConditionalWrite> writes = new CopyOnWriteArrayList<>();

    @Test
    void datesTheUploadByTheLeaderIfTheClientClockIsBehind() throws IOException {
        long leaderMillis = System.currentTimeMillis() + Duration.ofHours(25).toMillis();

        TransactionId uploadId = uploadContent(leaderMillis);

        assertThat(uploadId.getCreationTimeMillis()).isEqualTo(leaderMillis);
        Key firstMarkerKey =
                Key.fromBytes(writes.get(0).getSteps(0).getMutation().getPut().getKey());
        assertThat(writes.subList(1, writes.size()))
                .containsExactly(
                        new ConditionalWriteBuilder()
                                .putValue(StreamedValue.createMarkerKey(uploadId), uploadId.bytes())
                                .deleteRow(firstMarkerKey)
                                .build(),
                        StreamedValue.createChunkWrite(uploadId, 0, CONTENT));
    }

    @Test
    void keepsTheUploadIdIfTheLeaderClockIsBehind() throws IOException {
        long startMillis = System.currentTimeMillis();

        TransactionId uploadId =
                uploadContent(startMillis - Duration.ofHours(25).toMillis());

        assertThat(uploadId.getCreationTimeMillis()).isGreaterThanOrEqualTo(startMillis);
        assertThat(writes).hasSize(2);
    }

    @Test
    void replacesTheUploadIdIfTheClientClockIsJustOverTenSecondsBehind() throws IOException {
        LongSupplier leaderMillis = () -> new TransactionId(
                                writes.get(0).getSteps(0).getMutation().getPut().getValue())
                        .getCreationTimeMillis()
                + 10_001;

        assertThat(uploadContent(leaderMillis).getCreationTimeMillis()).isEqualTo(leaderMillis.getAsLong());
    }

    private TransactionId uploadContent(long leaderMillis) throws IOException {
        return uploadContent(() -> leaderMillis);
    }

    private TransactionId uploadContent(LongSupplier leaderMillis) throws IOException {
        setHandlers(request -> {
            ConditionalWrite write = request.getCommit().getConditionalWrite();
            writes.add(write);
            ConditionalWriteResult result = ConditionalWriteResult.newBuilder()
                    .setWallMillis(write.getReturnsWallMillis() ? leaderMillis.getAsLong() : 0)
                    .build();
            return group.executeRequest(request).toBuilder()
                    .setResult(result.toByteString())
                    .build();
        });
        return client.uploadValue(GROUP, CONTENT.newInput(), TIMEOUT).uploadId();
    }
}
