package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.RowIterator;
import io.kopra.api.RowReader;
import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.core.model.HiddenEntries;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.GroupCut;
import io.kopra.core.proto.GroupState;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a group readable as it was at the cut of the running backup (journal/backup-cut.md). The cut is before the
 * group's first entry that a leader evaluated with the backup's epoch in its shard map. From then on, the entry that
 * first changes a row also saves its before-image, so the cut is as durable as the rows.
 *
 * <p>The cuts of all groups are consistent because no node handles a message from a node with a newer shard map: whatever
 * follows from an entry after one cut is evaluated with the epoch, and so is after its own cut.
 */
public final class BackupCuts {
    /** More before-images than this take entries of their own, which bounds the size of an entry. */
    static final int MAX_SAVED_BYTES_PER_ENTRY = 4 << 20;

    private static final RequestError SAVING_ROWS = KopraException.createError(
            ErrorCode.UNAVAILABLE,
            "The rows that this write deletes or replaces are being saved for the running backup; retry the write");

    private final EntryBuilder entry;
    private final RowReader rows;
    private final CutRows cutRows;
    private final Map<ByteString, Mutation> savedRows = new LinkedHashMap<>();
    private long savedBytes;

    private BackupCuts(EntryBuilder entry) {
        this.entry = entry;
        rows = entry.getContext().rows();
        cutRows = new CutRows(entry.getContext().state().getCut(), rows);
    }

    /** Returns the state from which entries after {@code position} start, on a leader whose map has {@code backup}. */
    public static GroupState adoptBackupState(GroupState state, long position, BackupState backup) {
        return ClusterRestores.adoptGeneration(adoptCutEpoch(state, position, backup.getCutEpoch()), backup);
    }

    /** Returns whether {@code call} may store before-images, so that even its deletes take space and free none. */
    public static boolean maySaveRows(Call call, BackupState backup) {
        CommitRequest commit = call.getRequest().getCommit();
        return backup.getCutEpoch() != 0
                && (commit.hasDeleteGroup()
                        || commit.hasConditionalWrite()
                        || commit.hasResolveDeadLetter()
                        || commit.getWrites().getTimerChangesCount() > 0
                        || call.getEncodedWritesCount() > 0
                        || commit.getWrites().getMutationsCount() > 0);
    }

    private static GroupState adoptCutEpoch(GroupState state, long position, long cutEpoch) {
        GroupCut previous = state.getCut();
        if (cutEpoch == previous.getEpoch()) {
            return state;
        }
        GroupState.Builder next = state.toBuilder().clearCut();
        if (previous.getHasSavedRows()) {
            next.getCutBuilder().setHasSavedRows(true);
        }
        if (cutEpoch != 0) {
            next.getCutBuilder()
                    .setEpoch(cutEpoch)
                    .setPosition(position)
                    .setState(state.toBuilder().clearCut());
        }
        return next.build();
    }

    /**
     * Adds before-images to {@code append}, an entry of a group with a cut, or deletes them if the backup has ended. If
     * they exceed {@link #MAX_SAVED_BYTES_PER_ENTRY}, returns an entry that only saves some, with a retryable refusal.
     */
    static Evaluation.Append preserveCut(Evaluation.Append append, EntryBuilder entry) {
        EvaluationContext context = entry.getContext();
        GroupCut cut = context.state().getCut();
        Effects.Builder effects = append.decodeEffects().toBuilder();
        if (cut.getEpoch() == 0) {
            effects.addMutations(RowSpace.BEFORE_IMAGES.createRangeDelete(KeyRanges.ALL_KEYS));
            return new Evaluation.Append(
                    append.response(),
                    effects.build().toByteString(),
                    append.state().toBuilder().clearCut().build());
        }
        if (cut.getPosition() == 0) {
            return append;
        }
        BackupCuts collector = new BackupCuts(entry);
        boolean isComplete = effects.getMutationsList().stream().allMatch(collector::trySaveRows);
        if (collector.savedRows.isEmpty()) {
            return append;
        }
        GroupState.Builder state = (isComplete ? append.state() : context.state()).toBuilder();
        state.getCutBuilder().setHasSavedRows(true);
        if (!isComplete) {
            state.setHistoryId(append.state().getHistoryId());
            // The write's base position must still be current for its retry.
            HiddenEntries.hideEntry(state, context.getVisibleHistoryId());
            effects.clear();
        }
        effects.addAllMutations(collector.savedRows.values());
        return new Evaluation.Append(
                isComplete
                        ? append.response()
                        : Response.newBuilder().setError(SAVING_ROWS).build(),
                effects.build().toByteString(),
                state.build());
    }

    /** Returns false if the entry is full. */
    private boolean trySaveRows(Mutation mutation) {
        if (!cutRows.includesMutation(mutation)) {
            return true;
        }
        if (mutation.hasDeleteRange()) {
            return trySaveRange(mutation.getDeleteRange());
        }
        ByteString key = mutation.hasPut() ? mutation.getPut().getKey() : mutation.getDelete();
        return isSaved(key) || trySaveRow(key, rows.getValue(key));
    }

    private boolean trySaveRange(KeyRange range) {
        ByteString resumeKey = cutRows.findResumeKey(range.getStart());
        KeyRange remainder = KeyRanges.createRange(resumeKey, range.getEnd());
        if (KeyRanges.isEmptyRange(remainder)) {
            return true;
        }
        RowIterator deletedRows =
                new RowIterator(Scan.newBuilder().setRange(remainder).build(), rows::scanRows);
        while (deletedRows.hasNext()) {
            Row row = deletedRows.next();
            if (!isSaved(row.getKey()) && !trySaveRow(row.getKey(), row.getValue())) {
                // The empty key is no stored key, so it is free for the one progress row.
                savedRows.put(ByteString.EMPTY, cutRows.createProgressPut(range.getStart(), row.getKey()));
                return false;
            }
        }
        return true;
    }

    private boolean isSaved(ByteString key) {
        return savedRows.containsKey(key) || cutRows.hasBeforeImage(key);
    }

    private boolean trySaveRow(ByteString key, @Nullable ByteString value) {
        Mutation put = cutRows.createBeforeImagePut(key, value);
        entry.reserveBytes(put.getSerializedSize() + (long) Limits.ROW_OVERHEAD_BYTES);
        savedRows.put(key, put);
        savedBytes += put.getSerializedSize();
        return savedBytes <= MAX_SAVED_BYTES_PER_ENTRY;
    }
}
