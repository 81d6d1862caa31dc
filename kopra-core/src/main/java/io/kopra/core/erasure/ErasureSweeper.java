package io.kopra.core.erasure;

import com.google.protobuf.ByteString;
import io.kopra.api.KeyRanges;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.DeadLetterErasure;
import io.kopra.core.proto.DeadLetterSender;
import io.kopra.core.proto.DeletionState;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.PlacementRefresh;
import io.kopra.core.proto.ResultErasure;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.RowView;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.OutboxKeys;
import io.kopra.core.transaction.RowSpace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes the copies of deleted values that no deletion reaches: transaction results, dead letters between deleted groups, and
 * the log of a group that was deleted during an outage. Each step is a call to the group's leader, and may be repeated.
 */
public final class ErasureSweeper {
    public static final Duration SWEEP_INTERVAL = Duration.ofMinutes(30);
    /** A client that has lost a response has this many lease durations to fetch the result before it is erased. */
    private static final int RESULT_GRACE_LEASES = 5;
    /** Most of them only wait for the end of their grace period. */
    private static final int MAX_PENDING_ERASURES = 16_384;

    private static final int MAX_PENDING_SWEEPS = 64;
    private static final int MAX_ATTEMPT_COUNT = 3;

    private static final int MAX_NAMED_GROUPS = 20;

    /** {@code sequencePosition} is that of its message at the sender, or 0 if that is unknown. */
    private record Letter(ByteString id, long sequencePosition) {
        boolean isOfDeletedData(DeletionState sender) {
            return sender.getIsDeleted() || (sequencePosition != 0 && sequencePosition < sender.getSequencePosition());
        }

        boolean mayBeOfDeletedData(DeletionState sender) {
            return sequencePosition < sender.getDeletionBound();
        }
    }

    /** {@code nextId} is null after the last page. */
    private record DeadLetterPage(
            Map<String, List<Letter>> lettersBySender,
            @Nullable ByteString nextId) {}

    private final NodeRuntime runtime;
    private final ReplicaCache replicas;
    private final BiConsumer<Call, Consumer<Response>> callSubmitter;
    private final IdleIdSweeper idleIdSweeper;
    private long nextSweepNanos;

    public ErasureSweeper(
            NodeRuntime runtime, ReplicaCache replicas, BiConsumer<Call, Consumer<Response>> callSubmitter) {
        this.runtime = runtime;
        this.replicas = replicas;
        this.callSubmitter = callSubmitter;
        idleIdSweeper = new IdleIdSweeper(runtime, replicas, callSubmitter);
        scheduleSweep();
    }

    /** Starts the periodic sweep of deleted groups if it is due. The next sweep repeats what has failed. */
    public void runTick() {
        idleIdSweeper.runTick();
        if (runtime.getNowNanos() >= nextSweepNanos) {
            nextSweepNanos = Long.MAX_VALUE;
            new GroupPass(
                            runtime,
                            header -> header.getState().getLastDeletion().getLogPosition() > header.getStablePosition()
                                    || isDeletedWithDeadLetters(header.getState()),
                            MAX_PENDING_SWEEPS,
                            (String groupId, Consumer<@Nullable String> onFinished) ->
                                    new GroupSweep(groupId, _ -> onFinished.accept(null), () -> {}).sweepDeletedGroup(),
                            _ -> scheduleSweep())
                    .advancePass();
        }
    }

    /**
     * Erases the results of the earlier transactions of all stored groups, and the dead letters between deleted groups. {@code
     * onFinished} gets null, or the reason for a failure. A deleted sender's message that is still queued, or is a live group's
     * dead letter, is such a reason: it is acknowledged, so only an operator may discard it.
     */
    public void eraseResults(Consumer<@Nullable String> onFinished) {
        Set<String> senderIds = new TreeSet<>();
        Set<String> receiverIds = new TreeSet<>();
        replicas.storeAllReplicas(
                new GroupPass(
                                runtime,
                                header -> header.getLastPosition() > 0,
                                MAX_PENDING_ERASURES,
                                (String groupId, Consumer<@Nullable String> onGroupFinished) -> new GroupSweep(
                                                groupId, onGroupFinished, () -> addGroupId(receiverIds, groupId))
                                        .awaitDeliveries(1, () -> addGroupId(senderIds, groupId)),
                                failure -> onFinished.accept(
                                        failure != null ? failure : describeKeptMessages(senderIds, receiverIds)))
                        ::advancePass);
    }

