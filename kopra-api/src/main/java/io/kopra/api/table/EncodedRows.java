package io.kopra.api.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Field.Kind;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.kopra.api.proto.KeyField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads fields of an encoded row by number, so that a writer can index a field that its own row type lacks. */
final class EncodedRows {
    private EncodedRows() {}

    static <M> M parseMessage(Parser<M> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException exception) {
            throw createParseException(bytes, exception);
        }
    }

    /** Returns the key elements of {@code field}: none if it is absent, and several if it is repeated. */
    static List<Object> extractValues(ByteString row, KeyField field) {
        List<Object> values = new ArrayList<>(1);
        try {
            collectValues(row, field, 0, values);
        } catch (IOException exception) {
            throw createParseException(row, exception);
        }
        return values;
    }

    /**
     * Throws unless every text of {@code field} is valid Unicode. The encoder replaces an unpaired surrogate, and the decoder invalid
     * UTF-8, so either would give distinct texts one key.
     */
    static void checkUnicode(Message row, ByteString encodedRow, KeyField field) {
        List<Object> values = List.of(row);
        String fieldName = "";
        for (KeyField.Step step : field.getPathList()) {
            List<Object> children = new ArrayList<>();
            for (Object value : values) {
                Message message = (Message) value;
                FieldDescriptor descriptor = message.getDescriptorForType().findFieldByNumber(step.getFieldNumber());
                fieldName = descriptor.getFullName();
                children.addAll(
                        descriptor.isRepeated()
                                ? (List<?>) message.getField(descriptor)
                                : List.of(message.getField(descriptor)));
            }
            values = children;
        }
        KeyField bytesField = field.toBuilder().setType(Kind.TYPE_BYTES).build();
        checkArgument(
                extractValues(encodedRow, bytesField).stream().allMatch(text -> ((ByteString) text).isValidUtf8()),
                "The key field %s is not valid UTF-8",
                fieldName);
        checkArgument(
                values.stream().allMatch(text -> UTF_8.newEncoder().canEncode((String) text)),
                "The key field %s has an unpaired surrogate",
                fieldName);
    }

    /** Returns an encoded row that has only the fields with {@code fieldNumbers}. */
    static ByteString projectFields(ByteString row, List<Integer> fieldNumbers) {
        ByteString projection = ByteString.EMPTY;
        if (fieldNumbers.isEmpty()) {
            return projection;
        }
        CodedInputStream input = row.newCodedInput();
        try {
            for (int start = 0; !input.isAtEnd(); start = input.getTotalBytesRead()) {
                int tag = input.readTag();
                input.skipField(tag);
                if (fieldNumbers.contains(WireFormat.getTagFieldNumber(tag))) {
                    projection = projection.concat(row.substring(start, input.getTotalBytesRead()));
                }
            }
        } catch (IOException exception) {
            throw createParseException(row, exception);
        }
        return projection;
    }

    private static void collectValues(ByteString message, KeyField field, int depth, List<Object> values)
            throws IOException {
        KeyField.Step step = field.getPath(depth);
        boolean isLeaf = depth == field.getPathCount() - 1;
        int wireType = isLeaf ? getWireType(field) : WireFormat.WIRETYPE_LENGTH_DELIMITED;
        int firstIndex = values.size();
        // The occurrences of a singular message field are merged, which equals parsing their concatenation.
        ByteString mergedMessage = null;
        CodedInputStream input = message.newCodedInput();
        input.enableAliasing(true);
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            boolean isField = WireFormat.getTagFieldNumber(tag) == step.getFieldNumber();
            if (isField && WireFormat.getTagWireType(tag) == wireType) {
                if (!step.getIsRepeated()) {
                    values.subList(firstIndex, values.size()).clear();
                }
                if (isLeaf) {
                    values.add(readValue(input, field));
                } else if (step.getIsRepeated()) {
                    collectValues(input.readBytes(), field, depth + 1, values);
                } else {
                    mergedMessage = mergedMessage == null ? input.readBytes() : mergedMessage.concat(input.readBytes());
                }
            } else if (isField
                    && step.getIsRepeated()
                    && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                CodedInputStream packedValues = input.readBytes().newCodedInput();
                while (!packedValues.isAtEnd()) {
                    values.add(readValue(packedValues, field));
                }
            } else {
                input.skipField(tag);
            }
        }
        if (mergedMessage != null) {
            collectValues(mergedMessage, field, depth + 1, values);
        }
        if (isLeaf && values.size() == firstIndex && !step.getIsRepeated() && !field.getHasPresence()) {
            values.add(getZeroValue(field));
        }
    }

    private static int getWireType(KeyField field) {
        return switch (field.getType()) {
            case TYPE_STRING, TYPE_BYTES -> WireFormat.WIRETYPE_LENGTH_DELIMITED;
            case TYPE_FIXED32, TYPE_SFIXED32 -> WireFormat.WIRETYPE_FIXED32;
            case TYPE_FIXED64, TYPE_SFIXED64 -> WireFormat.WIRETYPE_FIXED64;
            default -> WireFormat.WIRETYPE_VARINT;
        };
    }

    private static Object readValue(CodedInputStream input, KeyField field) throws IOException {
        return switch (field.getType()) {
            case TYPE_STRING -> input.readString();
            case TYPE_BYTES -> input.readBytes();
            case TYPE_FIXED32 -> Integer.toUnsignedLong(input.readFixed32());
            case TYPE_SFIXED32 -> (long) input.readSFixed32();
            case TYPE_FIXED64, TYPE_SFIXED64 -> input.readFixed64();
            case TYPE_SINT32, TYPE_SINT64 -> input.readSInt64();
            default -> input.readInt64();
        };
    }

    private static Object getZeroValue(KeyField field) {
        return switch (field.getType()) {
            case TYPE_STRING -> "";
            case TYPE_BYTES -> ByteString.EMPTY;
            default -> 0L;
        };
    }

    private static IllegalArgumentException createParseException(ByteString bytes, IOException cause) {
        return new IllegalArgumentException(
                "The " + bytes.size() + " bytes are not the expected protobuf message", cause);
    }
}
