package io.kopra.core.transaction;

import com.google.common.primitives.UnsignedLongs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.LastRestore;
import io.kopra.core.proto.SentMessageMarker;
import io.kopra.core.proto.TransactionRecord;
import io.kopra.core.proto.UndoPolicy;
import org.jspecify.annotations.Nullable;

/**
 * Transaction ids across a restore (journal/restored-ids.md). The backup's records are staged and switched with its
 * rows, so they name exactly the transactions whose effects those rows contain. The group's own records from before the
 * restore stay in place: a refusal remains valid unless the backup may contain its id, and a commit that the backup
 * lacks has been undone.
 *
 * <p>The receivers have the messages of a named id if it executed after the last restore of the cluster, or if the
 * backup of that restore had them. The next restore deletes the backup's records, so each such id also gets a marker.
 */
final class RestoredTransactions {
    private static final RequestError UNDONE =
            KopraException.createError(ErrorCode.TRANSACTION_UNDONE, "A restore of the group undid the transaction");

    private static final RequestError NOT_IN_BACKUP = KopraException.createError(
            ErrorCode.TRANSACTION_ID_TOO_OLD, "The group was restored from a backup without generated transaction ids");

    private static final RequestError UNKNOWN_REFUSAL =
            KopraException.createError(ErrorCode.INVALID_REQUEST, "The restored record has an undefined error code");

    /** The lowest creation time that the bytes of a named id would have. */
    private static final long NAMED_ID_MILLIS = 0xFFL << 40;

    private RestoredTransactions() {}

    /**
     * Returns what a resend gets from {@code record}, a row of {@link RowSpace#TRANSACTION_IDS} whose id the last restored
     * backup lacks. Returns null if the id may execute again.
     */
    static @Nullable TransactionRecord applyUndoPolicy(TransactionId id, TransactionRecord record, GroupState state) {
        LastRestore restore = state.getLastRestore();
        UndoPolicy policy = record.getUndoPolicy();
        if (isPlaceholder(id, record)) {
            return restore.getClusterRestoreStartPosition() == 0 ? record : null;
        }
        boolean isValidRefusal = record.hasError() && (id.isNamed() || restore.getHasGeneratedIds());
        if (record.getPosition() >= restore.getPosition() || isValidRefusal || policy == UndoPolicy.UNDO_POLICY_KEEP) {
            return record;
        }
        if (!id.isNamed()) {
            return createRefusal(restore.getHasGeneratedIds() ? UNDONE : NOT_IN_BACKUP, record.getPosition());
        }
        // Without markers, only its restored records showed which ids the last restore of the cluster kept.
        boolean mayBeInClusterBackup = restore.getClusterRestoreStartPosition() == 0
                && restore.getPosition() > restore.getClusterRestorePosition();
        boolean hasSurvivingMessages = policy != UndoPolicy.UNDO_POLICY_EXECUTE
                && (record.getPosition() >= restore.getClusterRestorePosition() || mayBeInClusterBackup);
        return hasSurvivingMessages ? createRefusal(UNDONE, record.getPosition()) : null;
    }

    /** Returns the refusal of {@code id}, which no record keeps from executing, if its marker is in effect. */
    static @Nullable TransactionRecord findMarkerRefusal(TransactionId id, EvaluationContext context) {
        if (!id.isNamed() || !context.state().hasLastRestore()) {
            return null;
        }
        long position = findEffectivePosition(readMarker(id, context), context.state());
        return position == 0 ? null : createRefusal(UNDONE, position);
    }

    /** Stages the records of {@code chunk}. Throws {@code INVALID_REQUEST} if one is malformed. */
    static void stageRecords(RestoreChunk chunk, Authority authority, EntryBuilder entry) {
        GroupState backupState = parseInput(GroupState.parser(), chunk.getStoredState(), "stored_state");
        checkFloor(computeBackupFloor(backupState), authority, entry.getContext());
        for (Row row : chunk.getTransactionRowsList()) {
            boolean isMarker = RowSpace.SENT_MESSAGE_MARKERS.containsKey(row.getKey());
            if (!isMarker && !RowSpace.isTransactionKey(row.getKey(), backupState)) {
                throw new KopraException(ErrorCode.INVALID_REQUEST, "transaction_rows has a key of another row space");
            }
            TransactionId id = new TransactionId(RowSpace.decodeKey(row.getKey()));
            if (isMarker) {
                SentMessageMarker marker = parseInput(SentMessageMarker.parser(), row.getValue(), "transaction_rows");
                if (findEffectivePosition(marker, backupState) != 0) {
                    writeMarker(id, entry);
                }
                continue;
            }
            TransactionRecord record = parseInput(TransactionRecord.parser(), row.getValue(), "transaction_rows");
            if (record.getError().getCode() == ErrorCode.UNRECOGNIZED) {
                // Only a client's own chunk has such a code. Refusing it would block the restore of a later backup.
                record = createRefusal(UNKNOWN_REFUSAL, record.getPosition());
            }
            // The copied group's own restored records follow in key order, and overwrite these.
            boolean isRestored = !RowSpace.TRANSACTION_IDS.containsKey(row.getKey());
            if (!isRestored) {
                record = applyUndoPolicy(id, record, backupState);
            }
            // A restored record would hide the commit of a later retry.
            if (record != null && !record.getError().getIsRetryable()) {
                boolean isErased =
                        chunk.getIsDeleted() || ResultEraser.isErasedByDeletion(record, isRestored, backupState);
                stageRecord(
                        id, isErased ? ResultEraser.markErased(record, /* isDeleted= */ true, entry) : record, entry);
            }
        }
    }

