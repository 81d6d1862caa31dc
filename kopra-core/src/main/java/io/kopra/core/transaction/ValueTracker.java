package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.RowIterator;
import io.kopra.api.StreamedValue;
import io.kopra.api.TransactionId;
import io.kopra.api.UploadKeys;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Writes;
import io.kopra.core.proto.ValueIndexPhase;
import io.kopra.core.proto.ValueUsage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Adds the user mutations of one entry so that the chunks of a streamed value exist exactly while its upload's marker or a
 * user row refers to them (journal/streamed-value-references.md).
 */
final class ValueTracker {
    private static final List<KeyRange> UNRESERVED_RANGES = List.of(
            StreamedValue.APPLICATION_KEYS, KeyRanges.createRange(UploadKeys.ALL_KEYS.getEnd(), ByteString.EMPTY));

    /** One entry reads this much of the rows that it replaces in a first count. The values of further rows are retained. */
    private static final int MAX_REPLACED_BYTES = Limits.MAX_TRANSACTION_BYTES;

    private final EntryBuilder entry;
    private final RowSpace userSpace;
    private final ValueIndex index;
    private final UploadRows uploads;
    private final Set<StreamedValue> addedReferences = new LinkedHashSet<>();

    /** The uploads whose markers the entry deletes, because it attaches or discards them. */
    private final Set<TransactionId> finishedUploadIds = new LinkedHashSet<>();

    /** The values whose references the entry removes during a first count, whether the index has them or not. */
    private final Set<TransactionId> replacedIds = new LinkedHashSet<>();

    private long replacedBytes;
    private boolean releasesRetainedValues;

    ValueTracker(EntryBuilder entry) {
        this.entry = entry;
        userSpace = RowSpace.getUserSpace(entry.getContext().state());
        index = new ValueIndex(entry);
        uploads = new UploadRows(userSpace, entry);
    }

    /** Returns whether the group is known, without a read, to have no streamed value and no upload. */
    static boolean hasNoValues(EvaluationContext context) {
        return context.state().getValueIndexPhaseValue() == ValueIndexPhase.VALUES_ABSENT_VALUE
                || context.logPosition() == 0;
    }

    static boolean needsNoReads(Writes writes, EvaluationContext context) {
        for (int index = 0; index < writes.getMutationsCount(); index++) {
            if (introducesValue(writes.getMutations(index)) || mayCoverRetainedValues(writes.getMutations(index))) {
                return false;
            }
        }
        return hasNoValues(context);
    }

    /** Returns whether {@code mutation} needs a tracker even in a group that has no streamed value. */
    static boolean introducesValue(Mutation mutation) {
        Row row = mutation.getPut();
        return StreamedValue.isReference(row.getValue()) || UploadKeys.isReserved(row.getKey()) || isRelease(mutation);
    }

    /**
     * Returns whether {@code mutation} would delete retained chunks, which release 0.6.0 has left in groups that are in {@code
     * VALUES_ABSENT}. It retained only those to which a row refers, so a delete from the group's first key needs no check.
     */
    static boolean coversRetainedValues(Mutation mutation, EntryBuilder entry) {
        return mayCoverRetainedValues(mutation)
                && new UploadRows(RowSpace.getUserSpace(entry.getContext().state()), entry)
                                .findFirstRow(StreamedValue.RETENTION_KEYS)
                        != null;
    }

    private static boolean mayCoverRetainedValues(Mutation mutation) {
        KeyRange range = mutation.getDeleteRange();
        return !range.getStart().isEmpty()
                && !KeyRanges.isEmptyRange(KeyRanges.intersectRanges(range, UploadKeys.ALL_KEYS));
    }

    private static boolean isRelease(Mutation mutation) {
        return mutation.hasDeleteRange() && mutation.getDeleteRange().equals(StreamedValue.RETENTION_KEYS);
    }

    /** Throws {@code INVALID_REQUEST} for a put in {@link UploadKeys#ALL_KEYS} that is no part of an unattached upload. */
    void addMutation(Mutation mutation) {
        if (mutation.hasDeleteRange()) {
            releasesRetainedValues |= isRelease(mutation);
            deleteUnreservedRows(mutation.getDeleteRange());
            return;
        }
        ByteString key = mutation.hasPut() ? mutation.getPut().getKey() : mutation.getDelete();
        if (UploadKeys.isReserved(key)) {
            addUploadMutation(key, mutation);
            return;
        }
        if (isInFirstCount()) {
            collectReplacedIds(KeyRanges.createRange(key, KeyRanges.computeSuccessor(key)));
        }
        ByteString value = mutation.getPut().getValue();
        if (!StreamedValue.isReference(value)) {
            index.removeReference(key);
        } else if (index.putReference(key, value)) {
            addedReferences.add(StreamedValue.decodeReference(value));
        }
        entry.addMutation(userSpace, mutation);
    }

