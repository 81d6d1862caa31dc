package io.kopra.testkit.model.takeover;

import com.google.common.hash.Hashing;

/** One state of {@link TakeoverModel}: small numbers, by field and one or two indexes. */
@SuppressWarnings("EnumOrdinal") // Ordinals only index an array in memory.
final class ModelState {
    enum Field {
        // By site. A log end is one number: see TakeoverModel.encodeEnd.
        PROMISED_BALLOT,
        LOG_END,
        COMMIT_POSITION,
        MARK,
        TERM,
        /** The highest log end in the site's unprocessed backlog. */
        BACKLOG,

        // By ballot.
        PROMISED_SITES,
        HIGHEST_PROMISED_END,
        IS_STARTED,
        ADOPTED_POSITION,
        LAST_POSITION,
        ANNOUNCED_POSITION,

        /** By ballot and position: the ballot that created the entry. */
        ENTRY,
        /** By ballot and site: the highest accepted position. */
        VOTE,

        // By holder and grantor.
        GRANT_KIND,
        GRANT_TERM,
        /** The grantor's log end when it issued the grant. */
        GRANT_END,

        /** By position: 1 more than the chosen entry, or 0. */
        CHOSEN_ENTRY,
        REPLACEMENT_COUNT
    }

    private static final int MAX_FIRST_INDEX = 6;
    private static final int MAX_SECOND_INDEX = 5;
    private static final int[] OFFSETS = computeOffsets();

    private final byte[] values;

    ModelState() {
        values = new byte[OFFSETS[Field.values().length]];
    }

    ModelState(ModelState original) {
        values = original.values.clone();
    }

    private static int[] computeOffsets() {
        int[] offsets = new int[Field.values().length + 1];
        for (Field field : Field.values()) {
            boolean hasTwoIndexes = field.compareTo(Field.ENTRY) >= 0 && field.compareTo(Field.GRANT_END) <= 0;
            offsets[field.ordinal() + 1] =
                    offsets[field.ordinal()] + MAX_FIRST_INDEX * (hasTwoIndexes ? MAX_SECOND_INDEX : 1);
        }
        return offsets;
    }

    int getValue(Field field, int index) {
        return values[OFFSETS[field.ordinal()] + index];
    }

    int getValue(Field field, int firstIndex, int secondIndex) {
        return getValue(field, firstIndex + secondIndex * MAX_FIRST_INDEX);
    }

    void setValue(Field field, int index, int value) {
        values[OFFSETS[field.ordinal()] + index] = (byte) value;
    }

    void setValue(Field field, int firstIndex, int secondIndex, int value) {
        setValue(field, firstIndex + secondIndex * MAX_FIRST_INDEX, value);
    }

    void raiseValue(Field field, int index, int value) {
        setValue(field, index, Math.max(value, getValue(field, index)));
    }

    long computeFingerprint() {
        return Hashing.farmHashFingerprint64().hashBytes(values).asLong();
    }
}
