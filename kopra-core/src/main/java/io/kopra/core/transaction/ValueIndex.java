package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.RowIterator;
import io.kopra.api.RowReader;
import io.kopra.api.StreamedValue;
import io.kopra.api.TransactionId;
import io.kopra.api.WriteBuffer;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Scan;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.ValueIndexPhase;
import io.kopra.core.proto.ValueUsage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One entry's view of the index of a group's references to streamed values: {@link RowSpace#VALUE_REFERENCES} and {@link
 * RowSpace#VALUE_USAGES}. In every phase, each {@code reference_count} equals the number of the value's indexed references.
 */
final class ValueIndex {
    /** An entry that would change more of the index starts a rebuild instead, which bounds its size. */
    private static final int MAX_CHANGED_BYTES = 2 << 20;

    /** The same for the references that one entry removes. */
    static final int MAX_REMOVED_REFERENCES = 10_000;

    private final EntryBuilder entry;
    private final WriteBuffer changes = new WriteBuffer();
    private final RowReader references;
    private final RowReader usages;
    private final Set<TransactionId> releasedIds = new LinkedHashSet<>();
    private int removedReferenceCount;
    private boolean isOverflowed;

    ValueIndex(EntryBuilder entry) {
        this.entry = entry;
        RowReader rows = changes.readThrough(entry.getContext().rows());
        references = new RowSpaceReader(RowSpace.VALUE_REFERENCES, rows);
        usages = new RowSpaceReader(RowSpace.VALUE_USAGES, rows);
    }

    /** Discards the stored index. If {@code hasValues}, later entries build it from the user rows. */
    static void resetIndex(boolean hasValues, EntryBuilder entry) {
        ValueIndexPhase phase = entry.getState().getValueIndexPhase();
        if (hasValues || (phase != ValueIndexPhase.VALUES_ABSENT && phase != ValueIndexPhase.VALUES_UNCHECKED)) {
            entry.addMutation(RowSpace.VALUE_REFERENCES.createRangeDelete(KeyRanges.ALL_KEYS));
            entry.addMutation(RowSpace.VALUE_USAGES.createRangeDelete(KeyRanges.ALL_KEYS));
        }
        entry.getState()
                .setValueIndexPhase(hasValues ? ValueIndexPhase.VALUES_COUNTING : ValueIndexPhase.VALUES_ABSENT)
                .clearValueIndexCursor();
    }

    /** Notes that the user row {@code key} holds {@code reference}. Returns false if the index has that already. */
    boolean putReference(ByteString key, ByteString reference) {
        if (isOverflowed) {
            return true;
        }
        ByteString previous = references.getValue(key);
        if (reference.equals(previous)) {
            return false;
        }
        if (previous != null) {
            addToCount(previous, -1);
        }
        addToCount(reference, 1);
        addChange(RowSpace.VALUE_REFERENCES.createPut(key, reference));
        return true;
    }

    void removeReference(ByteString key) {
        ByteString previous = isOverflowed ? null : references.getValue(key);
        if (previous != null) {
            addToCount(previous, -1);
            addChange(RowSpace.VALUE_REFERENCES.createDelete(key));
        }
    }

    void removeReferences(KeyRange range) {
        RowIterator rows = new RowIterator(Scan.newBuilder().setRange(range).build(), references::scanRows);
        if (isOverflowed || !rows.hasNext()) {
            return;
        }
        while (!isOverflowed && rows.hasNext()) {
            addToCount(rows.next().getValue(), -1);
        }
        addChange(RowSpace.VALUE_REFERENCES.createRangeDelete(range));
    }

    ValueUsage readUsage(TransactionId uploadId) {
        return parseUsage(usages.getValue(uploadId.bytes()));
    }

    /** Returns the usage before this entry, which has {@code size_bytes} also if the entry moves the only reference. */
    ValueUsage readStoredUsage(TransactionId uploadId) {
        return parseUsage(entry.readValue(RowSpace.VALUE_USAGES, uploadId.bytes()));
    }

    /** Stores the size of the value's chunks, so that a copy of its reference reads none of them. */
    void recordSize(TransactionId uploadId, long sizeBytes) {
        ValueUsage usage = readUsage(uploadId);
        if (usage.getReferenceCount() > 0 && !isOverflowed) {
            writeUsage(uploadId, usage.toBuilder().setSizeBytes(sizeBytes).build());
        }
    }

    /** Returns the values whose last indexed reference this entry removes. */
    List<TransactionId> listReleasedIds() {
        return List.copyOf(releasedIds);
    }

    /** Returns whether the index has stopped following the entry's mutations, so that its counts are wrong. */
    boolean isOverflowed() {
        return isOverflowed;
    }

    boolean isEmpty() {
        return usages.scanRows(Scan.newBuilder().setLimit(1).build()).getRowsCount() == 0;
    }

    /** Adds the changes to the entry, or starts a rebuild if they have overflowed. */
    void writeChanges() {
        if (isOverflowed) {
            resetIndex(/* hasValues= */ true, entry);
        } else {
            changes.getMutations().forEach(entry::addMutation);
        }
    }

    private void addToCount(ByteString reference, int delta) {
        TransactionId uploadId = StreamedValue.decodeReference(reference).uploadId();
        ValueUsage usage = readUsage(uploadId);
        long referenceCount = usage.getReferenceCount() + delta;
        if (delta < 0 && ++removedReferenceCount > MAX_REMOVED_REFERENCES) {
            isOverflowed = true;
        }
        if (referenceCount == 0) {
            releasedIds.add(uploadId);
            addChange(RowSpace.VALUE_USAGES.createDelete(uploadId.bytes()));
        } else {
            releasedIds.remove(uploadId);
            writeUsage(
                    uploadId,
                    usage.toBuilder().setReferenceCount(referenceCount).build());
        }
    }

    private static ValueUsage parseUsage(@Nullable ByteString usage) {
        return usage == null
                ? ValueUsage.getDefaultInstance()
                : StoredMessages.parseMessage(ValueUsage.parser(), usage);
    }

    private void writeUsage(TransactionId uploadId, ValueUsage usage) {
        addChange(RowSpace.VALUE_USAGES.createPut(uploadId.bytes(), usage.toByteString()));
    }

    private void addChange(Mutation storedMutation) {
        entry.reserveBytes(storedMutation.getSerializedSize() + (long) Limits.ROW_OVERHEAD_BYTES);
        changes.applyMutation(storedMutation);
        isOverflowed |= changes.getByteCount() > MAX_CHANGED_BYTES;
    }
}
