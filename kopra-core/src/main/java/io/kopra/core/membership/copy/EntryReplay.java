package io.kopra.core.membership.copy;

import com.google.protobuf.ByteString;
import io.kopra.api.HistoryIds;
import io.kopra.core.cluster.ReplyQueue;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.PulledGroup;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaImage;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.TransferChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Raises the rows that one stream has copied at a {@code base_position} to the replica's commit position, with the effects of
 * its retained entries. The replica lacks rows until the last step, so an interrupted replay starts again with a new pull.
 */
final class EntryReplay {
    /** {@code historyId} is that of the copied rows, until the first entry is replayed on them. */
    private record PendingRows(Replica replica, long position, long historyId) {}

    private final NodeRuntime runtime;
    private final BatchWriter batches;
    private final ReplicaLog replicaLog;
    private final ByteBudget budget;
    private final CopyPage page;
    private final Map<String, Long> basePositionsByGroupId = new HashMap<>();
    private final ArrayDeque<PendingRows> pendingRows = new ArrayDeque<>();

    EntryReplay(
            NodeRuntime runtime,
            BatchWriter batches,
            ReplicaLog replicaLog,
            ByteBudget budget,
            CopyPage page,
            List<PulledGroup> groups) {
        this.runtime = runtime;
        this.batches = batches;
        this.replicaLog = replicaLog;
        this.budget = budget;
        this.page = page;
        groups.stream()
                .filter(PulledGroup::hasBasePosition)
                .forEach(group -> basePositionsByGroupId.put(group.getGroupId(), group.getBasePosition()));
    }

    /** Queues the groups that get rows. A source that has left the {@code base_position} may send none. */
    void recordChunk(TransferChunk chunk) {
        for (GroupRecord record : chunk.records()) {
            Long basePosition =
                    record.getSnapshotEffectsCount() > 0 ? basePositionsByGroupId.remove(record.getGroupId()) : null;
            if (basePosition != null) {
                pendingRows.add(new PendingRows(
                        page.getReplica(record.getGroupId()),
                        basePosition,
                        page.getPulledHistoryId(record.getGroupId())));
            }
        }
    }

    boolean isFinished() {
        return pendingRows.isEmpty();
    }

    /** Replays about one chunk of effects, and runs {@code onReplayed}. The whole stream must have been applied. */
    void replayNextEntries(Runnable onReplayed) {
        PendingRows rows = pendingRows.remove();
        budget.reserveBytes(ShardCopier.MAX_CHUNK_BYTES + ReplyQueue.LARGE_ITEM_BYTES, reservation -> {
            if (!canReplay(rows)) {
                reservation.releaseBytes();
                onReplayed.run();
                return;
            }
            ReplicaImage image = new ReplicaImage(rows.replica());
            runtime.queryStore(snapshot -> readEntries(image, snapshot, rows.position() + 1), entries -> {
                if (canReplay(rows)) {
                    applyEntries(rows, entries);
                }
                reservation.releaseBytes();
                onReplayed.run();
            });
        });
    }

    /** A source that has caught up since its listing has installed the rows. */
    private boolean canReplay(PendingRows rows) {
        return !page.isReleased() && !rows.replica().hasRows() && rows.replica().getStablePosition() <= rows.position();
    }

    /** Blocks. */
    private static List<Entry> readEntries(ReplicaImage image, StoreSnapshot snapshot, long firstPosition) {
        List<Entry> entries = new ArrayList<>();
        int byteCount = 0;
        for (long position = firstPosition;
                position <= image.getHeader().getCommitPosition() && byteCount < ShardCopier.MAX_CHUNK_BYTES;
                position++) {
            Entry entry = image.readEntry(snapshot, position);
            entries.add(entry);
            byteCount += entry.getSerializedSize();
        }
        return entries;
    }

    private void applyEntries(PendingRows rows, List<Entry> entries) {
        Replica replica = rows.replica();
        if (replica.checksForks()
                && HistoryChain.areDifferent(
                        rows.historyId(), entries.getFirst().getPreviousHistoryId())) {
            page.ignorePulledSource(replica.getGroupId());
            return;
        }
        List<ByteString> effects = entries.stream().map(Entry::getEffects).toList();
        long position = rows.position() + effects.size();
        GroupRecord.Builder record = GroupRecord.newBuilder();
        effects.stream().filter(encoded -> !encoded.isEmpty()).forEach(record::addSnapshotEffects);
        if (position == replica.getCommitPosition()) {
            record.setInstalledState(replica.getState());
        } else {
            pendingRows.addFirst(new PendingRows(replica, position, HistoryIds.NONE));
        }
        replicaLog.logRecord(replica, record);
        batches.runAfterWrite(
                budget.chargeBytes(effects.stream().mapToLong(ByteString::size).sum())::releaseBytes);
    }
}
