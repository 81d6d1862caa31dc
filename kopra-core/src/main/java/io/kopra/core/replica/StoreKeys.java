package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.model.InvariantViolationError;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The layout of the store's keys. docs/storage.md lists it. */
public final class StoreKeys {
    /** Above every row key of a group, because no row space starts with this byte. */
    public static final ByteString GROUP_END = ByteString.copyFrom(new byte[] {(byte) 0xFF});

    public static final ByteString NODE_RECORD = ByteString.copyFromUtf8("n");
    public static final ByteString SHARD_MAP = ByteString.copyFromUtf8("m");
    public static final ByteString SHARD_TERMS = ByteString.copyFromUtf8("t");
    public static final ByteString MAP_FALLBACK = ByteString.copyFromUtf8("f");
    public static final ByteString REBUILT_SITES = ByteString.copyFromUtf8("R");
    public static final ByteString SCRUB_RECORD = ByteString.copyFromUtf8("v");
    public static final ByteString EMPTIED_GROUP_COUNT = ByteString.copyFromUtf8("e");

    /** Before the id of a saved copy: its record. */
    public static final ByteString SAVED_COPIES = ByteString.copyFromUtf8("k");

    /** Before the id of a saved copy and an index: a page of it. */
    public static final ByteString SAVED_PAGES = ByteString.copyFromUtf8("p");

    /** Before a shard's index: the join epoch of this node's last complete copy of the shard. */
    public static final ByteString COPIED_JOIN_EPOCHS = ByteString.copyFromUtf8("j");

    /** Before a shard's index: the shard generation of the copy that this node has made as a learner. */
    public static final ByteString LEARNED_GENERATIONS = ByteString.copyFromUtf8("l");
    /** Before a shard's index: the WAL batch that last deleted the shard's replicas. */
    static final ByteString DROP_SEQUENCES = ByteString.copyFromUtf8("d");

    /** Before the key of each group whose stored header has a tail, or a promise above its accepted ballot. */
    public static final ByteString UNDECIDED_GROUPS = ByteString.copyFromUtf8("u");

    private static final byte WORK_INDEX_TAG = 'w';
    private static final int GROUP_ID_OFFSET = 8;

    private StoreKeys() {}

    /**
     * Returns a group's key in HEADERS and its prefix elsewhere: shard, hash, id length, id. The hash makes the first 6
     * bytes nearly unique, which the store's prefix Bloom filter needs.
     */
    public static ByteString createGroupKey(int shard, String groupId) {
        return UnsafeByteOperations.unsafeWrap(encodeGroupKey(shard, groupId));
    }

    public static byte[] encodeGroupKey(int shard, String groupId) {
        byte[] id = groupId.getBytes(StandardCharsets.UTF_8);
        byte[] key = new byte[GROUP_ID_OFFSET + id.length];
        ByteBuffer.wrap(key)
                .putShort(checkShort(shard))
                .putInt(computeHash(groupId))
                .putShort(checkShort(id.length))
                .put(id);
        return key;
    }

    /** Returns the shard and the hash of a group's key as one number, which sorts as the keys do. */
    public static long computeKeyPrefix(int shard, String groupId) {
        return ((long) shard << Integer.SIZE) | Integer.toUnsignedLong(computeHash(groupId));
    }

    /** Returns {@code value} for a key's field of two bytes. */
    public static short checkShort(int value) {
        if (value < 0 || value > Short.MAX_VALUE) {
            throw new InvariantViolationError("A two-byte field of a key cannot store value=" + value);
        }
        return (short) value;
    }

    /** Returns the hash in a key of HEADERS. */
    public static int parseHash(ByteString groupKey) {
        return groupKey.substring(Short.BYTES).asReadOnlyByteBuffer().getInt();
    }

    public static int computeHash(String groupId) {
        return groupId.hashCode() * 0x9E3779B9;
    }

    public static String parseGroupId(ByteString groupKey) {
        return groupKey.substring(GROUP_ID_OFFSET).toStringUtf8();
    }

