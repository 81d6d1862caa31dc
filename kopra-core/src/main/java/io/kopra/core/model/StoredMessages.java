package io.kopra.core.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Decodes Protobuf messages that a node wrote itself, and that checksums have protected since. */
public final class StoredMessages {
    private StoredMessages() {}

    /** The byte fields of the result share the memory of {@code bytes}. */
    public static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException exception) {
            throw new InvariantViolationError("Stored message is malformed: sizeBytes=" + bytes.size(), exception);
        }
    }
}
