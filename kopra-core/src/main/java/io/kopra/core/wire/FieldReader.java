package io.kopra.core.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.kopra.core.model.InvariantViolationError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads what a {@link FieldWriter} wrote. TLS or a checksum has verified the bytes, so malformed ones are a bug. */
public final class FieldReader {
    private final CodedInputStream input;

    public FieldReader(ByteString bytes) {
        input = bytes.newCodedInput();
    }

    public boolean hasNext() {
        try {
            return !input.isAtEnd();
        } catch (IOException e) {
            throw createViolation(e);
        }
    }

    public long readLong() {
        try {
            return input.readUInt64();
        } catch (IOException e) {
            throw createViolation(e);
        }
    }

    public int readInt() {
        return (int) readLong();
    }

    public List<Integer> readInts() {
        int count = readInt();
        return count == 0
                ? List.of()
                : Stream.generate(this::readInt).limit(count).toList();
    }

    public boolean readBoolean() {
        return readLong() != 0;
    }

    public String readString() {
        try {
            return input.readString();
        } catch (IOException e) {
            throw createViolation(e);
        }
    }

    public <T extends MessageLite> T readMessage(Parser<T> parser) {
        try {
            return input.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry());
        } catch (IOException e) {
            throw createViolation(e);
        }
    }

    public <T extends MessageLite> List<T> readMessages(Parser<T> parser) {
        List<T> messages = new ArrayList<>(1);
        for (int count = readInt(); count > 0; count--) {
            messages.add(readMessage(parser));
        }
        return messages;
    }

    private InvariantViolationError createViolation(IOException cause) {
        return new InvariantViolationError("Malformed field: offset=" + input.getTotalBytesRead(), cause);
    }
}
