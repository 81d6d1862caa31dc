package io.kopra.core.transaction;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.kopra.api.EncodedFields;
import io.kopra.api.Jobs;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.RowReader;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.GroupExistence;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupCut;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.proto.OutboxMessage;
import io.kopra.core.proto.StoredDeadLetter;
import io.kopra.core.proto.TransactionRecord;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a group at its cut, in chunks. A page token is the stored key at which the chunk starts. */
public final class GroupExport {
    /** Bounds the work of a query on a range in which most rows are newer than the cut. */
    private static final int MAX_SLICES_PER_CHUNK = 16;

    /** These leave room for one more row within the limits of the commit that restores the chunk. */
    private static final int MAX_CHUNK_BYTES = Limits.MAX_PAGE_BYTES;

    private static final int MAX_CHUNK_ROWS = Limits.MAX_MUTATIONS / 4;

    /** A small chunk has the first size, and on average the second more. journal/backup-repository.md has the trade-off. */
    private static final int MIN_SMALL_CHUNK_BYTES = 16 << 10;

    private static final int BYTES_PER_BOUNDARY = 64 << 10;

    /** A page ends with the first row that exceeds its limit, and one message may fill a transaction. */
    private static final int MAX_MESSAGE_SLICE_BYTES = Limits.MAX_PAGE_BYTES + Limits.MAX_TRANSACTION_BYTES;

    /** In its row, in the encoded chunk, and compressed. */
    private static final int MESSAGE_COPY_COUNT = 3;

    /** Bounds the quoted rows that one chunk reads. Each query scans the rows of its records again. */
    private static final int MAX_CHUNK_QUOTED_BYTES = 32 << 20;

    private static final String OMITTED_ERROR_TEXT = "A backup omits the error's text, which may quote deleted data";

    private final QuoteChecker quoteChecker = new QuoteChecker(this::readQuotedValue);
    private final GroupState state;
    private final GroupChunk head;
    private final CutRows rows;
    private final List<RowSpace> spaces;

    // The cursor: the rest of a slice, then the rows from sliceEnd on, in the space at spaceIndex and the later ones.
    private final ArrayDeque<Row> slice = new ArrayDeque<>();
    private ByteString sliceEnd = ByteString.EMPTY;
    private int spaceIndex;

    private GroupChunk.Builder chunk = GroupChunk.newBuilder();
    private long byteCount;
    private int receiverCount;

    /** The size of the quoted rows that the chunk has read. */
    private long quotedBytes;

    /** A query has no reservation for decoded messages, which can take 25 times their encoded size. */
    private boolean keepsMessagesEncoded;

    /** A group with no entry in {@code cutEpoch} is still at its cut. Epoch 0 reads the current rows. */
    public GroupExport(long cutEpoch, GroupState currentState, RowReader currentRows) {
        GroupChunk.Builder fields = GroupChunk.newBuilder();
        GroupCut cut = currentState.getCut();
        if (cutEpoch != 0 && cutEpoch == cut.getEpoch()) {
            fields.setCutPosition(cut.getPosition());
        } else {
            cut = GroupCut.newBuilder()
                    .setState(currentState.toBuilder().clearCut())
                    .build();
        }
        state = cut.getState();
        rows = new CutRows(cut, currentRows);
        boolean isCreatedAfterCut = fields.hasCutPosition() && fields.getCutPosition() == 0;
        head = fields.setStoredState(state.toByteString())
                .setIsDeleted(state.getIsDeleted())
                .setHasStagedRows(hasStagedRows(state))
                .setIsUnwritten(GroupExistence.isUnwritten(state))
                .setHistoryId(state.getHistoryId())
                .setLacksStagedMessages(StagedMessages.isEnqueuing(state))
                .setHomeSite(state.getPlacement().getHomeSite())
                .setFullSites(state.getPlacement().getFullSites())
                .setHasOutboxMessages(state.getOutboxMessageCount() > 0)
                .setUsesQueues(state.getUsesQueues()
                        || state.getOutboxMessageCount() + state.getDeadLetterCount() > 0
                        || (!isCreatedAfterCut && hasMarks(rows)))
                .build();
        spaces = isCreatedAfterCut ? List.of() : listExportedSpaces(state);
    }

