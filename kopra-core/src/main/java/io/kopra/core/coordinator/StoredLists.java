package io.kopra.core.coordinator;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.ChangeList;
import io.kopra.core.proto.ListedChange;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.ChangeListKind;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The change lists of one kind in the store, by peer and WAL sequence. */
final class StoredLists {
    /** A page ends after the stored list that brings it to this many changes. */
    private static final int TARGET_PAGE_CHANGES = 8_192;

    /**
     * The stored changes after a cursor, through {@code cursor}.
     *
     * @param remainingCount the changes after the page, without those that were stored before this node's last restart
     */
    record Page(List<ListedChange> changes, long cursor, boolean isLast, long remainingCount) {}

    /** The sequences between which a peer's lists lie, and the changes stored for it since this process started. */
    private static final class Range {
        long trimmedSequence;
        long lastSequence;
        long successorSequence;
        long changeCount;
    }

    private final NodeRuntime runtime;
    private final BatchWriter batches;
    private final ChangeListKind kind;
    /** A peer may have lists up to here from before the restart. */
    private final long recoveredSequence;

    private final Map<Integer, Range> ranges = new HashMap<>();
    private final Map<Integer, Map<String, ListedChange>> unsavedChanges = new TreeMap<>();

    StoredLists(NodeRuntime runtime, BatchWriter batches, ChangeListKind kind, long recoveredSequence) {
        this.runtime = runtime;
        this.batches = batches;
        this.kind = kind;
        this.recoveredSequence = recoveredSequence;
    }

    /** Adds {@code change} to the member's next list, where it replaces a lower change of its group. */
    void addChange(int memberId, ListedChange change) {
        unsavedChanges
                .computeIfAbsent(memberId, _ -> new LinkedHashMap<>())
                .merge(change.getGroupId(), change, RecentAccept::selectHigherChange);
    }

    /** Saves the added changes under {@code sequence}. They can be read once the open batch is in the store. */
    void saveLists(long sequence) {
        unsavedChanges.forEach((memberId, changes) -> {
            Range range = getRange(memberId);
            long changeCount = range.changeCount + changes.size();
            ChangeList list = ChangeList.newBuilder()
                    .addAllChanges(changes.values())
                    .setCumulativeCount(changeCount)
                    .build();
            batches.saveMetadata(createKey(memberId, sequence), list.toByteString());
            batches.runAfterWrite(() -> {
                range.lastSequence = sequence;
                range.changeCount = changeCount;
            });
        });
        unsavedChanges.clear();
    }

    /** Returns the sequence after which the store holds no list for the member. */
    long getLastSequence(int memberId) {
        return getRange(memberId).lastSequence;
    }

    /** Returns the sequence after which the member's lists have no change of a group whose successor it is. */
    long getSuccessorSequence(int memberId) {
        return getRange(memberId).successorSequence;
    }

    void setSuccessorSequence(int memberId, long sequence) {
        getRange(memberId).successorSequence = sequence;
    }

    /** Reads the next page of the member's changes after {@code cursor}. */
    void readPage(int memberId, long cursor, Consumer<Page> onPage) {
        Range range = getRange(memberId);
        long lastSequence = Math.max(cursor, range.lastSequence);
        long changeCount = range.changeCount;
        runtime.queryStore(snapshot -> readPage(snapshot, memberId, cursor, lastSequence, changeCount), onPage);
    }

    private Page readPage(StoreSnapshot snapshot, int memberId, long cursor, long lastSequence, long changeCount) {
        List<ListedChange> changes = new ArrayList<>();
        long[] readSequence = {cursor};
        long[] readCount = {0};
        ByteString start = createKey(memberId, cursor + 1);
        snapshot.scanRange(Table.METADATA, start, createKey(memberId, lastSequence + 1), false, (key, value) -> {
            ChangeList list = StoredMessages.parseMessage(ChangeList.parser(), value);
            changes.addAll(list.getChangesList());
            readSequence[0] = StoreKeys.parseTrailingLong(key);
            readCount[0] = readSequence[0] > recoveredSequence ? list.getCumulativeCount() : 0;
            return changes.size() < TARGET_PAGE_CHANGES;
        });
        return changes.size() < TARGET_PAGE_CHANGES
                ? new Page(changes, lastSequence, true, 0)
                : new Page(changes, readSequence[0], false, changeCount - readCount[0]);
    }

    /** Deletes the lists that the member has durably processed, through {@code cursor}. */
    void trimLists(int memberId, long cursor) {
        Range range = getRange(memberId);
        long sequence = Math.min(cursor, range.lastSequence);
        if (sequence > range.trimmedSequence) {
            batches.addWrite(new StoreWrite.DeleteRange(
                    Table.METADATA, createKey(memberId, range.trimmedSequence + 1), createKey(memberId, sequence + 1)));
            range.trimmedSequence = sequence;
        }
    }

    private ByteString createKey(int memberId, long sequence) {
        return StoreKeys.createChangeListKey(kind, memberId, sequence);
    }

    private Range getRange(int memberId) {
        return ranges.computeIfAbsent(memberId, _ -> {
            Range range = new Range();
            range.lastSequence = recoveredSequence;
            range.successorSequence = recoveredSequence;
            return range;
        });
    }
}
