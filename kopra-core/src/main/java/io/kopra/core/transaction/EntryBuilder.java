package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.RowReader;
import io.kopra.api.TimerReader;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Response;
import io.kopra.core.execution.LargeJobException;
import io.kopra.core.model.ClientPositions;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.HiddenEntries;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.proto.ValueIndexPhase;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The effects and state of the entry that one call would append. Its reads do not see its own mutations. */
final class EntryBuilder {
    private final EvaluationContext context;
    private final EffectsEncoder effects = new EffectsEncoder();
    private final GroupState.Builder state;
    private long reservedBytes;
    private boolean hasScheduledTimer;
    private boolean storesVersion3Fields;
    private @Nullable ValueTracker valueTracker;
    private @Nullable QuotedRows quotedRows;

    EntryBuilder(EvaluationContext context, Call call) {
        this.context = context;
        this.state = context.state().toBuilder()
                .setHistoryId(context.computeEntryId(call))
                .clearBallotHash();
        if (state.hasLastHiddenEntry() && !HiddenEntries.isHidden(context.state())) {
            state.clearLastHiddenEntry();
        }
    }

    /** Lets the entry store the fields of the cluster versions that pass {@code isVersionEnabled}. */
    EntryBuilder enableFields(IntPredicate isVersionEnabled) {
        storesVersion3Fields = isVersionEnabled.test(ClusterVersions.RELEASE_0_7);
        return this;
    }

    boolean storesVersion3Fields() {
        return storesVersion3Fields;
    }

    /** Reports the user's rows that this entry reads and writes to {@code quotedRows}, unless that is null. */
    EntryBuilder trackRows(@Nullable QuotedRows quotedRows) {
        this.quotedRows = quotedRows;
        return this;
    }

    @Nullable
    QuotedRows getQuotedRows() {
        return quotedRows;
    }

    /** Returns the end of the log that this entry follows. */
    EvaluationContext getContext() {
        return context;
    }

    /** Returns the client position of this entry. */
    long getPosition() {
        return ClientPositions.computePosition(
                context.logPosition() + 1, context.proposer().shardOffset(), state);
    }

    /** Returns a response with the position and history id of this entry. */
    Response.Builder createResponse() {
        return Response.newBuilder().setPosition(getPosition()).setHistoryId(state.getHistoryId());
    }

    /** Changes the group's reset token. No earlier entry of any history has this entry's id. */
    void changeResetToken() {
        state.setResetToken(state.getHistoryId());
    }

    MessageSequence createSequence(int index) {
        return MessageSequence.newBuilder()
                .setPosition(OutboxKeys.computeSequencePosition(state, context.logPosition() + 1))
                .setIndex(index)
                .setShardGeneration(state.getShardGeneration())
                .setProposerId(Long.hashCode(context.proposer().hash()))
                .build();
    }

    /** Returns the state after this entry, for modification. */
    GroupState.Builder getState() {
        return state;
    }

    @Nullable
    ByteString readValue(RowSpace space, ByteString key) {
        return context.rows().getValue(space.encodeKey(key));
    }

    /**
     * Accounts for memory that grows with the group's stored rows, and not with the call. Throws {@link LargeJobException} if
     * the call must wait for a permit.
     */
    void reserveBytes(long byteCount) {
        reservedBytes += byteCount;
        context.action().control().reserveWriteBytes(reservedBytes);
    }

    RowReader getUserRows() {
        RowReader rows = new RowSpaceReader(
                RowSpace.getUserSpace(context.state()), context.action().meteredRows());
        return quotedRows == null ? rows : quotedRows.trackReads(rows);
    }

    TimerReader getTimers() {
        return context.state().hasTimers()
                ? TimerRows.getLiveRows(context.state())
                        .createReader(context.action().meteredRows())
                : TimerReader.NO_TIMERS;
    }

    void markTimerScheduled() {
        hasScheduledTimer = true;
    }

    boolean usesTimers() {
        return hasScheduledTimer || state.hasTimers() || state.hasStagedTimers();
    }

    /** Returns whether the entry enqueues or schedules a message, whose effects a restore of this group would not undo. */
    boolean hasMessages() {
        return hasScheduledTimer
                || state.getOutboxMessageCount() > context.state().getOutboxMessageCount();
    }

    void addMutation(Mutation storedMutation) {
        effects.addMutation(null, storedMutation);
    }

    /** Adds a mutation whose keys are in {@code space}. */
    void addMutation(RowSpace space, Mutation mutation) {
        effects.addMutation(space, mutation);
    }

    /** Adds an application's mutation. {@link #finishUserMutations} must follow the last one. Both may refuse the write. */
    void addUserMutation(Mutation mutation) {
        if (quotedRows != null) {
            quotedRows.addMutation(mutation);
        }
        if (valueTracker == null) {
            if (state.getValueIndexPhaseValue() == ValueIndexPhase.VALUES_UNCHECKED_VALUE) {
                ValueIndexBuilder.checkForValues(this);
            }
            if (state.getValueIndexPhaseValue() == ValueIndexPhase.VALUES_ABSENT_VALUE
                    && !ValueTracker.introducesValue(mutation)
                    && !ValueTracker.coversRetainedValues(mutation, this)) {
                effects.addMutation(RowSpace.getUserSpace(context.state()), mutation);
                return;
            }
            valueTracker = new ValueTracker(this);
        }
        valueTracker.addMutation(mutation);
    }

    void finishUserMutations() {
        if (valueTracker != null) {
            valueTracker.finishEntry();
        }
    }

    boolean hasMutations() {
        return !effects.isEmpty();
    }

    Evaluation.Append buildAppend(Response response) {
        Evaluation.Append append = new Evaluation.Append(response, effects.encodeEffects(), state.build());
        return state.hasCut() ? BackupCuts.preserveCut(append, this) : append;
    }
}
