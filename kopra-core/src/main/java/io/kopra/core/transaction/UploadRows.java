package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.RowReader;
import io.kopra.api.StreamedValue;
import io.kopra.api.TransactionId;
import io.kopra.api.UploadKeys;
import io.kopra.api.WriteBuffer;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import org.jspecify.annotations.Nullable;

/** One entry's view of the markers, size counters and chunks in {@link UploadKeys#ALL_KEYS}. It sees its own mutations. */
final class UploadRows {
    /** The value of a retention row that prevents the retention. */
    private static final ByteString RELEASED = ByteString.copyFrom(new byte[] {1});

    private final EntryBuilder entry;
    private final RowSpace space;
    private final WriteBuffer changes = new WriteBuffer();
    private final RowReader rows;

    UploadRows(RowSpace space, EntryBuilder entry) {
        this.entry = entry;
        this.space = space;
        rows = changes.readThrough(new RowSpaceReader(space, entry.getContext().rows()));
    }

    void addMutation(Mutation mutation) {
        entry.reserveBytes(Limits.ROW_OVERHEAD_BYTES);
        changes.applyMutation(mutation);
        entry.addMutation(space, mutation);
    }

    @Nullable
    Row findFirstRow(KeyRange range) {
        QueryResult page =
                rows.scanRows(Scan.newBuilder().setRange(range).setLimit(1).build());
        return page.getRowsCount() == 0 ? null : page.getRows(0);
    }

    boolean hasMarker(TransactionId uploadId) {
        return rows.getValue(UploadKeys.createMarkerKey(uploadId).bytes()) != null;
    }

    boolean hasChunks(TransactionId uploadId) {
        return findFirstRow(UploadKeys.createChunkPrefix(uploadId).getPrefixRange()) != null;
    }

    /** Returns the size of the chunks of an upload that has its marker. */
    long readUploadedBytes(TransactionId uploadId) {
        ByteString counter = rows.getValue(UploadKeys.createSizeKey(uploadId).bytes());
        return counter == null || counter.size() != Long.BYTES ? 0 : Counters.decodeCounter(counter);
    }

    /** Returns whether the last stored chunk of {@code value} ends at its {@code sizeBytes}. */
    boolean hasLastChunk(StreamedValue value) {
        QueryResult page = rows.scanRows(Scan.newBuilder()
                .setRange(UploadKeys.createChunkPrefix(value.uploadId()).getPrefixRange())
                .setIsReverse(true)
                .setLimit(1)
                .build());
        if (page.getRowsCount() == 0) {
            return value.sizeBytes() == 0;
        }
        long lastIndex = (value.sizeBytes() - 1) / StreamedValue.CHUNK_BYTES;
        Row chunk = page.getRows(0);
        return chunk.getKey()
                        .equals(UploadKeys.createChunkKey(value.uploadId(), lastIndex)
                                .bytes())
                && lastIndex * StreamedValue.CHUNK_BYTES + chunk.getValue().size() == value.sizeBytes();
    }

    /** Deletes the marker and the size counter, after which the upload takes no chunk and does not expire. */
    void deleteMarker(TransactionId uploadId) {
        addMutation(Mutations.createDelete(UploadKeys.createMarkerKey(uploadId).bytes()));
        addMutation(Mutations.createDelete(UploadKeys.createSizeKey(uploadId).bytes()));
    }

    boolean isRetained(TransactionId uploadId) {
        return ByteString.EMPTY.equals(readRetentionRow(uploadId));
    }

    boolean isReleased(TransactionId uploadId) {
        return RELEASED.equals(readRetentionRow(uploadId));
    }

    private @Nullable ByteString readRetentionRow(TransactionId uploadId) {
        return rows.getValue(UploadKeys.createRetentionKey(uploadId).bytes());
    }

    /** Makes the first count delete the chunks, unless it finds another reference. */
    void markReleased(TransactionId uploadId) {
        if (hasChunks(uploadId)) {
            addMutation(
                    Mutations.createPut(UploadKeys.createRetentionKey(uploadId).bytes(), RELEASED));
        }
    }

    /** Excludes the chunks from sweeps, until a row has their reference as its whole value. */
    void retainChunks(TransactionId uploadId) {
        addMutation(Mutations.createPut(UploadKeys.createRetentionKey(uploadId).bytes(), ByteString.EMPTY));
    }

    void endRetention(TransactionId uploadId) {
        if (readRetentionRow(uploadId) != null) {
            addMutation(Mutations.createDelete(
                    UploadKeys.createRetentionKey(uploadId).bytes()));
        }
    }

    void deleteChunks(TransactionId uploadId) {
        endRetention(uploadId);
        addMutation(Mutations.createDeleteRange(
                UploadKeys.createChunkPrefix(uploadId).getPrefixRange()));
    }
}