    /**
     * Adds the records of {@code chunk}, which is of an unwritten group, to a group at position 0, for which they hold as well. The
     * group's own records win.
     */
    static void addInitialRecords(RestoreChunk chunk, Authority authority, EntryBuilder entry) {
        GroupState backupState = parseInput(GroupState.parser(), chunk.getStoredState(), "stored_state");
        checkFloor(computeBackupFloor(backupState), authority, entry.getContext());
        GroupState.Builder state = entry.getState();
        for (Row row : chunk.getTransactionRowsList()) {
            if (!RowSpace.isTransactionKey(row.getKey(), backupState)) {
                continue;
            }
            TransactionId id = new TransactionId(RowSpace.decodeKey(row.getKey()));
            TransactionRecord record = parseInput(TransactionRecord.parser(), row.getValue(), "transaction_rows");
            if (record.getPosition() != 0 && RowSpace.TRANSACTION_IDS.containsKey(row.getKey())) {
                // The restore that emptied the copied group may have undone it.
                record = applyUndoPolicy(id, record, backupState);
            }
            if (record != null
                    && !record.getError().getIsRetryable()
                    && record.getError().getCode() != ErrorCode.UNRECOGNIZED
                    && TransactionRecords.findRecord(id, entry.getContext()) == null) {
                entry.addMutation(RowSpace.TRANSACTION_IDS.createPut(
                        id.bytes(),
                        record.toBuilder()
                                .clearPosition()
                                .clearHistoryId()
                                .build()
                                .toByteString()));
                if (!id.isNamed()) {
                    state.setHighestTransactionMillis(
                            Math.max(state.getHighestTransactionMillis(), id.getCreationTimeMillis()));
                }
            }
        }
        TransactionRecords.deleteRecordsBefore(computeBackupFloor(backupState), entry);
    }

