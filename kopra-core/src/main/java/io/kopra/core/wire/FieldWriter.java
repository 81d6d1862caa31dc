package io.kopra.core.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A reusable buffer of fields with no tags, which {@link FieldReader} reads in the same order. Integers are varints. */
public final class FieldWriter {
    /** A larger buffer is released after one use. */
    private static final int MAX_RETAINED_BYTES = 256 << 10;

    private static final int CHUNK_BYTES = 4096;

    private SharingBuffer buffer = new SharingBuffer();
    private CodedOutputStream output = CodedOutputStream.newInstance(buffer, CHUNK_BYTES);
    private int takenByteCount;

    public FieldWriter writeLong(long value) {
        try {
            output.writeUInt64NoTag(value);
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public FieldWriter writeInt(int value) {
        return writeLong(Integer.toUnsignedLong(value));
    }

    public FieldWriter writeInts(List<Integer> values) {
        writeInt(values.size());
        for (int index = 0; index < values.size(); index++) {
            writeInt(values.get(index));
        }
        return this;
    }

    public FieldWriter writeBoolean(boolean value) {
        return writeLong(value ? 1 : 0);
    }

    public FieldWriter writeString(String value) {
        try {
            output.writeStringNoTag(value);
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public FieldWriter writeMessage(MessageLite value) {
        try {
            output.writeMessageNoTag(value);
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public FieldWriter writeMessages(List<? extends MessageLite> values) {
        writeInt(values.size());
        for (int index = 0; index < values.size(); index++) {
            writeMessage(values.get(index));
        }
        return this;
    }

    /** Returns the fields written so far, and empties the buffer. */
    public ByteString takeBytes() {
        try {
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ByteString bytes = buffer.takeBytes();
        if (bytes.size() > MAX_RETAINED_BYTES) {
            buffer = new SharingBuffer();
            output = CodedOutputStream.newInstance(buffer, CHUNK_BYTES);
        }
        takenByteCount = output.getTotalBytesWritten();
        return bytes;
    }

    /** The stream's total may overflow, which leaves this difference correct. */
    public int getByteCount() {
        return output.getTotalBytesWritten() - takenByteCount;
    }

    /**
     * Refers to a large array instead of copying it, which took the event loop tens of milliseconds for a 16 MiB entry.
     * An array that is larger than the encoder's own chunk belongs to an immutable field of a message.
     */
    private static final class SharingBuffer extends ByteArrayOutputStream {
        private static final int MIN_SHARED_BYTES = 16 * CHUNK_BYTES;

        private ByteString earlierBytes = ByteString.EMPTY;

        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
            if (length < MIN_SHARED_BYTES) {
                super.write(bytes, offset, length);
            } else {
                earlierBytes = takeBytes().concat(UnsafeByteOperations.unsafeWrap(bytes, offset, length));
            }
        }

        ByteString takeBytes() {
            ByteString bytes = earlierBytes.concat(UnsafeByteOperations.unsafeWrap(toByteArray()));
            earlierBytes = ByteString.EMPTY;
            reset();
            return bytes;
        }
    }
}
