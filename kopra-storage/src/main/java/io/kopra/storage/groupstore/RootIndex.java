package io.kopra.storage.groupstore;

import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.CacheMissException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the root of a group at a checkpoint, through the cache. A cached entry has the root from some checkpoint on, and
 * may have the root at the checkpoint before, which readers still use while the newer one is being written.
 */
final class RootIndex {
    private static final int FIRST_CHECKPOINT_FIELD = 0;
    private static final int KEY_LENGTH_FIELD = 4;
    private static final int ROOT_LENGTH_FIELD = 6;
    private static final int PREVIOUS_LENGTH_FIELD = 8;
    private static final int HEADER_BYTES = 10;
    private static final short UNKNOWN_LENGTH = -1;

    private static final int ROOTS_PER_PRELOAD_STEP = 16_384;

    /** Above every group key, which starts with a shard. */
    static final byte[] END_KEY = {(byte) 0xFF, (byte) 0xFF, (byte) 0xFF};

    private final BlockCache cache;

    /**
     * By hash of the group, a checkpoint after which its root has not changed. An entry is valid until it is replaced, so
     * a reader may add one only if no later checkpoint has changed the group.
     */
    private final int[] lastChanges;

    /** A part of every cache key. Changing it discards all entries. */
    private volatile long cacheEpoch;

    /** Where {@link #preloadRoots} continues, or null once it has finished. */
    private byte @Nullable [] nextPreloadKey = Keys.EMPTY;

    RootIndex(BlockCache cache, int stripeCount) {
        this.cache = cache;
        this.lastChanges = new int[stripeCount];
    }

    GroupRoot readRoot(GroupKey group, Checkpoint checkpoint, Access access) {
        GroupRoot cached = findCachedRoot(group, checkpoint.number());
        if (cached != null) {
            return cached;
        }
        if (access == Access.CACHE_ONLY) {
            throw CacheMissException.INSTANCE;
        }
        byte[] root = Objects.requireNonNullElse(
                        checkpoint.view().getValue(IndexTable.GROUPS, group.bytes()), ByteString.EMPTY)
                .toByteArray();
        if (access == Access.BLOCKING && !cache.isBusy()) {
            cacheUnchangedRoot(group, checkpoint, root);
        }
        return GroupRoot.decodeRoot(root);
    }

    /**
     * Caches the next roots of a scan over all groups, and returns whether more follow. A root costs that scan a
     * twentieth of a look-up, and after a start nearly every request is the first for its group. One thread calls this.
     */
    boolean preloadRoots(Checkpoint checkpoint) {
        byte[] startKey = nextPreloadKey;
        nextPreloadKey = null;
        if (startKey == null) {
            return false;
        }
        int[] rootCount = {0};
        checkpoint.view().scanRange(IndexTable.GROUPS, new KeyRange(startKey, END_KEY), false, (key, root) -> {
            if (rootCount[0]++ == ROOTS_PER_PRELOAD_STEP) {
                nextPreloadKey = key.toByteArray();
                return false;
            }
            GroupKey group = new GroupKey(key.toByteArray());
            if (!cache.mayContain(createCacheKey(group))) {
                cacheUnchangedRoot(group, checkpoint, root.toByteArray());
            }
            return cache.hasSpareResidentRoom();
        });
        return nextPreloadKey != null;
    }

    private synchronized void cacheUnchangedRoot(GroupKey group, Checkpoint checkpoint, byte[] root) {
        int lastChange = lastChanges[getStripe(group)];
        if (lastChange <= checkpoint.number()) {
            cacheRoot(group, lastChange, root, null);
        }
    }

    /** Starts the first cache miss of {@link #readRoot}. */
    void prefetchBucket(GroupKey group) {
        cache.prefetchBucket(createCacheKey(group));
    }

    /** Overlaps the cache misses of reading the roots of {@code groups}. */
    void prefetchRoots(List<GroupKey> groups) {
        long[] keys = new long[groups.size()];
        for (int index = 0; index < keys.length; index++) {
            keys[index] = createCacheKey(groups.get(index));
        }
        cache.prefetchEntries(keys, keys.length);
    }

