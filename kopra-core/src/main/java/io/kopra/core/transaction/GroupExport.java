package io.kopra.core.transaction;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.RowReader;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.GroupCut;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.proto.OutboxMessage;
import io.kopra.core.proto.StoredDeadLetter;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers an {@code export_group} query with one chunk. A page token is the stored key at which the chunk starts. */
public final class GroupExport {
    /** Bounds the work of a query on a range in which most rows are newer than the cut. */
    private static final int MAX_SLICES_PER_CHUNK = 16;

    private final CutRows rows;
    private final GroupChunk.Builder chunk;
    private long byteCount;
    private int receiverCount;

    private GroupExport(CutRows rows, GroupChunk.Builder chunk) {
        this.rows = rows;
        this.chunk = chunk;
    }

    /**
     * Returns the refusal of {@code read} by a node with {@code shardMap}, if it exports a cut that is not the running
     * one. A leader that lacked the epoch could answer, and then commit an entry that neither is in the cut nor starts it.
     */
    public static @Nullable RequestError checkCutEpoch(ReadRequest read, ShardMap shardMap) {
        long cutEpoch = read.getQueriesCount() == 1
                ? read.getQueries(0).getExportGroup().getCutEpoch()
                : 0;
        if (cutEpoch == 0 || cutEpoch == shardMap.getBackup().getCutEpoch()) {
            return null;
        }
        return Long.compareUnsigned(cutEpoch, shardMap.getVersion()) > 0
                ? KopraException.createError(
                        ErrorCode.UNAVAILABLE, "The node has not learned of backup epoch " + cutEpoch)
                : KopraException.createError(
                        ErrorCode.POSITION_TOO_OLD, "Backup epoch %d was cancelled or has expired".formatted(cutEpoch));
    }

    /** Returns the spaces of an export, in its order. */
    static List<RowSpace> listExportedSpaces(GroupState state) {
        return List.of(
                RowSpace.HIGH_WATER_MARKS,
                RowSpace.OUTBOX_MESSAGES,
                RowSpace.DEAD_LETTERS,
                RowSpace.TRANSACTION_IDS,
                RowSpace.getRestoredIdSpace(state),
                RowSpace.getUserSpace(state));
    }

    /** A group with no entry in the query's epoch is still at its cut. */
    static GroupChunk exportChunk(ExportGroup query, GroupState currentState, RowReader currentRows) {
        GroupChunk.Builder chunk = GroupChunk.newBuilder();
        GroupCut cut = currentState.getCut();
        if (query.getCutEpoch() != 0 && query.getCutEpoch() == cut.getEpoch()) {
            chunk.setCutPosition(cut.getPosition());
        } else {
            cut = GroupCut.newBuilder()
                    .setState(currentState.toBuilder().clearCut())
                    .build();
        }
        GroupState state = cut.getState();
        chunk.setStoredState(state.toByteString())
                .setIsDeleted(state.getIsDeleted())
                .setHomeSite(state.getPlacement().getHomeSite())
                .setFullSites(state.getPlacement().getFullSites())
                .setHasOutboxMessages(state.getOutboxMessageCount() > 0)
                .setUsesQueues(state.getUsesQueues() || state.getOutboxMessageCount() > 0);
        boolean isCreatedAfterCut = chunk.hasCutPosition() && chunk.getCutPosition() == 0;
        if (!query.getOmitsContents() && !isCreatedAfterCut) {
            new GroupExport(new CutRows(cut, currentRows), chunk)
                    .addRows(listExportedSpaces(state), query.getPageToken());
        }
        return chunk.build();
    }

