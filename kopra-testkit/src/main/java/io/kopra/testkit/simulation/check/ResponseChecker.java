package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import io.kopra.api.proto.Change;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWriteResult;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import io.kopra.core.model.StoredMessages;
import io.kopra.testkit.simulation.cluster.Violation;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks the responses about one group against its history. */
final class ResponseChecker {
    /**
     * What was known when a request arrived.
     *
     * @param floor the last announced durable state
     * @param isLost selects the states that no replica could serve any longer
     */
    record Arrival(HistoryNode floor, Predicate<HistoryNode> isLost) {}

    private final String groupId;
    private final ConsensusChecker consensus;
    private final HistoryTree tree;
    private final GroupHistory history;
    private final ActionRegistry registry;
    private final Map<Long, HistoryNode> nodesByPinId = new HashMap<>();
    /** By commit id, the state that was committed when its first copy arrived. */
    private final Map<Long, HistoryNode> commitFloors = new HashMap<>();

    ResponseChecker(
            String groupId,
            ConsensusChecker consensus,
            HistoryTree tree,
            GroupHistory history,
            ActionRegistry registry) {
        this.groupId = groupId;
        this.consensus = consensus;
        this.tree = tree;
        this.history = history;
        this.registry = registry;
    }

    Arrival recordRequest(Request request) {
        HistoryNode floor = tree.findAnnouncedEnd();
        if (request.hasCommit()) {
            history.recordRequest(request.getCommit());
            commitFloors.putIfAbsent(ActionRegistry.decodeId(request.getCommit().getTransactionId()), floor);
        }
        return new Arrival(floor, consensus.captureLostNodes());
    }

    /** Returns the state that {@code response} describes, or null if it is an error that describes none. */
    @Nullable
    HistoryNode checkResponse(Request request, Arrival arrival, Response response) {
        String source = "request " + request.getRequestId();
        if (response.hasError() && !describesState(request, response, source)) {
            return null;
        }
        HistoryNode node = consensus.announceState(
                tree.computeLogPosition(response.getPosition(), response.getHistoryId()),
                response.getHistoryId(),
                source);
        if (response.hasError()) {
            checkRefusal(node, request, arrival, response, source);
            return node;
        }
        switch (request.getOperationCase()) {
            case READ -> checkRead(node, request.getRead(), arrival, response, source);
            case WATCH -> checkWatch(node, request.getWatch(), response, source);
            default -> checkAcknowledgement(node, request.getCommit(), arrival, response);
        }
        requireTrue(
                !arrival.isLost.test(node) || request.getRead().getConsistency() == Consistency.PINNED,
                "lost base",
                "%s on %s succeeded at position %d of a history that was lost before it arrived",
                source,
                groupId,
                node.getClientPosition());
        return node;
    }

    private void checkRead(HistoryNode node, ReadRequest read, Arrival arrival, Response response, String source) {
        long position = node.getClientPosition();
        // A read at a minimum position that is lost becomes a current read.
        boolean isFallback = read.getConsistency() == Consistency.AT_LEAST
                && position < read.getPosition()
                && consensus.hasPermittedLoss();
        if (read.getConsistency() == Consistency.CURRENT || isFallback) {
            checkCurrent(node, arrival.floor, source);
        }
        boolean isRequestedPosition = switch (read.getConsistency()) {
            case AT_LEAST -> position >= read.getPosition() || isFallback;
            case EXACT -> position == read.getPosition();
            case PINNED -> node.equals(nodesByPinId.get(read.getPinId()));
            default -> true;
        };
        requireTrue(
                isRequestedPosition,
                "read position",
                "%s, a %s read of %s, got position %d",
                source,
                read.getConsistency(),
                groupId,
                position);
        if (read.getConsistency() == Consistency.EXACT) {
            checkBase(node, read.getHistoryId(), source);
        }
        if (read.getCreatesPin()) {
            nodesByPinId.put(response.getPinId(), node);
        }
        GroupVersion version = history.getVersion(node);
        for (int index = 0; index < read.getQueriesCount(); index++) {
            requireTrue(
                    index < response.getResultsCount()
                            && version.matchesResult(read.getQueries(index), response.getResults(index)),
                    "committed prefix",
                    "Result %d of %s differs from the rows of %s at position %d",
                    index,
                    source,
                    groupId,
                    position);
        }
    }

