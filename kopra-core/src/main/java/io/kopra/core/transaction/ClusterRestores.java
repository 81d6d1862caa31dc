package io.kopra.core.transaction;

import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.FiredTimer;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Scan;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.MessageStaging;
import io.kopra.core.proto.StoredDeadLetter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The queues' part of restoring a whole cluster (journal/backup-cut.md). Each such restore is a generation in the shard
 * map. No message is applied while it runs, and afterwards none from a sender's state of an earlier generation, so the
 * messages that it removes from the outboxes are gone, even if they are in the network or on a former leader.
 */
final class ClusterRestores {
    static final Response ENQUEUING_UNFINISHED = Response.newBuilder()
            .setError(KopraException.createError(
                    ErrorCode.OUTCOME_UNKNOWN, "The group is enqueuing its restored messages; resend the commit"))
            .build();

    private static final RequestError DELIVERIES_PAUSED = KopraException.createError(
            ErrorCode.UNAVAILABLE, "No message is applied while the cluster is being restored");
    private static final RequestError GROUP_RESTORING =
            KopraException.createError(ErrorCode.UNAVAILABLE, "The group is being restored");
    private static final List<RowSpace> QUEUE_SPACES = List.of(
            RowSpace.OUTBOX_MESSAGES,
            RowSpace.OUTBOX_DELIVERIES,
            RowSpace.OUTBOX_REFERENCE_COUNTS,
            RowSpace.HIGH_WATER_MARKS,
            RowSpace.DEAD_LETTERS);

    private ClusterRestores() {}

    /** While a restore runs, only a group's last chunk raises its generation. Afterwards any entry does. */
    static GroupState adoptGeneration(GroupState state, BackupState backup) {
        long runningGeneration = backup.getIsRestoring() ? backup.getGeneration() : 0;
        long generation = Math.max(state.getGeneration(), backup.getIsRestoring() ? 0 : backup.getGeneration());
        if (runningGeneration == state.getRunningGeneration() && generation == state.getGeneration()) {
            return state;
        }
        return state.toBuilder()
                .setGeneration(generation)
                .setRunningGeneration(runningGeneration)
                .setIsRestoringQueues(false)
                .build();
    }

    /** Returns why {@code call} must be repeated later, or null if it may be evaluated. */
    static @Nullable RequestError findRefusal(Call call, GroupState state) {
        if (!call.hasDelivery()) {
            CommitRequest commit = call.getRequest().getCommit();
            long generation = commit.getRestoreChunk().getGeneration();
            // The switch of rows would undo another write, but not its messages.
            boolean isBlocked = state.getIsRestoringQueues() && generation == 0 && !commit.hasSetPlacement();
            boolean isEarly = call.getIsPrivileged()
                    && generation > Math.max(state.getGeneration(), state.getRunningGeneration());
            return isBlocked || isEarly ? GROUP_RESTORING : null;
        }
        if (state.getRunningGeneration() != 0) {
            return DELIVERIES_PAUSED;
        }
        long senderGeneration = call.getDelivery().getGeneration();
        return senderGeneration >= state.getGeneration()
                ? null
                : KopraException.createError(
                        ErrorCode.STALE_POSITION,
                        "The sender's generation is %d, below %d".formatted(senderGeneration, state.getGeneration()));
    }

    /** Throws unless the caller may restore queues, which includes choosing the authority of their messages. */
    static void checkChunk(RestoreChunk chunk, Authority authority, GroupState state) {
        if (!authority.getIsPrivileged() || !authority.getGroupPrefix().isEmpty()) {
            throw new KopraException(ErrorCode.PERMISSION_DENIED, "Restoring a cluster requires an admin certificate");
        }
        if (chunk.getGeneration() != state.getRunningGeneration()) {
            throw new KopraException(
                    ErrorCode.CONDITION_FAILED,
                    "Restore generation %d has ended, or another restore has replaced it"
                            .formatted(chunk.getGeneration()));
        }
    }

    /** The queues change with the rows, at the last chunk, so a cancelled restore leaves both as they were. */
    static void restoreQueues(RestoreChunk chunk, EntryBuilder entry) {
        GroupState.Builder state = entry.getState();
        if (chunk.getChunkIndex() == 0) {
            state.setMessageStaging(MessageStaging.getDefaultInstance());
        }
        if (!state.hasMessageStaging()) {
            // Release 0.5.0 has begun this restore, and cleared the queues at its first chunk.
            enqueueMessages(chunk.getMessagesList(), entry);
        } else {
            MessageStaging.Builder staging = state.getMessageStagingBuilder();
            staging.setUsesQueues(staging.getUsesQueues() || chunk.getUsesQueues());
            if (chunk.getIsLast()) {
                clearQueues(entry);
                state.setUsesQueues(staging.getUsesQueues());
            }
            if (chunk.getIsLast() && staging.getRowCount() == 0) {
                state.clearMessageStaging();
                enqueueMessages(chunk.getMessagesList(), entry);
            } else {
                staging.setIsEnqueuing(chunk.getIsLast());
                StagedMessages.stageMessages(chunk.getMessagesList(), entry);
            }
        }
        state.setIsRestoringQueues(!chunk.getIsLast());
        if (chunk.getIsLast()) {
            state.setGeneration(chunk.getGeneration());
        }
    }

    /** Takes the place of any call while {@link StagedMessages#isEnqueuing}. The caller resends its call. */
    static Evaluation enqueueStagedMessages(EntryBuilder entry) {
        enqueueMessages(StagedMessages.removeNextRow(entry), entry);
        return entry.buildAppend(ENQUEUING_UNFINISHED);
    }

    private static void clearQueues(EntryBuilder entry) {
        // A restore into an empty cluster would otherwise leave five range tombstones for each group.
        QUEUE_SPACES.stream()
                .filter(space -> hasRows(space, entry))
                .forEach(space -> entry.addMutation(space.createRangeDelete(KeyRanges.ALL_KEYS)));
        entry.getState()
                .clearOutboxMessageCount()
                .clearFirstOutboxPosition()
                .clearLastOutboxPosition()
                .clearDeadLetterCount();
    }

    /** Messages and dead letters get new sequences, and keep the authority of their first sender. */
    private static void enqueueMessages(List<ExportedMessage> messages, EntryBuilder entry) {
        for (int index = 0; index < messages.size(); index++) {
            ExportedMessage message = messages.get(index);
            Authority authority = Authority.newBuilder()
                    .setGroupPrefix(message.getGroupPrefix())
                    .setIsPrivileged(message.getIsPrivileged())
                    .setKeyId(message.getKeyId())
                    .build();
            if (!message.hasDeadLetter()) {
                FiredTimer firedTimer = message.hasFiredTimer() ? message.getFiredTimer() : null;
                Outbox.enqueueMessage(message.getUndelivered(), index, authority, firedTimer, entry);
            } else if (!Inbox.isOwnMessageOfDeletedGroup(message.getDeadLetter())) {
                Inbox.storeDeadLetter(
                        StoredDeadLetter.newBuilder()
                                .setDeadLetter(message.getDeadLetter())
                                .setAuthority(authority)
                                .build(),
                        index,
                        entry);
            }
        }
    }

    private static boolean hasRows(RowSpace space, EntryBuilder entry) {
        Scan scan = Scan.newBuilder()
                .setRange(space.encodeRange(KeyRanges.ALL_KEYS))
                .setLimit(1)
                .build();
        return entry.getContext().rows().scanRows(scan).getRowsCount() > 0;
    }
}
