package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.Effects;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The mutations of one encoded {@link Effects}. Keys are copied, and values are located in the encoding. It is reused. */
final class MutationList {
    /** The value length of a range delete. */
    private static final int RANGE = -3;

    private final List<byte[]> keys = new ArrayList<>();
    private final List<KeyRange> ranges = new ArrayList<>();

    /** For a range delete, its index in {@link #ranges}. */
    private int[] valueOffsets = new int[16];

    private int[] valueLengths = new int[valueOffsets.length];
    private int keyBytes;

    /** Replaces the content of this list. */
    void parseEffects(ByteString effects) {
        keys.clear();
        ranges.clear();
        keyBytes = 0;
        CodedInputStream input = effects.newCodedInput();
        try {
            while (!input.isAtEnd()) {
                int fieldNumber = readFieldNumber(input);
                if (fieldNumber != Effects.MUTATIONS_FIELD_NUMBER) {
                    throw createFieldFailure(fieldNumber);
                }
                int outerLimit = input.pushLimit(input.readRawVarint32());
                do {
                    parseMutation(input);
                } while (!input.isAtEnd());
                input.popLimit(outerLimit);
            }
        } catch (IOException e) {
            throw new InvariantViolationError("Committed effects are malformed: sizeBytes=" + effects.size(), e);
        }
    }

    int getCount() {
        return keys.size();
    }

    /** Returns the size of all keys. */
    int getKeyBytes() {
        return keyBytes;
    }

    boolean hasRanges() {
        return !ranges.isEmpty();
    }

    /** Returns null if the mutation is a put or a single delete. */
    @Nullable
    KeyRange getRange(int index) {
        return valueLengths[index] == RANGE ? ranges.get(valueOffsets[index]) : null;
    }

    byte[] getKey(int index) {
        return keys.get(index);
    }

    int getValueOffset(int index) {
        return valueOffsets[index];
    }

    /** Returns {@link RowCursor#TOMBSTONE} for a delete. */
    int getValueBytes(int index) {
        return valueLengths[index];
    }

    private void parseMutation(CodedInputStream input) throws IOException {
        int kind = readFieldNumber(input);
        switch (kind) {
            case Mutation.DELETE_FIELD_NUMBER -> addMutation(input.readByteArray(), 0, RowCursor.TOMBSTONE);
            case Mutation.PUT_FIELD_NUMBER -> parsePut(input);
            case Mutation.DELETE_RANGE_FIELD_NUMBER -> {
                var range = io.kopra.api.proto.KeyRange.parseFrom(input.readByteArray());
                addMutation(Keys.EMPTY, ranges.size(), RANGE);
                ranges.add(new KeyRange(
                        range.getStart().toByteArray(), range.getEnd().toByteArray()));
            }
            default -> throw createFieldFailure(kind);
        }
    }

    private void parsePut(CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        byte[] key = Keys.EMPTY;
        int valueOffset = 0;
        int valueBytes = 0;
        while (!input.isAtEnd()) {
            int fieldNumber = readFieldNumber(input);
            switch (fieldNumber) {
                case Row.KEY_FIELD_NUMBER -> key = input.readByteArray();
                case Row.VALUE_FIELD_NUMBER -> {
                    valueBytes = input.readRawVarint32();
                    valueOffset = input.getTotalBytesRead();
                    input.skipRawBytes(valueBytes);
                }
                default -> throw createFieldFailure(fieldNumber);
            }
        }
        input.popLimit(outerLimit);
        addMutation(key, valueOffset, valueBytes);
    }

    private void addMutation(byte[] key, int valueOffset, int valueBytes) {
        int index = keys.size();
        if (index == valueOffsets.length) {
            valueOffsets = Arrays.copyOf(valueOffsets, 2 * index);
            valueLengths = Arrays.copyOf(valueLengths, 2 * index);
        }
        keys.add(key);
        keyBytes += key.length;
        valueOffsets[index] = valueOffset;
        valueLengths[index] = valueBytes;
    }

    private static int readFieldNumber(CodedInputStream input) throws IOException {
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
