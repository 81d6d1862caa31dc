package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.GroupState;
import java.util.List;

/**
 * The store's index of the groups that have pending timers: one key in METADATA for each, which is written with its header.
 * The key has a <i>prefix</i>, which is the group's home site and its earliest due time in one number, and then the group's key.
 */
public final class TimerIndex {
    /** The prefix of a replica that has no key. */
    public static final long NO_PREFIX = 0;

    public static final long MAX_DUE_MILLIS = (1L << 48) - 1;

    private static final ByteString TAG = ByteString.copyFromUtf8("a");
    private static final int GROUP_KEY_OFFSET = 1 + Long.BYTES;

    private TimerIndex() {}

    static long computePrefix(GroupState state) {
        long dueMillis = state.getTimers().getNextDueMillis();
        return dueMillis == 0 ? NO_PREFIX : createPrefix(state.getPlacement().getHomeSite(), dueMillis);
    }

    public static long createPrefix(int homeSite, long dueMillis) {
        return homeSite * (MAX_DUE_MILLIS + 1) + dueMillis;
    }

    public static int getHomeSite(long prefix) {
        return (int) (prefix / (MAX_DUE_MILLIS + 1));
    }

    public static long getDueMillis(long prefix) {
        return prefix & MAX_DUE_MILLIS;
    }

    public static ByteString createKey(long prefix, ByteString groupKey) {
        return TAG.concat(StoreKeys.encodeLong(prefix)).concat(groupKey);
    }

    public static long parsePrefix(ByteString key) {
        return StoreKeys.parseTrailingLong(key.substring(0, GROUP_KEY_OFFSET));
    }

    public static ByteString parseGroupKey(ByteString key) {
        return key.substring(GROUP_KEY_OFFSET);
    }

    /** Appends the writes that replace the replica's stored key by its current one. */
    static void updateKey(Replica replica, List<StoreWrite> writes) {
        if (replica.storedTimerPrefix != NO_PREFIX) {
            writes.add(
                    new StoreWrite.Delete(Table.METADATA, createKey(replica.storedTimerPrefix, replica.getGroupKey())));
        }
        if (replica.getTimerPrefix() != NO_PREFIX) {
            writes.add(new StoreWrite.Put(
                    Table.METADATA, createKey(replica.getTimerPrefix(), replica.getGroupKey()), ByteString.EMPTY));
        }
    }
}
