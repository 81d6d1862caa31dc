package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import io.kopra.api.proto.Change;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks the responses about one group against its history. */
final class ResponseChecker {
    private final String groupId;
    private final ConsensusChecker consensus;
    private final GroupHistory history;
    private final ActionRegistry registry;
    private final Map<Long, Long> positionsByPinId = new HashMap<>();

    /** By commit id, the position that was committed when its first copy arrived. */
    private final Map<Long, Long> commitFloors = new HashMap<>();

    ResponseChecker(String groupId, ConsensusChecker consensus, GroupHistory history, ActionRegistry registry) {
        this.groupId = groupId;
        this.consensus = consensus;
        this.history = history;
        this.registry = registry;
    }

    /** Returns the position that is committed when {@code request} arrives. */
    long recordRequest(Request request) {
        if (request.hasCommit()) {
            history.recordRequest(request.getCommit());
            commitFloors.putIfAbsent(
                    ActionRegistry.decodeId(request.getCommit().getTransactionId()), consensus.getAnnouncedPosition());
        }
        return consensus.getAnnouncedPosition();
    }

    void checkResponse(Request request, long floorPosition, Response response) {
        String source = "request " + request.getRequestId();
        if (response.hasError()) {
            checkError(request, floorPosition, response, source);
            return;
        }
        consensus.announcePosition(response.getPosition(), source);
        switch (request.getOperationCase()) {
            case READ -> checkRead(request.getRead(), floorPosition, response, source);
            case WATCH -> checkWatch(request.getWatch(), response, source);
            default -> checkAcknowledgement(request.getCommit(), floorPosition, response);
        }
    }

    private void checkRead(ReadRequest read, long floorPosition, Response response, String source) {
        long position = response.getPosition();
        if (read.getConsistency() == Consistency.CURRENT) {
            checkCurrent(position, floorPosition, source);
        }
        boolean isRequestedPosition = switch (read.getConsistency()) {
            case AT_LEAST -> position >= read.getPosition();
            case EXACT -> position == read.getPosition();
            case PINNED -> Objects.equals(positionsByPinId.get(read.getPinId()), position);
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
        if (read.getCreatesPin()) {
            positionsByPinId.put(response.getPinId(), position);
        }
        GroupVersion version = history.getVersion(position);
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

    private void checkWatch(WatchRequest watch, Response response, String source) {
        long afterPosition = watch.getAfterPosition();
        List<Change> expectedChanges = new ArrayList<>();
        for (long position = afterPosition + 1; position <= response.getPosition(); position++) {
            List<Mutation> mutations = history.getVersion(position).mutations();
            if (watch.getIsPositionsOnly()) {
                if (position == response.getPosition()) {
                    expectedChanges.add(
                            Change.newBuilder().setPosition(position).build());
                }
            } else if (!mutations.isEmpty()) {
                expectedChanges.add(Change.newBuilder()
                        .setPosition(position)
                        .addAllMutations(mutations)
                        .build());
            }
        }
        requireTrue(
                response.getPosition() >= afterPosition
                        && response.getChangesList().stream()
                                .map(change ->
                                        change.toBuilder().clearHistoryId().build())
                                .toList()
                                .equals(expectedChanges),
                "watch",
                "%s got %d changes of %s after position %d through %d; expected %d",
                source,
                response.getChangesCount(),
                groupId,
                afterPosition,
                response.getPosition(),
                expectedChanges.size());
    }

    private void checkAcknowledgement(CommitRequest commit, long floorPosition, Response response) {
        long id = ActionRegistry.decodeId(commit.getTransactionId());
        long position = response.getPosition();
        requireTrue(
                history.findPosition(id) == position && position > 0,
                "acknowledged commit",
                "Commit %d was acknowledged at position %d of %s, and its position in the log is %d",
                id,
                position,
                groupId,
                history.findPosition(id));
        if (response.getResult().isEmpty() && history.hasDeletionBetween(position, history.getLastPosition())) {
            return;
        }
        requireTrue(
                !history.hasDeletionBetween(position, floorPosition),
                "deleted data",
                "Commit %d on %s returned its result after the group was deleted",
                id,
                groupId);
        requireTrue(
                !response.getResult().isEmpty() || !(commit.hasProcedureCall() || commit.hasConditionalWrite()),
                "acknowledged commit",
                "Commit %d on %s returned no result",
                id,
                groupId);
        long number = Ledger.decodeCommittedNumber(commit, response);
        requireTrue(
                registry.findAction(id) == null
                        || number == history.getVersion(position).getCount(),
                "acknowledged commit",
                "Commit %d on %s returned number %d, which is not the count at position %d",
                id,
                groupId,
                number,
                position);
    }

    /** A refusal that depends on the rows is a current read, and must be true of the position that it names. */
    private void checkError(Request request, long floorPosition, Response response, String source) {
        ErrorCode code = response.getError().getCode();
        long position = response.getPosition();
        if (request.getCommit().hasResolveDeadLetter()) {
            return;
        }
        boolean isTrue = switch (code) {
            case CONDITION_FAILED, PROCEDURE_FAILED -> {
                consensus.announcePosition(position, source);
                long id = ActionRegistry.decodeId(request.getCommit().getTransactionId());
                checkCurrent(position, commitFloors.getOrDefault(id, floorPosition), source);
                Action action = registry.findAction(id);
                yield action != null && history.getVersion(position).isBlocked(action);
            }
            case STALE_POSITION -> {
                consensus.announcePosition(position, source);
                yield position
                        != (request.hasRead()
                                ? request.getRead().getPosition()
                                : request.getCommit().getBasePosition());
            }
            case INVALID_REQUEST, LIMIT_EXCEEDED, PERMISSION_DENIED, ERROR_CODE_UNSPECIFIED -> false;
            default -> true;
        };
        requireTrue(
                isTrue,
                "false refusal",
                "%s on %s got %s at position %d: %s",
                source,
                groupId,
                code,
                position,
                response.getError().getMessage());
    }

    private void checkCurrent(long position, long floorPosition, String source) {
        requireTrue(
                position >= floorPosition,
                "stale read",
                "%s read position %d of %s, but position %d was committed before it arrived",
                source,
                position,
                groupId,
                floorPosition);
    }
}
