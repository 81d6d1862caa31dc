package io.kopra.core.catchup;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.replica.WorkKind;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Endless passes over the groups of one kind in the store's work index, a page at a time. */
final class WorkIndexScan {
    private static final int PAGE_GROUPS = 2048;

    private final NodeRuntime runtime;
    private final ByteString firstKey;
    private final ArrayDeque<String> groupIds = new ArrayDeque<>();
    private ByteString nextKey;
    private boolean isReading;
    private boolean isPassRead = true;
    private long nextPassNanos;

    /** False once a pass has found no key, and none has been added since it began. */
    private boolean mayHaveKeys = true;

    WorkIndexScan(NodeRuntime runtime, WorkKind kind) {
        this.runtime = runtime;
        firstKey = StoreKeys.createWorkKey(kind, ByteString.EMPTY);
        nextKey = firstKey;
    }

    void recordAddedKey() {
        mayHaveKeys = true;
    }

    /**
     * Starts the next pass if the last one has ended and the retry time has gone by. Returns whether it did. A pass over
     * an empty index ends at once, since reading it would only step over tombstones.
     */
    boolean tryStartPass() {
        if (isActive() || runtime.getNowNanos() < nextPassNanos) {
            return false;
        }
        nextPassNanos = runtime.getNowNanos() + runtime.intervals().getRetryNanos();
        nextKey = firstKey;
        isPassRead = !mayHaveKeys;
        mayHaveKeys = false;
        return true;
    }

    boolean isActive() {
        return !isPassRead || !groupIds.isEmpty();
    }

    /** Returns the next group of this pass, or null if there is none or its page is still being read. */
    @Nullable
    String pollGroupId() {
        if (!isPassRead && !isReading && groupIds.size() < PAGE_GROUPS) {
            isReading = true;
            ByteString startKey = nextKey;
            runtime.queryStore(snapshot -> readKeys(snapshot, startKey), this::addKeys);
        }
        return groupIds.poll();
    }

    private List<ByteString> readKeys(StoreSnapshot snapshot, ByteString startKey) {
        List<ByteString> keys = new ArrayList<>();
        snapshot.scanRange(Table.METADATA, startKey, firstKey.concat(StoreKeys.GROUP_END), false, (key, _) -> {
            keys.add(key);
            return keys.size() < PAGE_GROUPS;
        });
        return keys;
    }

    private void addKeys(List<ByteString> keys) {
        isReading = false;
        mayHaveKeys |= !keys.isEmpty();
        isPassRead = keys.size() < PAGE_GROUPS;
        keys.forEach(key -> groupIds.add(StoreKeys.parseWorkGroupId(key)));
        if (!isPassRead) {
            nextKey = StoreKeys.createSuccessorKey(keys.getLast());
        }
    }
}
