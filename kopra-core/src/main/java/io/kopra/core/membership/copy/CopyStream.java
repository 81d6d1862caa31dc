package io.kopra.core.membership.copy;

import com.google.protobuf.ByteString;
import io.kopra.api.HistoryIds;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.HistoryPoints;
import io.kopra.core.proto.AcceptedEntries;
import io.kopra.core.proto.CopyChunk;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.LogId;
import io.kopra.core.proto.PulledGroup;
import io.kopra.core.proto.RowRange;
import io.kopra.core.proto.Skip;
import io.kopra.core.replica.ReplicaCodec;
import io.kopra.core.replica.ReplicaImage;
import io.kopra.core.transfer.RowChunks;
import io.kopra.core.wire.TransferChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The records that raise a joining member's replicas to this node's, in chunks. All come from one moment, so a large
 * group is copied once however busy it is. One worker at a time reads a stream.
 */
final class CopyStream implements AutoCloseable {
    private final StoreSnapshot snapshot;
    private final List<PulledGroup> groups;
    private final Function<String, ReplicaImage> imageLoader;
    private int groupIndex;
    private boolean needsLargeRead;
    private @Nullable GroupCursor cursor;
    // Of the current group, in a stream of rows only.
    private @Nullable ReplicaImage rowsImage;
    private ByteString rangeStartKey = ByteString.EMPTY;

    /** {@code imageLoader} returns a group's image as of {@code snapshot}, and may block. */
    CopyStream(StoreSnapshot snapshot, List<PulledGroup> groups, Function<String, ReplicaImage> imageLoader) {
        this.snapshot = snapshot;
        this.groups = groups;
        this.imageLoader = imageLoader;
    }

    /** Returns whether the last read has stopped before an entry or a tail that may be larger than a row. */
    boolean needsLargeRead() {
        return needsLargeRead;
    }

    /** Returns the group of a stream of rows in which the last read has ended, or null if it has ended between two. */
    @Nullable
    String findUnfinishedGroupId() {
        return rowsImage == null ? null : groups.get(groupIndex).getGroupId();
    }

    /**
     * Returns the next records, through the one that reaches {@code maxBytes}, or nothing if the first needs a large read.
     *
     * @param isLargeRead the caller has reserved memory for the largest entry or tail
     */
    Optional<CopyChunk.Builder> readChunk(int maxBytes, boolean isLargeRead) {
        List<GroupRecord> records = new ArrayList<>();
        CopyChunk.Builder chunk = CopyChunk.newBuilder();
        needsLargeRead = false;
        for (int byteCount = 0; byteCount < maxBytes && groupIndex < groups.size(); ) {
            PulledGroup group = groups.get(groupIndex);
            if (group.getMinRowsPosition() > 0) {
                byteCount += addRowRange(group, maxBytes - byteCount, records, chunk);
                continue;
            }
            if (cursor == null) {
                cursor = new GroupCursor(group, imageLoader.apply(group.getGroupId()));
            }
            if (!isLargeRead && cursor.isBeforeLargeItem()) {
                needsLargeRead = true;
                break;
            }
            GroupRecord record = cursor.readRecord(maxBytes - byteCount, isLargeRead)
                    .setGroupId(group.getGroupId())
                    .build();
            records.add(record);
            byteCount += record.getSerializedSize();
            if (cursor.isFinished) {
                cursor = null;
                groupIndex++;
            }
        }
        if (records.isEmpty() && needsLargeRead) {
            return Optional.empty();
        }
        ByteString encoded = TransferChunk.encodeFrame(records);
        return Optional.of(chunk.setRecords(encoded)
                .setChecksum(TransferChunk.computeChecksum(encoded))
                .setIsLast(groupIndex == groups.size()));
    }

    /** Adds the next rows of a group whose receiver asks for no log, unless they are missing or behind. Returns their size. */
    private int addRowRange(PulledGroup group, int maxBytes, List<GroupRecord> records, CopyChunk.Builder chunk) {
        ReplicaImage image = rowsImage == null ? imageLoader.apply(group.getGroupId()) : rowsImage;
        GroupHeader header = image.getHeader();
        if (header.getLacksRows() || header.getCommitPosition() < group.getMinRowsPosition()) {
            groupIndex++;
            return 0;
        }
        ByteString startKey = rowsImage == null ? group.getStartKey() : rangeStartKey;
        RowChunks.Rows rows = RowChunks.readRows(image.getRows(snapshot), startKey, maxBytes);
        records.add(RowChunks.createRecord(group.getGroupId(), rows.effects()));
        chunk.addRowRanges(RowRange.newBuilder()
                .setPosition(header.getCommitPosition())
                .setState(header.getState())
                .setStartKey(startKey)
                .setNextKey(rows.nextKey()));
        rangeStartKey = rows.nextKey();
        rowsImage = rangeStartKey.isEmpty() ? null : image;
        groupIndex += rangeStartKey.isEmpty() ? 1 : 0;
        return records.getLast().getSerializedSize() + header.getState().getSerializedSize();
    }

    @Override
    public void close() {
        snapshot.close();
    }