    /** Returns the lowest key of {@code shard} in HEADERS, ROWS and ENTRIES. */
    public static ByteString createShardKey(int shard) {
        return wrapKey(ByteBuffer.allocate(2).putShort(checkShort(shard)));
    }

    /** Returns the lowest key of the groups in {@code shard} whose hash, unsigned, is at least {@code hash}. */
    public static ByteString createHashKey(int shard, int hash) {
        return wrapKey(ByteBuffer.allocate(6).putShort(checkShort(shard)).putInt(hash));
    }

    /** Returns the shard of a key in HEADERS, ROWS or ENTRIES. */
    public static int parseShard(ByteString key) {
        return Short.toUnsignedInt(key.asReadOnlyByteBuffer().getShort());
    }

    public static ByteString createShardValueKey(ByteString prefix, int shard) {
        return prefix.concat(createShardKey(shard));
    }

    /** Reads, by shard, the numbers that METADATA holds under {@code prefix}. Blocks. */
    public static Map<Integer, Long> readShardValues(StoreSnapshot snapshot, ByteString prefix) {
        Map<Integer, Long> values = new HashMap<>();
        snapshot.scanRange(Table.METADATA, prefix, prefix.concat(GROUP_END), false, (key, value) -> {
            values.put(parseShard(key.substring(prefix.size())), parseTrailingLong(value));
            return true;
        });
        return values;
    }

    /** Reads up to {@code limit} keys of HEADERS from {@code startKey} up to, and excluding, {@code endKey}. Blocks. */
    public static List<ByteString> readGroupKeys(
            StoreSnapshot snapshot, ByteString startKey, ByteString endKey, int limit) {
        List<ByteString> keys = new ArrayList<>();
        snapshot.scanRange(Table.HEADERS, startKey, endKey, false, (key, _) -> keys.add(key) && keys.size() < limit);
        return keys;
    }

    public static ByteString encodeLong(long value) {
        return wrapKey(ByteBuffer.allocate(8).putLong(value));
    }

    public static ByteString createEntryKey(ByteString groupKey, long position) {
        return groupKey.concat(encodeLong(position));
    }

    /** Returns the key in ROWS of an entry in the shard log, which has the key of a group with an empty id. */
    public static ByteString createShardLogKey(ByteString groupKey, long sequence, long position) {
        ByteBuffer key = ByteBuffer.allocate(groupKey.size() + 2 * Long.BYTES);
        key.put(groupKey.byteAt(0))
                .put(groupKey.byteAt(1))
                .position(GROUP_ID_OFFSET)
                .putLong(sequence);
        groupKey.substring(GROUP_ID_OFFSET).copyTo(key);
        return wrapKey(key.putLong(position));
    }

    public static ByteString createChangeListKey(ChangeListKind kind, int memberId, long sequence) {
        return wrapKey(
                ByteBuffer.allocate(13).put(kind.getTag()).putInt(memberId).putLong(sequence));
    }

    /** Returns the position of an entry key, or the sequence of a change list key. */
    public static long parseTrailingLong(ByteString key) {
        return key.substring(key.size() - 8).asReadOnlyByteBuffer().getLong();
    }

    public static ByteString createWorkKey(WorkKind kind, ByteString groupKey) {
        return wrapKey(ByteBuffer.allocate(2).put(WORK_INDEX_TAG).put(kind.getTag()))
                .concat(groupKey);
    }

    public static String parseWorkGroupId(ByteString workKey) {
        return parseGroupId(parseWorkGroupKey(workKey));
    }

    public static ByteString parseWorkGroupKey(ByteString workKey) {
        return workKey.substring(2);
    }

    /** Returns the lowest key that is higher than {@code key}. */
    public static ByteString createSuccessorKey(ByteString key) {
        return key.concat(ByteString.copyFrom(new byte[1]));
    }

    @SuppressWarnings("ByteBufferBackingArray") // Every caller allocates the buffer and fills it.
    private static ByteString wrapKey(ByteBuffer key) {
        return UnsafeByteOperations.unsafeWrap(key.array());
    }
}
