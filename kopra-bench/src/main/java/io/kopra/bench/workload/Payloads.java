package io.kopra.bench.workload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.mail.proto.Envelope;
import io.kopra.mail.proto.Mail;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.SplittableRandom;

/** Data that is a function of a seed and contains that seed, so that it can be verified without a copy. */
public final class Payloads {
    static final int MESSAGE_BYTES = 1_024;

    private static final long EARLIEST_MESSAGE_MILLIS = 1_700_000_000_000L;

    private Payloads() {}

    /** Returns a message whose body is 512 random bytes twice, and so compresses 2:1 at best. */
    static Mail createMail(long seed) {
        return createMail(seed, MESSAGE_BYTES);
    }

    /** Returns a message of {@code bodyBytes}, a multiple of 16. The second half of each 1 KiB block repeats the first. */
    static Mail createMail(long seed, int bodyBytes) {
        byte[] body = new byte[bodyBytes];
        fillRandomly(body, bodyBytes <= MESSAGE_BYTES ? bodyBytes / 2 : bodyBytes, seed);
        for (int offset = 0; offset < bodyBytes; offset += MESSAGE_BYTES) {
            int halfBlockBytes = Math.min(MESSAGE_BYTES, bodyBytes - offset) / 2;
            System.arraycopy(body, offset, body, offset + halfBlockBytes, halfBlockBytes);
        }
        Envelope.Builder envelope = Envelope.newBuilder()
                .setSender(HexFormat.of().formatHex(body, 8, 12) + "@example.com")
                .setSubject(HexFormat.of().formatHex(body, 12, 26))
                .setTimeMillis(EARLIEST_MESSAGE_MILLIS + (seed >>> 28));
        return Mail.newBuilder()
                .setEnvelope(envelope)
                .setBody(UnsafeByteOperations.unsafeWrap(body))
                .build();
    }

    /** Returns {@code seed}, followed by incompressible bytes up to {@code byteCount}, a multiple of 8. */
    public static ByteString createRandomRow(long seed, int byteCount) {
        byte[] row = new byte[byteCount];
        fillRandomly(row, byteCount, seed);
        return UnsafeByteOperations.unsafeWrap(row);
    }

    public static long readLong(ByteString bytes, int offset) {
        return bytes.asReadOnlyByteBuffer().slice().getLong(offset);
    }

    private static void fillRandomly(byte[] bytes, int byteCount, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        ByteBuffer buffer = ByteBuffer.wrap(bytes).putLong(seed);
        while (buffer.position() < byteCount) {
            buffer.putLong(random.nextLong());
        }
    }
}