    private void addRows(List<RowSpace> spaces, ByteString pageToken) {
        ByteString startKey = pageToken.isEmpty() ? spaces.getFirst().encodeKey(ByteString.EMPTY) : pageToken;
        int spaceIndex = Iterables.indexOf(spaces, space -> pageToken.isEmpty() || space.containsKey(pageToken));
        if (spaceIndex < 0) {
            throw new KopraException(
                    ErrorCode.STALE_POSITION, "page_token is not from an export of the group's current rows");
        }
        for (int sliceCount = 0; sliceCount < MAX_SLICES_PER_CHUNK && !isFull(); sliceCount++) {
            RowSpace space = spaces.get(spaceIndex);
            ByteString spaceEnd = space.encodeRange(KeyRanges.ALL_KEYS).getEnd();
            CutRows.Slice slice = rows.readSlice(KeyRanges.createRange(startKey, spaceEnd));
            for (Row row : slice.rows()) {
                if (receiverCount >= Limits.MAX_MESSAGES) {
                    chunk.setNextPageToken(row.getKey());
                    return;
                }
                addRow(space, row);
            }
            startKey = slice.endKey();
            if (startKey.equals(spaceEnd)) {
                if (++spaceIndex == spaces.size()) {
                    return;
                }
                startKey = spaces.get(spaceIndex).encodeKey(ByteString.EMPTY);
            }
        }
        chunk.setNextPageToken(startKey);
    }

    /** Leaves room for one more slice within the limits of the commit that restores the chunk. */
    private boolean isFull() {
        return byteCount >= Limits.MAX_PAGE_BYTES / 2
                || chunk.getRowsCount() + chunk.getTransactionRowsCount() >= Limits.MAX_MUTATIONS / 2;
    }

    private void addRow(RowSpace space, Row row) {
        byteCount += row.getKey().size() + row.getValue().size();
        switch (space) {
            case USER, USER_ALTERNATE -> chunk.addRows(RowSpace.decodeRow(row));
            case HIGH_WATER_MARKS ->
                chunk.addMarksBuilder()
                        .setGroupIdBytes(RowSpace.decodeKey(row.getKey()))
                        .setSequence(row.getValue());
            case OUTBOX_MESSAGES -> {
                MessageSequence sequence = OutboxKeys.decodeSequence(row.getKey());
                addMessage(exportOutboxMessage(
                        row,
                        groupId -> rows.containsKey(RowSpace.OUTBOX_DELIVERIES.encodeKey(
                                OutboxKeys.encodeDeliveryKey(groupId, sequence)))));
            }
            case DEAD_LETTERS -> addMessage(exportDeadLetter(row));
            default -> chunk.addTransactionRows(row);
        }
    }

    private void addMessage(ExportedMessage message) {
        receiverCount += Math.max(1, message.getUndelivered().getReceiverGroupIdsCount());
        chunk.addMessages(message);
    }

    /** Converts a stored row of {@link RowSpace#OUTBOX_MESSAGES}, with the receivers that pass {@code isUndelivered}. */
    public static ExportedMessage exportOutboxMessage(Row row, Predicate<String> isUndelivered) {
        OutboxMessage stored = StoredMessages.parseMessage(OutboxMessage.parser(), row.getValue());
        QueueMessage.Builder message = stored.getMessage().toBuilder().clearReceiverGroupIds();
        stored.getMessage().getReceiverGroupIdsList().stream()
                .filter(isUndelivered)
                .forEach(message::addReceiverGroupIds);
        return createMessage(stored.getAuthority())
                .setSequence(RowSpace.decodeKey(row.getKey()))
                .setUndelivered(message)
                .build();
    }

    /** Converts a stored row of {@link RowSpace#DEAD_LETTERS}. */
    public static ExportedMessage exportDeadLetter(Row row) {
        StoredDeadLetter stored = StoredMessages.parseMessage(StoredDeadLetter.parser(), row.getValue());
        return createMessage(stored.getAuthority())
                .setDeadLetter(stored.getDeadLetter())
                .build();
    }

    private static ExportedMessage.Builder createMessage(Authority authority) {
        return ExportedMessage.newBuilder()
                .setGroupPrefix(authority.getGroupPrefix())
                .setIsPrivileged(authority.getIsPrivileged());
    }
}