    /** Follows {@link #prefetchRoots}, and does the same for the deltas and the top pages of the latest roots. */
    void prefetchPages(List<GroupKey> groups) {
        long[] addresses = new long[groups.size() * (GroupRoot.MAX_DELTA_COUNT + 1)];
        int addressCount = 0;
        for (GroupKey group : groups) {
            try (PinnedBytes entry = cache.findEntry(createCacheKey(group), false)) {
                if (entry != null) {
                    ByteBuffer buffer = entry.buffer();
                    int offset = entry.offset() + HEADER_BYTES + buffer.getShort(entry.offset() + KEY_LENGTH_FIELD);
                    addressCount = GroupRoot.decodeAddresses(
                            buffer,
                            offset,
                            buffer.getShort(entry.offset() + ROOT_LENGTH_FIELD),
                            addresses,
                            addressCount);
                }
            }
        }
        cache.prefetchEntries(addresses, addressCount);
    }

    /** Must be called for every root that checkpoint {@code checkpointNumber} changes, before that is published. */
    synchronized void recordChange(GroupKey group, int checkpointNumber, byte[] root, byte[] previousRoot) {
        lastChanges[getStripe(group)] = checkpointNumber;
        cacheRoot(group, checkpointNumber, root, previousRoot);
    }

    /** Forgets the changes of a checkpoint that will not be published. */
    synchronized void discardChanges() {
        long previousEpoch = cacheEpoch;
        cacheEpoch = previousEpoch + 1;
    }

    private @Nullable GroupRoot findCachedRoot(GroupKey group, int checkpointNumber) {
        try (PinnedBytes entry = cache.findEntry(createCacheKey(group), true)) {
            if (entry == null) {
                return null;
            }
            ByteBuffer buffer = entry.buffer();
            int start = entry.offset();
            int keyBytes = buffer.getShort(start + KEY_LENGTH_FIELD);
            if (Keys.compareKeys(buffer, start + HEADER_BYTES, keyBytes, group.bytes()) != 0) {
                return null;
            }
            int firstCheckpoint = buffer.getInt(start + FIRST_CHECKPOINT_FIELD);
            int rootOffset = start + HEADER_BYTES + keyBytes;
            int rootBytes = buffer.getShort(start + ROOT_LENGTH_FIELD);
            if (checkpointNumber >= firstCheckpoint) {
                return GroupRoot.decodeRoot(buffer, rootOffset, rootBytes);
            }
            int previousBytes = buffer.getShort(start + PREVIOUS_LENGTH_FIELD);
            return checkpointNumber == firstCheckpoint - 1 && previousBytes != UNKNOWN_LENGTH
                    ? GroupRoot.decodeRoot(buffer, rootOffset + rootBytes, previousBytes)
                    : null;
        }
    }

    private void cacheRoot(GroupKey group, int firstCheckpoint, byte[] root, byte @Nullable [] previousRoot) {
        byte[] previous = Objects.requireNonNullElse(previousRoot, Keys.EMPTY);
        byte[] entry = new byte[HEADER_BYTES + group.bytes().length + root.length + previous.length];
        ByteBuffer.wrap(entry)
                .putInt(firstCheckpoint)
                .putShort(Shorts.checkedCast(group.bytes().length))
                .putShort(Shorts.checkedCast(root.length))
                .putShort(previousRoot == null ? UNKNOWN_LENGTH : Shorts.checkedCast(previous.length))
                .put(group.bytes())
                .put(root)
                .put(previous);
        cache.putEntry(createCacheKey(group), entry, entry.length);
    }

    /** The keys of pages are their addresses, which are positive. A negative key also makes an entry resident. */
    private long createCacheKey(GroupKey group) {
        return (group.hash() + cacheEpoch) | Long.MIN_VALUE;
    }

    private int getStripe(GroupKey group) {
        return Math.floorMod(group.hash(), lastChanges.length);
    }
}
