package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.core.model.EffectsCursor;
import io.kopra.core.proto.Entry;

/** Recognizes the entries that a voter with a full disk takes, although its vote is not needed. */
public final class DeleteOnlyEntries {
    /** Above the size of a transaction record with no result. */
    private static final int MAX_RECORD_BYTES = 256;

    /** More before-images in one entry count as user data. */
    private static final int MAX_SAVED_BYTES = 16 << 10;

    private DeleteOnlyEntries() {}

    /** Returns whether {@code entry} puts only what a delete does: small records, and small before-images for a backup. */
    public static boolean isDeleteOnly(Entry entry) {
        long savedBytes = 0;
        for (EffectsCursor cursor = new EffectsCursor(entry.getEffects()); cursor.advanceMutation(); ) {
            if (cursor.getKind() != Mutation.KindCase.PUT) {
                continue;
            }
            if (RowSpace.BEFORE_IMAGES.containsKey(cursor.getKey())) {
                savedBytes += cursor.getKey().size() + cursor.getValueBytes();
            } else if (!isBookkeepingRow(cursor.getKey(), cursor.getValueBytes())) {
                return false;
            }
        }
        return savedBytes <= MAX_SAVED_BYTES;
    }

    private static boolean isBookkeepingRow(ByteString storedKey, int valueBytes) {
        return RowSpace.OUTBOX_REFERENCE_COUNTS.containsKey(storedKey)
                || RowSpace.VALUE_USAGES.containsKey(storedKey)
                || RowSpace.HIGH_WATER_MARKS.containsKey(storedKey)
                || ((RowSpace.TRANSACTION_IDS.containsKey(storedKey) || RowSpace.RESTORE.containsKey(storedKey))
                        && valueBytes <= MAX_RECORD_BYTES);
    }
}
