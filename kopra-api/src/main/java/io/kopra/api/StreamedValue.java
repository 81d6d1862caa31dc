package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KeyRange;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * A reference to a value of up to 100 MiB, whose chunks are rows of its group under {@link #KEY_PREFIX}. An upload has a
 * marker row until one transaction attaches it to a key. The group deletes an upload whose marker outlives {@link
 * #UPLOAD_TIMEOUT}.
 *
 * @param uploadId unique in the group, and starts with the time at which the upload began
 */
public record StreamedValue(TransactionId uploadId, long sizeBytes) {
    public static final int MAX_SIZE_BYTES = 100 << 20;
    public static final int CHUNK_BYTES = 512 << 10;
    public static final Duration UPLOAD_TIMEOUT = Duration.ofDays(1);

    /** Above every tuple key and text key, none of which starts with 0xFF. */
    public static final Key KEY_PREFIX = Key.fromBytes(ByteString.fromHex("ff")).appendElements("kopra.streamed");

    /** The keys below {@link #KEY_PREFIX}: a scan or watch of this range receives no chunks. */
    public static final KeyRange APPLICATION_KEYS = KeyRanges.createRange(ByteString.EMPTY, KEY_PREFIX.bytes());

    private static final Key MARKER_PREFIX = KEY_PREFIX.appendElements(0);
    private static final Key CHUNK_PREFIX = KEY_PREFIX.appendElements(1);
    private static final Key SIZE_PREFIX = KEY_PREFIX.appendElements(2);

    /** The chunks that the client of release 0.2.0 has in flight. */
    private static final int UNCOUNTED_CHUNKS_IN_FLIGHT = 4;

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

    /**
     * Makes this upload the value of {@code key}, and deletes the previous value. Throws {@code INVALID_REQUEST} if the
     * upload is of another group, has expired, is already attached, or lacks chunks after a restore.
     */
    public void attachValue(Transaction transaction, Key key) {
        Key markerKey = createMarkerKey(uploadId);
        if (transaction.getValue(markerKey) == null) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "Upload " + uploadId + " is of another group, has expired, or is already attached");
        }
        if (!hasAllChunks(transaction)) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "The chunks of upload %s do not have its %d bytes, as after a restore of the group; upload it again"
                            .formatted(uploadId, sizeBytes));
        }
        deleteValue(transaction, key);
        transaction.deleteRow(markerKey);
        transaction.deleteRow(createSizeKey(uploadId));
        transaction.putValue(key, encodeReference());
    }

    private boolean hasAllChunks(Transaction transaction) {
        ByteString storedSize = transaction.getValue(createSizeKey(uploadId));
        if (storedSize != null) {
            return Counters.decodeCounter(storedSize) == sizeBytes;
        }
        // Release 0.2.0 counted no bytes. It sent its last chunks only after all earlier ones had committed.
        long chunkCount = (sizeBytes + CHUNK_BYTES - 1) / CHUNK_BYTES;
        List<Key> lastChunkKeys = LongStream.range(Math.max(0, chunkCount - UNCOUNTED_CHUNKS_IN_FLIGHT), chunkCount)
                .mapToObj(index -> createChunkPrefix(uploadId).appendElements(index))
                .toList();
        return lastChunkKeys.isEmpty()
                || transaction.getValues(lastChunkKeys).stream().allMatch(Objects::nonNull);
    }

    /** Deletes the row at {@code key}, and its chunks if it is a streamed value. {@code deleteRow} would leave them. */
    public static void deleteValue(Transaction transaction, Key key) {
        ByteString value = transaction.getValue(key);
        if (value == null) {
            return;
        }
        // An upload that still has its marker belongs to no row.
        if (isReference(value) && transaction.getValue(createMarkerKey(decodeReference(value).uploadId)) == null) {
            transaction.deleteRange(
                    createChunkPrefix(decodeReference(value).uploadId).getPrefixRange());
        }
        transaction.deleteRow(key);
    }

    /** Returns the key that is followed by the index of each chunk. */
    public static Key createChunkPrefix(TransactionId uploadId) {
        return CHUNK_PREFIX.appendElements(uploadId.bytes());
    }

    /** Returns the key of an unattached upload's marker row, whose value is the bytes of {@code uploadId}. */
    public static Key createMarkerKey(TransactionId uploadId) {
        return MARKER_PREFIX.appendElements(uploadId.getCreationTimeMillis(), uploadId.bytes());
    }

    /** Returns the range of the marker rows that have expired at {@code wallMillis}. */
    public static KeyRange createExpiredMarkerRange(long wallMillis) {
        return MARKER_PREFIX.getRangeUntil(MARKER_PREFIX.appendElements(wallMillis - UPLOAD_TIMEOUT.toMillis()));
    }

    /** Starts a write that is refused once the upload has been attached or deleted. */
    public static ConditionalWriteBuilder requireUnattached(TransactionId uploadId) {
        return new ConditionalWriteBuilder().requireValue(createMarkerKey(uploadId), uploadId.bytes());
    }

    /** Returns the write of one chunk. Its condition keeps a delayed chunk from outliving the deletion of its upload. */
    public static ConditionalWrite createChunkWrite(TransactionId uploadId, int index, ByteString chunk) {
        return requireUnattached(uploadId)
                .putValue(createChunkPrefix(uploadId).appendElements(index), chunk)
                .addLong(createSizeKey(uploadId), chunk.size())
                .build();
    }

    /** Returns the write that deletes an upload, unless it has been attached. */
    public static ConditionalWrite createUploadDeletion(TransactionId uploadId) {
        return requireUnattached(uploadId)
                .deleteRow(createMarkerKey(uploadId))
                .deleteRow(createSizeKey(uploadId))
                .deleteRange(createChunkPrefix(uploadId).getPrefixRange())
                .build();
    }

    /** Returns the key of the counter of the bytes that an unattached upload has stored. */
    private static Key createSizeKey(TransactionId uploadId) {
        return SIZE_PREFIX.appendElements(uploadId.bytes());
    }

    private static boolean isReference(ByteString bytes) {
        return bytes.size() == ENCODED_BYTES && bytes.startsWith(KEY_PREFIX.bytes());
    }
}