    /** Returns whether a group with {@code state} has an unfinished restore. */
    public static boolean hasStagedRows(GroupState state) {
        return state.getStagingStartPosition() != 0 || state.hasMessageStaging();
    }

    /** Release 0.1.0 did not set {@code uses_queues}. */
    private static boolean hasMarks(CutRows rows) {
        KeyRange range = RowSpace.HIGH_WATER_MARKS.encodeRange(KeyRanges.ALL_KEYS);
        for (ByteString startKey = range.getStart(); !startKey.equals(range.getEnd()); ) {
            CutRows.Slice marks = rows.readSlice(KeyRanges.createRange(startKey, range.getEnd()));
            if (!marks.rows().isEmpty()) {
                return true;
            }
            startKey = marks.endKey();
        }
        return false;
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
        List<RowSpace> spaces = Lists.newArrayList(
                RowSpace.HIGH_WATER_MARKS,
                RowSpace.OUTBOX_MESSAGES,
                RowSpace.DEAD_LETTERS,
                RowSpace.TRANSACTION_IDS,
                RowSpace.getRestoredIdSpace(state),
                RowSpace.SENT_MESSAGE_MARKERS);
        if (state.hasTimers()) {
            spaces.add(TimerRows.getLiveRows(state).timerSpace());
        }
        spaces.add(RowSpace.getUserSpace(state));
        return spaces;
    }

    /** Answers an {@code export_group} query with an encoded {@link GroupChunk}. */
    static ByteString exportChunk(ExportGroup query, GroupState currentState, RowReader currentRows) {
        GroupExport export = new GroupExport(query.getCutEpoch(), currentState, currentRows);
        export.keepsMessagesEncoded = true;
        return query.getOmitsContents()
                ? export.head.toBuilder()
                        .setErasedResult(ResultEraser.findErasedResult(
                                query.getErasedTransactionId(), currentState, currentRows))
                        .build()
                        .toByteString()
                : export.readChunk(query.getPageToken(), _ -> false, _ -> {})
                        .mergeFrom(export.head)
                        .build()
                        .toByteString();
    }

    /** Returns a chunk with only the fields that describe the whole group. */
    public GroupChunk getHead() {
        return head;
    }

    /**
     * Returns a chunk without the head. A hash of the keys chooses its end, so a change leaves most other chunks as they were.
     *
     * @param requireBytes gets the total heap size of the chunk's messages before each is read or decoded. If it throws, the
     *     export retains no row, and the call may be repeated
     */
    public GroupChunk readSmallChunk(ByteString pageToken, LongConsumer requireBytes) {
        try {
            return readChunk(pageToken, row -> byteCount >= MIN_SMALL_CHUNK_BYTES && isBoundary(row), requireBytes)
                    .build();
        } catch (RuntimeException exception) {
            slice.clear();
            throw exception;
        } finally {
            chunk = GroupChunk.newBuilder();
        }
    }

    private static boolean isBoundary(Row row) {
        long hash = Hashing.farmHashFingerprint64()
                .hashBytes(row.getKey().toByteArray())
                .asLong();
        return Math.floorMod(hash, BYTES_PER_BOUNDARY)
                < row.getKey().size() + row.getValue().size();
    }