    private void checkWatch(HistoryNode end, WatchRequest watch, Response response, String source) {
        long afterPosition = watch.getAfterPosition();
        List<Change> expectedChanges = new ArrayList<>();
        HistoryNode node = end;
        for (; node.getClientPosition() > afterPosition; node = node.getParent().skipHiddenEntries()) {
            List<Mutation> mutations = history.getVersion(node).mutations();
            Change.Builder change =
                    Change.newBuilder().setPosition(node.getClientPosition()).setHistoryId(node.getHistoryId());
            if (watch.getIsPositionsOnly()) {
                if (node.equals(end)) {
                    expectedChanges.add(change.build());
                }
            } else if (!mutations.isEmpty()) {
                expectedChanges.add(change.addAllMutations(mutations).build());
            }
        }
        requireTrue(
                node.getClientPosition() == afterPosition
                        && response.getChangesList().equals(expectedChanges.reversed()),
                "watch",
                "%s got %d changes of %s after position %d through %d; expected %d",
                source,
                response.getChangesCount(),
                groupId,
                afterPosition,
                response.getPosition(),
                expectedChanges.size());
        // A watch of positions returns no change that depends on its base.
        if (!watch.getIsPositionsOnly() || node.equals(end)) {
            checkBase(node, watch.getHistoryId(), source);
        }
    }

    private void checkBase(HistoryNode base, long requestedId, String source) {
        requireTrue(
                base.getHistoryId() == requestedId,
                "lost base",
                "%s on %s has historyId=%x, and succeeded on id %x at position %d",
                source,
                groupId,
                requestedId,
                base.getHistoryId(),
                base.position);
    }

    private void checkAcknowledgement(HistoryNode node, CommitRequest commit, Arrival arrival, Response response) {
        long id = ActionRegistry.decodeId(commit.getTransactionId());
        long position = response.getPosition();
        boolean mayBeHidden =
                (commit.hasConditionalWrite() && commit.getConditionalWrite().getStepsCount() == 0)
                        || (commit.hasRestoreChunk()
                                && (!commit.getRestoreChunk().getIsLast()
                                        || commit.getRestoreChunk().getRestoreId()
                                                == node.state.getLastRestore().getRestoreId()));
        if (mayBeHidden && history.findPosition(id, node) == 0) {
            checkCurrent(node, commitFloors.getOrDefault(id, arrival.floor), "commit " + id);
            requireTrue(
                    history.hasHiddenRecord(id, node),
                    "acknowledged commit",
                    "Commit %d wrote nothing at position %d of %s, and has no record there",
                    id,
                    position,
                    groupId);
            return;
        }
        requireTrue(
                history.findPosition(id, node) == position && position > 0,
                "acknowledged commit",
                "Commit %d was acknowledged at position %d of %s, and its position in the log is %d",
                id,
                position,
                groupId,
                history.findPosition(id, tree.getDurableEnd()));
        if (response.getResult().isEmpty()
                && history.streamLaterDeletions(node).findAny().isPresent()) {
            return;
        }
        requireTrue(
                history.streamLaterDeletions(node)
                        .noneMatch(deletion -> deletion.isPrefixOf(arrival.floor.findVisiblePrefix())),
                "deleted data",
                "Commit %d on %s returned its result after the group was deleted",
                id,
                groupId);
        if (registry.findAction(id) == null) {
            return;
        }
        requireTrue(
                !response.getResult().isEmpty() || !(commit.hasProcedureCall() || commit.hasConditionalWrite()),
                "acknowledged commit",
                "Commit %d on %s returned no result",
                id,
                groupId);
        long number = Ledger.decodeCommittedNumber(commit, response);
        requireTrue(
                number == history.getVersion(node).getCount(),
                "acknowledged commit",
                "Commit %d on %s returned number %d, which is not the count at position %d",
                id,
                groupId,
                number,
                position);
        if (commit.hasConditionalWrite()) {
            List<Boolean> expectedEffects = TimerChecker.applyChanges(
                    new TreeMap<>(history.getVersion(node.getParent()).timers()),
                    Objects.requireNonNull(registry.findAction(id)).timerChanges());
            requireTrue(
                    StoredMessages.parseMessage(ConditionalWriteResult.parser(), response.getResult())
                            .getIsTimerChangedList()
                            .equals(expectedEffects),
                    "timer state",
                    "Commit %d on %s did not return is_timer_changed=%s",
                    id,
                    groupId,
                    expectedEffects);
        }
    }

