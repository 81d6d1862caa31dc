package io.kopra.core.transaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.StreamedValue;
import io.kopra.api.TransactionId;
import io.kopra.api.UploadKeys;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.GroupStateOrBuilder;
import io.kopra.core.proto.ValueIndexPhase;

/**
 * Builds a group's {@link ValueIndex} from its user rows, one bounded step in each entry, while writes go on. It counts the
 * references, and then deletes the chunks that have neither a reference nor a marker. In rows of data format 6 a reference in
 * any form stayed readable, so their first count retains those chunks instead.
 */
public final class ValueIndexBuilder {
    /** A step of the sweep ends once it has read this much. It reads the first chunk of each value. */
    private static final int MAX_SWEPT_BYTES = 2 << 20;

    private final EntryBuilder entry;
    private final GroupState.Builder state;
    private final RowSpace userSpace;
    private final ValueIndex index;
    private final UploadRows uploads;

    private ValueIndexBuilder(EntryBuilder entry) {
        this.entry = entry;
        state = entry.getState();
        userSpace = RowSpace.getUserSpace(entry.getContext().state());
        index = new ValueIndex(entry);
        uploads = new UploadRows(userSpace, entry);
    }

    public static boolean isBuilding(GroupStateOrBuilder state) {
        int phase = state.getValueIndexPhaseValue();
        return phase == ValueIndexPhase.VALUES_COUNTING_VALUE || phase == ValueIndexPhase.VALUES_SWEEPING_VALUE;
    }

    /** Moves a group out of {@code VALUES_UNCHECKED}, with at most one read. */
    static void checkForValues(EntryBuilder entry) {
        EvaluationContext context = entry.getContext();
        startCount(
                !ValueTracker.hasNoValues(context) && hasUploadRows(RowSpace.getUserSpace(context.state()), entry),
                /* retainsValues= */ true,
                entry);
    }

    /** Replaces the index in the entry of {@code lastChunk}. A backup has no index. */
    static void resetForRestore(RestoreChunk lastChunk, EntryBuilder entry) {
        GroupState backupState =
                RestoredTransactions.parseInput(GroupState.parser(), lastChunk.getStoredState(), "stored_state");
        startCount(
                lastChunk.getRowsList().stream().anyMatch(row -> UploadKeys.isReserved(row.getKey()))
                        || hasUploadRows(
                                RowSpace.getStagingSpace(entry.getContext().state()), entry),
                backupState.getValueIndexPhase() == ValueIndexPhase.VALUES_UNCHECKED
                        || backupState.getRetainsEmbeddedValues(),
                entry);
    }

    /** Ends every retention, and starts a count that deletes the chunks without a reference. */
    static void releaseRetainedValues(UploadRows uploads, EntryBuilder entry) {
        uploads.addMutation(Mutations.createDeleteRange(StreamedValue.RETENTION_KEYS));
        startCount(uploads.findFirstRow(UploadKeys.ALL_KEYS) != null, /* retainsValues= */ false, entry);
    }

    private static void startCount(boolean hasValues, boolean retainsValues, EntryBuilder entry) {
        ValueIndex.resetIndex(hasValues, entry);
        entry.getState().setRetainsEmbeddedValues(hasValues && retainsValues);
    }

    /** Evaluates a {@code ValueIndexStep}. */
    static Evaluation evaluateStep(EntryBuilder entry) {
        switch (entry.getState().getValueIndexPhase()) {
            case VALUES_UNCHECKED -> checkForValues(entry);
            case VALUES_COUNTING -> new ValueIndexBuilder(entry).countReferences();
            case VALUES_SWEEPING -> new ValueIndexBuilder(entry).sweepChunks();
            case VALUES_ABSENT, VALUES_INDEXED, UNRECOGNIZED -> {
                return new Evaluation.Answer(entry.getContext().createResponse().build());
            }
        }
        return entry.buildAppend(entry.createResponse().build());
    }

    /** Sets the phase of a group whose index is complete, and whose chunks all have a reference or a marker. */
    static void setFinalPhase(ValueIndex index, UploadRows uploads, EntryBuilder entry) {
        boolean hasValues = !index.isEmpty()
                || uploads.findFirstRow(UploadKeys.MARKER_KEYS) != null
                || uploads.findFirstRow(StreamedValue.RETENTION_KEYS) != null;
        entry.getState()
                .setValueIndexPhase(hasValues ? ValueIndexPhase.VALUES_INDEXED : ValueIndexPhase.VALUES_ABSENT)
                .clearValueIndexCursor()
                .clearRetainsEmbeddedValues();
    }

    private static boolean hasUploadRows(RowSpace space, EntryBuilder entry) {
        return new UploadRows(space, entry).findFirstRow(UploadKeys.ALL_KEYS) != null;
    }