    /** A floor is never lowered. Only an admin may raise it above the clock, which may be behind during a restore. */
    private static void checkFloor(long floorMillis, Authority authority, EvaluationContext context) {
        if (floorMillis < 0 || floorMillis >= NAMED_ID_MILLIS) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "stored_state has an invalid transaction_floor_millis=" + Long.toUnsignedString(floorMillis));
        }
        if (!authority.getIsPrivileged()
                && floorMillis > Math.max(context.wallMillis(), computeBackupFloor(context.state()))) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    ("The backup has transaction_floor_millis=%d, after the leader's wall clock of %d ms."
                                    + " Correct that clock, or restore with an admin certificate")
                            .formatted(floorMillis, context.wallMillis()));
        }
    }

    private static void stageRecord(TransactionId id, TransactionRecord record, EntryBuilder entry) {
        EvaluationContext context = entry.getContext();
        entry.addMutation(RowSpace.getStagingIdSpace(context.state()).createPut(id.bytes(), record.toByteString()));
        if (record.hasQuotes()) {
            entry.getState().setHasRowQuotes(true);
        }
        if (!id.isNamed() || record.getUndoPolicy() != UndoPolicy.UNDO_POLICY_REFUSE) {
            return;
        }
        // The next restore deletes the restored records, after which this id must still not execute.
        if (!record.hasError() || isPlaceholder(id, record)) {
            writeMarker(id, entry);
        } else if (TransactionRecords.findRecord(id, context) == null) {
            TransactionRecord refusal = createRefusal(record.getError(), context.getClientPosition());
            entry.addMutation(RowSpace.TRANSACTION_IDS.createPut(id.bytes(), refusal.toByteString()));
        }
    }

    /**
     * Returns whether {@code record} stands for an undone commit whose messages survive, and is no refusal of {@code id}
     * itself. Release 0.2.0 stored these in place of markers.
     */
    private static boolean isPlaceholder(TransactionId id, TransactionRecord record) {
        RequestError error = record.getError();
        return id.isNamed()
                && error.getCode() == UNDONE.getCode()
                && (error.equals(UNDONE) || error.getMessage().isEmpty());
    }

    private static void writeMarker(TransactionId id, EntryBuilder entry) {
        GroupState state = entry.getContext().state();
        SentMessageMarker.Builder marker = SentMessageMarker.newBuilder().setPosition(entry.getPosition());
        if (state.hasLastRestore()) {
            marker.setPreviousPosition(findEffectivePosition(readMarker(id, entry.getContext()), state));
        }
        entry.addMutation(RowSpace.SENT_MESSAGE_MARKERS.createPut(
                id.bytes(), marker.build().toByteString()));
    }

    private static SentMessageMarker readMarker(TransactionId id, EvaluationContext context) {
        ByteString value = context.rows().getValue(RowSpace.SENT_MESSAGE_MARKERS.encodeKey(id.bytes()));
        return value == null
                ? SentMessageMarker.getDefaultInstance()
                : StoredMessages.parseMessage(SentMessageMarker.parser(), value);
    }

    /** Returns 0 unless the marker lies between the start of the last cluster restore and the last switch of rows. */
    private static long findEffectivePosition(SentMessageMarker marker, GroupState state) {
        LastRestore restore = state.getLastRestore();
        long position =
                marker.getPosition() <= restore.getPosition() ? marker.getPosition() : marker.getPreviousPosition();
        return position >= restore.getClusterRestoreStartPosition() ? position : 0;
    }

    /** Marks every earlier record as from before a restore. {@code entry} has already exchanged the row spaces. */
    static void switchRecords(RestoreChunk lastChunk, EntryBuilder entry) {
        GroupState backupState = parseInput(GroupState.parser(), lastChunk.getStoredState(), "stored_state");
        GroupState.Builder state = entry.getState();
        if (state.hasLastRestore()) {
            entry.addMutation(RowSpace.getStagingIdSpace(state).createRangeDelete(KeyRanges.ALL_KEYS));
        }
        LastRestore.Builder restore = state.getLastRestoreBuilder()
                .setPosition(entry.getPosition())
                .setHasGeneratedIds(lastChunk.hasStoredState())
                .setMayContainRefusedIds(!lastChunk.hasStoredState());
        if (entry.storesVersion3Fields()) {
            boolean mayFollowDeletion = !lastChunk.hasStoredState() || ErasureSteps.findDeletionBound(backupState) != 0;
            restore.setDeletionBound(mayFollowDeletion ? entry.createSequence(0).getPosition() + 1 : 0);
        }
        if (lastChunk.getIsClusterRestore()) {
            restore.setClusterRestorePosition(entry.getPosition())
                    .setClusterRestoreStartPosition(state.getStagingStartPosition());
        }
        state.setHighestTransactionMillis(
                Math.max(state.getHighestTransactionMillis(), backupState.getHighestTransactionMillis()));
        // The restored rows contain the effects of the ids that the copied group had forgotten.
        TransactionRecords.deleteRecordsBefore(computeBackupFloor(backupState), entry);
    }

    /** Returns the creation time from which a backup has a record of each generated id whose effects it has. */
    private static long computeBackupFloor(GroupState backupState) {
        return UnsignedLongs.max(
                backupState.getTransactionFloorMillis(),
                backupState.getLastRestore().getUnrecordedIdsEndMillis());
    }

    /**
     * For a backup without generated ids, whose rows may have the effects of any id that is older than {@code lastChunkId}.
     * The group's own records stay, since a later backup with ids can decide them.
     */
    static void expireGeneratedIds(TransactionId lastChunkId, EntryBuilder entry) {
        long wallMillis = entry.getContext().wallMillis();
        long endMillis = lastChunkId.isNamed() ? wallMillis : Math.min(wallMillis, lastChunkId.getCreationTimeMillis());
        LastRestore.Builder restore = entry.getState().getLastRestoreBuilder();
        restore.setUnrecordedIdsEndMillis(Math.max(restore.getUnrecordedIdsEndMillis(), endMillis));
    }

    private static TransactionRecord createRefusal(RequestError error, long position) {
        return TransactionRecord.newBuilder()
                .setError(error)
                .setPosition(position)
                .build();
    }

    static <T> T parseInput(Parser<T> parser, ByteString bytes, String fieldName) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new KopraException(ErrorCode.INVALID_REQUEST, fieldName + " is malformed: " + exception.getMessage());
        }
    }
}
