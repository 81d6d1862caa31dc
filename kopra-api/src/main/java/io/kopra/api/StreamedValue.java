package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KeyRange;
import java.time.Duration;

/**
 * A reference to a value of up to 100 MiB, whose chunks are rows of its group under {@link #KEY_PREFIX}. A row refers to
 * the value if its whole value is {@link #encodeReference}. The group deletes the chunks with the last such row, or if no
 * row has referred to them within {@link #UPLOAD_TIMEOUT}.
 *
 * @param uploadId unique in the group, and starts with the time at which the upload began
 */
public record StreamedValue(TransactionId uploadId, long sizeBytes) {
    public static final int MAX_SIZE_BYTES = 100 << 20;
    public static final int CHUNK_BYTES = 512 << 10;
    public static final Duration UPLOAD_TIMEOUT = Duration.ofDays(1);

    /** Of the uploads that one transaction refers to for the first time, or discards. */
    public static final int MAX_UPLOADS_PER_TRANSACTION = 10_000;

    /** Above every tuple key and text key, none of which starts with 0xFF. */
    public static final Key KEY_PREFIX = UploadKeys.PREFIX;

    /** The keys below {@link #KEY_PREFIX}: a scan or watch of this range receives no chunks. */
    public static final KeyRange APPLICATION_KEYS = KeyRanges.createRange(ByteString.EMPTY, KEY_PREFIX.bytes());

    /**
     * Has a row for each value from release 0.5.0 or earlier that no row has as its whole value, and that the group keeps since
     * its reference may be stored in another form. A delete of exactly this range makes the group delete all those values.
     */
    public static final KeyRange RETENTION_KEYS = UploadKeys.RETENTION_KEYS;

    private static final int ENCODED_BYTES = KEY_PREFIX.bytes().size() + TransactionId.SIZE_BYTES + Long.BYTES;

    /** Returns the bytes that an attached key holds. They also pass the reference to a procedure. */
    public ByteString encodeReference() {
        return KEY_PREFIX.bytes().concat(uploadId.bytes()).concat(Counters.encodeCounter(sizeBytes));
    }

    /** The inverse of {@link #encodeReference}. Throws {@code INVALID_REQUEST} for other bytes. */
    public static StreamedValue decodeReference(ByteString bytes) {
        if (!isReference(bytes)) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "The " + bytes.size() + " bytes are not a reference to a streamed value");
        }
        int sizeIndex = ENCODED_BYTES - Long.BYTES;
        return new StreamedValue(
                new TransactionId(bytes.substring(KEY_PREFIX.bytes().size(), sizeIndex)),
                Counters.decodeCounter(bytes.substring(sizeIndex)));
    }

    public static boolean isReference(ByteString bytes) {
        return bytes.size() == ENCODED_BYTES && bytes.startsWith(KEY_PREFIX.bytes());
    }

    /**
     * Puts the reference at {@code key}. Any number of rows may hold it. The commit is refused with {@code INVALID_REQUEST}
     * if the value is of another group, has expired, was deleted with its last reference, or lacks chunks after a restore.
     */
    public void attachValue(Transaction transaction, Key key) {
        transaction.putValue(key, encodeReference());
    }

    /** The same as {@link Transaction#deleteRow}. */
    public static void deleteValue(Transaction transaction, Key key) {
        transaction.deleteRow(key);
    }

    /** Returns the key that is followed by the index of each chunk. */
    public static Key createChunkPrefix(TransactionId uploadId) {
        return UploadKeys.createChunkPrefix(uploadId);
    }

    /** Returns the key of an unattached upload's marker row, whose value is the bytes of {@code uploadId}. */
    public static Key createMarkerKey(TransactionId uploadId) {
        return UploadKeys.createMarkerKey(uploadId);
    }

    /** Starts a write that is refused once the upload has been attached or deleted. */
    public static ConditionalWriteBuilder requireUnattached(TransactionId uploadId) {
        return new ConditionalWriteBuilder().requireValue(createMarkerKey(uploadId), uploadId.bytes());
    }

    /** Returns the write of one chunk. Its condition keeps a delayed chunk from outliving the deletion of its upload. */
    public static ConditionalWrite createChunkWrite(TransactionId uploadId, int index, ByteString chunk) {
        return requireUnattached(uploadId)
                .putValue(UploadKeys.createChunkKey(uploadId, index), chunk)
                .addLong(UploadKeys.createSizeKey(uploadId), chunk.size())
                .build();
    }

    /** Returns the write that deletes an upload, unless it has been attached. */
    public static ConditionalWrite createUploadDeletion(TransactionId uploadId) {
        return requireUnattached(uploadId).deleteRow(createMarkerKey(uploadId)).build();
    }
}