    /** Indexes one page of user rows, whose keys cannot overflow the index. */
    private void countReferences() {
        entry.reserveBytes(Limits.MAX_PAGE_BYTES + (long) Limits.MAX_VALUE_BYTES);
        ByteString cursor = state.getValueIndexCursor();
        boolean isBelowUploads = KeyRanges.containsKey(StreamedValue.APPLICATION_KEYS, cursor);
        Scan scan = Scan.newBuilder()
                .setRange(KeyRanges.createRange(
                        cursor, isBelowUploads ? UploadKeys.ALL_KEYS.getStart() : ByteString.EMPTY))
                .build();
        QueryResult page = new RowSpaceReader(userSpace, entry.getContext().rows()).scanRows(scan);
        long readChunkCount = 0;
        for (Row row : page.getRowsList()) {
            if (readChunkCount * StreamedValue.CHUNK_BYTES >= MAX_SWEPT_BYTES) {
                state.setValueIndexCursor(row.getKey());
                index.writeChanges();
                return;
            }
            if (state.getRetainsEmbeddedValues() && !StreamedValue.isReference(row.getValue())) {
                readChunkCount += retainEmbeddedValues(row.getValue());
            }
            if (StreamedValue.isReference(row.getValue()) && index.putReference(row.getKey(), row.getValue())) {
                TransactionId uploadId =
                        StreamedValue.decodeReference(row.getValue()).uploadId();
                if (uploads.hasMarker(uploadId)) {
                    index.recordSize(uploadId, uploads.readUploadedBytes(uploadId));
                    uploads.deleteMarker(uploadId);
                }
            }
        }
        Scan nextScan = KeyRanges.continueScan(scan, page);
        if (nextScan != null) {
            state.setValueIndexCursor(nextScan.getRange().getStart());
        } else if (isBelowUploads) {
            state.setValueIndexCursor(UploadKeys.ALL_KEYS.getEnd());
        } else {
            state.setValueIndexPhase(ValueIndexPhase.VALUES_SWEEPING)
                    .setValueIndexCursor(UploadKeys.CHUNK_KEYS.getStart());
        }
        index.writeChanges();
    }

    /**
     * Retains the stored values whose references are inside {@code rowValue}, and returns their count. The sweep of this release
     * would retain them anyway, but a leader of 0.6.0 may continue from the cursor, and deletes what has no retention row.
     */
    private int retainEmbeddedValues(ByteString rowValue) {
        String bytes = rowValue.toString(ISO_8859_1);
        String prefix = StreamedValue.KEY_PREFIX.bytes().toString(ISO_8859_1);
        int retainedCount = 0;
        for (int offset = bytes.indexOf(prefix); offset >= 0; offset = bytes.indexOf(prefix, offset + 1)) {
            int idOffset = offset + prefix.length();
            if (idOffset + TransactionId.SIZE_BYTES > rowValue.size()) {
                break;
            }
            TransactionId uploadId =
                    new TransactionId(rowValue.substring(idOffset, idOffset + TransactionId.SIZE_BYTES));
            if (!uploads.isRetained(uploadId) && !uploads.hasMarker(uploadId) && uploads.hasChunks(uploadId)) {
                uploads.retainChunks(uploadId);
                retainedCount++;
            }
        }
        return retainedCount;
    }

    private void sweepChunks() {
        entry.reserveBytes(Limits.MAX_VALUE_BYTES);
        for (long readBytes = 0; readBytes < MAX_SWEPT_BYTES; ) {
            KeyRange range = KeyRanges.createRange(state.getValueIndexCursor(), UploadKeys.CHUNK_KEYS.getEnd());
            Row chunk = uploads.findFirstRow(range);
            if (chunk == null) {
                setFinalPhase(index, uploads, entry);
                return;
            }
            readBytes += chunk.getSerializedSize() + Limits.ROW_OVERHEAD_BYTES;
            TransactionId uploadId = UploadKeys.findUploadId(chunk.getKey());
            if (uploadId == null) {
                state.setValueIndexCursor(KeyRanges.computeSuccessor(chunk.getKey()));
                continue;
            }
            if (index.readUsage(uploadId).getReferenceCount() > 0) {
                uploads.endRetention(uploadId);
            } else if (!uploads.hasMarker(uploadId) && !uploads.isRetained(uploadId)) {
                if (state.getRetainsEmbeddedValues() && !uploads.isReleased(uploadId)) {
                    uploads.retainChunks(uploadId);
                } else {
                    uploads.deleteChunks(uploadId);
                }
            }
            state.setValueIndexCursor(
                    UploadKeys.createChunkPrefix(uploadId).getPrefixRange().getEnd());
        }
    }
}