    /**
     * Repeats the check of dead letters. Once {@link #eraseResults} has succeeded on all members, every message from before a
     * deletion has been delivered, so this finds those that became dead letters after the first visit of their receivers.
     */
    public void checkDeadLetters(Consumer<@Nullable String> onFinished) {
        Set<String> receiverIds = new TreeSet<>();
        replicas.storeAllReplicas(
                new GroupPass(
                        runtime,
                        header -> header.getState().getDeadLetterCount() > 0,
                        MAX_PENDING_SWEEPS,
                        (String groupId, Consumer<@Nullable String> onGroupFinished) -> new GroupSweep(
                                        groupId, onGroupFinished, () -> addGroupId(receiverIds, groupId))
                                .eraseDeadLetters(ByteString.EMPTY),
                        failure -> onFinished.accept(
                                failure != null ? failure : describeKeptMessages(Set.of(), receiverIds)))::advancePass);
    }

    private static void addGroupId(Set<String> groupIds, String groupId) {
        if (groupIds.size() < MAX_NAMED_GROUPS) {
            groupIds.add(groupId);
        }
    }

    private static @Nullable String describeKeptMessages(Set<String> senderIds, Set<String> receiverIds) {
        if (!senderIds.isEmpty()) {
            return "Groups have undelivered messages from before their deletion, such as "
                    + String.join(", ", senderIds) + "; repeat the command once those are delivered";
        }
        return receiverIds.isEmpty()
                ? null
                : "Groups keep dead letters that may have been sent before their senders' deletion, such as "
                        + String.join(", ", receiverIds) + "; replay or discard those with `kopra dead-letter`";
    }

    private static boolean hasMessageBefore(long sequencePosition, RowView rows) {
        return rows
                .scanRows(Scan.newBuilder()
                        .setRange(RowSpace.OUTBOX_MESSAGES.encodeRange(KeyRanges.ALL_KEYS))
                        .setLimit(1)
                        .build())
                .getRowsList()
                .stream()
                .anyMatch(row -> OutboxKeys.decodeSequence(row.getKey()).getPosition() < sequencePosition);
    }

    private void scheduleSweep() {
        nextSweepNanos = runtime.getNowNanos() + SWEEP_INTERVAL.toNanos();
    }

    private static boolean isDeletedWithDeadLetters(GroupState state) {
        return state.getIsDeleted() && state.getDeadLetterCount() > 0;
    }

    private static DeadLetterPage readDeadLetters(RowView rows, ByteString startId) {
        QueryResult page = rows.scanRows(Scan.newBuilder()
                .setRange(RowSpace.DEAD_LETTERS.encodeRange(KeyRanges.createRange(startId, ByteString.EMPTY)))
                .build());
        Map<String, List<Letter>> lettersBySender = new LinkedHashMap<>();
        ByteString id = startId;
        for (Row row : page.getRowsList()) {
            id = RowSpace.decodeKey(row.getKey());
            DeadLetterSender sender = StoredMessages.parseMessage(DeadLetterSender.parser(), row.getValue());
            lettersBySender
                    .computeIfAbsent(sender.getDeadLetter().getSenderGroupId(), _ -> new ArrayList<>())
                    .add(new Letter(id, sender.getSequencePosition()));
        }
        return new DeadLetterPage(lettersBySender, page.getHasMore() ? KeyRanges.computeSuccessor(id) : null);
    }

    /** The steps for one group, which run one after the other. */
    private final class GroupSweep {
        private final String groupId;
        private final Consumer<@Nullable String> onFinished;
        /** Runs if the group keeps a dead letter that may have its sender's deleted data. */
        private final Runnable onLetterKept;

        GroupSweep(String groupId, Consumer<@Nullable String> onFinished, Runnable onLetterKept) {
            this.onLetterKept = onLetterKept;
            this.groupId = groupId;
            this.onFinished = onFinished;
        }

        /** A deleted group has no next write that would promote a witness, so this asks for the promotion. */
        void sweepDeletedGroup() {
            submitCall(
                    groupId,
                    Call.newBuilder().setPlacementRefresh(PlacementRefresh.getDefaultInstance()),
                    1,
                    _ -> eraseDeadLetters(ByteString.EMPTY));
        }

