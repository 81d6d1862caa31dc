package io.kopra.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.proto.ErrorCode;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Values that are 8-byte big-endian signed integers. An absent counter is 0. */
public final class Counters {
    private Counters() {}

    public static ByteString encodeCounter(long value) {
        return UnsafeByteOperations.unsafeWrap(
                ByteBuffer.allocate(Long.BYTES).putLong(value).array());
    }

    /** Throws {@code INVALID_REQUEST} if {@code value} is present and not 8 bytes long. */
    public static long decodeCounter(@Nullable ByteString value) {
        if (value == null) {
            return 0;
        }
        if (value.size() != Long.BYTES) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST, "A counter has 8 bytes, but the row's value has " + value.size());
        }
        return value.asReadOnlyByteBuffer().getLong();
    }

    /** Throws {@code INVALID_REQUEST} if the sum overflows. */
    public static long addDelta(long value, long delta) {
        try {
            return Math.addExact(value, delta);
        } catch (ArithmeticException overflow) {
            throw new KopraException(ErrorCode.INVALID_REQUEST, "Adding " + delta + " overflows a 64-bit counter");
        }
    }
}
