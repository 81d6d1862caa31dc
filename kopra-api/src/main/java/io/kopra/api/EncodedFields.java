package io.kopra.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Measures an encoded Protobuf message without decoding it. A field of 2 bytes can become an object of 50. */
public final class EncodedFields {
    /** The heap that a decoded field takes besides its bytes, roughly. */
    public static final int HEAP_BYTES_PER_FIELD = 48;

    private EncodedFields() {}

    /** Returns the number of fields at all depths of {@code message}, which must be a valid message of {@code type}. */
    public static int countFields(ByteString message, Descriptor type) {
        try {
            return countFields(message.newCodedInput(), type);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static int countFields(CodedInputStream input, Descriptor type) throws IOException {
        int fieldCount = 0;
        for (int tag; (tag = input.readTag()) != 0; fieldCount++) {
            FieldDescriptor field = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED
                    ? type.findFieldByNumber(WireFormat.getTagFieldNumber(tag))
                    : null;
            if (field != null && field.getType() == FieldDescriptor.Type.MESSAGE) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                fieldCount += countFields(input, field.getMessageType());
                input.popLimit(outerLimit);
            } else {
                input.skipField(tag);
            }
        }
        return fieldCount;
    }
}