    private boolean describesState(Request request, Response response, String source) {
        return !request.getCommit().hasResolveDeadLetter()
                && !isPermittedVersionRefusal(request, response)
                && switch (response.getError().getCode()) {
                    case CONDITION_FAILED, PROCEDURE_FAILED, STALE_POSITION -> true;
                    case INVALID_REQUEST, LIMIT_EXCEEDED, PERMISSION_DENIED, ERROR_CODE_UNSPECIFIED ->
                        throw createFalseRefusal(response, source);
                    default -> false;
                };
    }

    /** Only a deletion of the group erases the message of a recorded refusal. */
    private boolean isPermittedVersionRefusal(Request request, Response response) {
        return VersionChecker.isVersionRefusal(response)
                && mayChangeTimers(request)
                && (!response.getError().getMessage().isEmpty()
                        || history.streamLaterDeletions(tree.getRoot())
                                .findAny()
                                .isPresent());
    }

    /** The model does not know the effects of a commit that is no action. */
    private boolean mayChangeTimers(Request request) {
        if (!request.hasCommit()) {
            return false;
        }
        Action action =
                registry.findAction(ActionRegistry.decodeId(request.getCommit().getTransactionId()));
        return action == null || !action.timerChanges().isEmpty();
    }

    /** A refusal that depends on the rows is a current read, and must be true of the position that it names. */
    private void checkRefusal(HistoryNode node, Request request, Arrival arrival, Response response, String source) {
        boolean isTrue;
        if (response.getError().getCode() == ErrorCode.STALE_POSITION) {
            isTrue = request.hasRead()
                    ? node.getClientPosition() != request.getRead().getPosition()
                            || node.getHistoryId() != request.getRead().getHistoryId()
                    : node.getClientPosition() != request.getCommit().getBasePosition()
                            || node.getHistoryId() != request.getCommit().getHistoryId();
        } else {
            long id = ActionRegistry.decodeId(request.getCommit().getTransactionId());
            checkCurrent(node, commitFloors.getOrDefault(id, arrival.floor), source);
            Action action = registry.findAction(id);
            isTrue = action != null && history.getVersion(node).isBlocked(action);
        }
        if (!isTrue) {
            throw createFalseRefusal(response, source);
        }
    }

    private Violation createFalseRefusal(Response response, String source) {
        return new Violation(
                "false refusal",
                "%s on %s got %s at position %d: %s"
                        .formatted(
                                source,
                                groupId,
                                response.getError().getCode(),
                                response.getPosition(),
                                response.getError().getMessage()));
    }

    private void checkCurrent(HistoryNode node, HistoryNode floor, String source) {
        requireTrue(
                floor.findVisiblePrefix().skipHiddenEntries().isPrefixOf(node),
                "stale read",
                "%s read position %d of %s, which lacks the position %d that was committed before it arrived",
                source,
                node.getClientPosition(),
                groupId,
                floor.findVisiblePrefix().getClientPosition());
    }
}
