package io.kopra.core.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Encodes a message with references to its large fields. Copying 16 MiB took the event loop tens of milliseconds. */
public final class SharingOutput extends ByteArrayOutputStream {
    /** An array that is larger than the encoder's own buffer belongs to an immutable field of the message. */
    private static final int MIN_SHARED_BYTES = 16 * CodedOutputStream.DEFAULT_BUFFER_SIZE;

    private ByteString earlierBytes = ByteString.EMPTY;

    private SharingOutput() {}

    public static ByteString encodeMessage(MessageLite message) {
        if (message.getSerializedSize() < MIN_SHARED_BYTES) {
            return message.toByteString();
        }
        SharingOutput output = new SharingOutput();
        try {
            message.writeTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.takeBytes();
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (length < MIN_SHARED_BYTES) {
            super.write(bytes, offset, length);
        } else {
            earlierBytes = takeBytes().concat(UnsafeByteOperations.unsafeWrap(bytes, offset, length));
        }
    }

    private ByteString takeBytes() {
        ByteString bytes = earlierBytes.concat(UnsafeByteOperations.unsafeWrap(toByteArray()));
        reset();
        return bytes;
    }
}
