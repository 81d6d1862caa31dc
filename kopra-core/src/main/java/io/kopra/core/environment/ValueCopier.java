package io.kopra.core.environment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Copies a value of {@link GroupRows} to the heap. */
final class ValueCopier implements GroupRows.ValueSink {
    private @Nullable ByteString value;

    static ByteString copyBytes(ByteBuffer buffer, int offset, int byteCount) {
        byte[] bytes = new byte[byteCount];
        buffer.get(offset, bytes);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    @Override
    public void acceptValue(ByteBuffer buffer, int offset, int byteCount) {
        value = copyBytes(buffer, offset, byteCount);
    }

    @Nullable
    ByteString getValue() {
        return value;
    }
}