    /** Emits the promise and any skip, the committed entries, the rows, and then the tail. A receiver on another side of a fork gets only a mark. */
    private final class GroupCursor {
        private final PulledGroup receiver;
        private final ReplicaImage image;
        private final GroupHeader header;
        private final boolean isSkipping;
        private final boolean isAtBasePosition;
        private long commitPosition;
        private @Nullable ByteString nextRowKey;
        private boolean isStarted;
        private boolean isFinished;

        GroupCursor(PulledGroup receiver, ReplicaImage image) {
            this.receiver = receiver;
            this.image = image;
            header = image.getHeader();
            isSkipping = receiver.getCommitPosition() < header.getStablePosition();
            commitPosition = Math.max(receiver.getCommitPosition(), header.getStablePosition());
            isAtBasePosition = receiver.hasBasePosition() && receiver.getBasePosition() == header.getCommitPosition();
            boolean hasUsableRows = !header.getLacksRows()
                    && (header.getCommitPosition() >= commitPosition || receiver.hasLostState() || isAtBasePosition);
            if (receiver.getRequestsRows() && hasUsableRows && (isSkipping || !receiver.getHasRows())) {
                nextRowKey = ByteString.EMPTY;
            }
        }

        boolean isBeforeLargeItem() {
            if (commitPosition < header.getCommitPosition()) {
                return image.mayBeLarge(commitPosition + 1, commitPosition + 1);
            }
            return nextRowKey == null && image.mayBeLarge(commitPosition + 1, header.getLastPosition());
        }

        GroupRecord.Builder readRecord(int maxBytes, boolean isLargeRead) {
            GroupRecord.Builder record = GroupRecord.newBuilder();
            if (!isStarted) {
                isStarted = true;
                record.setPromisedBallot(ReplicaCodec.getPromisedBallot(header));
                if (isReceiverOnOtherSide()) {
                    // The repair of the mark exchanges entries, which ends the fork.
                    isFinished = true;
                    return record.setMark(Ballots.createMark(header.getAcceptedBallot(), header.getLastPosition()));
                }
                if (isSkipping) {
                    record.setDropsRows(receiver.getHasRows() && receiver.getCommitPosition() > 0)
                            .setSkip(Skip.newBuilder()
                                    .setPosition(commitPosition)
                                    .setState(header.getState()));
                }
            }
            if (commitPosition < header.getCommitPosition()) {
                addCommittedEntries(record, maxBytes, isLargeRead);
                return record;
            }
            if (nextRowKey != null && !addRows(record, nextRowKey, maxBytes)) {
                return record;
            }
            nextRowKey = null;
            if (record.getSnapshotEffectsCount() > 0 && isBeforeLargeItem()) {
                return record;
            }
            isFinished = true;
            return addTail(record);
        }

        /** Returns whether this log has another history id than the receiver's at that one's commit position. */
        private boolean isReceiverOnOtherSide() {
            if (receiver.getHistoryId() == HistoryIds.NONE
                    || isSkipping
                    || commitPosition > header.getCommitPosition()) {
                return false;
            }
            long historyId = commitPosition == header.getCommitPosition()
                    ? HistoryPoints.createPoint(header).getHistoryId()
                    : image.readEntry(snapshot, commitPosition + 1).getPreviousHistoryId();
            return HistoryChain.areDifferent(historyId, receiver.getHistoryId());
        }

        private void addCommittedEntries(GroupRecord.Builder record, int maxBytes, boolean isLargeRead) {
            for (int byteCount = 0;
                    byteCount < maxBytes
                            && commitPosition < header.getCommitPosition()
                            && (isLargeRead || !isBeforeLargeItem()); ) {
                Entry entry = image.readEntry(snapshot, ++commitPosition);
                record.addLearnedEntries(entry);
                byteCount += entry.getSerializedSize();
            }
        }

        /** Returns whether these were the last rows. */
        private boolean addRows(GroupRecord.Builder record, ByteString startKey, int maxBytes) {
            RowChunks.Rows rows = RowChunks.readRows(image.getRows(snapshot), startKey, maxBytes);
            record.addSnapshotEffects(rows.effects());
            nextRowKey = rows.nextKey();
            if (nextRowKey.isEmpty() && !isAtBasePosition) {
                record.setInstalledState(
                        header.getCommitPosition() < commitPosition
                                ? HistoryPoints.createRecoveredState(
                                        header.getCommitPosition(),
                                        header.getState(),
                                        commitPosition,
                                        receiver.getLostState())
                                : header.getState());
            }
            return nextRowKey.isEmpty();
        }

        private GroupRecord.Builder addTail(GroupRecord.Builder record) {
            LogId receiverEnd = Ballots.createMark(
                    receiver.getLogEnd().getBallot(),
                    Math.max(receiver.getLogEnd().getPosition(), commitPosition));
            if (CopyPage.isLogHigher(header, receiverEnd)) {
                AcceptedEntries.Builder tail = record.getCopiedTailBuilder()
                        .setBallot(header.getAcceptedBallot())
                        .setFirstPosition(commitPosition + 1);
                for (long position = commitPosition + 1; position <= header.getLastPosition(); position++) {
                    tail.addEntries(image.readEntry(snapshot, position));
                }
            }
            return record;
        }
    }
}
