package io.kopra.storage.groupstore;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Chars;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.Table;
import io.kopra.core.model.InvariantViolationError;

/** The key of a group, with its hash. */
@SuppressWarnings("ArrayRecordComponent") // Group keys are never compared with equals.
record GroupKey(byte[] bytes, long hash) {
    /** A group key is 6 bytes, the length of the group id in 2 bytes, and the id. */
    private static final int ID_OFFSET = 8;

    GroupKey(byte[] bytes) {
        this(bytes, Hashing.farmHashFingerprint64().hashBytes(bytes).asLong());
    }

    /** Returns whether the id is empty: the rows are then a shard's log entries, which are read at most once and deleted together. */
    boolean isShardLog() {
        return bytes.length == ID_OFFSET;
    }

    /** Returns the group key that begins a key of {@link Table#ROWS}, or all of a key that ends before that does. */
    static ByteString extractGroupKey(ByteString storedKey) {
        return hasGroupKey(storedKey) ? storedKey.substring(0, parseKeyBytes(storedKey)) : storedKey;
    }

    /** Returns whether {@code storedKey} begins with a whole group key. */
    static boolean hasGroupKey(ByteString storedKey) {
        return storedKey.size() >= ID_OFFSET && storedKey.size() >= parseKeyBytes(storedKey);
    }

    /** Returns the key of the one group that has all keys from {@code start} to {@code end}. */
    static ByteString extractSharedGroupKey(ByteString start, ByteString end) {
        ByteString groupKey = extractGroupKey(start);
        if (!hasGroupKey(start) || !end.startsWith(groupKey)) {
            throw new InvariantViolationError(
                    "A range of rows is not within one group: start=%s, end=%s".formatted(start, end));
        }
        return groupKey;
    }

    private static int parseKeyBytes(ByteString storedKey) {
        return ID_OFFSET + Chars.fromBytes(storedKey.byteAt(ID_OFFSET - 2), storedKey.byteAt(ID_OFFSET - 1));
    }
}