    /**
     * Returns whether the chunk between two tokens consists of just the current rows of some ranges, all of which pass
     * {@code test}. {@code nextPageToken} may be from an export of other rows.
     */
    public boolean testSourceRanges(ByteString pageToken, ByteString nextPageToken, Predicate<KeyRange> test) {
        int firstIndex = findSpace(pageToken);
        int lastIndex = nextPageToken.isEmpty() ? spaces.size() - 1 : findSpace(nextPageToken);
        for (int index = firstIndex; index <= lastIndex; index++) {
            KeyRange.Builder range = spaces.get(index).encodeRange(KeyRanges.ALL_KEYS).toBuilder();
            if (spaces.get(index).containsKey(pageToken)) {
                range.setStart(pageToken);
            }
            if (spaces.get(index).containsKey(nextPageToken)) {
                range.setEnd(nextPageToken);
            }
            // An exported message also depends on the rows of its deliveries, and a record on the rows that it quotes.
            // An earlier release exported the error texts of dead letters.
            if (spaces.get(index) == RowSpace.OUTBOX_MESSAGES
                    || hasMessages(spaces.get(index))
                    || mayHaveQuotes(spaces.get(index))
                    || rows.hasBeforeImages(range.build())
                    || !test.test(range.build())) {
                return false;
            }
        }
        return firstIndex <= lastIndex;
    }

    private int findSpace(ByteString pageToken) {
        return pageToken.isEmpty() ? 0 : Iterables.indexOf(spaces, space -> space.containsKey(pageToken));
    }

    private GroupChunk.Builder readChunk(
            ByteString pageToken, Predicate<Row> startsNextChunk, LongConsumer requireBytes) {
        seekToken(pageToken);
        chunk = GroupChunk.newBuilder();
        byteCount = 0;
        receiverCount = 0;
        quotedBytes = 0;
        long messageHeapBytes = 0;
        for (int sliceCount = 0; spaceIndex < spaces.size(); ) {
            RowSpace space = spaces.get(spaceIndex);
            for (; !slice.isEmpty(); addRow(space, slice.remove())) {
                if (isFull() || startsNextChunk.test(slice.element())) {
                    return chunk.setNextPageToken(slice.element().getKey());
                }
                if (!keepsMessagesEncoded && (space == RowSpace.OUTBOX_MESSAGES || space == RowSpace.DEAD_LETTERS)) {
                    messageHeapBytes +=
                            estimateMessageHeapBytes(space, slice.element().getValue());
                    requireBytes.accept(messageHeapBytes);
                }
            }
            KeyRange range = space.encodeRange(KeyRanges.ALL_KEYS);
            ByteString startKey = sliceEnd.isEmpty() ? range.getStart() : sliceEnd;
            if (startKey.equals(range.getEnd())) {
                spaceIndex++;
                sliceEnd = ByteString.EMPTY;
            } else if (sliceCount++ == MAX_SLICES_PER_CHUNK) {
                return chunk.setNextPageToken(startKey);
            } else {
                boolean hasMessages = hasMessages(space);
                if (hasMessages) {
                    requireBytes.accept(messageHeapBytes + MAX_MESSAGE_SLICE_BYTES);
                }
                CutRows.Slice next = rows.readSlice(KeyRanges.createRange(startKey, range.getEnd()));
                slice.addAll(next.rows());
                sliceEnd = next.endKey();
                if (hasMessages) {
                    requireBytes.accept(messageHeapBytes
                            + slice.stream().mapToLong(Row::getSerializedSize).sum());
                }
            }
        }
        return chunk;
    }

    private boolean hasMessages(RowSpace space) {
        return (space == RowSpace.OUTBOX_MESSAGES && state.getOutboxMessageCount() > 0)
                || (space == RowSpace.DEAD_LETTERS && state.getDeadLetterCount() > 0);
    }

    private static long estimateMessageHeapBytes(RowSpace space, ByteString value) {
        long fieldCount = EncodedFields.countFields(
                value,
                space == RowSpace.DEAD_LETTERS ? StoredDeadLetter.getDescriptor() : OutboxMessage.getDescriptor());
        return (long) MESSAGE_COPY_COUNT * value.size() + EncodedFields.HEAP_BYTES_PER_FIELD * fieldCount;
    }

