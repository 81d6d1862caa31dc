package io.kopra.core.timer;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.replica.TimerIndex;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one home site in order of due time: a bounded window on the heap, and a cursor into the {@link TimerIndex}.
 * Each home has its own queue, so a backlog at one site delays no timer of another.
 *
 * <p>Every group with a pending timer is on the heap, or has a key at or above {@link #cursorKey} or {@link #retryKey}. A group
 * whose key is not stored yet stays on the heap, where its changed replica is too.
 */
final class DueQueue {
    private record Page(List<DueGroup> groups, ByteString nextKey) {}

    private final NodeRuntime runtime;
    private final ByteString endKey;
    private final int maxIndexedCount;

    /** Shared by all queues. It also has the groups that an attempt has taken from its queue. */
    private final Map<String, DueGroup> groupsById;

    private final TreeSet<DueGroup> scheduledGroups = new TreeSet<>(DueGroup.DUE_ORDER);

    /** Those that are due, and wait for their next attempt. */
    private final LinkedHashSet<DueGroup> waitingGroups = new LinkedHashSet<>();

    private ByteString cursorKey;

    /** The lowest key that was skipped because its group stayed due. The cursor returns to it once it has caught up. */
    private ByteString retryKey;

    private int indexedCount;
    private boolean isReading;

    /** Whether this node fired the last waiting group that it checked. It has then probably taken over the others too. */
    boolean isFiringWaitingGroups;

    DueQueue(NodeRuntime runtime, int homeSite, int maxIndexedCount, Map<String, DueGroup> groupsById) {
        this.runtime = runtime;
        this.maxIndexedCount = maxIndexedCount;
        this.groupsById = groupsById;
        cursorKey = TimerIndex.createKey(TimerIndex.createPrefix(homeSite, 0), ByteString.EMPTY);
        endKey = TimerIndex.createKey(TimerIndex.createPrefix(homeSite, TimerIndex.MAX_DUE_MILLIS), ByteString.EMPTY);
        retryKey = endKey;
    }

    /** Returns whether no group of this home is known to have a timer. */
    boolean isEmpty() {
        return scheduledGroups.isEmpty()
                && waitingGroups.isEmpty()
                && cursorKey.equals(endKey)
                && retryKey.equals(endKey);
    }

    void addGroup(DueGroup group) {
        groupsById.put(group.groupId, group);
        scheduledGroups.add(group);
    }

    void removeGroup(DueGroup group) {
        groupsById.remove(group.groupId);
        if (!waitingGroups.remove(group)) {
            scheduledGroups.remove(group);
        }
        indexedCount -= group.isIndexed ? 1 : 0;
    }

    /** Notes that the index has the key of {@code group}, and evicts it unless it is due by {@code horizonMillis} and fits. */
    void markIndexed(DueGroup group, long horizonMillis) {
        if (group.isIndexed) {
            return;
        }
        group.isIndexed = true;
        indexedCount++;
        if (group.getDueMillis() > horizonMillis || indexedCount > maxIndexedCount) {
            removeGroup(group);
            rewindCursor(group.createIndexKey());
        }
    }

    void rewindCursor(ByteString key) {
        cursorKey = Comparators.min(cursorKey, key, KeyRanges.KEY_ORDER);
    }

    /** Returns the earliest due time of a group that has had no attempt, or {@link TimerIndex#MAX_DUE_MILLIS}. */
    long getNextDueMillis() {
        return scheduledGroups.isEmpty()
                ? TimerIndex.MAX_DUE_MILLIS
                : scheduledGroups.first().getDueMillis();
    }

    /** Returns the due time of the oldest group that is known to wait, or {@link TimerIndex#MAX_DUE_MILLIS}. */
    long findOldestDueMillis() {
        long oldestMillis = Math.min(getNextDueMillis(), parseDueMillis(retryKey));
        for (DueGroup group : waitingGroups) {
            oldestMillis = Math.min(oldestMillis, group.getDueMillis());
        }
        return oldestMillis;
    }

    @Nullable
    DueGroup pollDueGroup(long confirmedMillis) {
        return getNextDueMillis() <= confirmedMillis ? scheduledGroups.pollFirst() : null;
    }

    @Nullable
    DueGroup pollWaitingGroup(long nowNanos) {
        return !waitingGroups.isEmpty() && waitingGroups.getFirst().nextAttemptNanos <= nowNanos
                ? waitingGroups.removeFirst()
                : null;
    }

    boolean hasWaitingGroups() {
        return !waitingGroups.isEmpty();
    }

    /** Keeps a polled group for another attempt. If {@code isStuck}, it gives way to due groups that a full window keeps out. */
    void deferGroup(DueGroup group, boolean isStuck, long confirmedMillis) {
        if (isStuck && group.isIndexed && isFull() && parseDueMillis(cursorKey) <= confirmedMillis) {
            removeGroup(group);
            retryKey = Comparators.min(retryKey, group.createIndexKey(), KeyRanges.KEY_ORDER);
        } else {
            waitingGroups.add(group);
        }
    }

    private boolean isFull() {
        return indexedCount > maxIndexedCount / 2;
    }

    /** Reads the next groups that are due by {@code horizonMillis}, if the first is due by {@code triggerMillis} and they fit. */
    void readPageIfNeeded(long triggerMillis, long horizonMillis, Runnable onRead) {
        if (isReading) {
            return;
        }
        if (parseDueMillis(cursorKey) > triggerMillis) {
            rewindCursor(retryKey);
            retryKey = endKey;
        }
        long cursorMillis = parseDueMillis(cursorKey);
        // After the clocks have stepped back, the window may be full of groups that are due later than the cursor.
        boolean precedesWindow = !scheduledGroups.isEmpty()
                && cursorMillis < getNextDueMillis()
                && waitingGroups.size() <= maxIndexedCount / 2;
        if (cursorMillis > triggerMillis || cursorKey.equals(endKey) || (isFull() && !precedesWindow)) {
            return;
        }
        isReading = true;
        ByteString startKey = cursorKey;
        // A key that is stored during the read rewinds the cursor from here.
        cursorKey = endKey;
        runtime.queryStore(snapshot -> readPage(snapshot, startKey, horizonMillis), page -> {
            isReading = false;
            rewindCursor(page.nextKey());
            for (DueGroup group : page.groups()) {
                if (!groupsById.containsKey(group.groupId)) {
                    group.isIndexed = true;
                    indexedCount++;
                    addGroup(group);
                }
            }
            onRead.run();
        });
    }

    private Page readPage(StoreSnapshot snapshot, ByteString startKey, long horizonMillis) {
        List<DueGroup> groups = new ArrayList<>();
        ByteString[] nextKey = {endKey};
        snapshot.scanRange(Table.METADATA, startKey, endKey, false, (key, _) -> {
            if (groups.size() == maxIndexedCount / 2 || parseDueMillis(key) > horizonMillis) {
                nextKey[0] = key;
                return false;
            }
            ByteString groupKey = TimerIndex.parseGroupKey(key);
            return groups.add(new DueGroup(StoreKeys.parseGroupId(groupKey), groupKey, TimerIndex.parsePrefix(key)));
        });
        return new Page(groups, nextKey[0]);
    }

    private static long parseDueMillis(ByteString key) {
        return TimerIndex.getDueMillis(TimerIndex.parsePrefix(key));
    }
}
