package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of the rows that store a group's {@linkplain StreamedValue streamed values}. Applications do not need them. */
public final class UploadKeys {
    static final Key PREFIX = Key.fromBytes(ByteString.fromHex("ff")).appendElements("kopra.streamed");

    private static final Key MARKER_PREFIX = PREFIX.appendElements(0);
    private static final Key CHUNK_PREFIX = PREFIX.appendElements(1);
    private static final Key SIZE_PREFIX = PREFIX.appendElements(2);
    private static final Key RETENTION_PREFIX = PREFIX.appendElements(3);

    public static final KeyRange ALL_KEYS = PREFIX.getPrefixRange();
    public static final KeyRange MARKER_KEYS = MARKER_PREFIX.getPrefixRange();
    public static final KeyRange CHUNK_KEYS = CHUNK_PREFIX.getPrefixRange();

    static final KeyRange RETENTION_KEYS = RETENTION_PREFIX.getPrefixRange();

    private UploadKeys() {}

    /** Returns whether {@code key} is in {@link #ALL_KEYS}. It allocates nothing for a tuple key or a text key. */
    public static boolean isReserved(ByteString key) {
        return !key.isEmpty() && key.byteAt(0) == (byte) 0xFF && key.startsWith(PREFIX.bytes());
    }

    /** Returns the key of an unattached upload's marker row, whose value is the bytes of {@code uploadId}. */
    public static Key createMarkerKey(TransactionId uploadId) {
        return MARKER_PREFIX.appendElements(uploadId.getCreationTimeMillis(), uploadId.bytes());
    }

    /** Returns the range of the marker rows that have expired at {@code wallMillis}. */
    public static KeyRange createExpiredMarkerRange(long wallMillis) {
        return MARKER_PREFIX.getRangeUntil(
                MARKER_PREFIX.appendElements(wallMillis - StreamedValue.UPLOAD_TIMEOUT.toMillis()));
    }

    /** Returns the key that is followed by the index of each chunk. */
    public static Key createChunkPrefix(TransactionId uploadId) {
        return CHUNK_PREFIX.appendElements(uploadId.bytes());
    }

    public static Key createChunkKey(TransactionId uploadId, long index) {
        return createChunkPrefix(uploadId).appendElements(index);
    }

    /** Returns the key of the counter of the bytes that an unattached upload has stored. */
    public static Key createSizeKey(TransactionId uploadId) {
        return SIZE_PREFIX.appendElements(uploadId.bytes());
    }

    /** Returns the key of the empty row that keeps chunks which no row has as its whole value. */
    public static Key createRetentionKey(TransactionId uploadId) {
        return RETENTION_PREFIX.appendElements(uploadId.bytes());
    }

    /** Returns the upload that has {@code reservedKey} as its marker, its size counter or a chunk, or null if none can. */
    public static @Nullable TransactionId findUploadId(ByteString reservedKey) {
        List<Object> elements;
        try {
            elements =
                    Key.fromBytes(reservedKey.substring(PREFIX.bytes().size())).decodeElements();
        } catch (IllegalArgumentException malformedTuple) {
            return null;
        }
        Key key = Key.fromBytes(reservedKey);
        for (Object element : elements) {
            if (element instanceof ByteString bytes && bytes.size() == TransactionId.SIZE_BYTES) {
                TransactionId uploadId = new TransactionId(bytes);
                boolean isUploadKey = elements.get(elements.size() - 1) instanceof Long index
                        ? key.equals(createChunkKey(uploadId, index))
                        : key.equals(createMarkerKey(uploadId)) || key.equals(createSizeKey(uploadId));
                return isUploadKey ? uploadId : null;
            }
        }
        return null;
    }
}
