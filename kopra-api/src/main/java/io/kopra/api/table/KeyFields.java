package io.kopra.api.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Internal;
import io.kopra.api.Key;
import io.kopra.api.proto.KeyField;
import java.util.List;
import java.util.Set;

/** Resolves field names to {@link KeyField}s, and converts a caller's values to their key elements. */
final class KeyFields {
    private static final Set<FieldDescriptor.JavaType> UNSUPPORTED_TYPES =
            Set.of(FieldDescriptor.JavaType.FLOAT, FieldDescriptor.JavaType.DOUBLE, FieldDescriptor.JavaType.MESSAGE);

    private KeyFields() {}

    /** {@code fieldPath} is field names with dots between them. */
    static KeyField resolveField(Descriptor rowType, String fieldPath) {
        KeyField.Builder keyField = KeyField.newBuilder();
        List<String> names = Splitter.on('.').splitToList(fieldPath);
        Descriptor messageType = rowType;
        for (String name : names.subList(0, names.size() - 1)) {
            FieldDescriptor parent = findField(messageType, name);
            checkArgument(
                    parent.getType() == FieldDescriptor.Type.MESSAGE, "In '%s', '%s' is no message", fieldPath, name);
            keyField.addPath(createStep(parent));
            messageType = parent.getMessageType();
        }
        FieldDescriptor field = findField(messageType, names.get(names.size() - 1));
        checkArgument(
                !UNSUPPORTED_TYPES.contains(field.getJavaType()),
                "Key field '%s' has type %s; expected a string, bytes, an integer, a bool or an enum",
                fieldPath,
                field.getType());
        return keyField.addPath(createStep(field))
                .setTypeValue(field.getType().toProto().getNumber())
                .setHasPresence(field.hasPresence())
                .build();
    }

    static FieldDescriptor findField(Descriptor messageType, String name) {
        FieldDescriptor field = messageType.findFieldByName(name);
        if (field == null) {
            throw new IllegalArgumentException(messageType.getFullName() + " has no field '" + name + "'");
        }
        return field;
    }

    /** Returns whether {@code field}, or a message that contains it, is a member of a {@code oneof}. */
    static boolean isInOneof(Descriptor rowType, KeyField field) {
        Descriptor messageType = rowType;
        for (KeyField.Step step : field.getPathList()) {
            FieldDescriptor descriptor = messageType.findFieldByNumber(step.getFieldNumber());
            if (descriptor == null) {
                return false;
            }
            if (descriptor.getRealContainingOneof() != null) {
                return true;
            }
            if (descriptor.getType() == FieldDescriptor.Type.MESSAGE) {
                messageType = descriptor.getMessageType();
            }
        }
        return false;
    }

    static boolean isRepeated(KeyField field) {
        return field.getPathList().stream().anyMatch(KeyField.Step::getIsRepeated);
    }

    /** Extends {@code prefix} by {@code values}, which are of the first {@code fields}. */
    static Key appendValues(Key prefix, List<KeyField> fields, List<?> values) {
        checkArgument(
                values.size() <= fields.size(), "Expected at most %s key values, got %s", fields.size(), values.size());
        Object[] elements = new Object[values.size()];
        for (int index = 0; index < elements.length; index++) {
            elements[index] = convertValue(fields.get(index), values.get(index), index);
        }
        return prefix.appendElements(elements);
    }

    private static Object convertValue(KeyField field, Object value, int index) {
        Object element = value;
        if (value instanceof Boolean isSet) {
            element = isSet ? 1L : 0L;
        } else if (value instanceof Internal.EnumLite constant) {
            element = (long) constant.getNumber();
        } else if (value instanceof byte[] bytes) {
            element = ByteString.copyFrom(bytes);
        } else if (value instanceof Integer number) {
            element = switch (field.getType()) {
                case TYPE_UINT32, TYPE_FIXED32 -> Integer.toUnsignedLong(number);
                default -> number.longValue();
            };
        }
        Class<?> expectedClass = switch (field.getType()) {
            case TYPE_STRING -> String.class;
            case TYPE_BYTES -> ByteString.class;
            default -> Long.class;
        };
        if (!expectedClass.isInstance(element)) {
            throw new IllegalArgumentException("Key value %d is a %s, but its field has %s"
                    .formatted(index, value.getClass().getName(), field.getType()));
        }
        return element;
    }

    private static KeyField.Step createStep(FieldDescriptor field) {
        return KeyField.Step.newBuilder()
                .setFieldNumber(field.getNumber())
                .setIsRepeated(field.isRepeated())
                .build();
    }
}