    /** Keeps the rest of the slice if the token is within it. */
    private void seekToken(ByteString pageToken) {
        while (!slice.isEmpty() && !slice.element().getKey().equals(pageToken)) {
            slice.remove();
        }
        if (slice.isEmpty()) {
            sliceEnd = pageToken;
            spaceIndex = findSpace(pageToken);
        }
        if (spaceIndex < 0) {
            throw new KopraException(
                    ErrorCode.STALE_POSITION, "page_token is not from an export of the group's current rows");
        }
    }

    private boolean isFull() {
        return byteCount >= MAX_CHUNK_BYTES
                || chunk.getRowsCount() + chunk.getTransactionRowsCount() + chunk.getTimerRowsCount() >= MAX_CHUNK_ROWS
                || receiverCount >= Limits.MAX_MESSAGES
                || quotedBytes >= MAX_CHUNK_QUOTED_BYTES;
    }

    private void addRow(RowSpace space, Row row) {
        byteCount += row.getKey().size() + row.getValue().size();
        switch (space) {
            case USER, USER_ALTERNATE -> chunk.addRows(RowSpace.decodeRow(row));
            case HIGH_WATER_MARKS ->
                chunk.addMarks(MarkRows.decodeMark(RowSpace.decodeKey(row.getKey()), row.getValue()));
            case OUTBOX_MESSAGES -> {
                MessageSequence sequence = OutboxKeys.decodeSequence(row.getKey());
                EncodedExport message = EncodedExport.convertOutboxMessage(
                        row,
                        groupId -> rows.containsKey(
                                RowSpace.OUTBOX_DELIVERIES.encodeKey(OutboxKeys.encodeDeliveryKey(groupId, sequence))));
                addMessage(message);
                Row timerRow = FiredTimers.createTimerRow(message, state, rows);
                if (timerRow != null) {
                    byteCount += timerRow.getSerializedSize();
                    chunk.addFiredTimerRows(timerRow);
                }
            }
            case DEAD_LETTERS -> addMessage(EncodedExport.convertDeadLetter(row).omitErrorText());
            case TIMERS, TIMERS_ALTERNATE -> chunk.addTimerRows(RowSpace.decodeRow(row));
            default -> chunk.addTransactionRows(mayHaveQuotes(space) ? eraseDeletedQuotes(row) : row);
        }
    }

    private boolean mayHaveQuotes(RowSpace space) {
        return state.getHasRowQuotes()
                && (space == RowSpace.TRANSACTION_IDS || space == RowSpace.getRestoredIdSpace(state));
    }

    /** The record keeps its position, error code and refusal code, so its id never executes again. */
    private Row eraseDeletedQuotes(Row recordRow) {
        TransactionRecord record = StoredMessages.parseMessage(TransactionRecord.parser(), recordRow.getValue());
        if (!quoteChecker.quotesDeletedData(record, slice)) {
            return recordRow;
        }
        TransactionRecord.Builder erased =
                ResultEraser.markErased(record, Jobs.classifyResult(record.getResult())).toBuilder();
        if (record.hasError()) {
            erased.getErrorBuilder()
                    .setRefusalCode(record.getError().getRefusalCode())
                    .setMessage(OMITTED_ERROR_TEXT);
        }
        return recordRow.toBuilder().setValue(erased.build().toByteString()).build();
    }

    private @Nullable ByteString readQuotedValue(ByteString key) {
        ByteString value = rows.getValue(RowSpace.getUserSpace(state).encodeKey(key));
        quotedBytes += key.size() + (value == null ? 0 : value.size());
        return value;
    }

    private void addMessage(EncodedExport message) {
        receiverCount += Math.max(1, message.receiverCount());
        chunk.addMessages(keepsMessagesEncoded ? message.createEncodedMessage() : message.decodeMessage());
    }
}
