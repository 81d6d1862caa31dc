package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.HistoryIds;
import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeliveryMark;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Step;
import io.kopra.api.proto.TimerChange;
import io.kopra.api.proto.Writes;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.GroupExistence;
import io.kopra.core.model.HiddenEntries;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Delivery;
import io.kopra.core.proto.GroupState;
import io.kopra.core.runtime.ClusterVersionGate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a write into a log entry or an answer. It is deterministic apart from what procedures do, has no state of its
 * own, and may run on any thread. Requests must have passed {@link io.kopra.api.RequestValidator}, and their callers
 * must have access to the group.
 */
public final class Evaluator {
    static final RequestError RECEIVER_DELETED =
            KopraException.createError(ErrorCode.CONDITION_FAILED, "The receiving group is deleted");

    static final RequestError SENDER_REVOKED =
            KopraException.createError(ErrorCode.PERMISSION_DENIED, "The key of the message's sender is revoked");

    private static final Response DELETION_UNFINISHED = Response.newBuilder()
            .setError(KopraException.createError(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The rows are deleted; resend the commit to erase the remaining transaction results"))
            .build();

    private static final int MAX_SHORT_MUTATIONS = 16;
    private static final int MAX_SHORT_BYTES = 16 << 10;

    private final TransactionRecords transactionRecords;
    private final ActionExecutor actionExecutor;
    private final IntPredicate isVersionEnabled;
    private final Predicate<Authority> isKeyRevoked;

    /** {@code isVersionEnabled} is {@link ClusterVersionGate#isAtLeast}. {@code isKeyRevoked} tests the key of a timer or message, on any thread. */
    public Evaluator(
            NodeSettings.Timing timing,
            int minIdsPerFloorRise,
            ActiveProcedures procedures,
            IntPredicate isVersionEnabled,
            Predicate<Authority> isKeyRevoked) {
        this.isKeyRevoked = isKeyRevoked;
        this.isVersionEnabled = isVersionEnabled;
        this.transactionRecords = new TransactionRecords(timing.deduplicationWindow(), minIdsPerFloorRise);
        this.actionExecutor = new ActionExecutor(procedures);
    }

    /**
     * Evaluates a commit or an internal command. For {@code SetPlacement}, {@code context.state()} must already have
     * the new placement, which takes effect only if the result is an {@link Evaluation.Append}.
     */
    public Evaluation evaluateCall(Call call, EvaluationContext context) {
        try {
            return decideCall(call, context, null);
        } catch (ProcedureAbortedException exception) {
            return createAnswer(context, exception.getError());
        }
    }

    /**
     * Refuses {@code call} with {@code error}, finally, unless an earlier copy has been executed. A refused delivery
     * becomes a dead letter.
     */
    public Evaluation refuseCall(Call call, EvaluationContext context, RequestError error) {
        return decideCall(call, context, error);
    }

    /** Returns whether {@code call} stores no user data, and so may proceed on a full disk. */
    public static boolean isDeleteOnly(Call call) {
        if (call.getCommandCase() != Call.CommandCase.COMMAND_NOT_SET) {
            return !call.hasDelivery() && !call.hasTimerFiring();
        }
        CommitRequest commit = call.getRequest().getCommit();
        return switch (commit.getActionCase()) {
            case WRITES ->
                commit.getWrites().getMessagesCount() == 0
                        && commit.getWrites().getTimerChangesList().stream().allMatch(TimerChange::hasCancel)
                        && commit.getWrites().getMutationsList().stream().noneMatch(Mutation::hasPut)
                        && call.getEncodedWritesList().stream()
                                .flatMap(chunk -> decodeWrites(chunk).getMutationsList().stream())
                                .noneMatch(Mutation::hasPut);
            case CONDITIONAL_WRITE ->
                Stream.concat(
                                commit.getConditionalWrite().getStepsList().stream(),
                                commit.getConditionalWrite().getElseStepsList().stream())
                        .allMatch(Evaluator::isDeleteStep);
            case RESOLVE_DEAD_LETTER -> commit.getResolveDeadLetter().getIsDiscarded();
            case DELETE_GROUP, SET_PLACEMENT -> true;
            case RESTORE_CHUNK -> commit.getRestoreChunk().getDiscardsStagedRows();
            case PROCEDURE_CALL, ACTION_NOT_SET -> false;
        };
    }

    /** Returns whether {@code call} is a small optimistic commit whose evaluation reads no row. */
    public static boolean isShort(Call call, EvaluationContext context) {
        GroupState state = context.state();
        CommitRequest commit = call.getRequest().getCommit();
        return commit.hasWrites()
                && call.getEncodedWritesCount() == 0
                && !state.hasCut()
                && commit.getWrites().getMessagesCount() == 0
                && commit.getWrites().getTimerChangesCount() == 0
                && commit.getWrites().getMutationsCount() <= MAX_SHORT_MUTATIONS
                && commit.getSerializedSize() <= MAX_SHORT_BYTES
                && ValueTracker.needsNoReads(commit.getWrites(), context)
                && call.getDeliveryReceiptsCount() == 0
                && TransactionRecords.isNewest(new TransactionId(commit.getTransactionId()), state);
    }

    /** Returns whether evaluating {@code call} may run a user's code. */
    public static boolean mayRunProcedure(Call call) {
        CommitRequest commit = call.getRequest().getCommit();
        return commit.hasProcedureCall()
                || commit.hasResolveDeadLetter()
                || call.getDelivery().getMessage().hasProcedureCall();
    }

    private static Writes decodeWrites(ByteString chunk) {
        return StoredMessages.parseMessage(Writes.parser(), chunk);
    }

    private static boolean isDeleteStep(Step step) {
        return (step.hasMutation() && !step.getMutation().hasPut())
                || step.getTimerChange().hasCancel();
    }

    private Evaluation decideCall(Call call, EvaluationContext context, @Nullable RequestError refusal) {
        if (StagedMessages.isEnqueuing(context.state())) {
            return ClusterRestores.enqueueStagedMessages(new EntryBuilder(context, call));
        }
        RequestError restoreRefusal = ClusterRestores.findRefusal(call, context.state());
        if (restoreRefusal != null) {
            return createAnswer(context, restoreRefusal);
        }
        return switch (call.getCommandCase()) {
            case COMMAND_NOT_SET -> decideCommit(call, context, refusal);
            case DELIVERY -> decideDelivery(call, context, refusal);
            case OUTBOX_CLEANUP -> decideCleanup(call, context);
            case ERASURE_REPAIR -> decideErasureRepair(call, context);
            case RESULT_ERASURE -> ErasureSteps.eraseResults(call.getResultErasure(), createEntry(call, context));
            case DEAD_LETTER_ERASURE ->
                ErasureSteps.eraseDeadLetters(call.getDeadLetterErasure(), new EntryBuilder(context, call));
            case VALUE_INDEX_STEP -> ValueIndexBuilder.evaluateStep(new EntryBuilder(context, call));
            case TIMER_FIRING -> TimerEditor.fireDueTimers(call, createEntry(call, context), isKeyRevoked);
            case PLACEMENT_REFRESH -> throw new IllegalArgumentException("The leader handles PlacementRefresh itself");
        };
    }

    private EntryBuilder createEntry(Call call, EvaluationContext context) {
        return new EntryBuilder(context, call).enableFields(isVersionEnabled);
    }

    private Evaluation decideCommit(Call call, EvaluationContext context, @Nullable RequestError refusal) {
        CommitRequest commit = call.getRequest().getCommit();
        if (commit.hasSetPlacement() && commit.hasBasePosition()) {
            // A recorded refusal would carry the new placement, so this one depends on no state and needs no record.
            return createAnswer(
                    context, KopraException.createError(ErrorCode.INVALID_REQUEST, "SetPlacement has a base_position"));
        }
        TransactionId id = new TransactionId(commit.getTransactionId());
        if (commit.getBasePosition() == HistoryIds.UNREACHABLE_POSITION && id.isUnsent()) {
            // The transaction has committed without a request, at a position of which only the lower bound 0 is known.
            return new Evaluation.Answer(Response.getDefaultInstance());
        }
        Response firstResponse = transactionRecords.findResponse(id, commit.getIsResend(), context);
        if (firstResponse != null && firstResponse.getError().getIsRetryable()) {
            // The token is the id of the refusal's entry, so no delayed copy has it (journal/retryable-refusals.md).
            if (commit.getBasePosition() == HistoryIds.UNREACHABLE_POSITION) {
                // A resolution records the refusal again, which cancels the copies that have the token.
                refusal = firstResponse.getError();
            } else if (commit.getRetryToken() != firstResponse.getHistoryId()) {
                Response.Builder offer = firstResponse.toBuilder();
                offer.getErrorBuilder().setRetryToken(firstResponse.getHistoryId());
                return new Evaluation.Answer(offer.build());
            }
        } else if (firstResponse != null) {
            boolean isDeletion = commit.hasDeleteGroup()
                    || firstResponse.getPosition()
                            == context.state().getLastDeletion().getPosition();
            return isDeletion && !firstResponse.hasError() && ResultEraser.isErasing(context.state())
                    ? continueDeletion(call, context, firstResponse)
                    : new Evaluation.Answer(firstResponse);
        }
        if (lacksHistoryId(commit)) {
            return createAnswer(context, HistoryIds.createMissingIdError("base_position", commit.getBasePosition()));
        }
        if (commit.hasBasePosition()
                && !context.getReadVersion().matchesPosition(commit.getBasePosition(), commit.getHistoryId())) {
            refusal = refusal == null ? createStaleError(commit, context) : refusal;
            if (commit.getBasePosition() <= context.getClientPosition()) {
                // No other copy can commit either, so even a resend needs no record.
                return createAnswer(context, refusal);
            }
        }
        QuotedRows quotedRows =
                mayRunProcedure(call) && isVersionEnabled.test(ClusterVersions.RELEASE_0_7) ? new QuotedRows() : null;
        EntryBuilder entry = createEntry(call, context).trackRows(quotedRows);
        // With the id, the event loop need not copy the response.
        Response.Builder response =
                Response.newBuilder().setRequestId(call.getRequest().getRequestId());
        if (refusal != null) {
            response.setError(refusal);
        } else {
            try {
                String groupId = call.getRequest().getGroupId();
                Authority authority = Authorities.getAuthority(call).toBuilder()
                        .setKeyId(isVersionEnabled.test(ClusterVersions.RELEASE_0_7) ? call.getKeyId() : 0)
                        .build();
                ByteString result = actionExecutor.executeCommit(commit, groupId, authority, entry);
                for (int index = 0; index < call.getEncodedWritesCount(); index++) {
                    ActionExecutor.applyWrites(decodeWrites(call.getEncodedWrites(index)), authority, entry);
                }
                finishAction(entry);
                response.setResult(result);
            } catch (KopraException exception) {
                entry = new EntryBuilder(context, call).trackRows(quotedRows);
                response.setError(exception.getError());
            }
        }
        boolean changesGroup =
                (entry.hasMutations() && !commit.getRestoreChunk().getAddsRecordsOnly())
                        || (commit.hasSetPlacement() && !response.hasError());
        boolean isUnwritten = (changesGroup && !Restores.precedesSwitch(commit))
                ? Restores.undoesAllWrites(commit.getRestoreChunk())
                // The state that a group's first entry starts from already has a placement.
                : context.logPosition() == 0 || GroupExistence.isUnwritten(context.state());
        entry.getState().setIsUnwritten(isUnwritten && isVersionEnabled.test(ClusterVersions.RELEASE_0_7));
        if (!changesGroup && !needsPosition(call, response.getError(), context)) {
            response.setPosition(context.getClientPosition()).setHistoryId(context.getVisibleHistoryId());
            return finishWithoutWrites(call, response.build(), entry);
        }
        Response recordedResponse = response.setPosition(entry.getPosition())
                .setHistoryId(entry.getState().getHistoryId())
                .build();
        transactionRecords.recordResponse(commit, recordedResponse, entry);
        // A chunk may have replaced the outbox, which the reads of its entry do not show. A cleanup repeats the
        // receipts.
        if (!commit.hasRestoreChunk()) {
            Outbox.applyReceipts(call.getDeliveryReceiptsList(), entry);
        }
        if (StagedMessages.isEnqueuing(entry.getState())) {
            return entry.buildAppend(ClusterRestores.ENQUEUING_UNFINISHED);
        }
        return entry.getState().getLastDeletion().getPosition() == recordedResponse.getPosition()
                ? buildDeletion(entry, recordedResponse)
                : entry.buildAppend(recordedResponse);
    }

    /** May refuse the action. A refusal for the cluster version is retryable, so the id can commit after the upgrade. */
    private void finishAction(EntryBuilder entry) {
        entry.finishUserMutations();
        if (entry.usesTimers() && !isVersionEnabled.test(ClusterVersions.TIMERS)) {
            throw new KopraException(KopraException.createError(
                            ErrorCode.INVALID_REQUEST,
                            ClusterVersionGate.describeRequirement(ClusterVersions.TIMERS, "A timer"))
                    .toBuilder()
                    .setIsRetryable(true)
                    .build());
        }
    }

    /**
     * Ends a commit that changes nothing, and takes no position. A repeat of a success must not execute, so that gets a record.
     * The refusal of a first copy needs one only if the call says so, and nodes repeat no answered commit of the system group.
     */
    private Evaluation finishWithoutWrites(Call call, Response response, EntryBuilder entry) {
        if (!mayHaveOtherCopy(call.getRequest().getCommit())
                && ((response.hasError() && !needsRefusalRecord(call))
                        || ShardRecords.isSystemGroup(call.getRequest().getGroupId()))) {
            return new Evaluation.Answer(response);
        }
        HiddenEntries.hideEntry(entry.getState(), response.getHistoryId());
        transactionRecords.recordResponse(call.getRequest().getCommit(), response, entry);
        return entry.buildAppend(response);
    }

    /**
     * Returns whether the record of a commit that changes nothing takes a position. A user's group at position 0 stays there, with
     * two exceptions: clients take {@code PERMISSION_DENIED} as final only above that position, and a retry token is a visible history id.
     */
    private boolean needsPosition(Call call, RequestError error, EvaluationContext context) {
        if (needsRefusalRecord(call) && error.getIsRetryable()) {
            return true;
        }
        return mayHaveOtherCopy(call.getRequest().getCommit())
                && (context.getClientPosition() > 0
                        || ShardRecords.isSystemGroup(call.getRequest().getGroupId())
                        || error.getCode() == ErrorCode.PERMISSION_DENIED
                        || error.getIsRetryable());
    }

    /** Below cluster version 3, a refusal with a position would create an absent group. */
    private boolean needsRefusalRecord(Call call) {
        return call.getNeedsRefusalRecord() && isVersionEnabled.test(ClusterVersions.RELEASE_0_7);
    }

    private static boolean lacksHistoryId(CommitRequest commit) {
        return commit.getHistoryId() == HistoryIds.NONE
                && commit.getBasePosition() != 0
                && commit.getBasePosition() != HistoryIds.UNREACHABLE_POSITION;
    }

    /** Returns whether another copy may still arrive, which must find this copy's outcome instead of executing. */
    private static boolean mayHaveOtherCopy(CommitRequest commit) {
        return commit.getIsResend()
                || commit.getRetryToken() != 0
                || new TransactionId(commit.getTransactionId()).isNamed();
    }

    private static Evaluation continueDeletion(Call call, EvaluationContext context, Response firstResponse) {
        EntryBuilder entry = new EntryBuilder(context, call);
        ResultEraser.continueErasure(entry);
        return buildDeletion(entry, firstResponse);
    }

    /** The caller resends an unknown commit through any failure, so an acknowledged deletion has erased every result. */
    private static Evaluation buildDeletion(EntryBuilder entry, Response finalResponse) {
        return entry.buildAppend(ResultEraser.isErasing(entry.getState()) ? DELETION_UNFINISHED : finalResponse);
    }

    private Evaluation decideDelivery(Call call, EvaluationContext context, @Nullable RequestError refusal) {
        Delivery delivery = call.getDelivery();
        EntryBuilder entry = new EntryBuilder(context, call);
        DeliveryMark mark = Inbox.readMark(call, delivery.getSequence(), entry);
        if (Inbox.coversMessage(mark, delivery.getSequence())) {
            return new Evaluation.Answer(context.createResponse().build());
        }
        if (!delivery.hasMessage()) {
            return createAnswer(
                    context,
                    KopraException.createError(ErrorCode.CONDITION_FAILED, "The message has not been applied"));
        }
        if (!Inbox.isNextMessage(call, mark, entry)) {
            return createAnswer(
                    context,
                    KopraException.createError(ErrorCode.UNAVAILABLE, "The preceding message has not been applied"));
        }
        String groupId = call.getRequest().getGroupId();
        QueueMessage message = StoredMessages.parseMessage(
                QueueMessage.parser(), delivery.getMessage().toByteString());
        RequestError error = context.state().getIsDeleted() ? RECEIVER_DELETED : refusal;
        if (error == null && isKeyRevoked.test(delivery.getAuthority())) {
            error = SENDER_REVOKED;
        }
        if (error == null) {
            try {
                actionExecutor.executeMessage(message, groupId, delivery.getAuthority(), entry);
                finishAction(entry);
            } catch (KopraException exception) {
                entry = new EntryBuilder(context, call);
                error = exception.getError();
                if (error.getIsRetryable() && delivery.getMayBeDeferred()) {
                    return createAnswer(context, error);
                }
            }
        }
        // A deletion by release 0.2.0 has not discarded the group's messages to itself.
        boolean isDeletedData =
                context.state().getIsDeleted() && delivery.getSenderGroupId().equals(groupId);
        if (error != null && !isDeletedData) {
            long sequencePosition = isVersionEnabled.test(ClusterVersions.RELEASE_0_7)
                    ? delivery.getSequence().getPosition()
                    : 0;
            Inbox.addDeadLetter(delivery, message, groupId, error, sequencePosition, entry);
        }
        Inbox.raiseMark(mark, delivery.getSequence(), entry);
        entry.getState().clearIsUnwritten();
        Outbox.applyReceipts(call.getDeliveryReceiptsList(), entry);
        return entry.buildAppend(entry.createResponse().build());
    }

    private static Evaluation decideErasureRepair(Call call, EvaluationContext context) {
        EntryBuilder entry = new EntryBuilder(context, call);
        if (context.state().hasLastDeletion()) {
            if (call.getErasureRepair().getIsRestart()) {
                ResultEraser.restartErasure(entry);
            }
            ResultEraser.continueErasure(entry);
        }
        if (ResultEraser.isErasing(entry.getState())) {
            return entry.buildAppend(
                    entry.createResponse().mergeFrom(DELETION_UNFINISHED).build());
        }
        return entry.hasMutations() || ResultEraser.isErasing(context.state())
                ? entry.buildAppend(entry.createResponse().build())
                : new Evaluation.Answer(context.createResponse().build());
    }

    private static Evaluation decideCleanup(Call call, EvaluationContext context) {
        EntryBuilder entry = new EntryBuilder(context, call);
        Outbox.applyReceipts(call.getDeliveryReceiptsList(), entry);
        Response response = context.createResponse().build();
        if (!entry.hasMutations() && !call.getOutboxCleanup().getIsForced()) {
            return new Evaluation.Answer(response);
        }
        // No transaction reads the outbox, so none becomes stale.
        HiddenEntries.hideEntry(entry.getState(), response.getHistoryId());
        return entry.buildAppend(response);
    }

    private static RequestError createStaleError(CommitRequest commit, EvaluationContext context) {
        return KopraException.createError(
                ErrorCode.STALE_POSITION,
                "base_position is " + HistoryIds.formatPosition(commit.getBasePosition(), commit.getHistoryId())
                        + ", but the group is at position "
                        + HistoryIds.formatPosition(context.getClientPosition(), context.getVisibleHistoryId()));
    }

    private static Evaluation createAnswer(EvaluationContext context, RequestError error) {
        return new Evaluation.Answer(context.createResponse().setError(error).build());
    }
}
