package io.kopra.mail;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/** The decoding of protobuf values. */
final class Values {
    private Values() {}

    /** Returns the message in {@code value}, or the default message if the row is absent. */
    static <T> T parseValue(Parser<T> parser, @Nullable ByteString value) {
        try {
            return parser.parseFrom(value == null ? ByteString.EMPTY : value);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException("Malformed value: " + exception.getMessage(), exception);
        }
    }
}
