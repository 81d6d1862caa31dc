package io.kopra.core.fork;

import io.kopra.core.proto.SavedCopyRecord;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Bounds the age, number and size of the copies in stage {@code DISCARDED_TAIL}, which every failed proposal can leave. */
final class DiscardedTails {
    /** No deletion reaches such a copy, so this adds to the time for which a deleted row stays on a disk. */
    static final Duration RETENTION = Duration.ofDays(1);

    static final int MAX_COPY_COUNT = 16_384;
    static final long MAX_BYTE_COUNT = 64 << 20;

    private final NavigableSet<SavedCopyRecord> records = new TreeSet<>(Comparator.comparingLong(
                    (SavedCopyRecord record) -> record.getCopy().getSavedMillis())
            .thenComparingLong(record -> record.getCopy().getCopyId()));

    private long byteCount;

    void addRecord(SavedCopyRecord record) {
        if (record.getStage() == SavedCopyRecord.Stage.DISCARDED_TAIL && records.add(record)) {
            byteCount += record.getByteCount();
        }
    }

    void removeRecord(@Nullable SavedCopyRecord record) {
        if (record != null && records.remove(record)) {
            byteCount -= record.getByteCount();
        }
    }

    /** Returns the next copy to delete, or null if all are within the limits at {@code wallMillis}. */
    @Nullable
    SavedCopyRecord findExcessRecord(long wallMillis) {
        if (records.isEmpty()) {
            return null;
        }
        if (records.size() > MAX_COPY_COUNT
                || byteCount > MAX_BYTE_COUNT
                || wallMillis - records.first().getCopy().getSavedMillis() >= RETENTION.toMillis()) {
            return records.first();
        }
        // The wall clock was ahead when that copy was saved.
        return records.last().getCopy().getSavedMillis() - wallMillis >= RETENTION.toMillis() ? records.last() : null;
    }
}
