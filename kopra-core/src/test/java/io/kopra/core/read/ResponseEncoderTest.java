package io.kopra.core.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.PageBuilder;
import io.kopra.api.ReadVersion;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.core.environment.CacheMissException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ResponseEncoderTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final ResponseEncoder encoder = new ResponseEncoder();
    private final byte[] content = new byte[1 << 16];
    private final ByteBuffer buffer = ByteBuffer.wrap(content);

    @Test
    void encodesWhatGeneratedCodeBuilds() throws InvalidProtocolBufferException {
        random.nextBytes(content);
        for (int trial = 0; trial < 1_000; trial++) {
            Response.Builder expected = Response.newBuilder()
                    .setRequestId(random.nextLong() >>> trial)
                    .setPosition(trial)
                    .setHistoryId(random.nextLong())
                    .setResetToken(random.nextLong());
            encoder.startResponse(expected.getRequestId(), ReadVersion.fromResponse(expected.build()));
            for (int count = random.nextInt(4); count > 0; count--) {
                expected.addResults(random.nextBoolean() ? encodeGet() : encodeScan());
                encoder.finishResult();
            }
            assertThat(Response.parseFrom(encoder.copyResponse())).isEqualTo(expected.build());
        }
    }

    @Test
    void leavesLargeResultToWorker() {
        encoder.startResponse(1, new ReadVersion(1, 1, 1));
        encoder.startResult(1);
        assertThatThrownBy(() -> encoder.acceptValue(buffer, 0, content.length)).isSameAs(CacheMissException.INSTANCE);
    }

    private QueryResult encodeGet() {
        encoder.startResult(1);
        if (random.nextInt(4) == 0) {
            return QueryResult.getDefaultInstance();
        }
        int valueBytes = drawSize(20_000);
        encoder.acceptValue(buffer, 3, valueBytes);
        return QueryResult.newBuilder()
                .setValue(ByteString.copyFrom(content, 3, valueBytes))
                .build();
    }

    private QueryResult encodeScan() {
        int rowLimit = random.nextInt(1, 8);
        encoder.startResult(rowLimit);
        PageBuilder page = new PageBuilder(Scan.newBuilder().setLimit(rowLimit).build());
        boolean hasCapacity = true;
        for (int offset = random.nextInt(8); offset > 0 && hasCapacity; offset--) {
            int keyBytes = drawSize(300);
            int valueBytes = drawSize(2_000);
            hasCapacity = page.addRow(
                    ByteString.copyFrom(content, offset + 1, keyBytes), ByteString.copyFrom(content, 500, valueBytes));
            assertThat(encoder.acceptRow(buffer, offset, 1 + keyBytes, 500, valueBytes))
                    .isEqualTo(hasCapacity);
        }
        return page.build();
    }

    private int drawSize(int maxBytes) {
        return random.nextInt(maxBytes) >> random.nextInt(12);
    }
}
