package io.kopra.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.RequestValidator;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Scan;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SimpleReadTest {
    private static final ByteString LOW_KEY = ByteString.copyFromUtf8("ab");
    private static final ByteString HIGH_KEY = ByteString.copyFromUtf8("b");
    private static final Query GET = Query.newBuilder().setGet(LOW_KEY).build();

    @Test
    void agreesWithGeneratedParserAndValidatorOnDamagedInput() throws InvalidProtocolBufferException {
        byte[] validInput = createRequest(ReadRequest.newBuilder()
                        .addQueries(GET)
                        .addQueries(createScan(LOW_KEY, HIGH_KEY))
                        .addQueries(createScan(ByteString.EMPTY, ByteString.EMPTY)))
                .toByteArray();
        SplittableRandom random = new SplittableRandom(1);
        int trialCount = 50_000;
        int decodedCount = 0;
        for (int trial = 0; trial < trialCount; trial++) {
            byte[] input =
                    Arrays.copyOf(validInput, validInput.length + (random.nextBoolean() ? 0 : random.nextInt(-12, 5)));
            for (int count = random.nextInt(4); count > 0; count--) {
                input[random.nextInt(input.length)] = (byte) random.nextInt(random.nextBoolean() ? 32 : 256);
            }
            SimpleRead read = SimpleRead.tryDecodeRequest(input, 0, input.length);
            if (read != null) {
                decodedCount++;
                assertThat(read.toRequest()).isEqualTo(Request.parseFrom(input));
                RequestValidator.validateRequest(read.toRequest());
            }
        }
        assertThat(decodedCount).isBetween(trialCount / 10, trialCount / 2);
    }

    @Test
    void leavesOtherReadsToGeneratedParser() {
        for (ReadRequest.Builder read : List.of(
                ReadRequest.newBuilder().addQueries(GET).setConsistency(Consistency.SNAPSHOT),
                ReadRequest.newBuilder().addQueries(GET).setCreatesPin(true),
                ReadRequest.newBuilder().addQueries(createScan(HIGH_KEY, LOW_KEY)),
                ReadRequest.newBuilder()
                        .addQueries(Query.newBuilder().setGet(ByteString.copyFrom(new byte[Limits.MAX_KEY_BYTES + 1]))),
                ReadRequest.newBuilder().addAllQueries(Collections.nCopies(CachedRows.MAX_QUERIES + 1, GET)))) {
            byte[] input = createRequest(read).toByteArray();
            assertThat(SimpleRead.tryDecodeRequest(input, 0, input.length)).isNull();
        }
    }

    private static Query createScan(ByteString start, ByteString end) {
        return Query.newBuilder()
                .setScan(Scan.newBuilder()
                        .setRange(KeyRanges.createRange(start, end))
                        .setLimit(300)
                        .setIsReverse(true))
                .build();
    }

    private static Request createRequest(ReadRequest.Builder read) {
        return Request.newBuilder()
                .setRequestId(1L << 40)
                .setGroupId("grüppe")
                .setTimeoutMillis(900)
                .setRead(read)
                .setSentNanos(7)
                .build();
    }
}
