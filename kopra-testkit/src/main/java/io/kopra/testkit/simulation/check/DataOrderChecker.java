package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.cluster.Violation.requireTrue;

import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * Checks real-time order from the {@link Ledger} data in requests and responses alone. It uses no position, message or
 * WAL record, so it holds even if those mislead the other checks. Deleting a group resets its count, and ends its check.
 * It gets no response from a state that may be lost.
 */
final class DataOrderChecker {
    private final String groupId;
    private final Map<Long, Long> actionIdsByNumber = new HashMap<>();
    private final Map<Long, Long> numbersByActionId = new HashMap<>();
    private final Map<Long, Long> commitFloors = new HashMap<>();
    private final Map<Long, Long> floorsByRequestId = new HashMap<>();
    private final LongPredicate isSentAgain;
    private long highestCount;
    private boolean mayBeDeleted;

    /** {@code isSentAgain} selects the ids of the actions that a sender has enqueued both before and after a loss. */
    DataOrderChecker(String groupId, LongPredicate isSentAgain) {
        this.isSentAgain = isSentAgain;
        this.groupId = groupId;
    }

    /** Records the highest count that a client had seen before {@code request}, or before its first copy. */
    void recordRequest(Request request) {
        mayBeDeleted |=
                request.getCommit().hasDeleteGroup() || request.getCommit().hasRestoreChunk();
        floorsByRequestId.put(
                request.getRequestId(),
                request.hasCommit()
                        ? commitFloors.computeIfAbsent(
                                ActionRegistry.decodeId(request.getCommit().getTransactionId()), _ -> highestCount)
                        : highestCount);
    }

    /** Forgets the numbers above {@code survivingCount}, whose loss is permitted. */
    void truncateNumbers(long survivingCount) {
        actionIdsByNumber.keySet().removeIf(number -> number > survivingCount);
        numbersByActionId.values().removeIf(number -> number > survivingCount);
        commitFloors.replaceAll((_, count) -> Math.min(count, survivingCount));
        floorsByRequestId.replaceAll((_, count) -> Math.min(count, survivingCount));
        highestCount = Math.min(highestCount, survivingCount);
    }

    /** A read must be one of {@link Ledger#createRead}, and a commit one of an action. */
    void checkResponse(Request request, Response response) {
        long floorCount = Objects.requireNonNull(floorsByRequestId.get(request.getRequestId()));
        if (mayBeDeleted || response.hasError()) {
            return;
        }
        if (request.hasRead()) {
            long count = Ledger.decodeCount(response);
            requireTrue(
                    count >= floorCount || request.getRead().getConsistency() != Consistency.CURRENT,
                    "data order",
                    "Current read %d of %s returned count %d after a client had seen %d",
                    request.getRequestId(),
                    groupId,
                    count,
                    floorCount);
            highestCount = Math.max(highestCount, count);
            response.getResults(1).getRowsList().forEach(this::recordRow);
        } else if (request.hasWatch()) {
            response.getChangesList()
                    .forEach(change -> change.getMutationsList().forEach(mutation -> recordRow(mutation.getPut())));
        } else {
            long number = Ledger.decodeCommittedNumber(request.getCommit(), response);
            long id = ActionRegistry.decodeId(request.getCommit().getTransactionId());
            if (number != 0) {
                requireTrue(
                        number > floorCount,
                        "data order",
                        "Commit %d on %s took number %d after a client had seen %d",
                        id,
                        groupId,
                        number,
                        floorCount);
                recordNumber(number, id);
            }
        }
    }

    private void recordRow(Row row) {
        if (Ledger.isLedgerRow(row)) {
            recordNumber(Ledger.decodeNumber(row), Ledger.decodeActionId(row.getValue()));
        }
    }

    private void recordNumber(long number, long actionId) {
        long firstActionId = actionIdsByNumber.computeIfAbsent(number, _ -> actionId);
        long firstNumber = numbersByActionId.computeIfAbsent(actionId, _ -> number);
        requireTrue(
                firstActionId == actionId,
                "data order",
                "Number %d of %s belongs to actions %d and %d",
                number,
                groupId,
                firstActionId,
                actionId);
        requireTrue(
                firstNumber == number || isSentAgain.test(actionId),
                "data order",
                "Action %d has numbers %d and %d in %s",
                actionId,
                firstNumber,
                number,
                groupId);
        highestCount = Math.max(highestCount, number);
    }
}
