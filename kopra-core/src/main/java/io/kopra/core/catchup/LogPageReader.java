package io.kopra.core.catchup;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.model.Placements;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupLog;
import io.kopra.core.proto.LogCursor;
import io.kopra.core.proto.LogPage;
import io.kopra.core.proto.LogPageQuery;
import io.kopra.core.proto.Placement;
import io.kopra.core.replica.ReplicaCodec;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.replica.StoredEntries;
import io.kopra.core.replica.WorkKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads retained entries and applied positions from the store of the node at {@code site}. The store has only what is
 * durable, and may be behind the replicas on the heap. Each method blocks.
 */
record LogPageReader(StoreSnapshot snapshot, int site) {
    /** Bounds the time that one page takes on the event loop of the receiver, and then of each voter. */
    static final int MAX_PAGE_GROUPS = 128;

    /** Returns the page at the query's cursor, of the shards below {@code endShard}. A log ends before a large entry. */
    LogPage readPage(LogPageQuery query, int endShard, int receiverSite) {
        LogCursor cursor = query.getCursor();
        List<ByteString> groupKeys = listRetainingGroups(cursor.getGroupKey(), endShard);
        LogPage.Builder page = LogPage.newBuilder();
        long freeBytes = query.getMaxBytes();
        Map<String, Long> knownPositions = new HashMap<>();
        for (int index = 0; index < query.getKnownPositions().getGroupIdsCount(); index++) {
            knownPositions.put(
                    query.getKnownPositions().getGroupIds(index),
                    query.getKnownPositions().getPositions(index));
        }
        for (int index = 0; index < groupKeys.size(); index++) {
            ByteString groupKey = groupKeys.get(index);
            boolean isBeyondKnownGroups = !query.getKnownEndKey().isEmpty()
                    && ByteString.unsignedLexicographicalComparator().compare(groupKey, query.getKnownEndKey()) >= 0;
            if (index == MAX_PAGE_GROUPS || freeBytes <= 0 || isBeyondKnownGroups) {
                return page.setNextCursor(LogCursor.newBuilder().setGroupKey(groupKey))
                        .build();
            }
            GroupHeader header = ReplicaCodec.loadHeader(snapshot, groupKey);
            Placement placement = header.getState().getPlacement();
            String groupId = StoreKeys.parseGroupId(groupKey);
            long knownPosition = knownPositions.getOrDefault(groupId, 0L);
            if (!Placements.isRowSite(placement, receiverSite) || knownPosition >= header.getCommitPosition()) {
                continue;
            }
            long position = Longs.max(
                    header.getStablePosition(),
                    knownPosition,
                    groupKey.equals(cursor.getGroupKey()) ? cursor.getPosition() : 0);
            GroupLog.Builder log = GroupLog.newBuilder()
                    .setGroupId(groupId)
                    .setFirstPosition(position + 1)
                    .setPromisedBallot(ReplicaCodec.getPromisedBallot(header))
                    .setRowSites(Placements.getRowSites(placement))
                    .setAppliedPosition(getAppliedPosition(header))
                    .setCommitPosition(header.getCommitPosition());
            StoredEntries entries = StoredEntries.fromHeader(header);
            while (position < header.getCommitPosition() && freeBytes > 0) {
                if (entries.mayHaveLargeEntry(position + 1, position + 1)) {
                    position = header.getCommitPosition();
                    break;
                }
                Entry entry = entries.loadEntry(snapshot, groupKey, ++position);
                if (entry.getSerializedSize() > query.getMaxBytes()) {
                    position = header.getCommitPosition();
                } else {
                    log.addEntries(entry);
                }
                freeBytes -= entry.getSerializedSize();
            }
            page.addLogs(log);
            if (position < header.getCommitPosition()) {
                return page.setNextCursor(
                                LogCursor.newBuilder().setGroupKey(groupKey).setPosition(position))
                        .build();
            }
        }
        return page.build();
    }

    /** Adds to this node's own {@code query} the positions of the groups from its cursor on in which this node retains entries. */
    LogPageQuery.Builder addKnownPositions(LogPageQuery.Builder query, int endShard) {
        List<ByteString> groupKeys = listRetainingGroups(query.getCursor().getGroupKey(), endShard);
        if (groupKeys.size() > MAX_PAGE_GROUPS) {
            query.setKnownEndKey(groupKeys.removeLast());
        }
        for (ByteString groupKey : groupKeys) {
            query.getKnownPositionsBuilder()
                    .addGroupIds(StoreKeys.parseGroupId(groupKey))
                    .addPositions(ReplicaCodec.loadHeader(snapshot, groupKey).getCommitPosition());
        }
        return query;
    }

    /** Returns the position of the group's rows if this site is a full replica there, and otherwise 0. */
    long readAppliedPosition(ByteString groupKey) {
        return getAppliedPosition(ReplicaCodec.loadHeader(snapshot, groupKey));
    }

    private long getAppliedPosition(GroupHeader header) {
        return !header.getLacksRows() && Placements.isRowSite(header.getState().getPlacement(), site)
                ? header.getCommitPosition()
                : 0;
    }

    /** Returns one key more than a page can have, if there are so many. */
    private List<ByteString> listRetainingGroups(ByteString firstGroupKey, int endShard) {
        List<ByteString> groupKeys = new ArrayList<>();
        snapshot.scanRange(
                Table.METADATA,
                StoreKeys.createWorkKey(WorkKind.RETAINED, firstGroupKey),
                StoreKeys.createWorkKey(WorkKind.RETAINED, StoreKeys.createShardKey(endShard)),
                false,
                (workKey, _) ->
                        groupKeys.add(StoreKeys.parseWorkGroupKey(workKey)) && groupKeys.size() <= MAX_PAGE_GROUPS);
        return groupKeys;
    }
}