    /** Follows the last mutation. Throws {@code INVALID_REQUEST} if the entry has put a reference without its chunks. */
    void finishEntry() {
        addedReferences.forEach(this::attachValue);
        Limits.checkLimit(
                "The count of uploads that one transaction attaches or discards",
                finishedUploadIds.size(),
                StreamedValue.MAX_UPLOADS_PER_TRANSACTION);
        finishedUploadIds.forEach(uploads::deleteMarker);
        index.writeChanges();
        if (releasesRetainedValues) {
            ValueIndexBuilder.releaseRetainedValues(uploads, entry);
            return;
        }
        if (isInFirstCount()) {
            replacedIds.addAll(index.listReleasedIds());
            replacedIds.addAll(finishedUploadIds);
            replacedIds.stream().limit(ValueIndex.MAX_REMOVED_REFERENCES).forEach(uploads::markReleased);
        }
        ValueIndexPhase phase = entry.getState().getValueIndexPhase();
        if (phase == ValueIndexPhase.VALUES_COUNTING) {
            // A row that the index lacks may refer to any value. ValueIndexBuilder deletes the chunks afterwards.
            return;
        }
        Set<TransactionId> unusedIds = new LinkedHashSet<>(index.listReleasedIds());
        finishedUploadIds.stream()
                .filter(uploadId -> index.readUsage(uploadId).getReferenceCount() == 0)
                .forEach(unusedIds::add);
        unusedIds.forEach(uploads::deleteChunks);
        if (phase == ValueIndexPhase.VALUES_ABSENT
                || (phase == ValueIndexPhase.VALUES_INDEXED && !unusedIds.isEmpty())) {
            ValueIndexBuilder.setFinalPhase(index, uploads, entry);
        }
    }

    private boolean isInFirstCount() {
        return entry.getState().getRetainsEmbeddedValues()
                && entry.getState().getValueIndexPhase() == ValueIndexPhase.VALUES_COUNTING;
    }

    private void collectReplacedIds(KeyRange range) {
        RowIterator rows = new RowIterator(
                Scan.newBuilder().setRange(range).build(),
                new RowSpaceReader(userSpace, entry.getContext().rows())::scanRows);
        while (replacedBytes < MAX_REPLACED_BYTES && rows.hasNext()) {
            Row row = rows.next();
            replacedBytes += row.getSerializedSize() + Limits.ROW_OVERHEAD_BYTES;
            if (StreamedValue.isReference(row.getValue())) {
                replacedIds.add(StreamedValue.decodeReference(row.getValue()).uploadId());
            }
        }
    }

    private void deleteUnreservedRows(KeyRange range) {
        for (KeyRange unreservedRange : UNRESERVED_RANGES) {
            KeyRange part = KeyRanges.intersectRanges(range, unreservedRange);
            if (!KeyRanges.isEmptyRange(part)) {
                if (isInFirstCount()) {
                    collectReplacedIds(part);
                }
                index.removeReferences(part);
                entry.addMutation(userSpace, Mutations.createDeleteRange(part));
            }
        }
    }

    /** A delete of a chunk or a size counter has no effect, since {@link #finishEntry} decides when those go. */
    private void addUploadMutation(ByteString key, Mutation mutation) {
        TransactionId uploadId = UploadKeys.findUploadId(key);
        boolean isMarker = uploadId != null
                && key.equals(UploadKeys.createMarkerKey(uploadId).bytes());
        if (mutation.hasPut()) {
            if (uploadId == null || !(uploads.hasMarker(uploadId) || (isMarker && isUnusedId(uploadId)))) {
                throw new KopraException(
                        ErrorCode.INVALID_REQUEST,
                        "Key %s is reserved for streamed values, and belongs to no upload in progress"
                                .formatted(Key.fromBytes(key)));
            }
            uploads.addMutation(mutation);
        } else if (uploadId == null && !KeyRanges.containsKey(StreamedValue.RETENTION_KEYS, key)) {
            // Data formats 1 to 6 allowed any key under the prefix.
            uploads.addMutation(mutation);
        } else if (uploadId != null && isMarker && uploads.hasMarker(uploadId)) {
            finishedUploadIds.add(uploadId);
        }
    }

    private boolean isUnusedId(TransactionId uploadId) {
        return index.readStoredUsage(uploadId).getReferenceCount() == 0 && !uploads.hasChunks(uploadId);
    }

    private void attachValue(StreamedValue value) {
        TransactionId uploadId = value.uploadId();
        ValueUsage usage = index.readStoredUsage(uploadId);
        boolean isComplete;
        if (usage.hasSizeBytes()) {
            isComplete = usage.getSizeBytes() == value.sizeBytes();
        } else if (uploads.hasMarker(uploadId)) {
            isComplete = uploads.readUploadedBytes(uploadId) == value.sizeBytes();
            finishedUploadIds.add(uploadId);
        } else {
            isComplete = uploads.hasLastChunk(value);
        }
        if (!isComplete) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    ("The group does not have the %d bytes of streamed value %s. The value is of another group, has expired,"
                                    + " was deleted with its last reference, or lost chunks in a restore; upload it again")
                            .formatted(value.sizeBytes(), uploadId));
        }
        index.recordSize(uploadId, value.sizeBytes());
        if (uploads.isRetained(uploadId)) {
            uploads.endRetention(uploadId);
        }
    }
}
