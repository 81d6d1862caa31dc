package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.core.model.EffectsCursor;
import io.kopra.core.proto.Effects;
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
        for (EffectsCursor cursor = new EffectsCursor(effects); cursor.advanceMutation(); ) {
            byte[] key = cursor.getKey().toByteArray();
            if (cursor.getKind() == Mutation.KindCase.DELETE_RANGE) {
                addMutation(Keys.EMPTY, ranges.size(), RANGE);
                ranges.add(new KeyRange(key, cursor.getValue().toByteArray()));
            } else if (cursor.getKind() == Mutation.KindCase.PUT) {
                addMutation(key, cursor.getValueOffset(), cursor.getValueBytes());
            } else {
                addMutation(key, 0, RowCursor.TOMBSTONE);
            }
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
}