        /** Waits a few leases for the messages from before the group's deletion, and then erases its results in any case. */
        void awaitDeliveries(int attemptNumber, Runnable onMessageKept) {
            Consumer<Boolean> onChecked = hasMessage -> {
                if (hasMessage && attemptNumber < MAX_ATTEMPT_COUNT) {
                    runtime.timers()
                            .scheduleAfter(
                                    runtime.intervals().leaseNanos(),
                                    () -> awaitDeliveries(attemptNumber + 1, onMessageKept));
                    return;
                }
                if (hasMessage) {
                    onMessageKept.run();
                }
                eraseResults(ResultErasure.getDefaultInstance());
            };
            replicas.withReplica(groupId, replica -> {
                GroupState state = replica.getState();
                if (replica.hasRows() && state.hasLastDeletion() && state.getOutboxMessageCount() > 0) {
                    long position = OutboxKeys.computeSequencePosition(
                            state, state.getLastDeletion().getLogPosition());
                    replicas.queryRows(replica, rows -> hasMessageBefore(position, rows), onChecked);
                } else {
                    onChecked.accept(false);
                }
            });
        }

        private void eraseResults(ResultErasure step) {
            if (ShardRecords.isSystemGroup(groupId)) {
                onFinished.accept(null);
                return;
            }
            submitCall(groupId, Call.newBuilder().setResultErasure(step), 1, result -> {
                ResultErasure nextStep = StoredMessages.parseMessage(ResultErasure.parser(), result);
                if (nextStep.getStartKey().isEmpty()) {
                    eraseDeadLetters(ByteString.EMPTY);
                } else {
                    boolean startsErasing = nextStep.getIsErasing() && !step.getIsErasing();
                    runtime.timers()
                            .scheduleAfter(
                                    startsErasing
                                            ? RESULT_GRACE_LEASES
                                                    * runtime.intervals().leaseNanos()
                                            : 0,
                                    () -> eraseResults(nextStep));
                }
            });
        }

        private void eraseDeadLetters(@Nullable ByteString startId) {
            replicas.withReplica(groupId, replica -> {
                if (startId != null && replica.hasRows() && replica.getState().getDeadLetterCount() > 0) {
                    replicas.queryRows(
                            replica,
                            rows -> readDeadLetters(rows, startId),
                            page -> checkSenders(
                                    page.lettersBySender().entrySet().iterator(), page.nextId()));
                } else {
                    onFinished.accept(null);
                }
            });
        }

        private void checkSenders(Iterator<Map.Entry<String, List<Letter>>> senders, @Nullable ByteString nextId) {
            if (!senders.hasNext()) {
                eraseDeadLetters(nextId);
                return;
            }
            Map.Entry<String, List<Letter>> sender = senders.next();
            submitCall(
                    sender.getKey(),
                    Call.newBuilder().setDeadLetterErasure(DeadLetterErasure.getDefaultInstance()),
                    1,
                    result -> {
                        DeletionState deletion = StoredMessages.parseMessage(DeletionState.parser(), result);
                        List<ByteString> ids = sender.getValue().stream()
                                .filter(letter -> letter.isOfDeletedData(deletion))
                                .map(Letter::id)
                                .toList();
                        if (sender.getValue().stream()
                                .anyMatch(letter ->
                                        !letter.isOfDeletedData(deletion) && letter.mayBeOfDeletedData(deletion))) {
                            onLetterKept.run();
                        }
                        if (ids.isEmpty()) {
                            checkSenders(senders, nextId);
                        } else {
                            discardLetters(ids, () -> checkSenders(senders, nextId));
                        }
                    });
        }

        private void discardLetters(List<ByteString> ids, Runnable nextStep) {
            submitCall(
                    groupId,
                    Call.newBuilder()
                            .setDeadLetterErasure(DeadLetterErasure.newBuilder().addAllDeadLetterIds(ids)),
                    1,
                    result -> {
                        if (!StoredMessages.parseMessage(DeletionState.parser(), result)
                                .getIsDeleted()) {
                            onLetterKept.run();
                        }
                        nextStep.run();
                    });
        }

        /** Ends the sweep of the group if the last attempt fails. */
        private void submitCall(
                String targetGroupId, Call.Builder call, int attemptNumber, Consumer<ByteString> onResult) {
            call.getRequestBuilder().setGroupId(targetGroupId);
            callSubmitter.accept(
                    call.build(),
                    response -> runtime.timers()
                            .scheduleAfter(
                                    response.hasError() ? runtime.intervals().leaseNanos() : 0, () -> {
                                        if (!response.hasError()) {
                                            onResult.accept(response.getResult());
                                        } else if (attemptNumber < MAX_ATTEMPT_COUNT) {
                                            submitCall(targetGroupId, call, attemptNumber + 1, onResult);
                                        } else {
                                            onFinished.accept(
                                                    "Group %s may keep transaction results or dead letters: %s"
                                                            .formatted(
                                                                    groupId,
                                                                    response.getError()
                                                                            .getMessage()));
                                        }
                                    }));
        }
    }
}
