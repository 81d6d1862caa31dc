package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.core.model.EffectsCursor;
import io.kopra.core.proto.Entry;
import io.kopra.core.replica.Replica;
import java.util.stream.LongStream;

/** Recognizes the entries that a voter with a full disk takes, although its vote is not needed. */
public final class DeleteOnlyEntries {
    /** Above the size of a transaction record with no result. */
    private static final int MAX_RECORD_BYTES = 256;

    private static final int MAX_SCANNED_ENTRIES = 1024;

    private DeleteOnlyEntries() {}

    /** Returns whether {@code entry} puts only what a delete does: small records, and the before-images of a backup. */
    public static boolean isDeleteOnly(Entry entry) {
        for (EffectsCursor cursor = new EffectsCursor(entry.getEffects()); cursor.advanceMutation(); ) {
            if (cursor.getKind() == Mutation.KindCase.PUT
                    && !isBookkeepingRow(cursor.getKey(), cursor.getValueBytes())) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether {@code entry} deletes user rows, and stores none. */
    public static boolean isRowDelete(Entry entry) {
        for (EffectsCursor cursor = new EffectsCursor(entry.getEffects()); cursor.advanceMutation(); ) {
            if (RowSpace.USER.containsKey(cursor.getKey()) || RowSpace.USER_ALTERNATE.containsKey(cursor.getKey())) {
                return isDeleteOnly(entry);
            }
        }
        return false;
    }

    /** Returns whether a voter with a full disk may have refused an entry of the log of {@code replica} that is not stable. */
    public static boolean mayHaveUnstablePut(Replica replica) {
        long firstPosition = replica.getStablePosition() + 1;
        return firstPosition < replica.getFirstHeapPosition()
                || replica.getLastPosition() - firstPosition >= MAX_SCANNED_ENTRIES
                || !LongStream.rangeClosed(firstPosition, replica.getLastPosition())
                        .mapToObj(replica::getEntry)
                        .allMatch(DeleteOnlyEntries::isDeleteOnly);
    }

    private static boolean isBookkeepingRow(ByteString storedKey, int valueBytes) {
        return RowSpace.BEFORE_IMAGES.containsKey(storedKey)
                || RowSpace.OUTBOX_REFERENCE_COUNTS.containsKey(storedKey)
                || RowSpace.HIGH_WATER_MARKS.containsKey(storedKey)
                || (RowSpace.TRANSACTION_IDS.containsKey(storedKey) && valueBytes <= MAX_RECORD_BYTES);
    }
}
