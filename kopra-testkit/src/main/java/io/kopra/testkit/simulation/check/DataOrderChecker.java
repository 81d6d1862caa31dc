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

/**
 * Checks real-time order from the {@link Ledger} data in requests and responses alone. It uses no position, message or
 * WAL record, so it holds even if those mislead the other checks. Deleting a group resets its count, and ends its check.
 */
final class DataOrderChecker {
    private final String groupId;
    private final Map<Long, Long> actionIdsByNumber = new HashMap<>();
    private final Map<Long, Long> numbersByActionId = new HashMap<>();
    private final Map<Long, Long> commitFloors = new HashMap<>();
    private long highestCount;
    private boolean mayBeDeleted;

    DataOrderChecker(String groupId) {
        this.groupId = groupId;
    }

    /** Returns the highest count that a client had seen before {@code request}, or before its first copy. */
    long recordRequest(Request request) {
        mayBeDeleted |= request.getCommit().hasDeleteGroup();
        return request.hasCommit()
                ? commitFloors.computeIfAbsent(
                        ActionRegistry.decodeId(request.getCommit().getTransactionId()), _ -> highestCount)
                : highestCount;
    }

    void checkResponse(Request request, long floorCount, Response response) {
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
                firstNumber == number,
                "data order",
                "Action %d has numbers %d and %d in %s",
                actionId,
                firstNumber,
                number,
                groupId);
        highestCount = Math.max(highestCount, number);
    }
}
