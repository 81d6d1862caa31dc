package io.kopra.mail;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/** The decoding of protobuf values. */
final class Values {
    private Values() {}

    /** Returns the message in {@code value}, or the default message if the row is absent. Its byte fields share memory with {@code value}. */
    static <T> T parseValue(Parser<T> parser, @Nullable ByteString value) {
        CodedInputStream input = (value == null ? ByteString.EMPTY : value).newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException("Malformed value: " + exception.getMessage(), exception);
        }
    }
}
