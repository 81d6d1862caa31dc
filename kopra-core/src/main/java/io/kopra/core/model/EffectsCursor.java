package io.kopra.core.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.kopra.api.KeyRanges;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.core.proto.Effects;
import java.io.IOException;

/** Visits the mutations of an encoded {@link Effects} in order, and creates no object for them. */
public final class EffectsCursor {
    private static final int MUTATION_TAG = Effects.MUTATIONS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private final ByteString effects;
    private final CodedInputStream input;
    private Mutation.KindCase kind = Mutation.KindCase.KIND_NOT_SET;
    private int keyOffset;
    private int keyBytes;
    private int valueOffset;
    private int valueBytes;

    public EffectsCursor(ByteString effects) {
        this.effects = effects;
        input = effects.newCodedInput();
    }

    /** Returns the number of mutations in {@code effects}, up to the first malformed one. It reads only their lengths. */
    public static int countMutations(ByteString effects) {
        CodedInputStream input = effects.newCodedInput();
        int mutationCount = 0;
        try {
            for (; !input.isAtEnd() && input.readRawByte() == MUTATION_TAG; mutationCount++) {
                input.skipRawBytes(input.readRawVarint32());
            }
        } catch (IOException _) {
            // A witness counts effects too, and must not depend on their content. Applying them reports the error.
        }
        return mutationCount;
    }

    /** Moves to the next mutation, or returns false if there is none. */
    public boolean advanceMutation() {
        try {
            if (input.isAtEnd()) {
                return false;
            }
            int fieldNumber = readFieldNumber();
            if (fieldNumber != Effects.MUTATIONS_FIELD_NUMBER) {
                throw createFieldFailure(fieldNumber);
            }
            int outerLimit = input.pushLimit(input.readRawVarint32());
            do {
                readMutation();
            } while (!input.isAtEnd());
            input.popLimit(outerLimit);
            return true;
        } catch (IOException e) {
            throw new InvariantViolationError("Committed effects are malformed: sizeBytes=" + effects.size(), e);
        }
    }

    public Mutation.KindCase getKind() {
        return kind;
    }

    /** Returns the key of a put or delete, or the start of a range. It shares the memory of the effects. */
    public ByteString getKey() {
        return effects.substring(keyOffset, keyOffset + keyBytes);
    }

    /** Like {@link #getKey}, for the value of a put or the end of a range. */
    public ByteString getValue() {
        return effects.substring(valueOffset, valueOffset + valueBytes);
    }

    public int getValueOffset() {
        return valueOffset;
    }

    public int getValueBytes() {
        return valueBytes;
    }

    /** Returns whether the mutation puts or deletes {@code key}. */
    public boolean affectsKey(ByteString key) {
        return kind == Mutation.KindCase.DELETE_RANGE
                ? KeyRanges.containsKey(KeyRanges.createRange(getKey(), getValue()), key)
                : keyBytes == key.size() && getKey().equals(key);
    }

    private void readMutation() throws IOException {
        keyBytes = 0;
        valueBytes = 0;
        int fieldNumber = readFieldNumber();
        kind = switch (fieldNumber) {
            case Mutation.PUT_FIELD_NUMBER -> Mutation.KindCase.PUT;
            case Mutation.DELETE_FIELD_NUMBER -> Mutation.KindCase.DELETE;
            case Mutation.DELETE_RANGE_FIELD_NUMBER -> Mutation.KindCase.DELETE_RANGE;
            default -> throw createFieldFailure(fieldNumber);
        };
        if (kind == Mutation.KindCase.DELETE) {
            readKey();
            return;
        }
        // The fields of a KeyRange have the numbers of those of a Row.
        int outerLimit = input.pushLimit(input.readRawVarint32());
        while (!input.isAtEnd()) {
            int innerFieldNumber = readFieldNumber();
            switch (innerFieldNumber) {
                case Row.KEY_FIELD_NUMBER -> readKey();
                case Row.VALUE_FIELD_NUMBER -> readValue();
                default -> throw createFieldFailure(innerFieldNumber);
            }
        }
        input.popLimit(outerLimit);
    }

    private void readKey() throws IOException {
        keyBytes = input.readRawVarint32();
        keyOffset = input.getTotalBytesRead();
        input.skipRawBytes(keyBytes);
    }

    private void readValue() throws IOException {
        valueBytes = input.readRawVarint32();
        valueOffset = input.getTotalBytesRead();
        input.skipRawBytes(valueBytes);
    }

    private int readFieldNumber() throws IOException {
        int tag = input.readTag();
        if (WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            throw createFieldFailure(WireFormat.getTagFieldNumber(tag));
        }
        return WireFormat.getTagFieldNumber(tag);
    }

    private static IOException createFieldFailure(int fieldNumber) {
        return new InvalidProtocolBufferException("Unexpected field: fieldNumber=" + fieldNumber);
    }
}
